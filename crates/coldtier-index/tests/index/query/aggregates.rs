//! Aggregates of random expressions, compared with an evaluation of one document at a time.

use chrono::{DateTime, Datelike, Timelike};
use coldtier_index::model::*;
use coldtier_index::query::QueryResult;
use rand::prelude::*;

use super::fixture::{Namespace, create_document, create_schema};
use super::generator::Generator;
use super::reference::{Reference, compare_lists, compare_values};
use super::units::{generate_partition, run_partitioned};

const UNITS: [DateUnit; 4] = [DateUnit::Second, DateUnit::Minute, DateUnit::Hour, DateUnit::Day];
const NUMBER_TYPES: [ScalarType; 3] = [ScalarType::Int, ScalarType::Uint, ScalarType::Float];

fn generate_expression(random: &mut StdRng, scalar_type: ScalarType, depth: u32) -> RowExpression {
    use BinaryOperator::*;
    use ScalarType::{Datetime, Float, Int, Uint};
    let (unit, choice) = (*UNITS.choose(random).unwrap(), random.random_range(0..5));
    let operator = *[Add, Sub, Mul, Div, Least, Greatest].choose(random).unwrap();
    let source_type = *NUMBER_TYPES.choose(random).unwrap();
    let literal = RowExpression::Literal(Value::Int(random.random_range(1..4)));
    let mut generate = |scalar_type| generate_expression(random, scalar_type, depth - 1);
    let combine = |operator, left, right| RowExpression::Binary(operator, Box::new([left, right]));
    match (if depth == 0 { 9 } else { choice }, scalar_type) {
        (0, Datetime) => RowExpression::DateTrunc(unit, generate(Datetime).into()),
        (1, Datetime) => combine(Least, generate(Datetime), generate(Datetime)),
        (_, Datetime) => "modified".into(),
        (0, Uint) => RowExpression::DatePart(unit, generate(Datetime).into()),
        (0, Int) => combine(Sub, generate(Datetime), generate(Datetime)),
        (1, _) => RowExpression::Cast(scalar_type, generate(source_type).into()),
        (2, _) => combine(operator, generate(scalar_type), generate(scalar_type)),
        (3, _) => combine(operator, generate(scalar_type), literal),
        (4, _) => combine(operator, literal, generate(scalar_type)),
        (_, Int) => "size".into(),
        (_, Float) => "weight".into(),
        _ => "id".into(),
    }
}

fn generate_number(random: &mut StdRng) -> RowExpression {
    let (scalar_type, depth) = (*NUMBER_TYPES.choose(random).unwrap(), random.random_range(0..3));
    generate_expression(random, scalar_type, depth)
}

fn generate_scalar(random: &mut StdRng) -> RowExpression {
    match random.random_range(0..5) {
        0 => "path".into(),
        1 => "public".into(),
        2 => generate_expression(random, ScalarType::Datetime, 2),
        _ => generate_number(random),
    }
}

fn generate_query(generator: &mut Generator) -> AggregateQuery {
    let filter = generator.random.random_bool(0.5).then(|| generator.generate_filter(1));
    let random = &mut generator.random;
    let aggregates = Vec::from_iter((0..random.random_range(1..4)).map(|index| {
        let aggregate = match random.random_range(0..7) {
            0 => Aggregate::Sum(generate_number(random)),
            1 => Aggregate::Average(generate_number(random)),
            2 => Aggregate::Min(generate_scalar(random)),
            3 => Aggregate::Max(generate_scalar(random)),
            4 => Aggregate::Distinct(generate_scalar(random)),
            5 => Aggregate::CountDistinct(generate_scalar(random)),
            _ => Aggregate::Percentile(
                generate_number(random),
                random.random_range(0..=4) as f64 / 4.0,
            ),
        };
        (format!("aggregate{index}"), aggregate)
    }));
    let group_by = Vec::from_iter((0..random.random_range(0..3)).map(|index| GroupKey {
        label: format!("key{index}"),
        expression: generate_scalar(random),
        for_each_unique: false,
    }));
    AggregateQuery { aggregates, filter, group_by, limit: *[3, 1000].choose(random).unwrap() }
}

