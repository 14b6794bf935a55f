# A peer stayed trusted after its authority was removed

- **Found by** the independent test of clients.
- **Symptom:** after a reload of `--tls-ca-file`, new connections to a peer of the removed authority still carried requests.
- **Cause:** the client resumed earlier TLS sessions, and a resumed handshake does not call the verifier.
- **Fix:** connections to peers do not resume sessions.
- **Cost:** a full handshake for each new connection between nodes.
- **Test:** `new_connection_fails_after_the_authority_is_removed`.
