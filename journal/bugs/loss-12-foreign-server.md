# Another server at a dead member's address acknowledged writes

- **Found by** the independent review of this journal.
- **Symptom:** a server that echoes `X-Request-Id` answered forwarded writes with 200, and clients got that answer. It also received the peer secret.
- **Cause:** the echoed id was the only evidence of who had answered.
- **Fix:** a response carries an HMAC over its request's signature, its status, its headers and its body's checksum. The forwarder requires it if the member's entry in
  the map has format version 3, and otherwise reports an unknown outcome. Such a member is no longer sent the secret.
- **Cost:** one header and one HMAC for each request and each response between nodes.
- **Tests:** `server_that_echoes_headers_acknowledges_no_write`, `peers_do_not_send_the_secret`, `response_to_an_earlier_request_is_not_relayed`.
