# The TypeScript SDK's `operations()` was a 404

**Found by** the independent test of clients. The result of `operation(token)` also lacked its required `token` and `type`.

**Cause.** The routes followed the Python SDK, which has neither method, and no test enumerated the methods.

**Fix.** The poll of a copy has both fields. The listing is a 400 that names it: a copy's state is in its token, so no node knows the operations of a namespace.

**Tests.** `sdk_operations_route_is_missing.py`. `test_every_method_works` and its TypeScript counterpart call every method, and fail if an SDK gains one.
