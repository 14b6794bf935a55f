//! A write that arrives after its client has left, although no close has reached the node.

use std::time::Duration;

use reqwest::RequestBuilder;
use serde_json::{Value, json};
use socket2::{SockFilter, SockRef};
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader, copy_bidirectional};
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::time::sleep;

use crate::secure_cluster::{ADMIN_KEY, SecureCluster};
use crate::support::{
    create_http_client, find_owner, reserve_cluster_cores, reserve_core, start_cluster, wait_until,
    wait_until_balanced,
};

/// Makes a request on an open connection as late as a retransmitted one.
const IDLE_TIME: Duration = Duration::from_millis(300);

const WRITE_PATH: &str = "/v2/namespaces/abandoned";

/// Relays one connection to `node_url`. Returns its own URL, and its socket to the node.
async fn start_relay(node_url: &str) -> (String, std::net::TcpStream) {
    let (scheme, address) = node_url.split_once("://").unwrap();
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("{scheme}://{}", listener.local_addr().unwrap());
    let socket = TcpStream::connect(address).await.unwrap().into_std().unwrap();
    let mut upstream = TcpStream::from_std(socket.try_clone().unwrap()).unwrap();
    tokio::spawn(async move {
        copy_bidirectional(&mut listener.accept().await?.0, &mut upstream).await
    });
    (url, socket)
}

fn drop_incoming_packets(socket: &std::net::TcpStream) {
    const BPF_RETURN: u16 = 6;
    SockRef::from(socket).attach_filter(&[SockFilter::new(BPF_RETURN, 0, 0, 0)]).unwrap();
}

async fn write_value(request: RequestBuilder, value: &str) -> reqwest::Result<Value> {
    let request = request.json(&json!({"upsert_rows": [{"id": 1, "text": value}]}));
    request.send().await?.error_for_status()?.json().await
}

/// `post` builds a request for a URL. Without `is_link_cut`, the relay still acknowledges packets.
async fn assert_late_write_is_not_applied(
    node_url: &str,
    post: impl Fn(String) -> RequestBuilder,
    is_link_cut: bool,
) {
    let (relay_url, socket) = start_relay(node_url).await;
    for _ in 0..2 {
        write_value(post(format!("{relay_url}{WRITE_PATH}")), "initial").await.unwrap();
        sleep(IDLE_TIME).await;
    }
    write_value(post(format!("{node_url}{WRITE_PATH}")), "newer").await.unwrap();

    if is_link_cut {
        drop_incoming_packets(&socket);
    }
    let timeout = Duration::from_secs(if is_link_cut { 1 } else { 60 });
    let _ = write_value(post(format!("{relay_url}{WRITE_PATH}")).timeout(timeout), "late").await;
    let query = json!({"rank_by": ["id", "asc"], "top_k": 1, "include_attributes": ["text"]});
    let response = post(format!("{node_url}{WRITE_PATH}/query")).json(&query).send().await;
    let response: Value = response.unwrap().json().await.unwrap();
    assert_eq!(response["rows"][0]["text"], "newer", "the late write was applied");
}

