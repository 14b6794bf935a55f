# known-52: a move refused a delayed write that overlapped nothing

- **Found by** the independent record of histories, in 2 of 5 deploys, and once by the rolling upgrade on saturated cores.
- **Symptom.** A write without a poll got a 429 after it had waited over 400 ms in its entry node.
- **Wrong guess.** The known issue blamed an overlapping later write. No two concurrent writes of the rolling upgrade touch the same row.
- **Cause.** Neither owner could compare the rows. The former one returns a write before it has parsed it, and so took any later commit for an overlap. The next one knew only that the snapshot version had risen.
- **Fix.** The former owner passes such a write on unchecked. Before the next owner refuses it, that asks the former one for the write sets of its recent commits, and applies the same rule of 400 ms to them.
  A delay of the reply makes those commits look later, which can only refuse more. The rule of challenges is unchanged.
- **A second cause** showed in the first test, and needs no move. A write by filter read the ids of its matches only if an earlier write was already on the owner. Otherwise it overlapped every delayed write, so one save refused that of any other file.
  It now keeps up to 256 ids if they are cached, which costs no storage round.
- **Cost.** One message of up to 1 MiB for each delayed write in a move, and the decoding of those ids for each write by filter.
- **Tests.** `move_fails_a_delayed_write_only_if_a_newer_one_overlaps_it`, `delayed_save_is_refused_only_after_a_save_that_has_matched_its_row`. The failure of the rolling upgrade was not reproduced, so it is inferred to be this case.
- **What remains.** The write is still refused after a filter with more or uncached matches, or if the former owner has failed, is release 0.4.0, or has had no write of the namespace for 45 s. The last case also needs the entry node's read of the version to take over 400 ms.
- **No fix is possible** if a write that arrived over 400 ms later does overlap. Behind a proxy, the nodes see the same whether its client still waits or has sent that later write, and the guarantees require the refusal. `write_that_waited_in_its_entry_node_follows_an_overlapping_one` stays an expected failure.
