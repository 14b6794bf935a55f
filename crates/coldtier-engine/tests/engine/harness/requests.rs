//! Generates documents, and translates the oracle's requests to the engine's.

use std::ops::Range;

use coldtier_bench::model as oracle;
use coldtier_index::model::*;
use coldtier_index::query::ResultRow;
use half::f16;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

pub(crate) const DIMENSION_COUNT: usize = 16;

pub(crate) fn generate_text(generator: &mut StdRng) -> String {
    let word_count = generator.random_range(1..12);
    let words =
        (0..word_count).map(|_| format!("w{}", generator.random_range(1..40u32).pow(2) / 30));
    words.collect::<Vec<_>>().join(" ")
}

pub(crate) fn generate_path(generator: &mut StdRng) -> String {
    format!("src/d{}/f{}.rs", generator.random_range(0..4), generator.random_range(0..10))
}

pub(crate) fn generate_vector(generator: &mut StdRng) -> Vec<f32> {
    (0..DIMENSION_COUNT).map(|_| generator.random_range(-1.0..1.0)).collect()
}

pub(crate) fn generate_document(id: u64, generator: &mut StdRng) -> oracle::Document {
    oracle::Document {
        id,
        path: generate_path(generator),
        language: ["rs", "py"][generator.random_range(0..2)].into(),
        start_line: generator.random_range(1..100),
        text: generate_text(generator),
        vector: generate_vector(generator).into_iter().map(f16::from_f32).collect(),
    }
}

/// Upserts the documents with `ids`.
pub(crate) fn create_upsert(ids: Range<u64>) -> WriteRequest {
    let generator = &mut StdRng::seed_from_u64(ids.start);
    let upserts = ids.map(|id| generate_document(id, generator)).collect();
    convert_write(&oracle::Write { upserts, ..Default::default() })
}

pub(crate) fn create_delete(ids: Range<u64>) -> WriteRequest {
    WriteRequest { deletes: ids.map(Value::Uint).collect(), ..Default::default() }
}

pub(crate) fn create_row(id: u64, attribute: &str, value: Value) -> UntypedRow {
    UntypedRow { id: Value::Uint(id), attributes: vec![(attribute.into(), value)] }
}

pub(crate) fn convert_write(write: &oracle::Write) -> WriteRequest {
    let vector = AttributeChange {
        declared_type: Some(DeclaredType::Vector(DIMENSION_COUNT as u32, ElementType::F16)),
        ann: Some(true),
        ..Default::default()
    };
    let text = AttributeChange {
        declared_type: Some(DeclaredType::Scalar(ScalarType::String)),
        full_text: Some(Some(FullTextChange {
            tokenizer: Some("code".into()),
            ..Default::default()
        })),
        ..Default::default()
    };
    let convert_document = |document: &oracle::Document| UntypedRow {
        id: Value::Uint(document.id),
        attributes: vec![
            ("path".into(), Value::String(document.path.clone())),
            ("language".into(), Value::String(document.language.clone())),
            ("start_line".into(), Value::Int(document.start_line.into())),
            ("text".into(), Value::String(document.text.clone())),
            (
                "vector".into(),
                Value::Array(document.vector.iter().map(|&e| Value::Float(e.into())).collect()),
            ),
        ],
    };
    WriteRequest {
        schema: [("vector".into(), vector), ("text".into(), text)].into(),
        distance_metric: Some(DistanceMetric::CosineDistance),
        upserts: write.upserts.iter().map(convert_document).collect(),
        deletes: write.deleted_ids.iter().copied().map(Value::Uint).collect(),
        delete_by_filter: write.delete_filter.as_ref().map(convert_filter),
        ..Default::default()
    }
}

pub(crate) fn convert_filter(filter: &oracle::Filter) -> Filter {
    let (attribute, predicate) = match filter {
        oracle::Filter::And(filters) => {
            return Filter::And(filters.iter().map(convert_filter).collect());
        }
        oracle::Filter::Or(filters) => {
            return Filter::Or(filters.iter().map(convert_filter).collect());
        }
        oracle::Filter::Not(filter) => return Filter::Not(Box::new(convert_filter(filter))),
        oracle::Filter::PathIn(paths) => {
            ("path", Predicate::In(paths.iter().cloned().map(Value::String).collect()))
        }
        oracle::Filter::InDirectory(directory) => (
            "path",
            Predicate::Glob { pattern: format!("{directory}/**"), case_insensitive: false },
        ),
        oracle::Filter::PathEndsWith(suffix) => {
            ("path", Predicate::Glob { pattern: format!("**/*{suffix}"), case_insensitive: false })
        }
        oracle::Filter::StartLineAtLeast(line) => {
            ("start_line", Predicate::Compare(Comparison::Gte, Value::Int((*line).into())))
        }
        oracle::Filter::LanguageEquals(language) => {
            ("language", Predicate::Compare(Comparison::Eq, Value::String(language.clone())))
        }
        oracle::Filter::IdAtLeast(id) => {
            ("id", Predicate::Compare(Comparison::Gte, Value::Uint(*id)))
        }
    };
    Filter::Attribute(attribute.into(), predicate)
}

pub(crate) fn create_query(
    ranking: Ranking,
    filter: Option<Filter>,
    attributes: &[&str],
) -> RowQuery {
    RowQuery {
        ranking,
        filter,
        limit: 10_000,
        offset: 0,
        limit_per_key: None,
        projection: Projection::Include(attributes.iter().map(|&name| name.into()).collect()),
        computed_attributes: Vec::new(),
    }
}

pub(crate) fn create_id_ranking() -> Ranking {
    Ranking::Attributes(vec![SortKey { attribute: "id".into(), descending: false }])
}

/// Vector queries become exhaustive, so that their rows must equal the oracle's.
pub(crate) fn convert_query(query: &oracle::Query) -> RowQuery {
    let ranking = match &query.ranking {
        oracle::Ranking::Id => create_id_ranking(),
        oracle::Ranking::Vector(vector) | oracle::Ranking::Hybrid { vector, .. } => {
            Ranking::ExactNearest(VectorQuery::new("vector".into(), vector.clone()))
        }
        oracle::Ranking::Keyword(text) => {
            let text = TextQuery { input: TextInput::Text(text.clone()), last_as_prefix: false };
            Ranking::Score(Score::Bm25("text".into(), text))
        }
    };
    let filter = query.filter.as_ref().map_or(Filter::And(Vec::new()), convert_filter);
    RowQuery { limit: query.top_k, ..create_query(ranking, Some(filter), &["path", "text"]) }
}

pub(crate) fn convert_row(row: ResultRow) -> oracle::ResultRow {
    let get_string = |name: &str| match row.attributes.iter().find(|(key, _)| key == name) {
        Some((_, Value::String(value))) => Some(value.clone()),
        _ => None,
    };
    let Id::Uint(id) = row.id else { panic!("id {:?} is not an integer", row.id) };
    oracle::ResultRow {
        id,
        score: row.score.unwrap_or(0.0),
        path: get_string("path"),
        text: get_string("text"),
    }
}

pub(crate) fn create_all_rows_filter() -> Filter {
    let is_missing = Predicate::Compare(Comparison::Eq, Value::Null);
    Filter::Not(Box::new(Filter::Attribute(ID_ATTRIBUTE.into(), is_missing)))
}
