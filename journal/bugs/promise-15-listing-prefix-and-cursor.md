# A listing refused the prefix `.`, and a last page had a cursor

**Found by.** The independent test of storage and disks, and that of suspected losses.

**Symptom.** `prefix=.` was a 503. A key with two prefixes got a cursor on a full last page.

**Cause.** The prefix was parsed as a path. The cursor was set without a look at the next prefix.

**Fix.** A listing resolves no path, and collects one name beyond its page.

**Cost.** At most the listings of the remaining prefixes.

**Tests.** `listing_prefix_need_not_be_a_path`, `full_last_page_has_no_cursor`.
