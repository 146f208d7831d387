//! Preconditions. Those of a read are decided here, and those of a write by the catalog.

use http::HeaderMap;
use keyfall_objects::{Commit, Condition, Etag};
use keyfall_types::Timestamp;
use s3s::S3Result;

use super::Caller;
use super::convert::text_header;
use crate::config::MAX_CLOCK_SKEW;
use crate::dates;
use crate::error::lacking;

/// Stands for any ETag. Some clients quote it.
const ANY: &str = "*";

impl Caller {
    pub(super) fn commit(&self, conditions: Vec<Condition>) -> Commit {
        let member = &self.backend.member;
        let sent = retention_start(Timestamp::now(), member.control_clock(), member.steady_clock());
        Commit {
            nonce: rand::random(),
            sent,
            conditions,
            author: self.author(),
            max_retention: self.max_retention(),
            is_at_quota: self.backend.is_at_quota(self.tenant),
            ..Commit::in_format(member.view().format)
        }
    }

    /// A commit under the request's `If-Match` and `If-None-Match`, with any origin that it gives.
    pub(super) fn conditional_commit(&self, headers: &HeaderMap) -> S3Result<Commit> {
        let excluded = etags(headers, "if-none-match", Comparison::Weak).into_iter().flatten();
        let excluded = excluded
            .map(|etag| if etag == ANY { Condition::Absent } else { Condition::NotEtag(etag) });
        let conditions =
            required_etag(headers)?.map(must_match).into_iter().chain(excluded).collect();
        self.with_origin(self.commit(conditions), headers)
    }
}

/// This node may lead the range too, so control's clock gives the second opinion. It counts only
/// within bounds or as far as the steady clock agrees, since nobody can shorten a retention that is
/// too long. With no steady clock to decide it, the later time is the one that loses no data.
fn retention_start(
    own: Timestamp,
    control: Option<Timestamp>,
    steady: Option<Timestamp>,
) -> Timestamp {
    let later = control.unwrap_or(own).max(own);
    steady.map_or(later, |steady| later.min(steady.max(own).plus(MAX_CLOCK_SKEW)))
}

#[derive(Clone, Copy, PartialEq)]
enum Comparison {
    /// A weak ETag matches nothing.
    Strong,
    Weak,
}

/// The ETags in a header's list, with or without quotes. What is not an ETag matches none.
fn etags(headers: &HeaderMap, name: &str, comparison: Comparison) -> Option<Vec<String>> {
    let list =
        String::from_utf8_lossy(headers.get(name).filter(|list| !list.is_empty())?.as_bytes());
    let bare = |etag: &str| {
        let strong = etag.strip_prefix("W/").filter(|_| comparison == Comparison::Weak);
        strong.unwrap_or(etag).trim_matches('"').to_owned()
    };
    Some(list.split(',').map(str::trim).map(bare).collect())
}

/// The `If-Match` of a write.
pub(super) fn required_etag(headers: &HeaderMap) -> S3Result<Option<String>> {
    match etags(headers, "if-match", Comparison::Strong) {
        Some(list) if list.len() > 1 => Err(lacking("several ETags in a write's If-Match")),
        list => Ok(list.and_then(|mut list| list.pop())),
    }
}

pub(super) fn must_match(etag: String) -> Condition {
    if etag == ANY { Condition::Exists } else { Condition::Etag(etag) }
}

/// Whether `If-Range`, if there is one, names this version. A date names none, since another version
/// may have been written in the same second (RFC 9110, 8.8.2.2).
pub(super) fn range_applies(headers: &HeaderMap, etag: Etag) -> bool {
    text_header(headers, "if-range").is_none_or(|copy| copy.trim_matches('"') == etag.to_string())
}

pub(super) struct ReadConditions {
    if_match: Option<Vec<String>>,
    if_none_match: Option<Vec<String>>,
    if_modified_since: Option<Timestamp>,
    if_unmodified_since: Option<Timestamp>,
}

#[derive(PartialEq)]
pub(super) enum Verdict {
    Proceed,
    NotModified,
    Failed,
}

impl ReadConditions {
    /// As in RFC 9110, a date that cannot be read is ignored.
    pub fn of_read(headers: &HeaderMap) -> Self {
        Self::named(
            headers,
            ["if-match", "if-none-match", "if-modified-since", "if-unmodified-since"],
        )
    }

    pub fn of_copy_source(headers: &HeaderMap) -> Self {
        Self::named(
            headers,
            [
                "x-amz-copy-source-if-match",
                "x-amz-copy-source-if-none-match",
                "x-amz-copy-source-if-modified-since",
                "x-amz-copy-source-if-unmodified-since",
            ],
        )
    }

    fn named(headers: &HeaderMap, [matching, differing, modified, unmodified]: [&str; 4]) -> Self {
        let date = |name| text_header(headers, name).and_then(dates::parse_http);
        Self {
            if_match: etags(headers, matching, Comparison::Strong),
            if_none_match: etags(headers, differing, Comparison::Weak),
            if_modified_since: date(modified),
            if_unmodified_since: date(unmodified),
        }
    }

    /// As in RFC 9110, a date counts only where no ETag is given.
    pub fn judge(self, etag: Etag, modified: Timestamp) -> Verdict {
        let matches =
            |list: Vec<String>| list.iter().any(|one| one == ANY || *one == etag.to_string());
        let unchanged_since = |date: Timestamp| modified.0 / 1000 <= date.0 / 1000;
        let as_required =
            self.if_match.map(matches).or(self.if_unmodified_since.map(unchanged_since));
        let as_cached =
            self.if_none_match.map(matches).or(self.if_modified_since.map(unchanged_since));
        match (as_required, as_cached) {
            (Some(false), _) => Verdict::Failed,
            (_, Some(true)) => Verdict::NotModified,
            _ => Verdict::Proceed,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_wrong_clock_starts_no_retention_early_nor_much_too_late() {
        let (now, minutes) = (Timestamp(1 << 40), |count: u64| count * 60_000);
        assert_eq!(retention_start(Timestamp(now.0 - minutes(14)), Some(now), None), now);
        assert_eq!(retention_start(Timestamp(1), Some(now), None), now);
        assert_eq!(retention_start(now, Some(Timestamp(0)), Some(now)), now);
        assert_eq!(
            retention_start(now, Some(Timestamp(1 << 50)), Some(now)),
            now.plus(MAX_CLOCK_SKEW)
        );
        assert_eq!(retention_start(Timestamp(1), Some(now), Some(now)), now);
        assert_eq!(retention_start(now, Some(now), Some(Timestamp(1 << 50))), now);
    }
}
