# Clients with a short timeout hid the loss of large packets

- **Found by** the independent test of the last fixes.
- **Symptom.** With a client timeout of 1 s, large writes failed for 18 to 42 s instead of 5.
- **Cause.** A forwarded request asks for a connection check after 1 s without a reply, and its client's disconnection had canceled it by then. That hid refused connections as well.
- **Fix.** The waits of the canceled requests to a peer add up, and 1 s of them asks for the check.
- **Rejected.** A check after every cancellation: each hedge cancels a request, and each check opens a connection.
- **Cost.** A healthy peer with many canceled requests gets a check, which is two messages, at most every 5 s.
- **Tests.** `short_client_timeout_hides_loss_of_large_packets.py` was broken before the fix, and needs root. `requests_with_short_timeouts_reveal_the_loss_of_large_packets` has timeouts of 100 and 900 ms in virtual time.
