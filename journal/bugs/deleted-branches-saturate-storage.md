# Deleting thousands of branches made purges of other namespaces fail

- **Found by** the independent test of the operator's tools.
- **Symptom.** A source replaced its segment, and its 3,000 branches were deleted. Three nodes then sent about 1,000 storage requests a second for over 7 minutes.
  Purges of unrelated namespaces took up to 61 s, or got a 429 after up to 110 s.
- **Cause.** With over 32 branches, a collection leaves its segments to the sweep. But it listed all references and read all 65 objects of the branch index before it counted them.
  All branches did that at once, missed their deadlines and retried. Two more places had quadratic work: a collection read a whole level of indirect branches before it counted,
  and the sweep read all branches once for each page of 1,000 keys.
- **Fix.** A collection first lists 34 keys, and stops as soon as it knows of 33 branches. The sweep joins the pages of a namespace.
  The same deletions now take 12,000 requests, within 23 s.
- **Cost.** A background collection reads the index after the listing, which adds a round trip.
- **Tests.** `collection_of_one_of_many_branches_reads_few_references`, `collection_stops_reading_branches_once_it_has_found_too_many`
  and `sweep_reads_each_branch_once_if_the_references_exceed_a_page`.
