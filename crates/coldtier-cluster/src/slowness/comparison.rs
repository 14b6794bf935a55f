//! Compares a node's delays with those of its peers.

use serde::{Deserialize, Serialize};

/// A node that keeps this share of its capacity busy causes its own delays, whatever its peers do.
const SATURATED_UTILIZATION: f32 = 0.6;

/// From these usages on, twice the usage of the peers explains a delay.
const UTILIZATION_MIN: f32 = 0.2;
const STORE_BYTES_PER_SECOND_MIN: f32 = 4e6;
const DISK_BYTES_PER_SECOND_MIN: f32 = 50e6;

/// A fault gives a node no further work. So this multiple of its usual utilization explains a lack of
/// CPU time, which would follow that work to any other node.
const UTILIZATION_GROWTH_FACTOR: f32 = 1.5;

/// The time by which an exchange may be late if the request threads always wait for a core.
const CORE_WAIT_SECONDS: f32 = 0.1;

/// A node that has not filled its link assumes this rate of it.
pub(super) const LINK_BYTES_PER_SECOND_MAX: f32 = 40e6;

/// If most peers' threads are this late, the cause is a pause or a lack of cores that all share.
const SHARED_STALL_SECONDS: f32 = 0.05;

/// What makes a node slow.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum SlowResource {
    /// The request threads do not run when they are due, although the process has cores to spare.
    #[error("its threads stall")]
    Threads,
    /// The request threads mostly wait for cores that other processes use.
    #[error("other processes take its cores")]
    Cores,
    /// The round trip to every observed peer is long, or that from every observer.
    #[error("its links to the peers are slow")]
    PeerLinks,
    /// Reads of the map are slow.
    #[error("its link to the store is slow")]
    StoreLink,
    /// Reads of the disk cache are slow.
    #[error("its cache disk is slow")]
    Disk,
}

impl SlowResource {
    pub(super) const ALL: [Self; 5] =
        [Self::Threads, Self::Cores, Self::PeerLinks, Self::StoreLink, Self::Disk];

    /// Returns whether the requests that the node only forwards are slow too.
    pub(crate) fn delays_forwarding(self) -> bool {
        matches!(self, Self::Threads | Self::Cores | Self::PeerLinks)
    }

    /// Returns the delay above which a node is slow if its peers have `peer_delay`. Each constant
    /// alone would take a warm query near 25 ms, or a swap beyond the 200 ms that queries may ignore.
    fn compute_delay_limit(self, peer_delay: f32) -> f32 {
        match self {
            Self::Threads | Self::PeerLinks => 0.012 + 3.0 * peer_delay,
            Self::Cores => 0.5 + peer_delay,
            Self::StoreLink => 0.08 + 1.5 * peer_delay,
            Self::Disk => 0.02 + 3.0 * peer_delay,
        }
    }
}

/// A delay in the last two periods. In seconds, but for the cores as a share of the time.
///
/// A node compares its lower value with its peers' higher ones, so neither the first node to notice a
/// shared fault nor the last to see it end stands out.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct Delay {
    pub(super) lower: f32,
    pub(super) higher: f32,
}

impl Delay {
    pub(super) fn combine(self, other: Self, select: fn(f32, f32) -> f32) -> Self {
        Self { lower: select(self.lower, other.lower), higher: select(self.higher, other.higher) }
    }
}

/// A node's delays and its recent usage.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct DelayReport {
    /// By [`SlowResource`], if it has samples.
    pub(super) delays: [Option<Delay>; SlowResource::ALL.len()],
    /// The share of its capacity that the process keeps busy.
    pub(super) utilization: f32,
    pub(super) store_bytes_per_second: f32,
    pub(super) disk_bytes_per_second: f32,
    /// The rate at which the node has recently filled its link. It follows the report in a
    /// [`Status`](crate::peer::Status), and release 0.4.0 omits it.
    #[serde(skip)]
    pub(crate) link_bytes_per_second: Option<f32>,
    /// The mean utilization of the last minutes, which only the node itself needs.
    #[serde(skip)]
    pub(super) usual_utilization: Option<f32>,
}

