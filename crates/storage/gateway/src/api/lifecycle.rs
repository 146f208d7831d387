//! A bucket's lifecycle rules. The catalog carries them out.

use std::collections::BTreeSet;
use std::pin::pin;

use http::{HeaderMap, StatusCode};
use keyfall_objects::{
    BucketName, Expiration, Filter, HomeChange, Lifecycle, NoncurrentExpiration, Pairs, Query, Rule,
};
use keyfall_proto::catalog::ObjectName;
use keyfall_proto::operator::RecordLifecycleChange;
use keyfall_types::Timestamp;
use percent_encoding::{AsciiSet, CONTROLS, utf8_percent_encode};
use s3s::dto::{
    self, DeleteBucketLifecycleInput, DeleteBucketLifecycleOutput, ExpirationStatus,
    GetBucketLifecycleConfigurationInput, GetBucketLifecycleConfigurationOutput,
    PutBucketLifecycleConfigurationInput, PutBucketLifecycleConfigurationOutput,
};
use s3s::{S3Request, S3Response, S3Result, s3_error};

use super::{Caller, Reply, convert, tags};
use crate::error::{custom, not_audited};
use crate::panics::uncontained;

const MAX_RULES: usize = 1000;
const MAX_BYTES: usize = 1 << 20;
/// A tenant at its quota may need rules to delete its data.
const MAX_BYTES_AT_QUOTA: usize = 4 << 10;
const MAX_ID_CHARS: usize = 255;
const MAX_KEPT_VERSIONS: i32 = 100;
const DAY_MS: u64 = 86_400_000;
const ESCAPED_IN_ID: &AsciiSet = &CONTROLS.add(b'"').add(b'%').add(b'\\');

impl Caller {
    pub(super) async fn get_bucket_lifecycle_configuration(
        self,
        request: S3Request<GetBucketLifecycleConfigurationInput>,
    ) -> Reply<GetBucketLifecycleConfigurationOutput> {
        let bucket = self.bucket(&request.input.bucket);
        let lifecycle = match self.backend.home(&bucket).await?.state.config.lifecycle {
            Some(_) => self.backend.read(Query::Lifecycle(bucket)).await?,
            None => Lifecycle::default(),
        };
        if lifecycle.rules.is_empty() {
            return Err(custom(
                StatusCode::NOT_FOUND,
                "NoSuchLifecycleConfiguration",
                "The bucket has no lifecycle rules.",
            ));
        }
        Ok(S3Response::new(GetBucketLifecycleConfigurationOutput {
            rules: Some(lifecycle.rules.into_iter().map(show_rule).collect()),
            // S3's default. It means nothing without transitions, but tools compare it.
            transition_default_minimum_object_size: Some(
                String::from("all_storage_classes_128K").into(),
            ),
        }))
    }

    pub(super) async fn put_bucket_lifecycle_configuration(
        self,
        request: S3Request<PutBucketLifecycleConfigurationInput>,
    ) -> Reply<PutBucketLifecycleConfigurationOutput> {
        let rules = request.input.lifecycle_configuration.unwrap_or_default().rules;
        if !(1..=MAX_RULES).contains(&rules.len()) {
            return Err(s3_error!(MalformedXML, "Give from 1 to {MAX_RULES} rules."));
        }
        let rules: Vec<_> = rules.into_iter().map(parse_rule).collect::<S3Result<_>>()?;
        if rules.iter().map(|rule| &rule.id).collect::<BTreeSet<_>>().len() < rules.len() {
            return Err(s3_error!(InvalidArgument, "Two rules have the same ID."));
        }
        self.set_lifecycle(&request.input.bucket, rules).await?;
        Ok(S3Response::new(PutBucketLifecycleConfigurationOutput::default()))
    }

    pub(super) async fn delete_bucket_lifecycle(
        self,
        request: S3Request<DeleteBucketLifecycleInput>,
    ) -> Reply<DeleteBucketLifecycleOutput> {
        self.set_lifecycle(&request.input.bucket, Vec::new()).await?;
        Ok(S3Response::new(DeleteBucketLifecycleOutput::default()))
    }

