use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;

use super::reader::*;
use super::*;
use crate::model::IndexError;

const LOCATION: DataLocation = DataLocation::Object(SegmentName { generation: 1, nonce: 2 });

fn read_offsets(_name: SegmentName, range: Range<u64>) -> Bytes {
    range.map(|offset| offset as u8).collect()
}

#[test]
fn joined_branches_share_rounds() {
    // `try_join_all` switches to waker-driven polling above 30 branches.
    for branch_count in [3, 100] {
        let plan = Plan::new(Arc::new(EmptyCache), |reader| async move {
            let location = LOCATION;
            let segment = reader.open_segment(&location);
            try_join_all((0..branch_count).map(|index| async move {
                let pointer = u64::from(segment.read_range(index..index + 1).await?[0]) + 100;
                Ok::<_, IndexError>(segment.read_range(pointer..pointer + 1).await?[0])
            }))
            .await
        });
        let (output, rounds) = plan.run_synchronously(read_offsets);
        assert_eq!(output.unwrap(), (100..100 + branch_count as u8).collect::<Vec<_>>());
        assert_eq!(rounds.len(), 2);
    }
}

#[test]
fn a_scan_releases_the_bytes_of_earlier_rounds_except_requested_ones() {
    let block = Bytes::from(vec![0; RETAINED_BYTES_MAX + 1]);
    let length = block.len() as u64;
    let plan = Plan::new(Arc::new(EmptyCache), |reader| async move {
        let location = LOCATION;
        let segment = reader.open_segment(&location);
        segment.request_range(3 * length..3 * length + 1);
        segment.read_range(0..length).await?;
        segment.read_range(length..2 * length).await?;
        Ok::<_, IndexError>(
            segment.get_cached_ranges(&[0, 1, 3].map(|i| i * length..i * length + 1)),
        )
    });
    let (retained, _) = plan.run_synchronously(|_, _| block.clone());
    assert_eq!(retained.unwrap(), [None, Some(block.slice(..1)), Some(block.slice(..1))]);
}

#[test]
fn computation_is_deferred_only_where_that_adds_no_round() {
    // The second branch needs `leading_count + 2` rounds, and the first one needs 2.
    for (leading_count, expected_index) in [(0, 1), (1, 2)] {
        let plan = Plan::new(Arc::new(EmptyCache), |reader| async move {
            let location = LOCATION;
            let segment = reader.open_segment(&location);
            let deferring = async {
                segment.read_range(0..1).await?;
                reader.defer_computation().await;
                segment.read_range(1..2).await
            };
            let leading = async {
                segment.read_range(10..10 + leading_count).await?;
                segment.read_preliminary_ranges(&[20..21, 22..23], None).await?;
                segment.read_range(30..31).await
            };
            futures::try_join!(deferring, leading)
        });
        let (_, rounds) = plan.run_synchronously(read_offsets);
        assert_eq!(rounds.len(), expected_index + 1);
        assert!(rounds[expected_index].values().flatten().any(|range| *range == (1..2)));
    }
}

#[test]
fn cancelled_plan_stops_at_its_next_read() {
    let plan = Plan::new(Arc::new(EmptyCache), |reader| async move {
        reader.open_segment(&LOCATION).read_range(0..1).await
    });
    drop(plan.create_cancellation_guard());
    assert_eq!(plan.run_synchronously(read_offsets).0, Err(IndexError::Cancelled));
}

#[test]
fn large_reads_wait_while_a_round_is_full() {
    let length = ROUND_BYTES_MAX / 3;
    let block = Bytes::from(vec![0; length as usize]);
    let plan = Plan::new(Arc::new(EmptyCache), |reader| async move {
        let location = LOCATION;
        let segment = reader.open_segment(&location);
        let starts = [0, 1, 2, 3, 0, 4].map(|index| index * length);
        try_join_all(starts.map(|start| segment.read_range(start..start + length))).await
    });
    let rounds = plan.run_synchronously(|_, _| block.clone()).1;
    assert_eq!(Vec::from_iter(rounds.iter().flat_map(Round::values).map(Vec::len)), [3, 2]);
}

#[test]
fn distinct_small_reads_wait_while_a_round_is_full() {
    let length = LARGE_READ_BYTES_MIN / 2;
    let block = Bytes::from(vec![0; length as usize]);
    for (distinct_count, expected) in [(500, &[192, 192, 116][..]), (100, &[100])] {
        let plan = Plan::new(Arc::new(EmptyCache), |reader| async move {
            let location = LOCATION;
            let segment = reader.open_segment(&location);
            let starts = (0..500).map(|index| index % distinct_count * length);
            try_join_all(starts.map(|start| segment.read_range(start..start + length))).await
        });
        let rounds = plan.run_synchronously(|_, _| block.clone()).1;
        assert_eq!(Vec::from_iter(rounds.iter().flat_map(Round::values).map(Vec::len)), expected);
    }
}

