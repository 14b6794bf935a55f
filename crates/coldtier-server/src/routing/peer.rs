//! Dispatches each [`PeerMessage`] to the component that answers it.

use std::sync::Arc;

use axum::extract::Request;
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use coldtier_cluster::{LEASE_DURATION, PeerRequest, decode_message, encode_message};

use super::Routing;
use super::authentication::{create_rejection, receive_message, reject_or_relay_request};
use crate::api::{ApiError, ErrorKind};
use crate::rpc::PeerMessage;

pub(super) async fn handle_peer_message(
    routing: Arc<Routing>,
    request: Request,
    peer: Arc<PeerRequest>,
) -> Response {
    receive_message(&routing.cluster, &peer, request, |request| {
        answer_message(&routing, &peer, request)
    })
    .await
}

/// Receives the body of an accepted [`PeerMessage::OfferUpserts`], and replies with the job's result.
pub(super) async fn handle_upsert_body(
    routing: Arc<Routing>,
    request: Request,
    peer: Arc<PeerRequest>,
) -> Response {
    let (parts, body) = request.into_parts();
    let create_error = |message| ApiError::new(ErrorKind::Unavailable, message).into_response();
    let Some((accepted, job)) = routing.builders.take_accepted_job(&parts.uri) else {
        return create_error("this node has not accepted the job");
    };
    let Some(body) = accepted.receive_body(body).await else {
        return create_error("the body of the job is incomplete");
    };
    if let Some(response) = reject_or_relay_request(&routing.cluster, &peer, &parts, &body).await {
        return response;
    }
    encode_message(&job.finish_job(body).await).into_response()
}

async fn answer_message(
    routing: &Arc<Routing>,
    peer: &PeerRequest,
    request: Request<Bytes>,
) -> Result<Response, ApiError> {
    let message = decode_message(&request)?;
    // A joiner's requests only prepare its handover, so they need no proof of the sender's store.
    // Each joiner asks up to 128 members, whose reads of proofs would throttle the map's partition.
    if !matches!(
        message,
        PeerMessage::ListNamespaces { .. } | PeerMessage::WaitForSlowWrites { .. }
    ) && let Err(rejection) = routing.cluster.verify_sender(peer).await
    {
        return Ok(create_rejection(rejection));
    }
    let reply = match message {
        PeerMessage::ListNamespaces { mut slot_indexes } => {
            if let Some(index) = routing.cluster.get_pinned_slot_index() {
                slot_indexes.remove(&index);
            }
            let namespaces = routing.engine.list_active_namespaces();
            encode_message(&routing.handover.select_namespaces(&namespaces, &slot_indexes))
        }
        PeerMessage::Preload { namespaces, timeout } => {
            routing.handover.preload_namespaces(namespaces, routing.runtime.now() + timeout).await;
            encode_message(&())
        }
        PeerMessage::KeepOnStandby { namespaces } => {
            routing.handover.keep_on_standby(namespaces);
            encode_message(&())
        }
        PeerMessage::GetNodeLoad => encode_message(&routing.handover.get_node_load()),
        PeerMessage::ReserveSlots { count } => {
            encode_message(&routing.handover.reserve_slots(count))
        }
        PeerMessage::InheritHead { name, known, epoch } => {
            encode_message(&routing.handover.export_term_head(&name, &known, epoch))
        }
        PeerMessage::AskEntryNode { commit_id, request } => {
            encode_message(&routing.routed_writes.answer_request(commit_id, request).await)
        }
        PeerMessage::PollOwner { commit_id, reply } => {
            encode_message(&routing.answer_poll(commit_id, reply).await)
        }
        PeerMessage::FinishOperation { id, name, result } => {
            routing.finish_operation(id, name, result, None);
            encode_message(&())
        }
        PeerMessage::FinishSchemaUpdate { id, name, body, snapshot_version } => {
            routing.finish_operation(id, name, Some((200, body)), Some(snapshot_version));
            encode_message(&())
        }
        PeerMessage::GetLeasedVersion { name } => {
            encode_message(&routing.engine.get_leased_version(&name))
        }
        PeerMessage::PrefetchHead { name } => {
            routing.engine.confirm_head(&name).await?;
            encode_message(&())
        }
        PeerMessage::ListPinnedKeys { name, incarnation } => {
            encode_message(&routing.engine.list_pinned_keys(&name, incarnation))
        }
        PeerMessage::RecordIndexIds { .. } => encode_message(&false),
        PeerMessage::Checkpoint { name, request } => {
            encode_message(&routing.engine.answer_checkpoint_request(&name, request).await)
        }
        PeerMessage::RetainObjects { name, incarnation, keys } => {
            routing.engine.retain_copied_objects(&name, incarnation, keys);
            encode_message(&())
        }
        PeerMessage::RunTask(task) => {
            encode_message(&Box::pin(routing.scatter.worker.answer_task(task)).await)
        }
        PeerMessage::Session(message) => Box::pin(routing.sessions.answer_message(message)).await,
        PeerMessage::DescribeUnit(unit) => {
            encode_message(&routing.scatter.worker.open_unit(unit).await?)
        }
        PeerMessage::ReportObjects { objects } => {
            encode_message(&routing.scatter.worker.report_objects(&objects))
        }
        PeerMessage::OfferMerge { live_bytes } => {
            encode_message(&routing.builders.answer_offer(&routing.engine, live_bytes))
        }
        PeerMessage::RunMerge { owner, job } => encode_message(
            &Box::pin(routing.builders.run_merge_job(&routing.engine, owner, *job)).await,
        ),
        PeerMessage::CancelJob { name, output_name } => {
            routing.engine.cancel_job(&name, output_name).await;
            encode_message(&())
        }
        PeerMessage::OfferUpserts { owner, core_share, job } => {
            let Routing { builders, engine, api_state, .. } = &**routing;
            encode_message(&builders.accept_upserts(engine, api_state, owner, core_share, *job))
        }
        PeerMessage::Metering(message) => Box::pin(routing.metering.answer_message(message)).await,
        PeerMessage::RecommitHead { name, map_epoch } => {
            routing.cluster.refresh_map(map_epoch, routing.runtime.now() + LEASE_DURATION).await;
            encode_message(&Box::pin(routing.engine.recommit_head(&name)).await)
        }
        PeerMessage::WaitForSlowWrites { slot_indexes } => {
            routing.handover.wait_for_slow_writes(|index| slot_indexes.contains(&index)).await;
            encode_message(&())
        }
        PeerMessage::CheckMerge { nonce } => {
            encode_message(&routing.builders.running_merges.lock().contains(&nonce))
        }
        PeerMessage::KeepPin(copy) => {
            encode_message(&Box::pin(routing.handover.keep_pin(*copy)).await)
        }
        PeerMessage::GetOrderHistory { name, age } => {
            encode_message(&routing.engine.export_order_history(&name, age))
        }
        PeerMessage::GetLoad => encode_message(&routing.replicator.estimate_node_load()),
        PeerMessage::Replicate { name } => encode_message(&routing.replicator.start_follower(name)),
        PeerMessage::CheckHead(check) => {
            encode_message(&routing.replicator.answer_head_check(check).await?)
        }
        PeerMessage::EraseCache { name, stored_keys } => {
            encode_message(&routing.engine.erase_cached_objects(&name, &stored_keys).await.is_ok())
        }
    };
    Ok(reply.into_response())
}
