use std::fs;
use std::path::Path;
use std::time::Duration;

use coldtier_storage::BlockCache;

use crate::support::{Fixture, KEY, MIB, run_background_tasks};

const LENGTH: u64 = 8 * MIB;

/// Starts a cache on `directory`. A cache has no shutdown step, so each call follows a crash.
fn start_cache(fixture: &Fixture, directory: &Path, disk_capacity: u64) -> BlockCache {
    fixture.client.create_cache(64 * MIB, Some((directory, disk_capacity)))
}

/// Reads the mebibyte at `index` through a new cache and returns the number of GETs.
async fn read_after_restart(
    fixture: &Fixture,
    directory: &Path,
    disk_capacity: u64,
    index: u64,
) -> u64 {
    let object = fixture.open_object(&start_cache(fixture, directory, disk_capacity));
    let request_count = fixture.count_requests(&object, &[index * MIB..(index + 1) * MIB]).await;
    run_background_tasks().await;
    request_count
}

#[tokio::test(start_paused = true)]
async fn survives_a_restart_and_promotes_hits() {
    let (fixture, directory) = (Fixture::new(LENGTH).await, tempfile::tempdir().unwrap());
    assert_eq!(read_after_restart(&fixture, directory.path(), 64 * MIB, 1).await, 1);
    let cache = start_cache(&fixture, directory.path(), 64 * MIB);
    let (object, range) = (fixture.open_object(&cache), MIB + 5000..MIB + 6000);
    assert_eq!(object.get_range(range.clone()), None);
    assert!(object.is_on_disk(range.clone()) && !object.is_on_disk(0..range.end));
    let counters = fixture.check_fetch(&object, std::slice::from_ref(&range)).await.counters;
    assert_eq!((counters.get_request_count(), counters.get_disk_bytes()), (0, 4096));
    assert!(object.get_range(range.clone()).is_some());
    cache.set_memory_limit(0);
    assert_eq!((object.get_range(range), cache.get_metrics().memory_bytes), (None, 0));
    cache.evict_all_objects().await;
    assert_eq!(read_after_restart(&fixture, directory.path(), 64 * MIB, 1).await, 1);
}

#[tokio::test(start_paused = true)]
async fn promotion_fills_only_free_memory_from_the_disk() {
    let (fixture, directory) = (Fixture::new(LENGTH).await, tempfile::tempdir().unwrap());
    for index in [1, 2] {
        assert_eq!(read_after_restart(&fixture, directory.path(), 64 * MIB, index).await, 1);
    }
    let cache = start_cache(&fixture, directory.path(), 64 * MIB);
    let object = fixture.open_object(&cache);
    cache.set_memory_limit(MIB / 4);
    let ranges = [0, MIB, 2 * MIB].map(|start| start..start + MIB / 8);
    object.promote_ranges(&ranges).await;
    assert_eq!(ranges.map(|range| object.get_range(range).is_some()), [false, true, false]);
}

#[tokio::test(start_paused = true)]
async fn keeps_the_newest_records_within_its_capacity() {
    let (fixture, directory) = (Fixture::new(LENGTH).await, tempfile::tempdir().unwrap());
    let capacity = 7 * MIB / 2;
    for (index, expected) in (0..8).map(|index| (index, 1)).chain([(5, 0), (6, 0), (7, 0), (4, 1)])
    {
        assert_eq!(read_after_restart(&fixture, directory.path(), capacity, index).await, expected);
    }
    for capacity in [capacity, MIB] {
        start_cache(&fixture, directory.path(), capacity);
        let files = fs::read_dir(directory.path()).unwrap();
        assert!(files.map(|file| file.unwrap().metadata().unwrap().len()).sum::<u64>() <= capacity);
    }
}

#[tokio::test(start_paused = true)]
async fn corrupt_files_cost_one_request() {
    let fixture = Fixture::new(LENGTH).await;
    let corruptions: [fn(&mut Vec<u8>); 3] =
        [|bytes| bytes[30] ^= 1, |bytes| bytes.truncate(30), |bytes| bytes.fill(0)];
    for name in ["blocks.data", "blocks.index"] {
        for corrupt in corruptions {
            let directory = tempfile::tempdir().unwrap();
            read_after_restart(&fixture, directory.path(), 64 * MIB, 0).await;
            let path = directory.path().join(name);
            let mut bytes = fs::read(&path).unwrap();
            corrupt(&mut bytes);
            fs::write(&path, bytes).unwrap();
            for expected in [1, 0] {
                assert_eq!(
                    read_after_restart(&fixture, directory.path(), 64 * MIB, 0).await,
                    expected
                );
            }
        }
    }
}

