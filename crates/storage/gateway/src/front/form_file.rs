//! The file of a form. It ends only once the form's own end has been seen.
//!
//! The parser ends a field at the first line that begins like a delimiter, and a file may have one.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use bytes::Bytes;
use futures::{Stream, TryStreamExt, stream};
use http_body_util::StreamBody;
use hyper::body::Frame;
use memchr::memmem::Finder;
use multer::{Field, Multipart};
use s3s::{Body, S3Error, StdError, s3_error};

use crate::config::MAX_FORM_BYTES;

/// Line ends may follow the closing delimiter, but no second one fits in this.
const MOST_BYTES_AFTER_END: u64 = 6;

pub(super) struct FormParser {
    pub parts: Multipart<'static>,
    /// Of the whole form.
    length: u64,
    /// The parser stops at the first closing delimiter, and does not tell whether more follows.
    closes_early: Arc<AtomicBool>,
}

/// Finds the first closing delimiter, also across two pieces.
struct EndFinder {
    finder: Finder<'static>,
    tail: Vec<u8>,
    seen: u64,
}

impl EndFinder {
    fn new(boundary: &str) -> Self {
        let finder = Finder::new(&format!("\r\n--{boundary}--")).into_owned();
        Self { finder, tail: Vec::new(), seen: 0 }
    }

    /// The offset in the form at which a closing delimiter ends, if one does so in this piece.
    fn push(&mut self, piece: &[u8]) -> Option<u64> {
        let (needle, kept) = (self.finder.needle().len(), self.tail.len());
        let overlap = piece.len().min(needle - 1);
        self.tail.extend_from_slice(&piece[..overlap]);
        let across = self.finder.find(&self.tail).map(|at| at + needle - kept);
        let end = across.or_else(|| Some(self.finder.find(piece)? + needle));
        let end = end.map(|end| self.seen + end as u64);
        self.tail.truncate(kept);
        self.tail.extend_from_slice(&piece[piece.len() - overlap..]);
        self.tail.drain(..self.tail.len().saturating_sub(needle - 1));
        self.seen += piece.len() as u64;
        end
    }
}

fn unclear_end() -> S3Error {
    s3_error!(
        MalformedPOSTRequest,
        "The form's file contains its boundary, or the form does not end with its closing delimiter."
    )
}

impl FormParser {
    pub fn new(
        body: impl Stream<Item = Result<Bytes, StdError>> + Send + 'static,
        boundary: String,
        length: u64,
    ) -> Self {
        let (closes_early, mut end) = (Arc::<AtomicBool>::default(), EndFinder::new(&boundary));
        let flag = closes_early.clone();
        let body = body.inspect_ok(move |piece| {
            if end.push(piece).is_some_and(|end| end + MOST_BYTES_AFTER_END < length) {
                flag.store(true, Relaxed);
            }
        });
        Self { parts: Multipart::new(body, boundary), length, closes_early }
    }

    pub fn into_body(self, file: Field<'static>) -> Body {
        let pieces = stream::try_unfold((self, file, 0), |(form, mut file, size)| async move {
            if let Some(piece) = file.chunk().await? {
                let size = size + piece.len() as u64;
                return Ok(Some((Frame::data(piece), (form, file, size))));
            }
            drop(file);
            form.check_end(size).await.map(|()| None).map_err(StdError::from)
        });
        Body::http_body_unsync(StreamBody::new(pieces))
    }

    /// As in S3, the fields after the file are ignored.
    async fn check_end(mut self, file_bytes: u64) -> Result<(), S3Error> {
        // This also bounds what the parser can buffer.
        if self.length - file_bytes > 2 * MAX_FORM_BYTES as u64 {
            return Err(unclear_end());
        }
        while let Some(field) = self.parts.next_field().await.map_err(|_| unclear_end())? {
            if field.name().ok_or_else(unclear_end)?.eq_ignore_ascii_case("file") {
                return Err(s3_error!(InvalidArgument, "A form can have only one file."));
            }
            field.bytes().await.map_err(|_| unclear_end())?;
        }
        if self.closes_early.load(Relaxed) { Err(unclear_end()) } else { Ok(()) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const HEAD: &str = "--b\r\nContent-Disposition: form-data; name=\"file\"\r\n\r\n";

    /// What is stored of a form that arrives in pieces of `step` bytes, if it is taken.
    async fn stored(form: &str, step: usize) -> Option<Bytes> {
        let pieces = form.as_bytes().chunks(step).map(|it| Ok(Bytes::copy_from_slice(it)));
        let pieces = stream::iter(Vec::from_iter(pieces));
        let mut parser = FormParser::new(pieces, "b".into(), form.len() as u64);
        let file = parser.parts.next_field().await.ok()??;
        parser.into_body(file).store_all_limited(1000).await.ok()
    }

    #[tokio::test]
    async fn a_file_is_stored_whole_or_refused_whatever_its_lines() {
        let lines = ["", "text", "--b", "--b--", "--b-42", "--b--42", "--b ", "A: b", "--a"];
        let submit = "\r\n--b\r\nContent-Disposition: form-data; name=\"go\"\r\n\r\nSend";
        for number in 0..lines.len().pow(3) {
            let drawn = [1, 9, 81].map(|unit| lines[number / unit % lines.len()]);
            let file = format!("first\r\n{}", drawn.join("\r\n"));
            for (after, end, step) in [("", "\r\n", 1), (submit, "", 5), ("", "", 1000)] {
                let found = stored(&format!("{HEAD}{file}{after}\r\n--b--{end}"), step).await;
                let whole = (!file.contains("\r\n--b")).then(|| file.clone().into());
                assert_eq!(found, whole, "{file:?} before {after:?}");
            }
        }
    }

    #[tokio::test]
    async fn a_form_that_breaks_off_or_has_a_second_file_is_refused() {
        let whole = format!("{HEAD}text\r\n--b--");
        for cut in HEAD.len()..whole.len() {
            assert_eq!(stored(&whole[..cut], 3).await, None, "{cut}");
        }
        assert_eq!(stored(&format!("{HEAD}one\r\n{whole}"), 3).await, None);
    }
}
