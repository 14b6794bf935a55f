use std::num::NonZeroU16;

use proptest::prelude::*;
use twox_hash::XxHash3_64;

use super::*;

const EDITOR: Incarnation = Incarnation(NonZeroU64::MIN);

pub(crate) fn create_member(name_index: usize, start_count: usize) -> Member {
    Member {
        name: format!("10.0.{}.{}:8080", name_index / 256, name_index % 256),
        address: format!("10.0.{}.{}:8080", name_index / 256, name_index % 256),
        incarnation: Incarnation::from_bits(XxHash3_64::oneshot(
            format!("{name_index}/{start_count}").as_bytes(),
        )),
        created_epoch: 0,
        is_draining: false,
        format_version: Some(3),
        profile: MemberProfile::default(),
        is_slow: false,
    }
}

pub(crate) fn apply_changes(map: &RoutingMap, changes: &[Change]) -> RoutingMap {
    map.apply_changes(EDITOR, changes, |_, _| true).unwrap_or_else(|| map.clone())
}

/// Creates a map that grew by batches of doubling size.
pub(crate) fn create_map(slot_count: u16, member_count: usize) -> RoutingMap {
    let mut map = RoutingMap::new(NonZeroU16::new(slot_count).unwrap(), 7);
    while map.members.len() < member_count {
        let joiners = map.members.len()..member_count.min(map.members.len() * 2 + 1);
        let joins: Vec<_> = joiners.map(|index| Change::Join(create_member(index, 0))).collect();
        map = apply_changes(&map, &joins);
    }
    map
}

fn list_slots(map: &RoutingMap, member: &Member) -> Vec<usize> {
    (0..map.slots.len())
        .filter(|&index| map.slots[index].owner == Some(member.incarnation))
        .collect()
}

fn list_moved_slots(old_map: &RoutingMap, map: &RoutingMap) -> Vec<usize> {
    (0..map.slots.len()).filter(|&index| old_map.slots[index] != map.slots[index]).collect()
}

#[test]
fn joiner_predicts_nothing_while_many_members_wait_for_slots() {
    for (pending_count, expects_transfers) in [(10, true), (100, false)] {
        let joins =
            Vec::from_iter((1..=pending_count).map(|index| Change::Join(create_member(index, 0))));
        let map = create_map(1024, 1).apply_changes(EDITOR, &joins, |_, _| false).unwrap();
        assert_eq!(!map.predict_join(&create_member(200, 0)).is_empty(), expects_transfers);
    }
}

#[test]
fn join_moves_only_the_share_of_the_joiner() {
    for member_count in [1, 2, 9, 100] {
        let (old_map, joiner) = (create_map(16384, member_count), create_member(member_count, 0));
        let map = apply_changes(&old_map, &[Change::Join(joiner.clone())]);
        assert_eq!(list_moved_slots(&old_map, &map), list_slots(&map, &joiner));
        assert!(list_slots(&map, &joiner).len().abs_diff(16384 / (member_count + 1)) <= 1);
    }
}

#[test]
fn removal_moves_only_the_slots_of_the_removed_member() {
    let (old_map, member) = (create_map(16384, 30), create_member(4, 0));
    for change in [Change::Remove(member.incarnation), Change::Drain(member.incarnation)] {
        let map = apply_changes(&old_map, &[change]);
        assert_eq!(list_moved_slots(&old_map, &map), list_slots(&old_map, &member));
    }
}

#[test]
fn restart_keeps_the_slots_under_new_terms() {
    let (old_map, successor) = (create_map(64, 3), create_member(1, 1));
    let map = apply_changes(&old_map, &[Change::Join(successor.clone())]);
    let slot_indexes = list_slots(&map, &successor);
    assert_eq!(slot_indexes, list_slots(&old_map, &create_member(1, 0)));
    assert_eq!(slot_indexes, list_moved_slots(&old_map, &map));
    assert_eq!(map.members.len(), 3);
}

#[test]
fn rebalancing_leaves_unmovable_slots_in_place() {
    let old_map = create_map(64, 2);
    let map =
        old_map.apply_changes(EDITOR, &[Change::Join(create_member(2, 0))], |_, _| false).unwrap();
    assert_eq!(map.slots, old_map.slots);
    assert!(!map.is_balanced());
    assert!(apply_changes(&map, &[]).is_balanced());
}

