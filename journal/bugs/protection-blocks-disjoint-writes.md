# One overtaken write made a namespace refuse small writes

- **Found by** the independent review of the [order of writes](loss-8-abandoned-write.md).
- **Symptom.** A range deletion overtook some batches of a bulk load. Every write of an unrelated id then got a 429 after 7.5 s.
- **Cause.** To let the retry of an overtaken write commit, no write of the namespace passed an unparsed one for 120 s. A queued bulk load always has one.
- **Fix.** Only writes that overlap the refused one wait for its retry. If its footprint is unknown or was dropped, all still do.
- **Cost.** Up to 16 MiB for those footprints.
- **What remains.** Any write waits up to 2 s for unparsed ones. Without that wait, a small write would overtake an overlapping bulk write after 400 ms.
- **Test.** `unparsed_retry_of_an_overtaken_write_blocks_only_overlapping_writes`.