fn convert_to_float(value: &Value) -> Option<f64> {
    match *value {
        Value::Int(value) => Some(value as f64),
        Value::Uint(value) => Some(value as f64),
        Value::Float(value) => Some(value),
        _ => None,
    }
}

/// Returns `None` for an error.
fn evaluate_expression(
    reference: &Reference,
    row: &Document,
    expression: &RowExpression,
) -> Option<Value> {
    use BinaryOperator::*;
    use Value::{Datetime, Float, Int, Null, Uint};
    let evaluate = |operand| evaluate_expression(reference, row, operand);
    macro_rules! combine_integers {
        ($operator:expr, $a:expr, $b:expr) => {
            match $operator {
                Add => $a.checked_add($b)?,
                Sub => $a.checked_sub($b)?,
                Mul => $a.checked_mul($b)?,
                Div => $a.checked_div($b)?,
                Least => $a.min($b),
                Greatest => $a.max($b),
            }
        };
    }
    Some(match expression {
        RowExpression::Attribute(name) => reference.get_value(row, name),
        RowExpression::Literal(value) => value.clone(),
        RowExpression::DateTrunc(unit, operand) | RowExpression::DatePart(unit, operand) => {
            let Datetime(time_ms) = evaluate(operand)? else { return Some(Null) };
            let time = DateTime::from_timestamp_millis(time_ms).unwrap();
            let (mut parts, index) =
                ([time.second(), time.minute(), time.hour(), time.day()], *unit as usize);
            if let RowExpression::DatePart(..) = expression {
                return Some(Uint(parts[index].into()));
            }
            parts[..index].fill(0);
            let start = time.date_naive().and_hms_opt(parts[2], parts[1], parts[0]).unwrap();
            Datetime(start.and_utc().timestamp_millis())
        }
        RowExpression::Cast(target, operand) => {
            match (convert_to_float(&evaluate(operand)?), target) {
                (None, _) => Null,
                (Some(value), ScalarType::Int) => Int(value.round() as i64),
                (Some(value), ScalarType::Uint) => Uint((value.round() as i64).try_into().ok()?),
                (Some(value), _) => Float(value),
            }
        }
        RowExpression::Binary(operator, operands) => {
            match (evaluate(&operands[0])?, evaluate(&operands[1])?) {
                (Null, _) | (_, Null) => Null,
                (Datetime(a), Datetime(b)) if *operator == Sub => Int(a - b),
                (Datetime(a), Datetime(b)) => Datetime(a.min(b)),
                (Int(a), Int(b)) => Int(combine_integers!(operator, a, b)),
                (a @ (Int(_) | Uint(_)), b @ (Int(_) | Uint(_))) => {
                    let (a, b) = (convert_to_float(&a)? as u64, convert_to_float(&b)? as u64);
                    Uint(combine_integers!(operator, a, b))
                }
                (a, b) => {
                    let (a, b) = (convert_to_float(&a)?, convert_to_float(&b)?);
                    let result =
                        [a + b, a - b, a * b, a / b, a.min(b), a.max(b)][*operator as usize];
                    Float(Some(result).filter(|result| result.is_finite())?)
                }
            }
        }
    })
}

/// Returns the value of `aggregate` for the non-null `values`, and its relative tolerance.
fn compute_aggregate(aggregate: &Aggregate, mut values: Vec<Value>) -> Option<(Value, f64)> {
    values.sort_by(compare_values);
    let sum: f64 = values.iter().filter_map(convert_to_float).sum();
    let count = values.len() as f64;
    if matches!(aggregate, Aggregate::Distinct(_) | Aggregate::CountDistinct(_)) {
        values.dedup();
    }
    Some(match aggregate {
        Aggregate::Sum(_) => (Value::Float(sum), 1e-9),
        Aggregate::Average(_) => (values.first().map(|_| Value::Float(sum / count))?, 1e-9),
        Aggregate::Min(_) => (values.first()?.clone(), 0.0),
        Aggregate::Max(_) => (values.last()?.clone(), 0.0),
        Aggregate::Percentile(_, quantile) => {
            let value = values.get(((quantile * count).ceil() as usize).saturating_sub(1))?;
            let (rounded, is_exact) = (convert_to_float(value)?, quantile.fract() == 0.0);
            match is_exact && rounded.abs() >= (1_u64 << 53) as f64 {
                true => (value.clone(), 0.0),
                false => (Value::Float(rounded), if is_exact { 0.0 } else { 0.010001 }),
            }
        }
        Aggregate::Distinct(_) => (Value::Array(values), 0.0),
        Aggregate::Count | Aggregate::CountDistinct(_) => (Value::Uint(values.len() as u64), 0.0),
    })
}

