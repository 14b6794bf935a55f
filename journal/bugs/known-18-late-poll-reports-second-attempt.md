# A late repeat of a poll reported a second attempt

**Found by** the review of the tests for format version 4.

**Symptom.** A poll that was repeated 10 s after its commit got the version and counts of a second attempt, or a 404 for its own deletion.

**Cause.** The receipt of a commit id lasted 10 s, while a node holds the body for 75 s.

**Fix.** The receipt of a confirmed write lasts 120 s, in a head with fewer than 256 receipts.

**Cost.** At most 10 KB in the head of a namespace with frequent confirmed writes. A trim waits for these receipts, which only a grace period below the default notices.
So `stored_bytes_after_churn_are_close_to_the_live_bytes` waits up to 120 s longer. Its bound is unchanged.

**Test.** `late_repeat_of_a_poll_gets_the_first_result`.

## In a busy namespace

Above about two writes a second, some receipts still lasted 10 s. Keeping all of them would add up to 160 KB to each swap.

A second attempt needs a holder that has missed the result, and there are two ways to that:

- The owner has failed before it told anyone. Its successor now keeps the receipts that it inherits for 120 s.
  A tombstone is exempt: after a rollback to it, that receipt passed for a new deletion, and a purge erased the lost commits. The receipt of a confirmed deletion always has its full window instead.
  `purge_takes_no_rolled_back_tombstone_for_a_new_deletion` shows it.
- The owner is alive, but its message was lost. It now answers a forwarded attempt with the result in its memory.

**Tests.** `late_repeat_of_a_poll_to_a_busy_namespace_gets_the_first_result`, `backup_node_that_has_missed_the_result_of_a_busy_namespace_gets_it_from_the_owner`.

## The 400 for a successful copy

Without a key, only the destination's contents recorded an asynchronous copy, and with one, a receipt of 10 minutes. Every such copy now has a receipt that outlasts its token, and is evicted last.
`result_of_a_copy_outlasts_the_deletion_of_its_destination` shows it. `neither_a_paused_owner_nor_a_poll_recreates_a_deleted_copy` had required the 400, and now requires the first result.

## Remains

The retry of a whole request without a key cannot be matched with a receipt at all,
since two calls may have one body. No confirming SDK repeats an applied request.
