//! Every tokenizer, language and index setting, with string ids. Stored tokens depend on the
//! libraries for segmentation, stemming, stop words and folding, so this also checks their upgrades.

use serde_json::{Value, json};

use crate::api::client::{TestNode, collect_ids};

const NAMESPACE_PATH: &str = "/v2/namespaces/tokens";
const TOKENIZERS: &str =
    "word_v0 word_v1 word_v2 word_v3 word_v4 whitespace pre_tokenized_array code";
/// Each text has a stop word and inflected words.
const LANGUAGES: [(&str, &str); 18] = [
    ("arabic", "الكتب في المكتبات"),
    ("danish", "hundene og bøgerne"),
    ("dutch", "de honden lopen"),
    ("english", "the cafés are closing"),
    ("finnish", "koirat ja kissoilla"),
    ("french", "les élèves mangeaient"),
    ("german", "die größten Häuser"),
    ("greek", "και ανθρώπους βιβλία"),
    ("hungarian", "a kutyák házakban"),
    ("italian", "gli studenti mangiavano"),
    ("norwegian", "hundene og bøkene"),
    ("portuguese", "os alunos informações"),
    ("romanian", "câinii cu pisicile"),
    ("russian", "книги и собаками"),
    ("spanish", "los niños corrían"),
    ("swedish", "hundarna och böckerna"),
    ("tamil", "ஒரு புத்தகங்கள் மரங்கள்"),
    ("turkish", "kitaplar ve köpekleri"),
];

/// Returns the name, the full-text options and the text of each attribute.
fn list_attributes() -> impl Iterator<Item = (&'static str, Value, &'static str)> {
    let text = "a.getÜrl(b_c) 日本 x😀 3.14";
    let tokenizers = TOKENIZERS.split(' ').map(move |name| {
        (name, json!({"tokenizer": name, "case_sensitive": true, "k1": 0.5, "b": 0.25}), text)
    });
    tokenizers.chain(LANGUAGES.into_iter().zip(0..).map(|((name, text), index)| {
        let options = json!({
            "language": name, "stemming": true, "remove_stopwords": true,
            "ascii_folding": index % 2 == 1,
        });
        (name, options, text)
    }))
}

/// Uses the revisions and the normalization that were the defaults of `release`.
async fn write_row(node: &TestNode, path: &str, release: &str) {
    let mut schema = json!({
        "glob": {"type": "string", "glob": true, "full_text_search": {"stemming": true}},
        "regex": {"type": "string", "regex": true},
    });
    let mut row = json!({"id": "old", "glob": "old", "regex": "old"});
    for (name, options, text) in list_attributes() {
        schema[name] = json!({"type": "[]string", "full_text_search": options});
        row[name] = json!([text]);
    }
    for (revised_release, code_tokenizer) in [("0.1.0", "code_v1"), ("0.2.0", "code_v2")] {
        if release == revised_release {
            schema["code"]["full_text_search"]["tokenizer"] = json!(code_tokenizer);
            schema["turkish"]["full_text_search"]["language"] = json!("turkish_v1");
        }
    }
    if ["0.1.0", "0.2.0", "0.3.0"].contains(&release) {
        let configs = schema.as_object_mut().unwrap().values_mut();
        for options in configs.filter_map(|config| config.get_mut("full_text_search")) {
            options["unicode_normalization"] = json!(false);
        }
    }
    node.post(path, json!({"schema": schema, "upsert_rows": [row]})).await.expect_json();
}

pub(super) async fn write_contents(node: &TestNode) {
    write_row(node, NAMESPACE_PATH, env!("CARGO_PKG_VERSION")).await;
}

/// `release` has written the fixture.
pub(super) async fn check_contents(node: &TestNode, release: &str) {
    write_row(node, "/v2/namespaces/expected", release).await;
    let expected = node.get("/v1/namespaces/expected/schema").await.expect_json();
    assert_eq!(node.get("/v1/namespaces/tokens/schema").await.expect_json(), expected);

    let query_rows = async |path: &str, rank_by: &Value| {
        let query = json!({"rank_by": rank_by, "top_k": 1});
        node.post(&format!("{path}/query"), query).await.expect_json()["rows"].take()
    };
    let rankings = list_attributes().map(|(name, _, text)| json!([name, "BM25", [text]]));
    for rank_by in rankings.chain([json!(["glob", "Glob", "o?d"]), json!(["regex", "Regex", "^o"])])
    {
        // The scores are equal only if the stored row has every token that this build produces.
        let rows = query_rows(NAMESPACE_PATH, &rank_by).await;
        assert_eq!(collect_ids(&rows), json!(["old"]), "{rank_by}");
        assert_eq!(rows, query_rows("/v2/namespaces/expected", &rank_by).await, "{rank_by}");
    }
}