#[test]
fn a_read_that_waits_for_a_later_round_retains_no_bytes() {
    let (length, owner) = (COUNTED_READ_BYTES_MAX, Arc::<[u8]>::from([0]));
    let block = Bytes::from(vec![0; length as usize]);
    let plan = Plan::new(Arc::new(EmptyCache), |reader| async move {
        let location = LOCATION;
        let segment = reader.open_segment(&location);
        let read_ranges = |index: u64| async move {
            segment.read_ranges(&[0..1, index * length..(index + 1) * length]).await.map(drop)
        };
        try_join_all((1..=6).map(read_ranges)).await
    });
    let (_, rounds) = plan.run_synchronously(|_, range| match range.start {
        0 => {
            assert_eq!(Arc::strong_count(&owner), 1);
            Bytes::from_owner(owner.clone())
        }
        _ => block.clone(),
    });
    assert_eq!(Vec::from_iter(rounds.iter().flat_map(Round::values).map(Vec::len)), [3, 2, 3]);
}

#[test]
fn selections_that_wait_for_a_later_round_retain_no_cached_block() {
    let length = COUNTED_READ_BYTES_MAX;
    let block = Bytes::from(vec![0; length as usize]);
    let plan = Plan::new(Arc::new(EmptyCache), |reader| async move {
        let location = LOCATION;
        let segment = reader.open_segment(&location);
        segment.read_range(0..1).await?;
        let read_selections = |index: u64| async move {
            let selections = [0..1, index * length..(index + 1) * length]
                .map(|range| BlockSelection { range, row_count: 1, row_bits: 1 });
            segment.read_selections(&selections).await.map(drop)
        };
        try_join_all((1..=6).map(read_selections)).await
    });
    let rounds =
        plan.run_synchronously(|_, range| block.slice(..(range.end - range.start) as usize)).1;
    // The last round reads the first block again.
    assert_eq!(Vec::from_iter(rounds.iter().flat_map(Round::values).map(Vec::len)), [1, 2, 2, 3]);
}

#[test]
fn one_read_does_not_fill_a_round() {
    let block = Bytes::from(vec![0; ROUND_BYTES_MAX as usize]);
    let plan = Plan::new(Arc::new(EmptyCache), |reader| async move {
        let location = LOCATION;
        let segment = reader.open_segment(&location);
        let starts = [0, 1, 2].map(|index| index * ROUND_BYTES_MAX);
        try_join_all(starts.map(|start| segment.read_range(start..start + ROUND_BYTES_MAX))).await
    });
    let rounds = plan.run_synchronously(|_, _| block.clone()).1;
    assert_eq!(Vec::from_iter(rounds.iter().flat_map(Round::values).map(Vec::len)), [2, 1]);
}

#[test]
fn a_round_has_each_range_once() {
    let plan = Plan::new(Arc::new(EmptyCache), |reader| async move {
        let location = LOCATION;
        let segment = reader.open_segment(&location);
        try_join_all((0..100).map(|index| segment.read_range(index % 2..9))).await
    });
    assert_eq!(Vec::from_iter(plan.run_synchronously(read_offsets).1[0].values()), [&[0..9, 1..9]]);
}

#[test]
fn a_plan_pauses_once_for_its_work_and_whenever_its_memory_grows() {
    let mut plan = Plan::new(Arc::new(EmptyCache), |reader| async move {
        for size in [1, 2, UNRESERVED_BYTES_MAX + 1, UNRESERVED_BYTES_MAX + 2, 100 << 20] {
            reader.charge_work(UNPAUSED_WORK_MAX).await;
            reader.reserve_memory(size).await;
        }
    });
    let mut reservations = Vec::new();
    while let Progress::Paused = plan.advance_to_round() {
        reservations.push(plan.get_reserved_bytes() >> 20);
    }
    assert_eq!(reservations, [0, 32, 112]);
}

#[test]
fn requested_range_saves_a_round() {
    let plan = Plan::new(Arc::new(EmptyCache), |reader| async move {
        let location = LOCATION;
        let segment = reader.open_segment(&location);
        segment.request_range(0..50);
        segment.read_range(10..12).await?;
        segment.read_range(20..22).await
    });
    let (output, rounds) = plan.run_synchronously(read_offsets);
    assert_eq!(output.unwrap(), [20, 21][..]);
    assert_eq!(rounds.len(), 1);
}
