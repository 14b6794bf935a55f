//! Frozen stores of format versions 1 and 2, which no current code writes.
//!
//! Each is a gzip-compressed postcard list of (key, body). As in releases 0.1 and 0.2, its markers are
//! empty, and it has neither head records nor branch indexes. `experiments/earlier-formats` generated them.
//!
//! | Namespace | Content |
//! |---|---|
//! | `repository`, `twin` | Rows 0 to 299 in a segment object each |
//! | `fork`, `backup` | Branches of `repository`, which are copies in version 1. `backup` is read-only |
//! | `erased` | Like `twin`, with row 0 deleted. Only that row has the bytes `value of a deleted row` |
//! | `large-0`, `large-1` | Rows 0 to 299, with 12 MB in all |
//! | `small` | Rows 0 to 2 in the tail |
//! | `deleted` | A tombstone |

use std::fs::File;
use std::io::Read;

use bytes::Bytes;
use flate2::read::GzDecoder;

use super::{TestNode, sleep_seconds};

impl TestNode {
    /// Starts the owner of every slot on the frozen store of `format_version`.
    pub(crate) async fn start_on_earlier_store(format_version: u8) -> Self {
        let node = Self::start_owner().await;
        let path =
            format!("{}/tests/fixtures/version-{format_version}.gz", env!("CARGO_MANIFEST_DIR"));
        let mut bytes = Vec::new();
        GzDecoder::new(File::open(path).unwrap()).read_to_end(&mut bytes).unwrap();
        for (key, body) in postcard::from_bytes::<Vec<(String, Bytes)>>(&bytes).unwrap() {
            node.store.objects.put_object(&key, body);
        }
        // The clock passes the last write, but not the time of the first sweep.
        sleep_seconds(20).await;
        node
    }
}
