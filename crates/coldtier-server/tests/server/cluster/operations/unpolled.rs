//! Writes whose polls are late or never come.

use futures::future::join_all;

use super::*;

/// An attempt holds memory and a connection, and a poll that finds it running is its last.
#[tokio::test(start_paused = true)]
async fn few_attempts_await_their_polls_and_every_polled_write_applies() {
    const WRITE_COUNT: usize = 700;
    for entry_index in [0, 1] {
        let fixture = &Fixture::start().await;
        let start_write =
            |id| fixture.start_write(entry_index, json!({"upsert_rows": [{"id": 2 + id}]}));
        let paths = join_all((0..WRITE_COUNT).map(start_write)).await;
        let complete_write = async |path: &String| {
            let response = fixture.send_poll(entry_index, path).await.unwrap();
            if response.status() == StatusCode::OK {
                return true;
            }
            fixture.poll_result(entry_index, &resolve_location(path, &response)).await.unwrap();
            false
        };
        let running_flags = join_all(paths.iter().map(complete_write)).await;
        assert_eq!(running_flags.iter().filter(|&&was_running| was_running).count(), 512);
        let client = fixture.create_client(2);
        let count = client.send_query(json!({"aggregate_by": {"n": ["Count"]}}));
        assert_eq!(count.await.unwrap()["aggregations"]["n"], WRITE_COUNT + 1);
    }
}

#[tokio::test(start_paused = true)]
async fn write_gets_no_challenge_unless_a_second_node_holds_its_body() {
    const OPERATION_COUNT_MAX: usize = 8192;
    let fixture = &Fixture::start().await;
    for first_id in (2..2 + OPERATION_COUNT_MAX).step_by(256) {
        let start_write = |id| fixture.start_write(1, json!({"upsert_rows": [{"id": id}]}));
        join_all((first_id..first_id + 256).map(start_write)).await;
    }
    // Nodes 0 and 1 are at their limits. The first is the owner, and then either is the backup node.
    for namespace in [fixture.namespace.clone(), fixture.cluster.find_namespace(2)] {
        let request = Request::post(format!("/v2/namespaces/{namespace}"));
        let request = request.header("prefer", "respond-async");
        let request = request.body(build_upsert(1).to_string().into()).unwrap();
        let response = fixture.send_request(2, request).await.unwrap();
        assert_eq!(response.status(), StatusCode::TOO_MANY_REQUESTS, "{namespace}");
    }
}

#[tokio::test(start_paused = true)]
async fn second_holder_answers_a_late_poll_after_a_shutdown_of_the_entry_node() {
    for entry_index in [0, 1] {
        let mut fixture = Fixture::start().await;
        let path = fixture.start_write(entry_index, build_increment()).await;
        let node = fixture.cluster.get_node(entry_index);
        node.drain().await;
        node.close_operations().await;
        sleep(Duration::from_secs(12)).await;
        node.leave().await;
        fixture.cluster.kill_node(entry_index);
        assert_eq!(fixture.poll_result(2, &path).await.unwrap()["rows_patched"], 1);
    }
}
