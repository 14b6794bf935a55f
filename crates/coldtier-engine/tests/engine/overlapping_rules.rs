//! Rules whose patches in `tests/mutations` the simulation misses, since another rule usually overlaps them.

use std::time::Duration;

use coldtier_engine::{EngineConfig, EngineError, WriteArrival, WriteFraming, WriteOptions};
use futures::future::join;

use crate::harness::*;

#[tokio::test(start_paused = true)]
async fn applied_swap_whose_id_and_receipt_are_displaced_is_not_applied_again() {
    let config = EngineConfig { swap_id_count_max: 2, receipt_count_max: 2, ..create_config() };
    let first = TestNode::start_owner().await.start_peer(config.clone()).activate().await;
    first.write_rows(create_upsert(0..1)).await.unwrap();
    let second = first.start_peer(config).activate().await;
    first.store.swap_faults.lock().push_back(SwapFault::DroppedResponse(Duration::from_secs(2)));
    let delete_later = async {
        tokio::time::sleep(Duration::from_millis(200)).await;
        for _ in 0..4 {
            second.write_rows(create_delete(1..2)).await.unwrap();
        }
    };
    let (result, ()) = join(first.write_rows(create_upsert(1..2)), delete_later).await;
    second.fail_over().await.assert_ids(0..1).await;
    assert!(matches!(result, Err(EngineError::UnknownOutcome(_))), "{result:?}");
}

/// A strong query also needs a swap of the current term, which an eventual one does not wait for.
#[tokio::test(start_paused = true)]
async fn eventual_query_does_not_trust_the_head_of_an_earlier_term() {
    let first = TestNode::start_owner().await;
    first.write_rows(create_upsert(0..1)).await.unwrap();
    sleep_seconds(1000).await;
    first.assert_ids(0..1).await;
    let second = first.fail_over().await;
    second.write_rows(create_upsert(1..2)).await.unwrap();
    sleep_seconds(61).await;
    second.revoke_lease();
    assert_eq!(first.activate().await.query_ids(EVENTUAL).await.unwrap(), [0, 1]);
}

#[tokio::test(start_paused = true)]
async fn former_owner_passes_on_only_a_write_that_no_newer_one_has_superseded() {
    for (older_ids, is_superseded) in [(1..2, true), (2..3, false)] {
        let node = TestNode::start_owner().await;
        node.write_rows(create_upsert(0..1)).await.unwrap();
        sleep_seconds(5).await;
        let send_write = async |ids, age_seconds| {
            let arrival = WriteArrival::new(node.runtime.now() - Duration::from_secs(age_seconds));
            let registration =
                node.engine.register_write(&node.name, arrival, WriteFraming::Single);
            let position = Some(registration.get_position());
            let options = WriteOptions { position, ..node.create_options() };
            (node.engine.write_rows(&node.name, create_upsert(ids), options).await, registration)
        };
        send_write(1..2, 0).await.0.unwrap();
        // The attempt binds the write, so that its rows are known.
        let (result, older) = send_write(older_ids, 2).await;
        assert_eq!(result.is_err(), is_superseded, "{result:?}");
        let result = older.check_handover();
        assert_eq!(
            matches!(result, Err(EngineError::WriteSuperseded(_))),
            is_superseded,
            "{result:?}"
        );
    }
}
