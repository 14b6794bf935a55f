//! Progress bars. They draw on standard error, and only if it is a terminal.

use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};

/// Returns a bar for `length` steps, which clears itself when it is dropped.
pub(crate) fn create_progress_bar(label: &'static str, length: u64) -> ProgressBar {
    let template = "{msg:22} {wide_bar} {human_pos}/{human_len} eta {eta}";
    let style =
        ProgressStyle::with_template(template).unwrap_or_else(|_| ProgressStyle::default_bar());
    let bar = ProgressBar::new(length).with_style(style).with_message(label);
    bar.with_finish(ProgressFinish::AndClear)
}
