//! Creates build jobs, and turns their outputs into segments that a commit can add.

use std::sync::Arc;

use coldtier_index::build::SegmentBuilder;
use coldtier_index::model::Schema;
use coldtier_index::plan::SegmentName;
use coldtier_runtime::BlockingClass;
use coldtier_storage::RequestContext;
use futures::future::{join_all, join3};

use super::SegmentWriter;
use super::job::{BuildInputs, BuildJob, BuildOccasion, BuildOptions, BuildOutput, OutputName};
use super::local::documents::StagedDocuments;
use crate::head::HeadSegment;
use crate::namespace::Namespace;
use crate::unit::UnitRule;
use crate::{NamespaceName, Result, SegmentObject};

const UNCOMPRESSED_SHARE_DIVISOR: u64 = 32;

/// A segment that is ready to be committed. The commit must check its generation.
#[derive(Clone)]
pub(crate) struct NewSegment {
    pub(crate) segment: HeadSegment,
    /// The ordinal of each document, in the order in which they were added.
    pub(crate) ordinals: Arc<[u32]>,
}

impl NewSegment {
    pub(super) fn open(namespace: &Namespace, output: BuildOutput) -> Result<Self> {
        let segment = output.descriptor.open_segment(&namespace.name)?;
        Ok(Self { segment, ordinals: output.ordinals.into() })
    }
}

impl SegmentWriter {
    /// Runs a job that builds a segment of `namespace` from `inputs`.
    pub(crate) async fn build_segment(
        &self,
        namespace: &Namespace,
        inputs: BuildInputs,
        schema: Arc<Schema>,
        options: BuildOptions,
        pool: BlockingClass,
        context: &RequestContext,
    ) -> Result<NewSegment> {
        let job =
            BuildJob { inputs, schema, options, output_name: self.create_output_name(namespace) };
        NewSegment::open(namespace, self.runner.run_job(job, pool, context).await?)
    }

    /// Stores the `staged` documents.
    pub(crate) async fn store_documents(
        &self,
        namespace: &Namespace,
        staged: StagedDocuments,
        context: &RequestContext,
    ) -> Result<NewSegment> {
        let name = self.create_output_name(namespace);
        NewSegment::open(namespace, self.local_runner.store_documents(name, staged, context).await?)
    }

    /// Finishes and stores the patched rows in `builder`, within the write's working memory.
    pub(crate) async fn store_patched_rows(
        &self,
        namespace: &Namespace,
        builder: SegmentBuilder,
        context: &RequestContext,
    ) -> Result<NewSegment> {
        let name = self.create_output_name(namespace);
        NewSegment::open(
            namespace,
            self.local_runner.finish_write_segment(name, builder, context).await?,
        )
    }

    /// Deletes the objects of `segments`, which no commit has seen.
    pub(crate) fn discard_new_segments(&self, name: &NamespaceName, segments: Vec<NewSegment>) {
        self.discard_segments(name, &Vec::from_iter(segments.into_iter().map(|new| new.segment)));
    }

    pub(crate) fn create_build_options(
        &self,
        namespace: &Namespace,
        may_spill: bool,
    ) -> BuildOptions {
        BuildOptions {
            format_version: self.format.get_write_version(),
            uncompressed_bytes_max: self.get_uncompressed_bytes_max(namespace),
            root_bytes_max: self.get_root_bytes_max(namespace),
            may_spill,
            occasion: BuildOccasion::Ordinary,
        }
    }

    /// Only a scattered namespace has so many roots that they would slow its commits.
    fn get_root_bytes_max(&self, namespace: &Namespace) -> u64 {
        let stored = namespace.get_cached_head().stored;
        let rule = UnitRule::select(&self.config, stored.head.get_segments());
        rule.map_or(u64::MAX, |_| self.config.inline_root_bytes_max)
    }

    pub(super) fn create_output_name(&self, namespace: &Namespace) -> OutputName {
        OutputName {
            namespace: namespace.name.clone(),
            segment: self.create_segment_name(namespace),
        }
    }

    /// Returns the size up to which a new segment stays uncompressed: a small part of
    /// the namespace that the next flush rewrites.
    pub(crate) fn get_uncompressed_bytes_max(&self, namespace: &Namespace) -> u64 {
        let stored = namespace.get_cached_head().stored;
        let stored_bytes: u64 =
            stored.head.get_segments().iter().map(HeadSegment::get_stored_bytes).sum();
        self.config.tail_bytes.min(stored_bytes / UNCOMPRESSED_SHARE_DIVISOR)
    }

    /// Names a new object in the newest known upload generation.
    pub(crate) fn create_segment_name(&self, namespace: &Namespace) -> SegmentName {
        let generation = namespace.get_cached_head().stored.head.log.upload_generation;
        SegmentName { generation, nonce: self.runtime.generate_u128() }
    }

    /// Lets the nodes that have `namespace` cached load the uploaded `segments`, before their commit.
    pub(crate) async fn stage_segments(&self, namespace: &Namespace, segments: &[HeadSegment]) {
        let (segments, staged_units) = self.segment_reader.stage_units(namespace, segments);
        let objects = segments.iter().filter_map(SegmentObject::from_segment);
        let stage_object = |object| self.replica_client.stage_object(&namespace.name, object);
        let load_locally = self.segment_reader.load_new_segments(namespace, &segments);
        join3(join_all(objects.map(stage_object)), load_locally, staged_units).await;
    }
}
