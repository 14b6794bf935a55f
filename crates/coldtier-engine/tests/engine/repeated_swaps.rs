//! A proxy repeats a slow swap, and returns the error of the repeat while the original is in progress.

use std::time::Duration;

use coldtier_storage::BackendError::{self, Conflict, NotSent, Refused};
use coldtier_storage::backend::{Operation, Request};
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
