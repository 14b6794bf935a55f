//! Searches in which each segment is a unit. Every task starts from an empty cache, without a session.

use std::future::poll_fn;
use std::pin::pin;
use std::task::Poll;

use super::recall::generate_routed_topics;
use super::*;
use crate::query::rank::RankedRow;
use crate::query::vector_search::probe::get_batch_length_max;
use crate::query::vector_search::{Peers, Reduction, SearchBounds, UnitProgress};

/// What a search has found and read.
#[derive(Default)]
struct Outcome {
    rows: Vec<usize>,
    byte_count: u64,
    /// The ranges after the round of the codes.
    row_count: usize,
    task_count: usize,
    whole_scan_count: usize,
}

impl Outcome {
    fn add_reads(&mut self, rounds: &[Round]) {
        self.row_count +=
            rounds.get(1..).into_iter().flatten().flat_map(Round::values).flatten().count();
        for range in rounds.iter().flat_map(Round::values).flatten() {
            self.byte_count += range.end - range.start;
        }
    }
}

impl Fixture {
    /// Runs the unit of one segment until it stops after `bounds`. Without them, it searches alone.
    fn run_unit(
        &self,
        (search, matches): (&VectorSearch<'_>, Option<&[RoaringBitmap]>),
        segment_index: usize,
        bounds: Option<SearchBounds>,
    ) -> (UnitProgress, Vec<Round>) {
        let segments = vec![self.snapshot.segments[segment_index].clone()];
        let unit = &Snapshot { schema: self.snapshot.schema.clone(), segments };
        let peers = &Peers::new(unit);
        let shared_peers = bounds.map(|bounds| peers.supply_bounds(bounds)).map(|()| peers);
        let convert_neighbor = |neighbor: Neighbor| RankedRow {
            address: peers.locate_row(0, neighbor.ordinal),
            score: neighbor.distance,
            score_remainder: 0.0,
        };
        let plan = Plan::new(Arc::new(EmptyCache), |reader| async move {
            let read_matches = async |matches: &[RoaringBitmap]| {
                unit.segments[0].segment.open_data(&reader).read_range(0..1).await?;
                Ok(vec![matches[segment_index].iter().map(|row| row as usize).collect()])
            };
            let summary = FilterSummary { keys: KeyFilter::Unknown, match_count: None };
            let filter = matches.map(|matches| (&summary, read_matches(matches).boxed()));
            let mut neighbors =
                pin!(search_filtered_vectors(unit, &reader, search, filter, shared_peers));
            poll_fn(|context| match neighbors.poll_unpin(context) {
                Poll::Ready(neighbors) => Poll::Ready(UnitProgress::Finished(
                    neighbors.unwrap().into_iter().map(convert_neighbor).collect(),
                )),
                Poll::Pending => peers
                    .get_report()
                    .map(UnitProgress::Reported)
                    .map_or(Poll::Pending, Poll::Ready),
            })
            .await
        });
        plan.run_synchronously(|name, range| {
            self.data[name.nonce as usize].slice(range.start as usize..range.end as usize)
        })
    }

    fn search_units(
        &self,
        search: &VectorSearch<'_>,
        matches: Option<&[RoaringBitmap]>,
        is_shared: bool,
    ) -> Outcome {
        let start_unit =
            |index| self.run_unit((search, matches), index, is_shared.then(Default::default));
        let (mut units, mut rounds): (Vec<_>, Vec<_>) =
            (0..self.data.len()).map(start_unit).unzip();
        let mut outcome = Outcome { task_count: units.len(), ..Outcome::default() };
        let mut reduction = Reduction::new(search.top_k, search.depth);
        while let answers @ [_, ..] = &reduction.answer_step(&units)[..] {
            outcome.task_count += answers.len();
            for (index, bounds) in answers.iter().cloned() {
                outcome.whole_scan_count += usize::from(bounds.starts_whole_scan);
                (units[index], rounds[index]) =
                    self.run_unit((search, matches), index, Some(bounds));
            }
        }
        rounds.iter().for_each(|rounds| outcome.add_reads(rounds));
        let mut rows = Vec::from_iter(units.into_iter().flat_map(UnitProgress::into_rows));
        rows.sort_by(|a, b| a.score.total_cmp(&b.score));
        let find_row = |RankedRow { address, .. }: &RankedRow| {
            self.rows[address.segment_id.0 as usize][address.ordinal as usize]
        };
        Outcome { rows: rows.iter().take(search.top_k).map(find_row).collect(), ..outcome }
    }

    pub(super) fn assert_shared_recall(
        &self,
        label: &str,
        (queries, top_k): (&[Vec<f32>], usize),
        filter: Option<&dyn Fn(usize) -> bool>,
    ) {
        let matches = filter.map(|filter| self.select_rows(filter));
        let (mut found_count, mut expected_count) = (0, 0);
        for query in queries {
            let search = self.create_search(query, top_k);
            let mut expected =
                self.rank_rows(&search, |row| filter.is_none_or(|filter| filter(row)));
            expected.truncate(top_k);
            let rows = self.search_units(&search, matches.as_deref(), true).rows;
            assert_eq!(rows.len(), expected.len(), "{label}");
            // A copy of a vector is as good as another.
            let is_found =
                |row: &&usize| expected.iter().any(|&e| self.vectors[e] == self.vectors[**row]);
            found_count += rows.iter().filter(is_found).count();
            expected_count += expected.len();
        }
        let recall = found_count as f64 / expected_count as f64;
        assert!(recall >= 0.95, "{label}, top_k {top_k}: {recall}");
    }
}

fn build_units(vectors: Vec<Vec<f32>>, sizes: &[usize]) -> Fixture {
    Fixture::build_with(CosineDistance, ElementType::F32, FIRST_COLUMN, vectors, sizes)
}

#[test]
fn units_that_share_their_bounds_read_about_as_much_as_one_search() {
    let fixture = build_units(generate_routed_topics(1, 96_000), &[24_000; 4]);
    let queries = generate_routed_topics(2, 30);
    let [mut single, mut shared, mut separate] = std::array::from_fn(|_| Outcome::default());
    for query in &queries {
        let search = fixture.create_search(query, 10);
        single.add_reads(&fixture.try_search(&search, None).1);
        for (total, is_shared) in [(&mut shared, true), (&mut separate, false)] {
            let outcome = fixture.search_units(&search, None, is_shared);
            total.byte_count += outcome.byte_count;
            total.row_count += outcome.row_count;
            total.task_count += outcome.task_count;
        }
    }
    let counts = [&single, &shared, &separate].map(|total| (total.byte_count, total.row_count));
    assert!(4 * shared.row_count < 5 * single.row_count, "{counts:?}");
    assert!(2 * shared.row_count < separate.row_count, "{counts:?}");
    assert!(2 * shared.task_count < 5 * separate.task_count, "{} tasks", shared.task_count);

    fixture.assert_shared_recall("all rows", (&queries, 10), None);
    fixture.assert_shared_recall("one in 30", (&queries, 10), Some(&|row| row % 30 == 0));
    fixture.assert_shared_recall("one unit", (&queries, 10), Some(&|row| row < 24_000));
}

#[test]
fn only_the_task_that_scans_the_remaining_clusters_is_long() {
    let fixture = build_units(generate_topical(1, 12_000, 1.0), &[6000; 2]);
    let query = &generate_topical(2, 1, 1.0)[0];
    let search =
        VectorSearch { depth: SearchDepth::WHOLE_SCAN, ..fixture.create_search(query, 10) };
    let count_whole_scans = || fixture.search_units(&search, None, true).whole_scan_count;
    assert_eq!(count_whole_scans(), 0);
    let index = fixture.snapshot.segments[0].segment.get_vector_index(FIRST_COLUMN).unwrap();
    let divisor = 4 * get_batch_length_max() / index.get_clusters_length();
    assert_eq!(run_with_divided_thresholds(divisor as usize, count_whole_scans), 2);
}

#[test]
fn shared_recall_holds_for_any_distribution_among_the_units() {
    let queries = &generate_topical(2, 40, 1.0);
    let mut by_topic = Vec::from_iter(generate_topical(1, 12_000, 1.0).into_iter().enumerate());
    by_topic.sort_by_key(|(row, _)| row % TOPIC_COUNT);
    let layouts = [
        ("topics in all units", generate_topical(1, 12_000, 1.0)),
        ("a topic in one unit", by_topic.into_iter().map(|(_, vector)| vector).collect()),
        ("copies in all units", [(); 6].map(|()| generate_topical(1, 2000, 1.0)).concat()),
        ("no structure", generate_uniform(1, 12_000, 96)),
    ];
    for (label, vectors) in layouts {
        let fixture = build_units(vectors, &[3000, 3000, 3000, 2600, 390, 10]);
        for top_k in [1, 10, 200] {
            fixture.assert_shared_recall(label, (queries, top_k), None);
        }
        for period in [3, 101, 1499] {
            fixture.assert_shared_recall(label, (queries, 10), Some(&|row| row % period == 0));
        }
    }
}
