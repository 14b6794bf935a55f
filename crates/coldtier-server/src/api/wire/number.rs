//! Decimal numbers, correctly rounded to `f32`.

/// The values of the last digit in each of the first three words of a fraction.
const WORD_SCALES: [f64; 3] = [1e-8, 1e-16, 1e-24];

/// The mantissa bits that an `f64` has and an `f32` lacks.
const DISCARDED_BIT_COUNT: u32 = f64::MANTISSA_DIGITS - f32::MANTISSA_DIGITS;

/// Exceeds the error of the `f64` approximation, in units of its last place.
const ERROR_MAX: u64 = 16;

/// Returns the JSON number at the start of `text` and its length.
#[inline]
pub(super) fn parse_number(text: &[u8]) -> Option<(f32, usize)> {
    parse_short_decimal(text).or_else(|| parse_any_number(text))
}

/// The library also accepts `+1`, `01`, `.5`, `1.`, `inf` and `nan`, which are not JSON.
fn parse_any_number(text: &[u8]) -> Option<(f32, usize)> {
    let unsigned = text.strip_prefix(b"-").unwrap_or(text);
    let digit_count = unsigned.iter().take_while(|byte| byte.is_ascii_digit()).count();
    match unsigned.split_at(digit_count) {
        ([] | [b'0', _, ..], _) => None,
        (_, [b'.', fraction @ ..]) if !fraction.first()?.is_ascii_digit() => None,
        _ => fast_float2::parse_partial(text).ok(),
    }
}

/// Parses the usual element of an embedding: one integer digit, up to 23 fraction digits and no
/// exponent. The sign and the digit count are unpredictable, so it takes 8 digits at a time and
/// branches on neither. Returns `None` for other forms, and near the midpoint of two `f32`.
#[inline]
fn parse_short_decimal(text: &[u8]) -> Option<(f32, usize)> {
    let is_negative = *text.first()? == b'-';
    let [integer @ b'0'..=b'9', b'.', fraction @ ..] = &text[usize::from(is_negative)..] else {
        return None;
    };
    let mut value = f64::from(integer - b'0');
    for (word_index, (word, scale)) in fraction.as_chunks().0.iter().zip(WORD_SCALES).enumerate() {
        let (digits, word_digit_count) = parse_digits(*word);
        value += f64::from(digits) * scale;
        if let Some(next) = word.get(word_digit_count) {
            let digit_count = 8 * word_index + word_digit_count;
            let discarded = value.to_bits() % (1 << DISCARDED_BIT_COUNT);
            let is_ambiguous = discarded.abs_diff(1 << (DISCARDED_BIT_COUNT - 1)) < ERROR_MAX;
            if digit_count == 0 || next.eq_ignore_ascii_case(&b'e') || is_ambiguous {
                return None;
            }
            let bits = (value as f32).to_bits() | u32::from(is_negative) << 31;
            return Some((f32::from_bits(bits), usize::from(is_negative) + 2 + digit_count));
        }
    }
    None
}

/// Returns the digits at the start of `word`, padded with zeros to 8 places, and their count.
#[inline]
fn parse_digits(word: [u8; 8]) -> (u32, usize) {
    let bytes = u64::from_le_bytes(word) ^ 0x3030_3030_3030_3030;
    // A carry out of a byte changes only later bytes, and only a non-digit causes one.
    let non_digits = (bytes.wrapping_add(0x7676_7676_7676_7676) | bytes) & 0x8080_8080_8080_8080;
    let digits = bytes & ((non_digits & non_digits.wrapping_neg()) >> 7).wrapping_sub(1);
    let pairs = (digits * 10 + (digits >> 8)) & 0x00ff_00ff_00ff_00ff;
    let quadruples = (pairs * 100 + (pairs >> 16)) & 0x0000_ffff_0000_ffff;
    let value = (quadruples as u32) * 10_000 + (quadruples >> 32) as u32;
    (value, non_digits.trailing_zeros() as usize / 8)
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    fn assert_parses_like_the_standard_library(number: &str) {
        let expected = (number.parse::<f32>().unwrap().to_bits(), number.len());
        for suffix in ["", "]", ",-0.123456789", " \u{ff}12345678"] {
            let (value, length) = parse_number(format!("{number}{suffix}").as_bytes()).unwrap();
            assert_eq!((value.to_bits(), length), expected, "{number}{suffix}");
        }
    }

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(4096))]

        #[test]
        fn parses_any_decimal(number in "-?[1-9]?[0-9]\\.0{0,12}[0-9]{1,18}([eE]-?[0-9])?") {
            assert_parses_like_the_standard_library(&number);
        }

        #[test]
        fn accepts_exactly_the_json_numbers(text in "[-+.e019]{1,6}") {
            let parsed = parse_number(format!("{text},0.123456789").as_bytes());
            let is_json = serde_json::from_str::<serde::de::IgnoredAny>(&text).is_ok();
            prop_assert_eq!(parsed.is_some_and(|(_, length)| length == text.len()), is_json);
        }

        #[test]
        fn rounds_correctly_near_midpoints(lower in 1e-4..10f32, digit_count in 8..30usize) {
            let midpoint = f64::from(lower).midpoint(lower.next_up().into());
            assert_parses_like_the_standard_library(&format!("{midpoint:.digit_count$}"));
        }
    }
}
