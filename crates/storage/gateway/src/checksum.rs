//! S3's checksums: computing them, combining those of parts, and checking a client's.

use aws_lc_rs::digest;
use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use crc_fast::CrcAlgorithm;
use http::HeaderMap;
use keyfall_objects::{Algorithm, Checksum, ChecksumKind, Part};
use s3s::{S3Result, s3_error};

use crate::error::lacking;
use crate::md5::Md5;

/// What S3 computes when the client asks for nothing.
pub(crate) const DEFAULT: Algorithm = Algorithm::Crc64Nvme;

pub(crate) const HEADER_PREFIX: &str = "x-amz-checksum-";
pub(crate) const ALGORITHM_HEADER: &str = "x-amz-checksum-algorithm";

/// Each algorithm's name and header, in the order of the enum.
const NAMES: [(Algorithm, &str, &str); 5] = [
    (Algorithm::Crc32, "CRC32", "x-amz-checksum-crc32"),
    (Algorithm::Crc32c, "CRC32C", "x-amz-checksum-crc32c"),
    (Algorithm::Crc64Nvme, "CRC64NVME", "x-amz-checksum-crc64nvme"),
    (Algorithm::Sha1, "SHA1", "x-amz-checksum-sha1"),
    (Algorithm::Sha256, "SHA256", "x-amz-checksum-sha256"),
];

pub(crate) fn algorithms() -> [Algorithm; 5] {
    NAMES.map(|known| known.0)
}

pub(crate) fn name(algorithm: Algorithm) -> &'static str {
    NAMES[algorithm as usize].1
}

pub(crate) fn header(algorithm: Algorithm) -> &'static str {
    NAMES[algorithm as usize].2
}

pub(crate) fn type_name(kind: ChecksumKind) -> &'static str {
    if kind.composite { "COMPOSITE" } else { "FULL_OBJECT" }
}

pub(crate) fn parse(name: &str) -> S3Result<Algorithm> {
    let known = NAMES.iter().find(|known| known.1.eq_ignore_ascii_case(name));
    known.map(|known| known.0).ok_or_else(|| {
        lacking(format_args!("the checksum {name}; use CRC32, CRC32C, CRC64NVME, SHA1 or SHA256"))
    })
}

/// As clients see it. `parts` shows only in a composite checksum.
pub(crate) fn text(checksum: &Checksum, parts: u16) -> String {
    let value = BASE64_STANDARD.encode(&checksum.value);
    if checksum.kind.composite { format!("{value}-{parts}") } else { value }
}

/// The checksum of an empty body, as clients see it.
pub(crate) fn of_nothing(algorithm: Algorithm) -> String {
    BASE64_STANDARD.encode(Hasher::new(algorithm).finish())
}

enum Family {
    /// With its width in bytes.
    Crc(CrcAlgorithm, usize),
    Sha(&'static digest::Algorithm),
}

fn family(algorithm: Algorithm) -> Family {
    match algorithm {
        Algorithm::Crc32 => Family::Crc(CrcAlgorithm::Crc32IsoHdlc, 4),
        Algorithm::Crc32c => Family::Crc(CrcAlgorithm::Crc32Iscsi, 4),
        Algorithm::Crc64Nvme => Family::Crc(CrcAlgorithm::Crc64Nvme, 8),
        Algorithm::Sha1 => Family::Sha(&digest::SHA1_FOR_LEGACY_USE_ONLY),
        Algorithm::Sha256 => Family::Sha(&digest::SHA256),
    }
}

fn crc_bytes(crc: u64, width: usize) -> Vec<u8> {
    crc.to_be_bytes()[8 - width..].to_vec()
}

pub(crate) enum Hasher {
    Crc(Box<crc_fast::Digest>, usize),
    Sha(digest::Context),
}

impl Hasher {
    pub fn new(algorithm: Algorithm) -> Self {
        match family(algorithm) {
            Family::Crc(crc, width) => Self::Crc(Box::new(crc_fast::Digest::new(crc)), width),
            Family::Sha(sha) => Self::Sha(digest::Context::new(sha)),
        }
    }

