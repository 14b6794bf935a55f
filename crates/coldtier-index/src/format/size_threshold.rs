//! The sizes from which a build adds the structures of a large segment. The root records which
//! structures a segment has, so a small fixture can have them all.

#[cfg(test)]
thread_local! {
    static DIVISOR: std::cell::Cell<usize> = const { std::cell::Cell::new(1) };
}

/// Returns `threshold`, or a fraction of it inside `run_with_divided_thresholds`.
pub(crate) fn resolve_threshold(threshold: usize) -> usize {
    #[cfg(test)]
    let threshold = threshold / DIVISOR.get();
    threshold
}

/// Runs `build` on a pool of one thread, on which every threshold is divided by `divisor`.
#[cfg(test)]
pub(crate) fn run_with_divided_thresholds<T: Send>(
    divisor: usize,
    build: impl FnOnce() -> T + Send,
) -> T {
    let pool = rayon::ThreadPoolBuilder::new().num_threads(1);
    pool.start_handler(move |_| DIVISOR.set(divisor)).build().unwrap().install(build)
}
