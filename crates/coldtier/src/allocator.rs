//! The global allocator.

use std::ffi::c_long;

use mimalloc::sys::mi_option_arena_purge_min_size;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Returns freed memory to the system. The allocator keeps it for seconds otherwise, which saves a
/// fifth of the processor time of bulk ingest. See `journal/memory.md`.
pub(crate) fn purge_freed_memory() {
    const PURGE_KIB_MIN: c_long = 64;
    // With the default of 0, a purge returns only whole huge pages.
    mimalloc::option_set(mi_option_arena_purge_min_size, PURGE_KIB_MIN);
    mimalloc::collect(true);
    mimalloc::option_set(mi_option_arena_purge_min_size, 0);
}
