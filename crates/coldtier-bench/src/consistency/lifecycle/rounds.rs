//! Sends and records the rounds of one group of namespaces.

use std::time::Duration;

use anyhow::{Result, ensure};
use bytes::Bytes;
use futures::future::join_all;
use reqwest::Method;
use serde::de::Error as _;

use super::model::{ATTRIBUTE_COUNT, Operation, Reply};
use super::wire::{ROW_COUNT, decode_response, decode_version, encode_pinned_scan, encode_request};
use super::{Call, Response, RoundEntry};
use crate::client::RequestError;
use crate::consistency::record::Entry;
use crate::consistency::recorder::{
    QUERY_TIMEOUT, RECOVERY_TIMEOUT, RETRY_INTERVAL, Recorder, WRITE_TIMEOUTS,
};
use crate::random::Random;

const NAMESPACE_COUNT: usize = 6;
/// The checker's search is exponential in the attempts with an unknown outcome.
const ATTEMPT_COUNT_MAX: usize = 3;

/// Lets the other client of a round change a pinned namespace.
const PIN_DURATION: Duration = Duration::from_millis(400);

/// The client of one group.
pub struct Group<'a> {
    recorder: &'a Recorder,
    group_index: usize,
    name_prefix: String,
    random: Random,
    /// By namespace: the value of row 0 in the latest read.
    observed_values: [u64; NAMESPACE_COUNT],
}

impl<'a> Group<'a> {
    /// Creates the client. Its namespaces are absent at first.
    pub fn new(recorder: &'a Recorder, group_index: usize, seed: u64) -> Self {
        let name_prefix = format!("{}group{group_index}-", recorder.name_prefix);
        let random = Random::new(seed, u64::MAX - group_index as u64);
        Self { recorder, group_index, name_prefix, random, observed_values: [0; NAMESPACE_COUNT] }
    }

    /// Runs rounds of two concurrent clients until `end`.
    pub async fn run_rounds(&mut self, end: Duration) -> Result<()> {
        while self.recorder.driver.get_time() < end {
            let target = self.random.sample_zipf(NAMESPACE_COUNT, 0.5);
            let [source, bystander] = [(); 2].map(|()| {
                (target + 1 + self.random.sample_index(NAMESPACE_COUNT - 1)) % NAMESPACE_COUNT
            });
            // The second client competes for the target, or changes the source of a clone.
            let rival = *self.random.choose_item(&[(target, source), (source, target)]);
            let clients = [(target, source), rival].map(|(index, source_index)| {
                let mut random = Random::new(self.random.sample_u64(), 0);
                let expected = self.observed_values[index];
                (index, generate_operations(source_index, expected, &mut random), random)
            });
            let run_client = async |(index, operations, mut random): (_, Vec<_>, _)| {
                let mut calls = Vec::new();
                for operation in operations {
                    calls.push(self.execute_sdk_call(index, operation, &mut random).await);
                }
                calls
            };
            let calls = join_all(clients.map(run_client)).await.concat();
            self.finish_round(calls, &[target, source, bystander]).await?;
        }
        Ok(())
    }

    /// Reads every namespace.
    pub async fn read_back(&mut self) -> Result<()> {
        self.finish_round(Vec::new(), &Vec::from_iter(0..NAMESPACE_COUNT)).await
    }

    /// Deletes the namespaces.
    pub async fn delete_namespaces(&self) -> Result<()> {
        for index in 0..NAMESPACE_COUNT {
            let name = format!("{}{index}", self.name_prefix);
            self.recorder.driver.client.delete_namespace(&name).await?;
        }
        Ok(())
    }

    /// Fences the failed writes of `calls` with acknowledged ones, reads `read_indexes`, and
    /// records the round.
    async fn finish_round(&mut self, mut calls: Vec<Call>, read_indexes: &[usize]) -> Result<()> {
        let client_call_count = calls.len();
        for index in 0..NAMESPACE_COUNT {
            let writes =
                calls.iter().filter(|c| c.namespace_index == index && c.operation.is_write());
            if writes.flat_map(|call| &call.attempts).any(|attempt| attempt.result.is_err()) {
                let (ids, value) = (ROW_COUNT..ROW_COUNT + 1, generate_value(&mut self.random));
                let fence = Operation::Upsert { ids, value, attribute_index: None };
                calls.push(self.retry_until_answered(index, fence, Some(value)).await);
            }
        }
        let reads = read_indexes.iter().flat_map(|&index| {
            [Operation::ReadRows, Operation::ReadSchema, Operation::ReadListing]
                .map(|operation| self.retry_until_answered(index, operation, None))
        });
        calls.extend(join_all(reads).await);
        let round = RoundEntry { group_index: self.group_index, calls: calls.clone() };
        self.recorder.add_entry(Entry::Round(round));

        for Call { namespace_index, operation, attempts, .. } in &calls[client_call_count..] {
            let result = &attempts[attempts.len() - 1].result;
            ensure!(
                result.is_ok(),
                "{}{namespace_index} did not answer {operation:?} within {RECOVERY_TIMEOUT:?}: {result:?}",
                self.name_prefix
            );
            if let Ok(Response { reply: Reply::Rows(rows), .. }) = result {
                self.observed_values[*namespace_index] = rows.first().map_or(0, |row| row.value);
            }
        }
        Ok(())
    }

