//! The rounds and ranges that a search reads.

use super::*;
use crate::plan::Progress;
use crate::vector::rotation::rotate_vector;

fn count_ranges(round: &Round) -> usize {
    round.values().map(Vec::len).sum()
}

#[test]
fn reads_codes_and_then_rows_whatever_the_filter_and_column() {
    let query = &generate_topical(2, 1, 1.0)[0];
    for column in [FIRST_COLUMN, SECOND_COLUMN] {
        let vectors = generate_topical(1, 6000, 1.0);
        let mut fixture =
            Fixture::build_with(CosineDistance, ElementType::F32, column, vectors, &[5000, 1000]);
        let search = fixture.create_search(query, 10);
        assert_eq!(fixture.try_search(&search, None).1.len(), 2);
        for period in [3, 1009] {
            let matches = fixture.select_rows(|row| row % period == 1);
            assert_eq!(fixture.try_search(&search, Some(matches)).1.len(), 2);
        }
        fixture.delete_rows(|row| row % 3 == 0);
        assert_eq!(fixture.try_search(&search, None).1.len(), 2);
    }
}

#[test]
fn probes_only_part_of_structured_data() {
    // Repeating the elements keeps the distances, and gives the codes the length of a real column's.
    let widen = |vectors: Vec<Vec<f32>>| Vec::from_iter(vectors.iter().map(|v| v.repeat(8)));
    let fixture = Fixture::build(CosineDistance, widen(generate_topical(1, 20_000, 3.0)));
    let header =
        &fixture.snapshot.segments[0].segment.get_vector_index(FIRST_COLUMN).unwrap().header;
    for query in &widen(generate_topical(2, 20, 3.0)) {
        let rounds = fixture.try_search(&fixture.create_search(query, 10), None).1;
        let read_count = count_ranges(&rounds[0]);
        assert!(
            read_count < header.cluster_count as usize / 5,
            "the first round reads at least a fifth of the clusters: {read_count}"
        );
        assert_eq!(rounds.len(), 2);
        let search =
            VectorSearch { depth: SearchDepth::WHOLE_SCAN, ..fixture.create_search(query, 10) };
        let rounds = fixture.try_search(&search, None).1;
        assert_eq!(count_ranges(&rounds[0]), header.cluster_count as usize);
    }
}

#[test]
fn routed_and_unrouted_segments_read_their_codes_in_one_round() {
    let widen = |vectors: Vec<Vec<f32>>| Vec::from_iter(vectors.iter().map(|v| v.repeat(8)));
    let vectors = widen(generate_topical(1, 22_000, 3.0));
    let sizes = [20_000, 2000];
    let mut fixture =
        Fixture::build_with(CosineDistance, ElementType::F32, FIRST_COLUMN, vectors, &sizes);
    let is_routed = |live: &LiveSegment| {
        live.segment.get_vector_index(FIRST_COLUMN).unwrap().header.routing.is_some()
    };
    assert!(fixture.snapshot.segments.iter().map(is_routed).eq([true, false]));
    fixture.delete_rows(|row| row % 23 == 0);
    for query in &widen(generate_topical(2, 20, 3.0)) {
        let rounds = fixture.try_search(&fixture.create_search(query, 10), None).1;
        assert_eq!(rounds[0].len(), 2, "the first round omits a segment");
    }
}

/// Returns the mean counts of the row blocks and of all ranges in the second round of a search.
fn count_row_reads(segment_sizes: &[usize]) -> [usize; 2] {
    let vectors = generate_topical(1, 12_000, 1.0);
    let fixture =
        Fixture::build_with(CosineDistance, ElementType::F32, FIRST_COLUMN, vectors, segment_sizes);
    let (mut block_count, mut range_count) = (0, 0);
    for query in &generate_topical(2, 20, 1.0) {
        let rounds = fixture.try_search(&fixture.create_search(query, 10), None).1;
        // The digests share that round, and follow the rows.
        let count_blocks = |live: &LiveSegment| {
            let DataLocation::Object(name) = live.segment.get_location() else { return 0 };
            let rows_end = live.segment.get_prefetch_ranges()[1].end;
            let ranges = rounds[1].get(name).into_iter().flatten();
            let (blocks, digests): (Vec<&std::ops::Range<u64>>, Vec<_>) =
                ranges.partition(|range| range.start < rows_end);
            assert!(digests.len() <= 1, "{digests:?}");
            blocks.len()
        };
        block_count += fixture.snapshot.segments.iter().map(count_blocks).sum::<usize>();
        range_count += count_ranges(&rounds[1]);
    }
    [block_count / 20, range_count / 20]
}

#[test]
fn many_segments_share_their_candidates() {
    let shared_counts @ [block_count, _] = count_row_reads(&[600; 20]);
    assert!(block_count < 120, "{block_count} row blocks");
    let separate_counts = count_row_reads(&[600]).map(|count| 20 * count);
    for (shared_count, separate_count) in shared_counts.into_iter().zip(separate_counts) {
        assert!(2 * shared_count < separate_count, "{shared_count} of {separate_count} rows");
    }
}

/// A known issue: the digests add a request for each segment.
#[test]
#[should_panic(expected = "the second round reads at least 120 ranges")]
fn many_segments_read_few_ranges_including_their_digests() {
    let [_, range_count] = count_row_reads(&[600; 20]);
    assert!(range_count < 120, "the second round reads at least 120 ranges: {range_count}");
}

