//! Evaluates a [`RowExpression`] of numbers and datetimes on batches of the rows of a segment.

use std::collections::BTreeMap;
use std::fmt::Display;
use std::ops::Range;
use std::sync::Arc;

use chrono::{DateTime, Datelike};

use crate::model::bind::find_expression_type;
use crate::model::{
    BinaryOperator, DateUnit, IndexError, Result, RowExpression, ScalarType, Schema, Value,
};
use crate::plan::{Reader, try_join_all};
use crate::query::context::Context;
use crate::query::value_column::{Number, ValueColumn};
use crate::segment::{Segment, encode_word_key};

/// The number of rows whose values are computed at once.
const BATCH_ROW_COUNT: usize = 4096;

/// A binary search in a dictionary costs about as much as decoding this many keys in sequence.
const RUN_LENGTH_MIN: u32 = 256;

/// An int, a uint or a datetime.
#[derive(Clone, Copy, PartialEq)]
pub(super) struct Integer(i128);

impl Integer {
    const NULL: Self = Self(i128::MIN);

    pub(super) fn get_value(self) -> Option<i128> {
        (self != Self::NULL).then_some(self.0)
    }
}

impl Number for Integer {
    #[inline(always)]
    fn from_value(value: &Value) -> Self {
        match *value {
            Value::Int(value) | Value::Datetime(value) => Self(value.into()),
            Value::Uint(value) => Self(value.into()),
            _ => Self::NULL,
        }
    }
}

/// The values of some rows. A null float is NaN.
pub(super) enum Batch {
    Integers(Vec<Integer>),
    Floats(Vec<f64>),
}

impl Batch {
    fn select_values(&self, indexes: &[u32]) -> Self {
        match self {
            Self::Integers(values) => {
                Self::Integers(indexes.iter().map(|&i| values[i as usize]).collect())
            }
            Self::Floats(values) => {
                Self::Floats(indexes.iter().map(|&i| values[i as usize]).collect())
            }
        }
    }

    /// Returns the order-preserving key of each value, which has `scalar_type`.
    pub(super) fn encode_keys(&self, scalar_type: ScalarType) -> Vec<Option<u64>> {
        let encode_integer = |integer: &Integer| match scalar_type {
            ScalarType::Uint => encode_word_key(&Value::Uint(integer.get_value()? as u64)),
            _ => encode_word_key(&Value::Int(integer.get_value()? as i64)),
        };
        let encode_float = |x: &f64| encode_word_key(&Value::Float(*x)).filter(|_| !x.is_nan());
        match self {
            Self::Integers(integers) => integers.iter().map(encode_integer).collect(),
            Self::Floats(floats) => floats.iter().map(encode_float).collect(),
        }
    }

    pub(super) fn into_floats(self) -> Vec<f64> {
        let convert = |integer: Integer| integer.get_value().map_or(f64::NAN, |value| value as f64);
        match self {
            Self::Integers(integers) => integers.into_iter().map(convert).collect(),
            Self::Floats(floats) => floats,
        }
    }
}

pub(super) enum NumberColumn {
    Integer(ValueColumn<Integer>),
    Float(ValueColumn<f64>),
}

impl NumberColumn {
    pub(super) fn count_elements(&self) -> usize {
        match self {
            Self::Integer(column) => column.count_elements(),
            Self::Float(column) => column.count_elements(),
        }
    }

    pub(super) fn gather_elements(&self, rows: &[u32]) -> Result<Vec<u32>> {
        match self {
            Self::Integer(column) => column.gather_elements(rows),
            Self::Float(column) => column.gather_elements(rows),
        }
    }
}

/// What an expression is evaluated on: some rows, or some distinct values of its only attribute.
enum Input<'a> {
    Rows(&'a [u32]),
    Elements(Range<usize>),
}

impl Input<'_> {
    fn count_values(&self) -> usize {
        match self {
            Self::Rows(rows) => rows.len(),
            Self::Elements(elements) => elements.len(),
        }
    }

    fn read_values<T: Number>(&self, column: &ValueColumn<T>) -> Result<Vec<T>> {
        match self {
            Self::Rows(rows) => column.get_values(rows),
            Self::Elements(elements) => Ok(column.list_values()?[elements.clone()].to_vec()),
        }
    }
}

