//! The messages about namespaces. Variants keep their indexes, which released nodes decode.

use std::collections::BTreeSet;
use std::time::Duration;

use coldtier_cluster::Incarnation;
use coldtier_engine::{
    ActiveNamespace, CheckpointRequest, HeadVersion, MergeJob, NamespaceName, PinCopy,
    UnitReference, UpsertJob,
};
use coldtier_index::plan::SegmentName;
use serde::{Deserialize, Deserializer, Serialize};

use super::metering::MeteringMessage;
use super::sessions::SessionMessage;
use super::units::{ObjectRequest, TaskMessage};

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum PeerMessage {
    /// Asks for the active namespaces of slots that may move. The reply is a `Vec<ActiveNamespace>`.
    ListNamespaces { slot_indexes: BTreeSet<usize> },
    /// Announces that `namespaces` move to the receiver within `timeout`. The reply is `()`, and is sent
    /// when they are cached.
    Preload { namespaces: Vec<ActiveNamespace>, timeout: Duration },
    /// Asks for the head as of the receiver's ownership term `epoch`. The reply is an `Option<HeadUpdate>`.
    InheritHead { name: NamespaceName, known: HeadVersion, epoch: u64 },
    /// Asks for the cores that the receiver expects to keep busy. The reply is an `f64`.
    GetLoad,
    /// Asks the receiver to become a replica. The reply is `true` if it does.
    Replicate { name: NamespaceName },
    /// Asks for the current head. The reply is a `HeadCheckReply`.
    CheckHead(HeadCheck),
    /// Asks the receiver to erase the namespace's cached objects, except for `stored_keys`. The
    /// reply is `true` if it has.
    EraseCache { name: NamespaceName, stored_keys: Vec<String> },
    /// Concerns a write that the receiver has forwarded. The reply is an [`EntryReply`].
    AskEntryNode { commit_id: u128, request: OwnerRequest },
    /// Announces a read that may fall back to the receiver. The reply is `()`.
    PrefetchHead { name: NamespaceName },
    /// Asks the owner which objects it has pinned. The reply is an `Option<Vec<String>>` of keys.
    ListPinnedKeys { name: NamespaceName, incarnation: u64 },
    /// Asks for the next request about a write that the draining sender has forwarded. The reply is
    /// an `Option<(u64, OwnerRequest)>`.
    PollOwner { commit_id: u128, reply: Option<PolledReply> },
    /// Only release 0.3.0 sends this. After the reply `false`, it swaps the head itself.
    RecordIndexIds { name: NamespaceName, ids: BTreeSet<u64> },
    /// Asks the owner to restart the grace period of objects that a copy reads. The reply is `()`.
    RetainObjects { name: NamespaceName, incarnation: u64, keys: Vec<String> },
    /// Asks the owner of a branch's source. The reply is a `CheckpointReply`. Since format version 4.
    Checkpoint { name: NamespaceName, request: CheckpointRequest },
    /// Ends an operation whose body the receiver holds, with the status and body of its result if it
    /// has one. The reply is `()`.
    FinishOperation { id: u128, name: NamespaceName, result: Option<(u16, Vec<u8>)> },
    /// Asks for the snapshot version that the owner has cached. The reply is an `Option<u64>`.
    GetLeasedVersion { name: NamespaceName },
    /// Runs one task of a scattered query. The reply is a `TaskReply`. Since format version 4.
    RunTask(TaskMessage),
    /// Asks a worker about the objects of units, and may start their loads. The reply is a
    /// `Vec<ObjectReport>`. Since format version 4.
    ReportObjects { objects: Vec<ObjectRequest> },
    /// Describes a unit whose tasks follow. The reply is `()`. Since format version 4.
    DescribeUnit(UnitReference),
    /// Asks the receiver to keep the sender's `namespaces` cached, each of the given bytes. The
    /// reply is `()`. Since format version 4.
    KeepOnStandby { namespaces: Vec<(ActiveNamespace, u64)> },
    /// Asks for the receiver's load. The reply is an `Option<NodeLoad>`. Since format version 4.
    GetNodeLoad,
    /// Asks for `count` of the receiver's lightest slots, which it then offers to no other node. The
    /// reply is a `Vec<SlotLoad>`. Since format version 4.
    ReserveSlots { count: usize },
    /// Asks whether the receiver could start a merge at once. The reply is a `bool`. Since format
    /// version 4, like the next three.
    OfferMerge { live_bytes: u64 },
    /// Runs a merge for `owner`. The reply is a `Result<MergeOutput, String>`.
    RunMerge { owner: Incarnation, job: Box<MergeJob> },
    /// Cancels a build job. The reply is `()`, and is sent when the job uploads nothing more.
    CancelJob { name: NamespaceName, output_name: SegmentName },
    /// Offers a job of `owner`, which uses `core_share` of its cores. The reply is `true` if the
    /// receiver now waits for the body.
    OfferUpserts { owner: Incarnation, core_share: f64, job: Box<UpsertJob> },
    /// Concerns the sessions of a query of several namespaces. Since format version 4.
    Session(SessionMessage),
    /// Concerns usage or a rate limit. Since format version 4.
    Metering(MeteringMessage),
    /// Asks the owner to commit the head, which includes a late swap of the sender. The reply is `true`
    /// if it has. Since protocol version 5, like the next two.
    RecommitHead { name: NamespaceName, map_epoch: u64 },
    /// Announces that slots are about to move. The reply is `()`, and is sent when none has a slow write.
    WaitForSlowWrites { slot_indexes: BTreeSet<usize> },
    /// Asks whether the receiver is running the merge whose output has `nonce`. The reply is a `bool`.
    CheckMerge { nonce: u128 },
    /// Passes a pin to the present or next owner of its namespace. The reply is `true` if that keeps it.
    /// Since format version 5.
    KeepPin(Box<PinCopy>),
    /// Asks a former owner for the commits that may supersede a write of `age`. The reply is an
    /// `Option<Bytes>`. Since protocol version 5.
    GetOrderHistory { name: NamespaceName, age: Duration },
    /// Like `FinishOperation`, for a success whose version is in a header. Since format version 5.
    FinishSchemaUpdate { id: u128, name: NamespaceName, body: Vec<u8>, snapshot_version: u64 },
}

