//! The disk cache's index, and its persistent form.

use std::collections::BTreeMap;
use std::ops::Range;

use bytes::{Buf, BufMut};
use rustc_hash::FxHashMap;
use twox_hash::XxHash3_64;

use crate::cache::extent_map::ExtentMap;
use crate::object::pages::{Block, compute_encoded_length};
use crate::object::ranges::get_length;

/// Sequence, object id, start, end, position and checksum.
pub(super) const SLOT_SIZE: usize = 56;

/// Invalidates the slots of other releases, whose records may cover the pages of other objects.
const SLOT_SEED_MASK: u64 = 4 << 56;

/// A range of an object and the position of its first page. Positions only grow; a file offset is a
/// position modulo the size of the data file.
#[derive(Clone)]
pub(super) struct Record {
    pub(super) object_id: u128,
    pub(super) range: Range<u64>,
    pub(super) position: u64,
}

impl Record {
    /// Returns an empty record at the end of this one. It evicts what this one overwrites.
    pub(super) fn create_placeholder(&self) -> Self {
        Self { object_id: 0, range: 0..0, position: self.position + get_encoded_length(self) }
    }
}

/// Space for one record.
pub(super) struct Allocation {
    pub(super) position: u64,
    pub(super) block_count: usize,
    /// The retained records that the ring passed over, with their new sequence numbers.
    pub(super) renewed_records: Vec<(u64, Record)>,
}

/// The sizes of the two ring files.
#[derive(Clone, Copy)]
pub(super) struct Geometry {
    pub(super) data_size: u64,
    pub(super) slot_count: u64,
}

impl Geometry {
    /// Serializes a record. The checksum's seed invalidates all slots when the capacity changes.
    pub(super) fn encode_slot(self, sequence: u64, record: &Record) -> Vec<u8> {
        let mut slot = Vec::with_capacity(SLOT_SIZE);
        slot.put_u64_le(sequence);
        slot.put_u128_le(record.object_id);
        slot.put_u64_le(record.range.start);
        slot.put_u64_le(record.range.end);
        slot.put_u64_le(record.position);
        slot.put_u64_le(XxHash3_64::oneshot_with_seed(self.data_size ^ SLOT_SEED_MASK, &slot));
        slot
    }

    pub(super) fn decode_slot(self, slot: &[u8; SLOT_SIZE]) -> Option<(u64, Record)> {
        let mut fields = &slot[..];
        let sequence = fields.get_u64_le();
        let record = Record {
            object_id: fields.get_u128_le(),
            range: fields.get_u64_le()..fields.get_u64_le(),
            position: fields.get_u64_le(),
        };
        (self.encode_slot(sequence, &record) == slot).then_some((sequence, record))
    }
}

pub(super) struct DiskIndex {
    geometry: Geometry,
    /// By position, which is the order of eviction.
    records: BTreeMap<u64, Record>,
    /// The position of each cached extent.
    objects: FxHashMap<u128, ExtentMap<u64>>,
    next_position: u64,
    next_sequence: u64,
    used_bytes: u64,
}

impl DiskIndex {
    /// Rebuilds the index from the contents of the index file, ignoring invalid slots.
    pub(super) fn recover(geometry: Geometry, slots: &[u8]) -> Self {
        let mut index = Self {
            geometry,
            records: BTreeMap::new(),
            objects: FxHashMap::default(),
            next_position: 0,
            next_sequence: 0,
            used_bytes: 0,
        };
        let decode = |slot| geometry.decode_slot(slot);
        let mut records: Vec<_> = slots.as_chunks().0.iter().filter_map(decode).collect();
        records.sort_unstable_by_key(|(sequence, _)| *sequence);
        for (sequence, record) in records {
            let end = record.position + get_encoded_length(&record);
            index.next_position = index.next_position.max(end);
            index.next_sequence = sequence;
            if record.range.is_empty() {
                index.evict_records();
                continue;
            }
            // A record is published only if no other contains it, so those were removed earlier.
            while let Some(position) = index.find_container(&record) {
                index.remove_record(position);
            }
            index.publish_record(record);
        }
        index
    }

    pub(super) fn get_used_bytes(&self) -> u64 {
        self.used_bytes
    }

    /// Returns the sequence number that the next published record gets.
    pub(super) fn get_next_sequence(&self) -> u64 {
        self.next_sequence
    }

    pub(super) fn list_object_ids(&self) -> Vec<u128> {
        self.objects.keys().copied().collect()
    }

