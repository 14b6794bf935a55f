# After the upgrade, a key with a narrower prefix could not name its tenant's encryption key

**Found by** the independent test of the fixes of queries. The fix of known-45 had caused it.

**Cause.** The prefix `acme-` reserved `file:acme` also against a key of `acme-web-`.

**Fix.** A prefix that extends a key's name may name it. It may not name `file:acme-2027`: a prefix of a group of tenants would otherwise give each of them the keys of all. That needs `encryption_keys`.

**Test.** `tenant_cannot_name_the_encryption_key_of_another`.
