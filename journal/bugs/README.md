# Bug reports

Each entry has a bug's trigger, cause and fix.
`scripts/index_journal.py` writes this index.

- [A copy whose client had left ran to its end](abandoned-copy-runs-to-its-end.md)
- [Abandoned upsert undoes filter write](abandoned-upsert-undoes-filter-write.md)
- [An absent name depended on listings](absent-name-needs-listing.md)
- [`ANN` pages repeat a row across the upgrade from 0.4.0](ann-pages-repeat-rows-across-upgrade.md)
- [The poll of an applied branch gets a 400](applied-operation-gets-refusal-of-repeat.md)
- [The retry of an applied write got a refusal](applied-retry-gets-refusal.md)
- [A link that was slow in one direction reordered writes](asymmetric-link-reorders-writes.md)
- [The asynchronous copy was neither ordered, confirmed nor deduplicated](asynchronous-copy-bypasses-write-protocol.md)
- [A backlog of deletions and branches ended in 503s](backlog-of-branches-reaches-deadline.md)
- [A backlog of deletions and recreations ended in 503s instead of 429s](backlog-of-recreations-reaches-deadline.md)
- [A query got a 429 after the throttling had ended](backlog-outlasts-throttling.md)
- [A backlog refuses some overlapping writes](backlog-refuses-overlapping-writes.md)
- [A write waited for compaction on its former owner](backpressure-on-former-owner.md)
- [The backup kept a corrupt head of an idle namespace](backup-keeps-corrupt-head.md)
- [Purged and orphaned segments stayed in the backup after a restart](backup-keeps-segments-after-restart.md)
- [After a backward clock step, a deploy refused disjoint writes](backward-clock-step-fails-writes-in-deploy.md)
- [The benchmark sent queries after its window](benchmark-queries-after-its-window.md)
- [In format version 3, a branch with `as_of` was a retryable 503](branch-as-of-in-format-version-3.md)
- [Two damaged responses counted as a corrupt branch index](branch-index-damaged-in-transit.md)
- [The scan after a lost index took 240 ms for each branch](branch-scan-follows-references-serially.md)
- [A branch shows a write before its source does](branch-shows-write-before-its-source.md)
- [During an upgrade, a node that could not write to one bucket stayed a member](bucket-fault-during-an-upgrade.md)
- [Probes of buckets starved the checks of links](bucket-probes-starve-link-checks.md)
- [The rollback of one bucket destroyed a branch in another](bucket-rollback-loses-branch.md)
- [The busiest namespaces failed queries after a cache loss](busiest-namespaces-fail-after-cache-loss.md)
- [The head of a busy source did not record its branch index](busy-source-unrecorded-index.md)
- [The challenge of older members delayed joins](challenge-delays-joins.md)
- [`NoReplay` exempted writes whose close was delayed](check-1-no-replay-exemption.md)
- [The simulation's recovery check allowed a 429](check-2-recovery-check.md)
- [The simulation's checker had three exemptions](check-3-simulation-exemptions.md)
- [The bound on a lease gap had become a mean](check-4-lease-gap.md)
- [A recall test had a floor of 0.9](check-4-recall-floor.md)
- [The fault checks left promises out](check-5-gaps-of-the-fault-checks.md)
- [Fixes had no test](check-6-fixes-without-tests.md)
- [The simulation's check of an unreachable bucket failed under overload](check-of-buckets-fails-under-overload.md)
- [A client that polled only its first `Location` never finished a deletion](client-polls-only-its-first-location.md)
- [One wrong clock made retries apply twice](clock-step-expires-receipts.md)
- [A clock step during a failover hid a newer write](clock-step-hides-newer-write.md)
- [A clock step hid the time that a forwarded write had spent in transit](clock-step-hides-transit-time.md)
- [`code-search sync` crashed if its cache was deleted or damaged](code-search-cache-failure.md)
- [`code-search` uploaded ignored files from a hook of a linked worktree](code-search-hook-in-linked-worktree.md)
- [`code-search sync` failed in a git hook of a checkout with a submodule](code-search-submodule-in-git-hook.md)
- [A cold node with a slow link is demoted late](cold-node-with-slow-link-is-not-demoted.md)
- [On a promoted backup, each cold query waits 500 ms for the key's lost region](cold-query-waits-for-lost-region.md)
- [Cold scans block the reads of other tenants](cold-scans-block-other-tenants.md)
- [A slowdown of the store for 5 s filled a node's link indefinitely](collapse-1-slowdown-fills-link-indefinitely.md)
- [A cache loss on slow links failed most queries for minutes](collapse-2-cache-loss-on-slow-links.md)
- [A node with less CPU time than its capacity refused nothing](collapse-3-starved-node-refuses-nothing.md)
- [Failure detection kept a shared core saturated](collapse-4-failure-detection-saturates-core.md)
- [Without a disk cache, loads never ended](collapse-5-loads-never-end-in-memory.md)
- [Collection resumed after a lost branch index without a proof](collection-resumes-without-proof.md)
- [Column names exceeded the memory bound](column-names-exceed-memory-bound.md)
- [A large complete patch never committed](complete-patch-never-commits.md)
- [Bursts of compressed bulk writes missed their deadlines](compressed-bulk-writes-miss-deadline.md)
- [Concurrent copies missed their deadlines](concurrent-copies-miss-deadline.md)
- [A few concurrent large results of one namespace were refused](concurrent-export-pages-are-refused.md)
- [Copies to one destination blocked each other](copies-to-one-destination-block-each-other.md)
- [A copy of a written source started again many times](copy-of-written-source-restarts.md)
- [A copy on a slow link fails queries](copy-on-slow-link-fails-queries.md)
- [A failed or blocked log write ended the task that logged](crash-1-log-failure-stops-tasks.md)
- [Stemming a long word took quadratic time](crash-10-quadratic-stemming.md)
- [crash-11: a highlight outlived its client and its deadline](crash-11-slow-highlight.md)
- [`_debug/recall` exceeded the memory bound](crash-12-recall-memory.md)
- [crash-12: wide cold filters and large rows exceeded the memory bound](crash-12-wide-filters-and-large-rows.md)
- [Small writes and copies reserved no memory](crash-13-small-writes-and-copies.md)
- [crash-14: a long `midpoint` duration panicked](crash-14-duration-overflow.md)
- [A file size limit killed the node](crash-15-file-size-limit.md)
- [A coordinator held the outputs of all units](crash-16-crash-17-coordinator-holds-all-outputs.md)
- [Each segment's lookup had its own copy of the ids](crash-18-id-lookups-copy-their-keys.md)
- [Unpolled writes took memory and connections without a limit](crash-19-promise-23-unpolled-writes-have-no-limit.md)
- [crash-2: parsing highlights exhausted the memory](crash-2-highlight-operands.md)
- [Each use of a key parsed the whole key file](crash-20-key-file-is-parsed-by-each-caller.md)
- [Each restore decoded its record without a reservation](crash-21-restores-decode-unreserved-records.md)
- [Merges stopped the request threads, and opens outlived their client](crash-22-merges-and-opens-escape-their-request.md)
- [crash-3: group keys exhausted the memory](crash-3-group-keys.md)
- [crash-4: a pattern froze the node](crash-4-slow-patterns.md)
- [A slow write filter blocked every write of a node](crash-5-slow-write-filter.md)
- [Patches exhausted the memory](crash-6-patch-memory.md)
- [crash-7: each score operand kept its own memory](crash-7-score-operands.md)
- [crash-8: the result limit ignored empty values and names](crash-8-result-overhead.md)
- [One Greek word panicked the stemmer](crash-9-greek-stemmer-panic.md)
- [Write faults of two nodes in different buckets left no ready node](crossed-bucket-faults-leave-no-ready-node.md)
- [Two nodes waited for each other's cancellation](crossed-cancellations-of-remote-builds.md)
- [One damaged namespace stopped the backup's reported time](damaged-namespace-stops-reported-time.md)
- [One damaged segment stalled the sweep, and made a purge a 429](damaged-segment-stalls-sweep.md)
- [Damage in either store stopped a backup until an operator acted](damaged-segment-stops-backup.md)
- [The decision on one loss ended another](decision-ends-another-loss.md)
- [A delayed challenge backdated the newer write](delayed-challenge-backdates-newer-write.md)
- [An abandoned write recreated a deleted namespace](delayed-write-recreates-namespace.md)
- [Deleting thousands of branches made purges of other namespaces fail](deleted-branches-saturate-storage.md)
- [`DELETE` ignored its body and parameters](deletion-ignores-its-body.md)
- [Demotions followed the load](demotions-follow-the-load.md)
- [Denoised estimates missed the rows of a weak topic](denoised-estimates-miss-weak-topics.md)
- [A search in a dense group blocked the async threads](dense-vector-search-on-async-thread.md)
- [A member's departure expired the receipts of a node with a wrong clock](departure-expires-receipts.md)
- [A deploy failed a slow commit](deploy-during-slow-commit.md)
- [A deploy gave waiting writes 429s](deploy-refuses-waiting-writes.md)
- [Concurrent overwrites lost their group commit](destructive-writes-lose-group-commit.md)
- [The glob `**/` was mistranslated beside a brace](directory-wildcard-beside-braces.md)
- [A bulk write was refused for newer writes to other rows](disjoint-bulk-write-is-overtaken.md)
- [A distant client was always overtaken](distant-client-is-always-overtaken.md)
- [The distinct tokens of one row exceed the memory bound](distinct-tokens-of-one-row-exceed-memory-bound.md)
- [A draining node aborted the requests that it forwarded after 20 s](drain-aborts-long-requests.md)
- [A draining forwarder could not be asked](draining-forwarder-cannot-be-asked.md)
- [A filter on a code index of 0.2.0 missed an identifier in another case](earlier-code-index-missed-another-case.md)
- [Indexes of an earlier revision missed a prefix and a symbol](earlier-indexes-missed-prefixes-and-symbols.md)
- [Two filters verify many rows of an index of 0.2.0](earlier-indexes-verify-many-rows.md)
- [A pause that had ended delayed a later failover](earlier-pause-delays-failover.md)
- [An evicted node of an earlier release lists only some namespaces (open)](earlier-release-lists-some-namespaces.md)
- [A column of concatenated base64 vectors is refused if its JSON has escapes](escaped-base64-column-is-refused.md)
- [An eventual query pinned a purged snapshot again](eventual-query-pins-purged-snapshot.md)
- [On a slow store, an evicted node did not replace stopped members](evicted-node-leaves-slow-cluster-empty.md)
- [Large writes and many connections exceed the memory bound](exceptions-to-the-memory-bound.md)
- [An evicted 0.2.0 node stayed ready for reads](excluded-node-stays-ready.md)
- [`explain_query` omitted rounds of a large namespace](explained-query-omits-rounds.md)
- [A killed export blocked all later ones to a read-only file](export-blocked-by-read-only-partial-file.md)
- [`export` kept its small pages after a few large rows](export-keeps-small-pages.md)
- [An export with the `code` tokenizer could not be restored below format version 3](export-refused-before-format-3.md)
- [An export to an unreadable directory failed](export-to-unreadable-directory.md)
- [An export widened the permissions of a backup](export-widens-permissions.md)
- [Failed branch stays listed](failed-branch-stays-listed.md)
- [Queries started an endless series of PUTs while the store failed writes](failed-fences-flood-the-store.md)
- [A failed first write of 0.2.0 became a lost head](failed-first-write-becomes-lost-head.md)
- [A failing bucket held the memory of all commits](failing-bucket-holds-head-memory.md)
- [A failover refused writes that followed no newer one](failover-refuses-waiting-write.md)
- [A patch and a deletion by filter were reordered](filter-patch-and-deletion-were-reordered.md)
- [`code_v1` missed the parts of Korean identifiers](first-code-revision-scripts.md)
- [A folded Turkish index of 0.2.0 missed inflections in capitals](folded-turkish-inflections-were-missed.md)
- [A footprint was stale after a schema change](footprint-is-stale-after-schema-change.md)
- [An abandoned write undid one that extended the schema](footprint-under-changed-schema.md)
- [Under `--max-format-version 2`, another server could still acknowledge a write](foreign-server-under-older-format-version.md)
- [A former owner's clock hid a write, or failed one](former-owner-clock-offset.md)
- [An evicted owner answered 410 for a pin of its successor](former-owner-expires-pin.md)
- [Forwarded results exceeded the memory bound](forwarded-results-exceed-memory-bound.md)
- [A full cache disk failed every purge](full-cache-disk-blocks-purge.md)
- [A full cache disk repeated the load of a segment](full-cache-disk-repeats-loads.md)
- [A fusion returned another subquery's value under a shared label](fused-label-collision.md)
- [A group of rows at nearly one distance lost neighbors](group-of-near-distances-loses-neighbors.md)
- [A slow handover gave unconfirmed writes a 429](handover-refuses-waiting-writes.md)
- [An index rebuild never ended](hang-1-rebuild-never-ends.md)
- [An isolated node took over, and locked the majority out](hang-10-takeover-by-isolated-node.md)
- [A replaced process regained its name, and locked the newer one out](hang-11-older-process-regains-name.md)
- [A new ETag made a namespace unwritable](hang-12-changed-head-etag.md)
- [A namespace with a damaged head could not be restored](hang-13-damaged-head.md)
- [An unreadable branch head stopped its source's maintenance](hang-14-unreadable-branch-head.md)
- [Queued and forwarded writes outlived their deadline](hang-15-write-deadline.md)
- [The simulated store refused writes after a full disk](hang-16-simulated-store-full-disk.md)
- [A query timed out behind its own tasks](hang-17-query-refuses-itself.md)
- [A session waited for the memory of its coordinator](hang-18-session-waits-for-its-coordinator.md)
- [Polls queued behind the writes that waited for their memory](hang-19-polls-queue-behind-writes.md)
- [A partial patch never committed](hang-2-partial-patch.md)
- [A client that polled only its first `Location` never got a result](hang-20-first-location-never-finishes.md)
- [The sweep restarted a copy with `replace`](hang-21-sweep-restarts-replacement.md)
- [One failing namespace blocked the purges of other tenants](hang-22-failing-namespace-blocks-purges.md)
- [Dead pooled connections failed requests for minutes](hang-3-dead-pooled-connections.md)
- [Uploads timed out despite their progress](hang-4-slow-upload.md)
- [Other namespaces' merges held all permits](hang-5-merges-hold-all-permits.md)
- [A hanging, full or emptied cache disk stopped merges and purges](hang-6-failed-cache-disk.md)
- [A node with slow links, or without outbound connections, took no forwarded write](hang-7-one-way-and-slow-links.md)
- [One broken link blocked writes, an eviction or a join](hang-8-broken-link.md)
- [A coordinator whose PUTs failed blocked every eviction](hang-9-coordinator-without-writes.md)
- [Concurrent branch operations of one source timed out](hang-branch-index-contention.md)
- [Many deleted branches stopped the collection of their source](hang-deleted-branch-references.md)
- [A copy that outlasted the sweep interval never committed](hang-sweep-restarts-copy.md)
- [One namespace's hanging reads blocked all copies from its bucket](hanging-copy-blocks-other-tenants.md)
- [Closing a scratch file blocked merges and request threads](hanging-scratch-close.md)
- [While the reads that verify one copy hung, another copy got a 503](hanging-verification-fills-bulk-window.md)
- [Late heartbeats opened connections faster than a proxy accepted them](heartbeat-connection-storm.md)
- [Token filters with many identifiers exhausted the memory of several nodes](identifier-filters-exhaust-memory.md)
- [The prefix `fileNa` missed `filename`](identifier-prefix-required-its-parts.md)
- [`import` failed on a Parquet field that it was told to skip](import-converts-skipped-field.md)
- [An encrypted namespace's export was imported unencrypted, without a notice](import-drops-encryption.md)
- [A Parquet column of only `[]` was imported as missing values](import-drops-typed-empty-lists.md)
- [The first pass of `import` missed invalid rows](import-first-pass-misses-rows.md)
- [`import` flattened an object that was a vector or a declared attribute](import-flattens-declared-object.md)
- [`--skip-column` was ignored inside a list of objects or a map](import-ignores-skipped-field.md)
- [`import` took a sparse map for a vector, and fixed the type of empty lists too early](import-misjudges-sparse-maps-and-empty-lists.md)
- [`import` refused two-level Parquet lists](import-misreads-two-level-list.md)
- [`import` refused, dropped or converted `[]` among scalars](import-of-empty-list-among-scalars.md)
- [An import of an invalid long row erased the stored row](import-of-invalid-long-row-erases-stored-row.md)
- [Writes during an import of lost commits shadowed it, or restarted it forever](import-races-for-versions.md)
- [`import` refused a changed type or metric of a Parquet export](import-refuses-changed-type.md)
- [`import` refused an exported row of control characters](import-refuses-escaped-row.md)
- [`import` refuses the floats that RapidJSON prints](import-refuses-floats-of-rapidjson.md)
- [`import` refused `[null]` among lists of objects](import-refuses-list-of-nulls.md)
- [`import` refused an export with many sparse attributes](import-refuses-sparse-attributes.md)
- [`import` rounded an integer in a Parquet decimal with a scale](import-rounds-integral-decimal.md)
- [`import` rounded a JSON decimal with excess digits](import-rounds-json-decimal.md)
- [`import` stored unannotated Parquet text as base64, even if it was declared `string`](import-stores-text-as-base64.md)
- [A source's head grew without bound, and each sweep rewrote it](index-record-grows-with-each-sweep.md)
- [An interrupted import leaves a part of a row that exceeds one write](interrupted-import-leaves-partial-row.md)
- [An expired certificate replaced a valid one](invalid-certificate-replaces-valid-one.md)
- [A large JavaScript float blocks the widening of its attribute](javascript-float-blocks-widening.md)
- [A node did not join while large packets were lost](join-fails-while-large-packets-are-lost.md)
- [A join skipped its preload on a slow store](join-skips-preload.md)
- [A joining node loaded nothing before it took its slots](joining-node-skips-preload.md)
- [Many joins throttled the routing map](joins-throttle-the-map.md)
- [A revocation in a key file with a byte-order mark had no effect](key-file-byte-order-mark.md)
- [A key with the same body on another route discarded a request](key-on-another-route-discards-request.md)
- [Keyword queries that return fewer rows than in 0.2.0](keyword-rows-that-only-0.2.0-returned.md)
- [The writes of the Go and Java SDKs were not confirmed](known-1-2-go-and-java-writes-were-unconfirmed.md)
- [A late repeat of a poll reported a second attempt](known-18-late-poll-reports-second-attempt.md)
- [Hundreds of nodes on few cores did not recover](known-22-starved-nodes-do-not-recover.md)
- [One write of millions of values exceeded the memory bound](known-23-large-writes-exceed-memory-bound.md)
- [One row of long arrays or distinct tokens exceeded the memory bound](known-24-large-rows-exceed-memory-bound.md)
- [Without a scratch disk, merges exceeded the memory bound or never ended](known-25-39-builds-without-scratch-disk.md)
- [Stalled connections exceeded the memory bound in an overload](known-26-stalled-connections-exceed-memory-bound.md)
- [Joined vector searches held all their codes at once](known-27-joined-searches-hold-their-codes.md)
- [Each sweep restarted a merge that outlasted its interval](known-28-sweep-restarts-merge.md)
- [known-29: the fault of another bucket blocked an eviction](known-29-crossed-bucket-faults.md)
- [A wrong wall clock expired a key, or a new restore point](known-3-wrong-clock-expires-keys-and-restore-points.md)
- [known-30: a slow store suspended failure detection](known-30-slow-store-suspends-takeover.md)
- [known-31: the loss of large packets on all links was ignored](known-31-all-links-lose-large-packets.md)
- [known-33: no node started while any bucket was unreachable](known-33-start-needs-every-bucket.md)
- [A serial write kept its memory while it waited](known-35-serial-write-waits-with-its-memory.md)
- [What a reader or a writer of the bucket, and a token, can still do](known-42-43-46-limits-of-isolation.md)
- [`read_only` committed but returned a 503 while the key was revoked](known-44-revocation.md)
- [A tenant could name any encryption key](known-45-tenant-names-any-encryption-key.md)
- [A write condition's automaton was built again for each row](known-47-condition-pattern-for-each-row.md)
- [known-5, known-6: one lost or rolled-back record destroyed a branch](known-5-6-single-record-of-a-branch.md)
- [known-50: a shared storage fault evicted a node that already was a suspect](known-50-shared-fault-evicts-earlier-suspect.md)
- [known-52: a move refused a delayed write that overlapped nothing](known-52-move-refuses-disjoint-write.md)
- [known-55: a deploy restarted a slow write, which outlasted its deadline](known-55-deploy-restarts-slow-write.md)
- [A refusal and two waits of writes that remain](known-56-76-waits-and-refusals-of-writes.md)
- [A burst of compressed writes gets some 503s](known-57-compressed-bursts-reach-deadline.md)
- [A slow or hanging scratch disk failed ordinary patches](known-58-patch-waits-for-scratch-disk.md)
- [Four limits of queries that remain](known-59-66-75-77-not-fixed.md)
- [Restores from a backup on a slow link never ended, and a copy failed other requests (known-60)](known-60-copies-fill-a-slow-link.md)
- [known-63: a pin ended when its namespace moved](known-63-pin-ends-with-a-move.md)
- [Two limits of a first write that stay](known-64-and-80-first-write.md)
- [A write's filter refused untyped attributes beyond 1,024](known-67-write-filter-refuses-untyped-name.md)
- [A repeated poll of a schema update lacked its version](known-68-poll-lacks-schema-version.md)
- [A cold burst on a large namespace waited for one link](known-69-72-cold-burst-waits-for-one-link.md)
- [Vector queries of large namespaces exceed the latency limits](known-69-vector-queries-of-large-namespaces.md)
- [A namespace's backup stopped until an operator acted](known-7-backup-stops-after-lost-commits.md)
- [A hard query allocated the whole block of each row](known-70-hard-query-allocates-whole-blocks.md)
- [The scan of a regular expression behind `ANN` used one node](known-74-scan-behind-ann-uses-one-node.md)
- [Limits of failover and handovers that remain](known-limits-of-failover.md)
- [Known limits of 0.4.0 that have no entry under their id](known-limits-without-an-entry.md)
- [Large requests failed indefinitely if every link lost large packets](large-packets-lost-on-every-link.md)
- [Large patch loses extended deadline](large-patch-loses-extended-deadline.md)
- [A large patch got a 429 after it had read or built rows](large-patch-refused-after-its-start.md)
- [Batches of few large rows refused small writes](large-rows-on-small-write-threads.md)
- [Schema updates with a million entries exhausted a node's memory](large-schema-exhausts-memory.md)
- [The cold-query test counted a late hedge as a round trip](late-hedge-in-cold-query-test.md)
- [A late acknowledgement let an abandoned write overwrite a newer one](late-probe-acknowledgement.md)
- [A late proof replaced the incarnation that a member signs with](late-proof-replaces-signing-incarnation.md)
- [An abandoned purge removed the restore point of a newer deletion](late-purge-removes-newer-restore-point.md)
- [A source's head recorded its branch index seconds after the acknowledgement](late-record-of-branch-index.md)
- [An owner vouched for a write before it had fenced its predecessor](late-swap-hidden-by-second-owner.md)
- [A cache loss on a throttling store exceeds 600 ms](latency-1-cache-loss-on-throttled-store.md)
- [A cache loss on 300 nodes fails queries](latency-2-cache-loss-exceeds-bandwidth.md)
- [Cold queries of large namespaces exceed 600 ms or five rounds](latency-3-large-cold-queries.md)
- [The warm p99 on 300 nodes exceeds 50 ms](latency-4-warm-queries-on-300-nodes.md)
- [With one hanging bucket, a forwarded query failed after two timeouts](latency-5-hanging-bucket.md)
- [`limit.per` with few keys ranked every match](limit-per-with-few-keys.md)
- [A long list read a whole dictionary at once](list-reads-whole-dictionary.md)
- [A full log disk prevented backups](log-failure-fails-export.md)
- [A long drain failed a purge](long-drain-fails-purge.md)
- [Grouping and ordering by long strings exceeded the memory bound](long-keys-exhaust-memory.md)
- [Pages with long keys were refused](long-keys-refused.md)
- [A merge of long keys with one prefix exceeded the memory bound](long-keys-with-one-prefix-exceed-memory-bound.md)
- [Long links counted as congestion](long-links-count-as-congestion.md)
- [A list of over 4.19M elements parsed only as the first value of its body](long-list-parses-only-as-first-value.md)
- [An SDK call of over a minute never ended](long-operation-restarts-with-each-poll.md)
- [An order by long keys with one prefix was refused in many namespaces](long-tied-keys-refuse-query.md)
- [A long Turkish word in capitals had no highlight](long-turkish-word-had-no-highlight.md)
- [An expired `Idempotency-Key` discarded a write](loss-1-expired-idempotency-key.md)
- [A clock offset evicted the newest receipt](loss-10-receipt-eviction-order.md)
- [A node on a copy of the bucket joined the original cluster](loss-11-node-on-bucket-copy.md)
- [Another server at a dead member's address acknowledged writes](loss-12-foreign-server.md)
- [An error with status 200 counted as an empty listing](loss-13-error-body-in-listing.md)
- [A damaged listed key hid a branch](loss-14-damaged-reference-key.md)
- [A 503 counted as a swap that had not applied](loss-15-applied-swap-answered-503.md)
- [A copy was acknowledged without a check](loss-16-unverified-copy.md)
- [An import succeeded after its reader had panicked](loss-17-import-after-reader-panic.md)
- [A failed or overlapping export destroyed the previous backup](loss-18-export-destroys-backup.md)
- [An export to a closed pipe succeeded](loss-19-export-to-closed-pipe.md)
- [loss-2: a dropped token widened a filter](loss-2-overlong-token.md)
- [A wrong scratch read became durable](loss-20-unverified-scratch-read.md)
- [A bit that flipped between two nodes became durable](loss-21-bit-flip-between-nodes.md)
- [A missing head looked like a new namespace](loss-22-missing-head.md)
- [loss-23: the undo of a branch's reset lost its segments](loss-23-restored-branch.md)
- [loss-24: a promoted backup lost the segments of a branch that had been reset](loss-24-promoted-branch.md)
- [loss-25: a namespace that was recovered from its branch lost its segments](loss-25-recovered-from-branch.md)
- [A deploy or a branch after a rollback stored a wrong head (loss-26)](loss-26-head-delta-after-rollback.md)
- [A cluster on a copy of the bucket overwrote the original's backup](loss-27-copy-of-a-store-writes-its-backup.md)
- [A repair reverted intact namespaces to another cluster's backup](loss-28-repair-from-a-foreign-backup.md)
- [`verify --repair` restored a namespace that was intact by then (loss-29)](loss-29-repair-acts-on-old-verdict.md)
- [loss-3: operands of the wrong shape were reinterpreted](loss-3-operand-shape.md)
- [A restore from the backup destroyed the only copy of other snapshots (loss-30)](loss-30-restore-discards-only-copy.md)
- [The backup omitted a write after an error of the store's clock](loss-31-backup-trusts-store-clock.md)
- [A promotion failed for good after many branches](loss-32-promotion-times-out.md)
- [A repair stopped a namespace's backup for a day](loss-33-corrupt-restore-point-stops-backup.md)
- [Seventeen loads without the option stopped a namespace's backup](loss-34-backup-stops-after-17-loads.md)
- [The undo of a deletion lacked the writes of its group commit (loss-35)](loss-35-restore-point-lacks-group.md)
- [Wrong writes that had no restore point (loss-36, known-9)](loss-36-write-without-restore-point.md)
- [`restore --from-backup --into` replaced an unrelated namespace (loss-37)](loss-37-backup-restore-replaces-other-namespace.md)
- [A glob from an empty list deleted every row](loss-38-glob-of-empty-list.md)
- [`import` truncated timestamps, merged their rows, and reported all of them](loss-39-import-truncates-timestamps.md)
- [loss-4: the glob `**/` matched every string](loss-4-directory-wildcard.md)
- [An imported DATE missed `Eq`, and `delete_by_filter` deleted a day too many](loss-40-imported-date.md)
- [loss-5: a tokenizer change reset declared options](loss-5-tokenizer-change.md)
- [loss-6: a condition beside a filter operation was ignored](loss-6-ignored-condition.md)
- [An SDK's retry applied twice](loss-7-retry-applies-twice.md)
- [An abandoned write overwrote a newer one](loss-8-abandoned-write.md)
- [Pipelined bytes hid a client's close](loss-9-pipelined-close.md)
- [The restore of a source destroyed the backup of its lost branch](loss-copy-of-a-lost-branch.md)
- [An incomplete listing hid a branch](loss-incomplete-listing.md)
- [A segment that `verify --repair` had put back was collected again](loss-repaired-segment-of-a-lost-source.md)
- [Collection deleted a branch's segments after the store lost its reference](lost-branch-reference.md)
- [A lost forwarded body blocked writes for a minute](lost-forwarded-body-blocks-writes.md)
- [After the loss of an index root, the sweep restored no branch reference](lost-index-root-stops-reference-repair.md)
- [A lost listing marker hid a live namespace permanently](lost-marker-hides-namespace.md)
- [Collection deleted a branch's segments after the loss of its reference and the index](lost-reference-and-branch-index.md)
- [The sweep did not restore a lost branch reference](lost-reference-is-not-restored.md)
- [A lost root of the branch index hid its shards](lost-root-of-branch-index.md)
- [A lost swap hid a newer write](lost-swap-hides-newer-write.md)
- [A store that lost some responses evicted healthy nodes](lost-test-writes-evict-healthy-nodes.md)
- [`ANN` kept every row at one distance](many-equal-distances.md)
- [A query of many large overlays was refused behind its own sessions](many-overlays-refuse-their-query.md)
- [A collection never ended if its source had very many unused branch references](many-unused-references-block-collection.md)
- [Two reads of the map passed the download lock to each other forever](map-download-livelock.md)
- [A short storage fault failed a first write](marker-retries-without-backoff.md)
- [A patch of 1,000 rows waited for large patches](medium-write-behind-large-patches.md)
- [The probe for a member's key reaches another bucket](member-probe-reaches-another-bucket.md)
- [A large patch waited for memory inside its commit](memory-wait-of-patch-blocks-namespace.md)
- [A merge failed forever if its live rows were far larger than the mean](merge-of-large-surviving-rows-fails.md)
- [A merge of long filterable values held all of them in memory](merge-of-long-values.md)
- [On MinIO, a node that pauses within a PUT blocks its key](minio-paused-upload.md)
- [The head of another namespace was valid](misplaced-head.md)
- [Mixed overload exceeded the memory bound again](mixed-overload-exceeds-memory-bound-again.md)
- [After the upgrade, a key with a narrower prefix could not name its tenant's encryption key](narrower-prefix-cannot-name-encryption-key.md)
- [A negated glob from an empty list deleted every row](negated-glob-of-empty-list.md)
- [`NotEq` counted as two operators](negated-operator-count.md)
- [A new node misjudged the time of a commit from before its start](new-node-misjudges-earlier-commit.md)
- [After a restart, the backup's time passed the uncopied write of a missing head](new-owner-omits-missing-head.md)
- [New pins kept the objects of deleted rows](new-pins-keep-erased-rows.md)
- [The outage of another bucket failed a restore from the backup](next-bucket-blocks-backup-restore.md)
- [`$ref_new` refused attributes of different numeric types](numeric-reference-types.md)
- [A purge left the objects of an interrupted restore](objects-above-the-counters-of-their-head.md)
- [After the repair of a corrupt head, an old tombstone counted as a new deletion](old-tombstone-after-repair-counts-as-deletion.md)
- [One of two nodes that could not write to the store was never evicted](one-of-two-nodes-cannot-write.md)
- [Writes stayed blocked if half of the nodes accepted no connections](one-way-majority-vetoes-takeovers.md)
- [Open findings of the simulation](open-findings-of-the-simulation.md)
- [Bugs beside the fixes of backups and of large packets](open-finds-of-the-last-fixes.md)
- [A code index of 0.2.0 mishandled an operand with two symbols](operand-with-two-symbols.md)
- [An attribute named `Attribute` or `Highlight` could not be ordered by](operator-named-attribute.md)
- [A query that is nearly orthogonal to all rows reads most of them](orthogonal-query-reads-most-rows.md)
- [A long outage ended the pin of a branch](outage-ends-pin-of-branch.md)
- [After an outage, a transient error was not retried](outage-leaves-no-retries.md)
- [The successor kept an outdated copy of a pin](outdated-copy-of-pin.md)
- [Overlay queries failed while both namespaces were written](overlay-query-fails-while-both-are-written.md)
- [A filter refused a long identifier with short parts](overlong-identifier-refused.md)
- [Ordinary upserts removed the restore point of a wrong patch](overwrites-displace-restore-points.md)
- [Pins, repairs and imports missed what only a page of restore points names](pages-of-restore-points-are-missed.md)
- [One bit in a Parquet export hid its checksum and its schema](parquet-footer-hides-checksum.md)
- [Partial faults blocked writes while 0.2.0 members remained](partial-faults-during-an-upgrade.md)
- [Partial patch repeats never end](partial-patch-repeats-never-end.md)
- [`ApproxPercentile` returns 0 for a subnormal value](percentile-of-subnormal-values-is-zero.md)
- [A pin of a former owner served purged rows](pin-of-former-owner-outlasts-purge.md)
- [A pin from before a rotation served its rows after its key was revoked](pin-outlasts-revocation-after-rotation.md)
- [A pipeline blocked disjoint writes](pipeline-blocks-disjoint-writes.md)
- [Pipelined writes got 429s](pipelined-writes-are-overtaken.md)
- [The precision of a score depended on other rows and operands](precision-of-scores-depended-on-other-rows.md)
- [A prefix missed a stemmed stop word between two symbols](prefix-missed-stemmed-stop-word-between-symbols.md)
- [`last_as_prefix` removed matches](prefix-option-removed-matches.md)
- [A merge or a read in flight brought purged rows back](promise-1-work-in-flight-outlasts-purge.md)
- [The purge of a branch ended a pin of its source](promise-10-purge-ends-foreign-pin.md)
- [An intermittent outage of all nodes evicted a healthy one](promise-11-intermittent-outage.md)
- [One bucket's outage blocked creations and deletions in the others](promise-12-markers-in-another-bucket.md)
- [promise-13: a query with many ranges refused itself](promise-13-own-backlog.md)
- [Some responses stated no snapshot version](promise-14-missing-snapshot-version.md)
- [A listing refused the prefix `.`, and a last page had a cursor](promise-15-listing-prefix-and-cursor.md)
- [promise-16: `$ref_new` to an untyped attribute was a 400](promise-16-untyped-reference.md)
- [`_debug/recall` failed on a collected object](promise-17-recall-on-collected-object.md)
- [Restores leaked branch references, and a read-only backup stored a copy](promise-18-branch-references-and-backups.md)
- [A cache directory that was unusable at the start raised no alert](promise-19-unusable-cache-directory.md)
- [A purge succeeded while an old cache file held the rows](promise-2-purge-misses-cache-file.md)
- [With `--validate-reads`, eventual queries failed early in an outage](promise-20-validated-reads-in-an-outage.md)
- [A small write waited behind bulk writes](promise-21-small-write-behind-bulk.md)
- [An operation was recognized by its body](promise-22-operation-recognized-by-body.md)
- [One key's copies delayed those of all others](promise-24-copies-lose-their-key.md)
- [Intermediate outputs counted against the limit of the result](promise-25-intermediate-outputs-count-as-result.md)
- [The schema of an earlier index did not recreate it](promise-26-schema-does-not-recreate-index.md)
- [A restore from the backup ignored `--max-format-version` (promise-27)](promise-27-backup-restore-above-format-version.md)
- [No alert fired while every SDK write failed](promise-28-failed-sdk-writes-raise-no-alert.md)
- [A temporary error of KMS failed requests, or passed for a revocation (promise-29)](promise-29-temporary-kms-errors.md)
- [A branch's head kept a row that its source had purged](promise-3-deleted-row-in-branch-head.md)
- [Each sweep called the key service for every idle namespace (promise-30)](promise-30-sweep-unwraps-idle-keys.md)
- [An SDK write with its API key in the call's headers was refused](promise-31-poll-lacks-key-of-call.md)
- [A restore exceeded the storage quota (promise-32)](promise-32-restore-exceeds-quota.md)
- [`replace` from an encrypted source added encryption, and could not be undone (promise-33)](promise-33-replacement-adds-encryption.md)
- [`import` refused a Parquet file with an empty page](promise-34-empty-parquet-page.md)
- [The TypeScript SDK's `operations()` was a 404](promise-35-sdk-operation-routes.md)
- [A cancelled write left its multipart upload](promise-4-cancelled-upload.md)
- [Restarts, a pin, or writes under version 1 extended the erasure deadline](promise-5-extended-erasure-deadline.md)
- [`import` refused exports of small rows or long lines](promise-6-import-refuses-own-export.md)
- [`import` refused an empty list of objects, and one UUID in two spellings](promise-7-import-refuses-valid-rows.md)
- [Format version 1 stored rows that 0.1.0 calls corrupt](promise-8-version-1-missing-vectors.md)
- [A deploy failed long copies and purges](promise-9-deploy-fails-copies-and-purges.md)
- [A hanging bucket stopped the sweep of the others](promise-sweep-of-hanging-bucket.md)
- [After a promotion, the quota counted a namespace that the backup lacked](promotion-keeps-usage-of-absent-namespace.md)
- [One overtaken write made a namespace refuse small writes](protection-blocks-disjoint-writes.md)
- [The audit log called a failed purge successful](purge-audit-outcome.md)
- [Purges erased the backup's segment of a lost branch of a branch](purge-erases-copy-of-lost-nested-branch.md)
- [After a second rollback, a purge erased the commits that the first had lost](purge-erases-first-of-two-losses.md)
- [A purge erased an earlier loss once the latest had no snapshot](purge-erases-undecided-earlier-loss.md)
- [The repeat of a keyed purge removed newer restore points](purge-ignores-idempotency-key.md)
- [Purge ignores running large patch](purge-ignores-running-large-patch.md)
- [A purge missed the pages under an unfinished cache record](purge-misses-pages-under-unfinished-record.md)
- [A purge reported no branch while a copy renewed the shared segment](purge-omits-renewed-shared-segment.md)
- [A purge during an upgrade reported an absent namespace](purge-on-older-owner.md)
- [A purge succeeded although it retained segments that no branch shared](purge-retains-unshared-segments.md)
- [A purge skipped the cache of an evicted node](purge-skips-absent-node.md)
- [A purge after a rollback to a deletion erased the lost commits](purge-takes-tombstone-for-deletion.md)
- [Five costs of queries that exceed their budgets](query-costs-above-their-budgets.md)
- [Rank fusion ordered ties by rounding error](rank-fusion-ties.md)
- [Recall was low for a query with a rare and a common topic](recall-is-low-for-query-with-rare-and-common-topic.md)
- [Recall was low for a query without the rows' dominant factor](recall-is-low-for-query-without-dominant-factor.md)
- [Nearly equal outliers had a recall of 0.8](recall-of-outliers.md)
- [Neighbors in unrelated clusters were missed](recall-of-scattered-rows.md)
- [`_debug/recall` exceeded the memory bound with a long filter, a high `top_k` or a large row](recall-route-with-large-inputs.md)
- [The receipts of a group were reordered](receipts-of-a-group-are-reordered.md)
- [After the recovery of a sharded index, each new branch looked like a loss](recovered-index-hides-new-shards.md)
- [The recovery of a rolled-back source deleted the last copy of its branch](recovery-of-a-source-deletes-the-copy-of-its-branch.md)
- [Refused branch operations made each purge of their source fail](refused-branches-block-purge.md)
- [A confirmed deletion applies after its poll has got a 404](refused-deletion-applies-later.md)
- [A merge leaked its output every 2 s while the store refused swaps](refused-merge-leaks-its-output.md)
- [A drain deadlocked with a purge whose poll it relayed](relayed-poll-of-purge-deadlocks-drain.md)
- [The release archive had the binary of an earlier commit](release-archive-has-stale-binary.md)
- [An owner waited for the lost reply of a remote merge](remote-merge-waits-for-lost-reply.md)
- [A backed-up deletion could not be repaired](repair-cannot-restore-deletion.md)
- [A repair cleared `read_only`, or was refused because of it](repair-clears-read-only.md)
- [A repair under a disabled key dropped the restore point of a deletion](repair-drops-deletion-point-of-revoked-key.md)
- [Repairs of recreated namespaces](repair-of-recreated-namespaces.md)
- [A repair omitted a write that the owner copied meanwhile](repair-races-with-copy-of-cached-head.md)
- [A repair restored an undecided earlier loss instead of the latest rows](repair-restores-undecided-earlier-loss.md)
- [A repair reverted a backed-up key rotation](repair-reverts-key-rotation.md)
- [One regular expression exhausted the memory of several nodes](repeated-alternatives-exhaust-memory.md)
- [The keyed repeat of a metadata update returned a later state](repeated-metadata-update.md)
- [Repeated pauses kept a slow node from its demotion](repeated-pauses-prevent-demotion.md)
- [A restore from the backup was refused, and then applied](repeated-restore-is-refused-while-it-commits.md)
- [A node deleted the segment of a swap that conflicted with itself](repeated-swap-conflicts-with-itself.md)
- [A repeated swap got `unavailable` and applied](repeated-swap-reported-as-unavailable.md)
- [A node deleted the segment of an applied swap whose head it could not read](repeated-swap-with-unreadable-head.md)
- [The repeat of a write is billed again](repeated-write-is-billed-again.md)
- [A growing response buffer exceeded the memory bound](response-buffer-growth.md)
- [A restore on a node with the lost head dropped the writes after a rollback](restore-on-former-owner-drops-later-writes.md)
- [A restore point kept a deleted row past the erasure deadline](restore-point-outlasts-erasure-deadline.md)
- [Frequent destructive writes lost restore points](restore-points-in-the-middle-are-lost.md)
- [Restored namespace retains itself](restored-namespace-retains-itself.md)
- [The reservation of results made cold queries queue on an idle node](result-reservation-delays-cold-queries.md)
- [Results of up to 1,000 rows exceeded the memory bound](results-of-few-large-rows.md)
- [Clients' retries keep a link with a deep queue collapsed](retries-collapse-link-with-deep-queue.md)
- [A retry applied twice after an upgrade](retry-applies-twice-after-upgrade.md)
- [A retry after a long timeout applied twice](retry-with-long-timeout-applies-twice.md)
- [A returned write followed a newer one](returned-write-follows-newer-one.md)
- [A reverted schema change took down a ready index](reverted-schema-removes-index.md)
- [One tenant's revoked key delayed the pin copies of all others](revoked-key-delays-pin-copies.md)
- [The revoked key of a deleted namespace blocked the repair of its successor](revoked-key-of-deleted-namespace-blocks-repair.md)
- [Overwrites in the disk cache counted as disk errors](ring-overwrite-counts-as-error.md)
- [A rollback of a branch index went unnoticed](rolled-back-branch-index.md)
- [A row with over 8.5M array elements failed an export](row-of-many-elements-fails-export.md)
- [Concurrent schema changes to one row committed one per swap](schema-changes-commit-one-per-swap.md)
- [Scores rounded integers above 2^53](scores-rounded-large-integers.md)
- [Reproduction scripts that still fail](scripts-that-still-fail.md)
- [Some SDKs could not complete a confirmed write](sdk-cannot-follow-challenge.md)
- [The reports of vector searches grew with the units](search-reports-grow-with-units.md)
- [A write got its 202 although its second node had refused the body](second-holder-refuses-body-silently.md)
- [A client without a key got a healthy node evicted](security-1-keyless-control-requests.md)
- [A deletion let a restore bypass a revoked key, and revert a rotation (security-10)](security-10-restore-bypasses-revoked-key.md)
- [A purge succeeded, and its rows stayed in the backup](security-11-purge-misses-backup.md)
- [`code-search sync --base` uploaded an ignored file](security-12-code-search-uploads-ignored-file.md)
- [Two checkouts with one path shared an overlay](security-13-code-search-shared-overlay.md)
- [`--instance-credentials` signed with `AWS_ACCESS_KEY_ID`](security-14-instance-credentials.md)
- [Partial requests without a key held every connection](security-2-keyless-partial-requests.md)
- [After a refused internal request, its connection answered 404](security-3-refused-internal-request.md)
- [One key's stalled bodies refused or delayed all other keys](security-4-stalled-bodies.md)
- [A peer stayed trusted after its authority was removed](security-5-resumed-tls-session.md)
- [The store's error bodies reached tenants](security-6-store-error-body.md)
- [`code-search` uploaded files from outside the checkout](security-7-code-search-sync.md)
- [A token's holder read hidden rows](security-8-token-reads-hidden-rows.md)
- [A token's pattern stopped a node for all tenants](security-9-token-pattern-blocks-node.md)
- [A key with only `write` read the metadata](security-write-key-reads-metadata.md)
- [A token sequence matched across an overlong token](sequence-across-overlong-token.md)
- [Another node's refusal answered an attempt that had applied](shared-refusal-answers-applied-attempt.md)
- [Short codes missed the neighbors of a rare topic](short-codes-miss-rare-topics.md)
- [A chain of short-lived branches restored no lost reference](short-lived-branches-after-lost-index.md)
- [Clients with a short timeout hid the loss of large packets](short-timeout-hides-loss-of-large-packets.md)
- [A shrinking set of replicas lost all of them](shrinking-replica-set-loses-all-replicas.md)
- [A shutdown dropped both copies of an unpolled write](shutdown-releases-second-copy-of-body.md)
- [The simulation did not count the poll after a further 202 as a repeat](simulation-ignores-a-poll-after-a-further-challenge.md)
- [The simulation took a documented exclusion for a false backup time](simulation-ignores-exclusions-of-the-backup-time.md)
- [The simulation took the 500 of a repeated poll for a refusal](simulation-takes-a-500-for-a-refusal.md)
- [A slow condition on few rows refused all writes](slow-condition-on-few-rows.md)
- [Slow connections shrink the window on an idle link](slow-connections-shrink-window.md)
- [Slow downloads blocked other namespaces' queries](slow-downloads-block-queries.md)
- [An idle bucket that answered in 1.2 s counted as an outage](slow-idle-bucket-counts-as-outage.md)
- [A node with a store latency of 1.8 s joined and was evicted in a cycle](slow-node-rejoins-in-a-cycle.md)
- [A slow scratch disk failed a large upsert](slow-scratch-disk-fails-large-upsert.md)
- [A slow or hanging scratch disk fails ordinary patches](slow-scratch-disk-fails-patches.md)
- [A store that answered in 1.2 s counted as an outage](slow-store-counts-as-outage.md)
- [A slow swap outlasts its lease in a deploy](slow-swap-outlasts-lease-in-deploy.md)
- [A small or hidden error of an arrival time reordered writes](small-arrival-error-reorders-writes.md)
- [A small write waited behind disjoint bulk writes](small-write-behind-bulk-writes.md)
- [A write with sparse attributes exhausted the memory](sparse-attributes.md)
- [Copies behind deletions bypassed their queue](stale-copies-bypass-their-queue.md)
- [Large stale writes deadlocked on the memory of parsed bodies](stale-writes-deadlock-on-parsed-bodies.md)
- [A starting node failed polls](starting-node-fails-polls.md)
- [The statistics of a score were copied for each unit](statistics-grow-with-units.md)
- [The backup's time excluded a namespace that its status no longer named](status-omits-excluded-namespace.md)
- [`configuracion` misses `configuración` (specified)](stemming-before-folding.md)
- [A stop of all nodes lost usage counts](stop-of-all-nodes-loses-usage.md)
- [An identifier of stop words scanned all text](stop-word-identifier-scans-all-text.md)
- [A striped copy failed while a larger one ran](striped-copy-waits-until-its-deadline.md)
- [Rows with a subnormal score were left out](subnormal-scores.md)
- [The sweep stored deleted branch references again](sweep-restores-deleted-references.md)
- [The sweep never erased a dropped attribute of an idle encrypted namespace](sweep-skips-rewrite-of-sealed-head.md)
- [A symbol in the operand turned off matching by parts](symbol-beside-identifier-parts.md)
- [`#name#` matched `#name #other`](symbol-of-a-neighbor.md)
- [The record of a takeover outlived a permanent shrink](takeover-record-outlives-a-shrink.md)
- [The test objects of an outage are deleted one at a time](test-objects-are-deleted-one-at-a-time.md)
- [Throttled PUTs of all nodes evicted healthy ones](throttled-writes-evict-healthy-nodes.md)
- [Light throttling refused first writes](throttled-writes-test-depends-on-seed.md)
- [Throttling restarted the scan after a lost index](throttling-restarts-branch-scan.md)
- [A store's throttling with status 400 was not retried](throttling-with-status-400.md)
- [A time selected the wrong snapshot after a repair](time-selection-after-repair.md)
- [After an import of lost commits, a time selected an older snapshot](time-selects-wrong-snapshot-after-import.md)
- [Requests that timed out raised no alert](timed-out-requests-raise-no-alert.md)
- [An upload that its client abandons raises no alert](timed-out-upload-raises-no-alert.md)
- [Capitals changed which words a Turkish index of 0.2.0 dropped](turkish-capitals-changed-dropped-words.md)
- [A Turkish index of 0.2.0 missed `İti`](turkish-stem-of-one-letter.md)
- [A Turkish stop word in an identifier in capitals misses rows](turkish-stop-word-in-identifier-misses-rows.md)
- [A Turkish word that resembles a stop word had no highlight](turkish-word-dropped-as-stop-word-had-no-highlight.md)
- [The retry of an unapplied write is refused after an upgrade (open)](unapplied-retry-after-upgrade.md)
- [After a rollback to an uncopied deletion, a purge erased the later commits](uncopied-deletion-erases-later-commits.md)
- [Results of uneven rows, and groups, exceeded the memory bound](uneven-results-exceed-memory-bound.md)
- [Unpolled compressed writes refused those of other keys](unpolled-attempt-holds-memory-of-owner.md)
- [Slow listings of new names blocked a node's reads](unpolled-listing-keeps-its-permit.md)
- [Unread responses and large results exceeded the memory bound](unread-responses-and-large-results.md)
- [A deploy after a load left the namespace unsettled](unsettled-after-deploy.md)
- [Untyped attributes beyond 1,024 were forgotten](untyped-names-beyond-limit.md)
- [Unused capacity counted against the JSON limit](unused-list-capacity.md)
- [`ANN` with a `limit.per` that cannot fill its page is slow](vector-limit-per-with-few-keys.md)
- [A later vector page evaluated its filter up to 15 times at once](vector-stages-repeat-filter.md)
- [Concurrent vector searches of a very large segment need too much memory](vector-subqueries-exceed-memory-bound.md)
- [Waiting uploads exceeded the memory bound](waiting-uploads-exceed-memory-bound.md)
- [The scan of all vector codes delayed queries of large namespaces](whole-scan-delays-queries.md)
- [Widening refused a write that replaced the inexact value](widening-of-replaced-value.md)
- [The first write of a connection could be late without a probe](write-after-late-handshake.md)
- [The first write after a SYN cookie could be late without a probe](write-after-syn-cookie.md)
- [A delete by an unknown attribute removed every row](write-filter-on-unrecorded-name.md)
- [A key with only `write` read values through its errors](write-key-reads-through-errors.md)
- [A key with only `write` read values through its filters](write-key-reads-through-filters.md)
- [A write misses its deadline after the faults have ended](write-misses-deadline-after-faults.md)
- [A write overtook a queued copy after 2 s](write-overtakes-queued-copy.md)
- [Recall collapsed for vectors of unequal norms](wrong-1-unequal-norms.md)
- [The owner served the head from before an unknown outcome](wrong-10-stale-head-after-unknown-outcome.md)
- [`_cache` missed `_cache_size`](wrong-11-identifier-with-one-part.md)
- [With stemming, a prefix missed its words](wrong-12-stemmed-prefix.md)
- [A Chinese prefix lost its last character pair](wrong-13-prefix-character-pair.md)
- [Case conversion missed a final sigma and the Turkish I](wrong-14-case-conversion.md)
- [wrong-15: large numbers were rounded or refused](wrong-15-large-numbers.md)
- [A restore lost untyped attributes, inferred types and the tokenizer's revision](wrong-16-restore-loses-schema-state.md)
- [`import --schema` discarded the schema of a Parquet export](wrong-17-import-schema-option.md)
- [A damaged export was restored with wrong rows](wrong-18-damaged-export.md)
- [`import` wrapped a duration at 24 hours](wrong-19-duration-wraps.md)
- [Recall was low beside many similar rows](wrong-2-similar-majority.md)
- [A page of another segment was valid](wrong-20-misplaced-page.md)
- [A live pin answered 410 during a short pause of its owner](wrong-21-pin-during-a-pause.md)
- [`query_snapshot` ignored `min_snapshot_version`](wrong-22-pin-below-minimum-version.md)
- [A deleted namespace stayed listed](wrong-23-deleted-namespace-listed.md)
- [`ANN` ties omitted lower ids](wrong-24-vector-ties.md)
- [wrong-25: `Decay` ranked rows without the attribute first](wrong-25-missing-score-attribute.md)
- [`_debug/recall` reported 1.0 without a comparison](wrong-26-recall-without-samples.md)
- [`i++` missed `$i++`](wrong-27-two-symbols.md)
- [A fragment boundary inside a token hid its highlight](wrong-28-highlight-of-split-token.md)
- [wrong-29: a float sum was null after an intermediate overflow](wrong-29-float-sum-overflow.md)
- [Recall was low through an ordered copy](wrong-3-ordered-copy.md)
- [A replica answered from a head that the store had lost (wrong-30)](wrong-30-replica-confirms-lost-head.md)
- [An overlay query returned the text from before an edit](wrong-31-overlay-shows-text-before-edit.md)
- [Recall was as low as 0.39 for a minority without its dominant factor](wrong-32-recall-of-minority-without-dominant-factor.md)
- [Recall was 0.56 for a topic that cuts across many main topics](wrong-33-recall-of-second-topic.md)
- [Recall was 0.72 for a rare topic with an unrelated main topic](wrong-34-recall-of-rare-topic.md)
- [Recall was 0.79 for a minority with few effective dimensions](wrong-35-recall-of-minority-of-few-dimensions.md)
- [The recall audit skipped some queries, and clones lost its depth](wrong-36-audit-skips-paths-and-clones-lose-depth.md)
- [A restore to a time recreated namespaces that were deleted before it (wrong-37)](wrong-37-time-after-deletion.md)
- [A restore point without its record hid the earlier ones (wrong-38)](wrong-38-restore-point-without-record.md)
- [Routes ignored `?as_of=`, and `as_of` ignored `min_snapshot_version` (wrong-39)](wrong-39-ignored-parameters.md)
- [Recall was low among near duplicates](wrong-4-near-duplicates.md)
- [A confirmed write succeeded without its affected ids](wrong-40-success-without-affected-ids.md)
- [An applied write ended with `unavailable`](wrong-41-applied-write-reported-as-unavailable.md)
- [An asynchronous copy that was reported as failed applied later](wrong-42-failed-copy-applies-later.md)
- [Verification passed a backup that lacked a namespace](wrong-43-verify-passes-incomplete-backup.md)
- [Matching lines differed from `grep -n`](wrong-44-lines-differ-from-grep.md)
- [A token's pattern added or replaced highlighted lines](wrong-45-token-pattern-in-highlights.md)
- [The 0.99 quantile of 20 and 900 was 20](wrong-46-percentile-rank.md)
- [`import` encoded a nested Parquet map twice](wrong-47-nested-parquet-map.md)
- [Usage froze after a restore into a new cluster (wrong-48)](wrong-48-usage-freezes.md)
- [Recall was low in dense groups](wrong-5-dense-groups.md)
- [`ANN` returned short pages](wrong-6-short-vector-pages.md)
- [`ANN` pages of one version repeated rows across a merge](wrong-7-pages-across-a-merge.md)
- [A retry reported a won compare-and-set as lost](wrong-8-retry-hides-false-condition.md)
- [Strong reads went backwards](wrong-9-strong-reads-go-backwards.md)
- [A wrong clock prolonged an `Idempotency-Key`](wrong-clock-prolongs-idempotency-key.md)
