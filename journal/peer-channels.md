# Channels between peers

## Problem

A forwarded query, a replica's head check and a worker's task were each one HTTP/1.1 exchange on a pooled connection. The client library passes a request to the task of its connection
and back, both sides parse and format headers, and both start timers. In a profile of the mix on three nodes, sockets, HTTP, routing and signatures had 19% of the CPU time.
A scattered query sends about 50 small messages, several of them to one node at once.

## Options

| Option | Verdict |
|---|---|
| HTTP/2 | Not built. It keeps the task hand-offs, adds header compression and flow control, and a lost packet stalls every stream |
| UDP or QUIC | Not built. It needs a second port, and the proxies and firewalls of existing clusters do not pass it |
| **Frames on one TCP connection, and HTTP for whatever would harm it** | Chosen |

A frame carries the same signed request as before, so authentication, relaying and the checksum are unchanged. The simulation injects its transport above this layer, and does not run it.

## What keeps its own connection

| Property | How it is kept |
|---|---|
| Heartbeats are isolated from load | Membership messages stay on the control thread's connections |
| A write's receiver sees its forwarder's close | Forwarded writes take no channel |
| No wait behind a large body | A request above 64 KiB takes no channel. For a response above 128 KiB the channel carries a random token, and the sender fetches it by HTTP |
| A hedge avoids a lost packet | A channel that has received nothing for 20 ms since a request is bypassed, until a ping is answered |
| Cancellation | Dropping a request sends a frame that aborts its task |
| Rolling upgrade, and proxies that rewrite HTTP | The upgrade request gets a 404, and is repeated after 10 s |
| Bounded unauthenticated connections | A channel counts as unauthenticated until its first valid signature |

Interleaving the chunks of a large response was the alternative to the token. It also needs a round trip, since the receiver reserves memory before the body, and small responses would still
wait behind the kernel's buffers.

A channel with only slow requests is silent too. Without the ping, one cold query would send all others to HTTP connections for its whole duration.

## Measurements

Three clusters of three nodes ran the mix at the same time on the same three cores of a busy machine: 3 namespaces of 10,000 rows, 64 connections, one run.
The builds had no link-time optimization at all, which inflates the plans, so the shares are lower bounds.

| | Queries per CPU second | Microseconds a query |
|---|--:|--:|
| HTTP only | 517.6 | 1,932 |
| Channels | 535.2 | 1,868 |
| Channels, and a write waits for the ready tasks if two requests are in flight | 541.6 | 1,846 |

The last row was **not kept**. Its 1% is at the noise of such a pair, and it puts a light tenant's frame behind a round of a hot tenant's queries, in both directions.
Frames that one task queues, or that arrive during a write, still share a system call.

**Wrong guess:** that the transport was most of the overhead. Half of an exchange is the kernel's, and with one frame in each packet that half remains.
