# The schema of an earlier index did not recreate it

**Found by** the independent test of clients and connectors.

**Symptom.** After an upgrade, BM25 over an existing namespace and an overlay with the same schema was a 400 that named no option.

**Cause.** The schema routes omitted `unicode_normalization` and the revisions of `code` and `turkish`, whose defaults had changed.

**Fix.** They state each of these where a new index would differ. The error names each differing option with both values. Options are compared only for an attribute in a score, since an order or a group uses no token.
The code search example copies its base's options.

**Not chosen.** Summing the statistics of indexes with different tokens. The scores would not be those of one namespace, and would differ only for some query texts.
So a namespace that is created with the defaults still needs the named option, or the earlier one a rebuild.

**Cost.** The schema of an index from before format version 4 has an option that turbopuffer lacks, and may name `code_v1`, `code_v2` or `turkish_v1`.

**Changed test.** The reference namespace of `stored_format::tokens` now has the defaults of the fixture's release, since the two schemas are still compared whole.

**Tests.** `schema_of_an_earlier_index_recreates_it_for_an_overlay`, `overlay_with_schema_of_base_is_refused.py`.