    /// Retries as the SDKs do. Half of the writes have a key, and some of those repeat an
    /// acknowledged request.
    async fn execute_sdk_call(
        &self,
        namespace_index: usize,
        operation: Operation,
        random: &mut Random,
    ) -> Call {
        let key = (operation.is_write() && random.sample_bool(0.5)).then(|| random.sample_u64());
        let timeout = *random.choose_item(&WRITE_TIMEOUTS);
        let mut call =
            Call { namespace_index, operation, has_key: key.is_some(), attempts: Vec::new() };
        loop {
            let retry_delay = self.send_attempt(&mut call, key, timeout).await;
            let is_repeated =
                call.has_key && call.get_version().is_some() && random.sample_bool(0.2);
            match retry_delay.or(is_repeated.then_some(Duration::ZERO)) {
                Some(delay) if call.attempts.len() < ATTEMPT_COUNT_MAX => {
                    tokio::time::sleep(delay).await
                }
                _ => return call,
            }
        }
    }

    async fn retry_until_answered(
        &self,
        namespace_index: usize,
        operation: Operation,
        key: Option<u64>,
    ) -> Call {
        let deadline = self.recorder.driver.get_time() + RECOVERY_TIMEOUT;
        let mut call =
            Call { namespace_index, operation, has_key: key.is_some(), attempts: Vec::new() };
        loop {
            self.send_attempt(&mut call, key, QUERY_TIMEOUT).await;
            let is_answered = call.attempts.last().is_some_and(|attempt| attempt.result.is_ok());
            if is_answered || self.recorder.driver.get_time() >= deadline {
                return call;
            }
            tokio::time::sleep(RETRY_INTERVAL).await;
        }
    }

    /// Sends `call` to a random node. Returns the delay of an SDK's retry, if it makes one.
    async fn send_attempt(
        &self,
        call: &mut Call,
        key: Option<u64>,
        timeout: Duration,
    ) -> Option<Duration> {
        let retry_count = call.attempts.len() as u32;
        let client = self.recorder.driver.client.with_retry_count(Some(retry_count));
        let (name_prefix, index, operation) =
            (self.name_prefix.clone(), call.namespace_index, call.operation.clone());
        let (method, route, body) =
            crate::run_blocking(move || encode_request(&name_prefix, index, &operation)).await;
        let (node_index, key) = (client.choose_node(), key.map(|key| key.to_string()));
        let mut retry_delay = None;
        let request = async {
            let mut result =
                client.send_once(node_index, method, &route, body, key.as_deref(), timeout).await;
            if let (Operation::ReadPinnedRows, Ok(pin)) = (&call.operation, &result) {
                result = self.query_pinned_snapshot(&route, decode_version(pin)?).await;
            }
            decode_response(&call.operation, result).inspect_err(|error| {
                retry_delay =
                    error.get_sdk_retry_delay(retry_count.min(ATTEMPT_COUNT_MAX as u32), 0.0);
            })
        };
        let exchange = self.recorder.record_exchange(node_index, request).await;
        call.attempts.push(exchange);
        retry_delay
    }

    /// An answer of another version than `snapshot_version` counts as malformed.
    async fn query_pinned_snapshot(
        &self,
        pin_route: &str,
        snapshot_version: u64,
    ) -> Result<Bytes, RequestError> {
        tokio::time::sleep(PIN_DURATION).await;
        let client = &self.recorder.driver.client;
        let (node_index, (route, body)) =
            (client.choose_node(), encode_pinned_scan(pin_route, snapshot_version));
        let body =
            client.send_once(node_index, Method::POST, &route, body, None, QUERY_TIMEOUT).await?;
        match decode_version(&body)? {
            version if version == snapshot_version => Ok(body),
            version => {
                let message = format!("version={version}, expected the pinned {snapshot_version}");
                Err(serde_json::Error::custom(message).into())
            }
        }
    }
}

/// Returns the sequential operations of one client in one round.
fn generate_operations(source_index: usize, expected: u64, random: &mut Random) -> Vec<Operation> {
    let (value, attribute_index) = (generate_value(random), random.sample_index(ATTRIBUTE_COUNT));
    let create_upsert =
        |ids| Operation::Upsert { ids, value, attribute_index: Some(attribute_index) };
    let create_change = |is_drop| Operation::ChangeSchema { attribute_index, is_drop };
    let clone = Operation::Clone { source_index, is_branch: random.sample_bool(0.7) };
    match random.sample_index(26) {
        0..8 => vec![Operation::CompareAndSet { expected, value }],
        8..11 => vec![create_upsert(1..2)],
        11..13 => vec![create_upsert(0..ROW_COUNT)],
        13..15 => vec![create_change(random.sample_bool(0.5))],
        15 => vec![create_change(true), create_change(false)],
        16..19 => vec![Operation::DeleteNamespace, clone],
        19 => vec![Operation::DeleteRows, clone],
        20 => vec![clone],
        21 => vec![Operation::DeleteNamespace, create_upsert(0..ROW_COUNT)],
        22 => vec![Operation::DeleteNamespace, Operation::Purge],
        23 => vec![Operation::Purge],
        _ => vec![Operation::ReadPinnedRows],
    }
}

/// Returns a value for which the server infers the type `int`.
fn generate_value(random: &mut Random) -> u64 {
    random.sample_u64() >> 16
}
