# NEON kernels

## Problem

On Arm every vector kernel was the portable one. Its code scan looks up one table entry at a time, and no compiler turns that into a shuffle.

## Design

`simd/neon.rs` has the same five kernels as AVX2, with the same order of floating-point operations, so segments and distances have the same bits.
The scan uses `tbl`, two for each code byte of 16 rows, and the byte products use `sdot`. That needs the dot product extension, so Graviton 1 keeps the portable kernels.
`sdot` and the prefetch are inline assembly, because their intrinsics are not stable.

Storing a row's sums with one `st1` of four registers made the compiler spill accumulators inside the matrix loop, so there are four stores.

## What was checked

The unit tests of `coldtier-index` ran under `qemu-aarch64 -cpu neoverse-n1`, and QEMU's trace shows that they execute the NEON functions. They compare each kernel
with a scalar reference, bit for bit.
82 of 83 passed, the recall tests included; the other failed in the same way on x86 at that commit. The compiler was Rust 1.94 with two features of 1.95 enabled, since no Arm standard library for 1.95 was available.

**Nothing was timed:** emulation says nothing about speed. The other crates were not built for Arm. Unpacking columns and postings has no NEON path.
