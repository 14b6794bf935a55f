# `replace` from an encrypted source added encryption, and could not be undone (promise-33)

**Found by** the independent test of the life cycle.

**Cause.** Only the removal of encryption was refused, and the undo is one.

**Fix.** A branch, copy or restore from another, encrypted namespace is a 400 if its destination has rows without encryption. A namespace's own earlier snapshot is still restored.
To undo that, delete the namespace first, as the error says.

**Test.** `replacement_adds_no_encryption`.