    /// A rule can delete a whole bucket long after its access key is revoked, so it is audited first.
    async fn set_lifecycle(&self, bucket: &str, rules: Vec<Rule>) -> S3Result {
        let (bucket, day) = (self.bucket(bucket), self.backend.lifecycles.day);
        let lifecycle = Lifecycle { rules, day, epoch: 0 };
        if lifecycle.bytes() > MAX_BYTES {
            return Err(s3_error!(MaxMessageLengthExceeded, "A bucket's rules may take 1 MiB."));
        }
        if lifecycle.bytes() > MAX_BYTES_AT_QUOTA
            && let Err(refusal) = self.backend.check_quota(self.tenant)
        {
            let present: Lifecycle = self.backend.read(Query::Lifecycle(bucket.clone())).await?;
            if lifecycle.bytes() > present.bytes() {
                return Err(refusal);
            }
        }
        let record = RecordLifecycleChange {
            tenant: self.tenant,
            access_key: self.access_key.0.clone(),
            bucket_created: self.backend.home(&bucket).await?.created,
            enabled_rules: lifecycle.rules.iter().filter(|rule| rule.is_enabled).count(),
            request_id: Some(self.exchange.request_id()),
        };
        let recorded = uncontained(pin!(self.backend.member.call_control(record))).await;
        recorded.map_err(not_audited)?;
        let change = HomeChange::SetLifecycle(lifecycle);
        self.configure(&bucket, change).await
    }

