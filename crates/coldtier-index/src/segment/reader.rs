//! An opened segment.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::ops::Range;

use bytes::Bytes;
use parking_lot::{MappedMutexGuard, Mutex, MutexGuard};

use super::derived::DerivedState;
use super::encoding::create_corruption_error;
use super::encryption::RootPrefix;
use super::field::{EMPTY_FIELD, Field, FieldLayout, TERM_BATCH_SIZE};
use super::key::{KeyConversion, convert_to_id, decode_key, encode_id_key};
use super::opened_root::OpenedRoot;
use super::patterns::PatternLayout;
use super::prefetch::request_uncached_range;
use super::root::AttributeLayout;
use super::root_stub::RootLocation;
use super::row::Row;
use super::row_block::{BlockOffsets, RowSection};
use super::term_block::Term;
use super::token_pairs::CommonTokens;
use super::word_keys::OmittedWordScan;
use crate::format::FormatVersion;
use crate::model::{Attribute, AttributeId, Document, Id, IndexError, Result, Schema};
use crate::plan::{DataLocation, Reader, SegmentReader};
use crate::vector::{VectorIndex, needs_routing};

/// An id field up to this size transfers in less time than a round trip takes.
const SMALL_ID_FIELD_SIZE: u64 = 4 << 20;

/// A row costs a request, or the gap to the previous row of a merged request.
const SCATTERED_ROW_COST: u64 = 32 << 10;

/// An immutable set of rows with their indexes. A row's position in it is its *ordinal*.
pub struct Segment {
    root_length: usize,
    pub(super) prefix: RootPrefix,
    pub(crate) root: OpenedRoot,
    location: DataLocation,
    omitted_word_scans: Mutex<BTreeMap<AttributeId, OmittedWordScan>>,
    pub(super) derived: DerivedState,
}

impl fmt::Debug for Segment {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter
            .debug_struct("Segment")
            .field("row_count", &self.get_row_count())
            .field("data_length", &self.get_data_length())
            .finish_non_exhaustive()
    }
}

impl Segment {
    /// Validates `root`, which may be a stub, and opens the segment whose data is at `location`.
    pub fn open(root: Bytes, location: DataLocation) -> Result<Self> {
        let (prefix, body) = RootPrefix::split_root(&root)?;
        let (root_length, root) = match prefix {
            RootPrefix::Placeholder { root_length } => {
                (root_length as usize, OpenedRoot::decode_placeholder(body)?)
            }
            _ => (root.len(), OpenedRoot::decode(body)?),
        };
        let (omitted_word_scans, derived) = Default::default();
        let segment = Self { root_length, prefix, root, location, omitted_word_scans, derived };
        if let DataLocation::Inline(data) = &segment.location
            && !segment.is_placeholder()
        {
            if data.len() as u64 != segment.get_data_length() {
                return Err(create_corruption_error(format!(
                    "inline data has {} bytes, expected {}",
                    data.len(),
                    segment.get_data_length()
                )));
            }
            if let Some(RootLocation { root, .. }) = segment.root.get_location() {
                segment.load_root(&data[root.start as usize..root.end as usize])?;
            }
        }
        Ok(segment)
    }

    /// Returns where the root is in the data, if the segment was opened from a stub.
    pub fn get_root_location(&self) -> Option<&RootLocation> {
        self.root.get_location()
    }

    /// Reports whether the data can be read. Otherwise call [`Self::load_root`] first.
    pub fn is_root_loaded(&self) -> bool {
        self.root.is_loaded()
    }

    /// Supplies the bytes at [`RootLocation::root`].
    pub fn load_root(&self, bytes: &[u8]) -> Result<()> {
        self.root.load(bytes)
    }

    /// Returns the size of the root that [`Self::load_root`] takes, or 0.
    pub fn get_external_root_length(&self) -> u64 {
        self.get_root_location().map_or(0, |location| location.root.end - location.root.start)
    }

    /// Returns the version of the format in which the segment is stored.
    pub fn get_format_version(&self) -> FormatVersion {
        self.root.version
    }

    /// Returns the number of rows, deleted ones included.
    pub fn get_row_count(&self) -> u32 {
        self.root.rows.row_count
    }

    /// Returns the size of the data in bytes.
    pub fn get_data_length(&self) -> u64 {
        self.root.data_length
    }

    /// Returns the mean size of a stored row in bytes.
    pub fn get_mean_row_size(&self) -> u64 {
        self.root.rows.size / u64::from(self.get_row_count().max(1))
    }

    /// Returns the size in bytes of the root or stub from which the segment was opened.
    pub fn get_root_length(&self) -> usize {
        self.root_length
    }

