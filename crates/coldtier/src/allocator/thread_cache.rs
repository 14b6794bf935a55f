//! A per-thread LIFO cache of small blocks in front of mimalloc.
//!
//! mimalloc reuses a freed block only after the other free blocks of its page, so a query's
//! allocations cycle through megabytes and miss the CPU caches. See `journal/warm-queries.md`.

use std::alloc::{GlobalAlloc, Layout};
use std::cell::Cell;
use std::ptr::{self, NonNull};

use mimalloc::MiMalloc;

/// The alignment of cached blocks, and the unit of their sizes.
const GRANULARITY: usize = 16;

/// Like mimalloc's, the size classes divide each doubling in four. The last one is 64 KiB.
const CLASS_COUNT: usize = 44;

/// A thread caches no further block of a size class beyond this many bytes, or under 2 MiB in all.
const CLASS_CAPACITY: usize = 32 << 10;

thread_local! {
    static CACHE: ThreadCache = const {
        ThreadCache { class_capacity: Cell::new(0), lists: [const { FreeList::new() }; _] }
    };
}

/// Makes the calling thread cache the blocks that it frees.
pub(crate) fn enable_thread_cache() {
    CACHE.with(|cache| cache.class_capacity.set(CLASS_CAPACITY));
}

struct ThreadCache {
    class_capacity: Cell<usize>,
    lists: [FreeList; CLASS_COUNT],
}

impl Drop for ThreadCache {
    fn drop(&mut self) {
        for (class, list) in self.lists.iter().enumerate() {
            while let Some(block) = list.pop_block() {
                // SAFETY: mimalloc allocated the block with the layout of its class.
                unsafe { MiMalloc.dealloc(block.as_ptr(), get_class_layout(class)) };
            }
        }
    }
}

/// Unused blocks of one size class. Each starts with the address of the next.
struct FreeList {
    first: Cell<*mut u8>,
    block_count: Cell<usize>,
}

impl FreeList {
    const fn new() -> Self {
        Self { first: Cell::new(ptr::null_mut()), block_count: Cell::new(0) }
    }

    fn pop_block(&self) -> Option<NonNull<u8>> {
        let block = NonNull::new(self.first.get())?;
        // SAFETY: the list owns the block, and `push_block` has written the address.
        self.first.set(unsafe { block.cast().read() });
        self.block_count.update(|count| count - 1);
        Some(block)
    }

    /// # Safety
    ///
    /// `block` must be an allocation of the list's size class that nothing else uses.
    unsafe fn push_block(&self, block: *mut u8) {
        // SAFETY: every size class has the size and the alignment for an address.
        unsafe { block.cast::<*mut u8>().write(self.first.replace(block)) };
        self.block_count.update(|count| count + 1);
    }
}

fn find_class(layout: Layout) -> Option<usize> {
    let unit_count = layout.size().wrapping_sub(1) / GRANULARITY;
    let shift = (unit_count | 4).ilog2() as usize - 2;
    let class = 4 * shift + (unit_count >> shift);
    (class < CLASS_COUNT && layout.align() <= GRANULARITY).then_some(class)
}

fn get_class_layout(class: usize) -> Layout {
    let shift = (class / 4).saturating_sub(1);
    let unit_count = (class - 4 * shift + 1) << shift;
    Layout::from_size_align(unit_count * GRANULARITY, GRANULARITY).expect("a class is small")
}

/// Returns the layout with which mimalloc allocates `layout`, on every thread.
fn round_layout(layout: Layout) -> Layout {
    find_class(layout).map_or(layout, get_class_layout)
}

pub(super) struct CachingAllocator;

