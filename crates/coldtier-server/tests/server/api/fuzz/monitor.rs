//! Observes the panics and allocations of the current thread, which runs a whole test node.

use std::alloc::{GlobalAlloc, Layout, System};
use std::cell::Cell;
use std::sync::Once;

/// Every fuzzed input is under 1 MiB.
const ALLOCATION_BYTES_MAX: usize = 16 << 20;

thread_local! {
    static LARGEST_ALLOCATION: Cell<usize> = const { Cell::new(0) };
    static ALLOCATED_BYTES: Cell<isize> = const { Cell::new(0) };
    static PEAK_BYTES: Cell<isize> = const { Cell::new(0) };
    static HAS_PANICKED: Cell<bool> = const { Cell::new(false) };
}

struct RecordingAllocator;

#[global_allocator]
static ALLOCATOR: RecordingAllocator = RecordingAllocator;

// SAFETY: Both methods delegate to `System`, and the thread-local cells do not allocate.
unsafe impl GlobalAlloc for RecordingAllocator {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        LARGEST_ALLOCATION.set(LARGEST_ALLOCATION.get().max(layout.size()));
        ALLOCATED_BYTES.set(ALLOCATED_BYTES.get() + layout.size().cast_signed());
        PEAK_BYTES.set(PEAK_BYTES.get().max(ALLOCATED_BYTES.get()));
        // SAFETY: The caller's obligations are those of `System`.
        unsafe { System.alloc(layout) }
    }

    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        ALLOCATED_BYTES.set(ALLOCATED_BYTES.get() - layout.size().cast_signed());
        // SAFETY: `pointer` came from `System` with this `layout`.
        unsafe { System.dealloc(pointer, layout) }
    }
}

/// Fails if `work`, or a background task while it runs, panics or makes a large allocation.
pub(super) async fn run_monitored<T>(case_index: u64, work: impl Future<Output = T>) -> T {
    static PANIC_HOOK: Once = Once::new();
    PANIC_HOOK.call_once(|| {
        let previous_hook = std::panic::take_hook();
        std::panic::set_hook(Box::new(move |details| {
            HAS_PANICKED.set(true);
            previous_hook(details);
        }));
    });
    LARGEST_ALLOCATION.set(0);
    let output = work.await;
    let size = LARGEST_ALLOCATION.get();
    assert!(size <= ALLOCATION_BYTES_MAX, "case {case_index} allocated {size} bytes at once");
    assert!(!HAS_PANICKED.get(), "case {case_index} caused a panic in a background task");
    output
}

/// Returns the output of `work`, and the most MiB that it and the background tasks added at once.
pub(crate) async fn measure_peak_memory<T>(work: impl Future<Output = T>) -> (T, isize) {
    ALLOCATED_BYTES.set(0);
    PEAK_BYTES.set(0);
    let output = work.await;
    (output, PEAK_BYTES.get() >> 20)
}