type ExpectedGroup = Vec<(String, (Value, f64))>;

/// Returns `None` if an expression fails in some matching row.
fn compute_groups(reference: &Reference, query: &AggregateQuery) -> Option<Vec<ExpectedGroup>> {
    let mut rows = Vec::new();
    for row in reference.list_matches(&query.filter) {
        let evaluate = |e| evaluate_expression(reference, &reference.documents[row], e);
        let keys = query.group_by.iter().map(|key| evaluate(&key.expression));
        let inputs = query.aggregates.iter().map(|(_, a)| evaluate(a.get_expression().unwrap()));
        rows.push((keys.collect::<Option<Vec<_>>>()?, inputs.collect::<Option<Vec<_>>>()?));
    }
    rows.sort_by(|a, b| compare_lists(&a.0, &b.0));
    let groups = match query.group_by.is_empty() {
        true => vec![&rows[..]],
        false => rows.chunk_by(|a, b| a.0 == b.0).take(query.limit).collect(),
    };
    let describe_group = |rows: &[(Vec<Value>, Vec<Value>)]| {
        let keys = query.group_by.iter().enumerate();
        let keys = keys.map(|(index, key)| (key.label.clone(), (rows[0].0[index].clone(), 0.0)));
        let aggregates = query.aggregates.iter().enumerate().filter_map(|(index, (label, a))| {
            let values = rows.iter().map(|row| row.1[index].clone()).filter(|v| *v != Value::Null);
            Some((label.clone(), compute_aggregate(a, values.collect())?))
        });
        keys.chain(aggregates).collect()
    };
    Some(groups.into_iter().map(describe_group).collect())
}

fn is_group_equal(actual: &NamedValues, expected: &ExpectedGroup) -> bool {
    actual.len() == expected.len()
        && actual.iter().zip(expected).all(
            |((label, value), (expected_label, (expected, tolerance)))| {
                let numbers = convert_to_float(value).zip(convert_to_float(expected));
                let is_near = |(a, b): (f64, f64)| (a - b).abs() <= tolerance * (b.abs() + 1e-3);
                label == expected_label
                    && (value == expected || *tolerance > 0.0 && numbers.is_some_and(is_near))
            },
        )
}

#[test]
fn aggregates_equal_a_linear_scan_in_every_layout_and_partition() {
    let (mut success_count, mut error_count) = (0, 0);
    for seed in 0..30 {
        let mut generator = Generator::new(seed, create_schema(ScalarType::Uint), 30, 4);
        let documents = Vec::from_iter((0..[0, 20, 400][seed as usize % 3]).map(|number| {
            let mut document = generator.generate_document(number);
            if number % 3 == 0 {
                let time = Value::Datetime(generator.random.random_range(-1 << 32..1 << 32));
                document.set_value(generator.schema.attributes["modified"].id, time);
            }
            document
        }));
        let namespace = generator.generate_layout(&documents);
        let reference = Reference { schema: &namespace.snapshot.schema, documents: &documents };
        for _ in 0..100 {
            let query = generate_query(&mut generator);
            let request =
                QueryRequest { queries: vec![Query::Aggregate(query.clone())], fusion: None };
            let result = namespace.run_request(&request).0;
            let Some(expected) = compute_groups(&reference, &query) else {
                assert!(
                    matches!(result, Err(IndexError::InvalidRequest(_))),
                    "{query:?}: {result:?}"
                );
                error_count += 1;
                continue;
            };
            let results = result.unwrap_or_else(|error| panic!("{query:?}: {error}"));
            let groups = match &results[0] {
                QueryResult::Aggregates(values) => std::slice::from_ref(values),
                QueryResult::Groups(groups) => groups,
                QueryResult::Rows(_) => panic!("expected aggregates"),
            };
            assert_eq!(groups.len(), expected.len(), "{query:?}");
            for (actual, expected) in groups.iter().zip(&expected) {
                assert!(is_group_equal(actual, expected), "{query:?}: {actual:?} {expected:?}");
            }
            let partition = generate_partition(&mut generator.random, &namespace);
            assert_eq!(run_partitioned(&namespace, &request, &partition).0, results, "{query:?}");
            success_count += 1;
        }
    }
    assert!(success_count > 2000 && error_count > 100, "{success_count} and {error_count}");
}

