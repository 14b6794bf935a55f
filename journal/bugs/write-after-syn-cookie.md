# The first write after a SYN cookie could be late without a probe

- **Found by** the independent test of [the fix for a late handshake](write-after-late-handshake.md).
- **Symptom.** With `tcp_syncookies=2` and `tcp_timestamps=0`, that entry's abandoned write overwrote the acknowledged row in 9 of 9 trials, and in none with only one of the settings.
  By default, a kernel sends SYN cookies while its SYN queue is full.
- **Cause.** The kernel keeps no state of such a handshake, and reports a round trip of zero. That counted as a prompt handshake.
- **Fix** (`socket/client_probe.rs`). A first request without a measured round trip is probed.
- **Cost.** One round trip for the first write of such a connection.
- **Test.** `first_request_after_an_unmeasured_handshake_requires_a_probe`. The trials need a network namespace, so CI does not run them.
