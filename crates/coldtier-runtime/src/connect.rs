//! Keeps a lost SYN from delaying a request.

use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tokio::sync::Semaphore;
use tokio::time::timeout;

/// Ten round trips inside a region. The kernel would repeat a lost SYN only after 1 s.
const CONNECT_HEDGE_DELAY: Duration = Duration::from_millis(20);

/// The further attempts of the whole process. When many connects are slow, the cause is an overload,
/// which they would multiply.
static HEDGE_PERMITS: Semaphore = Semaphore::const_new(256);

/// Returns the first result of `connect`, which it calls again after each doubling of
/// [`CONNECT_HEDGE_DELAY`].
pub async fn hedge_connect<F: Future>(mut connect: impl FnMut() -> F) -> F::Output {
    let mut attempts = FuturesUnordered::from_iter([connect()]);
    let (mut delay, mut permits) = (CONNECT_HEDGE_DELAY, Vec::new());
    loop {
        if let Ok(Some(result)) = timeout(delay, attempts.next()).await {
            return result;
        }
        if let Ok(permit) = HEDGE_PERMITS.try_acquire() {
            permits.push(permit);
            attempts.push(connect());
        }
        delay *= 2;
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::{Instant, sleep};

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn connect_is_repeated_before_the_kernel_retransmits_unless_many_are_slow() {
        let mut durations = [1000, 1000, 2].map(Duration::from_millis).into_iter();
        let start_time = Instant::now();
        hedge_connect(|| sleep(durations.next().unwrap())).await;
        assert_eq!(start_time.elapsed(), 3 * CONNECT_HEDGE_DELAY + Duration::from_millis(2));

        // The permits are global, so a separate test would race with this one.
        let attempt_count = std::cell::Cell::new(0);
        let connect = || {
            attempt_count.update(|count| count + 1);
            sleep(Duration::from_secs(1))
        };
        futures::future::join_all((0..1000).map(|_| hedge_connect(connect))).await;
        assert_eq!(attempt_count.get(), 1256);
    }
}