    pub fn update(&mut self, bytes: &[u8]) {
        match self {
            Self::Crc(crc, _) => crc_fast::Digest::update(crc, bytes),
            Self::Sha(sha) => sha.update(bytes),
        }
    }

    pub fn finish(self) -> Vec<u8> {
        match self {
            Self::Crc(crc, width) => crc_bytes(crc_fast::Digest::finalize(&crc), width),
            Self::Sha(sha) => sha.finish().as_ref().to_vec(),
        }
    }
}

/// The checksum of an object made of `parts`. `None` if one of them lacks that algorithm's.
pub(crate) fn combine(kind: ChecksumKind, parts: &[&Part]) -> Option<Checksum> {
    let mut values =
        parts.iter().map(|part| Some((&part.checksum_in(kind.algorithm)?.value, part.size)));
    let value = match (kind.composite, family(kind.algorithm)) {
        (true, _) => {
            let mut hasher = Hasher::new(kind.algorithm);
            values.try_for_each(|part| part.map(|(value, _)| hasher.update(value)))?;
            hasher.finish()
        }
        (false, Family::Crc(crc, width)) => {
            let whole = values.try_fold(0, |whole, part| {
                let (value, size) = part?;
                let next = value.iter().fold(0, |sum, byte| sum << 8 | u64::from(*byte));
                Some(if size == 0 {
                    whole
                } else {
                    crc_fast::checksum_combine(crc, whole, next, size)
                })
            })?;
            crc_bytes(whole, width)
        }
        (false, Family::Sha(_)) => return None,
    };
    Some(Checksum { kind, value })
}

/// The two sums that are kept for each body.
pub(crate) struct Digests {
    md5: Md5,
    algorithm: Algorithm,
    hasher: Hasher,
}

impl Digests {
    pub fn new(algorithm: Algorithm) -> Self {
        Self { md5: Md5::new(), algorithm, hasher: Hasher::new(algorithm) }
    }

    pub fn update(&mut self, bytes: &[u8]) {
        self.md5.update(bytes);
        self.hasher.update(bytes);
    }

    pub fn finish(self) -> ([u8; 16], Checksum) {
        let kind = ChecksumKind { algorithm: self.algorithm, composite: false };
        (self.md5.finish(), Checksum { kind, value: self.hasher.finish() })
    }
}

/// What a client says about a body.
#[derive(Default)]
pub(crate) struct Claims {
    md5: Option<[u8; 16]>,
    /// With no value if that comes in a trailer.
    pub checksum: Option<(Algorithm, Option<String>)>,
}

impl Claims {
    pub fn from_headers(headers: &HeaderMap) -> S3Result<Self> {
        let md5 = headers.get("content-md5").map(|value| {
            let md5 = BASE64_STANDARD.decode(value).ok().and_then(|bytes| bytes.try_into().ok());
            md5.ok_or_else(|| s3_error!(InvalidDigest, "Content-MD5 is not 16 bytes in base64."))
        });
        let as_text = |value: &http::HeaderValue| String::from_utf8_lossy(value.as_bytes()).into();
        let trailer: Option<String> = headers.get("x-amz-trailer").map(as_text);
        let mut named = (headers.iter().map(|(name, value)| (name.as_str(), Some(value))))
            .chain(
                trailer.iter().flat_map(|names| names.split(',')).map(|name| (name.trim(), None)),
            )
            .filter_map(|(name, value)| {
                let (prefix, algorithm) = name.split_at_checked(HEADER_PREFIX.len())?;
                prefix.eq_ignore_ascii_case(HEADER_PREFIX).then_some((algorithm, value))
            })
            .filter(|(name, _)| !matches!(*name, "algorithm" | "mode" | "type"));
        let checksum = match (named.next(), named.next()) {
            (None, _) => None,
            (Some((name, value)), None) => Some((parse(name)?, value.map(as_text))),
            _ => return Err(s3_error!(InvalidRequest, "Send only one x-amz-checksum- value.")),
        };
        Ok(Self { md5: md5.transpose()?, checksum })
    }

