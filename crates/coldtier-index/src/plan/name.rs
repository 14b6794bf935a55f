//! The names and locations of segment data.

use std::fmt;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

/// The name of a segment's data object. A name is never reused.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct SegmentName {
    /// The namespace's upload generation when the upload began.
    pub generation: u64,
    /// Random bits, except for those that hold the layout. With a page seed: a 52-bit tag, the seed,
    /// and in 5 bits the logarithm of any stripe length. Otherwise any stripe length is the high 64.
    pub nonce: u128,
}

impl SegmentName {
    /// Starts a nonce that has a page seed. Random bits do so with probability 2 * 10^-16.
    const SEED_TAG: u128 = 0x5_eed5_eed5_eed0;
    /// Replaces [`Self::SEED_TAG`] in the name of an encrypted object. Since format version 4.
    const ENCRYPTED_TAG: u128 = Self::SEED_TAG | 1;

    /// Reports whether `length` is a power of two from 4 KiB to 1 GiB.
    pub fn is_stripe_length(length: u64) -> bool {
        length.is_power_of_two() && (4096..=1 << 30).contains(&length)
    }

    /// Parses the output of [`fmt::Display`].
    pub fn parse(text: &str) -> Option<Self> {
        let (generation, nonce) = text.split('.').next()?.split_once('-')?;
        Some(Self {
            generation: generation.parse().ok()?,
            nonce: u128::from_str_radix(nonce, 16).ok()?,
        })
    }

    /// Includes in this new name the seed of its object's page checksums, if there is one. Since
    /// format version 3. It precedes [`Self::with_stripe_length`].
    pub fn with_page_seed(self, seed: Option<u32>) -> Self {
        let Some(seed) = seed else { return self };
        let nonce = Self::SEED_TAG << 76 | u128::from(seed) << 44 | self.nonce & ((1 << 39) - 1);
        Self { nonce, ..self }
    }

    /// Returns the seed of the object's page checksums, which a copy inherits.
    pub fn get_page_seed(self) -> Option<u32> {
        (self.nonce >> 76 == Self::SEED_TAG || self.is_encrypted())
            .then_some((self.nonce >> 44) as u32)
    }

    /// Marks this new name as that of an encrypted object, if `is_encrypted`. It follows
    /// [`Self::with_page_seed`].
    pub fn with_encryption(self, is_encrypted: bool) -> Self {
        Self { nonce: self.nonce | u128::from(is_encrypted) << 76, ..self }
    }

    /// Reports whether the object can only be read with its data key.
    pub fn is_encrypted(self) -> bool {
        self.nonce >> 76 == Self::ENCRYPTED_TAG
    }

    /// Marks this new name as that of a striped object, if there is a `stripe_length`.
    pub fn with_stripe_length(self, stripe_length: Option<u64>) -> Self {
        if self.get_page_seed().is_some() {
            let exponent = stripe_length.map_or(0, u64::ilog2);
            return Self { nonce: self.nonce | u128::from(exponent) << 39, ..self };
        }
        let high_bits = stripe_length.map_or(self.nonce >> 64, u128::from);
        Self { nonce: high_bits << 64 | u128::from(self.nonce as u64), ..self }
    }

    /// Returns the stripe length of a striped object. Random bits form one with probability 10^-18.
    pub fn get_stripe_length(self) -> Option<u64> {
        let length = match self.get_page_seed() {
            Some(_) => 1 << (self.nonce >> 39 & 31),
            None => (self.nonce >> 64) as u64,
        };
        Self::is_stripe_length(length).then_some(length)
    }
}

impl fmt::Display for SegmentName {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}-{:032x}", self.generation, self.nonce)?;
        self.get_stripe_length().map_or(Ok(()), |length| write!(formatter, ".s{length}"))
    }
}

/// Where the data of a segment is.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum DataLocation {
    /// In the head, so reads never wait.
    Inline(Bytes),
    /// In an object of its own.
    Object(SegmentName),
}
