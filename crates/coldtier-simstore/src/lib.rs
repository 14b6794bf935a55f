//! A simulated S3 server: durable objects behind the latency, bandwidth and request limits of
//! object storage, with request accounting and fault injection.
//!
//! `store` keeps the objects, `s3` maps the protocol onto it, `simulation` decides each request's
//! timing and fate, and `service` runs a request through all three.
//!
//! # Protocol
//!
//! | Operation | Notes |
//! |---|---|
//! | GetObject, HeadObject | One byte range; ETag and date conditions |
//! | PutObject | `If-None-Match: *` and `If-Match`, atomically: 412 on a mismatch, 404 for `If-Match` on a missing key, 409 if a concurrent write to the key wins |
//! | CopyObject, UploadPartCopy | Conditions on the source. CopyObject keeps the bytes on disk once |
//! | Multipart upload | Parts of at least 5 MiB except the last; uploads survive a restart |
//! | DeleteObject, DeleteObjects | |
//! | ListObjectsV2 | Prefix, delimiter, `start-after` and paging |
//!
//! Requests are path-style; other operations get 501. An ETag is a hash of the content, but not
//! MD5. Checksum headers are not verified. A request takes effect when it has arrived, and its
//! response is what waits.
//!
//! # Profiles
//!
//! | Profile | First byte | Per connection | Partition | Reads, writes per second and partition |
//! |---|---|---|---|---|
//! | `brief` (default) | 80 ms | 90 MB/s | first two characters | 5,500 and 3,500 |
//! | `tail` | log-normal: median 80 ms, p99 200 ms | 90 MB/s | first two characters | 5,500 and 3,500 |
//! | `throttled` | 80 ms | 90 MB/s | first character | the same, times `--node-count` / 300 |
//! | `s3` | as `tail` | 25 to 95 MB/s, uniform by request | first two characters | 5,500 and 3,500 |
//! | `instant` | 0 | unlimited | first two characters | 5,500 and 3,500 |
//!
//! Every request pays the latency, including 304, 404 and 503. Uploads pay the bandwidth too.
//!
//! `s3` also models connections, over a network with a round trip of 2 ms:
//!
//! - The store closes a connection after 10 idle seconds, or with its 100th response.
//! - A connection's first request waits 3 round trips for the TCP and TLS handshakes. The store
//!   cannot delay the connect itself, so this time counts from the accept: a connection opened in
//!   advance pays nothing.
//! - In each direction the window starts at 14,600 bytes, and doubles in each round trip of
//!   transfer.
//! - A server-side copy takes as long as a transfer of its bytes. In the other profiles it takes no
//!   time per byte.
//!
//! `--bucket-bandwidth` limits the MB/s of all responses of one bucket, and `--client-bandwidth`
//! those of all responses to one access key id. Concurrent responses share a limit equally, and get
//! no 503. The first models a store server's network, and the second a node's. Uploads are exempt.
//!
//! A request beyond its partition's limit, over the last second, gets 503 SlowDown. Partitions are
//! counted below `--partition-root`: for nodes with `--store s3://bucket/data`, pass
//! `--partition-root data/`, or all keys share one partition.
//!
//! With `throttled`, hashed keys fall into 16 partitions, which admit 88,000 reads and 56,000
//! writes a second at 300 nodes. If several store processes share that load, `--shard-count` gives
//! each an equal share of that total, in 16 / `--shard-count` partitions, rounded up.
//!
//! `--partition-count N` replaces any profile's partitions with N, over which the hashed keys
//! spread. A new S3 bucket has one. `--shard-count` divides these limits too.
//!
//! # Admin API
//!
//! `coldtier_simstore::AdminClient` is a client of these routes.
//!
//! | Route | Does |
//! |---|---|
//! | `GET /_admin/counters` | Requests, bytes and dollars by operation and partition; requests in flight; stored objects and bytes |
//! | `GET /_admin/log?from_sequence=&key_contains=&limit=` | The last 1,048,576 requests: key, range, status, bytes, start and end time, and the `x-coldtier-priority` header |
//! | `POST /_admin/reset` | Returns and zeroes the counters, and empties the log |
//! | `GET`, `PUT /_admin/settings` | `profile`, `partition_root`, `partition_count`, `node_count`, `shard_count`, `bucket_bandwidth`, `client_bandwidth`; an omitted field gets its default |
//! | `GET`, `PUT /_admin/faults` | The list of faults; `[]` ends them |
//! | `POST /_admin/lists` | Appends the integers `values` to the list `name` in memory, and returns the list. Load generators coordinate by it |
//!
//! GET and HEAD cost $0.0000004, deletes nothing, and all other requests $0.000005. A batch delete
//! is one request, accounted to its first key.
//!
//! # Faults
//!
//! ```sh
//! curl -X PUT http://127.0.0.1:9000/_admin/faults -d '[
//!   {"kind": {"type": "drop_response"}, "operations": ["put"], "key_contains": "/head", "probability": 0.1},
//!   {"kind": {"type": "outage"}, "access_key_id": "node-1"}]'
//! ```
//!
//! The first fault that matches and triggers applies. `remaining_count` limits how often it does.
//! `coldtier dev` signs each node's requests with its name, so `access_key_id` cuts off one node.
//!
//! | `type` | Applied | The client sees |
//! |---|---|---|
//! | `outage` | no | a closed connection |
//! | `error`, with `status` | no | that status |
//! | `drop_response` | yes | a closed connection |
//! | `late_write`, with `delay_ms` | later, if its condition still holds | a closed connection |
//! | `delay`, with `delay_ms` | yes | a late response |
//! | `truncate_body` | | half of the body, then a closed connection |
//! | `corrupt_body` | | a body with one inverted bit |

pub mod admin;
mod s3;
mod server;
mod service;
mod simulation;
mod store;

pub use admin::{
    AdminClient, AdminError, Counters, Fault, FaultKind, LogEntry, LogPage, LogQuery, Operation,
    Profile, Settings, Usage, count_round_trips,
};
pub use server::{SimstoreArgs, SimulatedStore, StartError, run};
pub use simulation::SharedLink;
