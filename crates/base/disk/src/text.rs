//! Text that an operator saved, as editors and shells on any system write it.

use std::borrow::Cow;
use std::io;
use std::path::Path;

/// UTF-8, or UTF-16 behind a byte-order mark.
pub fn decode_text(bytes: &[u8]) -> io::Result<Cow<'_, str>> {
    match encoding_rs::UTF_8.decode(bytes) {
        (text, _, false) if !text.contains('\0') => Ok(text),
        _ => Err(io::Error::new(
            io::ErrorKind::InvalidData,
            "it is not text in UTF-8, nor in UTF-16 with a byte-order mark; save it as UTF-8",
        )),
    }
}

pub fn read_text(path: &Path) -> io::Result<String> {
    decode_text(&std::fs::read(path)?).map(Cow::into_owned)
}
