//! Progress bars on standard error. Without a terminal, a long step prints a line at intervals.

use std::time::Duration;

use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};

const LINE_INTERVAL: Duration = Duration::from_secs(10);

/// Returns a bar for `length` steps, which clears itself when it is dropped.
pub(crate) fn create_progress_bar(label: &'static str, length: u64) -> ProgressBar {
    start_progress(label, Some(length), "{msg:22} {wide_bar} {human_pos}/{human_len} eta {eta}")
}

/// Likewise for an unknown number of steps.
pub(crate) fn create_progress_counter(label: &'static str) -> ProgressBar {
    start_progress(label, None, "{msg:22} {human_pos} after {elapsed}")
}

fn start_progress(label: &'static str, length: Option<u64>, template: &str) -> ProgressBar {
    let style =
        ProgressStyle::with_template(template).unwrap_or_else(|_| ProgressStyle::default_bar());
    let bar = length.map_or_else(ProgressBar::no_length, ProgressBar::new);
    let bar = bar.with_style(style).with_message(label).with_finish(ProgressFinish::AndClear);
    if bar.is_hidden() {
        let weak_bar = bar.downgrade();
        std::thread::spawn(move || {
            loop {
                std::thread::sleep(LINE_INTERVAL);
                let Some(bar) = weak_bar.upgrade() else { return };
                let total = length.map(|length| format!(" of {length}")).unwrap_or_default();
                eprintln!("{label}: {}{total} after {} s", bar.position(), bar.elapsed().as_secs());
            }
        });
    }
    bar
}
