//! The headers with which `keyfall import` gives a version the id, date and ETag that it had elsewhere.

use std::time::Duration;

use http::HeaderMap;
use keyfall_objects::{Author, BucketName, Commit, Etag, HomeChange, Origin};
use keyfall_proto::import::{AFTER, ETAG, MODIFIED, UNDELETE, VERSION_ID, version_named};
use keyfall_types::{FormatVersion, Timestamp};
use s3s::{S3Result, s3_error};

use super::Caller;
use super::convert::{self, number_header, text_header};

/// A move that nobody ends must not make every delete leave a row for ever.
const LONGEST_PAUSE_OF_A_MOVE: Duration = Duration::from_hours(30 * 24);

impl Caller {
    pub(super) async fn set_moving(&self, bucket: &BucketName, is_moving: bool) -> S3Result {
        if !self.rights.imports() {
            return Err(s3_error!(AccessDenied, "Only `keyfall import` may move a bucket."));
        } else if self.backend.member.view().format < FormatVersion::V6 {
            return Ok(());
        }
        let end = is_moving.then(|| Timestamp::now().plus(LONGEST_PAUSE_OF_A_MOVE));
        self.configure(bucket, HomeChange::SetMoveEnd(end)).await
    }

    pub(super) fn author(&self) -> Author {
        match self.rights.imports() {
            _ if self.backend.member.view().format < FormatVersion::V6 => Author::Other,
            true => Author::Import,
            false => Author::Client,
        }
    }

    pub(super) fn author_with(&self, headers: &HeaderMap) -> Author {
        match self.author() {
            Author::Import if headers.contains_key(UNDELETE) => Author::Undeleter,
            author => author,
        }
    }

    /// `commit`, with the origin that `headers` give, if any.
    pub(super) fn with_origin(&self, commit: Commit, headers: &HeaderMap) -> S3Result<Commit> {
        if ![VERSION_ID, MODIFIED, ETAG, AFTER].iter().any(|name| headers.contains_key(*name)) {
            return Ok(commit);
        } else if !self.rights.imports() {
            return Err(s3_error!(
                AccessDenied,
                "Only `keyfall import` may set a version's id and date."
            ));
        }
        let unusable = |what| s3_error!(InvalidArgument, "Keyfall cannot keep such {what}.");
        let id = text_header(headers, VERSION_ID).unwrap_or_default();
        let etag =
            text_header(headers, ETAG).map(|it| Etag::parse(it).ok_or_else(|| unusable("an ETag")));
        let origin = Origin {
            id: id.into(),
            modified: Timestamp(
                number_header(headers, MODIFIED).ok_or_else(|| unusable("a date"))?,
            ),
            etag: etag.transpose()?,
            after: convert::parse_version(text_header(headers, AFTER))?,
        };
        let chosen_id = Some(version_named(id).ok_or_else(|| unusable("a version id"))?);
        let author = self.author_with(headers);
        Ok(Commit { chosen_id, author, origin: Some(origin.into()), ..commit })
    }
}
