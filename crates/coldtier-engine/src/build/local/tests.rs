//! Jobs run on nodes that have neither a head nor a lease.

use std::sync::Arc;

use coldtier_index::format::FormatVersion;
use coldtier_index::model::bind::bind_write;
use coldtier_index::model::{PatternPermit, Schema, UntypedRow, Value, WriteRequest};
use coldtier_index::plan::SegmentName;
use coldtier_runtime::{BlockingClass, Runtime, VirtualPlatform};
use coldtier_storage::{BlockCache, CacheConfig, MemoryBackend, Storage, StorageConfig};

use super::LocalBuildRunner;
use crate::build::cleanup::ObjectCleaner;
use crate::build::job::{
    BuildInputs, BuildJob, BuildOptions, BuildOutput, BuildRunner, OutputName,
};
use crate::context::create_sweep_context;
use crate::head::SegmentDescriptor;
use crate::snapshot::segment_reader::SegmentReader;
use crate::{EngineConfig, NamespaceName};

const GENERATION: u64 = 7;

/// Returns a runner with empty caches, which uploads every segment.
fn start_runner(backend: &Arc<MemoryBackend>, seed: u64) -> LocalBuildRunner {
    let runtime = Runtime::new(VirtualPlatform::new(seed));
    let storage = Storage::new(backend.clone(), runtime.clone(), StorageConfig::default());
    let block_cache =
        BlockCache::new(storage.clone(), CacheConfig { memory_capacity: 1 << 20, disk: None });
    LocalBuildRunner {
        config: Arc::new(EngineConfig { tail_bytes: 0, ..EngineConfig::default() }),
        segment_reader: SegmentReader::new(&runtime, &block_cache, None),
        cleaner: ObjectCleaner::new(&runtime, &storage, &block_cache),
        runtime,
        block_cache,
    }
}

async fn run_job(
    runner: &LocalBuildRunner,
    namespace: &NamespaceName,
    inputs: BuildInputs,
    schema: &Arc<Schema>,
) -> BuildOutput {
    let segment = SegmentName { generation: GENERATION, nonce: runner.runtime.generate_u128() };
    let job = BuildJob {
        inputs,
        schema: schema.clone(),
        options: BuildOptions {
            occasion: Default::default(),
            format_version: FormatVersion::LATEST,
            uncompressed_bytes_max: 0,
            root_bytes_max: u64::MAX,
            may_spill: false,
        },
        output_name: OutputName { namespace: namespace.clone(), segment },
    };
    runner.run_job(job, BlockingClass::Bulk, &create_sweep_context(&runner.runtime)).await.unwrap()
}

fn transmit_descriptor(descriptor: &SegmentDescriptor) -> SegmentDescriptor {
    postcard::from_bytes(&postcard::to_stdvec(descriptor).unwrap()).unwrap()
}

#[tokio::test(start_paused = true)]
async fn merge_on_another_node_needs_only_serialized_descriptors() {
    let backend = Arc::<MemoryBackend>::default();
    let [source, branch] = ["source", "branch"].map(|name| NamespaceName::parse(name).unwrap());
    let create_row = |id| UntypedRow { id: Value::Uint(id), attributes: Vec::new() };
    let request =
        WriteRequest { upserts: [30, 10, 20].map(create_row).into(), ..Default::default() };
    let (schema, bound) =
        bind_write(None, &request, FormatVersion::LATEST, &PatternPermit::assume_pool_thread())
            .unwrap();
    let (schema, ids) =
        (Arc::new(schema), Vec::from_iter(bound.upserts.iter().map(|row| row.id.clone())));
    let inputs = BuildInputs::Documents(bound.upserts, Box::new(()));
    let upserts = run_job(&start_runner(&backend, 1), &source, inputs, &schema).await;

    // The branch shares the segment, and has deleted its first document.
    let mut shared = transmit_descriptor(&upserts.descriptor).open_segment(&branch).unwrap();
    assert_eq!(shared.origin.as_ref(), Some(&source));
    shared.delete_rows(&[upserts.ordinals[0]].into());
    let inputs =
        BuildInputs::Segments(vec![transmit_descriptor(&shared.create_descriptor(&branch))]);
    let merge = run_job(&start_runner(&backend, 2), &branch, inputs, &schema).await;

    let merged = transmit_descriptor(&merge.descriptor).open_segment(&branch).unwrap();
    assert_eq!((merged.get_name().unwrap().generation, &merged.origin), (GENERATION, &None));
    let reader = start_runner(&backend, 3);
    let (segment, context) = (merged.live.segment.clone(), create_sweep_context(&reader.runtime));
    let mut executor = reader.segment_reader.create_executor(&branch, &[merged], &context, None);
    let read = |reader| async move { segment.read_documents(&reader, &schema, &[0, 1]).await };
    let documents = executor.run_plan(read).await.unwrap();
    let merged_ids = merge.ordinals.iter().map(|&ordinal| &documents[ordinal as usize].id);
    let mut live_rows = Vec::from_iter(upserts.ordinals.iter().zip(&ids).skip(1));
    live_rows.sort();
    assert_eq!(Vec::from_iter(merged_ids), Vec::from_iter(live_rows.iter().map(|(_, id)| *id)));
    assert_eq!(backend.list_keys().len(), 2);
}
