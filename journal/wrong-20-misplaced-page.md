# A page of another segment was valid

**Found by.** The independent test of storage and disks.

**Symptom.** A query returned another namespace's values from a page that had been replaced.

**Cause.** The checksum depended only on the offset, so that the store could copy an object.

**Fix.** From format version 3, a segment's name has a random seed, which a copy inherits. In the name, it reaches every reader without a
change of the head or the peer protocol. Earlier segments get one when a merge rewrites them; until then they accept each other's pages.

**Cost.** A format change.

**Tests.** `page_of_another_segment_is_an_error`, and as an expected failure `page_of_another_segment_of_format_version_2_is_an_error`.
