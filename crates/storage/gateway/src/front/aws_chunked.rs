//! Bounds the chunks of an `aws-chunked` body, because s3s holds each one whole in memory.
//!
//! Some SDKs send a whole object as one unsigned chunk, so unsigned chunks are cut up as they
//! arrive. A signed chunk cannot be cut, and a long one is refused.

use std::collections::VecDeque;

use bytes::Bytes;
use s3s::{S3Error, S3Result, s3_error};

use crate::config::MAX_SIGNED_CHUNK_BYTES;

const MAX_LINE_BYTES: usize = 256;
const LINE_END: &[u8] = b"\r\n";

pub(super) struct Reframer {
    signed: bool,
    state: State,
    line: Vec<u8>,
}

#[derive(Clone, Copy)]
enum State {
    Size,
    Data {
        left_bytes: u64,
    },
    EndOfData,
    /// s3s bounds and parses these.
    Trailers,
}

impl Reframer {
    /// `None` unless this value of `x-amz-content-sha256` announces chunks.
    pub fn new(payload_form: &[u8]) -> Option<Self> {
        let signed = !payload_form.strip_prefix(b"STREAMING-")?.starts_with(b"UNSIGNED-");
        Some(Self { signed, state: State::Size, line: Vec::new() })
    }

    pub fn push(&mut self, mut input: Bytes, output: &mut VecDeque<Bytes>) -> S3Result {
        while !input.is_empty() {
            match self.state {
                State::Trailers => output.push_back(std::mem::take(&mut input)),
                State::Data { left_bytes } => {
                    let data = input.split_to(left_bytes.min(input.len() as u64) as usize);
                    self.state = match left_bytes - data.len() as u64 {
                        0 => State::EndOfData,
                        left_bytes => State::Data { left_bytes },
                    };
                    if self.signed {
                        output.push_back(data);
                    } else {
                        let size = format!("{:x}\r\n", data.len()).into();
                        output.extend([size, data, Bytes::from_static(LINE_END)]);
                    }
                }
                State::Size | State::EndOfData => {
                    let end = input.iter().position(|byte| *byte == b'\n');
                    self.line.extend(input.split_to(end.map_or(input.len(), |end| end + 1)));
                    if self.line.len() > MAX_LINE_BYTES {
                        return Err(malformed());
                    }
                    if end.is_some() {
                        self.end_line(output)?;
                    }
                }
            }
        }
        Ok(())
    }

    fn end_line(&mut self, output: &mut VecDeque<Bytes>) -> S3Result {
        let line = std::mem::take(&mut self.line);
        let text = line.strip_suffix(LINE_END).ok_or_else(malformed)?;
        self.state = match self.state {
            State::EndOfData if text.is_empty() => State::Size,
            State::EndOfData => return Err(malformed()),
            _ => match parse_size(text).ok_or_else(malformed)? {
                0 => State::Trailers,
                size if self.signed && size > MAX_SIGNED_CHUNK_BYTES => {
                    return Err(s3_error!(InvalidRequest, "Send signed chunks of at most 1 MiB."));
                }
                left_bytes => State::Data { left_bytes },
            },
        };
        if self.signed || matches!(self.state, State::Trailers) {
            output.push_back(line.into());
        }
        Ok(())
    }
}

fn parse_size(line: &[u8]) -> Option<u64> {
    let digits = line.split(|byte| *byte == b';').next()?;
    let digits = Some(digits).filter(|digits| digits.iter().all(u8::is_ascii_hexdigit))?;
    u64::from_str_radix(str::from_utf8(digits).ok()?, 16).ok()
}

fn malformed() -> S3Error {
    s3_error!(InvalidRequest, "The body is not in the aws-chunked encoding that its headers name.")
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    const SIGNED: &str = "STREAMING-AWS4-HMAC-SHA256-PAYLOAD";
    const UNSIGNED: &str = "STREAMING-UNSIGNED-PAYLOAD-TRAILER";
    const TRAILER: &[u8] = b"x-amz-checksum-crc32:AAAAAA==\r\n\r\n";

    fn encode(chunks: &[Vec<u8>], extension: &str) -> Vec<u8> {
        let size = |len: usize| format!("{len:x}{extension}\r\n").into_bytes();
        let framed =
            chunks.iter().flat_map(|data| [&size(data.len())[..], data, LINE_END].concat());
        [framed.collect(), size(0), TRAILER.to_vec()].concat()
    }

    fn reframe(form: &str, body: &[u8], read_bytes: usize) -> S3Result<Vec<Bytes>> {
        let (mut reframer, mut output) = (Reframer::new(form.as_bytes()).unwrap(), VecDeque::new());
        for read in body.chunks(read_bytes) {
            reframer.push(Bytes::copy_from_slice(read), &mut output)?;
        }
        Ok(output.into())
    }

    proptest! {
        #[test]
        fn unsigned_chunks_keep_their_data_and_none_outgrows_a_read(
            chunks in vec(vec(any::<u8>(), 1..200), 0..5),
            read_bytes in 1..64usize,
        ) {
            let output = reframe(UNSIGNED, &encode(&chunks, ""), read_bytes).unwrap();
            let cut: Vec<_> = (output.chunks(3))
                .take_while(|framed| framed[0] != "0\r\n")
                .map(|framed| framed[1].to_vec())
                .collect();
            prop_assert!(cut.iter().all(|data| data.len() <= read_bytes));
            prop_assert_eq!(cut.concat(), chunks.concat());
            prop_assert_eq!(output.concat(), encode(&cut, ""));
        }

        #[test]
        fn signed_chunks_pass_unchanged(
            chunks in vec(vec(any::<u8>(), 1..200), 0..5),
            read_bytes in 1..64usize,
        ) {
            let body = encode(&chunks, ";chunk-signature=abc");
            prop_assert_eq!(reframe(SIGNED, &body, read_bytes).unwrap().concat(), body);
        }

        #[test]
        fn noise_is_refused_or_passed_on_as_it_came(noise in "[0-3a;+\r\n]{0,40}") {
            if let Ok(output) = reframe(SIGNED, noise.as_bytes(), 7) {
                prop_assert!(noise.as_bytes().starts_with(&output.concat()));
            }
        }
    }

    #[test]
    fn a_long_signed_chunk_is_refused_at_its_first_line() {
        assert!(reframe(SIGNED, b"100000;chunk-signature=abc\r\n", 64).is_ok());
        assert!(reframe(SIGNED, b"100001;chunk-signature=abc\r\n", 64).is_err());
        assert!(reframe(UNSIGNED, b"140000000\r\n", 64).is_ok());
        assert!(reframe(UNSIGNED, &[b'1'; 300], 64).is_err());
    }
}
