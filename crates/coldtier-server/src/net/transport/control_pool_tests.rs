//! The pool behind an acceptor that is slow or loses connections. All durations are virtual.

use std::convert::Infallible;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::time::Duration;

use coldtier_cluster::ControlOptions;
use futures::future::join_all;
use hyper::server::conn::http1;
use hyper_util::rt::TokioIo;
use tokio::io::{DuplexStream, duplex};
use tokio::sync::Mutex;
use tokio::time::{Instant, sleep, timeout};
use tower::service_fn;
use tower::util::BoxCloneSyncService;

use super::*;

const HEARTBEAT: ControlOptions =
    ControlOptions { is_repeatable: true, is_relayed: false, requires_new_connection: false };
const MESSAGE_TIMEOUT: Duration = Duration::from_secs(1);

/// Serves all addresses. It accepts one connection at a time, also one that its client has closed.
#[derive(Default)]
struct Acceptor {
    accept_duration: Duration,
    response_delay: Duration,
    /// The connections that are opened meanwhile never carry data.
    is_losing_connections: AtomicBool,
    connection_count: AtomicUsize,
    /// This many of the first connections no longer carry data.
    lost_count: AtomicUsize,
    reported_loss_count: AtomicUsize,
    turn: Mutex<()>,
}

impl Acceptor {
    fn create_pool(self: &Arc<Self>) -> ControlPool<DuplexStream> {
        let acceptor = self.clone();
        let connector = BoxCloneSyncService::new(service_fn(move |_: Uri| {
            let (client, server) = duplex(1 << 16);
            tokio::spawn(acceptor.clone().serve_connection(server));
            std::future::ready(Ok(TokioIo::new(client)))
        }));
        let acceptor = self.clone();
        let count_loss = move |_: &str| {
            acceptor.reported_loss_count.fetch_add(1, Ordering::Relaxed);
        };
        ControlPool::new(connector, Arc::new(count_loss))
    }

    async fn serve_connection(self: Arc<Self>, stream: DuplexStream) {
        let index = self.connection_count.fetch_add(1, Ordering::Relaxed);
        if self.is_losing_connections.load(Ordering::Relaxed) {
            return std::future::pending().await;
        }
        let turn = self.turn.lock().await;
        sleep(self.accept_duration).await;
        drop(turn);
        let service = hyper::service::service_fn(|_| async {
            if index < self.lost_count.load(Ordering::Relaxed) {
                std::future::pending::<()>().await;
            }
            sleep(self.response_delay).await;
            Ok::<_, Infallible>(Response::new(String::new()))
        });
        let _ = http1::Builder::new().serve_connection(TokioIo::new(stream), service).await;
    }

    fn count_connections(&self) -> usize {
        self.connection_count.load(Ordering::Relaxed)
    }
}

/// Returns whether the message is answered in time.
async fn send_message(
    pool: &ControlPool<DuplexStream>,
    peer: usize,
    options: ControlOptions,
) -> bool {
    let request = Request::post(CONTROL_PATH).extension(options).body(Bytes::new()).unwrap();
    let address = format!("peer-{peer}:80");
    matches!(timeout(MESSAGE_TIMEOUT, pool.send_request(&address, None, request)).await, Ok(Ok(_)))
}

/// Sends ten heartbeats a second, as to a suspect, and returns whether each was answered.
async fn send_heartbeats(pool: &ControlPool<DuplexStream>, peer: usize, seconds: u32) -> Vec<bool> {
    let send_heartbeat = async |index| {
        sleep(Duration::from_millis(100) * index).await;
        send_message(pool, peer, HEARTBEAT).await
    };
    join_all((0..seconds * 10).map(send_heartbeat)).await
}

#[tokio::test(start_paused = true)]
async fn slow_acceptor_catches_up_with_the_heartbeats_of_five_nodes() {
    let accept_duration = Duration::from_millis(100);
    let acceptor = Arc::new(Acceptor { accept_duration, ..Acceptor::default() });
    let pools = [(); 5].map(|()| acceptor.create_pool());
    let links = pools.iter().flat_map(|pool| (0..4).map(move |peer| (pool, peer)));
    for results in join_all(links.map(|(pool, peer)| send_heartbeats(pool, peer, 20))).await {
        assert!(!results[30..].contains(&false), "{results:?}");
    }
    assert!(acceptor.count_connections() <= 80, "{}", acceptor.count_connections());
}

