//! The two prefixes that a root can have in an encrypted namespace. Since version 4.
//!
//! ```text
//! root of an encrypted object = 0x85, its 32-byte data key, the root or its stub
//! placeholder                 = 0x86, the root's length in 8 bytes, a root with only the sizes
//! ```
//!
//! So the data key follows the root into every copy, branch and peer message. A stored head has the
//! placeholders in plaintext, which suffice to collect and to back up its objects.

use bytes::Bytes;
use coldtier_crypto::DataKey;

use super::Segment;
use super::column::StoredArray;
use super::compression::SymbolTable;
use super::encoding::Decoder;
use super::field::{EMPTY_FIELD, FieldLayout};
use super::root::Root;
use super::row_block::{BlockOffsets, RowLayout};
use super::term_block::BlockIndex;
use crate::model::{Result, ScalarType};
use crate::plan::DataLocation;

const DATA_KEY_TAG: u8 = 0x85;
const PLACEHOLDER_TAG: u8 = 0x86;

pub(super) enum RootPrefix {
    Absent,
    DataKey(DataKey),
    Placeholder { root_length: u64 },
}

impl RootPrefix {
    /// Returns the prefix of `bytes` and their remainder.
    pub(super) fn split_root(bytes: &[u8]) -> Result<(Self, &[u8])> {
        let mut decoder = Decoder::new(bytes);
        let prefix = match decoder.read_array()? {
            [DATA_KEY_TAG] => Self::DataKey(DataKey(decoder.read_array()?)),
            [PLACEHOLDER_TAG] => {
                Self::Placeholder { root_length: u64::from_le_bytes(decoder.read_array()?) }
            }
            _ => return Ok((Self::Absent, bytes)),
        };
        Ok((prefix, decoder.remaining))
    }

    pub(super) fn prepend_to(&self, root: Bytes) -> Bytes {
        let (tag, value) = match self {
            Self::Absent => return root,
            Self::DataKey(key) => (DATA_KEY_TAG, &key.0[..]),
            Self::Placeholder { root_length } => (PLACEHOLDER_TAG, &root_length.to_le_bytes()[..]),
        };
        [&[tag], value, &root].concat().into()
    }
}

/// Returns the `root` of a new segment whose object is encrypted by `data_key`.
pub fn attach_data_key(root: Bytes, data_key: DataKey) -> Bytes {
    RootPrefix::DataKey(data_key).prepend_to(root)
}

impl Segment {
    /// Returns the key of the segment's object, if that is encrypted.
    pub fn get_data_key(&self) -> Option<DataKey> {
        if let RootPrefix::DataKey(key) = self.prefix { Some(key) } else { None }
    }

    /// Reports whether the segment has only its sizes and its object's name. It cannot be read.
    pub fn is_placeholder(&self) -> bool {
        matches!(self.prefix, RootPrefix::Placeholder { .. })
    }

    /// Returns the placeholder of this segment.
    pub fn create_placeholder(&self) -> Self {
        let root = Root {
            version: self.root.version,
            is_provisional: false,
            data_length: self.get_data_length(),
            rows: RowLayout {
                row_count: self.get_row_count(),
                rows_per_block: 1,
                size: 0,
                offsets: BlockOffsets::Data(StoredArray::EMPTY),
                symbols: SymbolTable::EMPTY,
            },
            id_type: ScalarType::Uint,
            ids: FieldLayout {
                blocks: BlockIndex::EMPTY,
                column: StoredArray::EMPTY,
                ..EMPTY_FIELD
            },
            attributes: Default::default(),
        };
        let location = match self.get_location() {
            DataLocation::Inline(_) => DataLocation::Inline(Bytes::new()),
            location => location.clone(),
        };
        let prefix = RootPrefix::Placeholder { root_length: self.get_root_length() as u64 };
        Self::open(prefix.prepend_to(root.encode_root()), location)
            .expect("the root is well-formed")
    }
}
