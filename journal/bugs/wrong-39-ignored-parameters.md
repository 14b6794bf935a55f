# Routes ignored `?as_of=`, and `as_of` ignored `min_snapshot_version` (wrong-39)

**Found by** the independent tests of the life cycle and of the clients.

**Cause.** Only the routes with parameters parsed them.

**Fix.** Before any handler, a parameter that belongs to another route is a 400. Unknown ones stay permitted, since the SDKs add their own. A snapshot below `min_snapshot_version` is a 400.

**Test.** `route_refuses_a_parameter_that_it_would_ignore`.
