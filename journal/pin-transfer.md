# Pins that follow their namespace

## Problem

A [pin](export.md) was a head in its owner's memory, valid in one ownership term. In a rolling upgrade 28 of 100 pinned queries got a 410, and an export of a written namespace restarted at each move (known-63).

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Store the pinned head, and list it in the current one | It survives a stop of all nodes. But a reader would commit, also in a read-only namespace, each renewal would too, and the rows of a tail would need erasure |
| The next owner asks the former one after a miss | A drained node has exited by then, and a killed one never answers |
| Send the pins with the release of a term | Covers no crash, and delays the next owner's writes |
| **Keep a copy on the predicted successor, and send one to each new owner** | Chosen |

## Design

The owner sends each pin to the member that would get its slot, within 50 ms, and again after 10 s of use. Any node with a pin or a copy sends it to a new owner of the slot.
In the first 2 s of a term, a query waits for a missing pin. Collection treats a copy as a pin, and the grace period covers its transfer.

A pin was bound to its term because [a former owner had served purged rows](bugs/pin-of-former-owner-outlasts-purge.md). A purge now stores its sequence in the head, and a copy of an earlier head is never adopted.
So no message can be too late, and a purge need not reach the holders of copies. The check uses a strong read of the head, also for an eventual query.
A copy carries the erasure limit as if its head had been replaced at the pin's last use.

**Wrong guess:** that a purge raises the upload generation, which would have needed no stored field.

## Cost

- A purge has one more swap, and the head one more field in format version 5. Below that version, and so in an upgrade from 0.4.0, pins still end with a move.
- A node keeps up to 32 MiB of copies besides its own pins. Each pin in use sends its head every 10 s.
- After a move, a pin can last 10 s longer than its 10 minutes.
- A pin is lost if its owner and that successor fail together, or if its owner fails just after the pin.
