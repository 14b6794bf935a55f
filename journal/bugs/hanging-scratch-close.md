# Closing a scratch file blocked merges and request threads

- **Found by** the independent test of the operator's tools and the data lifecycle.
- **Symptom.** With a hanging cache disk, no merge fell back to memory, and one of two request threads was blocked.
- **Cause.** Reads and writes had timeouts, but the failed build then closed its files on its own thread. The earlier disk faults let `close` pass.
- **Fix.** A scratch file closes on a thread of its own. A stalled directory gets no new files, which bounds these threads.
- **Test.** `tests/faults/hanging_scratch_close_blocks_merge.py`.
