//! Passes the objects of a worker that is about to leave to the next nodes of their rendezvous order.
//! Coordinators find the copies through reports. A busy namespace has a spare copy, and needs none.

use std::collections::BTreeMap;
use std::time::Duration;

use coldtier_cluster::{Incarnation, Member};
use coldtier_engine::UnitObject;
use coldtier_runtime::Instant;
use futures::future::join_all;

use super::Scatter;
use super::assignment::{count_choices, is_warm};
use crate::rpc::{ObjectDemand, ObjectReport, ObjectRequest, PeerMessage};

const POLL_INTERVAL: Duration = Duration::from_millis(200);

impl Scatter {
    /// Waits until another node has each object that queries have used here, or until `deadline`.
    pub(crate) async fn hand_over_objects(&self, deadline: Instant) {
        let (map, own) = (self.peers.cluster.get_map(), self.peers.cluster.get_incarnation());
        let objects = self.worker.list_warm_objects();
        let list_successors = |object: &UnitObject| {
            let mut members = map.select_workers(&object.key, count_choices(1) + 1);
            members.retain(|member| member.incarnation != own);
            members.truncate(count_choices(1));
            members
        };
        let successors = Vec::from_iter(objects.iter().map(list_successors));
        let get_report = async |object, member, demand| {
            let objects = vec![ObjectRequest { object: UnitObject::clone(object), demand }];
            let message = PeerMessage::ReportObjects { objects };
            let reports: Vec<ObjectReport> =
                self.peers.send_message(member, &message, deadline).await?;
            reports.first().copied()
        };
        let surveys = objects.iter().zip(&successors).map(|(object, members)| {
            join_all(members.iter().map(|&member| get_report(object, member, ObjectDemand::None)))
        });
        let surveys = join_all(surveys).await;

        let (mut loads, mut load_counts) = (Vec::new(), BTreeMap::<Incarnation, usize>::new());
        for ((object, members), states) in objects.iter().zip(successors).zip(surveys) {
            let available = members.into_iter().zip(&states).filter(|(_, state)| state.is_some());
            let get_count = |member: &&Member| load_counts.get(&member.incarnation).copied();
            if !states.iter().flatten().any(is_warm)
                && let Some(member) = available.map(|(member, _)| member).min_by_key(get_count)
            {
                *load_counts.entry(member.incarnation).or_default() += 1;
                loads.push(async move {
                    while get_report(object, member, ObjectDemand::Required)
                        .await
                        .is_some_and(|r| r.is_loading)
                        && self.runtime.now() < deadline
                    {
                        self.runtime.sleep(POLL_INTERVAL).await;
                    }
                });
            }
        }
        join_all(loads).await;
    }
}
