//! Preconditions. Those of a read are decided here, and those of a write by the catalog.

use std::time::Duration;

use http::HeaderMap;
use keyfall_objects::{Commit, Condition, Etag};
use keyfall_types::Timestamp;
use s3s::dto::{self, ETagCondition};

use super::Caller;
use super::convert::{text_header, timestamp};

/// How far behind a node's clock can be while it still accepts a client's signature.
const MAX_CLOCK_SKEW: Duration = Duration::from_mins(15);

impl Caller {
    pub(super) fn commit(&self, conditions: Vec<Condition>) -> Commit {
        let member = &self.backend.member;
        let sent = retention_start(Timestamp::now(), member.control_clock(), member.steady_clock());
        Commit { nonce: rand::random(), sent, conditions }
    }

    /// A commit under the request's `If-Match` and `If-None-Match`.
    pub(super) fn conditional_commit(&self, headers: &HeaderMap) -> Commit {
        let if_match = etag_condition(headers, "if-match").map(must_match);
        let if_none_match = etag_condition(headers, "if-none-match")
            .map(|etag| named(etag).map_or(Condition::Absent, Condition::NotEtag));
        self.commit(if_match.into_iter().chain(if_none_match).collect())
    }
}

/// This node may lead the range too, so control's clock gives the second opinion. It counts only
/// within bounds or as far as the steady clock agrees, since nobody can shorten a retention that is
/// too long.
fn retention_start(
    own: Timestamp,
    control: Option<Timestamp>,
    steady: Option<Timestamp>,
) -> Timestamp {
    control.unwrap_or(own).clamp(own, steady.unwrap_or(own).max(own).plus(MAX_CLOCK_SKEW))
}

fn etag_condition(headers: &HeaderMap, name: &str) -> Option<ETagCondition> {
    // What is not an ETag matches none.
    let literal = |text: &str| ETagCondition::ETag(dto::ETag::Strong(text.to_owned()));
    text_header(headers, name).map(|text| text.parse().unwrap_or_else(|_| literal(text)))
}

/// `None` for any ETag, which some clients quote.
fn named(etag: ETagCondition) -> Option<String> {
    etag.into_etag().map(dto::ETag::into_value).filter(|etag| etag != "*")
}

pub(super) fn must_match(etag: ETagCondition) -> Condition {
    named(etag).map_or(Condition::Exists, Condition::Etag)
}

pub(super) struct ReadConditions {
    pub if_match: Option<ETagCondition>,
    pub if_none_match: Option<ETagCondition>,
    pub if_modified_since: Option<dto::Timestamp>,
    pub if_unmodified_since: Option<dto::Timestamp>,
}

#[derive(PartialEq)]
pub(super) enum Verdict {
    Proceed,
    NotModified,
    Failed,
}

impl ReadConditions {
    /// As in RFC 9110, a date counts only where no ETag is given.
    pub fn judge(self, etag: Etag, modified: Timestamp) -> Verdict {
        let matches = |wanted: ETagCondition| {
            wanted.as_etag().is_none_or(|wanted| wanted.value() == etag.to_string())
        };
        let unchanged_since = |date| modified.0 / 1000 <= timestamp(date).0 / 1000;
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
        assert_eq!(retention_start(now, Some(Timestamp(0)), Some(now)), now);
        assert_eq!(
            retention_start(now, Some(Timestamp(1 << 50)), Some(now)),
            now.plus(MAX_CLOCK_SKEW)
        );
        assert_eq!(retention_start(Timestamp(1), Some(now), Some(now)), now);
        assert_eq!(retention_start(now, Some(now), Some(Timestamp(1 << 50))), now);
    }
}