/// The attributes of some expressions in one segment. Each is read and decoded once.
pub(super) struct NumberColumns<'a>(BTreeMap<&'a str, Arc<NumberColumn>>);

impl<'a> NumberColumns<'a> {
    /// Takes at most one round.
    pub(super) async fn read(
        context: Context<'a>,
        segment: &'a Segment,
        mut names: Vec<&'a str>,
    ) -> Result<Self> {
        names.sort_unstable();
        names.dedup();
        let columns = names.into_iter().map(|name| async move {
            let attribute = context.find_attribute(name)?;
            let field = attribute.open_value_field(segment, context.reader)?;
            let key_type = attribute.get_key_type(segment)?;
            let column = match attribute.get_scalar_type()? {
                ScalarType::Float => NumberColumn::Float(ValueColumn::read(field, key_type).await?),
                _ => NumberColumn::Integer(ValueColumn::read(field, key_type).await?),
            };
            Result::<_>::Ok((name, Arc::new(column)))
        });
        Ok(Self(try_join_all(columns).await?.into_iter().collect()))
    }

    /// Requires a bound `expression` whose attributes were read.
    pub(super) fn create_evaluator(
        &self,
        schema: &Schema,
        expression: &'a RowExpression,
    ) -> Result<Evaluator<'a>> {
        let operands = expression.get_operands().iter();
        Ok(Evaluator {
            expression,
            table: None,
            scalar_type: find_expression_type(schema, expression)?,
            operands: operands.map(|o| self.create_evaluator(schema, o)).collect::<Result<_>>()?,
            column: match expression {
                RowExpression::Attribute(name) => self.0.get(name.as_str()).cloned(),
                _ => None,
            },
        })
    }
}

/// An expression with its type and its columns.
pub(super) struct Evaluator<'a> {
    expression: &'a RowExpression,
    pub(super) scalar_type: ScalarType,
    operands: Vec<Self>,
    column: Option<Arc<NumberColumn>>,
    /// The value for each element of the only attribute.
    table: Option<Batch>,
}