    /// Returns the bytes from which the segment was opened. Keeping them would double its memory.
    pub fn encode_root(&self) -> Bytes {
        self.prefix.prepend_to(self.root.encode())
    }

    /// Returns the location of the data.
    pub fn get_location(&self) -> &DataLocation {
        &self.location
    }

    /// Returns the range of the indexes, then that of the rows and the pattern indexes. Together
    /// they are all the data.
    pub fn get_prefetch_ranges(&self) -> Vec<Range<u64>> {
        let patterns = self.root.attributes.keys().filter_map(|&id| self.find_pattern_index(id));
        let ends = patterns.map(|patterns| patterns.trigrams.column.get_byte_range().end);
        let rows_end = ends.fold(self.root.rows.size, u64::max);
        vec![rows_end..self.get_data_length(), 0..rows_end]
    }

    /// Returns about the range of the codes of a vector column. It needs only the stub of a root.
    pub fn estimate_code_range(
        &self,
        attribute_id: AttributeId,
        dimension_count: usize,
    ) -> Option<Range<u64>> {
        let start = self.root.attributes.get(&attribute_id)?.vector.as_ref()?.start;
        let length = u64::from(self.get_row_count()) * dimension_count as u64 / 8;
        Some(start..self.get_data_length().min(start.saturating_add(length)))
    }

    /// Returns the ranges of the id field, and of the value fields of `attribute_ids`.
    pub fn list_lookup_ranges(&self, attribute_ids: &BTreeSet<AttributeId>) -> Vec<Range<u64>> {
        let fields =
            attribute_ids.iter().filter_map(|id| self.root.attributes.get(id)?.values.as_ref());
        [&self.root.ids].into_iter().chain(fields).map(|field| field.get_byte_range()).collect()
    }

    /// Returns the indexes of `schema` whose use fails with [`IndexError::IndexNotReady`]: the id of
    /// the attribute, and whether the index is its full-text one.
    pub fn list_missing_indexes(&self, schema: &Schema) -> Vec<(AttributeId, bool)> {
        let mut missing = Vec::new();
        for attribute in schema.attributes.values() {
            if let Some(layout) = self.root.attributes.get(&attribute.id) {
                missing
                    .extend((!layout.has_value_index(attribute)).then_some((attribute.id, false)));
                missing.extend((!layout.has_text_index(attribute)).then_some((attribute.id, true)));
            }
        }
        missing
    }

    /// Reports whether the segment has every index of `schema` and none of its dropped attributes.
    pub fn is_built_for(&self, schema: &Schema) -> bool {
        let is_current = |attribute: &&Attribute| {
            let layout = self.root.attributes.get(&attribute.id);
            layout.is_some_and(|layout| layout.is_built_for(attribute))
        };
        schema.attributes.values().filter(is_current).count() == self.root.attributes.len()
    }

    /// Returns a reader of the data.
    pub(crate) fn open_data<'a>(&'a self, reader: &'a Reader) -> SegmentReader<'a> {
        assert!(self.is_root_loaded(), "the root is loaded before any read");
        assert!(!self.is_placeholder(), "the head is decrypted before any read");
        reader.open_segment(&self.location)
    }

    /// Returns the field of the ids. Its column orders the rows by id.
    pub fn open_id_field<'a>(&'a self, reader: &'a Reader) -> Field<'a> {
        self.open_field(reader, &self.root.ids)
    }

