//! Seeded random documents, segment layouts and queries. Value domains are small, so ties, missing
//! values and empty results are frequent.

use std::ops::RangeInclusive;

use coldtier_index::model::*;
use rand::prelude::*;

use super::fixture::{DIMENSION_COUNT, Namespace, create_document, create_filter};

const SCALARS: [&str; 6] = ["id", "path", "size", "weight", "public", "modified"];
const COMPARISONS: [Comparison; 5] =
    [Comparison::Eq, Comparison::Lt, Comparison::Lte, Comparison::Gt, Comparison::Gte];
const GLOBS: &str = r"src/** src* * **/*.rs SRC/** docs/?.md src/a/1.rs {src,docs}/*1* src/**/2.*
    [a-d]* src/\a/* é* **.md src/**/*.rs src**/*.rs **/1.rs src/**/1.rs a*a src/*/1.md **/*";

pub(super) struct Generator {
    pub(super) random: StdRng,
    pub(super) schema: Schema,
    /// The number of distinct words, whose frequencies follow Zipf's law.
    vocabulary_size: u32,
    max_word_count: usize,
}

impl Generator {
    pub(super) fn new(
        seed: u64,
        schema: Schema,
        vocabulary_size: u32,
        max_word_count: usize,
    ) -> Self {
        Self { random: StdRng::seed_from_u64(seed), schema, vocabulary_size, max_word_count }
    }

    fn choose_item<T: Clone>(&mut self, items: &[T]) -> T {
        items.choose(&mut self.random).unwrap().clone()
    }

    fn generate_list<T>(
        &mut self,
        lengths: RangeInclusive<usize>,
        mut generate: impl FnMut(&mut Self) -> T,
    ) -> Vec<T> {
        (0..self.random.random_range(lengths)).map(|_| generate(self)).collect()
    }

    fn create_id(&self, number: u64) -> Id {
        match self.schema.id_type {
            Some(ScalarType::String) => Id::String(format!("doc-{number}")),
            Some(ScalarType::Uuid) => Id::Uuid(number.into()),
            _ => Id::Uint(number),
        }
    }

    pub(super) fn generate_text(&mut self, word_counts: RangeInclusive<usize>) -> String {
        let words = self.generate_list(word_counts, |generator| {
            let rank = f64::from(generator.vocabulary_size).powf(generator.random.random()) as u32;
            if rank % 7 == 6 { format!("w{rank}_w1") } else { format!("w{rank}") }
        });
        words.join(" ")
    }

    pub(super) fn generate_vector(&mut self) -> Vec<f32> {
        // Small integers make distances exact in every summation order.
        (0..DIMENSION_COUNT).map(|_| self.random.random_range(-2..=2) as f32).collect()
    }

    pub(super) fn generate_vector_query(&mut self) -> VectorQuery {
        VectorQuery::new("vector".into(), self.generate_vector())
    }

    /// Returns a value of a scalar attribute, or an element of an array attribute.
    fn generate_scalar(&mut self, attribute: &str) -> Value {
        let number = self.random.random_range(-6..6_i64);
        match attribute {
            "id" => {
                let number = self.random.random_range(0..300);
                self.create_id(number).into()
            }
            "path" => {
                let directory = self.choose_item(&["src/a", "src/b", "src", "docs", "Src", "é\n"]);
                let extension = self.choose_item(&["rs", "md"]);
                Value::String(format!("{directory}/{}.{extension}", number.abs()))
            }
            "size" => match self.schema.attributes["size"].value_type.get_scalar_type() {
                Some(ScalarType::Uint) => Value::Uint(number.unsigned_abs()),
                Some(ScalarType::Float) => Value::Float(number as f64 / 2.0),
                _ => Value::Int(number),
            },
            "weight" => Value::Float(number as f64 / 4.0),
            "public" => Value::Bool(number < 0),
            "modified" => Value::Datetime(number * 1000),
            "tags" => Value::String(self.choose_item(&["", "a", "ab", "b", "src"]).into()),
            "text" => Value::String(self.generate_text(0..=self.max_word_count)),
            _ => Value::String(self.generate_text(0..=4)),
        }
    }