#[tokio::test(start_paused = true)]
async fn lost_connections_are_replaced_at_a_bounded_rate() {
    let acceptor = Arc::new(Acceptor { is_losing_connections: true.into(), ..Acceptor::default() });
    let pool = acceptor.create_pool();
    send_heartbeats(&pool, 0, 30).await;
    assert!(acceptor.count_connections() <= 45, "{}", acceptor.count_connections());
    acceptor.is_losing_connections.store(false, Ordering::Relaxed);
    assert!(!send_heartbeats(&pool, 0, 3).await.contains(&false));
}

#[tokio::test(start_paused = true)]
async fn lost_connections_to_one_peer_delay_no_other_peer() {
    let acceptor = Arc::new(Acceptor { is_losing_connections: true.into(), ..Acceptor::default() });
    let pool = acceptor.create_pool();
    send_heartbeats(&pool, 0, 3).await;
    acceptor.is_losing_connections.store(false, Ordering::Relaxed);
    let started_at = Instant::now();
    assert!(
        !join_all((1..100).map(|peer| send_message(&pool, peer, HEARTBEAT))).await.contains(&false)
    );
    assert!(started_at.elapsed() < Duration::from_millis(10));
}

#[tokio::test(start_paused = true)]
async fn slow_link_gets_the_connections_that_it_needs() {
    let response_delay = Duration::from_millis(700);
    let acceptor = Arc::new(Acceptor { response_delay, ..Acceptor::default() });
    let pool = acceptor.create_pool();
    assert!(!send_heartbeats(&pool, 0, 10).await[30..].contains(&false));
    let confirmations = (0..500).map(|_| send_message(&pool, 0, ControlOptions::default()));
    assert!(!join_all(confirmations).await.contains(&false));
    assert_eq!(acceptor.reported_loss_count.load(Ordering::Relaxed), 0);
}

#[tokio::test(start_paused = true)]
async fn only_direct_messages_share_a_connection_until_it_is_closed() {
    let acceptor = Arc::<Acceptor>::default();
    let pool = acceptor.create_pool();
    let test = ControlOptions { requires_new_connection: true, ..HEARTBEAT };
    let relayed = ControlOptions { is_relayed: true, ..HEARTBEAT };
    let steps =
        [(HEARTBEAT, 1), (ControlOptions::default(), 1), (test, 2), (test, 3), (relayed, 4)];
    for (options, expected_count) in steps {
        assert!(send_message(&pool, 0, options).await);
        assert_eq!(acceptor.count_connections(), expected_count, "{options:?}");
    }
    pool.close_connections("peer-0:80");
    assert!(send_message(&pool, 0, HEARTBEAT).await);
    assert_eq!(acceptor.count_connections(), 5);
}

#[tokio::test(start_paused = true)]
async fn simultaneous_heartbeats_take_turns_on_one_connection() {
    let response_delay = Duration::from_millis(5);
    let acceptor = Arc::new(Acceptor { response_delay, ..Acceptor::default() });
    let pool = acceptor.create_pool();
    assert!(send_message(&pool, 0, HEARTBEAT).await);
    for _ in 0..3 {
        assert_eq!(
            join_all([0; 4].map(|peer| send_message(&pool, peer, HEARTBEAT))).await,
            [true; 4]
        );
    }
    assert_eq!(acceptor.count_connections(), 1);
}

#[tokio::test(start_paused = true)]
async fn loss_of_all_established_connections_costs_two_heartbeats() {
    let response_delay = Duration::from_millis(5);
    let acceptor = Arc::new(Acceptor { response_delay, ..Acceptor::default() });
    let pool = acceptor.create_pool();
    join_all((0..32).map(|_| send_message(&pool, 0, ControlOptions::default()))).await;
    acceptor.lost_count.store(32, Ordering::Relaxed);
    assert!(!send_heartbeats(&pool, 0, 5).await[2..].contains(&false));
    assert_eq!(acceptor.reported_loss_count.load(Ordering::Relaxed), 1);
    // A confirmation is not repeated, so it must not get one of the remaining lost connections.
    let confirmations = (0..32).map(|_| send_message(&pool, 0, ControlOptions::default()));
    assert!(!join_all(confirmations).await.contains(&false));
}
