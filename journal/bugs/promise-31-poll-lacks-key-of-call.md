# An SDK write with its API key in the call's headers was refused

**Found by** the independent test of outside services, and as a lead by that of clients. The poll got a 403, or a 401 if the client's own key was a placeholder.

**Cause.** The SDKs poll with the headers of their client, and not with those of the call.

**Fix.** The `Location` for an SDK ends with the id of the write's key, and an HMAC of that key, the namespace and the token. Any node runs a poll with that tag under the write's key, while that key is valid.
The poll still needs some `Authorization` header, so that a program which fetches logged URLs confirms nothing. Release 0.4.0 ignores the further bytes.

Sending the permission with the relayed poll was rejected: a node would have to relay any keyless request before it could refuse it.

**Cost.** Two HMACs for each write. Whoever has the URL of such a poll can confirm that write within 75 s, and read its result.

**Tests.** `sdk_write_with_per_call_key_is_refused.py`, and the module `operations::per_call_keys`.
