//! Drives two owners of one namespace through random schedules. Both may commit at any time, requests
//! and answers are delayed without limit, and arrival times are random.

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use super::*;

const SEED_COUNT: u64 = 10_000;
const STEP_COUNT: u64 = 1500;
const CALL_COUNT_MAX: usize = 4;

/// A rule that the model may omit.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Weakness {
    /// The owner takes the request itself as the proof.
    NoChallenge,
    /// An answer to an earlier challenge counts for the latest one.
    ReusedNonce,
    /// A group does not report the version of its base.
    UnobservedVersion,
    /// The owner assumes that its rejected swap has produced the next version.
    UnrevokedVersion,
    /// A write commits with an invalidated confirmation.
    SingleChallenge,
}

struct Call {
    row_id: u64,
    sent_at: u64,
    abandoned_at: Option<u64>,
}

/// A copy of a call's request on one owner.
struct Attempt {
    call_index: usize,
    owner_index: usize,
    key: OrderKey,
    /// The steps of its latest challenge, and of the latest one that the client has answered.
    challenged_at: Option<u64>,
    answered_at: Option<u64>,
}

struct Swap {
    base_version: u64,
    call_index: usize,
    key: OrderKey,
}

#[derive(Default)]
struct Owner {
    state: OrderState,
    cached_version: u64,
    swap: Option<Swap>,
}

struct Model {
    random: StdRng,
    weakness: Option<Weakness>,
    calls: Vec<Call>,
    attempts: Vec<Attempt>,
    owners: [Owner; 2],
    /// The call of each version.
    commits: Vec<usize>,
    /// The swaps with an unknown outcome.
    late_swaps: Vec<Swap>,
}

impl Model {
    fn run_step(&mut self, step: u64) {
        let first_index = self.calls.len().saturating_sub(CALL_COUNT_MAX);
        let call_index = self.random.random_range(first_index..self.calls.len().max(1));
        let attempt_index = self.random.random_range(0..self.attempts.len().max(1));
        let owner_index = usize::from(self.random.random_bool(0.2));
        match self.random.random_range(0..60) {
            0 => {
                let row_id = u64::from(self.random.random_bool(0.2));
                self.calls.push(Call { row_id, sent_at: step, abandoned_at: None });
            }
            _ if self.calls.is_empty() => {}
            1 => _ = self.calls[call_index].abandoned_at.get_or_insert(step),
            2 | 3 => self.deliver_request(call_index, owner_index),
            4 => self.owners[owner_index].cached_version = self.commits.len() as u64,
            5..8 | 20..30 => self.finish_swap(owner_index),
            8 => {
                let swap = self.late_swaps.pop();
                swap.inspect(|swap| _ = self.apply_swap(swap));
            }
            9 => {
                let state = &mut self.owners[owner_index].state;
                let keys = Vec::from_iter(state.applied.keys().copied());
                if let Some(key) = keys.choose(&mut self.random) {
                    state.forget_application(*key, |_, _| None);
                }
            }
            _ if self.attempts.is_empty() => {}
            10..20 | 30..50 => self.advance_confirmation(attempt_index, step),
            _ => self.start_swap(attempt_index),
        }
    }

    fn deliver_request(&mut self, call_index: usize, owner_index: usize) {
        let arrived_at =
            Instant::default() + Duration::from_millis(self.random.random_range(0..900));
        let state = &mut self.owners[owner_index].state;
        let arrival = WriteArrival { arrived_at, checked_version: 0 };
        let key = state.register_write(arrival, WriteFraming::Single);
        state.set_write_set(key, WriteSet::from_key(self.calls[call_index].row_id));
        if self.random.random_bool(0.7) {
            state.relax_wait_policy(key, WaitPolicy::Never, arrived_at);
        }
        let (challenged_at, answered_at) = (None, None);
        self.attempts.push(Attempt { call_index, owner_index, key, challenged_at, answered_at });
        if self.attempts.len() > CALL_COUNT_MAX {
            let expired = self.attempts.remove(0);
            self.owners[expired.owner_index].state.remove_write(expired.key);
        }
    }

