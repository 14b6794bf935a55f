//! The fields of a query that name its namespaces.

use std::collections::BTreeSet;

use coldtier_engine::NamespaceName;
use coldtier_index::model::limits::QUERIED_NAMESPACE_COUNT_MAX;
use serde::Deserialize;

use super::json::{List, Shorthand};
use crate::api::error::{ApiError, Result};
use crate::api::union::{Overlay, UnionTarget};

#[derive(Deserialize)]
#[serde(deny_unknown_fields, expecting = "{namespace, shadow_by, tombstone_attribute?}")]
pub(super) struct OverlayBody {
    namespace: String,
    shadow_by: String,
    tombstone_attribute: Option<String>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields, expecting = "a name or {namespace, overlay?}")]
pub(super) struct TargetBody {
    namespace: String,
    overlay: Option<OverlayBody>,
}

pub(super) type TargetList = List<Shorthand<String, TargetBody>>;

pub(super) fn parse_overlay(body: OverlayBody) -> Result<Overlay> {
    let OverlayBody { namespace, shadow_by, tombstone_attribute } = body;
    let name = NamespaceName::parse(&namespace).map_err(ApiError::from);
    let name = name.map_err(|error| error.add_context("overlay"))?;
    Ok(Overlay { name, shadow_by, tombstone_attribute })
}

/// Returns the targets in the order of their names.
pub(super) fn parse_targets(List(elements): TargetList) -> Result<Vec<UnionTarget>> {
    let parse_target = |element| -> Result<_> {
        let TargetBody { namespace, overlay } = match element {
            Shorthand::Scalar(namespace) => TargetBody { namespace, overlay: None },
            Shorthand::Full(body) => body,
        };
        let overlay = overlay.map(parse_overlay).transpose()?;
        Ok(UnionTarget { name: NamespaceName::parse(&namespace)?, overlay })
    };
    let targets: Result<Vec<_>> = elements.into_iter().map(parse_target).collect();
    let mut targets = targets.map_err(|error| error.add_context("namespaces"))?;
    targets.sort_by(|left, right| left.name.cmp(&right.name));
    Ok(targets)
}

/// Fails unless `targets` and their overlays are distinct, and within the limit.
pub(in crate::api) fn check_targets(targets: &[UnionTarget]) -> Result<()> {
    let list_names = || targets.iter().flat_map(UnionTarget::list_names);
    let (count, mut names) = (list_names().count(), BTreeSet::new());
    if !(1..=QUERIED_NAMESPACE_COUNT_MAX).contains(&count) {
        return Err(ApiError::reject_value(format_args!(
            "namespaces has {count} names with their overlays, expected 1 to \
             {QUERIED_NAMESPACE_COUNT_MAX}"
        )));
    }
    match list_names().find(|name| !names.insert(*name)) {
        Some(name) => Err(ApiError::reject_value(format_args!("namespace '{name}' occurs twice"))),
        None => Ok(()),
    }
}
