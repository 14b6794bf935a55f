//! Searches for an order of one round's requests in which the model gives every response.

use std::collections::{BTreeMap, HashSet, VecDeque};
use std::ops::Range;
use std::rc::Rc;

use crate::consistency::lifecycle::model::{Contents, Operation, Reply};
use crate::consistency::lifecycle::{Call, Response};
use crate::consistency::record::{Exchange, Micros};

/// Bounds the time and memory that one round takes.
const CANDIDATE_COUNT_MAX: usize = 1_000_000;

/// Holds the contents of a namespace.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) enum StateKey {
    Namespace(usize),
    /// The snapshot that the clone with this step index has read and not yet committed.
    CloneSource(usize),
}

/// A group's state. An absent namespace has no entry.
pub(super) type State = BTreeMap<StateKey, Rc<Contents>>;

/// A set of step indexes.
type StepSet = u64;

/// An atomic effect of a call.
#[derive(Clone)]
pub(super) struct Step<'a> {
    pub call: &'a Call,
    pub interval: Range<Micros>,
    /// `None` if the outcome is unknown, so that the step may be omitted.
    pub response: Option<&'a Response>,
    /// A clone has two steps: it reads its source, and commits in the step with the next index.
    is_source_read: bool,
}

impl Step<'_> {
    pub(super) fn get_version(&self) -> Option<u64> {
        self.response.filter(|_| !self.is_source_read)?.snapshot_version
    }

    /// Reports whether this step is a write that prevents the abandoned `other` from applying.
    fn is_fence_of(&self, other: &Self) -> bool {
        (self.call.operation.is_write() && self.get_version().is_some())
            && self.call.namespace_index == other.call.namespace_index
            && self.interval.start > other.interval.end
    }
}

/// Returns the effects that the API permits for the attempts of `call`.
pub(super) fn list_steps(call: &Call) -> Vec<Step<'_>> {
    let is_unavailable = |attempt: &Exchange<Response>| {
        attempt.result.as_ref().is_err_and(|f| f.is_refusal && f.status == Some(503))
    };
    let (failed_count, response) =
        call.find_response().map_or((call.attempts.len(), None), |(index, r)| (index, Some(r)));
    // `unavailable` also denies the earlier attempts, and so does a lost compare-and-set.
    let undenied = call.attempts[..failed_count].rsplit(is_unavailable).next().unwrap_or_default();
    let is_lost = matches!(
        (&call.operation, response.map(|response| &response.reply)),
        (Operation::CompareAndSet { .. }, Some(Reply::Written(0)))
    );
    let mut unknown: Vec<_> = (undenied.iter())
        .filter(|attempt| attempt.result.as_ref().is_err_and(|failure| !failure.is_refusal))
        .filter(|_| call.operation.is_write() && (call.has_key || !is_lost))
        .map(|attempt| attempt.sent..attempt.finished)
        .collect();
    let mut answered =
        call.attempts.get(failed_count).map(|attempt| attempt.sent..attempt.finished);
    if call.has_key
        && let Some((first, last)) = unknown.first().zip(unknown.last())
    {
        let is_acknowledged = response.is_some_and(|response| response.snapshot_version.is_some());
        let remaining = match &mut answered {
            Some(interval) if is_acknowledged => {
                interval.start = first.start;
                None
            }
            // The refusal found no receipt, so an earlier attempt can apply only after it.
            Some(interval) => Some(interval.end + 1..interval.end + 1),
            None => Some(first.start..last.end),
        };
        unknown = Vec::from_iter(remaining);
    }
    let phases: &[bool] = match call.operation {
        Operation::Purge => &[],
        Operation::Clone { .. } => &[true, false],
        _ => &[false],
    };
    let unknown = unknown.into_iter().map(|interval| (interval, None));
    let create_steps = |(interval, response): (Range<Micros>, _)| {
        let step = Step { call, interval, response, is_source_read: false };
        phases.iter().map(move |&is_source_read| Step { is_source_read, ..step.clone() })
    };
    unknown.chain(answered.map(|interval| (interval, response))).flat_map(create_steps).collect()
}

/// An order that explains a round.
pub(super) struct Linearization {
    /// The state after it. The reads that end a round leave only one.
    pub state: State,
    /// The number of its steps that have an unknown outcome.
    pub unknown_count: usize,
}

/// Tries the orders with the fewest unknown steps first.
pub(super) fn find_linearization(state: State, steps: &[Step]) -> Result<Linearization, String> {
    if steps.len() > StepSet::BITS as usize {
        return Err(format!("it has {} steps, expected at most {}", steps.len(), StepSet::BITS));
    }
    let select_steps = |is_selected: &dyn Fn(&Step) -> bool| -> StepSet {
        steps.iter().enumerate().map(|(index, step)| u64::from(is_selected(step)) << index).sum()
    };
    let required = select_steps(&|step| step.response.is_some());
    let source_reads = select_steps(&|step| step.is_source_read);
    let find_constraints = |(index, step): (usize, &Step)| {
        let earlier = select_steps(&|other| other.interval.end < step.interval.start);
        let predecessors = (earlier & required) | (source_reads & ((1 << index) >> 1));
        (predecessors, select_steps(&|other| other.is_fence_of(step)) | (1 << index))
    };
    let constraints: Vec<_> = steps.iter().enumerate().map(find_constraints).collect();

    let (mut queue, mut visited) = (VecDeque::from([(0, state)]), HashSet::new());
    while let Some((applied, state)) = queue.pop_front() {
        if applied & required == required {
            let unknown_count = StepSet::count_ones(applied & !required & !source_reads) as usize;
            return Ok(Linearization { state, unknown_count });
        }
        if visited.len() > CANDIDATE_COUNT_MAX {
            return Err(format!("none of {CANDIDATE_COUNT_MAX} partial orders explains it"));
        }
        for (index, &(predecessors, excluders)) in constraints.iter().enumerate() {
            if applied & predecessors == predecessors
                && applied & excluders == 0
                && let Some(next_state) = apply_step(state.clone(), &steps[index], index)
                && let candidate = (applied | (1 << index), next_state)
                && visited.insert(candidate.clone())
            {
                match steps[index].response {
                    Some(_) => queue.push_front(candidate),
                    None => queue.push_back(candidate),
                }
            }
        }
    }
    Err("no order explains it".into())
}

/// Returns `None` if the model's reply differs from the recorded one.
fn apply_step(mut state: State, step: &Step, step_index: usize) -> Option<State> {
    let (key, contents) = match step.call.operation {
        Operation::Clone { source_index, .. } if step.is_source_read => {
            let source = state.get(&StateKey::Namespace(source_index)).cloned();
            (StateKey::CloneSource(step_index + 1), source)
        }
        ref operation => {
            let key = StateKey::Namespace(step.call.namespace_index);
            let [mut contents, source] = [key, StateKey::CloneSource(step_index)]
                .map(|key| state.remove(&key).map(Rc::unwrap_or_clone));
            let reply = operation.apply_to(&mut contents, source);
            if step.response.is_some_and(|response| response.reply != reply) {
                return None;
            }
            (key, contents.map(Rc::new))
        }
    };
    state.extend(contents.map(|contents| (key, contents)));
    Some(state)
}