    /// For a request that carries none of the object's bytes, so that no sum of them is checked.
    pub fn refuse_in(request: &str, headers: &HeaderMap) -> S3Result {
        let Self { md5, checksum } = Self::from_headers(headers)?;
        if checksum.is_some() || md5.is_some_and(|md5| md5 != Md5::digest(b"")) {
            return Err(lacking(format_args!("a checksum's value or Content-MD5 in {request}")));
        }
        Ok(())
    }

    pub fn algorithm(&self) -> Option<Algorithm> {
        self.checksum.as_ref().map(|(algorithm, _)| *algorithm)
    }

    pub fn check(&self, md5: [u8; 16], sum: &Checksum, trailers: Option<&HeaderMap>) -> S3Result {
        if self.md5.is_some_and(|claimed| claimed != md5) {
            return Err(s3_error!(BadDigest, "The body does not match its Content-MD5."));
        }
        let announced = self.checksum.as_ref().filter(|(_, value)| value.is_none());
        let announced = announced.map(|(algorithm, _)| header(*algorithm));
        let mut names = trailers.into_iter().flat_map(HeaderMap::keys);
        if let Some(name) = names.find(|name| announced != Some(name.as_str())) {
            return Err(lacking(format_args!(
                "a trailer ({name}) other than the x-amz-checksum- one that x-amz-trailer names"
            )));
        }
        let Some((algorithm, value)) = &self.checksum else { return Ok(()) };
        let header = header(*algorithm);
        match value.as_deref().or_else(|| trailers?.get(header)?.to_str().ok()) {
            None => Err(s3_error!(InvalidRequest, "The announced {header} trailer is missing.")),
            Some(claimed) if claimed == text(sum, 0) => Ok(()),
            Some(_) => Err(s3_error!(BadDigest, "The body does not match its {header}.")),
        }
    }
}

#[cfg(test)]
mod tests {
    use keyfall_proto::chunk::WriteId;
    use proptest::prelude::*;

    use super::*;

    fn sum(algorithm: Algorithm, bytes: &[u8]) -> Checksum {
        let mut digests = Digests::new(algorithm);
        digests.update(bytes);
        digests.finish().1
    }

    #[test]
    fn each_algorithm_gives_its_published_check_value() {
        let values = NAMES.map(|(algorithm, ..)| hex::encode(sum(algorithm, b"123456789").value));
        assert_eq!(values[..3], ["cbf43926", "e3069283", "ae8b14860a799888"]);
        assert!(values[3].starts_with("f7c3bc1d") && values[4].starts_with("15e2b0d3"));
        assert!(NAMES.iter().all(|(algorithm, text, _)| name(*algorithm) == *text));
    }

    proptest! {
        #[test]
        fn the_crcs_of_parts_combine_into_that_of_the_whole(
            bodies in prop::collection::vec(prop::collection::vec(any::<u8>(), 0..40), 1..5),
            index in 0..3usize,
        ) {
            let algorithm = NAMES[index].0;
            let write = WriteId { node: Default::default(), start: Default::default(), sequence: 0 };
            let part = |body: &Vec<u8>| Part {
                key_versions: Default::default(),
                second_checksum: None,
                number: 1,
                write,
                size: body.len() as u64,
                md5: [0; 16],
                checksum: Some(sum(algorithm, body)),
                modified: Default::default(),
            };
            let parts: Vec<_> = bodies.iter().map(part).collect();
            let whole = sum(algorithm, &bodies.concat());
            prop_assert_eq!(combine(whole.kind, &parts.iter().collect::<Vec<_>>()), Some(whole));
        }
    }
}
