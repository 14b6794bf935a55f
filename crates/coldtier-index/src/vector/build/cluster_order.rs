//! Orders clusters so that those which a query probes together form few ranges.
//!
//! The order is that of the leaves of a dendrogram with Ward's linkage, which keeps more near clusters
//! adjacent than the top-down splits of k-means do. See `journal/cold-tail.md`.

use kodama::{MethodChain, nnchain};

use super::kmeans::Centroids;
use super::matrix::PointMatrix;
use super::points::Points;
use crate::simd::Simd;

/// The most clusters of one dendrogram, whose distances then take 32 MiB.
const LEAF_COUNT_MAX: usize = 4096;

/// The number of clusters at an end of a path whose mean represents that end: about one request.
const END_LENGTH: usize = 12;

/// Returns the indexes of `centroids` in stored order.
pub(super) fn order_clusters(centroids: &Points) -> Vec<u32> {
    let labels = centroids.list_indexes();
    let leaf_count = labels.len().div_ceil(labels.len().div_ceil(LEAF_COUNT_MAX));
    labels.chunks(leaf_count).flat_map(|labels| order_leaves(centroids, labels)).collect()
}

fn order_leaves(centroids: &Points, labels: &[u32]) -> Vec<u32> {
    let mut distances = Vec::with_capacity(labels.len() * (labels.len() - 1) / 2);
    let mut row_count = 0;
    PointMatrix::new(centroids, labels).visit_distances(centroids, labels, |squares| {
        row_count += 1;
        distances.extend(squares[row_count..].iter().map(|square| square.max(0.0).sqrt()));
    });
    let mut paths = Vec::from_iter(labels.iter().map(|&label| vec![label]));
    for step in nnchain(&mut distances, labels.len(), MethodChain::Ward).steps() {
        let children = [step.cluster1, step.cluster2].map(|node| std::mem::take(&mut paths[node]));
        paths.push(join_paths(centroids, children));
    }
    paths.pop().unwrap_or_default()
}

/// Joins two paths at their nearest ends.
fn join_paths(centroids: &Points, [mut left, mut right]: [Vec<u32>; 2]) -> Vec<u32> {
    let list_ends = |path: &[u32]| {
        let length = END_LENGTH.min(path.len().div_ceil(2));
        [path[..length].to_vec(), path[path.len() - length..].to_vec()]
    };
    let ends = Centroids::compute(centroids, [list_ends(&left), list_ends(&right)].as_flattened());
    let measure_gap = |(left_end, right_end): (u32, u32)| {
        let [from, to] = [left_end, 2 + right_end].map(|index| ends.points.get_point(index));
        from.compute_distance(to, Simd::detect())
    };
    let mut junctions = [(1, 0), (1, 1), (0, 0), (0, 1)].map(|ends| (measure_gap(ends), ends));
    junctions.sort_by(|a, b| a.0.total_cmp(&b.0));
    let (_, (left_end, right_end)) = junctions[0];
    if left_end == 0 {
        left.reverse();
    }
    if right_end == 1 {
        right.reverse();
    }
    left.extend(right);
    left
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn shuffled_points_of_a_line_are_sorted() {
        let coordinates = Vec::from_iter((0..200).map(|index| (index * 73 % 200) as f32));
        let vectors = Vec::from_iter(coordinates.iter().flat_map(|&coordinate| [coordinate; 64]));
        let order = order_clusters(&Points::from_vectors(&vectors, 64));
        let ordered = Vec::from_iter(order.iter().map(|&index| coordinates[index as usize]));
        assert_eq!(ordered.len(), 200);
        assert!(ordered.windows(2).all(|pair| (pair[0] - pair[1]).abs() == 1.0), "{ordered:?}");
    }

    #[test]
    fn equal_points_beyond_one_dendrogram_are_all_listed() {
        let points = Points::from_vectors(&vec![1e13; (LEAF_COUNT_MAX + 1) * 64], 64);
        let mut order = order_clusters(&points);
        order.sort_unstable();
        assert_eq!(order, points.list_indexes());
    }
}
