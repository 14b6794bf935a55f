//! The size of every part of a node's memory.

const MIB: u64 = 1 << 20;

/// The bound on resident memory beyond the configured cache size.
const OVERHEAD_BYTES_MAX: u64 = 512 * MIB;
/// The memory that no budget counts: code, stacks, connections and the allocator.
const PROCESS_BYTES: u64 = 64 * MIB;
/// A smaller cache would free little memory, and double the bytes that queries read from disk.
const CACHE_BYTES_MIN: u64 = 64 * MIB;

/// The division of a node's memory between its caches and its budgets.
#[derive(Clone, Copy, Debug)]
pub struct MemoryLimits {
    /// The bound on resident memory.
    pub resident_bytes_max: u64,
    /// The size below which the caches do not shrink.
    pub cache_bytes_min: u64,
}

impl MemoryLimits {
    /// Returns the limits of a node whose caches may have `cache_bytes`.
    pub fn new(cache_bytes: u64) -> Self {
        Self {
            resident_bytes_max: cache_bytes.saturating_add(OVERHEAD_BYTES_MAX),
            cache_bytes_min: (cache_bytes / 8).max(CACHE_BYTES_MIN).min(cache_bytes),
        }
    }

    /// Returns the bytes that all budgets together may grant.
    pub fn get_reservable_bytes(&self) -> u64 {
        self.resident_bytes_max - self.cache_bytes_min - PROCESS_BYTES
    }
}

/// A stage at which a request holds its body. It passes them in this order.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum BodyStage {
    /// As a client has sent it.
    FromClient,
    /// As a peer has forwarded it.
    FromPeer,
    /// Without its content encoding.
    Decompressed,
    /// A write from parsing until its segment is built, when it needs twice its size again.
    Parsed,
}

/// Bodies of different classes never wait for each other.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum BodyClass {
    /// An ordinary query.
    SmallRead,
    /// A file save.
    SmallWrite,
    /// A query with long operands.
    LargeRead,
    /// A bulk write.
    LargeWrite,
}

/// A use of memory that has its own queue.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Budget {
    /// The reads, working memory and results of queries.
    Queries,
    /// The same for the sessions of a query, for which its coordinator waits while it holds that.
    Sessions,
    /// The same for the tasks of units, for which both wait.
    Units,
    /// The heads that commits load and encode.
    Commits,
    /// The working memory of writes that need little, which never wait for those that need much.
    SmallWrites,
    /// The same for those that need more.
    MediumWrites,
    /// The same for the rest.
    LargeWrites,
    /// Request bodies.
    Bodies(BodyStage, BodyClass),
    /// The received parts of bodies that have stalled.
    StalledBodies,
    /// The bodies of bulk writes that one node builds for another, on both of them. Nothing waits for it.
    DelegatedBodies,
    /// Unsent responses that never wait for a download.
    SmallResponses,
    /// The other unsent responses.
    LargeResponses,
    /// Flushes of tails, and other merges that run in memory.
    SmallMerges,
    /// Merges that spill, and take seconds.
    MediumMerges,
    /// Merges that take minutes.
    LargeMerges,
    /// Small and medium merges that pass their queue, because a write waits for them.
    UrgentMerges,
    /// The heads of running copies.
    CopiedHeads,
    /// The parts of copies that pass through this node, from their read to the end of their upload.
    CopiedParts,
}

/// The sizes of one [`Budget`], in bytes.
pub(super) struct BudgetSizes {
    /// Names the budget in a refusal.
    pub(super) resource_name: &'static str,
    /// What it may hold, including its reserve, however much the others borrow.
    pub(super) guarantee: u64,
    /// What one tenant may hold. A larger request counts as this much.
    pub(super) share: u64,
    /// What it may hold, without its reserve, if the pool has enough.
    pub(super) capacity: u64,
}

