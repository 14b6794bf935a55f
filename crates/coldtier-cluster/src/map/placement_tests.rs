//! Placement by zone, capacity and load.

use std::collections::BTreeSet;

use super::tests::{apply_changes, create_map, create_member};
use super::*;

const SLOT_COUNT: u16 = 4096;

fn create_profiled_member(index: usize, millicores: u32) -> Member {
    let profile = MemberProfile { zone: format!("zone-{}", index % 3), millicores };
    Member { profile, format_version: Some(4), ..create_member(index, 0) }
}

fn create_zoned_map(capacities: &[u32]) -> RoutingMap {
    let members = capacities.iter().enumerate();
    let joins = members.map(|(index, &capacity)| create_profiled_member(index, capacity));
    apply_changes(&create_map(SLOT_COUNT, 0), &Vec::from_iter(joins.map(Change::Join)))
}

/// Applies `changes`, and checks that both the stored form and the edit log yield the result.
fn apply_and_verify(map: &RoutingMap, changes: &[Change]) -> RoutingMap {
    let next = apply_changes(map, changes);
    assert_eq!(RoutingMap::decode(&next.encode()).as_ref(), Ok(&next));
    assert_eq!(map.apply_prefix(&next.encode()).as_ref(), Ok(&next));
    next
}

fn count_slots(map: &RoutingMap, index: usize) -> usize {
    let owner = Some(create_member(index, 0).incarnation);
    map.slots.iter().filter(|slot| slot.owner == owner).count()
}

#[test]
fn slots_and_ranked_keys_follow_the_capacities() {
    let map = create_zoned_map(&[1000, 2000, 4000]);
    let map = apply_and_verify(&map, &[Change::Join(create_profiled_member(3, 9000))]);
    for (index, expected_count) in [256, 512, 1024, 2304].into_iter().enumerate() {
        assert_eq!(count_slots(&map, index), expected_count);
        let name = create_member(index, 0).name;
        let keys = (0..u64::from(SLOT_COUNT)).filter(|&key| map.rank_members(key)[0].name == name);
        assert!(keys.count().abs_diff(expected_count) < 80);
    }
}

#[test]
fn profiles_move_no_slot_until_every_member_has_one() {
    let upgrade = |index| Change::SetFormatVersion(create_member(index, 0).incarnation, 4);
    let set_profile = |index| {
        let member = create_profiled_member(index, 8000);
        Change::SetProfile(member.incarnation, member.profile)
    };
    let old_map = create_map(SLOT_COUNT, 2);
    assert_eq!(apply_changes(&old_map, &[set_profile(0)]), old_map);
    let mut map = apply_and_verify(&old_map, &[upgrade(0), upgrade(1)]);
    for index in 0..2 {
        map = apply_and_verify(&map, &[set_profile(index)]);
        assert_eq!(map.slots, old_map.slots);
    }
    assert!(map.members.iter().all(|member| member.profile.millicores == 8000));
}

#[test]
fn owner_and_first_replicas_are_in_different_zones() {
    let map = create_zoned_map(&[1000; 30]);
    for key_slot in 0..200 {
        let members = map.select_replicas(key_slot, 2).into_iter().chain(map.find_owner(key_slot));
        assert_eq!(BTreeSet::from_iter(members.map(|member| &member.profile.zone)).len(), 3);
    }
}

#[test]
fn every_member_has_two_observers_in_other_zones() {
    let map = create_zoned_map(&[1000; 300]);
    let mut counts = vec![0; map.members.len()];
    for observer in &map.members {
        let observed = map.list_observed_members(observer.incarnation);
        assert!(observed.len() <= 12);
        for (member, _) in
            observed.into_iter().filter(|m| m.0.profile.zone != observer.profile.zone)
        {
            counts[map.find_member_index(member.incarnation).unwrap()] += 1;
        }
    }
    assert!(counts.iter().all(|&count| count >= 2), "{counts:?}");
}

#[test]
fn busy_slots_of_a_lost_zone_go_to_their_standbys_and_stay() {
    let map = create_zoned_map(&[1000; 30]);
    let added = Vec::from_iter(0..500);
    let mark = |member: &Member| Change::SetBusySlots {
        owner: member.incarnation,
        added: added
            .iter()
            .copied()
            .filter(|&i| map.slots[i].owner == Some(member.incarnation))
            .collect(),
        removed: Vec::new(),
    };
    let old_map = apply_and_verify(&map, &Vec::from_iter(map.members.iter().map(mark)));
    let mut map = old_map.clone();
    for index in (0..30).step_by(3) {
        map = apply_and_verify(&map, &[Change::Remove(create_member(index, 0).incarnation)]);
    }
    assert!(map.is_balanced());
    for key_slot in 0..500 {
        let old_owner = old_map.find_owner(key_slot).unwrap();
        let is_lost = old_owner.profile.zone == "zone-0";
        let expected = if is_lost { old_map.select_replicas(key_slot, 1)[0] } else { old_owner };
        assert_eq!(map.find_owner(key_slot), Some(expected));
    }
}

#[test]
fn slow_members_have_no_slots_and_at_most_a_third_of_the_capacity() {
    let set_slow = |index, is_slow| Change::SetSlow(create_member(index, 0).incarnation, is_slow);
    let changes = Vec::from_iter((0..6).map(|index| set_slow(index, true)));
    let map = apply_and_verify(&create_zoned_map(&[1000; 6]), &changes);
    assert_eq!([0, 1, 2].map(|index| count_slots(&map, index)), [0, 0, 1024]);
    assert!(map.rank_members(0).iter().all(|member| !member.is_slow));
    let removals = (2..6).map(|index| Change::Remove(create_member(index, 0).incarnation));
    assert_eq!(count_slots(&apply_and_verify(&map, &Vec::from_iter(removals)), 0), 2048);
    assert!(count_slots(&apply_and_verify(&map, &[set_slow(0, false)]), 0) >= 819);
}

#[test]
fn agreed_moves_apply_together_and_once() {
    let old_map = create_zoned_map(&[1000; 3]);
    let other_index = old_map.slots.iter().position(|s| s.owner != old_map.slots[0].owner).unwrap();
    let create_move = |slot_index: usize, target_index: usize| SlotMove {
        slot_index,
        epoch: old_map.slots[slot_index].epoch,
        target: old_map.slots[target_index].owner.unwrap(),
    };
    let moves = [create_move(0, other_index), create_move(other_index, 0)];
    let exchange = Change::MoveSlots(moves.to_vec());
    let map = apply_and_verify(&old_map, &[exchange.clone(), exchange.clone()]);
    assert_eq!(old_map.list_changed_slots(&map).count(), 2);
    assert_eq!(map.slots[0].owner, old_map.slots[other_index].owner);
    assert_eq!(apply_changes(&map, &[exchange]), map);
    let outdated = Change::MoveSlots(vec![moves[0], SlotMove { epoch: 99, ..moves[1] }]);
    assert_eq!(apply_changes(&old_map, &[outdated]), old_map);
}
