//! Writes that are stuck in a stopped process do not overwrite newer ones when it continues.

use std::io::{Read, Write};
use std::net::TcpStream;
use std::time::Duration;

use coldtier_bench::LocalCluster;
use coldtier_simstore::{Fault, FaultKind};
use serde_json::{Value, json};

use crate::support::{
    create_client, create_http_client, find_owner, read_map, reserve_core, start_cluster,
    wait_until, wait_until_balanced,
};

const PAUSED_INDEX: usize = 0;
const LIVE_INDEX: usize = 1;

/// Where the old write is when the node stops.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Position {
    /// The owner is reading the head for it.
    InProgress,
    /// In the buffer of a connection that the node has accepted.
    SocketBuffer,
    /// In a connection that the node has not accepted.
    ListenBacklog,
}

#[derive(Debug)]
struct Case {
    position: Position,
    entry_index: usize,
    is_connection_closed: bool,
    namespace: String,
    connection: Option<TcpStream>,
}

impl Case {
    fn connect_to_entry(&mut self, cluster: &LocalCluster) {
        let address = cluster.get_node_urls()[self.entry_index].replace("http://", "");
        self.connection = Some(TcpStream::connect(address).unwrap());
    }

    fn send_old_write(&mut self) {
        let body = build_upsert("old").to_string();
        let request = format!(
            "POST /v2/namespaces/{} HTTP/1.1\r\nhost: node\r\ncontent-length: {}\r\n\r\n{body}",
            self.namespace,
            body.len()
        );
        self.connection.as_mut().unwrap().write_all(request.as_bytes()).unwrap();
    }

    /// Returns the start of the status line, unless the connection is closed.
    fn read_status(&mut self) -> Option<String> {
        let (mut connection, mut status) = (self.connection.take()?, [0; 12]);
        connection.set_read_timeout(Some(Duration::from_secs(60))).unwrap();
        connection.read_exact(&mut status).unwrap();
        Some(String::from_utf8_lossy(&status).into_owned())
    }
}

fn build_upsert(value: &str) -> Value {
    json!({"upsert_rows": [{"id": 1, "value": value}]})
}

/// The stopped node is the entry and owner, only the forwarder, or only the owner.
async fn list_cases(cluster: &LocalCluster) -> Vec<Case> {
    let routes =
        [(PAUSED_INDEX, PAUSED_INDEX), (PAUSED_INDEX, LIVE_INDEX), (LIVE_INDEX, PAUSED_INDEX)];
    let (mut cases, mut numbers) = (Vec::new(), 0..);
    for position in [Position::InProgress, Position::SocketBuffer, Position::ListenBacklog] {
        for ((entry_index, owner_index), is_connection_closed) in
            routes.into_iter().flat_map(|route| [(route, false), (route, true)])
        {
            let namespace = loop {
                let name = format!("{position:?}-{}", numbers.next().unwrap());
                if find_owner(cluster, &name).await == Some(owner_index) {
                    break name;
                }
            };
            cases.push(Case {
                position,
                entry_index,
                is_connection_closed,
                namespace,
                connection: None,
            });
        }
    }
    cases
}

#[tokio::test(flavor = "multi_thread")]
async fn stuck_writes_do_not_overwrite_newer_ones() {
    let _reservation = reserve_core().await;
    let cluster = start_cluster(3, "instant").await;
    wait_until_balanced(&cluster).await;
    let (client, store) = (create_client(&cluster), cluster.create_store_client().unwrap());
    let mut cases = list_cases(&cluster).await;

    let delay = Fault::new(FaultKind::Delay { delay_ms: 900 });
    store
        .set_faults(&[Fault { key_contains: Some("/InProgress-".into()), ..delay }])
        .await
        .unwrap();
    for case in cases.iter_mut().filter(|case| case.position != Position::ListenBacklog) {
        case.connect_to_entry(&cluster);
        if case.position == Position::InProgress {
            case.send_old_write();
        }
    }
    tokio::time::sleep(Duration::from_millis(300)).await;
    cluster.pause_node(PAUSED_INDEX).unwrap();
    store.set_faults(&[]).await.unwrap();
    for case in &mut cases {
        if case.position == Position::ListenBacklog {
            case.connect_to_entry(&cluster);
        }
        if case.position != Position::InProgress {
            case.send_old_write();
        }
        case.connection.take_if(|_| case.is_connection_closed);
    }

    let is_evicted = async || read_map(&cluster).await.get_members().len() == 2;
    wait_until("the stopped node is evicted", is_evicted).await;
    for case in &mut cases {
        if case.entry_index == LIVE_INDEX {
            // Until it answers, a running forwarder may rightly send the write to the new owner.
            case.read_status();
        }
        let body = build_upsert("new").to_string();
        let write =
            async || client.send_write(2, &case.namespace, body.clone().into()).await.is_ok();
        wait_until("the new write is acknowledged", write).await;
    }

    cluster.resume_node(PAUSED_INDEX).unwrap();
    let statuses = Vec::from_iter(cases.iter_mut().filter_map(Case::read_status));
    println!("the resumed node answered {statuses:?}");
    wait_until_balanced(&cluster).await;
    let query = json!({"rank_by": ["id", "asc"], "top_k": 1, "include_attributes": ["value"]});
    for case in &cases {
        for node_url in cluster.get_node_urls() {
            let url = format!("{node_url}/v2/namespaces/{}/query", case.namespace);
            let response = create_http_client().post(url).json(&query).send().await.unwrap();
            assert_eq!(
                response.json::<Value>().await.unwrap()["rows"][0]["value"],
                "new",
                "{case:?}"
            );
        }
    }
}