#[tokio::test(flavor = "multi_thread")]
async fn late_write_across_a_cut_link_is_not_applied() {
    let _reservation = reserve_core().await;
    let (cluster, http) = (start_cluster(1, "instant").await, create_http_client());
    assert_late_write_is_not_applied(&cluster.get_node_urls()[0], |url| http.post(url), true).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn late_write_is_not_applied_with_tls_or_through_a_forwarder() {
    let _reservation = reserve_core().await;
    let cluster = SecureCluster::start().await;
    cluster.write_row("abandoned", "initial").await;
    let (http, _) = cluster.build_request(0, "GET /").build_split();
    for node_url in &cluster.urls {
        let post = |url| http.post(url).bearer_auth(ADMIN_KEY);
        assert_late_write_is_not_applied(node_url, post, true).await;
    }
}

/// Without `TCP_QUICKACK`, the last acknowledgement of the handshake is 200 ms late, like a lost one.
#[tokio::test(flavor = "multi_thread")]
async fn write_after_a_late_handshake_is_not_applied() {
    let _reservation = reserve_core().await;
    let (cluster, http) = (start_cluster(1, "instant").await, create_http_client());
    let node_url = &cluster.get_node_urls()[0];
    write_value(http.post(format!("{node_url}{WRITE_PATH}")), "newer").await.unwrap();

    let socket = TcpSocket::new_v4().unwrap();
    SockRef::from(&socket).set_tcp_quickack(false).unwrap();
    let address = node_url.trim_start_matches("http://").parse().unwrap();
    let mut stream = socket.connect(address).await.unwrap().into_std().unwrap();
    drop_incoming_packets(&stream);
    sleep(IDLE_TIME).await;
    let request = format!("DELETE {WRITE_PATH} HTTP/1.1\r\nHost: node\r\n\r\n");
    std::io::Write::write_all(&mut stream, request.as_bytes()).unwrap();
    sleep(Duration::from_secs(1)).await;
    let response = http.get(format!("{node_url}{WRITE_PATH}/metadata")).send().await.unwrap();
    assert_eq!(response.status(), 200, "the late deletion was applied");
}

/// A socket that received the probe before its close also acknowledges it after the link's recovery.
#[tokio::test(flavor = "multi_thread")]
async fn write_whose_probe_is_acknowledged_late_does_not_overwrite_a_newer_one() {
    let _reservation = reserve_cluster_cores().await;
    let (cluster, http) = (start_cluster(1, "instant").await, create_http_client());
    let node_url = &cluster.get_node_urls()[0];
    let (relay_url, socket) = start_relay(node_url).await;
    write_value(http.post(format!("{relay_url}{WRITE_PATH}")), "initial").await.unwrap();
    sleep(IDLE_TIME).await;
    drop_incoming_packets(&socket);
    let late = tokio::spawn(write_value(http.post(format!("{relay_url}{WRITE_PATH}")), "late"));
    sleep(Duration::from_secs(2)).await;
    write_value(http.post(format!("{node_url}{WRITE_PATH}")), "newer").await.unwrap();
    SockRef::from(&socket).detach_filter().unwrap();
    late.await.unwrap().expect_err("the late write was applied");
}

/// Dropped packets delay the acknowledgement of the probe as a long round trip does. A stalled node
/// may refuse an attempt, but not all of them.
#[tokio::test(flavor = "multi_thread")]
async fn overlapping_writes_do_not_starve_a_client_with_a_long_round_trip() {
    let _reservation = reserve_cluster_cores().await;
    let (cluster, http) = (start_cluster(2, "instant").await, create_http_client());
    wait_until_balanced(&cluster).await;
    for node_url in cluster.get_node_urls() {
        let (relay_url, socket) = start_relay(&node_url).await;
        let write = |url: &str, value| write_value(http.post(format!("{url}{WRITE_PATH}")), value);
        write(&relay_url, "initial").await.unwrap();
        wait_until("the distant client's write commits", async || {
            sleep(IDLE_TIME).await;
            drop_incoming_packets(&socket);
            let distant = tokio::spawn(write(&relay_url, "distant"));
            sleep(Duration::from_millis(500)).await;
            let newer = tokio::spawn(write(&node_url, "newer"));
            sleep(Duration::from_millis(200)).await;
            SockRef::from(&socket).detach_filter().unwrap();
            let [distant, newer] = [distant.await.unwrap(), newer.await.unwrap()]
                .map(|result| result.ok()?["snapshot_version"].as_u64());
            distant.zip(newer).is_some_and(|(distant, newer)| distant <= newer)
        })
        .await;
    }
}

/// The new owner cannot know the rows of its predecessor's last writes, or trust their times.
#[tokio::test(flavor = "multi_thread")]
async fn write_that_waits_for_a_failover_applies_only_if_its_client_is_connected() {
    let _reservation = reserve_cluster_cores().await;
    for (is_link_cut, expected) in [(false, "waiting"), (true, "initial")] {
        let (mut cluster, http) = (start_cluster(3, "instant").await, create_http_client());
        wait_until_balanced(&cluster).await;
        let owner_index = find_owner(&cluster, "abandoned").await.unwrap();
        let node_url = cluster.get_node_urls()[(owner_index + 1) % 3].clone();
        let (relay_url, socket) = start_relay(&node_url).await;
        write_value(http.post(format!("{relay_url}{WRITE_PATH}")), "initial").await.unwrap();
        cluster.kill_node(owner_index);
        sleep(IDLE_TIME).await;
        let write =
            tokio::spawn(write_value(http.post(format!("{relay_url}{WRITE_PATH}")), "waiting"));
        sleep(IDLE_TIME).await;
        if is_link_cut {
            drop_incoming_packets(&socket);
        } else {
            write.await.unwrap().unwrap();
        }

        // This write commits after the outcome of the waiting one.
        let patch = json!({"patch_rows": [{"id": 1, "other": 1}]});
        wait_until("the patch commits", async || {
            let response = http.post(format!("{node_url}{WRITE_PATH}")).json(&patch).send().await;
            response.unwrap().status().is_success()
        })
        .await;
        let query = json!({"rank_by": ["id", "asc"], "top_k": 1, "include_attributes": ["text"]});
        let response = http.post(format!("{node_url}{WRITE_PATH}/query")).json(&query).send().await;
        assert_eq!(response.unwrap().json::<Value>().await.unwrap()["rows"][0]["text"], expected);
    }
}

/// Reads up to the next status line, which directly follows the previous body.
async fn read_status(responses: &mut BufReader<TcpStream>) -> u16 {
    loop {
        let mut line = String::new();
        assert!(responses.read_line(&mut line).await.unwrap() > 0, "the connection is closed");
        if let Some((_, status)) = line.split_once("HTTP/1.1 ") {
            return status[..3].parse().unwrap();
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn newer_write_waits_for_pipelined_ones() {
    const WRITE_COUNT: u64 = 12;
    let _reservation = reserve_cluster_cores().await;
    let (cluster, http) = (start_cluster(2, "brief").await, create_http_client());
    wait_until_balanced(&cluster).await;
    for node_url in cluster.get_node_urls() {
        let encode_write = |id| {
            let body = json!({"upsert_rows": [{"id": id, "text": "pipelined"}]}).to_string();
            let length = body.len();
            format!(
                "POST {WRITE_PATH} HTTP/1.1\r\nhost: a\r\ncontent-length: {length}\r\n\r\n{body}"
            )
        };
        let stream = TcpStream::connect(node_url.trim_start_matches("http://")).await.unwrap();
        let mut stream = BufReader::new(stream);
        let requests = String::from_iter((1..=WRITE_COUNT).rev().map(encode_write));
        stream.write_all(requests.as_bytes()).await.unwrap();
        for _ in 0..6 {
            assert_eq!(read_status(&mut stream).await, 200);
        }
        write_value(http.post(format!("{node_url}{WRITE_PATH}")), "newer").await.unwrap();
        for _ in 6..WRITE_COUNT {
            assert_eq!(read_status(&mut stream).await, 200);
        }
        let query = json!({"rank_by": ["id", "asc"], "top_k": 1, "include_attributes": ["text"]});
        let response = http.post(format!("{node_url}{WRITE_PATH}/query")).json(&query).send().await;
        assert_eq!(response.unwrap().json::<Value>().await.unwrap()["rows"][0]["text"], "newer");
    }
}

/// No node can tell this request from a new one.
#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "the late write was applied")]
async fn write_that_a_proxy_delivers_late_does_not_overwrite_a_newer_one() {
    let _reservation = reserve_core().await;
    let (cluster, http) = (start_cluster(1, "instant").await, create_http_client());
    assert_late_write_is_not_applied(&cluster.get_node_urls()[0], |url| http.post(url), false)
        .await;
}