    pub(super) fn get_extents(&self, object_id: u128) -> Option<&ExtentMap<u64>> {
        self.objects.get(&object_id)
    }

    /// Allocates contiguous space for the first one or more of `blocks`, and evicts the records that
    /// it overwrites. A record that `is_retained` accepts stays at its offset and becomes the newest,
    /// unless a whole pass of the ring finds no space.
    pub(super) fn allocate_space(
        &mut self,
        blocks: &[Block],
        is_retained: impl Fn(&Record) -> bool,
    ) -> Option<Allocation> {
        let data_size = self.geometry.data_size;
        let get_end =
            |block: &Block| compute_encoded_length(block.get_range().end - blocks[0].start);
        let (first_length, total_length) = (get_end(blocks.first()?), get_end(blocks.last()?));
        if first_length > data_size {
            return None;
        }
        let (pass_end, mut renewed_records) = (self.next_position + data_size, Vec::new());
        loop {
            let position = self.next_position;
            let end = (position + total_length).min((position + 1).next_multiple_of(data_size));
            let overwritten = self.records.range(..end.saturating_sub(data_size));
            let retained = overwritten
                .map(|(_, record)| record)
                .find(|record| position < pass_end && is_retained(record))
                .map(|record| Record { position: record.position + data_size, ..record.clone() });
            let free_end = retained.as_ref().map_or(end, |record| record.position);
            let block_count = blocks.partition_point(|block| position + get_end(block) <= free_end);
            if let Some(last_block) = blocks[..block_count].last() {
                self.next_position += get_end(last_block);
                self.evict_records();
                return Some(Allocation { position, block_count, renewed_records });
            }
            self.next_position = free_end;
            if let Some(record) = retained {
                self.remove_record(record.position - data_size);
                self.next_position += get_encoded_length(&record);
                renewed_records.extend(self.publish_record(record.clone()).zip(Some(record)));
            }
            self.evict_records();
        }
    }

    /// Makes a written record visible and returns its sequence number, unless another contains it.
    pub(super) fn publish_record(&mut self, record: Record) -> Option<u64> {
        let extents = self.objects.entry(record.object_id).or_default();
        for replaced in extents.insert(record.range.clone(), record.position)? {
            self.remove_record(replaced.value);
        }
        self.used_bytes += get_encoded_length(&record);
        self.records.insert(record.position, record);
        self.evict_records();
        self.next_sequence += 1;
        Some(self.next_sequence - 1)
    }

    pub(super) fn contains_record(&self, position: u64) -> bool {
        self.records.contains_key(&position)
    }

    pub(super) fn remove_record(&mut self, position: u64) {
        let Some(record) = self.records.remove(&position) else { return };
        self.used_bytes -= get_encoded_length(&record);
        if let Some(extents) = self.objects.get_mut(&record.object_id) {
            extents.remove_if(record.range.start, |&value| value == position);
            if extents.is_empty() {
                self.objects.remove(&record.object_id);
            }
        }
    }

    pub(super) fn remove_object(&mut self, object_id: u128) {
        let extents = self.objects.remove(&object_id).unwrap_or_default();
        extents.into_extents().for_each(|extent| self.remove_record(extent.value));
    }

    /// Removes the objects that `is_retained` rejects, and returns the other records by position.
    pub(super) fn retain_objects(&mut self, is_retained: impl Fn(u128) -> bool) -> Vec<Record> {
        let removed = Vec::from_iter(self.objects.keys().copied().filter(|&id| !is_retained(id)));
        removed.into_iter().for_each(|id| self.remove_object(id));
        self.records.values().cloned().collect()
    }

    pub(super) fn clear(&mut self) {
        self.records.clear();
        self.objects.clear();
        self.used_bytes = 0;
    }

    /// Returns the position of a record that contains the range of `record`.
    pub(super) fn find_container(&self, record: &Record) -> Option<u64> {
        Some(self.get_extents(record.object_id)?.find(&record.range)?.value)
    }

    fn evict_records(&mut self) {
        while let Some((&position, _)) = self.records.first_key_value()
            && (position + self.geometry.data_size < self.next_position
                || self.records.len() as u64 > self.geometry.slot_count)
        {
            self.remove_record(position);
        }
    }
}

pub(super) fn get_encoded_length(record: &Record) -> u64 {
    compute_encoded_length(get_length(&record.range))
}