#[cfg(target_os = "linux")]
#[tokio::test(start_paused = true)]
async fn failing_writes_cost_only_requests() {
    let (fixture, directory) = (Fixture::new(LENGTH).await, tempfile::tempdir().unwrap());
    // Positional writes to a FIFO fail, as they do on a full disk.
    let path = directory.path().join("blocks.data");
    rustix::fs::mkfifoat(rustix::fs::CWD, path, rustix::fs::Mode::RWXU).unwrap();
    let cache = start_cache(&fixture, directory.path(), 64 * MIB);
    fixture.check_fetch(&fixture.open_object(&cache), &[0..MIB]).await;
    run_background_tasks().await;
    assert_eq!((cache.get_metrics().disk_bytes, cache.get_metrics().disk_error_count), (0, 1));
}

#[tokio::test(start_paused = true)]
async fn unusable_directory_disables_the_disk_cache() {
    let (fixture, file) = (Fixture::new(LENGTH).await, tempfile::NamedTempFile::new().unwrap());
    assert_eq!(read_after_restart(&fixture, file.path(), 64 * MIB, 0).await, 1);
}

/// Reports whether the data file has some bytes of the mebibyte at `index`.
fn contains_bytes(fixture: &Fixture, directory: &Path, index: u64) -> bool {
    let expected = fixture.slice_contents(&(index * MIB..index * MIB + 32));
    let file = fs::read(directory.join("blocks.data")).unwrap();
    file.windows(expected.len()).any(|window| window == expected)
}

#[tokio::test(start_paused = true)]
async fn erasure_removes_the_bytes_of_one_directory_from_the_files() {
    let (fixture, directory) = (Fixture::new(LENGTH).await, tempfile::tempdir().unwrap());
    let directory = directory.path();
    read_after_restart(&fixture, directory, 64 * MIB, 1).await;
    let cache = start_cache(&fixture, directory, 64 * MIB);
    cache.erase_directory("0000/other/", &[]).await.unwrap();
    cache.erase_directory("0000/namespace/", &[KEY.into()]).await.unwrap();
    assert!(contains_bytes(&fixture, directory, 1));
    assert_eq!(read_after_restart(&fixture, directory, 64 * MIB, 1).await, 0);

    cache.erase_directory("0000/namespace/", &[]).await.unwrap();
    assert!(!contains_bytes(&fixture, directory, 1));
    assert_eq!(cache.get_metrics().disk_error_count, 0);
    assert_eq!(start_cache(&fixture, directory, 64 * MIB).get_metrics().disk_bytes, 0);
}

#[tokio::test(start_paused = true)]
async fn blocks_expire_once_per_retention_period_across_restarts() {
    let (fixture, directory) = (Fixture::new(LENGTH).await, tempfile::tempdir().unwrap());
    let (directory, mut expiry_count) = (directory.path(), 0);
    for day in 0..=21 {
        let cache = start_cache(&fixture, directory, 64 * MIB);
        cache.limit_disk_retention(Duration::from_hours(7 * 24));
        run_background_tasks().await;
        drop(cache);
        expiry_count += u32::from(day > 0 && !contains_bytes(&fixture, directory, 1));
        read_after_restart(&fixture, directory, 64 * MIB, 1).await;
        tokio::time::sleep(Duration::from_hours(24)).await;
    }
    assert_eq!(expiry_count, 3);
}

#[tokio::test(start_paused = true)]
async fn read_in_flight_stores_nothing_after_an_erasure() {
    let (fixture, directory) = (Fixture::new(LENGTH).await, tempfile::tempdir().unwrap());
    let cache = start_cache(&fixture, directory.path(), 64 * MIB);
    let object = fixture.open_object(&cache);
    let erase = async {
        run_background_tasks().await;
        cache.erase_directory("0000/namespace/", &[]).await.unwrap();
    };
    tokio::join!(fixture.check_fetch(&object, &[MIB..2 * MIB]), erase);
    run_background_tasks().await;
    assert!(!contains_bytes(&fixture, directory.path(), 1));
}

#[tokio::test(start_paused = true)]
async fn cache_that_is_turned_off_or_cannot_be_opened_loses_its_blocks() {
    let fixture = Fixture::new(LENGTH).await;
    for capacity in [0, 64 * MIB] {
        let directory = tempfile::tempdir().unwrap();
        read_after_restart(&fixture, directory.path(), 64 * MIB, 1).await;
        let expiry_path = directory.path().join("blocks.expiry");
        fs::remove_file(&expiry_path).unwrap();
        fs::create_dir(expiry_path).unwrap();
        let cache = start_cache(&fixture, directory.path(), capacity);
        cache.erase_directory("0000/namespace/", &[]).await.unwrap();
        assert!(!directory.path().join("blocks.data").exists());
    }
}