impl Evaluator<'_> {
    /// Reports whether some values can make the evaluation fail.
    pub(super) fn is_fallible(&self) -> bool {
        self.table.is_none()
            && (matches!(self.expression, RowExpression::Binary(..) | RowExpression::Cast(..))
                || self.operands.iter().any(Self::is_fallible))
    }

    /// Returns the column of an expression of one attribute, if that has at most `count_max` elements.
    pub(super) fn find_small_column(&self, count_max: usize) -> Option<&NumberColumn> {
        let names = self.expression.list_attributes();
        let has_one_attribute = names.iter().all(|name| *name == names[0]);
        self.find_column()
            .filter(|column| has_one_attribute && column.count_elements() <= count_max)
    }

    /// For `DateTrunc` of an attribute with many values in each unit, returns the column, the results
    /// in ascending order, and the number of consecutive elements with each. It decodes few of them.
    pub(super) fn find_truncated_runs(&self) -> Result<Option<(&NumberColumn, Batch, Vec<u32>)>> {
        let RowExpression::DateTrunc(unit, _) = *self.expression else { return Ok(None) };
        let Some(column @ NumberColumn::Integer(times)) = self.operands[0].column.as_deref() else {
            return Ok(None);
        };
        let element_count = column.count_elements() as u32;
        let truncate =
            |element| times.find_value::<Integer>(element).map(|time| truncate_time(unit, time.0));
        if element_count <= RUN_LENGTH_MIN
            || (truncate(element_count - 1)? - truncate(1)?) / i128::from(get_unit_ms(unit))
                > (element_count / RUN_LENGTH_MIN).into()
        {
            return Ok(None);
        }
        let (mut results, mut lengths, mut start) = (vec![Integer::NULL], vec![1], 1);
        while start < element_count {
            let (result, mut end, mut upper_bound) = (truncate(start)?, start + 1, element_count);
            while end < upper_bound {
                let middle = end.midpoint(upper_bound);
                match truncate(middle)? == result {
                    true => end = middle + 1,
                    false => upper_bound = middle,
                }
            }
            results.push(Integer(result));
            lengths.push(end - std::mem::replace(&mut start, end));
        }
        Ok(Some((column, Batch::Integers(results), lengths)))
    }

    fn find_column(&self) -> Option<&NumberColumn> {
        self.column.as_deref().or_else(|| self.operands.iter().find_map(Self::find_column))
    }

    /// Calls `visit` with the value for each element of `column`, the only attribute. Returns false if
    /// one is invalid, which may be of a row that the query excludes.
    pub(super) fn visit_elements(
        &self,
        reader: &Reader,
        column: &NumberColumn,
        mut visit: impl FnMut(Batch),
    ) -> Result<bool> {
        for start in (0..column.count_elements()).step_by(BATCH_ROW_COUNT) {
            reader.check_cancellation()?;
            let elements = start..column.count_elements().min(start + BATCH_ROW_COUNT);
            match self.evaluate_batch(&Input::Elements(elements)) {
                Err(IndexError::InvalidRequest(_)) => return Ok(false),
                batch => visit(batch?),
            }
        }
        Ok(true)
    }

    /// Computes each distinct value once, if `row_count` rows repeat the values of the only attribute.
    pub(super) fn tabulate_values(&mut self, reader: &Reader, row_count: usize) -> Result<()> {
        let column = self.find_small_column(row_count / 2).filter(|_| !self.operands.is_empty());
        let Some(column) = column else { return Ok(()) };
        let (mut integers, mut floats) = (Vec::new(), Vec::new());
        let is_valid = self.visit_elements(reader, column, |batch| match batch {
            Batch::Integers(values) => integers.extend(values),
            Batch::Floats(values) => floats.extend(values),
        })?;
        let table =
            if floats.is_empty() { Batch::Integers(integers) } else { Batch::Floats(floats) };
        self.table = is_valid.then_some(table);
        Ok(())
    }

    /// Calls `visit` with the values of `rows`, in their order.
    pub(super) fn for_each_batch(
        &self,
        reader: &Reader,
        rows: &[u32],
        mut visit: impl FnMut(Batch),
    ) -> Result<()> {
        rows.chunks(BATCH_ROW_COUNT).try_for_each(|rows| {
            reader.check_cancellation()?;
            visit(match self.table.as_ref().zip(self.find_column()) {
                Some((table, column)) => table.select_values(&column.gather_elements(rows)?),
                None => self.evaluate_batch(&Input::Rows(rows))?,
            });
            Ok(())
        })
    }

    fn evaluate_batch(&self, input: &Input<'_>) -> Result<Batch> {
        let evaluate_operand = |index: usize| self.operands[index].evaluate_batch(input);
        match (self.expression, self.column.as_deref()) {
            (_, Some(NumberColumn::Integer(column))) => {
                input.read_values(column).map(Batch::Integers)
            }
            (_, Some(NumberColumn::Float(column))) => input.read_values(column).map(Batch::Floats),
            (RowExpression::Attribute(_), None) => unreachable!("its column was read"),
            (RowExpression::Literal(Value::Float(value)), _) => {
                Ok(Batch::Floats(vec![*value; input.count_values()]))
            }
            (RowExpression::Literal(value), _) => {
                Ok(Batch::Integers(vec![Integer::from_value(value); input.count_values()]))
            }
            (RowExpression::DateTrunc(unit, _), _) => {
                self.map_integers(evaluate_operand(0)?, |time| Some(truncate_time(*unit, time)))
            }
            (RowExpression::DatePart(unit, _), _) => {
                self.map_integers(evaluate_operand(0)?, |time| extract_date_part(*unit, time))
            }
            (RowExpression::Cast(ScalarType::Float, _), _) => {
                Ok(Batch::Floats(evaluate_operand(0)?.into_floats()))
            }
            (RowExpression::Cast(..), _) => self.map_integers(evaluate_operand(0)?, Some),
            (RowExpression::Binary(operator, _), _) => {
                self.combine_batches(*operator, evaluate_operand(0)?, evaluate_operand(1)?)
            }
        }
    }

    /// Applies `compute` to each integer or rounded float of `batch`.
    fn map_integers(&self, batch: Batch, compute: impl Fn(i128) -> Option<i128>) -> Result<Batch> {
        let round =
            |x: f64| if x.is_nan() { Integer::NULL } else { Integer(x.max(-1e30).round() as i128) };
        let mut integers = match batch {
            Batch::Integers(integers) => integers,
            Batch::Floats(floats) => floats.into_iter().map(round).collect(),
        };
        for integer in integers.iter_mut().filter(|integer| **integer != Integer::NULL) {
            let result = compute(integer.0).filter(|&result| self.is_in_range(result));
            integer.0 = result.ok_or_else(|| self.create_range_error("a converted value"))?;
        }
        Ok(Batch::Integers(integers))
    }

    fn combine_batches(
        &self,
        operator: BinaryOperator,
        left: Batch,
        right: Batch,
    ) -> Result<Batch> {
        let reject = |is_zero_divisor: bool| match operator {
            BinaryOperator::Div if is_zero_divisor => IndexError::InvalidRequest(
                "Div: a divisor is 0; exclude its rows by a filter".into(),
            ),
            _ => self.create_range_error(format_args!("a result of {operator:?}")),
        };
        match (left, right) {
            (Batch::Integers(mut left), Batch::Integers(right)) => {
                for (left, right) in left.iter_mut().zip(right) {
                    let Some((a, b)) = left.get_value().zip(right.get_value()) else {
                        *left = Integer::NULL;
                        continue;
                    };
                    let result = combine_integers(operator, a, b).filter(|&r| self.is_in_range(r));
                    left.0 = result.ok_or_else(|| reject(b == 0))?;
                }
                Ok(Batch::Integers(left))
            }
            (left, right) => {
                let mut left = left.into_floats();
                for (a, b) in left.iter_mut().zip(right.into_floats()) {
                    *a = match combine_floats(operator, *a, b) {
                        _ if a.is_nan() || b.is_nan() => f64::NAN,
                        result if result.is_finite() => result,
                        _ => return Err(reject(b == 0.0)),
                    };
                }
                Ok(Batch::Floats(left))
            }
        }
    }

    fn is_in_range(&self, value: i128) -> bool {
        match self.scalar_type {
            ScalarType::Uint => u64::try_from(value).is_ok(),
            _ => i64::try_from(value).is_ok(),
        }
    }

    fn create_range_error(&self, subject: impl Display) -> IndexError {
        IndexError::InvalidRequest(format!(
            "{subject} is outside the range of {}",
            self.scalar_type
        ))
    }
}

