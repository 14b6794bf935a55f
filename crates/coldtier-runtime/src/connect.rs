//! Keeps a lost SYN from delaying a request.

use std::time::Duration;

use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use tokio::time::timeout;

use crate::attempt_budget::AttemptBudget;

/// Ten round trips inside a region. The kernel would repeat a lost SYN only after 1 s.
const CONNECT_HEDGE_DELAY: Duration = Duration::from_millis(20);

/// Returns the first result of `connect`, which it calls again after each doubling of
/// [`CONNECT_HEDGE_DELAY`] if `budget` pays for that. On a link that is only slow the first attempt
/// wins, so its repeats empty `budget`. A repeat that wins is refunded.
pub async fn hedge_connect<T, E, F: Future<Output = Result<T, E>>>(
    budget: &AttemptBudget,
    mut connect: impl FnMut() -> F,
) -> Result<T, E> {
    let mut start_attempt = |is_repeat| connect().map(move |result| (result, is_repeat));
    let mut attempts = FuturesUnordered::from_iter([start_attempt(false)]);
    let mut delay = CONNECT_HEDGE_DELAY;
    loop {
        if let Ok(Some((result, is_repeat))) = timeout(delay, attempts.next()).await {
            match result {
                Ok(_) if is_repeat => budget.refund(),
                Ok(_) => budget.record_success(),
                Err(_) => {}
            }
            return result;
        }
        if budget.try_spend() {
            attempts.push(start_attempt(true));
        }
        delay *= 2;
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::{Instant, sleep};

    use super::*;

    async fn connect_after(milliseconds: u64) -> Result<(), ()> {
        sleep(Duration::from_millis(milliseconds)).map(Ok).await
    }

    #[tokio::test(start_paused = true)]
    async fn connect_is_repeated_before_the_kernel_retransmits_unless_many_are_slow() {
        let (mut durations, start_time) = ([1000, 1000, 2].into_iter(), Instant::now());
        let budget = AttemptBudget::new(2.0, 0.1);
        hedge_connect(&budget, || connect_after(durations.next().unwrap())).await.unwrap();
        assert_eq!(start_time.elapsed(), 3 * CONNECT_HEDGE_DELAY + Duration::from_millis(2));

        let (budget, attempt_count) = (AttemptBudget::new(256.0, 0.1), std::cell::Cell::new(0));
        let connect = || {
            attempt_count.update(|count| count + 1);
            connect_after(1000)
        };
        futures::future::join_all((0..1000).map(|_| hedge_connect(&budget, connect))).await;
        assert_eq!(attempt_count.replace(0), 1256);

        // The 100 attempts of the earlier successes, and a tenth of these connects.
        for _ in 0..1000 {
            hedge_connect(&budget, connect).await.unwrap();
        }
        assert!(attempt_count.get() <= 1200, "{attempt_count:?}");
    }
}