    /// Issues a challenge, lets the client answer it, or delivers the answer.
    fn advance_confirmation(&mut self, attempt_index: usize, step: u64) {
        let attempt = &mut self.attempts[attempt_index];
        let Owner { state, cached_version, .. } = &mut self.owners[attempt.owner_index];
        let has_proof = match self.weakness {
            Some(Weakness::NoChallenge) => true,
            Some(Weakness::ReusedNonce) => attempt.answered_at.is_some(),
            _ => attempt.answered_at == attempt.challenged_at,
        };
        if attempt.challenged_at.is_none() {
            state.observe_version(*cached_version, Instant::default());
            attempt.challenged_at = state.issue_challenge(attempt.key).then_some(step);
        } else if has_proof {
            state.record_proof(attempt.key, ClientProof::Nonce);
            attempt.challenged_at = None;
        } else if self.calls[attempt.call_index].abandoned_at.is_none() {
            attempt.answered_at = attempt.challenged_at;
        } else {
            state.mark_overdue(attempt.key);
        }
    }

    fn start_swap(&mut self, attempt_index: usize) {
        let Attempt { call_index, owner_index, key, .. } = self.attempts[attempt_index];
        let Owner { state, cached_version, swap } = &mut self.owners[owner_index];
        let has_receipt = self.commits[..*cached_version as usize].contains(&call_index);
        if swap.is_some() || has_receipt {
            return;
        }
        if self.weakness != Some(Weakness::UnobservedVersion) {
            state.observe_version(*cached_version, Instant::default());
        }
        let was_confirmed =
            matches!(state.pending[&key].confirmation, Confirmation::Received { .. });
        if state.admit_write(key) == Some(Verdict::Admitted)
            || (was_confirmed && self.weakness == Some(Weakness::SingleChallenge))
        {
            state.record_application(key, *cached_version + 1);
            *swap = Some(Swap { base_version: *cached_version, call_index, key });
        }
    }

    fn apply_swap(&mut self, swap: &Swap) -> bool {
        let is_current = swap.base_version == self.commits.len() as u64;
        self.commits.extend(is_current.then_some(swap.call_index));
        is_current
    }

    fn finish_swap(&mut self, owner_index: usize) {
        let Some(swap) = self.owners[owner_index].swap.take() else { return };
        if self.random.random_bool(0.1) {
            self.owners[owner_index].state.revoke_version();
            return self.late_swaps.push(swap);
        }
        let is_committed = self.apply_swap(&swap);
        let owner = &mut self.owners[owner_index];
        if is_committed {
            owner.state.record_commit(swap.base_version, swap.base_version + 1);
        } else if self.weakness == Some(Weakness::UnrevokedVersion) {
            owner.state.remove_application(swap.key);
        } else {
            owner.state.revoke_application(swap.key);
        }
        owner.cached_version = self.commits.len() as u64;
    }

    /// Reports whether a call has committed after one for its row that was sent after it was abandoned.
    fn has_lost_write(&self) -> bool {
        let calls = Vec::from_iter(self.commits.iter().map(|&index| &self.calls[index]));
        calls.iter().enumerate().any(|(index, older)| {
            calls[..index].iter().any(|newer| {
                newer.row_id == older.row_id
                    && older.abandoned_at.is_some_and(|time| time < newer.sent_at)
            })
        })
    }
}

fn run_model(seed: u64, weakness: Option<Weakness>) -> Model {
    let mut model = Model {
        random: StdRng::seed_from_u64(seed),
        weakness,
        calls: Vec::new(),
        attempts: Vec::new(),
        owners: Default::default(),
        commits: Vec::new(),
        late_swaps: Vec::new(),
    };
    (0..STEP_COUNT).for_each(|step| model.run_step(step));
    model
}

#[test]
fn abandoned_write_never_follows_a_newer_one() {
    let mut commit_count = 0;
    for seed in 0..SEED_COUNT {
        let model = run_model(seed, None);
        assert!(!model.has_lost_write(), "seed {seed}");
        commit_count += model.commits.len() as u64;
    }
    assert!(commit_count > SEED_COUNT, "only {commit_count} commits");
}

#[test]
fn each_weakened_rule_loses_a_write() {
    use Weakness::*;
    for weakness in [NoChallenge, ReusedNonce, UnobservedVersion, UnrevokedVersion, SingleChallenge]
    {
        let seed = (0..SEED_COUNT).find(|&seed| run_model(seed, Some(weakness)).has_lost_write());
        println!("{weakness:?}: {seed:?}");
        assert!(seed.is_some(), "{weakness:?} loses no write");
    }
}
