//! The checksum that a version was uploaded with, which applications may have recorded.

use http::HeaderMap;
use keyfall_s3_client::{Entry, Request};

use crate::description::text;
use crate::parts::{self, Parts};

/// For `--without`.
pub(crate) const CHECKSUM: &str = "checksum";
const ALGORITHMS: [&str; 5] = ["crc32", "crc32c", "crc64nvme", "sha1", "sha256"];

#[derive(PartialEq, Eq)]
pub(crate) struct Checksum {
    algorithm: &'static str,
    /// Without the count of parts.
    value: String,
    /// It is made of the parts' checksums.
    is_composite: bool,
}

/// Makes a GET or a HEAD show it.
pub(crate) fn ask_for(read: Request) -> Request {
    read.header("x-amz-checksum-mode", "ENABLED")
}

fn header_of(algorithm: &str) -> String {
    format!("x-amz-checksum-{algorithm}")
}

impl Checksum {
    pub fn of_answer(headers: &HeaderMap) -> Option<Self> {
        let shown = |algorithm| Some((algorithm, text(headers, &header_of(algorithm))?));
        let (algorithm, shown) = ALGORITHMS.into_iter().find_map(shown)?;
        let value = shown.split_once('-').map_or(shown, |(value, _)| value);
        let is_composite =
            value != shown || text(headers, "x-amz-checksum-type") == Some("COMPOSITE");
        Some(Self { algorithm, value: value.into(), is_composite })
    }

    /// Whether a copy of `version` can have it. `own_parts` are those that the source tells.
    pub fn can_be_kept(&self, version: &Entry, own_parts: Option<&Parts>) -> bool {
        match parts::are_needed(version) {
            true => own_parts.is_some() || self.fits_any_parts(),
            false => !self.is_composite,
        }
    }

    /// Whether an upload in other parts than the source's gives it too.
    fn fits_any_parts(&self) -> bool {
        !self.is_composite && self.algorithm.starts_with("crc")
    }

    pub fn is_same(&self, other: Option<&Self>) -> bool {
        other.is_some_and(|it| (it.algorithm, &it.value) == (self.algorithm, &self.value))
    }

    /// For the start of an upload.
    pub fn announce(&self, start: Request) -> Request {
        let kind = if self.fits_any_parts() { "FULL_OBJECT" } else { "COMPOSITE" };
        let start = start.header("x-amz-checksum-algorithm", self.algorithm.to_uppercase());
        start.header("x-amz-checksum-type", kind)
    }

    /// For a PUT or a completion, which Keyfall then refuses if the bytes do not match.
    pub fn claim(&self, write: Request) -> Request {
        write.header(header_of(self.algorithm), &self.value)
    }
}
