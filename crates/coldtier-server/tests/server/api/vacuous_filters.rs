//! A write or a token is refused if an empty operand lets its filter accept every value.

use serde_json::{Value, json};

use super::authentication::{send_with_key, start_node};

/// Returns the statuses of a token with `filter`, and of a deletion by it.
async fn list_statuses(filters: &Value) -> Vec<(Value, [u16; 2])> {
    let (node, _file) = start_node().await;
    let write = "POST /v2/namespaces/paths";
    let schema = json!({"path": {"type": "string", "regex": true, "filterable": true}});
    let rows = json!({"schema": schema, "upsert_rows": [{"id": 1, "path": "a/b", "tags": ["a"]}]});
    send_with_key(&node, "root", write, rows).await.expect_json();
    let mut statuses = Vec::new();
    for filter in filters.as_array().unwrap() {
        let claims = json!({"namespaces": ["*"], "filters": filter});
        let token = send_with_key(&node, "root", "POST /v1/tokens", claims).await;
        let deletion =
            send_with_key(&node, "root", write, json!({"delete_by_filter": filter})).await;
        if token.status == 400 {
            token.assert_error(400, "matches every row");
        }
        statuses.push((filter.clone(), [token.status, deletion.status]));
    }
    statuses
}

fn join_directories(separator: &str) -> String {
    Vec::from_iter((0..500).map(|index| format!("d{}/", index * 7919))).join(separator)
}

#[tokio::test(start_paused = true)]
async fn filter_that_accepts_every_value_is_refused() {
    let filters = json!([
        ["path", "Glob", "{}**"],
        ["path", "Glob", "**/*"],
        ["path", "Glob", "{}*"],
        ["path", "Glob", "*{}*"],
        ["path", "Glob", "**/**"],
        ["path", "Glob", "**/*{}"],
        ["path", "Glob", "{a/,}**"],
        ["path", "Glob", "{a/**,**}"],
        ["path", "Glob", "{,?*}"],
        ["path", "Glob", "{a/,}**/*{,.rs}"],
        ["path", "Glob", format!("{{{},}}**", join_directories(","))],
        ["path", "IGlob", "{é,}*"],
        ["path", "NotGlob", "{}"],
        ["path", "NotGlob", "{}/**"],
        ["path", "NotGlob", "**/*.{}"],
        ["path", "Regex", r"(?s)^.*\z"],
        ["path", "Regex", "^(?:).*?$"],
        ["path", "Regex", "^(a/|)(.*)$"],
        ["path", "Regex", r"^[\s\S]*$"],
        ["path", "Regex", r"\bword\b|"],
        ["path", "Regex", "^a|$"],
        ["path", "Regex", format!("^({}|).*()$", join_directories("|"))],
        ["path", "Gte", ""],
        ["Not", ["path", "Lt", ""]],
        ["tags", "AnyGte", ""],
        ["tags", "Glob", "**/*"],
        ["Or", [["id", "Eq", 7], ["path", "Glob", "{}**"]]],
    ]);
    let mut statuses = list_statuses(&filters).await;
    statuses.retain(|(_, statuses)| *statuses != [400; 2]);
    assert_eq!(statuses, []);
}

#[tokio::test(start_paused = true)]
async fn filter_that_rejects_some_value_is_accepted() {
    let filters = json!([
        ["path", "Glob", "{a/}**"],
        ["path", "Glob", "{}/**"],
        ["path", "Glob", "?*"],
        ["path", "Glob", "**/"],
        ["path", "Glob", "{,[!a]*}"],
        ["path", "Glob", "{}"],
        ["path", "Glob", format!("{{{}}}**", join_directories(","))],
        ["path", "NotGlob", "{a}"],
        ["path", "Regex", "^[^/]*$"],
        ["path", "Regex", "^[[:ascii:]]*$"],
        ["path", "Regex", "^[^é]*$"],
        ["path", "Regex", r"^\w*$"],
        ["path", "Regex", "^.{0,300}$"],
        ["path", "Regex", r"\b|^$"],
        ["path", "Regex", "^(|[^a].*|a|a[^b].*)$"],
        ["Not", ["path", "Regex", "^$"]],
        ["path", "Gt", ""],
        ["path", "Gte", "a"],
        ["And", [["id", "Eq", 7], ["path", "Glob", "{}**"]]],
    ]);
    let mut statuses = list_statuses(&filters).await;
    statuses.retain(|(_, statuses)| *statuses != [200; 2]);
    assert_eq!(statuses, []);
}