    pub(super) fn generate_document(&mut self, number: u64) -> Document {
        let mut values = vec![("vector", Value::Vector(Vector::F32(self.generate_vector())))];
        for name in ["path", "size", "weight", "public", "modified", "text", "tags", "titles"] {
            let value = match name {
                _ if self.random.random_bool(0.15) => continue,
                "tags" | "titles" => {
                    Value::Array(self.generate_list(0..=3, |g| g.generate_scalar(name)))
                }
                _ => self.generate_scalar(name),
            };
            values.push((name, value));
        }
        create_document(&self.schema, self.create_id(number), values)
    }

    /// Distributes `documents` over segments, each with deleted versions of other ids.
    pub(super) fn generate_layout(&mut self, documents: &[Document]) -> Namespace {
        let mut namespace = Namespace::new(self.schema.clone());
        let mut remaining = documents.to_vec();
        remaining.shuffle(&mut self.random);
        while !remaining.is_empty() {
            let live = remaining.split_off(self.random.random_range(0..=remaining.len()) * 2 / 3);
            let numbers = 0..self.choose_item(&[0, 3, 150]);
            let mut deleted: Vec<_> = numbers.map(|n| self.generate_document(n)).collect();
            deleted.retain(|document| live.iter().all(|other| other.id != document.id));
            namespace.add_segment(&live, &deleted, self.random.random());
        }
        namespace
    }

    fn generate_operand(&mut self, attribute: &str) -> Value {
        if self.random.random_bool(0.15) { Value::Null } else { self.generate_scalar(attribute) }
    }

    fn generate_text_query(&mut self, max_word_count: usize) -> (String, TextQuery) {
        let text = self.generate_text(0..=max_word_count);
        let input = match self.random.random_bool(0.8) {
            true => TextInput::Text(text),
            false => TextInput::Tokens(text.split(' ').map(String::from).collect()),
        };
        let query = TextQuery { input, last_as_prefix: self.random.random_bool(0.2) };
        (self.choose_item(&["text", "titles"]).into(), query)
    }

    pub(super) fn generate_filter(&mut self, depth: u32) -> Filter {
        let generate_operand = |generator: &mut Self| generator.generate_filter(depth - 1);
        match self.random.random_range(0..5) {
            0 if depth > 0 => Filter::And(self.generate_list(0..=3, generate_operand)),
            1 if depth > 0 => Filter::Or(self.generate_list(0..=3, generate_operand)),
            2 if depth > 0 => Filter::Not(Box::new(generate_operand(self))),
            _ => self.generate_attribute_filter(),
        }
    }

    fn generate_attribute_filter(&mut self) -> Filter {
        let (scalar, comparison) = (self.choose_item(&SCALARS), self.choose_item(&COMPARISONS));
        let (text_attribute, query) = self.generate_text_query(3);
        let (attribute, predicate) = match self.random.random_range(0..12) {
            0..3 => (scalar, Predicate::Compare(comparison, self.generate_operand(scalar))),
            3..5 => {
                let attribute = self.choose_item(&[scalar, "tags"]);
                let operands = self.generate_list(0..=4, |g| g.generate_operand(attribute));
                (attribute, Predicate::In(operands))
            }
            5 => ("tags", Predicate::AnyCompare(comparison, self.generate_scalar("tags"))),
            6 => {
                let pattern = GLOBS.split_whitespace().choose(&mut self.random).unwrap();
                let case_insensitive = self.random.random_bool(0.3);
                let predicate = Predicate::Glob { pattern: pattern.into(), case_insensitive };
                (self.choose_item(&["path", "path", "tags"]), predicate)
            }
            7 => ("path", Predicate::Regex(self.choose_item(&["^src", "[1-3]\\.rs$", ""]).into())),
            8 => ("tags", Predicate::Compare(Comparison::Eq, Value::Null)),
            9 => (&*text_attribute, Predicate::ContainsAllTokens(query)),
            10 => (&*text_attribute, Predicate::ContainsAnyToken(query)),
            _ => (
                &*text_attribute,
                Predicate::ContainsTokenSequence(TextQuery { last_as_prefix: false, ..query }),
            ),
        };
        create_filter(attribute, predicate)
    }

