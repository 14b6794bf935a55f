//! The maps of format versions 1 and 2, beside whose members this release cannot run.
//!
//! A node sends those members no request, and joins such a map only through a takeover. A running
//! cluster clears its request, and a stopped one does not. The completed takeover removes every old
//! member and raises the format version, which fences any that was only paused.

use super::RoutingMap;

/// The format version of release 0.1. Its map has no edit log, and no versions of members.
pub(super) const FIRST_FORMAT_VERSION: u8 = 1;

/// The oldest format version that a member of this release can write.
pub(super) const MEMBER_FORMAT_VERSION_MIN: u8 = 3;

/// The first format version with the members' zones and capacities.
pub(super) const PROFILE_FORMAT_VERSION: u8 = 4;

/// The map has members, and this format version, which this release does not write.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "the cluster writes format version {0}, and this node joins only one of version \
     {MEMBER_FORMAT_VERSION_MIN} or later; upgrade every member to release 0.3.0 without \
     --max-format-version first, or stop them all, and this node then takes over the store"
)]
pub struct OutdatedCluster(u8);

impl RoutingMap {
    /// Fails if the map has members that write a format version below 3. They may have stopped.
    pub fn check_member_versions(&self) -> Result<(), OutdatedCluster> {
        if self.format_version < MEMBER_FORMAT_VERSION_MIN && !self.members.is_empty() {
            return Err(OutdatedCluster(self.format_version));
        }
        Ok(())
    }
}
