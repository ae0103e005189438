//! Each instruction set must give the bits that the portable definitions give.

use std::array::from_fn;

use proptest::prelude::*;

use super::*;

fn every_operation<S: Simd>(simd: S, floats: &[Floats; LANES], ints: [Ints; 3], mask: u16) -> String {
    let ([a, b, ..], [x, y, z]) = (*floats, ints);
    let count = usize::from(mask) % (LANES + 1);
    let mut compressed = [0; LANES];
    simd.compress(mask, x, &mut compressed);
    let mut numbers = [0; LANES];
    simd.compress_numbers(mask, x.0[0], &mut numbers);
    let words = simd.make_pairs(x, y);
    let signed = Lanes(y.0.map(|y| i32::from_le_bytes(y.to_le_bytes().map(|byte| (byte as i8 % 64) as u8))));
    let bytes = simd.dot_bytes(simd.splat_int(0), words, signed);
    let bytes = if S::NARROW_SUMS {
        simd.dot_pairs(simd.splat_int(0), bytes, simd.splat_int(pair(1, 1)))
    } else {
        bytes
    };
    let halves = (
        simd.halves_at_most(words, x),
        [simd.add_pairs(words, x), simd.min_pairs(words, x), simd.max_pairs(words, x)],
        [simd.sub_pairs_saturating(simd.add_pairs(words, words), z), simd.dot_halves(z, words, signed)],
        simd.transpose_halves(from_fn(|row| simd.join(&floats[row].0, &floats[8 + row].0[5..]))),
    );
    let for_plans = [simd.fused(a, b, a), simd.div(a, b), simd.if_above(a, b, floats[2], floats[3])];
    let of_floats = [
        [simd.add(a, b), simd.sub(a, b), simd.mul(a, b), simd.min(a, b), simd.max(a, b)],
        [
            simd.root(a),
            simd.select(mask, a, b),
            simd.load(&a.0[..count]),
            simd.to_floats(x),
            simd.splat(a.0[0]),
        ],
    ];
    let of_ints = [
        [simd.round(a), simd.add_ints(x, y), simd.sub_ints(x, y), simd.halve_ints(x), simd.truncate(a)],
        [
            words,
            Ints::INDICES,
            simd.dot_pairs(z, words, x),
            simd.gap_pairs(words, y, z),
            simd.splat_int(x.0[0]),
        ],
        [
            simd.min_ints(x, y),
            simd.max_ints(x, y),
            simd.count_below(z, x, y),
            bytes,
            simd.scale_pairs(words, simd.splat_int(pair((mask >> 1).into(), (mask >> 6).into()))),
        ],
    ];
    let sieved = as_sieved::<S, _>(x.0.map(|x| x as u16 & mask & 0x111));
    let masks = [simd.above(a, b), simd.at_most(x, y), simd.occupied(&sieved)];
    let judged = from_fn(|at| {
        let sums =
            [at, at + 4].map(|row| simd.make_pairs(simd.round(floats[row]), simd.round(floats[row + 8])));
        let limits = simd.add_ints(simd.halve_ints(simd.halve_ints(z)), simd.splat_int(-11_000));
        simd.judge_tiles(
            sums,
            [simd.make_pairs(limits, limits), simd.min_pairs(sums[1], simd.splat_int(pair(-8000, -8000)))],
        )
    });
    let mut listed = [0; 3 * LANES];
    let above = simd.list_above([a, b, floats[2]], floats[3].0[0], x.0[0], &mut listed);
    let masks = (masks, simd.tiles_passing(&judged), &listed[..above]);
    let distances = simd.squared_distances(&a.0[..count], from_fn(|row| &floats[row].0[..count]));
    let compressed = [&compressed, &numbers].map(|lanes| &lanes[..mask.count_ones() as usize]);
    let shorts = [x, y, z, simd.add_ints(simd.add_ints(x, x), x)].map(|ints| simd.narrow(ints));
    let rows = floats.map(|row| simd.narrow(simd.round(row)));
    let of_shorts = (
        (shorts, simd.widen(shorts[3]), simd.greatest(a), simd.transpose_shorts(rows.each_ref())),
        simd.splat_word(x.0[0]),
        (simd.add_shorts(shorts[0], shorts[3]), simd.max_shorts(shorts[0], shorts[3])),
        simd.dot_shorts(shorts[3], shorts[0], bytemuck::cast::<_, [Shorts; 2]>(signed.0)[0]),
    );
    format!(
        "{:?}",
        (
            of_shorts,
            halves,
            of_floats,
            for_plans,
            of_ints,
            masks,
            distances,
            compressed,
            simd.transpose(floats)
        )
    )
}

proptest! {
    #[test]
    fn kernels_agree_with_the_definitions(
        floats in prop::array::uniform16(prop::array::uniform16(prop_oneof![-1e4f32..1e4, Just(2.5)])),
        ints in prop::array::uniform3(prop::array::uniform16(prop_oneof![-16_000..16_000, Just(7)])),
        mask: u16,
    ) {
        let (floats, ints) = (floats.map(Lanes), ints.map(Lanes));
        let expected = every_operation(Portable, &floats, ints, mask);
        for kernel in Kernel::available() {
            let found = with_simd!(kernel, simd => every_operation(simd, &floats, ints, mask));
            prop_assert_eq!(&found, &expected, "{:?}", kernel);
        }
    }

    #[test]
    fn merging_keeps_the_smallest_in_order(chunks in prop::collection::vec(prop::array::uniform8(0u8..99), 3..8)) {
        let mut smallest = [[Portable.splat(f32::INFINITY); 8]; 3];
        chunks.iter().for_each(|chunk| merge_into(Portable, &mut smallest, chunk.map(|value| Portable.splat(value.into()))));
        let mut all = chunks.concat();
        all.sort_unstable();
        prop_assert!(smallest.as_flattened().iter().map(|lanes| lanes.0[9]).eq(all[..24].iter().map(|&value| f32::from(value))));
    }
}
