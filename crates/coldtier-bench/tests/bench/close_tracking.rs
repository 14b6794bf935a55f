//! The time at which a server learns that its client has left.

use std::time::Duration;

use coldtier_bench::client::{Client, PendingClose};
use reqwest::Method;
use socket2::{SockFilter, SockRef};
use tokio::net::{TcpListener, TcpStream};
use tokio::time::{Instant, sleep};

/// Abandons a request to a server that never reads. Returns its close and the server's socket.
async fn abandon_request(body_length: usize, drops_packets: bool) -> (PendingClose, TcpStream) {
    const BPF_RETURN: u16 = 6;
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let client =
        Client::new(&[format!("http://{}", listener.local_addr().unwrap())], None).unwrap();
    let (body, timeout) = (vec![0; body_length].into(), Duration::from_secs(1));
    let accept = async {
        let stream = listener.accept().await.unwrap().0;
        if drops_packets {
            SockRef::from(&stream).attach_filter(&[SockFilter::new(BPF_RETURN, 0, 0, 0)]).unwrap();
        }
        stream
    };
    let request = client.send_with_close_tracking(0, Method::POST, "/", body, None, timeout);
    let ((result, close), stream) = tokio::join!(request, accept);
    assert!(result.unwrap_err().is_outcome_unknown());
    (close.unwrap(), stream)
}

#[tokio::test]
async fn close_is_delayed_until_packet_loss_ends() {
    let (close, stream) = abandon_request(100, true).await;
    sleep(Duration::from_secs(1)).await;
    let healed_at = Instant::now();
    SockRef::from(&stream).detach_filter().unwrap();
    assert!(close.await.unwrap().is_some_and(|acknowledged_at| acknowledged_at > healed_at));
}

#[tokio::test]
async fn paused_server_does_not_delay_a_close() {
    for body_length in [100, 1 << 20] {
        let (close, _stream) = abandon_request(body_length, false).await;
        assert_eq!(close.await.unwrap(), None, "body_length={body_length}");
    }
}
