# The disk cache after a power loss

## Problem

A purge erases all space that no other object's record covers. A power loss can keep a slot and lose its pages, so that the record covers the older pages of another object.
A restart [verified only the newest 1 GiB](bugs/purge-misses-pages-under-unfinished-record.md), so a purge could miss rows.

## Options

| Option | Verdict |
|---|---|
| Verify all records, and empty the cache if that takes too long | A large cache would be lost at every crash of the process |
| Sync each record | It slows every load |
| Punch a hole before each write | It covers a crash, but no power loss, and costs a file-system transaction for each record |
| **Write the slot twice, and empty the cache after an unclean reboot** | Chosen |

The first write of the slot only evicts what the pages will overwrite, and the second claims them. An erasure punches its holes before it clears the slots. So after a crash of the process,
every record covers only its own pages or zeros, and the verification is deleted. `blocks.state` has the kernel's boot id while the cache is open, and `synced` after a shutdown has synced it.
Any other contents empty the cache.

**Cost.** One more write of 56 bytes for each record; up to 3 s at shutdown; a cold cache after a power loss. Also once after an upgrade, since nothing shows whether an earlier release lost power.
Without `/proc`, a crash empties the cache too.

The tests change the boot id and restore old pages; no machine lost power.
