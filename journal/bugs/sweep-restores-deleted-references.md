# The sweep stored deleted branch references again

- **Found by** the independent test of the fixes to branch references.
- **Symptom.** A 0.2.0 node collected 1,500 deleted branches. After the upgrade, the sweep stored their references again and swept nothing else for two minutes, at 80 ms for each PUT.
  Without an old node or a fault, concurrent purges and refused branch operations caused warnings of missing references.
- **Cause.** The sweep took each index entry without a reference for a loss, and sent the PUTs in sequence. But 0.2.0 never removes an entry, and a current node removes it after the reference.
- **Fix.** If a reference is absent, the sweep first runs a collection, which removes the unused entries. It then stores the remaining references, 16 at a time. If the collection fails, it stores all.
- **Cost.** Such a sweep reads the heads of the source's branches once more.
- **Test.** `sweep_restores_no_unused_reference`.
