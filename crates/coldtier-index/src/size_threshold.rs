//! The sizes from which a build adds the structures of a large segment. The root records which
//! structures a segment has, so a small fixture can have them all.

#[cfg(test)]
thread_local! {
    static HAS_ZERO_THRESHOLDS: std::cell::Cell<bool> = const { std::cell::Cell::new(false) };
}

/// Returns `threshold`, or 0 inside `run_with_zero_thresholds`.
pub(crate) fn resolve_threshold(threshold: usize) -> usize {
    #[cfg(test)]
    if HAS_ZERO_THRESHOLDS.get() {
        return 0;
    }
    threshold
}

/// Runs `build` on a pool of one thread, on which every threshold is 0.
#[cfg(test)]
pub(crate) fn run_with_zero_thresholds<T: Send>(build: impl FnOnce() -> T + Send) -> T {
    let pool = rayon::ThreadPoolBuilder::new().num_threads(1);
    pool.start_handler(|_| HAS_ZERO_THRESHOLDS.set(true)).build().unwrap().install(build)
}
