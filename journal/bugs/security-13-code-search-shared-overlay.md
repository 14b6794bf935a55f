# Two checkouts with one path shared an overlay

- **Found by** the independent test of clients and connectors.
- **Symptom.** In development containers, each sync deleted the other developer's edits, and `ask` returned that developer's code.
- **Cause.** The default namespace depended only on the path.
- **Fix.** It also depends on a random id in `.git/config`, which `git clone` does not copy.
- **Rejected.** User and host names are equal, or change at each rebuild, in containers.
- **Cost.** Each checkout gets a new default namespace, and must sync once.
- **What remains.** An image that contains a synced `.git` directory contains the id.
- **Test.** `test_checkouts_with_one_path_have_their_own_namespaces`.