impl Budget {
    /// Returns every budget.
    pub fn iter_all() -> impl Iterator<Item = Self> {
        use BodyClass::{LargeRead, LargeWrite, SmallRead, SmallWrite};
        use BodyStage::{Decompressed, FromClient, FromPeer, Parsed};
        let bodies = [FromClient, FromPeer, Decompressed, Parsed].into_iter().flat_map(|stage| {
            [SmallRead, SmallWrite, LargeRead, LargeWrite].map(|class| Self::Bodies(stage, class))
        });
        bodies.chain([
            Self::Queries,
            Self::Sessions,
            Self::Units,
            Self::Commits,
            Self::SmallWrites,
            Self::MediumWrites,
            Self::LargeWrites,
            Self::StalledBodies,
            Self::DelegatedBodies,
            Self::SmallResponses,
            Self::LargeResponses,
            Self::SmallMerges,
            Self::MediumMerges,
            Self::LargeMerges,
            Self::UrgentMerges,
            Self::CopiedHeads,
            Self::CopiedParts,
        ])
    }

    /// Only what queries and file saves need has a guarantee.
    pub(super) fn get_sizes(self, cache_bytes: u64) -> BudgetSizes {
        use BodyClass::{LargeRead, LargeWrite, SmallRead, SmallWrite};
        const BODIES: &str = "the memory of request bodies";
        // A large cache allows a quarter of its size, since it holds the same buffers.
        let large_mib = (cache_bytes / 4 / MIB).max(256);
        let (resource_name, guarantee_mib, share_mib, capacity_mib) = match self {
            Self::Queries => ("query memory", 144, large_mib / 2, large_mib),
            Self::Sessions | Self::Units => ("query memory", 18, large_mib / 2, large_mib),
            // About 128 heads with a full tail.
            Self::Commits => ("the memory of commits", 36, 96, 192),
            Self::SmallWrites => ("write memory", 18, 48, 96),
            Self::MediumWrites => ("write memory", 0, 48, 96),
            Self::LargeWrites => ("the memory of large writes", 0, large_mib / 2, large_mib),
            // A parsed query counts as query memory.
            Self::Bodies(BodyStage::Parsed, SmallRead | LargeRead) => (BODIES, 0, 0, 0),
            // A share is 3,000 queries with a vector.
            Self::Bodies(_, SmallRead) => (BODIES, 4, 24, 48),
            Self::Bodies(_, SmallWrite) => (BODIES, 4, 20, 40),
            // A share is 20,000 rows of 768 dimensions in base64, which is a second of bulk ingest,
            // or half as many for the short last stage.
            Self::Bodies(BodyStage::FromClient, LargeRead | LargeWrite) => (BODIES, 0, 96, 128),
            Self::Bodies(BodyStage::Parsed, LargeWrite) => (BODIES, 0, 48, 48),
            Self::Bodies(_, LargeRead | LargeWrite) => (BODIES, 0, 96, 96),
            Self::StalledBodies => (BODIES, 0, 32, 40),
            // The least share is 55,000 such rows, each held for about 0.7 s.
            Self::DelegatedBodies => (BODIES, 0, large_mib, large_mib),
            Self::SmallResponses => ("response memory", 12, 24, 48),
            Self::LargeResponses => ("response memory", 0, 96, 208),
            Self::SmallMerges => ("merge memory", 18, 32, 32),
            Self::MediumMerges => ("merge memory", 0, 128, 128),
            Self::LargeMerges | Self::UrgentMerges => ("merge memory", 0, 128, 128),
            Self::CopiedHeads => ("the memory of copies", 0, 128, 128),
            // A share is the parts that one upload sends at once.
            Self::CopiedParts => ("the memory of copies", 0, 120, 128),
        };
        let [guarantee, share, capacity] =
            [guarantee_mib, share_mib, capacity_mib].map(|n| n * MIB);
        BudgetSizes { resource_name, guarantee, share, capacity }
    }
}
