//! The results of reading the store proofs of other nodes.

use std::collections::{BTreeSet, VecDeque};

use crate::map::Incarnation;

const PROVEN_PEER_COUNT_MAX: usize = 4096;

/// The incarnations outside the map that are known to use this store.
#[derive(Default)]
pub(crate) struct ProvenPeers {
    /// Former members, and nodes whose proof this node has read. The newest is first.
    incarnations: VecDeque<Incarnation>,
    /// The nodes whose proof this node is reading.
    pub(crate) pending_lookups: BTreeSet<Incarnation>,
}

impl ProvenPeers {
    pub(crate) fn has_incarnation(&self, incarnation: Incarnation) -> bool {
        self.incarnations.contains(&incarnation)
    }

    pub(crate) fn add_incarnation(&mut self, incarnation: Incarnation) {
        self.incarnations.push_front(incarnation);
        self.incarnations.truncate(PROVEN_PEER_COUNT_MAX);
    }
}
