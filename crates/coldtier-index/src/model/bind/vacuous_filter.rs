//! Refuses a filter of a write or a token that is true without reading a row.
//!
//! Such a filter is what a program sends when the list or the variable from which it builds the filter
//! is empty. Each operator whose operand selects no value or every value is replaced by that constant,
//! and `And`, `Or` and `Not` are folded. The write is refused if the result is `true`. A filter in which
//! another operand still decides is accepted, such as one repository's rows that are not in an empty list.

use crate::model::pattern::{PatternBudget, PatternPermit};
use crate::model::{Comparison, Filter, Predicate, Result, Value};

/// The advice in the refusal of a filter that may be meant for all rows.
pub(super) const ALL_ROWS_HINT: &str = r#"to select all rows, use ["id", "NotEq", null]"#;

/// `filter` is as the client sent it, and binding has bounded its depth and its patterns.
pub(super) fn check_not_vacuous(filter: &Filter, permit: &PatternPermit) -> Result<()> {
    if fold_filter(filter, &PatternBudget::new(permit))? == Some(true) {
        reject!(
            "the filter matches every row only because a list, a pattern or a bound is empty or \
             null; {ALL_ROWS_HINT}"
        );
    }
    Ok(())
}

/// Checks the mandatory filter of a client's token, which no schema is known for. Only a schema tells
/// whether a full-text operand has no token, and so matches every row.
pub fn check_token_filter(filter: &Filter, permit: &PatternPermit) -> Result<()> {
    check_token_operands(filter, &PatternBudget::new(permit))?;
    check_not_vacuous(filter, permit)
}

fn check_token_operands(filter: &Filter, budget: &PatternBudget<'_>) -> Result<()> {
    match filter {
        Filter::And(operands) | Filter::Or(operands) => {
            operands.iter().try_for_each(|operand| check_token_operands(operand, budget))
        }
        Filter::Not(operand) => check_token_operands(operand, budget),
        Filter::Attribute(_, predicate) if predicate.get_text_query().is_some() => {
            reject!("a token cannot have a full-text operator; use Eq, In, ContainsAny or Glob")
        }
        Filter::Attribute(_, predicate) => budget.charge_predicate(predicate),
    }
}

/// Returns `None` if the result depends on the row.
fn fold_filter(filter: &Filter, budget: &PatternBudget<'_>) -> Result<Option<bool>> {
    let fold_operands = |operands: &[Filter], decisive_value: bool| {
        let mut result = Some(!decisive_value);
        for operand in operands {
            match fold_filter(operand, budget)? {
                Some(value) if value == decisive_value => return Ok(Some(value)),
                Some(_) => {}
                None => result = None,
            }
        }
        Ok(result)
    };
    match filter {
        Filter::And(operands) => fold_operands(operands, false),
        Filter::Or(operands) => fold_operands(operands, true),
        Filter::Not(operand) => Ok(fold_filter(operand, budget)?.map(|value| !value)),
        Filter::Attribute(_, predicate) => fold_predicate(predicate, budget),
    }
}

fn fold_predicate(predicate: &Predicate, budget: &PatternBudget<'_>) -> Result<Option<bool>> {
    Ok(match predicate {
        Predicate::In(operands) => operands.is_empty().then_some(false),
        // Null sorts lowest, and the empty string is the lowest value.
        Predicate::Compare(comparison, bound) | Predicate::AnyCompare(comparison, bound)
            if *bound == Value::Null || *bound == Value::String(Default::default()) =>
        {
            match comparison {
                Comparison::Gte => Some(true),
                Comparison::Lt => Some(false),
                _ => None,
            }
        }
        // An empty prefix before `.*$` leaves a pattern that only a line feed fails.
        Predicate::Regex(pattern) => {
            budget.matches_every_line(&budget.parse_regex(pattern)?).then_some(true)
        }
        Predicate::Glob { pattern, case_insensitive } => {
            let syntax = budget.parse_glob(pattern, *case_insensitive)?;
            // Braces around no alternatives stand for an empty list, unless they are escaped or in a class.
            let mut braces = pattern.match_indices("{}");
            let has_empty_list = braces
                .any(|(index, _)| !pattern[..index].ends_with(['\\', '[', '!', '^']))
                || syntax.properties().maximum_len() == Some(0) && !pattern.is_empty();
            budget.matches_every_line(&syntax).then_some(true).or(has_empty_list.then_some(false))
        }
        Predicate::Fuzzy(query) => query.distance.is_none().then_some(false),
        // Binding refuses an operand without tokens in any position.
        _ => None,
    })
}
