//! The map of every release stays readable.

use std::fs;
use std::path::{Path, PathBuf};

use super::*;

fn get_fixtures_directory() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/fixtures")
}

/// Returns a map that uses every field. The values differ, so that reordered fields are detected.
fn create_expected_map(format_version: u8) -> RoutingMap {
    let create_incarnation = |number: u64| Incarnation::from_bits(number * 0x2001_0203_0405_0607);
    let create_member = |number, created_epoch, is_draining| Member {
        name: format!("node-{number}"),
        address: format!("10.0.0.{number}:8080"),
        incarnation: create_incarnation(number),
        created_epoch,
        is_draining,
        format_version: (format_version > 1).then_some(format_version + number as u8),
        profile: match format_version {
            ..4 => MemberProfile::default(),
            4.. => {
                MemberProfile { zone: format!("zone-{number}"), millicores: 500 * number as u32 }
            }
        },
        is_slow: format_version >= 4 && number == 2,
    };
    let create_slot = |owner_number: Option<u64>, epoch, previous_epoch| Slot {
        owner: owner_number.map(create_incarnation),
        epoch,
        previous_epoch,
    };
    RoutingMap {
        epoch: 1000,
        format_version,
        edit_log: EditLog::default(),
        secret: 0xfedc_ba98_7654_3210_0123_4567_89ab_cdef,
        editor: Some(create_incarnation(2)),
        takeover: Some(Takeover { requester: create_incarnation(7), epoch: 999 }),
        members: vec![
            create_member(1, 0, false),
            create_member(2, 300, false),
            create_member(4, 970, true),
        ],
        tombstones: vec![
            Tombstone { incarnation: create_incarnation(5), created_epoch: 950 },
            Tombstone { incarnation: create_incarnation(3), created_epoch: 960 },
        ],
        slots: vec![
            create_slot(Some(1), 1, 0),
            create_slot(Some(2), 1000, 971),
            create_slot(Some(4), 971, 301),
            create_slot(None, 961, 951),
            create_slot(None, 0, 0),
        ],
        busy_slots: [0, 2].into_iter().filter(|_| format_version >= 4).collect(),
    }
}

#[test]
fn every_fixture_decodes_to_the_expected_map() {
    let entries = Vec::from_iter(fs::read_dir(get_fixtures_directory()).unwrap());
    assert!(!entries.is_empty());
    for entry in entries {
        let path = entry.unwrap().path();
        let bytes = fs::read(&path).unwrap();
        let expected = create_expected_map(bytes[0]);
        assert_eq!(RoutingMap::decode(&bytes), Ok(expected), "{}", path.display());
    }
}

#[test]
fn current_format_keeps_every_field() {
    let map = create_expected_map(4);
    assert_eq!(RoutingMap::decode(&map.encode()), Ok(map));
}

#[test]
#[ignore = "replaces the fixture of the current version"]
fn write_fixture() {
    let path = get_fixtures_directory().join(concat!(env!("CARGO_PKG_VERSION"), ".map"));
    fs::write(path, create_expected_map(5).encode()).unwrap();
}
