//! Reduces a glob, which matches a whole string, to the part of it that a highlight marks.

use regex_syntax::hir::{Hir, HirKind, Look, Repetition};

/// Converts the expression of a glob such as `*a*b*` to one for the shortest text from `a` to `b`. It
/// matches in the same strings.
pub(super) fn remove_outer_wildcards(syntax: Hir) -> Hir {
    attach_anchor(attach_anchor(remove_anchors(&syntax), Look::Start), Look::End)
}

/// Also makes each wildcard lazy.
fn remove_anchors(syntax: &Hir) -> Hir {
    match syntax.kind() {
        HirKind::Look(_) => Hir::empty(),
        HirKind::Repetition(inner) => {
            Hir::repetition(Repetition { greedy: false, ..inner.clone() })
        }
        HirKind::Concat(parts) => Hir::concat(parts.iter().map(remove_anchors).collect()),
        HirKind::Alternation(parts) => Hir::alternation(parts.iter().map(remove_anchors).collect()),
        _ => syntax.clone(),
    }
}

/// Adds `anchor` to its end of `syntax`, or removes the wildcard at that end.
fn attach_anchor(syntax: Hir, anchor: Look) -> Hir {
    // The parts begin at the anchor.
    let orient_parts = |mut parts: Vec<Hir>| {
        if anchor == Look::End {
            parts.reverse();
        }
        parts
    };
    let mut parts = orient_parts(match syntax.kind() {
        HirKind::Concat(parts) => parts.clone(),
        _ => vec![syntax],
    });
    let is_optional = |part: &&Hir| part.properties().minimum_len() == Some(0);
    let is_wildcard =
        |part: &&Hir| matches!(part.kind(), HirKind::Repetition(r) if r.max.is_none());
    let optional_parts = Vec::from_iter(parts.iter().take_while(is_optional));
    if let Some(index) = optional_parts.iter().rposition(is_wildcard) {
        // A wildcard matches whatever the optional parts before it do.
        parts.drain(..=index);
    } else if let HirKind::Alternation(branches) = parts[0].kind() {
        let branches = branches.iter().map(|branch| attach_anchor(branch.clone(), anchor));
        parts[0] = Hir::alternation(branches.collect());
    } else {
        parts.insert(0, Hir::look(anchor));
    }
    Hir::concat(orient_parts(parts))
}
