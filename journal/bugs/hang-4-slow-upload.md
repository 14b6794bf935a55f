# Uploads timed out despite their progress

**Found by.** The independent test of suspected losses.

**Symptom.** At 2.5 MB/s a merge of 112 MB never ended, and sent 1.2 GB.

**Cause.** A part was one frame, so it reported no progress, and its connection sent all of it after the timeout.

**Fix.** Bodies are sent in frames of 64 KiB, each of which restarts the timeout. On Linux, `TCP_NOTSENT_LOWAT` keeps the kernel from hiding
the progress.

**Cost.** More system calls for each upload.

**Tests.** `abandoned_upload_stops_sending`, `upload_that_makes_progress_does_not_time_out`.
