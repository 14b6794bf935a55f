# A tenant could name any encryption key

**Found by** the design of encryption, which left it open.

**Symptom.** The key of `acme-` created a namespace under `file:other`, or rotated to it. That used another tenant's key and its audit log, though none of its data.

**Cause.** Only the nodes' own access to a key was checked.

**Fix.** An API key's `encryption_keys` lists the only keys that it may name, and reserves them. Without the list, the prefix `acme-` reserves `file:acme` and `file:acme-*`, and the API key may name any key that no other reserves.
A key of all namespaces may name all. Refusing every unlisted key was rejected: version 0.4.0 cannot load a file with the list, so the upgrade would fail each tenant's writes. An ARN shows no owner, so only a list protects it.

**What stays.** A rotation encrypts the head under a new key, and the segments keep their own, which only heads hold. An earlier head needs the earlier key, by which a tenant retires its restore points. Branches and copies are separate namespaces, and rotate by themselves.

**Test.** `tenant_cannot_name_the_encryption_key_of_another`.
