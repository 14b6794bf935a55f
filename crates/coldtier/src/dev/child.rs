//! A child process of `coldtier dev`.

use std::fs::{self, File};
use std::path::PathBuf;
use std::process::Stdio;

use anyhow::{Context, Result, anyhow};
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::process::{Child, ChildStdin, Command};

const LOG_EXCERPT_LINE_COUNT: usize = 10;

/// Exits when its parent does, for any reason, because that closes its standard input.
pub(super) struct ChildProcess {
    pub(super) name: String,
    pub(super) process_id: u32,
    child: Child,
    /// Held apart from `child`, whose `wait` would close it.
    _stdin: Option<ChildStdin>,
    log_path: PathBuf,
}

/// Returns a command that runs `coldtier SUBCOMMAND` without the user's own storage settings.
pub(super) fn build_command(subcommand: &str) -> Result<Command> {
    let mut command = Command::new(std::env::current_exe()?);
    // In its own process group, a child does not receive the terminal's Ctrl-C.
    command.args([subcommand, "--exit-on-stdin-close"]).process_group(0);
    for (name, _) in std::env::vars_os() {
        let text = name.to_string_lossy().to_uppercase();
        if text.starts_with("AWS_") || text.ends_with("_PROXY") || text == "COLDTIER_ADVERTISE" {
            command.env_remove(name);
        }
    }
    Ok(command)
}

impl ChildProcess {
    /// Starts `command` with its standard error appended to `log_path`.
    pub(super) fn spawn_command(
        name: &str,
        command: &mut Command,
        log_path: PathBuf,
    ) -> Result<Self> {
        let log = File::options().create(true).append(true).open(&log_path);
        let log = log.with_context(|| format!("cannot open {}", log_path.display()))?;
        command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(log);
        let mut child = command.spawn().with_context(|| format!("cannot start {name}"))?;
        let process_id = child.id().unwrap_or_default();
        Ok(Self { name: name.to_owned(), process_id, _stdin: child.stdin.take(), child, log_path })
    }

    /// Returns the URL that the process prints once it listens.
    pub(super) async fn read_url(&mut self) -> Result<String> {
        let stdout = self.child.stdout.as_mut().context("standard output is not piped")?;
        match BufReader::new(stdout).lines().next_line().await? {
            Some(line) => Ok(line.trim_start_matches("listening on ").to_owned()),
            None => Err(self.wait_for_exit().await),
        }
    }

    /// Waits until the process exits, and describes the exit with the end of its log.
    pub(super) async fn wait_for_exit(&mut self) -> anyhow::Error {
        let status = match self.child.wait().await {
            Ok(status) => status,
            Err(error) => return error.into(),
        };
        let log = fs::read_to_string(&self.log_path).unwrap_or_default();
        let lines: Vec<_> = log.lines().collect();
        let excerpt = lines[lines.len().saturating_sub(LOG_EXCERPT_LINE_COUNT)..].join("\n");
        anyhow!("{} exited ({status}); see {}\n{excerpt}", self.name, self.log_path.display())
    }

    /// Sends SIGKILL and waits for the exit. Every acknowledged write is already durable.
    pub(super) async fn kill_process(&mut self) {
        // This fails only if the process has already exited.
        self.child.kill().await.ok();
    }
}
