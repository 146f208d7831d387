//! Preconditions. Those of a read are decided here, and those of a write by the catalog.

use http::HeaderMap;
use keyfall_objects::{Commit, Condition, Etag};
use keyfall_types::Timestamp;
use s3s::dto::{self, ETagCondition};

use super::convert::{text_header, timestamp};

pub(super) fn commit(conditions: Vec<Condition>) -> Commit {
    Commit { nonce: rand::random(), sent: Timestamp::now(), conditions }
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

/// A commit under the request's `If-Match` and `If-None-Match`.
pub(super) fn conditional_commit(headers: &HeaderMap) -> Commit {
    let if_match = etag_condition(headers, "if-match").map(must_match);
    let if_none_match = etag_condition(headers, "if-none-match")
        .map(|etag| named(etag).map_or(Condition::Absent, Condition::NotEtag));
    commit(if_match.into_iter().chain(if_none_match).collect())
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