fn combine_integers(operator: BinaryOperator, a: i128, b: i128) -> Option<i128> {
    match operator {
        BinaryOperator::Add => Some(a + b),
        BinaryOperator::Sub => Some(a - b),
        BinaryOperator::Mul => a.checked_mul(b),
        BinaryOperator::Div => a.checked_div(b),
        BinaryOperator::Least => Some(a.min(b)),
        BinaryOperator::Greatest => Some(a.max(b)),
    }
}

fn combine_floats(operator: BinaryOperator, a: f64, b: f64) -> f64 {
    match operator {
        BinaryOperator::Add => a + b,
        BinaryOperator::Sub => a - b,
        BinaryOperator::Mul => a * b,
        BinaryOperator::Div => a / b,
        BinaryOperator::Least => a.min(b),
        BinaryOperator::Greatest => a.max(b),
    }
}

fn get_unit_ms(unit: DateUnit) -> i64 {
    match unit {
        DateUnit::Second => 1000,
        DateUnit::Minute => 60_000,
        DateUnit::Hour => 3_600_000,
        DateUnit::Day => 86_400_000,
    }
}

fn truncate_time(unit: DateUnit, time_ms: i128) -> i128 {
    time_ms - i128::from((time_ms as i64).rem_euclid(get_unit_ms(unit)))
}

fn extract_date_part(unit: DateUnit, time_ms: i128) -> Option<i128> {
    let period = match unit {
        DateUnit::Second | DateUnit::Minute => 60,
        DateUnit::Hour => 24,
        DateUnit::Day => {
            return Some(DateTime::from_timestamp_millis(time_ms as i64)?.day().into());
        }
    };
    Some((time_ms as i64).div_euclid(get_unit_ms(unit)).rem_euclid(period).into())
}
