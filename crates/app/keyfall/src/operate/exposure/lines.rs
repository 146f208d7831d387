//! A list's lines. There may be hundreds of millions, so rows borrow their text and are written by hand
//! (journal/listing-300-million.md).

use std::io::{self, Write};

use anyhow::Result;
use keyfall_proto::exposure::LastingFields;
use keyfall_types::Timestamp;
use serde::Deserialize;

use crate::output::{self, Output};

const USUAL_JSON_BYTES: usize = 320;
const USUAL_CSV_BYTES: usize = 128;

/// An [`ExposedVersion`](keyfall_proto::exposure::ExposedVersion) that borrows from its page.
#[derive(Deserialize)]
pub struct Row<'a> {
    pub bucket: &'a str,
    pub key: &'a str,
    pub version_id: &'a str,
    size: u64,
    held: bool,
    pub modified: Timestamp,
    deleted: bool,
    certain: bool,
    #[serde(borrow, with = "keyfall_types::since_v3")]
    pub chunks: Option<Vec<&'a str>>,
    #[serde(with = "keyfall_types::since_v4")]
    pub late: bool,
}

impl Row<'_> {
    pub fn lasting_fields(&self) -> LastingFields<'_> {
        let Self { bucket, key, version_id, size, modified, certain, .. } = *self;
        LastingFields { bucket, key, version_id, size, modified, certain }
    }
}

pub struct Lines {
    bytes: Vec<u8>,
    out: Output,
}

impl Lines {
    pub fn new(out: Output, rows: usize) -> Self {
        let each = if out.json { USUAL_JSON_BYTES } else { USUAL_CSV_BYTES };
        Self { bytes: Vec::with_capacity(rows * each), out }
    }

    /// `read` is whether a client has read it since the leak, or `None` if the access log cannot say.
    pub fn add(&mut self, row: &Row, read: Option<bool>) -> io::Result<()> {
        let write = if self.out.json { write_json } else { write_csv };
        write(&mut self.bytes, row, read).map(|()| self.bytes.push(b'\n'))
    }

    pub fn finish(self) -> Result<String> {
        Ok(String::from_utf8(self.bytes)?)
    }
}

fn write_json(to: &mut Vec<u8>, row: &Row, read: Option<bool>) -> io::Result<()> {
    write_string(to, r#"{"bucket":"#, row.bucket)?;
    write_string(to, r#","key":"#, row.key)?;
    write_string(to, r#","version_id":"#, row.version_id)?;
    put(to, r#","size":"#);
    serde_json::to_writer(&mut *to, &row.size)?;
    put(to, if row.held { r#","held":true"# } else { r#","held":false"# });
    write!(to, r#","modified":"{}""#, row.modified)?;
    put(to, if row.deleted { r#","deleted":true"# } else { r#","deleted":false"# });
    put(to, if row.certain { r#","certain":true"# } else { r#","certain":false"# });
    if let Some(chunks) = &row.chunks {
        put(to, r#","chunks":["#);
        for (nth, chunk) in chunks.iter().enumerate() {
            write_string(to, if nth == 0 { "" } else { "," }, chunk)?;
        }
        to.push(b']');
    } else {
        put(to, r#","chunks":null"#);
    }
    put(to, if row.late { r#","late":true"# } else { r#","late":false"# });
    match read {
        Some(true) => put(to, r#","read":true}"#),
        Some(false) => put(to, r#","read":false}"#),
        None => put(to, r#","read":null}"#),
    }
    Ok(())
}

fn put(to: &mut Vec<u8>, text: &str) {
    to.extend_from_slice(text.as_bytes());
}

/// Neither format escapes such text. It has no early exit, so that it takes many bytes at a time.
fn is_plain(text: &str) -> bool {
    let is_plain = |byte| matches!(byte, b' '..=b'~') & (byte != b'"') & (byte != b'\\');
    text.as_bytes().iter().fold(true, |all, byte| all & is_plain(*byte))
}

fn write_string(to: &mut Vec<u8>, before: &str, text: &str) -> io::Result<()> {
    put(to, before);
    if !is_plain(text) {
        put(to, &output::json(&text)?);
        return Ok(());
    }
    to.push(b'"');
    put(to, text);
    to.push(b'"');
    Ok(())
}

fn write_csv(to: &mut Vec<u8>, row: &Row, read: Option<bool>) -> io::Result<()> {
    let flag = |value| if value { ",true" } else { ",false" };
    for text in [row.bucket, row.key, row.version_id] {
        write_cell(to, text);
    }
    write!(to, "{}{},{}", row.size, flag(row.held), row.modified)?;
    for value in [Some(row.deleted), Some(row.certain), read, Some(row.late)] {
        put(to, value.map_or(",", flag));
    }
    Ok(())
}

/// A name is a tenant's text, which neither a terminal nor a spreadsheet may run.
fn write_cell(to: &mut Vec<u8>, text: &str) {
    to.push(b'"');
    if text.trim_start().starts_with(['=', '+', '-', '@', '\'']) {
        to.push(b'\'');
    }
    if is_plain(text) {
        put(to, text);
    } else {
        put(to, &output::plain(&text.replace('\\', r"\\")).replace('"', "\"\""));
    }
    put(to, "\",");
}

#[cfg(test)]
mod tests {
    use keyfall_admin::bodies::PackedVersions;
    use keyfall_proto::exposure::ExposedVersion;

    use super::*;

    fn version(text: &str, bits: usize) -> ExposedVersion {
        let [held, deleted, certain, late] = [1, 2, 4, 8].map(|bit| bits & bit > 0);
        let [bucket, key, version_id] = ["b", "k", "v"].map(|end| format!("{text}{end}"));
        let chunks = (bits / 16).checked_sub(1).map(|count| vec![text.to_owned(); count]);
        let (size, modified) = (u64::MAX >> bits, Timestamp(1007 * bits as u64));
        ExposedVersion {
            bucket,
            key,
            version_id,
            size,
            held,
            modified,
            deleted,
            certain,
            chunks,
            late,
        }
    }

    fn line(version: &ExposedVersion, read: Option<bool>, json: bool) -> String {
        let bytes = PackedVersions::new(std::slice::from_ref(version)).to_bytes().unwrap();
        let rows: Vec<Row> = keyfall_types::from_marked(&bytes).unwrap();
        let mut lines = Lines::new(Output { json }, 1);
        lines.add(&rows[0], read).unwrap();
        lines.finish().unwrap()
    }

    #[test]
    fn a_line_of_json_has_the_bytes_that_serde_would_write() {
        for letter in ('\0'..='\u{100}').chain(['\u{2028}', '🔑']) {
            for bits in 0..64 {
                let version = version(&letter.to_string(), bits);
                let read = [None, Some(false), Some(true)][bits % 3];
                let mut expected = output::json(&version).unwrap();
                expected.pop();
                let expected = format!("{expected},\"read\":{}}}\n", serde_json::json!(read));
                assert_eq!(line(&version, read, true), expected);
            }
        }
    }

    #[test]
    fn a_cell_is_safe_for_terminals_and_spreadsheets() {
        let texts = ["é", "\"", "\\", "\x7f", "\u{9b}", "\n", " ="];
        let cells = ["é", "\"\"", r"\\", r"\u{7f}", r"\u{9b}", r"\n", "' ="];
        for (text, cell) in texts.into_iter().zip(cells) {
            let rest = "7,true,1970-01-01T00:01:01.427Z,false,true,,true";
            let expected = format!("\"{cell}b\",\"{cell}k\",\"{cell}v\",{rest}\n");
            assert_eq!(line(&version(text, 61), None, false), expected);
        }
    }
}
