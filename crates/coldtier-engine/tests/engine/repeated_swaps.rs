//! A proxy repeats a slow swap, and returns the error of the repeat while the original is in progress.

use std::time::Duration;

use coldtier_engine::EngineError;
use coldtier_storage::BackendError::{self, Conflict, NotSent, Refused};
use coldtier_storage::backend::{Operation, Request};
use coldtier_storage::keys;
use tokio::time::Instant;

use crate::branches::{assert_stored_ids, start_with_source};
use crate::harness::*;

/// The next swap applies after 3 s. It gets `first_error`, and others get `later_error` meanwhile.
fn delay_next_swap(node: &TestNode, first_error: BackendError, later_error: BackendError) {
    let (mut first_error, mut delayed_swap) = (Some(first_error), None::<(Instant, Request)>);
    node.store.set_handler(move |objects, request| {
        if let Some((_, swap)) = delayed_swap.take_if(|(time, _)| *time <= Instant::now()) {
            objects.apply_request(swap).unwrap();
        }
        if request.key.ends_with("/head") && matches!(request.operation, Operation::Put { .. }) {
            if let Some(error) = first_error.take() {
                delayed_swap = Some((Instant::now() + Duration::from_secs(3), request.clone()));
                return Err(error);
            } else if delayed_swap.is_some() {
                return Err(later_error.clone());
            }
        }
        objects.apply_request(request)
    });
}

#[tokio::test(start_paused = true)]
async fn swap_that_conflicts_with_itself_is_acknowledged_and_keeps_its_segment() {
    for later_error in [Conflict, NotSent("reset".into()), Refused("status 403".into())] {
        let node = start_with_source().await;
        delay_next_swap(&node, Conflict, later_error);
        node.write_rows(create_upsert(300..600)).await.unwrap();
        sleep_seconds(60).await;
        assert_stored_ids(&node, 0..600).await;
    }
}

#[tokio::test(start_paused = true)]
async fn swap_whose_repeat_is_refused_keeps_its_segment() {
    let (node, error) = (start_with_source().await, Refused("status 403".into()));
    delay_next_swap(&node, error.clone(), error);
    node.write_rows(create_upsert(300..600)).await.unwrap_err();
    sleep_seconds(60).await;
    assert_stored_ids(&node, 0..600).await;
}

#[tokio::test(start_paused = true)]
async fn swap_whose_repeat_is_refused_has_an_unknown_outcome() {
    let (node, error) = (start_with_source().await, Refused("status 403".into()));
    delay_next_swap(&node, error.clone(), error);
    let result = node.write_rows(create_upsert(300..600)).await;
    assert!(matches!(result, Ok(_) | Err(EngineError::UnknownOutcome(_))), "a definite error");
}

#[tokio::test(start_paused = true)]
async fn deletion_of_a_damaged_head_that_conflicts_with_itself_is_not_reported_as_failed() {
    let node = start_with_source().await;
    node.store.objects.put_object(&keys::get_head_key(node.name.as_str()), vec![7; 100].into());
    let node = node.fail_over().await;
    delay_next_swap(&node, Conflict, Conflict);
    let result = node.delete_namespace().await;
    assert!(!matches!(result, Err(EngineError::Storage(_))), "{result:?}");
    let result = node.query_ids(Default::default()).await;
    assert!(matches!(result, Err(EngineError::NamespaceNotFound(_))), "{result:?}");
}

#[tokio::test(start_paused = true)]
async fn merge_uploads_one_output_while_swaps_are_refused() {
    let node = start_with_source().await;
    node.write_rows(create_upsert(250..600)).await.unwrap();
    let repaired_at = Instant::now() + Duration::from_secs(600);
    node.store.set_handler(move |objects, request| match request.operation {
        Operation::Put { .. } if request.key.ends_with("/head") && Instant::now() < repaired_at => {
            Err(Refused("status 403".into()))
        }
        _ => objects.apply_request(request),
    });
    sleep_seconds(590).await;
    assert_eq!(node.store.list_segment_keys().len(), 3);
    sleep_seconds(60).await;
    assert_eq!(node.get_metadata().await.unsettled_row_count, 0);
    assert_stored_ids(&node, 0..600).await;
}

#[tokio::test(start_paused = true)]
async fn purge_erases_the_segment_of_a_refused_first_write() {
    let node = TestNode::start_owner().await;
    node.store.set_handler(|objects, request| match request.operation {
        Operation::Put { .. } if request.key.ends_with("/head") => {
            Err(Refused("status 403".into()))
        }
        _ => objects.apply_request(request),
    });
    node.write_rows(create_upsert(0..300)).await.unwrap_err();
    node.store.set_handler(|objects, request| objects.apply_request(request));
    let node = node.fail_over().await;
    assert!(node.store.objects.get_object(&keys::get_head_key(node.name.as_str())).is_none());
    node.engine.purge_namespace(&node.name).await.unwrap();
    assert!(node.store.list_segment_keys().is_empty(), "the refused rows remain");
}

#[tokio::test(start_paused = true)]
async fn applied_swap_with_a_refusal_is_acknowledged_and_visible() {
    let node = start_with_source().await;
    node.store.set_handler(|objects, request| match request.operation {
        Operation::Put { .. } if request.key.ends_with("/head") => {
            objects.apply_request(request).and(Err(Refused("status 403".into())))
        }
        _ => objects.apply_request(request),
    });
    node.write_rows(create_upsert(300..600)).await.unwrap();
    node.assert_ids(0..600).await;
}

#[tokio::test(start_paused = true)]
async fn strong_query_shows_a_refused_swap_once_it_has_applied() {
    let (node, error) = (start_with_source().await, Refused("status 403".into()));
    delay_next_swap(&node, error.clone(), error);
    node.write_rows(create_upsert(300..600)).await.unwrap_err();
    node.assert_ids(0..300).await;
    sleep_seconds(3).await;
    node.assert_ids(0..600).await;
}

#[tokio::test(start_paused = true)]
async fn deletion_of_a_damaged_head_whose_repeat_is_refused_has_an_unknown_outcome() {
    let node = start_with_source().await;
    node.store.objects.put_object(&keys::get_head_key(node.name.as_str()), vec![7; 100].into());
    let (node, error) = (node.fail_over().await, Refused("status 403".into()));
    delay_next_swap(&node, error.clone(), error);
    let result = node.delete_namespace().await;
    assert!(matches!(result, Err(EngineError::UnknownOutcome(_))), "{result:?}");
}

#[tokio::test(start_paused = true)]
async fn swap_that_was_never_sent_has_a_definite_error_and_discards_its_segment() {
    let node = start_with_source().await;
    node.store.set_handler(|objects, request| match request.operation {
        Operation::Put { .. } if request.key.ends_with("/head") => Err(NotSent("reset".into())),
        _ => objects.apply_request(request),
    });
    let result = node.write_rows(create_upsert(300..600)).await;
    assert!(matches!(result, Err(EngineError::Storage(_))), "{result:?}");
    sleep_seconds(1).await;
    assert_eq!(node.store.list_segment_keys().len(), 1);
}

#[tokio::test(start_paused = true)]
async fn purge_of_an_unused_name_stores_nothing() {
    let node = TestNode::start_owner().await;
    let result = node.engine.purge_namespace(&node.name).await;
    assert!(matches!(result, Err(EngineError::NamespaceNotFound(_))), "{result:?}");
    assert!(node.store.objects.get_object(&keys::get_head_key(node.name.as_str())).is_none());
}
