# A late acknowledgement let an abandoned write overwrite a newer one

- **Found by** an independent test of the [order of writes](loss-8-abandoned-write.md).
- **Symptom.** A link was cut during the probe of a client, which left and wrote again. After the link's recovery, the first write replaced the second.
- **Cause.** A socket that received the probe before its close still acknowledges it, and the write was dated from that acknowledgement.
- **Fix.** A write is dated from before its probe.
- **Cost.** A write whose probe is slow can get a 429.
- **Tests.** `write_whose_probe_is_acknowledged_late_does_not_overwrite_a_newer_one`.
