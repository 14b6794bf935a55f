# Progress and refusals of the group commit

## The livelock

After 5 s of slow head PUTs at 30% of capacity, 0 to 25% of a namespace's writes succeeded for the rest of a run.
The commit applied the oldest 512 writes, and then checked that each still had its client and its deadline. If one did
not, it discarded the whole attempt. In a backlog, some member always expires during the application.

| Option | Verdict |
|---|---|
| Refuse members near their deadline, and commit the newer half alone after two discards | Recovered in an earlier trial. But a client's own timeout is unknown, and each discard wastes a group's work |
| Undo only the expired member | Later members were resolved against its rows. Not built |
| **Check before the application** | Chosen: nothing is discarded |

The check keeps an abandoned write from following a newer one. For that it must come after the read of the base head and
after the choice of the group. A write that is sent later joins a later group, or makes this swap fail. The old code
already relied on this for a pause between check and swap, and the application is only another pause. An attempt is still dropped if
*all* its members have left, which costs nobody anything.

Three more changes bound the queue:

- A group stops after 250 ms of application, and defers the rest. Otherwise 24 large patches make the first wait for the last.
- A deferred write gets a 429 after 1 s in the queue. A plain limit on delay was the first idea, and is wrong twice. It refuses all
  writes behind one slow swap, although the next group has room. And it refuses a few clients whose patches take half a second each. So only
  a write that a group has passed over is refused, and the newest 64 may use half of their timeout.
- One task drains the queue. Before, each write left a task waiting for the commit lock, and each task took a whole group.
  Under steady load, those tasks accumulated, and maintenance waited behind them.

One-row upserts of 768 dimensions arrived at 300 a second on two cores, and head PUTs were delayed by 2.5 s. The build was the
development profile, on a loaded machine. The changes were measured together; `commit_queue.rs` tests each in virtual time.

| Client timeout | Fault | Acknowledged during it | In the next 5 s | Afterwards |
|---|---|--:|--:|--:|
| 30 s | 30 s | 47%; the others got a 429 | 85% | 100% |
| 2 s | 5 s | 14% | 100% | 100% |

The cost without a fault, in seconds, from two alternating runs at a load average near 200 on 32 cores. No write was refused.

| Clients and writes of each | 0.1.0, release build | Now, development build |
|---|---|---|
| 64, 20 | 4.99, 4.38 | 4.40, 4.30 |
| 256, 8 | 3.43, 3.56 | 3.86, 3.46 |
| 1,000, 1 | 1.60, 2.00 | 2.33, 2.26 |

The last row probably pays for more swaps of smaller groups. Each member looks up its ids in the segments of all earlier ones, so a
group's time is quadratic. A set of the group's ids would remove that, and was not built.

## Schema changes

Of 200 concurrent writes that each added an attribute, 90 failed. Each swap admitted one and invalidated the segments of
all others, since attribute ids are assigned in order.

Renumbering a built segment would rewrite its rows. Accepting any write whose schema has only been extended misses this case, and is
wrong for a patch to `null` of an attribute that appeared meanwhile. So the first attempt stays optimistic, and the second is bound and built
inside the commit. All 200 now commit, in at most three swaps of virtual time. Only a write that lost a race is built serially.

## Refusals

After `unknown_outcome`, the owner kept its old head under the lease, so a `DELETE` answered 404 for a namespace that existed.
Invalidating the cache is not enough: the PUT can land after the next read. Nor is tracking this node's swaps, since an earlier owner's can land late too.

- The owner records the swap, reads the head for each strong query, and swaps it until the old attempt cannot apply.
- Every refusal that depends on the head comes from the commit, which confirms the head by a conditional GET, or by a swap while one is in doubt.

So an invalid write takes a round trip and a second parse. A valid one pays nothing.

A deleted name stayed listed if its marker's PUT landed late, because `DELETE` removed only one incarnation's marker. It now lists them.
Listing after the swap made a deletion take 252 ms. With both at once, it takes 170 ms.
