use half::f16;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use super::*;

#[test]
fn block_scores_match_the_scalar_reference() {
    let mut random = SmallRng::seed_from_u64(1);
    // 64 groups of entries near the maximum nearly fill the 16-bit sums.
    for (group_count, entry_min) in [(2, 0), (24, 0), (64, 126)] {
        let mut tables = vec![TableGroup::default(); group_count];
        for group in &mut tables {
            for table in group.low.iter_mut().chain(&mut group.high) {
                table.fill_with(|| random.random_range(entry_min..=TABLE_ENTRY_MAX as u8));
            }
        }
        let codes: Vec<[u8; 64]> = (0..group_count).map(|_| random.random()).collect();
        let [offsets, scales]: [[f32; 16]; 2] = random.random();
        let expected: [f32; 16] = std::array::from_fn(|row| {
            let sum_entries = |index: usize| {
                let byte = usize::from(codes.as_flattened()[index * 16 + row]);
                let group = &tables[index / 4];
                f32::from(group.low[index % 4][byte % 16] + group.high[index % 4][byte / 16])
            };
            let sum: f32 = (0..group_count * 4).map(sum_entries).sum();
            (0.5 + offsets[row]) + scales[row] * (3.0 - 0.01 * sum)
        });
        let expected_mask = (0..16).map(|row| u16::from(expected[row] <= expected[5]) << row).sum();

        let [offsets, scales] = [offsets, scales].map(|values| values.map(f32::to_le_bytes));
        let block = Block {
            offsets: offsets.as_flattened().try_into().unwrap(),
            scales: scales.as_flattened().try_into().unwrap(),
            codes: &codes,
        };
        let coefficients = ScoreCoefficients { constant: 0.5, intercept: 3.0, slope: -0.01 };
        for simd in Simd::list_supported() {
            let mut scores = [0.0; 16];
            let mask = simd.score_block(
                block,
                UpcomingBlocks::find(0, |_| None),
                &tables,
                &coefficients,
                expected[5],
                &mut scores,
            );
            assert_eq!((scores, mask), (expected, expected_mask), "{simd:?}");
            assert_eq!(simd.compare_lanes(expected, expected[5]), expected_mask, "{simd:?}");
        }
    }
}

#[test]
fn byte_dot_product_matches_the_scalar_reference() {
    let mut random = SmallRng::seed_from_u64(2);
    for (length, elements) in [(64, -127..=127), (768, -127..=127), (10_752, -127..=-127)] {
        let [left, right]: [Vec<i8>; 2] = std::array::from_fn(|_| {
            (0..length).map(|_| random.random_range(elements.clone())).collect()
        });
        let expected: i32 = (0..length).map(|i| i32::from(left[i]) * i32::from(right[i])).sum();
        for simd in Simd::list_supported() {
            let product = simd.compute_byte_dot_product(left.as_chunks().0, right.as_chunks().0);
            assert_eq!(product, expected, "{simd:?}");
        }
    }
}

#[test]
fn matrix_product_matches_the_scalar_reference() {
    let (mut random, max) = (SmallRng::seed_from_u64(5), PRODUCT_ELEMENT_MAX);
    for (length, elements) in
        [(64, -max..=max), (768, -max..=max), (768, -max..=-max), (10_752, max..=max)]
    {
        let mut generate_vector =
            |_| Vec::from_iter((0..length).map(|_| random.random_range(elements.clone())));
        let rows: [_; PRODUCT_BATCH_LENGTH] = std::array::from_fn(&mut generate_vector);
        let columns: [_; 3 * PANEL_WIDTH] = std::array::from_fn(generate_vector);
        let multiply = |row: &[i8], column: &[i8]| {
            (0..length).map(|i| i32::from(row[i]) * i32::from(column[i])).sum::<i32>()
        };
        let expected =
            rows.each_ref().map(|row| columns.each_ref().map(|column| multiply(row, column)));
        for simd in Simd::list_supported() {
            let mut panels = vec![PanelGroup::default(); 3 * length / 4];
            for (panel, columns) in panels.chunks_mut(length / 4).zip(columns.as_chunks().0) {
                simd.pack_panel(columns.each_ref().map(|column| column.as_chunks().0), panel);
            }
            let mut products = [[1; PANEL_WIDTH]; 3 * PRODUCT_BATCH_LENGTH];
            simd.multiply_panels(
                rows.each_ref().map(|row| row.as_chunks().0),
                &panels,
                &mut products,
            );
            assert_eq!(products.as_flattened(), expected.as_flattened(), "{simd:?}");
        }
    }
}

