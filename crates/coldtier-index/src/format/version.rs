//! Versions of the stored format.

use std::fmt;

/// A version of the stored format. Each is its predecessor plus optional sections and encodings.
/// This build reads all of them, and writes version 3 or later.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
#[repr(u8)]
pub enum FormatVersion {
    /// The format of release 0.1.
    #[default]
    V1 = 1,
    /// The format of release 0.2.
    V2 = 2,
    /// The format of release 0.3.
    V3 = 3,
    /// The format of release 0.4. It extends heads and the indexes of large segments.
    V4 = 4,
    /// The format of release 0.5.
    V5 = 5,
}

impl FormatVersion {
    /// The newest version that this build reads and writes.
    pub const LATEST: Self = Self::V5;

    /// Returns the version with `number`, or `None` if this build does not know it.
    pub fn from_number(number: u8) -> Option<Self> {
        let versions = [Self::V1, Self::V2, Self::V3, Self::V4, Self::V5];
        versions.into_iter().find(|version| version.get_number() == number)
    }

    /// Returns the version of the segments that a cluster of this version builds.
    pub fn get_segment_version(self) -> Self {
        self.max(Self::V3)
    }

    /// Returns the number that identifies the version in stored data.
    pub const fn get_number(self) -> u8 {
        self as u8
    }
}

impl fmt::Display for FormatVersion {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.get_number().fmt(formatter)
    }
}