#[test]
fn all_aggregates_share_one_round() {
    let schema = create_schema(ScalarType::Uint);
    let documents = Vec::from_iter((0..50_000).map(|number| {
        let path = Value::String(format!("src/{number}.rs"));
        create_document(
            &schema,
            Id::Uint(number),
            vec![("path", path), ("size", Value::Int(number as i64))],
        )
    }));
    let mut namespace = Namespace::new(schema);
    namespace.add_segment(&documents, &[], false);
    let operands = ["size".into(), RowExpression::Literal(Value::Int(25_000))];
    let expression = RowExpression::Binary(BinaryOperator::Div, Box::new(operands));
    let query = AggregateQuery {
        aggregates: vec![
            ("last".into(), Aggregate::Max("path".into())),
            ("paths".into(), Aggregate::CountDistinct("path".into())),
            ("mean".into(), Aggregate::Average("id".into())),
        ],
        filter: None,
        group_by: vec![GroupKey { label: "half".into(), expression, for_each_unique: false }],
        limit: 1,
    };
    let (results, rounds) = namespace
        .run_request(&QueryRequest { queries: vec![Query::Aggregate(query)], fusion: None });
    let expected = vec![
        ("half".into(), Value::Int(0)),
        ("last".into(), Value::String("src/9999.rs".into())),
        ("paths".into(), Value::Uint(25_000)),
        ("mean".into(), Value::Float(12_499.5)),
    ];
    assert_eq!((results, rounds.len()), (Ok(vec![QueryResult::Groups(vec![expected])]), 1));
}

#[test]
fn truncation_of_many_distinct_times_equals_a_linear_scan() {
    let (schema, random) = (create_schema(ScalarType::Uint), &mut StdRng::seed_from_u64(0));
    let documents = Vec::from_iter((0..20_000).map(|number| {
        let time_ms = random.random_range(-40_000_000..40_000_000);
        let time = [Value::Null, Value::Datetime(time_ms / 3_600_000 * 3_600_000)]
            .get(number % 50)
            .cloned();
        create_document(
            &schema,
            Id::Uint(number as u64),
            vec![("modified", time.unwrap_or(Value::Datetime(time_ms)))],
        )
    }));
    let mut namespace = Namespace::new(schema);
    namespace.add_segment(&documents[100..], &documents[..100], false);
    let reference = Reference { schema: &namespace.snapshot.schema, documents: &documents[100..] };
    for unit in UNITS {
        let expression = RowExpression::DateTrunc(unit, Box::new("modified".into()));
        let query = AggregateQuery {
            aggregates: vec![("ids".into(), Aggregate::CountDistinct("id".into()))],
            filter: None,
            group_by: vec![GroupKey { label: "time".into(), expression, for_each_unique: false }],
            limit: 2000,
        };
        let expected = compute_groups(&reference, &query).unwrap().into_iter();
        let expected = expected
            .map(|group| group.into_iter().map(|(label, (value, _))| (label, value)).collect());
        let request = QueryRequest { queries: vec![Query::Aggregate(query)], fusion: None };
        assert_eq!(
            namespace.run_request(&request).0,
            Ok(vec![QueryResult::Groups(expected.collect())])
        );
    }
}