#[tokio::test(start_paused = true)]
async fn slot_of_an_earlier_release_empties_the_cache() {
    let (fixture, directory) = (Fixture::new(LENGTH).await, tempfile::tempdir().unwrap());
    for index in [1, 2] {
        read_after_restart(&fixture, directory.path(), 64 * MIB, index).await;
    }
    let path = directory.path().join("blocks.index");
    let mut slots = fs::read(&path).unwrap();
    let data_size = 64 * MIB - 2048 * 56;
    let checksum = twox_hash::XxHash3_64::oneshot_with_seed(data_size, &slots[..48]);
    slots[48..56].copy_from_slice(&checksum.to_le_bytes());
    fs::write(path, slots).unwrap();
    assert_eq!(start_cache(&fixture, directory.path(), 64 * MIB).get_metrics().disk_bytes, 0);
    assert!(!contains_bytes(&fixture, directory.path(), 1));
}

#[tokio::test(start_paused = true)]
async fn unusable_directory_counts_errors_until_it_is_repaired() {
    let (fixture, parent) = (Fixture::new(LENGTH).await, tempfile::tempdir().unwrap());
    let directory = parent.path().join("blocks");
    fs::write(&directory, "").unwrap();
    let cache = start_cache(&fixture, &directory, 64 * MIB);
    cache.limit_disk_retention(Duration::from_hours(7 * 24));
    let mut error_counts = Vec::new();
    for minute in 0..4 {
        if minute == 2 {
            fs::remove_file(&directory).unwrap();
        }
        tokio::time::sleep(Duration::from_secs(61)).await;
        error_counts.push(cache.get_metrics().disk_error_count);
    }
    assert_eq!(error_counts, [4, 6, 6, 6]);
    fixture.check_fetch(&fixture.open_object(&cache), &[MIB..2 * MIB]).await;
    run_background_tasks().await;
    assert!(contains_bytes(&fixture, &directory, 1));
}

#[cfg(target_os = "linux")]
#[tokio::test(start_paused = true)]
async fn failing_writes_do_not_repeat_the_load_of_an_object() {
    let (fixture, directory) = (Fixture::new(100 * MIB).await, tempfile::tempdir().unwrap());
    let path = directory.path().join("blocks.data");
    rustix::fs::mkfifoat(rustix::fs::CWD, path, rustix::fs::Mode::RWXU).unwrap();
    let cache = start_cache(&fixture, directory.path(), 1024 * MIB);
    let object = fixture.open_object(&cache);
    for query_index in 0..30 {
        fixture.time_query(&object, query_index).await;
        tokio::time::sleep(Duration::from_secs(3)).await;
    }
    let loaded_bytes = cache.get_metrics().prefetch_bytes;
    assert!(loaded_bytes <= 100 * MIB, "{loaded_bytes}");
}

#[tokio::test(start_paused = true)]
async fn extraction_reads_the_disk_only_if_memory_is_full_and_caches_nothing() {
    let (fixture, directory) = (Fixture::new(LENGTH).await, tempfile::tempdir().unwrap());
    assert_eq!(read_after_restart(&fixture, directory.path(), 64 * MIB, 1).await, 1);
    let cache = fixture.client.create_cache(2 * MIB, Some((directory.path(), 64 * MIB)));
    let object = fixture.open_object(&cache);
    let context = fixture.client.create_context(coldtier_storage::RequestClass::Foreground);
    // The first range spans two blocks of the cache, and the disk lacks a part of the last.
    let ranges = [MIB + 9..MIB + 300_000, 2 * MIB - 99..2 * MIB, 2 * MIB - 99..2 * MIB + 1];
    let copy_bytes = |_, bytes: &[u8]| Some(bytes.to_vec().into());
    assert_eq!(object.extract_from_disk(&ranges, copy_bytes, &context).await, []);
    cache.set_memory_limit(100_000);
    let expected = [0, 1].map(|index| (index, fixture.slice_contents(&ranges[index])));
    assert_eq!(object.extract_from_disk(&ranges, copy_bytes, &context).await, expected);
    assert_eq!((context.counters.get_request_count(), cache.get_metrics().memory_bytes), (0, 0));
}
