//! The segments that releases wrote. `tests/fixtures/<release>.<kind>.gz` is the root and the data
//! of one, as a gzip-compressed postcard tuple.

use std::fs::{self, File};
use std::io::{Read, Write};
use std::path::PathBuf;

use bytes::Bytes;
use flate2::Compression;
use flate2::read::GzDecoder;
use flate2::write::GzEncoder;

use crate::model::Schema;
use crate::plan::{DataLocation, SegmentName};
use crate::segment::Segment;

const DIRECTORY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/fixtures");

/// Returns the segment of `kind` of each release, and its data.
pub(crate) fn read_fixtures(kind: &str) -> impl Iterator<Item = (Segment, Bytes)> {
    let mut paths = Vec::from_iter(fs::read_dir(DIRECTORY).unwrap().map(|e| e.unwrap().path()));
    paths.retain(|path| path.to_string_lossy().ends_with(&format!(".{kind}.gz")));
    assert!(!paths.is_empty());
    paths.into_iter().map(|path: PathBuf| {
        println!("checking {}", path.display());
        let mut bytes = Vec::new();
        GzDecoder::new(File::open(path).unwrap()).read_to_end(&mut bytes).unwrap();
        let (root, data) = postcard::from_bytes(&bytes).unwrap();
        let location = DataLocation::Object(SegmentName { generation: 0, nonce: 0 });
        (Segment::open(root, location).unwrap(), data)
    })
}

/// Returns the schema, the root and the data of each segment of `tests/fixtures/earlier_versions/<name>.gz`.
pub(crate) fn read_earlier_segments(name: &str) -> Vec<(Schema, Bytes, Bytes)> {
    let (path, mut bytes) = (format!("{DIRECTORY}/earlier_versions/{name}.gz"), Vec::new());
    GzDecoder::new(File::open(path).unwrap()).read_to_end(&mut bytes).unwrap();
    postcard::from_bytes(&bytes).unwrap()
}

/// Replaces the segment of `kind` of the current release.
pub(crate) fn store_fixture(kind: &str, segment: &Segment, data: &Bytes) {
    let path = format!("{DIRECTORY}/{}.{kind}.gz", env!("CARGO_PKG_VERSION"));
    let mut encoder = GzEncoder::new(File::create(path).unwrap(), Compression::best());
    encoder.write_all(&postcard::to_stdvec(&(segment.encode_root(), data)).unwrap()).unwrap();
    encoder.finish().unwrap();
}