/// Returns whether the threads of most `peers` have stalled.
pub(super) fn has_shared_stall(peers: &[DelayReport]) -> bool {
    let stalls = peers.iter().filter_map(|peer| peer.delays[SlowResource::Threads as usize]);
    stalls.filter(|stall| stall.higher >= SHARED_STALL_SECONDS).count() * 2 > peers.len()
}

impl DelayReport {
    /// Returns whether most of the node's exchanges wait in a queue, whatever its peers' do.
    pub(super) fn has_link_queue(&self) -> bool {
        use SlowResource::{PeerLinks, StoreLink};
        let [peers, store] = [PeerLinks, StoreLink].map(|resource| self.delays[resource as usize]);
        peers.is_some_and(|delay| delay.higher > PeerLinks.compute_delay_limit(0.0))
            || store.is_some_and(|delay| delay.lower > StoreLink.compute_delay_limit(0.08))
    }

    /// Returns the first resource whose delay stands out from those of `peers`, and is not explained.
    pub(crate) fn find_slow_resource(&self, peers: &[Self]) -> Option<SlowResource> {
        let exceeds_peers = |usage_min: f32, get_usage: fn(&Self) -> f32| {
            let peer_usage = compute_upper_median(peers.iter().map(get_usage)).unwrap_or(0.0);
            get_usage(self) > usage_min.max(2.0 * peer_usage)
        };
        let is_computing = self.utilization > SATURATED_UTILIZATION
            || exceeds_peers(UTILIZATION_MIN, |report| report.utilization);
        let has_more_work = self.usual_utilization.is_some_and(|usual| {
            self.utilization > UTILIZATION_MIN.max(UTILIZATION_GROWTH_FACTOR * usual)
        });
        // A transfer explains nothing if the peers' links would carry it easily.
        let link_rates = peers.iter().filter_map(|peer| peer.link_bytes_per_second);
        let link_rate = link_rates.fold(LINK_BYTES_PER_SECOND_MAX, f32::min);
        let is_transferring =
            exceeds_peers(STORE_BYTES_PER_SECOND_MIN.max(link_rate / 2.0), |report| {
                report.store_bytes_per_second
            });
        let is_reading_disk =
            exceeds_peers(DISK_BYTES_PER_SECOND_MIN, |report| report.disk_bytes_per_second);
        SlowResource::ALL.into_iter().find(|&resource| {
            let is_explained = match resource {
                SlowResource::Threads | SlowResource::Cores => is_computing || has_more_work,
                SlowResource::PeerLinks => is_computing || is_transferring,
                SlowResource::StoreLink => is_transferring,
                SlowResource::Disk => is_computing || is_reading_disk,
            };
            let get_delay = |report: &Self| report.delays[resource as usize];
            let get_peer_delay = |peer: &Self| {
                // A peer whose threads stall answers late on any link.
                let stall = peer.delays[SlowResource::Threads as usize];
                let stall = stall.filter(|_| resource == SlowResource::PeerLinks);
                get_delay(peer).into_iter().chain(stall).map(|delay| delay.higher).reduce(f32::max)
            };
            // This node's own stalls delay the start and the end of each exchange that it measures.
            let get_own_delay =
                |cause: SlowResource| self.delays[cause as usize].map_or(0.0, |delay| delay.higher);
            let tolerance = match resource {
                SlowResource::Threads | SlowResource::Cores => 0.0,
                _ => {
                    2.0 * get_own_delay(SlowResource::Threads)
                        + CORE_WAIT_SECONDS * get_own_delay(SlowResource::Cores)
                }
            };
            let limit = compute_upper_median(peers.iter().filter_map(get_peer_delay))
                .map(|peer_delay| resource.compute_delay_limit(peer_delay) + tolerance);
            !is_explained
                && get_delay(self).zip(limit).is_some_and(|(delay, limit)| delay.lower > limit)
        })
    }
}