    /// Says when a current object expires, if the bucket's rules of `epoch` cover it.
    pub(super) async fn add_expiration(
        &self,
        headers: &mut HeaderMap,
        name: &ObjectName,
        epoch: Option<u64>,
        (size, tags, modified): (u64, &Pairs, Timestamp),
    ) {
        if let Some(epoch) = epoch
            && let Some(rules) = self.backend.lifecycle(BucketName::of(name), epoch).await
            && let Some((date, id)) = rules.expiration_of(&name.key, size, tags, modified)
        {
            let (date, id) = (convert::http_date(date), utf8_percent_encode(id, ESCAPED_IN_ID));
            convert::set(
                headers,
                "x-amz-expiration",
                format!(r#"expiry-date="{date}", rule-id="{id}""#),
            );
        }
    }
}

/// The front has refused transitions, as elements that it does not know.
fn parse_rule(asked: dto::LifecycleRule) -> S3Result<Rule> {
    let id = asked.id.filter(|id| !id.is_empty());
    let id = id.unwrap_or_else(|| format!("{:032x}", rand::random::<u128>()));
    if id.chars().count() > MAX_ID_CHARS {
        return Err(s3_error!(
            InvalidArgument,
            "A rule's ID has at most {MAX_ID_CHARS} characters."
        ));
    }
    let is_enabled = match asked.status.as_str() {
        ExpirationStatus::ENABLED => true,
        ExpirationStatus::DISABLED => false,
        _ => return Err(s3_error!(MalformedXML, "A rule's status is Enabled or Disabled.")),
    };
    let uploads = asked.abort_incomplete_multipart_upload;
    let rule = Rule {
        id,
        is_enabled,
        filter: parse_filter(asked.prefix, asked.filter)?,
        lone_markers: asked.expiration.as_ref().and_then(|it| it.expired_object_delete_marker),
        current: asked.expiration.map(parse_expiration).transpose()?.flatten(),
        noncurrent: asked
            .noncurrent_version_expiration
            .as_ref()
            .map(parse_noncurrent)
            .transpose()?,
        upload_days: uploads.map(|it| parse_days(it.days_after_initiation)).transpose()?,
    };
    let Filter { tags, larger_than, smaller_than, .. } = &rule.filter;
    let needs_object = !tags.is_empty() || larger_than.or(*smaller_than).is_some();
    if needs_object && (rule.lone_markers == Some(true) || rule.upload_days.is_some()) {
        return Err(s3_error!(
            InvalidRequest,
            "A rule for delete markers or uploads can filter only by prefix."
        ));
    }
    if (rule.current, rule.lone_markers, rule.noncurrent, rule.upload_days) == Default::default() {
        return Err(s3_error!(InvalidRequest, "A rule needs at least one action."));
    }
    Ok(rule)
}

fn parse_days(days: Option<i32>) -> S3Result<u32> {
    let days = days.and_then(|days| u32::try_from(days).ok()).filter(|days| *days > 0);
    days.ok_or_else(|| s3_error!(InvalidArgument, "Each action needs a positive number of days."))
}

fn parse_expiration(asked: dto::LifecycleExpiration) -> S3Result<Option<Expiration>> {
    match (asked.days, asked.date.map(convert::timestamp), asked.expired_object_delete_marker) {
        (days @ Some(_), None, None | Some(false)) => Ok(Some(Expiration::Days(parse_days(days)?))),
        (None, Some(date), None | Some(false)) if date.0 % DAY_MS == 0 && date.0 > 0 => {
            Ok(Some(Expiration::Date(date)))
        }
        (None, Some(_), None | Some(false)) => {
            Err(s3_error!(InvalidArgument, "The date must be a midnight, UTC, after 1970."))
        }
        (None, None, Some(_)) => Ok(None),
        _ => Err(s3_error!(
            MalformedXML,
            "An expiration has one of Days, Date and ExpiredObjectDeleteMarker."
        )),
    }
}

fn parse_noncurrent(asked: &dto::NoncurrentVersionExpiration) -> S3Result<NoncurrentExpiration> {
    match asked.newer_noncurrent_versions.unwrap_or(0) {
        kept @ 0..=MAX_KEPT_VERSIONS => {
            Ok(NoncurrentExpiration { days: parse_days(asked.noncurrent_days)?, kept: kept as u32 })
        }
        _ => Err(s3_error!(
            InvalidArgument,
            "NewerNoncurrentVersions runs up to {MAX_KEPT_VERSIONS}."
        )),
    }
}

/// Conditions that stand beside `And` count as if they were in it, so that none is ever dropped.
fn parse_filter(
    bare_prefix: Option<String>,
    asked: Option<dto::LifecycleRuleFilter>,
) -> S3Result<Filter> {
    if bare_prefix.is_none() && asked.is_none() {
        return Err(s3_error!(
            MalformedXML,
            "A rule needs a filter. An empty one covers the whole bucket."
        ));
    }
    let (is_bare_prefix, asked) = (asked.is_none(), asked.unwrap_or_default());
    let and = asked.and.unwrap_or_default();
    let mut prefixes: BTreeSet<_> =
        [bare_prefix, asked.prefix, and.prefix].into_iter().flatten().collect();
    let prefix = prefixes.pop_last().unwrap_or_default();
    if !prefixes.iter().all(|other| prefix.starts_with(other)) {
        return Err(s3_error!(MalformedXML, "No key has all the prefixes of this rule."));
    }
    let larger_than = asked.object_size_greater_than.max(and.object_size_greater_than);
    let smaller_than =
        asked.object_size_less_than.into_iter().chain(and.object_size_less_than).min();
    if larger_than.is_some_and(i64::is_negative)
        || smaller_than.is_some_and(|it| it <= larger_than.unwrap_or(0))
    {
        return Err(s3_error!(
            InvalidArgument,
            "No object has a size between the filter's bounds."
        ));
    }
    let tag_set = asked.tag.into_iter().chain(and.tags.into_iter().flatten()).collect();
    Ok(Filter {
        prefix,
        tags: tags::from_elements(dto::Tagging { tag_set }, tags::MAX_OBJECT_TAGS)?,
        larger_than: larger_than.map(i64::unsigned_abs),
        smaller_than: smaller_than.map(i64::unsigned_abs),
        is_bare_prefix,
    })
}

fn show_rule(rule: Rule) -> dto::LifecycleRule {
    let (days, date) = match rule.current {
        Some(Expiration::Days(days)) => (Some(days as i32), None),
        Some(Expiration::Date(date)) => (None, convert::date(date)),
        None => (None, None),
    };
    let expiration =
        dto::LifecycleExpiration { date, days, expired_object_delete_marker: rule.lone_markers };
    let status =
        if rule.is_enabled { ExpirationStatus::ENABLED } else { ExpirationStatus::DISABLED };
    dto::LifecycleRule {
        id: Some(rule.id),
        status: ExpirationStatus::from_static(status),
        prefix: rule.filter.is_bare_prefix.then(|| rule.filter.prefix.clone()),
        filter: (!rule.filter.is_bare_prefix).then(|| show_filter(rule.filter)),
        expiration: Some(expiration).filter(|it| *it != dto::LifecycleExpiration::default()),
        noncurrent_version_expiration: rule.noncurrent.map(|it| dto::NoncurrentVersionExpiration {
            noncurrent_days: Some(it.days as i32),
            newer_noncurrent_versions: (it.kept > 0).then_some(it.kept as i32),
        }),
        abort_incomplete_multipart_upload: rule.upload_days.map(|days| {
            dto::AbortIncompleteMultipartUpload { days_after_initiation: Some(days as i32) }
        }),
        noncurrent_version_transitions: None,
        transitions: None,
    }
}

fn show_filter(filter: Filter) -> dto::LifecycleRuleFilter {
    let sizes = [filter.larger_than, filter.smaller_than].map(|size| size.map(|size| size as i64));
    let others = filter.tags.len() + sizes.iter().flatten().count();
    let prefix = Some(filter.prefix).filter(|prefix| !prefix.is_empty() || others == 0);
    let ([object_size_greater_than, object_size_less_than], mut tags) =
        (sizes, tags::to_elements(filter.tags));
    if others + usize::from(prefix.is_some()) == 1 {
        return dto::LifecycleRuleFilter {
            and: None,
            object_size_greater_than,
            object_size_less_than,
            prefix,
            tag: tags.pop(),
        };
    }
    let and = dto::LifecycleRuleAndOperator {
        object_size_greater_than,
        object_size_less_than,
        prefix,
        tags: Some(tags),
    };
    dto::LifecycleRuleFilter { and: Some(and), ..Default::default() }
}
