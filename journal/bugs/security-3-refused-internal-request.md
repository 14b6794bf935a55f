# After a refused internal request, its connection answered 404

- **Found by** the independent test of clients.
- **Symptom:** behind a load balancer that pools connections, valid requests got an empty 404.
- **Cause:** the connection stayed with the router of membership messages, which has one route.
- **Fix:** such a connection no longer reaches that router, and closes after the refusal. If a proxy sends a client's request on a peer's connection,
  the router answers 503 and closes it.
- **Cost:** none.
- **Test:** `request_without_a_key_is_the_last_of_its_connection`.
