//! The memory of copies that pass through the node.

use std::collections::BTreeSet;
use std::time::Duration;

use coldtier_storage::backend::Operation;
use coldtier_storage::{BackendError, RequestClass, StorageConfig};
use futures::future::join_all;

use crate::model_store::{Behavior, ModelStore};
use crate::support::Client;

#[tokio::test(start_paused = true)]
async fn concurrent_copies_share_a_budget_for_their_parts() {
    // An object of one part, one of many parts, and a striped one.
    for (suffix, length) in [("", 8_000_000), ("", 120_000_000), (".s8388608", 120_000_000)] {
        let store = ModelStore::new();
        store.set_script(|request| match request.operation {
            Operation::Copy { .. } => Behavior::Fail(BackendError::Refused("other bucket".into())),
            Operation::Get { .. } => Behavior::HANG,
            _ => Behavior::NORMAL,
        });
        let config = StorageConfig { max_in_flight_bytes: 1 << 40, ..Default::default() };
        let client = Client::with_config(store.clone(), config);
        let (copier, context) = (client.create_copier(), client.create_context(RequestClass::Bulk));
        let copy = async |index| {
            let [source, destination] =
                ["a", "b"].map(|name| format!("0000/n{index}/{name}{suffix}"));
            copier.copy_object(&source, &destination, length, &context).await
        };
        let copies = join_all((1..=32).map(copy));
        tokio::time::timeout(Duration::from_secs(4), copies).await.unwrap_err();
        let requests = store.take_requests().into_iter();
        let reads = requests.filter(|request| matches!(request.operation, Operation::Get { .. }));
        // A hedged request repeats a read.
        let read_count =
            BTreeSet::from_iter(reads.map(|r| (r.key, format!("{:?}", r.operation)))).len();
        assert!((1..=16).contains(&read_count), "{read_count} reads of {length} bytes{suffix}");
    }
}
