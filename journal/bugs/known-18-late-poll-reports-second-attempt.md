# A late repeat of a poll reported a second attempt

**Found by** the review of the tests for format version 4.

**Symptom.** A poll that was repeated 10 s after its commit got the version and counts of a second attempt, or a 404 for its own deletion.

**Cause.** The receipt of a commit id lasted 10 s, while a node holds the body for 75 s.

**Fix.** The receipt of a confirmed write lasts 120 s, in a head with fewer than 256 receipts.

**Cost.** At most 10 KB in the head of a namespace with frequent confirmed writes. A trim waits for these receipts, which only a grace period below the default notices.
So `stored_bytes_after_churn_are_close_to_the_live_bytes` waits up to 120 s longer. Its bound is unchanged.

**Test.** `late_repeat_of_a_poll_gets_the_first_result`.

**Remains.** Above about two writes a second to one namespace, some receipts still last 10 s, which an expected failure beside that test shows.
The retry of a whole request without a key cannot be matched with a receipt at all,
since two calls may have one body. No confirming SDK repeats an applied request.
