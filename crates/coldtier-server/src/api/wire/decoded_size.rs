//! Estimates the memory of a parsed write from its JSON, several times faster than parsing it.

/// An element of a list of operations or a member of a row, as parsed, transposed and bound.
const VALUE_BYTES: usize = 112;

/// An element of an attribute's array, which is nested at least this deep.
const ELEMENT_BYTES: usize = 40;
const ELEMENT_DEPTH_MIN: usize = 4;

/// Returns about the most memory that the values of the write `body` take. It need not be valid.
pub(in crate::api) fn estimate_decoded_size(body: &[u8]) -> usize {
    let (mut remaining, mut depth, mut size) = (body, 0_usize, 0);
    while let [byte, rest @ ..] = remaining {
        remaining = rest;
        match byte {
            b'"' => {
                let (text, rest) = split_string(remaining);
                size += text.len();
                remaining = rest;
                if text == b"vector" {
                    size += skip_vectors(&mut remaining);
                }
            }
            b'[' | b'{' | b',' => {
                depth += usize::from(*byte != b',');
                size += if depth >= ELEMENT_DEPTH_MIN { ELEMENT_BYTES } else { VALUE_BYTES };
            }
            b']' | b'}' => depth = depth.saturating_sub(1),
            _ => {}
        }
    }
    size
}

/// Returns the contents of the string whose opening quote precedes `text`, and the text after it.
fn split_string(text: &[u8]) -> (&[u8], &[u8]) {
    let is_unescaped = |&end: &usize| {
        text[..end].iter().rev().take_while(|&&byte| byte == b'\\').count().is_multiple_of(2)
    };
    match memchr::memchr_iter(b'"', text).find(is_unescaped) {
        Some(end) => (&text[..end], &text[end + 1..]),
        None => (text, &[]),
    }
}

/// Skips the value of the member whose name precedes `remaining`, if it has only arrays of numbers.
/// Returns their size as vectors.
fn skip_vectors(remaining: &mut &[u8]) -> usize {
    let value = remaining.trim_ascii_start().strip_prefix(b":").map(<[u8]>::trim_ascii_start);
    let Some(value) = value.filter(|value| value.starts_with(b"[")) else { return 0 };
    let (mut depth, mut array_count) = (0, 0);
    for offset in memchr::memchr3_iter(b'[', b']', b'"', value) {
        match value[offset] {
            b'[' => (depth, array_count) = (depth + 1, array_count + 1),
            b']' if depth > 1 => depth -= 1,
            b']' => {
                let (arrays, rest) = value.split_at(offset + 1);
                // Each null, boolean and object is parsed as a whole value.
                if memchr::memchr3(b'l', b't', b'{', arrays).is_some() {
                    break;
                }
                *remaining = rest;
                let element_count = memchr::memchr_iter(b',', arrays).count() + 1;
                return element_count * size_of::<f32>() + array_count * VALUE_BYTES;
            }
            _ => break,
        }
    }
    0
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn counts_values_by_their_decoded_form() {
        for (prefix, element, suffix, expected) in [
            (r#"{"deletes":[0"#, ",0", "]}", VALUE_BYTES),
            (r#"{"upsert_columns":{"id":[0"#, r#","a,\"[\\""#, "]}}", VALUE_BYTES + 7),
            (r#"{"upsert_rows":[{"tags":[0"#, ",true", "]}]}", ELEMENT_BYTES),
            (r#"{"upsert_rows":[{"vector" : [0"#, ",0.123456789", "]}]}", 4),
            (r#"{"upsert_columns":{"vector":[[0]"#, ",[1,2]", "]}}", VALUE_BYTES + 8),
            (r#"{"upsert_columns":{"vector":[null"#, ",null", "]}}", VALUE_BYTES),
            (r#"{"upsert_columns":{"vector":["AAAA""#, r#","AAAA""#, "]}}", VALUE_BYTES + 4),
        ] {
            let [short, long] = [1, 2].map(|count| {
                let body = format!("{prefix}{}{suffix}", element.repeat(count));
                estimate_decoded_size(body.as_bytes())
            });
            assert_eq!(long - short, expected, "{prefix}{element}");
        }
    }
}
