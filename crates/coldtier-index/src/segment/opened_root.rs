//! The decoded root of a segment, which may be a stub until it is loaded.

use std::ops::Deref;
use std::sync::OnceLock;

use bytes::Bytes;

use super::encoding::create_corruption_error;
use super::root::Root;
use super::root_stub::RootLocation;
use crate::model::{AttributeId, Result};
use crate::vector::VectorIndex;

/// Dereferences to the root, or to the summary of a stub whose root is not loaded.
pub(crate) struct OpenedRoot {
    /// What the head stores.
    initial: DecodedRoot,
    location: Option<RootLocation>,
    loaded: OnceLock<Box<DecodedRoot>>,
}

struct DecodedRoot {
    root: Root,
    vector_indexes: Vec<(AttributeId, VectorIndex)>,
}

impl DecodedRoot {
    fn decode(bytes: &[u8]) -> Result<Self> {
        let (root, mut vector_indexes) = (Root::decode(bytes)?, Vec::new());
        for (&id, attribute) in &root.attributes {
            if let Some(section) = &attribute.vector {
                let index = VectorIndex::open(section.root.clone(), root.version, section.start)?;
                vector_indexes.push((id, index));
            }
        }
        Ok(Self { root, vector_indexes })
    }
}

impl OpenedRoot {
    /// Decodes a root or a stub.
    pub(super) fn decode(bytes: &[u8]) -> Result<Self> {
        let (location, bytes) = RootLocation::split_stub(bytes)?;
        let initial = match &location {
            None => DecodedRoot::decode(bytes)?,
            Some(location) => {
                let root = Root::decode_unvalidated(bytes)?;
                location.validate_ranges(root.data_length)?;
                DecodedRoot { root, vector_indexes: Vec::new() }
            }
        };
        Ok(Self { initial, location, loaded: OnceLock::new() })
    }

    /// Decodes the root of a placeholder, by which no data may be read.
    pub(super) fn decode_placeholder(bytes: &[u8]) -> Result<Self> {
        let initial =
            DecodedRoot { root: Root::decode_unvalidated(bytes)?, vector_indexes: Vec::new() };
        Ok(Self { initial, location: None, loaded: OnceLock::new() })
    }

    /// Returns the bytes from which it was decoded.
    pub(super) fn encode(&self) -> Bytes {
        match &self.location {
            Some(location) => location.encode_stub(&self.initial.root),
            None => self.initial.root.encode_root(),
        }
    }

    pub(super) fn get_location(&self) -> Option<&RootLocation> {
        self.location.as_ref()
    }

    pub(super) fn is_loaded(&self) -> bool {
        self.location.is_none() || self.loaded.get().is_some()
    }

    /// Decodes `bytes`, which are at [`RootLocation::root`].
    pub(super) fn load(&self, bytes: &[u8]) -> Result<()> {
        let (mut decoded, summary) = (DecodedRoot::decode(bytes)?, &self.initial.root);
        let (row_count, data_length) = (decoded.root.rows.row_count, decoded.root.data_length);
        if row_count != summary.rows.row_count
            || data_length + bytes.len() as u64 != summary.data_length
        {
            let message = format!(
                "the root of {row_count} rows and {data_length} bytes does not match its stub"
            );
            return Err(create_corruption_error(message));
        }
        decoded.root.data_length = summary.data_length;
        self.loaded.get_or_init(|| Box::new(decoded));
        Ok(())
    }

    pub(super) fn find_vector_index(&self, attribute_id: AttributeId) -> Option<&VectorIndex> {
        let mut indexes = self.get_decoded().vector_indexes.iter();
        indexes.find(|(id, _)| *id == attribute_id).map(|(_, index)| index)
    }

    fn get_decoded(&self) -> &DecodedRoot {
        self.loaded.get().map_or(&self.initial, Box::as_ref)
    }
}

impl Deref for OpenedRoot {
    type Target = Root;

    fn deref(&self) -> &Root {
        &self.get_decoded().root
    }
}
