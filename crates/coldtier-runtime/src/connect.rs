//! Keeps a lost SYN from delaying a request.

use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tokio::time::timeout;

/// Ten round trips inside a region. The kernel would repeat a lost SYN only after 1 s.
const CONNECT_HEDGE_DELAY: Duration = Duration::from_millis(20);

/// Returns the first result of `connect`, which it calls again after each doubling of
/// [`CONNECT_HEDGE_DELAY`].
pub async fn hedge_connect<F: Future>(mut connect: impl FnMut() -> F) -> F::Output {
    let mut attempts = FuturesUnordered::new();
    let mut delay = CONNECT_HEDGE_DELAY;
    loop {
        attempts.push(connect());
        if let Ok(Some(result)) = timeout(delay, attempts.next()).await {
            return result;
        }
        delay *= 2;
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::{Instant, sleep};

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn connect_is_repeated_before_the_kernel_retransmits() {
        let mut durations = [1000, 1000, 2].map(Duration::from_millis).into_iter();
        let start_time = Instant::now();
        hedge_connect(|| sleep(durations.next().unwrap())).await;
        assert_eq!(start_time.elapsed(), 3 * CONNECT_HEDGE_DELAY + Duration::from_millis(2));
    }
}
