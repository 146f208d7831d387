//! The headers with which `keyfall import` keeps clients out of a bucket, and gives a version the id,
//! date and ETag that it had elsewhere.

use http::{HeaderMap, HeaderName, HeaderValue};
use keyfall_objects::{Author, BucketName, Commit, Etag, Home, HomeChange, ObjectChange, Origin};
use keyfall_proto::catalog::ObjectName;
use keyfall_proto::import::{AFTER, ETAG, IMPORTING, MODIFIED, VERSION_ID, version_named};
use keyfall_types::{Timestamp, VersionId};
use s3s::{S3Result, s3_error};

use super::Caller;
use super::convert::{self, number_header, text_header};

pub(super) fn importing_header(home: &Home) -> HeaderMap {
    let header = (HeaderName::from_static(IMPORTING), HeaderValue::from_static("true"));
    home.state.config.is_importing.then_some(header).into_iter().collect()
}

impl Caller {
    fn check_may_close_buckets(&self) -> S3Result {
        if !self.rights.imports() {
            Err(s3_error!(AccessDenied, "Only `keyfall import` may move a bucket."))
        } else {
            Ok(())
        }
    }

    /// Returns the headers of the answer.
    pub(super) async fn begin_import(&self, bucket: &BucketName) -> S3Result<HeaderMap> {
        self.check_may_close_buckets()?;
        let begin = HomeChange::BeginImport(()).by(self.creator());
        self.backend.change_bucket(self.warrant(), bucket, begin).await?;
        Ok(importing_header(&self.backend.home(bucket).await?))
    }

    pub(super) async fn allow_delete(&self, name: ObjectName, version: Option<&str>) -> S3Result {
        self.check_may_close_buckets()?;
        let id = convert::parse_version(version)?.unwrap_or(VersionId::NULL);
        self.backend.change(self.warrant(), name, ObjectChange::AllowDelete(id)).await?;
        Ok(())
    }

    pub(super) async fn end_import(&self, bucket: &BucketName) -> S3Result {
        self.check_may_close_buckets()?;
        self.configure(bucket, HomeChange::SetMoveEnd(None)).await
    }

    /// The command of release 0.3.0 begins so, and would then write to an open bucket.
    pub(super) fn refuse_earlier_import(&self) -> S3Result {
        match self.rights.imports() {
            true => {
                Err(s3_error!(InvalidRequest, "Use `keyfall import` of the cluster's release."))
            }
            false => Ok(()),
        }
    }

    pub(super) fn author(&self) -> Author {
        if !self.rights.imports() {
            Author::Client
        } else if self.undeletes || !self.backend.member.view().knows_import_guards() {
            Author::Import
        } else {
            Author::GuardedImport(())
        }
    }

    /// The author of a new version or bucket.
    fn creator(&self) -> Author {
        if self.rights.imports() && self.undeletes { Author::Undeleter } else { self.author() }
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
            needs_importing: !self.undeletes,
        };
        let chosen_id = Some(version_named(id).ok_or_else(|| unusable("a version id"))?);
        let author = self.creator();
        Ok(Commit { chosen_id, author, origin: Some(origin.into()), ..commit })
    }
}
