//! Corrupt bytes give an error or a result within bounds, never a panic.

use twox_hash::XxHash3_64;

use super::*;
use crate::format::KeyRange;

/// The size of the root's version and checksum.
const ROOT_HEADER_SIZE: usize = 9;

/// Opens the segment and performs every kind of read. Returns the number of errors.
fn count_read_errors(fixture: &Fixture, root: Bytes, data: Bytes) -> usize {
    let Ok(segment) = &Segment::open(root, DataLocation::Inline(data)) else { return 1 };
    let ordinals: &Vec<_> = &(0..segment.get_row_count()).collect();
    let (error_count, _) = fixture.run_plan(|reader| async move {
        let mut results = vec![
            segment.read_documents(&reader, &fixture.schema, ordinals).await.map(drop),
            segment.read_ids(&reader, ordinals).await.map(drop),
            segment.find_ids(&reader, &[fixture.documents[5].id.clone()]).await.map(drop),
        ];
        for name in ["text", "path", "bool", "tags"] {
            results.push(read_field(segment, &reader, fixture.get_attribute(name)).await);
        }
        Ok(results.iter().filter(|result| result.is_err()).count())
    });
    error_count
}

async fn read_field(segment: &Segment, reader: &Reader, attribute: &Attribute) -> Result<()> {
    let field = match attribute.full_text {
        Some(_) => segment.open_text_field(reader, "", attribute)?,
        None => segment.open_value_field(reader, "", attribute)?,
    };
    let column = field.get_column().read_all().await?;
    let ranks: Vec<_> =
        (0..segment.get_row_count()).filter_map(|i| column.get(i)).take(9).collect();
    field.find_ranks(&KeyRange::from_prefix("wörd2".as_bytes())).await?;
    let is_in_bounds = |ordinal: &u32| *ordinal < segment.get_row_count();
    field
        .scan_terms(&KeyRange::default(), |_, term| {
            term.postings.open_cursor()?.seek_ordinal(150)?;
            term.postings.for_each_block(|block| assert!(block.iter().all(is_in_bounds)))
        })
        .await?;
    field.read_keys(&ranks).await.map(drop)
}

fn corrupt_bytes(rng: &mut StdRng, bytes: &[u8], count: usize) -> Vec<u8> {
    let mut bytes = bytes.to_vec();
    for _ in 0..count {
        let index = rng.random_range(0..bytes.len());
        bytes[index] = [0, 0xff, rng.random(), bytes[index] ^ 1][rng.random_range(0..4)];
    }
    bytes
}

#[test]
fn rejects_a_damaged_root_or_truncated_data() {
    let fixture = Fixture::generate(1, 10);
    let (root, data) = (fixture.segment.encode_root(), &fixture.data);
    let is_corrupt = |root, data| {
        matches!(Segment::open(root, DataLocation::Inline(data)), Err(IndexError::Corrupt(_)))
    };
    assert!(is_corrupt(root.clone(), data.slice(1..)));
    for index in 0..root.len() {
        let mut damaged = root.to_vec();
        damaged[index] ^= 4;
        assert!(is_corrupt(damaged.into(), data.clone()));
        assert!(is_corrupt(root.slice(..index), data.clone()));
    }
}

#[test]
fn survives_a_corrupt_root_with_a_valid_checksum() {
    let (fixture, mut rng) = (Fixture::generate(1, 10), StdRng::seed_from_u64(0));
    let root = fixture.segment.encode_root();
    let (header, body) = root.split_at(ROOT_HEADER_SIZE);
    let mut error_count = 0;
    for _ in 0..5000 {
        let body = corrupt_bytes(&mut rng, body, 1);
        let root = [&header[..1], &XxHash3_64::oneshot(&body).to_le_bytes(), &body].concat();
        error_count += count_read_errors(&fixture, root.into(), fixture.data.clone());
    }
    assert!(error_count > 0);
}

#[test]
fn survives_corrupt_data() {
    let (fixture, mut rng) = (Fixture::generate(1, 300), StdRng::seed_from_u64(0));
    let root = fixture.segment.encode_root();
    assert_eq!(count_read_errors(&fixture, root.clone(), fixture.data.clone()), 0);
    let mut error_count = 0;
    for _ in 0..1500 {
        let data = corrupt_bytes(&mut rng, &fixture.data, 20);
        error_count += count_read_errors(&fixture, root.clone(), data.into());
    }
    assert!(error_count > 0);
}
