# On MinIO, a node that pauses within a PUT blocks its key

**Found by.** `minio_paused_upload_blocks_failover.py`, which is the expected failure.

**Symptom.** Writes of the namespace resume after 30 s. If the object is the routing map, that holds for all writes.

**Cause.** MinIO locks a key while it receives the body of a conditional PUT, until its idle timeout of 30 s.

**Not fixed in coldtier.** The paused node cannot close its connection, and no request of another node releases the lock. The successor cannot use another key either: only
a swap of the same one fences the paused PUT. A multipart upload with a conditional completion would send the body first, but would make every commit three round trips on every store. It was not built.

**Mitigation.** With `MINIO_IDLE_TIMEOUT=2s`, the script's strong query succeeded after 2.0 s and its write after 3.1 s. With `--map`, both succeeded at their first attempt, 2.5 s after the pause.
