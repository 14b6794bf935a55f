//! The stored index: determinism, balance and corruption.

use super::*;
use crate::vector::directory::Directory;

#[test]
fn output_does_not_depend_on_the_thread_count() {
    let [first, second] = [1, 4].map(|thread_count| {
        let pool = rayon::ThreadPoolBuilder::new().num_threads(thread_count).build().unwrap();
        pool.install(|| Fixture::build(CosineDistance, generate_topical(1, 10_000, 1.0)))
    });
    assert!(first.data == second.data);
    assert!(
        first.snapshot.segments[0].segment.encode_root()
            == second.snapshot.segments[0].segment.encode_root()
    );
}

#[test]
fn clusters_are_balanced_on_any_data() {
    let equal_vectors = vec![vec![1.0; 8]; 6400];
    for vectors in [generate_topical(1, 6400, 1.0), generate_uniform(1, 6400, 300), equal_vectors] {
        let fixture = Fixture::build(EuclideanSquared, vectors);
        let index = fixture.snapshot.segments[0].segment.get_vector_index(FIRST_COLUMN).unwrap();
        let plan = Plan::new(Arc::new(EmptyCache), |reader| async move {
            index.read_directory(reader.open_segment(&DataLocation::Inline(Bytes::new()))).await
        });
        let bytes = plan.run_synchronously(|_, _| Bytes::new()).0.unwrap();
        let header = &index.header;
        assert!((70..140).contains(&header.cluster_count), "{} clusters", header.cluster_count);
        let directory =
            Directory::new(&bytes, header.cluster_count as usize, index.get_code_size());
        for cluster_index in 0..header.cluster_count {
            let positions = directory.get_positions(cluster_index, 6400, header.block_count);
            assert!(positions.unwrap().len() <= 128);
        }
    }
}

#[test]
fn corrupt_bytes_never_panic() {
    let vectors = generate_uniform(1, 1000, 8);
    let mut fixture =
        Fixture::build_with(CosineDistance, ElementType::F32, SECOND_COLUMN, vectors, &[1000]);
    let (segment, data) = (fixture.snapshot.segments[0].segment.clone(), fixture.data[0].clone());
    let index_start = segment.get_vector_index(SECOND_COLUMN).unwrap().data_offset as usize;
    let mut random = SmallRng::seed_from_u64(1);
    for iteration in 0..3000 {
        let (mut root, mut data) = (segment.encode_root().to_vec(), data.to_vec());
        let target = if iteration % 3 == 0 { &mut data[index_start..] } else { &mut root[..] };
        target[random.random_range(0..target.len())] = random.random();
        let Ok(corrupt) = Segment::open(root.into(), DataLocation::Inline(data.into())) else {
            continue;
        };
        let deleted = Arc::new((0..iteration % 2).collect());
        fixture.snapshot.segments[0] = LiveSegment::new(SegmentId(0), Arc::new(corrupt), deleted);
        let _ = fixture.try_search(&fixture.create_search(&[1.0; 8], 10), None);
    }
}
