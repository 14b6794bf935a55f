//! Unpaired UTF-16 surrogates, which JavaScript leaves when it slices a string inside an emoji.

use std::borrow::Cow;

const REPLACEMENT: &[u8] = br"\ufffd";
const ESCAPE_LENGTH: usize = REPLACEMENT.len();

/// Replaces each escape of an unpaired surrogate in `json` with that of U+FFFD.
pub fn replace_lone_surrogates(json: &[u8]) -> Cow<'_, [u8]> {
    let read_code_unit = |offset: usize| {
        let digits = json.get(offset..offset + ESCAPE_LENGTH)?.strip_prefix(br"\u")?;
        u16::from_str_radix(str::from_utf8(digits).ok()?, 16).ok()
    };
    let (mut output, mut pair_end) = (Cow::Borrowed(json), 0);
    for offset in memchr::memmem::find_iter(json, br"\u") {
        let backslash_count =
            json[..offset].iter().rev().take_while(|&&byte| byte == b'\\').count();
        match read_code_unit(offset).filter(|_| offset >= pair_end && backslash_count % 2 == 0) {
            Some(0xD800..=0xDBFF)
                if matches!(read_code_unit(offset + ESCAPE_LENGTH), Some(0xDC00..=0xDFFF)) =>
            {
                pair_end = offset + 2 * ESCAPE_LENGTH;
            }
            Some(0xD800..=0xDFFF) => {
                output.to_mut()[offset..][..ESCAPE_LENGTH].copy_from_slice(REPLACEMENT)
            }
            _ => {}
        }
    }
    output
}
