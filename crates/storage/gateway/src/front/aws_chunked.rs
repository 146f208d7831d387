//! Decodes an `aws-chunked` body as it arrives, so a chunk may have any size.
//!
//! A chunk's bytes are passed on before its signature is known to hold. That is safe because no
//! operation takes effect before its whole body has been accepted.

use aws_lc_rs::digest::{Context, SHA256};
use bytes::Bytes;
use http::{HeaderMap, HeaderName, HeaderValue};
use s3s::{S3Error, S3Result, s3_error};

use super::signature::Chain;

/// For a chunk's first line, and for all trailers together.
const MAX_FRAMING_BYTES: usize = 4096;
const TRAILER_SIGNATURE: &str = "x-amz-trailer-signature";

pub(super) struct Decoder {
    /// `None` if the chunks are not signed.
    chain: Option<Chain>,
    left_bytes: u64,
    state: State,
    framing: Vec<u8>,
    /// Of the present chunk.
    hash: Context,
    signature: String,
}

#[derive(Clone, Copy)]
enum State {
    Size,
    Data { left_bytes: u64 },
    EndOfData,
    Trailers,
}

impl Decoder {
    pub fn new(chain: Option<Chain>, decoded_bytes: u64) -> Self {
        let (framing, hash, signature) = (Vec::new(), Context::new(&SHA256), String::new());
        Self { chain, left_bytes: decoded_bytes, state: State::Size, framing, hash, signature }
    }

    /// Takes from `input` up to the end of the next piece of data. `None` once it is used up.
    pub fn next(&mut self, input: &mut Bytes) -> S3Result<Option<Bytes>> {
        while !input.is_empty() {
            if let State::Data { left_bytes } = self.state {
                let data = input.split_to(left_bytes.min(input.len() as u64) as usize);
                if self.chain.is_some() {
                    self.hash.update(&data);
                }
                self.state = match left_bytes - data.len() as u64 {
                    0 => State::EndOfData,
                    left_bytes => State::Data { left_bytes },
                };
                return Ok(Some(data));
            }
            let end = input.iter().position(|byte| *byte == b'\n');
            self.framing.extend(input.split_to(end.map_or(input.len(), |end| end + 1)));
            if self.framing.len() > MAX_FRAMING_BYTES {
                return Err(malformed());
            }
            if end.is_some() && !matches!(self.state, State::Trailers) {
                self.state = self.end_line()?;
            }
        }
        Ok(None)
    }

    fn end_line(&mut self) -> S3Result<State> {
        let line = String::from_utf8(std::mem::take(&mut self.framing)).map_err(|_| malformed())?;
        let line = line.strip_suffix("\r\n").ok_or_else(malformed)?;
        if let State::EndOfData = self.state {
            return if line.is_empty() {
                self.check_chunk().map(|()| State::Size)
            } else {
                Err(malformed())
            };
        }
        let (digits, extension) = line.split_once(';').unwrap_or((line, ""));
        let size = u64::from_str_radix(digits, 16).ok().filter(|_| !digits.starts_with('+'));
        let size = size.ok_or_else(malformed)?;
        self.left_bytes = self.left_bytes.checked_sub(size).ok_or_else(wrong_length)?;
        self.signature = extension.strip_prefix("chunk-signature=").unwrap_or_default().into();
        match size {
            0 => self.check_chunk().map(|()| State::Trailers),
            left_bytes => Ok(State::Data { left_bytes }),
        }
    }

    fn check_chunk(&mut self) -> S3Result {
        let Some(chain) = &mut self.chain else { return Ok(()) };
        let hash = std::mem::replace(&mut self.hash, Context::new(&SHA256)).finish();
        chain.check_chunk(hash.as_ref(), &self.signature)
    }

    pub fn has_seen_last_chunk(&self) -> bool {
        matches!(self.state, State::Trailers)
    }

    /// At the body's end. Returns the trailers.
    pub fn finish(&mut self) -> S3Result<HeaderMap> {
        if self.left_bytes > 0 || !matches!(self.state, State::Trailers) {
            return Err(wrong_length());
        }
        let text = str::from_utf8(&self.framing).map_err(|_| malformed())?;
        let (mut trailers, mut signed, mut signature) = (HeaderMap::new(), Vec::new(), "");
        for line in text.lines().filter(|line| !line.is_empty()) {
            let (name, value) = line.split_once(':').ok_or_else(malformed)?;
            let (name, value) =
                (HeaderName::try_from(name).map_err(|_| malformed())?, value.trim());
            if name == TRAILER_SIGNATURE {
                signature = value;
            } else {
                signed.push(format!("{name}:{value}\n"));
                trailers.insert(name, HeaderValue::try_from(value).map_err(|_| malformed())?);
            }
        }
        if let Some(chain) = self.chain.as_mut().filter(|_| !trailers.is_empty()) {
            signed.sort_unstable();
            chain.check_trailers(&signed.concat(), signature)?;
        }
        Ok(trailers)
    }
}

fn malformed() -> S3Error {
    s3_error!(InvalidRequest, "The body is not in the aws-chunked encoding that its headers name.")
}

fn wrong_length() -> S3Error {
    s3_error!(IncompleteBody, "The chunks do not add up to x-amz-decoded-content-length.")
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    fn encode(chunks: &[Vec<u8>]) -> Vec<u8> {
        let framed = chunks
            .iter()
            .flat_map(|data| [format!("{:x}\r\n", data.len()).as_bytes(), data, b"\r\n"].concat());
        [framed.collect(), b"0\r\nx-amz-checksum-crc32:AAAAAA==\r\n\r\n".to_vec()].concat()
    }

    fn decode(body: &[u8], length: usize, read_bytes: usize) -> S3Result<(Vec<u8>, HeaderMap)> {
        let (mut decoder, mut output) = (Decoder::new(None, length as u64), Vec::new());
        for mut read in body.chunks(read_bytes).map(Bytes::copy_from_slice) {
            while let Some(data) = decoder.next(&mut read)? {
                output.extend(data);
            }
        }
        Ok((output, decoder.finish()?))
    }

    proptest! {
        #[test]
        fn chunks_give_their_data_however_they_arrive_and_only_at_the_stated_length(
            chunks in vec(vec(any::<u8>(), 1..200), 0..5),
            read_bytes in 1..64usize,
        ) {
            let (body, data) = (encode(&chunks), chunks.concat());
            let (decoded, trailers) = decode(&body, data.len(), read_bytes).unwrap();
            prop_assert_eq!(&decoded, &data);
            prop_assert_eq!(&trailers["x-amz-checksum-crc32"], "AAAAAA==");
            prop_assert!(decode(&body, data.len() + 1, read_bytes).is_err());
            prop_assert!(decode(&body, data.len().wrapping_sub(1), read_bytes).is_err());
            prop_assert!(decode(&body[..body.len() - 36], data.len(), read_bytes).is_err());
        }

        #[test]
        fn noise_is_refused_or_has_the_stated_length(noise in "[0-3a;+:\r\n]{0,40}", length in 0..3usize) {
            if let Ok((data, _)) = decode(noise.as_bytes(), length, 7) {
                prop_assert_eq!(data.len(), length);
            }
        }
    }

    #[test]
    fn endless_framing_is_refused() {
        assert!(Decoder::new(None, 1).next(&mut vec![b'0'; 5000].into()).is_err());
    }
}
