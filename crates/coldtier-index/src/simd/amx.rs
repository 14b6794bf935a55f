//! Byte matrix products on the tile unit of recent Intel processors. They are exact, so segments do
//! not depend on it. See `journal/ingest-with-routing.md`.

use super::{PANEL_WIDTH, PanelGroup};

/// The rows of one product: two tiles.
pub(crate) const TILE_BATCH_LENGTH: usize = 32;

/// Proves that this process may use the tile registers.
#[derive(Clone, Copy)]
pub(crate) struct TileUnit(());

/// One chunk of each row of a batch. Alignment halves the time of a tile's load.
#[derive(Clone)]
#[repr(C, align(64))]
pub(crate) struct RowChunks([[i8; 64]; TILE_BATCH_LENGTH]);

#[cfg(not(all(target_arch = "x86_64", target_os = "linux")))]
impl TileUnit {
    pub(crate) fn detect() -> Option<Self> {
        None
    }

    fn multiply_tiles(self, _: &[RowChunks], _: &[PanelGroup], _: &mut [[i32; PANEL_WIDTH]]) {
        unreachable!("this target has no tile unit")
    }
}

impl TileUnit {
    /// Like [`Simd::multiply_panels`](super::Simd::multiply_panels), for 1 to [`TILE_BATCH_LENGTH`] `rows`.
    /// `products` has room for that many, and `buffer` can serve the next call.
    pub(crate) fn multiply_panels<'a>(
        self,
        rows: impl Iterator<Item = &'a [[i8; 64]]>,
        panels: &[PanelGroup],
        buffer: &mut Vec<RowChunks>,
        products: &mut [[i32; PANEL_WIDTH]],
    ) {
        for (row_index, row) in rows.enumerate() {
            buffer.resize(row.len(), RowChunks([[0; 64]; TILE_BATCH_LENGTH]));
            buffer.iter_mut().zip(row).for_each(|(chunks, chunk)| chunks.0[row_index] = *chunk);
        }
        self.multiply_tiles(buffer, panels, products);
    }
}

#[cfg(all(target_arch = "x86_64", target_os = "linux"))]
impl TileUnit {
    pub(crate) fn detect() -> Option<Self> {
        const ARCH_REQ_XCOMP_PERM: usize = 0x1023;
        const XFEATURE_XTILEDATA: usize = 18;
        const AMX_INT8_BIT: u32 = 25;
        static IS_AVAILABLE: std::sync::LazyLock<bool> = std::sync::LazyLock::new(|| {
            // SAFETY: this request takes no pointer. It fails unless the kernel supports the tiles.
            let result = unsafe {
                libc::syscall(libc::SYS_arch_prctl, ARCH_REQ_XCOMP_PERM, XFEATURE_XTILEDATA)
            };
            result == 0 && std::arch::x86_64::__cpuid_count(7, 0).edx >> AMX_INT8_BIT & 1 == 1
        });
        IS_AVAILABLE.then_some(Self(()))
    }

    /// Tiles 0 to 3 hold the sums of 32 rows and two panels, 4 and 5 a chunk of the rows, and 6 and 7
    /// one of the panels.
    fn multiply_tiles(
        self,
        rows: &[RowChunks],
        panels: &[PanelGroup],
        products: &mut [[i32; PANEL_WIDTH]],
    ) {
        use std::arch::asm;

        /// Palette 1, with eight tiles of 16 rows of 64 bytes.
        static CONFIGURATION: [u8; 64] = {
            let (mut bytes, mut tile_index) = ([0; 64], 0);
            bytes[0] = 1;
            while tile_index < 8 {
                (bytes[16 + 2 * tile_index], bytes[48 + tile_index]) = (64, 16);
                tile_index += 1;
            }
            bytes
        };
        let (group_count, panel_count) = (16 * rows.len(), products.len() / TILE_BATCH_LENGTH);
        assert!(!rows.is_empty() && panels.len() == group_count * panel_count);
        let output = products.as_mut_ptr();
        // SAFETY: `self` proves the permission, and the compiler does not use the tile registers. A load
        // reads 1,024 bytes: half of an element of `rows`, or 16 groups of a panel. A store writes one
        // element in each of 16 rows of `products`.
        unsafe {
            asm!("ldtilecfg [{}]", in(reg) CONFIGURATION.as_ptr(), options(nostack, readonly));
            for first_index in (0..panel_count).step_by(2) {
                // An odd panel is its own partner.
                let indexes = [first_index, (first_index + 1).min(panel_count - 1)];
                let [first, second] = indexes.map(|index| panels.as_ptr().add(index * group_count));
                asm!(
                    "tilezero tmm0",
                    "tilezero tmm1",
                    "tilezero tmm2",
                    "tilezero tmm3",
                    options(nostack, nomem)
                );
                for (chunk_index, chunks) in rows.iter().enumerate() {
                    asm!(
                        "tileloadd tmm4, [{rows} + {stride} * 1]",
                        "tileloaddt1 tmm6, [{first} + {stride} * 1]",
                        "tdpbssd tmm0, tmm4, tmm6",
                        "tileloaddt1 tmm7, [{second} + {stride} * 1]",
                        "tdpbssd tmm1, tmm4, tmm7",
                        "tileloadd tmm5, [{rows} + {stride} * 1 + 1024]",
                        "tdpbssd tmm2, tmm5, tmm6",
                        "tdpbssd tmm3, tmm5, tmm7",
                        rows = in(reg) chunks.0.as_ptr(),
                        first = in(reg) first.add(16 * chunk_index),
                        second = in(reg) second.add(16 * chunk_index),
                        stride = in(reg) 64_usize,
                        options(nostack, readonly),
                    );
                }
                asm!(
                    "tilestored [{0} + {stride} * 1], tmm0",
                    "tilestored [{1} + {stride} * 1], tmm1",
                    "tilestored [{2} + {stride} * 1], tmm2",
                    "tilestored [{3} + {stride} * 1], tmm3",
                    in(reg) output.add(indexes[0]),
                    in(reg) output.add(indexes[1]),
                    in(reg) output.add(16 * panel_count + indexes[0]),
                    in(reg) output.add(16 * panel_count + indexes[1]),
                    stride = in(reg) 64 * panel_count,
                    options(nostack),
                );
            }
            // A context switch saves 8 KB of tiles unless they are released.
            asm!("tilerelease", options(nostack, nomem));
        }
    }
}