#[test]
fn sign_bits_match_the_scalar_reference() {
    for bytes in SmallRng::seed_from_u64(4).random_iter::<[i8; 64]>().take(100) {
        let expected = compute_mask(&bytes, i8::is_negative);
        for simd in Simd::list_supported() {
            assert_eq!(simd.pack_sign_bits(bytes), expected, "{simd:?}");
        }
    }
}

#[test]
fn f16_decoding_matches_the_scalar_reference() {
    let values: Vec<f16> = (3..=u16::MAX).map(f16::from_bits).filter(|x| x.is_finite()).collect();
    let bytes: Vec<u8> = values.iter().flat_map(|value| value.to_le_bytes()).collect();
    let expected: Vec<f32> = values.iter().map(|value| value.to_f32_const()).collect();
    for simd in Simd::list_supported() {
        let mut output = vec![0.0; values.len()];
        simd.decode_f16(&bytes, &mut output);
        assert_eq!(output, expected, "{simd:?}");
    }
}

#[test]
fn dot_product_is_accurate_and_independent_of_the_instruction_set() {
    let mut random = SmallRng::seed_from_u64(3);
    for length in [1, 3, 63, 64, 65, 768, 10_752] {
        let [left, right]: [Vec<f32>; 2] =
            std::array::from_fn(|_| (0..length).map(|_| random.random()).collect());
        let expected: f64 = (0..length).map(|i| f64::from(left[i]) * f64::from(right[i])).sum();
        let portable_product = Simd(InstructionSet::Portable).compute_dot_product(&left, &right);
        assert!((f64::from(portable_product) / expected - 1.0).abs() < 5e-7, "length {length}");
        for simd in Simd::list_supported() {
            assert_eq!(simd.compute_dot_product(&left, &right), portable_product, "{simd:?}");
        }
    }
}

#[test]
fn nibble_entries_match_the_scalar_reference() {
    let mut random = SmallRng::seed_from_u64(6);
    let groups: [NibbleGroup; 40] = random.random();
    let (mut table, initial): ([u8; 16], [NibbleSums; 39]) = random.random();
    table[0] = 0;
    let mut expected = initial;
    for (row, sum) in expected.as_flattened_mut().as_flattened_mut().iter_mut().enumerate() {
        let byte = groups[row / 128][row % 32 * 2 + row % 128 / 64];
        let entry = table[usize::from(byte >> (row / 32 % 2 * 4) & 15)];
        *sum = sum.wrapping_add(119 * u16::from(entry));
    }
    for simd in Simd::list_supported() {
        let mut sums = initial;
        simd.add_nibble_entries((table, 119), &groups, &mut sums);
        assert_eq!(sums, expected, "{simd:?}");
    }
}

#[test]
fn fused_f16_products_have_the_bits_of_separate_ones() {
    let mut random = SmallRng::seed_from_u64(7);
    for length in [64, 100, 768] {
        let query = Vec::from_iter((0..length).map(|_| random.random::<f32>() - 0.5));
        let halves =
            Vec::from_iter((0..length).map(|_| f16::from_f32(random.random::<f32>() - 0.5)));
        let bytes = Vec::from_iter(halves.iter().flat_map(|half| half.to_le_bytes()));
        let values = Vec::from_iter(halves.iter().map(|half| half.to_f32()));
        for simd in Simd::list_supported() {
            let expected = [&query, &values].map(|left| simd.compute_dot_product(left, &values));
            assert_eq!(simd.multiply_f16(&query, &bytes).unwrap_or(expected), expected, "{simd:?}");
        }
    }
}
