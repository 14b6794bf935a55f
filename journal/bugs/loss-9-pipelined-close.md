# Pipelined bytes hid a client's close

- **Found by** the independent tests of the core under faults and of clients.
- **Symptom.** A client pipelined several writes and closed its connection. They committed after a newer acknowledged write, although
  the close had reached the node before that was sent.
- **Cause.** The guard peeked one byte, and took an unread byte for an open connection. The FIN was behind it.
- **Fix.** With unread bytes, the guard reads the connection's TCP state. Forwarders' confirmations and abandoned reads use the same check.
- **Cost.** One system call, only while bytes are unread.
- **Test.** `close_is_visible_behind_unread_bytes`.
