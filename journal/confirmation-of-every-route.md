# Confirmation of every route and SDK

## The asynchronous copy

[Four bugs](bugs/asynchronous-copy-bypasses-write-protocol.md) had one origin: the route had a protocol of its own.

| Option | Why not |
|---|---|
| A position for each attempt of the copy | Writes of the destination would wait for a copy that may take an hour. The start would still be unconfirmed |
| A challenge after reading the version, and the key in the copy's receipt | A repeat before the copy's end finds no receipt, and ordering needs a further rule |
| **The start is a write that changes only the version** | Chosen |

The start gets its position, challenge, receipt and fingerprint from the code that all writes use. The operation's id follows from the key and that version, so each repeat gets the same operation.
The copy commits only on that version. The start ends its group, or a later write would share the version, and the copy would undo it.

The start already answers with a 202. So only an SDK, or a client with `return=representation`, gets a challenge there, and then its token with a 200.

## The Go and Java SDKs

Their sources (Go 2.12.0, Java 2.16.0) poll the first `Location` until the body says `finished`, and never send the write again after a 202.

| Second challenge | Why not |
|---|---|
| A definite refusal | Each deploy, failover or competing write between the 202 and the commit would fail a call for good |
| The rule for unconfirmed writes | It keeps the window of 400 ms |
| **A 307 to a new `Location`** | Chosen |

`net/http` and OkHttp follow redirects, and a proxy does not. So the next request proves that the client still waits, as after a 202. The result has one envelope.
The Java SDK parses any last response as an envelope, so its errors get one. Its poll repeats the first `Location`, which hides a takeover, so a repeated poll gets no definite refusal.