    /// Returns the field of the values or array elements of a `filterable`, `glob` or `regex`
    /// attribute. `name` is for [`IndexError::IndexNotReady`].
    pub fn open_value_field<'a>(
        &'a self,
        reader: &'a Reader,
        name: &str,
        attribute: &Attribute,
    ) -> Result<Field<'a>> {
        let layout = self.find_field(name, attribute.id, |layout| layout.values.as_ref())?;
        Ok(self.open_field(reader, layout))
    }

    /// Returns `None` if the keys of the value field of `attribute` have that attribute's type.
    pub(crate) fn get_key_conversion(&self, attribute: &Attribute) -> Option<KeyConversion> {
        self.root.attributes.get(&attribute.id)?.get_key_conversion(attribute)
    }

    /// Returns the field of the tokens of a full-text attribute. `name` is for
    /// [`IndexError::IndexNotReady`].
    pub fn open_text_field<'a>(
        &'a self,
        reader: &'a Reader,
        name: &str,
        attribute: &Attribute,
    ) -> Result<Field<'a>> {
        let layout = self.find_field(name, attribute.id, |layout| {
            layout.get_text_field(attribute.full_text.as_ref()?)
        })?;
        Ok(self.open_field(reader, layout))
    }

    /// Returns the tokens whose pairs are terms of the text field of `attribute_id`.
    pub(crate) fn get_common_tokens(&self, attribute_id: AttributeId) -> Option<&CommonTokens> {
        Some(&self.root.attributes.get(&attribute_id)?.extensions.common_tokens)
    }

    /// Reports whether the text fields have the [keys](super::word_keys) of stop words and unstemmed words.
    pub(crate) fn has_word_keys(&self) -> bool {
        self.root.version >= FormatVersion::V3
    }

    pub(crate) fn lock_omitted_word_scan(
        &self,
        attribute_id: AttributeId,
    ) -> MappedMutexGuard<'_, OmittedWordScan> {
        MutexGuard::map(self.omitted_word_scans.lock(), |scans| {
            scans.entry(attribute_id).or_default()
        })
    }

    /// Reports whether the segment was built for a later merge. Its answers are as good as any, but its
    /// vector searches scan all codes.
    pub fn is_provisional(&self) -> bool {
        self.root.is_provisional
    }

    /// Reports whether vector searches would scan fewer codes after a rebuild in `version`.
    pub fn gains_routing(&self, version: FormatVersion) -> bool {
        let is_outdated = |index: &VectorIndex| {
            index.lacks_cosine_bounds()
                || self.get_format_version() < FormatVersion::V4
                    && needs_routing(
                        index.header.vector_type,
                        index.header.clustered_count as usize,
                    )
        };
        let mut indexes = self.root.attributes.keys().filter_map(|&id| self.get_vector_index(id));
        version >= FormatVersion::V4 && indexes.any(is_outdated)
    }

    /// Returns the index of a vector column, or `None` if no row has the attribute.
    pub(crate) fn get_vector_index(&self, attribute_id: AttributeId) -> Option<&VectorIndex> {
        self.root.find_vector_index(attribute_id)
    }

    /// Adds all the data to the next round, so that no later read needs a round.
    pub(crate) fn request_all_data(&self, reader: &Reader) {
        request_uncached_range(self.open_data(reader), 0..self.get_data_length());
    }

    /// Adds the row index of a large segment to the next round, so that a later
    /// read of rows needs one round instead of two. It has under 1 byte per row.
    pub fn request_row_index(&self, reader: &Reader) {
        if let BlockOffsets::Data(offsets) = &self.root.rows.offsets {
            request_uncached_range(self.open_data(reader), offsets.get_byte_range());
        }
    }

    /// Adds the id field to the next round, so that a later [`Self::read_ids`] needs no round.
    /// It does nothing if the field is not small.
    pub(crate) fn request_ids(&self, reader: &Reader) {
        let field = self.open_id_field(reader);
        if field.get_size() <= SMALL_ID_FIELD_SIZE {
            field.request_all();
        }
    }

    /// Returns the ordinal of each id, deleted or not, in at most one round.
    pub async fn find_ids(&self, reader: &Reader, ids: &[Id]) -> Result<Vec<Option<u32>>> {
        let keys: Vec<_> = ids.iter().map(encode_id_key).collect();
        let terms = self.open_id_field(reader).find_terms(&keys).await?;
        let get_ordinal = |term: Term| Ok(term.postings.open_cursor()?.get_ordinal());
        terms.into_iter().map(|term| term.map(get_ordinal).transpose()).collect()
    }

    /// Returns the cost of reading `row_count` scattered rows, in bytes of a sequential read.
    pub(crate) fn estimate_row_cost(&self, row_count: usize) -> u64 {
        (row_count as u64 * SCATTERED_ROW_COST.max(self.get_mean_row_size()))
            .min(self.root.rows.size)
    }

    /// Reports whether `field` is a cheaper source of `value_count` values than their rows. If so,
    /// it is cached or in the next round, unless it exceeds one batch.
    pub(crate) fn request_cheaper_field(&self, field: Field<'_>, value_count: usize) -> bool {
        let is_smaller = field.get_size() <= self.estimate_row_cost(value_count);
        if is_smaller && field.get_size() <= TERM_BATCH_SIZE {
            field.request_all();
        }
        is_smaller || field.is_probably_cached()
    }

    /// Returns the id of each ordinal, from the id field or the rows, whichever reads less.
    pub async fn read_ids(&self, reader: &Reader, ordinals: &[u32]) -> Result<Vec<Id>> {
        let (field, rows) = (self.open_id_field(reader), &self.root.rows);
        if !self.request_cheaper_field(field, ordinals.len()) {
            return self.read_rows(reader, ordinals).await?.iter().map(Row::get_id).collect();
        }
        rows.check_ordinals(ordinals)?;
        let ranks: Option<Vec<_>> =
            field.get_column().read_values(ordinals).await?.into_iter().collect();
        let keys = field
            .read_keys(&ranks.ok_or_else(|| create_corruption_error("row has no id"))?)
            .await?;
        keys.iter().map(|key| convert_to_id(decode_key(self.root.id_type, key)?)).collect()
    }

    /// Returns the row of each ordinal in at most one round, or two in a segment that has a row
    /// index; see [`Self::request_row_index`].
    pub async fn read_rows(&self, reader: &Reader, ordinals: &[u32]) -> Result<Vec<Row<'_>>> {
        self.open_rows().read_rows(reader, ordinals).await
    }

    pub(crate) fn open_rows(&self) -> RowSection<'_> {
        RowSection { location: &self.location, start: 0, layout: &self.root.rows }
    }

    /// Returns rows that have only `attribute_id`, if that attribute has a pattern index.
    pub(crate) fn open_strings(&self, attribute_id: AttributeId) -> Option<RowSection<'_>> {
        let PatternLayout { rows_start, rows, .. } = self.find_pattern_index(attribute_id)?;
        Some(RowSection { location: &self.location, start: *rows_start, layout: rows })
    }

    /// Returns the field of the trigrams of `attribute_id`, if that attribute has a pattern index.
    pub(crate) fn open_trigram_field<'a>(
        &'a self,
        reader: &'a Reader,
        attribute_id: AttributeId,
    ) -> Option<Field<'a>> {
        Some(self.open_field(reader, &self.find_pattern_index(attribute_id)?.trigrams))
    }

    /// Splits ascending `ordinals` into batches that [`Self::read_rows`] reads in bounded memory.
    pub fn split_scan<'a>(&self, ordinals: &'a [u32]) -> impl Iterator<Item = &'a [u32]> {
        self.root.rows.split_scan(ordinals)
    }

    /// Groups ascending `ordinals` by row block, and returns each group with the stored size of its
    /// block. It needs a round only in a segment that has a row index.
    pub async fn measure_row_blocks<'a>(
        &self,
        reader: &Reader,
        ordinals: &'a [u32],
    ) -> Result<Vec<(&'a [u32], u64)>> {
        let get_block = |ordinal: u32| ordinal / self.root.rows.rows_per_block;
        let groups = Vec::from_iter(ordinals.chunk_by(|&a, &b| get_block(a) == get_block(b)));
        let blocks = Vec::from_iter(groups.iter().map(|group| get_block(group[0])));
        let ranges = self.root.rows.locate_blocks(self.open_data(reader), 0, &blocks).await?;
        Ok(groups.into_iter().zip(ranges.iter().map(|range| range.end - range.start)).collect())
    }

    /// Returns the document of each ordinal, with the attributes and types of `schema`.
    pub async fn read_documents(
        &self,
        reader: &Reader,
        schema: &Schema,
        ordinals: &[u32],
    ) -> Result<Vec<Document>> {
        let attribute_ids = collect_attribute_ids(schema);
        let decode_row = |row: Row| {
            let mut document =
                row.decode_document(|id| attribute_ids.binary_search(&id).is_ok())?;
            document.widen_integers(schema);
            Ok(document)
        };
        self.read_rows(reader, ordinals).await?.into_iter().map(decode_row).collect()
    }

    fn open_field<'a>(&'a self, reader: &'a Reader, layout: &'a FieldLayout) -> Field<'a> {
        Field { data: self.open_data(reader), layout, row_count: self.get_row_count() }
    }

    fn find_pattern_index(&self, attribute_id: AttributeId) -> Option<&PatternLayout> {
        self.root.attributes.get(&attribute_id)?.extensions.patterns.as_deref()
    }

    fn find_field<'a>(
        &'a self,
        name: &str,
        attribute_id: AttributeId,
        select_field: impl FnOnce(&'a AttributeLayout) -> Option<&'a FieldLayout>,
    ) -> Result<&'a FieldLayout> {
        self.root
            .attributes
            .get(&attribute_id)
            .map_or(Some(&EMPTY_FIELD), |layout| select_field(layout))
            .ok_or_else(|| IndexError::IndexNotReady { attribute: name.to_owned() })
    }
}

/// Returns the attribute ids of `schema` in ascending order.
pub(crate) fn collect_attribute_ids(schema: &Schema) -> Vec<AttributeId> {
    let mut ids: Vec<_> = schema.attributes.values().map(|attribute| attribute.id).collect();
    ids.sort_unstable();
    ids
}