// SAFETY: mimalloc allocates and frees every block with its rounded layout, which fits all layouts
// of the size class. A free list owns its blocks until it returns them.
unsafe impl GlobalAlloc for CachingAllocator {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        if let Some(class) = find_class(layout)
            && let Ok(Some(block)) = CACHE.try_with(|cache| cache.lists[class].pop_block())
        {
            return block.as_ptr();
        }
        // SAFETY: the caller guarantees that the size is not 0.
        unsafe { MiMalloc.alloc(round_layout(layout)) }
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        if find_class(layout).is_none() {
            // SAFETY: the caller guarantees that the size is not 0.
            return unsafe { MiMalloc.alloc_zeroed(layout) };
        }
        // SAFETY: a layout with a size class is not empty.
        let block = unsafe { self.alloc(layout) };
        if !block.is_null() {
            // SAFETY: the block has at least this size.
            unsafe { block.write_bytes(0, layout.size()) };
        }
        block
    }

    #[inline]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        let (class, layout) = (find_class(layout), round_layout(layout));
        let cache_block = |cache: &ThreadCache| {
            let list = &cache.lists[class?];
            let has_room = list.block_count.get() * layout.size() < cache.class_capacity.get();
            // SAFETY: the caller releases the block, which has this size class.
            has_room.then(|| unsafe { list.push_block(block) })
        };
        if !matches!(CACHE.try_with(cache_block), Ok(Some(()))) {
            // SAFETY: mimalloc allocated the block with the rounded layout.
            unsafe { MiMalloc.dealloc(block, layout) };
        }
    }

    #[inline]
    unsafe fn realloc(&self, block: *mut u8, layout: Layout, new_size: usize) -> *mut u8 {
        // SAFETY: the caller guarantees that `new_size` is valid with this alignment.
        let new_layout = unsafe { Layout::from_size_align_unchecked(new_size, layout.align()) };
        match [layout, new_layout].map(find_class) {
            // SAFETY: neither layout is rounded, so the caller's guarantees apply to mimalloc.
            [None, None] => unsafe { MiMalloc.realloc(block, layout, new_size) },
            [class, new_class] if class == new_class => block,
            // SAFETY: the blocks are distinct, and both have the copied size.
            _ => unsafe {
                let new_block = self.alloc(new_layout);
                if !new_block.is_null() {
                    new_block.copy_from_nonoverlapping(block, layout.size().min(new_size));
                    self.dealloc(block, layout);
                }
                new_block
            },
        }
    }
}

#[cfg(test)]
mod tests {
    use std::hint::black_box;

    use super::*;

    #[test]
    fn each_size_gets_the_smallest_class_that_holds_it() {
        let find = |size| find_class(Layout::from_size_align(size, 1).unwrap());
        for size in 1..=64 << 10 {
            let expected = (0..CLASS_COUNT).find(|&class| get_class_layout(class).size() >= size);
            assert!(expected.is_some() && find(size) == expected, "{size} bytes");
        }
        assert_eq!(find((64 << 10) + 1), None);
    }

    #[test]
    fn reuses_and_zeroes_the_last_freed_block_of_a_class() {
        enable_thread_cache();
        let freed = black_box(vec![7u8; 1010]);
        let address = freed.as_ptr().addr();
        drop(freed);
        let zeroed = black_box(vec![0u8; 1024]);
        assert_eq!(zeroed.as_ptr().addr(), address);
        assert_eq!(zeroed, [0; 1024]);
    }

    #[test]
    fn reallocation_keeps_the_contents_across_classes() {
        enable_thread_cache();
        let mut bytes = Vec::new();
        for length in (1..2100).chain((1..2100).rev()) {
            bytes.resize(length, length as u8);
            bytes.shrink_to_fit();
            assert!(bytes.iter().copied().eq((1..=length).map(|value| value as u8)));
        }
    }

    #[test]
    fn caches_a_bounded_number_of_blocks_from_another_thread() {
        enable_thread_cache();
        drop(std::thread::spawn(|| vec![vec![1u8; 64]; 1000]).join().unwrap());
        assert_eq!(CACHE.with(|cache| cache.lists[3].block_count.get()), CLASS_CAPACITY / 64);
    }
}
