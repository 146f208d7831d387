//! Finding the late versions of a job that ended before the catalog marked them.
//!
//! The certificate says how many it left out. They should be the newest, and its digest shows
//! whether they are, so a wrong clock marks none wrongly.

use std::cmp::Reverse;
use std::collections::{BTreeSet, BinaryHeap};

use anyhow::{Context, Result};
use keyfall_admin::bodies::ExposedVersions;
use keyfall_proto::exposure::{LastingFields, exposed_digest};
use keyfall_proto::import::version_named;
use keyfall_proto::operator::CertificateSummary;
use keyfall_types::{Digest, JobId, Timestamp};

use crate::client::{Api, escaped};
use crate::operate::certificate;

const MOST_CANDIDATES: usize = 1 << 18;

type Mark = (Timestamp, Digest);

fn mark_of(version: &LastingFields) -> Result<Mark> {
    let LastingFields { bucket, key, version_id, size, modified, .. } = version;
    let id = version_named(version_id).context("the list has a malformed version id")?;
    Ok((*modified, exposed_digest(bucket, key, id, *size)))
}

fn xor(a: Digest, b: Digest) -> Digest {
    Digest(std::array::from_fn(|nth| a.0[nth] ^ b.0[nth]))
}

/// The versions that have no mark.
#[derive(Default)]
struct Unmarked {
    count: u64,
    digest: Digest,
    newest: BinaryHeap<Reverse<Mark>>,
}

impl Unmarked {
    fn add(&mut self, mark: Mark) {
        (self.count, self.digest) = (self.count + 1, xor(self.digest, mark.1));
        self.newest.push(Reverse(mark));
        if self.newest.len() > MOST_CANDIDATES {
            self.newest.pop();
        }
    }

    /// The newest, if the rest have this count and digest.
    fn beyond(self, (count, digest): (u64, Digest)) -> Option<BTreeSet<Mark>> {
        let newest = self.newest.into_sorted_vec();
        let late = newest.get(..usize::try_from(self.count.checked_sub(count)?).ok()?)?;
        let rest = late.iter().fold(self.digest, |rest, Reverse((_, one))| xor(rest, *one));
        (rest == digest).then(|| late.iter().map(|Reverse(mark)| *mark).collect())
    }
}

#[derive(Default)]
pub struct Late(BTreeSet<Mark>);

impl Late {
    pub async fn find(api: &Api, list: &super::Args, job: JobId) -> Result<Self> {
        let Some(certified) = certified(api, &list.tenant, job).await? else {
            return Ok(Self::default());
        };
        let (mut unmarked, mut next) = (Unmarked::default(), Some(String::new()));
        while let Some(cursor) = next {
            let page: ExposedVersions = api.get(&list.path(&cursor)).await?;
            for version in page.versions.iter().filter(|version| !version.late) {
                unmarked.add(mark_of(&version.lasting_fields())?);
            }
            next = page.next;
        }
        let late = unmarked.beyond(certified);
        if late.is_none() {
            eprintln!(
                "The job ended before format 4, and its certificate counts {} versions. Which of \
                 those without a `late` mark it left out cannot be told.",
                certified.0
            );
        }
        Ok(Self(late.unwrap_or_default()))
    }

    pub fn includes(&self, version: &LastingFields) -> Result<bool> {
        Ok(!self.0.is_empty() && self.0.contains(&mark_of(version)?))
    }
}

/// The count and digest in the job's newest certificate, if that is still kept.
async fn certified(api: &Api, tenant: &str, job: JobId) -> Result<Option<(u64, Digest)>> {
    let path = format!("/certificates?tenant={}", escaped(tenant));
    for summary in api.get::<Vec<CertificateSummary>>(&path).await? {
        let signed = certificate::fetch(api, &summary.tenant, Some(summary.serial)).await?;
        let verified = &signed["verified"];
        if signed["job"] == job.0
            && let Some(count) = verified["exposed_versions"].as_u64()
            && let Some(digest) = verified["exposed_digest"].as_str()
        {
            return Ok(Some((count, digest.parse()?)));
        }
    }
    Ok(None)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_newest_are_late_only_if_the_certificates_digest_bears_that_out() {
        let marks = [1, 2, 4].map(|bit| (Timestamp(bit.into()), Digest([bit; 32])));
        let beyond = |count, digest| {
            let mut unmarked = Unmarked::default();
            marks.into_iter().for_each(|mark| unmarked.add(mark));
            unmarked.beyond((count, Digest([digest; 32]))).map(Vec::from_iter)
        };
        assert_eq!(beyond(3, 7), Some(Vec::new()));
        assert_eq!(beyond(1, 1), Some(marks[1..].into()));
        assert_eq!([beyond(2, 5), beyond(4, 7)], [None, None]);
    }
}
