//! Decides when a slow node gives up its slots, and when it takes them again.

use std::time::Duration;

use coldtier_runtime::Instant;

use super::SlowResource;

/// Every comparison in this time must find the node slow. The next owners load its namespaces meanwhile.
const CONFIRMATION_DURATION: Duration = Duration::from_millis(700);

/// A demoted node must show no slowness for this long. Some causes show only under load, so the
/// duration doubles, up to a limit, with each demotion that soon follows a promotion.
const RECOVERY_DURATION_MIN: Duration = Duration::from_secs(20);
const RECOVERY_DURATION_MAX: Duration = Duration::from_secs(1800);
const RELAPSE_PERIOD: Duration = Duration::from_secs(600);

/// A demoted node is not ready for this long after it has last delayed forwarded requests.
const UNREADY_DURATION: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(crate) struct Demotion {
    /// Since when each comparison has found a slow resource.
    slow_since: Option<Instant>,
    latest_cause: Option<(SlowResource, Instant)>,
    /// While the node is demoted, the recovery that it needs.
    recovery_duration: Option<Duration>,
    /// The latest promotion, and the recovery that preceded it.
    promotion: Option<(Instant, Duration)>,
}

impl Demotion {
    /// Records the result of a comparison. Returns whether the node has been slow for long enough.
    pub(crate) fn record_comparison(&mut self, cause: Option<SlowResource>, now: Instant) -> bool {
        self.slow_since = cause.and(self.slow_since.or(Some(now)));
        self.latest_cause = cause.map(|cause| (cause, now)).or(self.latest_cause);
        self.slow_since.is_some_and(|since| now - since >= CONFIRMATION_DURATION)
    }

    /// Returns the result of the latest comparison.
    pub(crate) fn get_cause(&self) -> Option<SlowResource> {
        Some(self.slow_since.and(self.latest_cause)?.0)
    }

    pub(crate) fn is_demoted(&self) -> bool {
        self.recovery_duration.is_some()
    }

    pub(crate) fn demote_node(&mut self, now: Instant) {
        let relapse = self.promotion.filter(|&(time, _)| now - time < RELAPSE_PERIOD);
        let duration = relapse.map_or(RECOVERY_DURATION_MIN, |(_, duration)| duration * 2);
        self.recovery_duration = Some(duration.min(RECOVERY_DURATION_MAX));
    }

    pub(crate) fn has_recovered(&self, now: Instant) -> bool {
        let state = self.recovery_duration.zip(self.latest_cause);
        state.is_some_and(|(duration, (_, slow_at))| now - slow_at >= duration)
    }

    pub(crate) fn promote_node(&mut self, now: Instant) {
        self.promotion = self.recovery_duration.take().map(|duration| (now, duration));
    }

    /// Returns why clients should use other nodes.
    pub(crate) fn get_forwarding_delay_cause(&self, now: Instant) -> Option<SlowResource> {
        let (cause, slow_at) = self.latest_cause.filter(|_| self.is_demoted())?;
        (cause.delays_forwarding() && now - slow_at < UNREADY_DURATION).then_some(cause)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn node_that_is_slow_only_under_load_is_tried_ever_more_rarely() {
        let (mut demotion, mut promotion_times) = (Demotion::default(), Vec::new());
        for second in 0..3600 {
            let now = Instant::from_origin(Duration::from_secs(second));
            let cause = (!demotion.is_demoted()).then_some(SlowResource::Disk);
            if demotion.record_comparison(cause, now) {
                demotion.demote_node(now);
            } else if demotion.has_recovered(now) {
                demotion.promote_node(now);
                promotion_times.push(second);
            }
        }
        assert_eq!(promotion_times, [21, 63, 145, 307, 629, 1271, 2553]);
    }
}
