//! The global allocator. `journal/memory.md` compares it with mimalloc.

use std::alloc::{GlobalAlloc, Layout};
use std::ptr::null_mut;

use tikv_jemallocator::Jemalloc;

/// jemalloc's `realloc` has no fast path, and costs more than a copy of this many bytes.
const COPIED_BYTES_MAX: usize = 8 << 10;

/// jemalloc reads its options from this symbol. By default it has four arenas for each core, and a
/// thread cannot reuse the freed pages of another arena. See `journal/build-cost.md`.
///
/// A query touches hundreds of small pages of the cache, each of which misses the TLB. The memory
/// governor turns huge pages off near the memory bound. See `journal/request-overhead.md`.
#[unsafe(export_name = "_rjem_malloc_conf")]
static OPTIONS: &u8 = match cfg!(target_os = "linux") {
    true => &b"narenas:4,thp:always\0"[0],
    false => &b"narenas:4\0"[0],
};

#[global_allocator]
static ALLOCATOR: Allocator = Allocator;

/// jemalloc, with a faster `realloc` of small blocks.
struct Allocator;

// SAFETY: every block is allocated and freed by `Jemalloc`, with the caller's layout.
unsafe impl GlobalAlloc for Allocator {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        // SAFETY: the caller has the same obligations.
        unsafe { Jemalloc.alloc(layout) }
    }

    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        // SAFETY: the caller has the same obligations.
        unsafe { Jemalloc.alloc_zeroed(layout) }
    }

    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        // SAFETY: the caller has the same obligations.
        unsafe { Jemalloc.dealloc(block, layout) }
    }

    unsafe fn realloc(&self, block: *mut u8, layout: Layout, new_size: usize) -> *mut u8 {
        // SAFETY: the caller guarantees that `block` has `layout`, and that `new_size` is valid for
        // its alignment. A new block overlaps no other.
        unsafe {
            if layout.size() > COPIED_BYTES_MAX {
                return Jemalloc.realloc(block, layout, new_size);
            }
            let new_block = self.alloc(Layout::from_size_align_unchecked(new_size, layout.align()));
            if !new_block.is_null() {
                new_block.copy_from_nonoverlapping(block, layout.size().min(new_size));
                self.dealloc(block, layout);
            }
            new_block
        }
    }
}

/// Returns freed memory to the system. The allocator keeps it for up to 10 s otherwise.
pub(crate) fn purge_freed_memory() {
    // Index 4096 is `MALLCTL_ARENAS_ALL`.
    let name = c"arena.4096.purge";
    // SAFETY: `name` ends with a null byte, and this control neither reads nor writes a value.
    unsafe { tikv_jemalloc_sys::mallctl(name.as_ptr(), null_mut(), null_mut(), null_mut(), 0) };
}
