//! Gives local nodes cores of their own, through `taskset`.

use std::path::Path;
use std::process::Command;

use anyhow::{Context, Result, ensure};

/// How many cores the nodes of a local cluster get.
#[derive(Clone, Copy, Debug)]
pub enum NodeCores {
    /// Each node has this many of its own.
    PerNode(usize),
    /// All nodes share this many.
    Shared(usize),
}

/// The cores of each node, or of all nodes, as lists for `taskset`.
pub(crate) struct CoreAssignment(Vec<String>);

impl CoreAssignment {
    /// Divides the first cores of this process's affinity mask between the nodes. If any are left,
    /// it confines this process and its other children to those.
    pub(crate) fn reserve_cores(node_count: usize, node_cores: NodeCores) -> Result<Self> {
        let (list_count, list_length) = match node_cores {
            NodeCores::PerNode(core_count) => (node_count, core_count),
            NodeCores::Shared(core_count) => (1, core_count),
        };
        let cores = list_allowed_cores()?;
        let reserved_count = list_count * list_length;
        ensure!(
            (1..=cores.len()).contains(&reserved_count),
            "the nodes need {reserved_count} cores, expected 1 to {}",
            cores.len()
        );
        let (reserved, remaining) = cores.split_at(reserved_count);
        if !remaining.is_empty() {
            let mut command = Command::new("taskset");
            command.args(["--all-tasks", "--pid", "--cpu-list", &remaining.join(",")]);
            command.arg(std::process::id().to_string()).output().context("running taskset")?;
        }
        Ok(Self(reserved.chunks(list_length).map(|cores| cores.join(",")).collect()))
    }

    /// Returns a command that runs `executable` on the cores of a node.
    pub(crate) fn create_node_command(&self, node_index: usize, executable: &Path) -> Command {
        let mut command = Command::new("taskset");
        command.args(["--cpu-list", &self.0[node_index % self.0.len()]]).arg(executable);
        command
    }
}

/// Returns the numbers of the cores in this process's affinity mask.
fn list_allowed_cores() -> Result<Vec<String>> {
    let status =
        std::fs::read_to_string("/proc/self/status").context("reading the affinity mask")?;
    let list = status.lines().find_map(|line| line.strip_prefix("Cpus_allowed_list:"));
    let mut cores = Vec::new();
    for range in list.context("/proc/self/status has no affinity mask")?.trim().split(',') {
        let (first, last) = range.split_once('-').unwrap_or((range, range));
        cores.extend((first.parse::<usize>()?..=last.parse()?).map(|core| core.to_string()));
    }
    Ok(cores)
}