    pub(super) fn generate_score(&mut self, depth: u32) -> Score {
        let generate_operand = |generator: &mut Self| generator.generate_score(depth - 1);
        let curve = Curve { midpoint: 2.0, exponent: self.choose_item(&[1.0, 0.5, 2.0]) };
        match self.random.random_range(if depth == 0 { 7..14 } else { 0..14 }) {
            0..2 => Score::Sum(self.generate_list(1..=3, generate_operand)),
            2 => Score::Max(self.generate_list(1..=3, generate_operand)),
            3 => Score::Product(self.choose_item(&[0.0, 0.5, 3.0]), generate_operand(self).into()),
            4 => Score::Saturate(generate_operand(self).into(), curve),
            5 => Score::Decay(generate_operand(self).into(), curve),
            6 => Score::Distance(Score::Attribute("modified".into()).into(), Value::Datetime(500)),
            7 => Score::Attribute(self.choose_item(&["size", "weight"]).into()),
            8 => Score::Filter(self.generate_filter(1)),
            _ => {
                let (attribute, query) = self.generate_text_query(12);
                Score::Bm25(attribute, query)
            }
        }
    }

    /// Returns a query whose result is exact, so never an approximate vector search.
    pub(super) fn generate_row_query(&mut self) -> RowQuery {
        let mut filter = self.random.random_bool(0.6).then(|| self.generate_filter(2));
        let ranking = match self.random.random_range(0..6) {
            0 => {
                filter.get_or_insert(Filter::And(Vec::new()));
                Ranking::ExactNearest(self.generate_vector_query())
            }
            1..3 => Ranking::Attributes(self.generate_list(1..=3, |generator| SortKey {
                attribute: generator.choose_item(&SCALARS).into(),
                descending: generator.random.random(),
            })),
            _ => Ranking::Score(self.generate_score(2)),
        };
        let limit_per_key = self.random.random_bool(0.2).then(|| LimitPerKey {
            attributes: self.generate_list(1..=2, |g| g.choose_item(&SCALARS).into()),
            limit: self.random.random_range(1..3),
        });
        let projection = self.choose_item(&[
            Projection::Include(Vec::new()),
            Projection::Include(vec!["text".into(), "path".into()]),
            Projection::Exclude(vec!["titles".into()]),
        ]);
        let computed_attributes = match self.random.random_range(0..8) {
            0 => vec![("score".into(), ComputedAttribute::Score(self.generate_score(1)))],
            1 => {
                let distance = ComputedAttribute::VectorDistance(self.generate_vector_query());
                vec![("distance".into(), distance)]
            }
            _ => Vec::new(),
        };
        let (limit, offset) = (self.choose_item(&[1, 3, 10, 50]), self.choose_item(&[0, 0, 4]));
        RowQuery { ranking, filter, limit, offset, limit_per_key, projection, computed_attributes }
    }

    fn generate_aggregate_query(&mut self) -> AggregateQuery {
        let mut group_by = self.generate_list(0..=2, |generator| {
            let attribute = generator.choose_item(&["id", "path", "size", "public", "tags"]);
            let for_each_unique = attribute == "tags";
            GroupKey { label: attribute.into(), expression: attribute.into(), for_each_unique }
        });
        group_by.dedup();
        let mut aggregates = vec![
            ("count".into(), Aggregate::Count),
            ("total_size".into(), Aggregate::Sum("size".into())),
            ("total_weight".into(), Aggregate::Sum("weight".into())),
        ];
        aggregates.truncate(self.random.random_range(1..=3));
        let filter = self.random.random_bool(0.6).then(|| self.generate_filter(2));
        AggregateQuery { aggregates, filter, group_by, limit: self.choose_item(&[2, 1000]) }
    }

    pub(super) fn generate_request(&mut self) -> QueryRequest {
        if self.random.random_bool(0.8) {
            let queries = self.generate_list(1..=2, |g| match g.random.random_bool(0.2) {
                true => Query::Aggregate(g.generate_aggregate_query()),
                false => Query::Rows(g.generate_row_query()),
            });
            return QueryRequest { queries, fusion: None };
        }
        let mut queries = self.generate_list(2..=3, |g| g.generate_row_query());
        // A label has one definition in a fusion.
        for (index, query) in queries.iter_mut().enumerate() {
            query
                .computed_attributes
                .iter_mut()
                .for_each(|(label, _)| *label += &index.to_string());
        }
        let queries = Vec::from_iter(queries.into_iter().map(Query::Rows));
        let fusion = RankFusion {
            rank_constant: 60.0,
            weights: queries.iter().map(|_| self.choose_item(&[1.0, 1.0, 2.5])).collect(),
            limit: self.choose_item(&[None, Some(1), Some(5)]),
            offset: self.choose_item(&[0, 2]),
        };
        QueryRequest { queries, fusion: Some(fusion) }
    }
}
