//! Random histories of writes, flushes, compactions and failovers, compared with the oracle.

use std::time::Duration;

use coldtier_bench::model::{Filter, Query, Ranking, Write};
use coldtier_bench::oracle::Oracle;
use coldtier_engine::Consistency;
use coldtier_index::model::{Value, WriteRequest};
use rand::rngs::StdRng;
use rand::seq::IteratorRandom;
use rand::{Rng, SeedableRng};

use crate::harness::*;

const ID_COUNT: u64 = 1500;

fn generate_filter(generator: &mut StdRng) -> Filter {
    match generator.random_range(0..7) {
        0 => Filter::InDirectory(format!("src/d{}", generator.random_range(0..4))),
        1 => Filter::LanguageEquals("rs".into()),
        2 => Filter::IdAtLeast(generator.random_range(0..ID_COUNT)),
        3 => Filter::Not(Box::new(generate_filter(generator))),
        4 => Filter::And(vec![generate_filter(generator), generate_filter(generator)]),
        5 => Filter::Or(vec![generate_filter(generator), generate_filter(generator)]),
        _ => Filter::PathIn(vec![generate_path(generator)]),
    }
}

fn generate_query(generator: &mut StdRng) -> Query {
    let ranking = match generator.random_range(0..4) {
        0 => Ranking::Id,
        1 => Ranking::Vector(generate_vector(generator)),
        _ => Ranking::Keyword(generate_text(generator)),
    };
    let filter = generator.random_bool(0.5).then(|| generate_filter(generator));
    Query { ranking, filter, top_k: generator.random_range(1..40), ids_only: false }
}

fn generate_write(generator: &mut StdRng) -> Write {
    let id_count = [3, 10, 40, 400][generator.random_range(0..4)];
    let mut upserted_ids = (0..ID_COUNT).choose_multiple(generator, id_count);
    let deleted_ids = upserted_ids.split_off(generator.random_range(id_count / 2..=id_count));
    let delete_filter = match generator.random_range(0..20) {
        0 => Some(generate_filter(generator)),
        1..8 => Some(Filter::PathIn(vec![generate_path(generator)])),
        _ => None,
    };
    let upserts = upserted_ids.into_iter().map(|id| generate_document(id, generator)).collect();
    Write { delete_filter, deleted_ids, upserts }
}

/// Patches the text of some ids and the path of a filter's matches. Returns the request, and the
/// upserts that have the same effect on the oracle.
fn generate_patch(oracle: &Oracle, generator: &mut StdRng) -> (WriteRequest, Write) {
    let ids = (0..ID_COUNT).choose_multiple(generator, 30);
    let filter = Filter::PathIn(vec![generate_path(generator)]);
    let (text, path) = (generate_text(generator), generate_path(generator));
    let mut upserts: Vec<_> = oracle.get_documents().cloned().collect();
    for document in &mut upserts {
        if filter.matches_document(document) {
            document.path = path.clone();
        }
        if ids.contains(&document.id) {
            document.text = text.clone();
        }
    }
    let request = WriteRequest {
        patches: ids
            .iter()
            .map(|&id| create_row(id, "text", Value::String(text.clone())))
            .collect(),
        patch_by_filter: Some((
            convert_filter(&filter),
            vec![("path".into(), Value::String(path))],
        )),
        ..Default::default()
    };
    (request, Write { upserts, ..Default::default() })
}

async fn compare_query(node: &TestNode, oracle: &Oracle, query: &Query, seed: u64) {
    let (rows, _) = node.query_rows(convert_query(query), Consistency::default()).await.unwrap();
    let (rows, expected): (Vec<_>, _) =
        (rows.into_iter().map(convert_row).collect(), oracle.execute_query(query));
    let verdict = oracle.verify_response(query, &rows);
    assert!(verdict.is_ok(), "seed {seed}: {query:?}: {verdict:?}");
    assert_eq!(rows.len(), expected.len(), "seed {seed}: {query:?}");
    for (row, expected) in rows.iter().zip(&expected) {
        assert!((row.score - expected.score).abs() < 1e-5, "seed {seed}: {row:?} != {expected:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn random_histories_match_the_oracle() {
    for seed in 0..12 {
        let generator = &mut StdRng::seed_from_u64(seed);
        let (mut node, mut oracle) = (TestNode::start_owner().await, Oracle::default());
        for step in 0..80 {
            let (request, write) = if step > 0 && generator.random_bool(0.2) {
                generate_patch(&oracle, generator)
            } else {
                let write = generate_write(generator);
                (convert_write(&write), write)
            };
            node.write_rows(request).await.unwrap();
            oracle.apply_write(write);
            match generator.random_range(0..20) {
                0 => node = node.fail_over().await,
                1 => sleep_seconds(200).await,
                2..8 => {
                    tokio::time::sleep(Duration::from_millis(generator.random_range(0..200))).await
                }
                _ => {}
            }
            for _ in 0..3 {
                compare_query(&node, &oracle, &generate_query(generator), seed).await;
            }
        }
        node.start_peer(create_config()).assert_ids(oracle.get_documents().map(|d| d.id)).await;
    }
}