/// Returns the mean fraction of its slots that a member regains in a rolling restart.
fn measure_regained_fraction(map: &mut RoutingMap, restart_count: usize) -> f64 {
    let mut fraction_sum = 0.0;
    for index in 0..restart_count {
        let (member, successor) = (create_member(index, 0), create_member(index, 1));
        let old_slots = list_slots(map, &member);
        *map = apply_changes(map, &[Change::Remove(member.incarnation)]);
        *map = apply_changes(map, &[Change::Join(successor.clone())]);
        let mut regained_slots = list_slots(map, &successor);
        regained_slots.retain(|slot_index| old_slots.binary_search(slot_index).is_ok());
        fraction_sum += regained_slots.len() as f64 / old_slots.len() as f64;
    }
    fraction_sum / restart_count as f64
}

#[test]
fn returning_member_regains_most_of_its_slots() {
    for member_count in [3, 30] {
        let fraction = measure_regained_fraction(&mut create_map(16384, member_count), 3);
        assert!(fraction > 0.9, "{fraction} of the slots with {member_count} members");
    }
}

#[test]
#[ignore = "prints the table of journal/membership.md"]
fn report_placement() {
    for member_count in [3, 10, 100, 300, 1000] {
        let started_at = std::time::Instant::now();
        let mut map = create_map(16384, member_count);
        let elapsed = started_at.elapsed();
        let fraction = measure_regained_fraction(&mut map, member_count);
        let slot_counts = map.count_slots_by_member();
        let range = (slot_counts.iter().min().unwrap(), slot_counts.iter().max().unwrap());
        let byte_count = map.encode().len();
        println!(
            "{member_count}: {byte_count} B, slots {range:?}, regained {fraction:.3}, built in {elapsed:?}"
        );
    }
}

#[test]
fn decoding_rejects_every_truncation_and_bit_flip() {
    let bytes = create_map(16, 3).encode();
    for index in 0..bytes.len() {
        assert!(RoutingMap::decode(&bytes[..index]).is_err());
        let mut corrupt_bytes = bytes.to_vec();
        corrupt_bytes[index] ^= 1;
        assert_eq!(RoutingMap::decode(&corrupt_bytes), Err(MapDecodeError::Checksum));
    }
}

fn encode_prefix(map: &RoutingMap) -> Vec<u8> {
    map.encode().into_iter().take(POLL_BYTES).collect()
}

/// Returns the lengths of the prefixes that update `old_map`, or `None` if none does.
fn list_prefix_lengths(old_map: &RoutingMap, map: &RoutingMap) -> Option<Vec<usize>> {
    let (bytes, mut lengths) = (map.encode(), vec![POLL_BYTES]);
    loop {
        match old_map.apply_prefix(&bytes[..*lengths.last()?]) {
            Ok(replayed) => break assert_eq!(&replayed, map),
            Err(error) => lengths.push(error.required_bytes?),
        }
    }
    Some(lengths)
}

#[test]
fn prefix_updates_only_the_versions_that_its_log_reaches() {
    let mut maps = vec![create_map(16384, 100)];
    for index in 0..60 {
        let removal = Change::Remove(create_member(index, 0).incarnation);
        maps.push(apply_changes(&maps[index], &[removal]));
    }
    let updates = Vec::from_iter(maps.iter().filter_map(|map| list_prefix_lengths(map, &maps[60])));
    assert!((25..40).contains(&updates.len()), "{updates:?}");
    assert_eq!(updates.iter().filter(|lengths| lengths.len() == 1).count(), 4);
}

#[test]
fn change_of_a_tenth_of_the_members_takes_a_second_read_of_a_sixth_of_the_map() {
    let mut map = create_map(16384, 1000);
    let removals = (0..100).map(|index| Change::Remove(create_member(index, 0).incarnation));
    let joins = (0..100).map(|index| Change::Join(create_member(index, 1)));
    for changes in [Vec::from_iter(removals), Vec::from_iter(joins)] {
        let next = apply_changes(&map, &changes);
        let lengths = list_prefix_lengths(&map, &next).unwrap();
        assert!(lengths.len() == 2 && lengths[1] < next.encode_state().len() / 6, "{lengths:?}");
        map = next;
    }
}

