# Partial requests without a key held every connection

- **Found by** the independent stress test.
- **Symptom:** 1,100 connections that sent half a request line blocked clients and membership messages for 660 s.
- **Cause:** the idle timeout also applied to a connection's first headers, and the request's path alone gave access to the reserve.
- **Fix:** only an authenticated peer gets the reserve. An unauthenticated connection has 10 s for its first byte and 10 s for its headers. A timeout alone would
  let a client that reconnects fill the limit, so from thirteen sixteenths of it a new connection displaces the oldest unauthenticated one.
- **Cost:** with API keys, a health check without one needs a connection for each request. Idle forwarding connections close after 8 s instead of 60 s, because
  the pool also holds connections that never carried a request.
- **Tests:** `partial_requests_do_not_exhaust_the_connections`, `only_an_authenticated_connection_outlasts_the_authentication_timeout`.

## TLS below format version 3

- **Found by** the independent review of this fix.
- **Symptom:** silent connections that offered the ALPN name of membership messages held every connection for 660 s.
- **Cause:** older releases present no token, and such a hello counted as authentication.
- **Fix:** a TLS connection counts as a peer's only after its first request. Without a token, the handshake runs on the request threads.
- **Rejected:** always sending the token. Older releases compare the whole ALPN list.
- **Test:** `silent_tls_connections_without_a_token_do_not_exhaust_the_connections`.
