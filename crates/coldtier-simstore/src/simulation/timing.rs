//! The timer of simulated delays.

use tokio::time::Instant;

/// Never returns early. Unlike a bare Tokio timer, it does not wait for the next 1 ms tick when
/// `deadline` has passed.
pub(crate) async fn wait_until(deadline: Instant) {
    if deadline > Instant::now() {
        tokio::time::sleep_until(deadline).await;
    }
}
