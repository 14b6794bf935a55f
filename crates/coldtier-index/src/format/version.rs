//! Versions of the stored format.

use std::fmt;

/// A version of the stored format. Each is its predecessor plus optional sections and encodings,
/// so one reader and one writer serve all of them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
#[repr(u8)]
pub enum FormatVersion {
    /// The format of release 0.1, which every node reads.
    #[default]
    V1 = 1,
    /// The format of release 0.2.
    V2 = 2,
    /// The format of release 0.3.
    V3 = 3,
}

impl FormatVersion {
    /// The newest version that this build reads and writes.
    pub const LATEST: Self = Self::V3;

    /// Every version that this build reads and writes, in ascending order.
    pub const ALL: [Self; 3] = [Self::V1, Self::V2, Self::V3];

    /// Returns the version with `number`, or `None` if this build does not know it.
    pub fn from_number(number: u8) -> Option<Self> {
        Self::ALL.into_iter().find(|version| version.get_number() == number)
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