#[test]
fn corrupt_prefix_never_yields_a_wrong_map() {
    let old_map = create_map(16, 3);
    let map = apply_changes(&old_map, &[Change::Join(create_member(3, 0))]);
    let bytes = encode_prefix(&map);
    for bit_index in 0..bytes.len() * 8 {
        let mut corrupt_bytes = bytes.clone();
        corrupt_bytes[bit_index / 8] ^= 1 << (bit_index % 8);
        assert!(old_map.apply_prefix(&corrupt_bytes).ok().is_none_or(|result| result == map));
    }
}

#[test]
fn format_version_rises_with_the_last_member_and_then_excludes_older_nodes() {
    let create_join = |index, start_count, format_version| {
        Change::Join(Member { format_version, ..create_member(index, start_count) })
    };
    let joins =
        [create_join(0, 0, Some(4)), create_join(1, 0, Some(3)), create_join(2, 0, Some(3))];
    let mut map = apply_changes(&create_map(8, 0), &joins);
    for change in [create_join(1, 1, Some(4)), Change::Remove(create_member(2, 0).incarnation)] {
        assert_eq!(map.encode()[0], 3);
        map = apply_changes(&RoutingMap::decode(&map.encode()).unwrap(), &[change]);
    }
    assert_eq!(map.encode()[0], 4);
    let removals = Vec::from_iter(map.members.iter().map(|m| Change::Remove(m.incarnation)));
    for map in [apply_changes(&map, &removals), map] {
        let joins = [create_join(0, 1, Some(3)), create_join(3, 0, None)];
        assert_eq!(map.apply_changes(EDITOR, &joins, |_, _| true), None);
    }
}

fn generate_change() -> impl Strategy<Value = Change> {
    (0..4, 0..12usize, 0..2usize).prop_map(|(kind, name_index, start_count)| {
        let member = create_member(name_index, start_count);
        match kind {
            0 => Change::Drain(member.incarnation),
            1 => Change::Remove(member.incarnation),
            _ => Change::Join(member),
        }
    })
}

proptest! {
    #[test]
    fn edits_keep_the_invariants(
        slot_count in 1..200u16,
        batches in prop::collection::vec(prop::collection::vec(generate_change(), 1..5), 1..20),
    ) {
        let mut old_map = create_map(slot_count, 0);
        for changes in batches {
            let map = apply_changes(&old_map, &changes);
            prop_assert_eq!(&RoutingMap::decode(&map.encode()).unwrap(), &map);
            let replayed = old_map.apply_prefix(&encode_prefix(&map)).ok();
            prop_assert_eq!(replayed.as_ref(), Some(&map));
            let slot_counts: Vec<_> = (map.members.iter().filter(|member| !member.is_draining))
                .map(|member| list_slots(&map, member).len())
                .collect();
            if let (Some(min), Some(max)) = (slot_counts.iter().min(), slot_counts.iter().max()) {
                prop_assert!(max - min <= 1);
                prop_assert_eq!(slot_counts.iter().sum::<usize>(), usize::from(slot_count));
            }
            for (old_slot, slot) in old_map.slots.iter().zip(&map.slots) {
                prop_assert!(slot.owner.is_none_or(|owner| map.has_member(owner)));
                if slot.epoch == old_slot.epoch {
                    prop_assert!(slot.owner.is_none() || slot.owner == old_slot.owner);
                    prop_assert_eq!(slot.previous_epoch, old_slot.previous_epoch);
                } else {
                    prop_assert_eq!((slot.epoch, slot.previous_epoch), (map.epoch, old_slot.epoch));
                }
            }
            old_map = map;
        }
    }

    #[test]
    fn decoding_a_checksummed_mutation_does_not_panic(index in 0..1000usize, byte: u8) {
        let mut bytes = create_map(16, 3).encode().to_vec();
        bytes.truncate(bytes.len() - 8);
        let index = index % bytes.len();
        bytes[index] = byte;
        bytes.extend(XxHash3_64::oneshot(&bytes).to_le_bytes());
        let _ = RoutingMap::decode(&bytes);
    }
}
