# An error with status 200 counted as an empty listing

**Found by.** The independent test of storage and disks.

**Symptom.** One LIST got status 200 and an `<Error>` body. Collection found no branch and deleted a shared segment.

**Cause.** `object_store` parses any XML root as a listing.

**Fix.** The transport buffers every response but object data, and requires the result document of its operation. A listing must also agree
with its key count, its truncation flag and its prefix. Requiring `IsTruncated` was dropped: the continuation token suffices.

**Cost.** A second parse of each listing.

**Tests.** `status_200_without_the_result_document_has_an_unknown_outcome`.
