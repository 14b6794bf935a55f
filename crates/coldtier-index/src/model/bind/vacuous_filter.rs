//! Refuses a filter of a write or a token that is true without reading a row.
//!
//! Such a filter is what a program sends when the list or the variable from which it builds the filter
//! is empty. Each operator whose operand selects no value or every value is replaced by that constant,
//! and `And`, `Or` and `Not` are folded. The write is refused if the result is `true`. A filter in which
//! another operand still decides is accepted, such as one repository's rows that are not in an empty list.

use regex_syntax::hir::Look;

use crate::model::{Comparison, Filter, Predicate, Result, Value};

/// The advice in the refusal of a filter that may be meant for all rows.
pub(super) const ALL_ROWS_HINT: &str = r#"to select all rows, use ["id", "NotEq", null]"#;

/// `filter` is as the client sent it, and binding has bounded its depth and its patterns.
pub(super) fn check_not_vacuous(filter: &Filter) -> Result<()> {
    if fold_filter(filter) == Some(true) {
        reject!(
            "the filter matches every row only because a list, a pattern or a bound is empty or \
             null; {ALL_ROWS_HINT}"
        );
    }
    Ok(())
}

/// Checks the mandatory filter of a client's token, which no schema is known for. Only a schema tells
/// whether a full-text operand has no token, and so matches every row.
pub fn check_token_filter(filter: &Filter) -> Result<()> {
    if has_text_operator(filter) {
        reject!("a token cannot have a full-text operator; use Eq, In, ContainsAny or Glob");
    }
    check_not_vacuous(filter)
}

fn has_text_operator(filter: &Filter) -> bool {
    match filter {
        Filter::And(operands) | Filter::Or(operands) => operands.iter().any(has_text_operator),
        Filter::Not(operand) => has_text_operator(operand),
        Filter::Attribute(_, predicate) => predicate.get_text_query().is_some(),
    }
}

/// Returns `None` if the result depends on the row.
fn fold_filter(filter: &Filter) -> Option<bool> {
    let fold_operands = |operands: &[Filter], decisive_value: bool| {
        let mut result = Some(!decisive_value);
        for operand in operands {
            match fold_filter(operand) {
                Some(value) if value == decisive_value => return Some(value),
                Some(_) => {}
                None => result = None,
            }
        }
        result
    };
    match filter {
        Filter::And(operands) => fold_operands(operands, false),
        Filter::Or(operands) => fold_operands(operands, true),
        Filter::Not(operand) => fold_filter(operand).map(|value| !value),
        Filter::Attribute(_, predicate) => fold_predicate(predicate),
    }
}

fn fold_predicate(predicate: &Predicate) -> Option<bool> {
    match predicate {
        Predicate::In(operands) => operands.is_empty().then_some(false),
        // Null sorts lowest.
        Predicate::Compare(Comparison::Gte, Value::Null) => Some(true),
        Predicate::Compare(Comparison::Lt, Value::Null) => Some(false),
        Predicate::Regex(pattern) => is_vacuous_regex(pattern).then_some(true),
        Predicate::Fuzzy(query) => query.distance.is_none().then_some(false),
        // An empty prefix, suffix or substring leaves only wildcards.
        Predicate::Glob { pattern, .. } => {
            (!pattern.is_empty() && pattern.bytes().all(|byte| byte == b'*')).then_some(true)
        }
        // Binding refuses an operand without tokens in any position.
        _ => None,
    }
}

/// Reports whether `pattern` finds the empty string at the start or at the end of every value, as with
/// an empty prefix or suffix, or after joining no alternatives.
fn is_vacuous_regex(pattern: &str) -> bool {
    // This suffix only extends a match to the end of its value.
    let pattern = pattern.strip_suffix(".*$").unwrap_or(pattern);
    let syntax = regex_syntax::ParserBuilder::new().utf8(false).build().parse(pattern);
    syntax.is_ok_and(|syntax| {
        let properties = syntax.properties();
        let has_only_anchors =
            |anchors: [Look; 3]| properties.look_set().iter().all(|look| anchors.contains(&look));
        properties.minimum_len() == Some(0)
            && (has_only_anchors([Look::Start, Look::StartLF, Look::StartCRLF])
                || has_only_anchors([Look::End, Look::EndLF, Look::EndCRLF]))
    })
}
