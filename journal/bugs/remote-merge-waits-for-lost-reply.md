# An owner waited for the lost reply of a remote merge

- **Found by** the independent test of large namespaces, as a lead: behind a proxy that discarded a link's data, a purge took 86 s instead of 2 s.
- **Cause.** The owner waited for the reply, the builder's departure, or 60 s plus 1 s for each MB. A builder behind a broken link stays a member, since probes are relayed.
- **Fix.** Every 2 s the owner asks whether the job still runs, on the current route. After five checks without that answer it repeats the merge. A congested owner does not count a missing answer.
- **Rejected.** Giving up when a probe fails, as other requests do, would discard minutes of work after a pause of 250 ms, and would miss a link that relays replace.
- **Tests.** `merge_is_repeated_soon_after_its_reply_is_lost`, and `slow_merge_is_not_repeated` for the opposite.