/// A replica's request for the current head.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct HeadCheck {
    pub(crate) name: NamespaceName,
    pub(crate) known: HeadVersion,
    pub(crate) replica: Incarnation,
    pub(crate) report: ReplicaReport,
}

/// The state of a replica, as it reports in each check.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct ReplicaReport {
    /// The cores that the namespace's reads keep busy.
    pub(crate) load: f64,
    /// The replica has cached enough of its head to take queries.
    pub(crate) is_loaded: bool,
    /// The reads wait long for a core.
    pub(crate) has_backlog: bool,
    /// The staged objects whose commit need not wait for the replica.
    pub(crate) loaded_names: Vec<SegmentName>,
}

/// What the owner of a write asks of its entry node.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) enum OwnerRequest {
    ConfirmClient,
    ExtendDeadline(Duration),
}

/// The forwarder's reply to the request with `number`.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct PolledReply {
    pub(crate) number: u64,
    pub(crate) reply: EntryReply,
}

/// The reply to an [`OwnerRequest`].
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct EntryReply {
    pub(crate) has_succeeded: bool,
    /// The reply of release 0.3.0 ends before this field.
    #[serde(deserialize_with = "deserialize_trailing_option")]
    pub(crate) proof: Option<ReportedProof>,
}

/// A [`coldtier_engine::ClientProof`], whose `age` was measured when the request arrived.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) enum ReportedProof {
    Nonce,
    Acknowledgement { age: Duration, checked_version: u64 },
}

pub(super) fn deserialize_trailing_option<'de, D: Deserializer<'de>, T: Deserialize<'de>>(
    deserializer: D,
) -> Result<Option<T>, D::Error> {
    Ok(Option::deserialize(deserializer).unwrap_or_default())
}

#[cfg(test)]
mod tests {
    use coldtier_cluster::encode_message;

    use super::*;

    #[test]
    fn entry_reply_extends_the_boolean_of_release_0_3() {
        let reply: EntryReply = postcard::from_bytes(&encode_message(&true)).unwrap();
        assert!(reply.has_succeeded && reply.proof.is_none());
        let reply = EntryReply { has_succeeded: true, proof: Some(ReportedProof::Nonce) };
        let polled = encode_message(&PolledReply { number: 7, reply });
        assert_eq!(postcard::from_bytes(&polled), Ok((7_u64, true)));
    }
}