#[test]
fn large_directory_costs_one_round_beside_the_filter() {
    // The largest dimension count reaches the limits of the root and of a partition soonest.
    let (row_count, dimension_count) = (30_000, 10_752);
    let seeds = generate_uniform(1, row_count, 8);
    let vector_type =
        VectorType { dimension_count, element_type: ElementType::I8, metric: EuclideanSquared };
    let create_vector = |row: usize| {
        let period: Vec<i8> = seeds[row].iter().map(|value| (value * 127.0) as i8).collect();
        period.repeat(dimension_count as usize / period.len())
    };
    let schema = Arc::new(create_schema(vector_type, 1));
    let mut builder = SegmentBuilder::new(schema.clone(), FormatVersion::LATEST, None);
    for row in 0..row_count {
        let attributes = vec![(FIRST_COLUMN, Value::Vector(Vector::I8(create_vector(row))))];
        builder.add_document(&Document { id: Id::Uint(row as u64), attributes }).unwrap();
    }
    let mut data = Vec::new();
    let built = builder.write_segment(&mut data).unwrap();
    let location = DataLocation::Object(SegmentName { generation: 0, nonce: 0 });
    let segment = Arc::new(Segment::open(built.root, location).unwrap());
    let fixture = Fixture {
        snapshot: Snapshot {
            schema,
            segments: vec![LiveSegment::new(SegmentId(0), segment, Arc::default())],
        },
        data: vec![data.into()],
        attribute_id: FIRST_COLUMN,
        metric: EuclideanSquared,
        vectors: Vec::new(),
        rows: Vec::new(),
    };

    let query: Vec<f32> = create_vector(5).into_iter().map(f32::from).collect();
    let expected = vec![(0, built.ordinals[5], 0.0)];
    let select_first = |count| Some(vec![built.ordinals[..count].iter().collect()]);
    for (matches, round_count) in [(None, 3), (select_first(5000), 3), (select_first(100), 2)] {
        let (neighbors, rounds) = fixture.try_search(&fixture.create_search(&query, 1), matches);
        let neighbors =
            neighbors.unwrap().into_iter().map(|n| (n.segment_index, n.ordinal, n.distance));
        assert_eq!((&Vec::from_iter(neighbors), rounds.len()), (&expected, round_count));
    }
}

#[test]
fn noise_shaping_lowers_the_error_only_for_queries_like_the_rows() {
    let fixture = Fixture::build(EuclideanSquared, generate_anisotropic(1, 10_000));
    let header =
        &fixture.snapshot.segments[0].segment.get_vector_index(FIRST_COLUMN).unwrap().header;
    let compute_mean_factor = |mut queries: Vec<Vec<f32>>| {
        let compute_factor = |query: &mut Vec<f32>| {
            rotate_vector(query, &mut [0.0; 256]);
            header.error_sample.compute_error_factor(query).unwrap()
        };
        queries.iter_mut().map(compute_factor).sum::<f32>() / 20.0
    };
    assert!(compute_mean_factor(generate_anisotropic(2, 20)) < 0.7);
    assert!((1.0..1.5).contains(&compute_mean_factor(generate_uniform(2, 20, 256))));
}

#[test]
fn a_few_hundred_equal_vectors_take_no_further_round() {
    let mut vectors = generate_topical(1, 20_000, 1.0);
    let query = vectors[0].clone();
    vectors.iter_mut().step_by(60).for_each(|vector| vector.clone_from(&query));
    let fixture = Fixture::build(CosineDistance, vectors);
    let (neighbors, rounds) = fixture.try_search(&fixture.create_search(&query, 10), None);
    assert_eq!((neighbors.unwrap().len(), rounds.len()), (334, 2));
}

#[test]
fn search_pauses_before_it_scores_a_dense_group() {
    for (spread, expected_pause_count) in [(100.0, 0), (0.001, 1)] {
        let mut vectors = generate_uniform(1, 30_000, 2);
        // The codes can order only the group at the median.
        for (vector, center) in vectors.iter_mut().zip([-100.0, 0.0, 100.0].into_iter().cycle()) {
            vector.iter_mut().for_each(|value| *value = center + spread * *value);
        }
        let fixture = &Fixture::build(EuclideanSquared, vectors);
        let search = &fixture.create_search(&fixture.vectors[0], 10);
        let mut plan = Plan::new(Arc::new(EmptyCache), |reader| async move {
            search_filtered_vectors(&fixture.snapshot, &reader, search, None, None).await.unwrap()
        });
        let mut pause_count = 0;
        loop {
            let round = match plan.advance_to_round() {
                Progress::Complete(_) => break,
                Progress::NeedsRound(round) => round,
                Progress::Paused => {
                    pause_count += 1;
                    continue;
                }
            };
            for (name, ranges) in round {
                for range in ranges {
                    let bytes = fixture.data[0].slice(range.start as usize..range.end as usize);
                    plan.supply_range(name, range.start, bytes);
                }
            }
        }
        assert_eq!(pause_count, expected_pause_count, "spread {spread}");
    }
}

/// Asserts that each search reads only codes and then rows. A query has also read the head.
pub(super) fn assert_two_rounds(fixture: &Fixture, queries: &[Vec<f32>]) {
    for query in queries {
        let round_count = fixture.try_search(&fixture.create_search(query, 10), None).1.len();
        assert!(round_count <= 2, "a search takes a further round: {round_count} in all");
    }
}

#[test]
fn verification_adds_no_round() {
    let fixture = Fixture::build(CosineDistance, generate_anisotropic(1, 20_000));
    assert_two_rounds(&fixture, &generate_anisotropic(2, 1000));
}
