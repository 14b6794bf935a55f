//! Derives the order of the writes from the write log, and checks it against their responses.

use std::collections::BTreeMap;

use super::{NamespaceRecord, Promise, Report};
use crate::consistency::record::WriteEntry;

/// Returns the applied writes in order, or `None` if no order can explain the queries.
pub(super) fn check_writes<'a>(
    record: &NamespaceRecord<'a>,
    report: &mut Report,
) -> Option<Vec<&'a WriteEntry>> {
    let Some(write_log) = record.write_log else {
        report.add_violation(Promise::Durability, "the record has no final read-back".into());
        return None;
    };
    let successors: BTreeMap<_, _> = write_log.links.iter().copied().collect();
    for write in &record.writes {
        check_outcome(write, successors.contains_key(&write.write_id), report);
    }
    report.checked_count += record.writes.len();
    let order = follow_links(record, successors).and_then(|order| {
        check_versions(&order, report)?;
        Ok(order)
    });
    let order = order.map_err(|message| report.add_violation(Promise::WriteOrder, message)).ok()?;
    check_real_time(&order, report);
    Some(order)
}

fn check_outcome(write: &WriteEntry, is_applied: bool, report: &mut Report) {
    let (id, version) = (write.write_id, write.get_version());
    let class = match (version, write.is_refused(), is_applied) {
        (Some(_), ..) => "writes acknowledged",
        (None, true, _) => "writes refused",
        (None, false, true) => "writes with an unknown outcome, applied",
        (None, false, false) => "writes with an unknown outcome, not applied",
    };
    report.add_count(class, 1);
    report.add_count("writes repeated with their key", usize::from(write.attempts.len() > 1));
    let describe = |problem| format!("write {id} {problem}: {:?}", write.attempts);
    if version.is_some() && !is_applied {
        report.add_violation(Promise::Durability, describe("is lost"));
    }
    if write.is_refused() && is_applied {
        report.add_violation(Promise::Refusal, describe("was refused but is applied"));
    }
    let mut versions = write.attempts.iter().filter_map(|attempt| attempt.result.as_ref().ok());
    if versions.any(|&other| Some(other) != version) {
        report.add_violation(Promise::Idempotency, describe("has several versions"));
    }
}

/// A write that is applied again resets its link, which disconnects the writes in between.
fn follow_links<'a>(
    record: &NamespaceRecord<'a>,
    mut successors: BTreeMap<u64, Option<u64>>,
) -> Result<Vec<&'a WriteEntry>, String> {
    let writes: BTreeMap<_, _> = record.writes.iter().map(|&w| (w.write_id, w)).collect();
    let (mut order, mut next_id) = (Vec::new(), Some(0));
    while let Some(id) = next_id {
        order.push(*writes.get(&id).ok_or_else(|| format!("write {id} was never sent"))?);
        let link = successors.remove(&id);
        next_id = link.ok_or_else(|| format!("write {id} is absent or twice in the write log"))?;
    }
    match successors.first_key_value() {
        Some((id, _)) => Err(format!("write {id} is applied but is no write's successor")),
        None => Ok(order),
    }
}

fn check_versions(order: &[&WriteEntry], report: &mut Report) -> Result<(), String> {
    let versions: Vec<_> =
        order.iter().filter_map(|write| Some((write.write_id, write.get_version()?))).collect();
    for (&(id, version), &(next_id, next_version)) in versions.iter().zip(versions.iter().skip(1)) {
        report.add_count("writes that share a version", usize::from(version == next_version));
        if version > next_version {
            return Err(format!(
                "write {id} of version={version} precedes write {next_id} of version={next_version}"
            ));
        }
    }
    Ok(())
}

/// No write may follow one that started after it ended, unless neither was acknowledged.
fn check_real_time(order: &[&WriteEntry], report: &mut Report) {
    // The preceding write that started last, among all and among the acknowledged ones.
    let (mut latest, mut latest_acknowledged) = (None::<&WriteEntry>, None::<&WriteEntry>);
    for &write in order {
        let is_acknowledged = write.get_version().is_some();
        let (promise, predecessor) = if is_acknowledged {
            (Promise::WriteOrder, latest)
        } else {
            (Promise::NoReplay, latest_acknowledged)
        };
        if let Some(newer) = predecessor.filter(|other| other.get_start() > write.get_end()) {
            let message = format!(
                "write {} {:?} is applied after the newer write {} {:?}",
                write.write_id, write.attempts, newer.write_id, newer.attempts
            );
            report.add_violation(promise, message);
        }
        let select_later = |other: Option<_>| {
            other.into_iter().chain([write]).max_by_key(|write| write.get_start())
        };
        latest = select_later(latest);
        if is_acknowledged {
            latest_acknowledged = select_later(latest_acknowledged);
        }
    }
}