/// Of four values, this is the second highest, so one slow peer hides no other.
fn compute_upper_median(values: impl Iterator<Item = f32>) -> Option<f32> {
    let mut values = Vec::from_iter(values);
    values.sort_by(f32::total_cmp);
    values.get(values.len() / 2).copied()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_report(resource: SlowResource, delay: f32, utilization: f32) -> DelayReport {
        let mut report = DelayReport { utilization, ..DelayReport::default() };
        report.delays[resource as usize] = Some(Delay { lower: delay, higher: delay });
        report
    }

    #[test]
    fn delay_counts_only_if_most_peers_lack_it() {
        for resource in SlowResource::ALL {
            let [slow, fast] = [0.8, 0.001].map(|delay| create_report(resource, delay, 0.1));
            assert_eq!(slow.find_slow_resource(&[fast, fast, fast, slow]), Some(resource));
            assert_eq!(slow.find_slow_resource(&[fast, fast, slow, slow]), None);
            assert_eq!(slow.find_slow_resource(&[DelayReport::default()]), None);
        }
    }

    #[test]
    fn transfers_explain_a_slow_link_only_if_they_would_fill_half_of_a_peers() {
        for (own_rate, peer_link_rate, is_slow) in [
            (12e6, None, true),
            (12e6, Some(12e6), false),
            (5e6, Some(12e6), true),
            (25e6, None, false),
        ] {
            let mut report = create_report(SlowResource::PeerLinks, 0.05, 0.1);
            let mut peer = create_report(SlowResource::PeerLinks, 0.001, 0.1);
            (report.store_bytes_per_second, peer.link_bytes_per_second) =
                (own_rate, peer_link_rate);
            assert_eq!(report.find_slow_resource(&[peer]).is_some(), is_slow, "{own_rate}");
        }
    }

    #[test]
    fn node_that_has_got_more_work_is_not_slow_for_its_lack_of_cores() {
        for resource in [SlowResource::Threads, SlowResource::Cores] {
            for (utilization, usual, is_slow) in
                [(0.4, 0.2, false), (0.4, 0.4, true), (0.1, 0.01, true), (0.7, 0.7, false)]
            {
                let mut report = create_report(resource, 0.7, utilization);
                report.usual_utilization = Some(usual);
                let cause = report.find_slow_resource(&[create_report(resource, 0.001, 0.3)]);
                assert_eq!(cause.is_some(), is_slow, "{resource} at {utilization}");
            }
        }
    }

    #[test]
    fn wait_for_cores_explains_a_slightly_longer_round_trip() {
        let mut peer = create_report(SlowResource::PeerLinks, 0.001, 0.3);
        peer.delays[SlowResource::Cores as usize] = Some(Delay { lower: 0.1, higher: 0.1 });
        for (core_wait, is_slow) in [(0.05, true), (0.4, false)] {
            let mut report = create_report(SlowResource::PeerLinks, 0.04, 0.3);
            report.delays[SlowResource::Cores as usize] =
                Some(Delay { lower: core_wait, higher: core_wait });
            assert_eq!(report.find_slow_resource(&[peer]).is_some(), is_slow, "{core_wait}");
        }
    }

    #[test]
    fn own_load_explains_a_wait_for_cores() {
        for (utilization, peer_utilization, is_slow) in
            [(0.25, 0.3, true), (0.15, 0.0, true), (0.45, 0.2, false), (0.7, 0.7, false)]
        {
            let peer = create_report(SlowResource::Cores, 0.05, peer_utilization);
            let report = create_report(SlowResource::Cores, 0.7, utilization);
            assert_eq!(report.find_slow_resource(&[peer]).is_some(), is_slow, "{utilization}");
        }
    }
}
