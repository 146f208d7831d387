//! Object Lock: bucket defaults, retention and legal holds.

use std::pin::pin;
use std::time::Duration;

use http::{HeaderMap, StatusCode};
use keyfall_objects::{
    Amendment, Changed, Clock, DefaultRetention, HomeChange, Lock, ObjectChange, Period, Refusal,
    Retention, RetentionMode, Wanted,
};
use keyfall_proto::catalog::ObjectName;
use keyfall_proto::operator::RecordLockChange;
use keyfall_proto::view::{Action, Resource};
use keyfall_types::{Timestamp, duration};
use s3s::dto::{
    self, GetObjectLegalHoldInput, GetObjectLegalHoldOutput, GetObjectLockConfigurationInput,
    GetObjectLockConfigurationOutput, GetObjectRetentionInput, GetObjectRetentionOutput,
    ObjectLockConfiguration, ObjectLockEnabled, ObjectLockRetentionMode, PutObjectLegalHoldInput,
    PutObjectLegalHoldOutput, PutObjectLockConfigurationInput, PutObjectLockConfigurationOutput,
    PutObjectRetentionInput, PutObjectRetentionOutput,
};
use s3s::{S3Error, S3Request, S3Response, S3Result, s3_error};

use super::convert::{self, set, text_header};
use super::{Caller, Reply};
use crate::error::{custom, not_audited, refused};
use crate::panics::uncontained;

const MODE: &str = "x-amz-object-lock-mode";
pub(super) const UNTIL: &str = "x-amz-object-lock-retain-until-date";
const LEGAL_HOLD: &str = "x-amz-object-lock-legal-hold";

impl Caller {
    pub(super) fn max_retention(&self) -> Option<Duration> {
        self.backend.member.view().tenants.get(&self.tenant)?.max_retention
    }

    fn check_retention(&self, length: Duration) -> S3Result {
        match self.max_retention().filter(|most| length > *most).map(duration::format) {
            Some(most) => {
                Err(s3_error!(AccessDenied, "The operator allows no retention longer than {most}."))
            }
            None => Ok(()),
        }
    }

    pub(super) async fn get_object_lock_configuration(
        self,
        request: S3Request<GetObjectLockConfigurationInput>,
    ) -> Reply<GetObjectLockConfigurationOutput> {
        let config = self.backend.home(&self.bucket(&request.input.bucket)).await?.state.config;
        if !config.object_lock {
            return Err(s3_error!(
                ObjectLockConfigurationNotFoundError,
                "{}",
                Refusal::LockNotEnabled
            ));
        }
        let rule = config.default_retention.map(|DefaultRetention { mode, period }| {
            let (days, years) = match period {
                Period::Days(days) => (Some(days as i32), None),
                Period::Years(years) => (None, Some(years as i32)),
            };
            let default = dto::DefaultRetention { mode: mode_element(mode), days, years };
            dto::ObjectLockRule { default_retention: Some(default) }
        });
        let object_lock_enabled = Some(ObjectLockEnabled::from_static(ObjectLockEnabled::ENABLED));
        let object_lock_configuration = Some(ObjectLockConfiguration { object_lock_enabled, rule });
        Ok(S3Response::new(GetObjectLockConfigurationOutput { object_lock_configuration }))
    }

    pub(super) async fn put_object_lock_configuration(
        self,
        request: S3Request<PutObjectLockConfigurationInput>,
    ) -> Reply<PutObjectLockConfigurationOutput> {
        let config = request.input.object_lock_configuration.unwrap_or_default();
        if config
            .object_lock_enabled
            .is_none_or(|status| status.as_str() != ObjectLockEnabled::ENABLED)
        {
            return Err(s3_error!(MalformedXML, "ObjectLockEnabled must be Enabled."));
        }
        let default =
            config.rule.map(|rule| parse_default(rule.default_retention.unwrap_or_default()));
        let (default, bucket) = (default.transpose()?, self.bucket(&request.input.bucket));
        self.check_retention(default.map(DefaultRetention::length).unwrap_or_default())?;
        self.record_lock_change(self.backend.home(&bucket).await?.created, default).await?;
        let change = HomeChange::SetObjectLock(default);
        self.configure(&bucket, change).await?;
        Ok(S3Response::new(PutObjectLockConfigurationOutput::default()))
    }

    async fn record_lock_change(
        &self,
        bucket_created: Timestamp,
        default: Option<DefaultRetention>,
    ) -> S3Result {
        let default_retention = default.map_or("none".into(), |it| match it.period {
            Period::Days(days) => format!("{} for {days} day(s)", mode_name(it.mode)),
            Period::Years(years) => format!("{} for {years} year(s)", mode_name(it.mode)),
        });
        let (tenant, access_key) = (self.tenant, self.access_key.0.clone());
        let request_id = Some(self.exchange.request_id());
        let record =
            RecordLockChange { tenant, access_key, bucket_created, default_retention, request_id };
        let recorded = uncontained(pin!(self.backend.member.call_control(record))).await;
        recorded.map_err(not_audited)
    }

    pub(super) async fn get_object_retention(
        self,
        request: S3Request<GetObjectRetentionInput>,
    ) -> Reply<GetObjectRetentionOutput> {
        let input = request.input;
        let lock = self.lock_of(self.object(&input.bucket, &input.key), input.version_id).await?;
        let Retention { mode, until, .. } = lock.retention.ok_or_else(never_set)?;
        let retention = dto::ObjectLockRetention {
            mode: mode_element(mode),
            retain_until_date: convert::date(until),
        };
        Ok(S3Response::new(GetObjectRetentionOutput { retention: Some(retention) }))
    }

    pub(super) async fn put_object_retention(
        self,
        request: S3Request<PutObjectRetentionInput>,
    ) -> Reply<PutObjectRetentionOutput> {
        let input = request.input;
        let malformed = || s3_error!(MalformedXML, "Give GOVERNANCE or COMPLIANCE, and a date.");
        let asked = input.retention.ok_or_else(malformed)?;
        let retention = match (asked.mode, asked.retain_until_date) {
            (None, None) => None,
            (Some(mode), Some(until)) => {
                let mode = parse_mode(mode.as_str()).ok_or_else(malformed)?;
                Some(retention_until(mode, convert::timestamp(until), &self)?)
            }
            _ => return Err(malformed()),
        };
        let change = |version, bypass_governance| ObjectChange::Amend {
            version,
            amendment: Amendment::Retention { retention, bypass_governance },
            author: self.author(),
            knows_reimports: true,
        };
        let (name, version) = (self.object(&input.bucket, &input.key), input.version_id.as_deref());
        self.change_bypassing(name, version, input.bypass_governance_retention, change).await?;
        Ok(S3Response::new(PutObjectRetentionOutput::default()))
    }

    pub(super) async fn get_object_legal_hold(
        self,
        request: S3Request<GetObjectLegalHoldInput>,
    ) -> Reply<GetObjectLegalHoldOutput> {
        let input = request.input;
        let lock = self.lock_of(self.object(&input.bucket, &input.key), input.version_id).await?;
        let status = hold_name(lock.legal_hold.ok_or_else(never_set)?);
        let status = Some(dto::ObjectLockLegalHoldStatus::from_static(status));
        let legal_hold = Some(dto::ObjectLockLegalHold { status });
        Ok(S3Response::new(GetObjectLegalHoldOutput { legal_hold }))
    }

    pub(super) async fn put_object_legal_hold(
        self,
        request: S3Request<PutObjectLegalHoldInput>,
    ) -> Reply<PutObjectLegalHoldOutput> {
        let input = request.input;
        let on = (input.legal_hold.and_then(|hold| parse_hold(hold.status?.as_str())))
            .ok_or_else(|| s3_error!(MalformedXML, "The status must be ON or OFF."))?;
        // The range lets no import lift a hold.
        let lifts = !on && !self.rights.imports();
        if lifts && !self.rights.release_locks {
            return Err(s3_error!(AccessDenied, "This access key may not lift legal holds."));
        }
        let name = self.object(&input.bucket, &input.key);
        let mut version = input.version_id;
        if lifts {
            let recorded = self.record_release(&name, version.as_deref(), false).await?;
            version = Some(convert::version_text(recorded));
        }
        self.amend(name, version, Amendment::LegalHold(on)).await?;
        Ok(S3Response::new(PutObjectLegalHoldOutput::default()))
    }

    async fn lock_of(&self, name: ObjectName, version: Option<String>) -> S3Result<Lock> {
        let (object, found) = self.find(name, version.as_deref(), Wanted::Nothing).await?;
        found
            .object_lock
            .then_some(object.attributes.lock)
            .ok_or_else(|| refused(Refusal::LockNotEnabled))
    }

    pub(super) async fn amend(
        &self,
        name: ObjectName,
        version: Option<String>,
        amendment: Amendment,
    ) -> S3Result<Changed> {
        let version = convert::parse_version(version.as_deref())?;
        Ok(self
            .backend
            .change(
                self.warrant(),
                name,
                ObjectChange::Amend {
                    version,
                    amendment,
                    author: self.author(),
                    knows_reimports: true,
                },
            )
            .await?)
    }
}

pub(super) fn from_headers(headers: &HeaderMap, caller: &Caller) -> S3Result<Lock> {
    let legal_hold = text_header(headers, LEGAL_HOLD).map(|status| {
        parse_hold(status)
            .ok_or_else(|| s3_error!(InvalidArgument, "{LEGAL_HOLD} must be ON or OFF."))
    });
    let invalid =
        || s3_error!(InvalidArgument, "Give both {MODE} (GOVERNANCE or COMPLIANCE) and {UNTIL}.");
    let retention = match (text_header(headers, MODE), text_header(headers, UNTIL)) {
        (None, None) => None,
        (Some(mode), Some(until)) => {
            let (mode, until) =
                parse_mode(mode).zip(crate::dates::parse_iso(until)).ok_or_else(invalid)?;
            Some(retention_until(mode, until, caller)?)
        }
        _ => return Err(invalid()),
    };
    if legal_hold.is_some() || retention.is_some() {
        // The caller has authorized the object's name.
        caller.authorize(Action::Lock, Resource::Tenant)?;
    }
    Ok(Lock { legal_hold: legal_hold.transpose()?, retention })
}

pub(super) fn add_headers(headers: &mut HeaderMap, lock: Lock) {
    if let Some(on) = lock.legal_hold {
        set(headers, LEGAL_HOLD, hold_name(on));
    }
    if let Some(Retention { mode, until, .. }) = lock.retention {
        set(headers, MODE, mode_name(mode));
        set(headers, UNTIL, convert::iso_date(until));
    }
}

/// A clock that is ahead would leave too little time until the date, so the signature's counts if it
/// is earlier. That may be days old, and the steady clock bounds what this adds.
/// Both may be ahead, so the steady clock must also reach the date itself, less what it is known to lag.
fn retention_until(mode: RetentionMode, until: Timestamp, caller: &Caller) -> S3Result<Retention> {
    let past = || s3_error!(InvalidArgument, "The date to retain until must be in the future.");
    let (own, steady) = (Timestamp::now(), caller.backend.member.steady_clock());
    caller.check_retention(until.since(own))?;
    let now = own.min(caller.signed_at.max(steady.unwrap_or_default()));
    let clock = Clock { now, retention_now: now, steady };
    let mut retention = Retention::new(mode, until, clock);
    let lag_ms = caller.backend.member.known_downtime().as_millis() as u64;
    let earliest = Timestamp(until.0.saturating_sub(lag_ms));
    retention.steady_until = retention.steady_until.map(|end| end.max(earliest));
    (until > own || caller.rights.imports()).then_some(retention).ok_or_else(past)
}

fn parse_default(asked: dto::DefaultRetention) -> S3Result<DefaultRetention> {
    let malformed = || s3_error!(MalformedXML, "Give GOVERNANCE or COMPLIANCE, and days or years.");
    let mode = asked.mode.and_then(|mode| parse_mode(mode.as_str())).ok_or_else(malformed)?;
    let period = match (asked.days, asked.years) {
        (Some(days @ 1..=36_500), None) => Period::Days(days as u32),
        (None, Some(years @ 1..=100)) => Period::Years(years as u32),
        (Some(_), Some(_)) | (None, None) => return Err(malformed()),
        _ => {
            let message = "Default retention lasts from one day to 100 years.";
            return Err(custom(StatusCode::BAD_REQUEST, "InvalidRetentionPeriod", message));
        }
    };
    Ok(DefaultRetention { mode, period })
}

fn never_set() -> S3Error {
    s3_error!(NoSuchObjectLockConfiguration, "That was never set on this version.")
}

fn mode_name(mode: RetentionMode) -> &'static str {
    match mode {
        RetentionMode::Governance => "GOVERNANCE",
        RetentionMode::Compliance => "COMPLIANCE",
    }
}

fn mode_element(mode: RetentionMode) -> Option<ObjectLockRetentionMode> {
    Some(ObjectLockRetentionMode::from_static(mode_name(mode)))
}

fn parse_mode(name: &str) -> Option<RetentionMode> {
    [RetentionMode::Governance, RetentionMode::Compliance]
        .into_iter()
        .find(|mode| mode_name(*mode) == name)
}

fn hold_name(on: bool) -> &'static str {
    if on { "ON" } else { "OFF" }
}

fn parse_hold(name: &str) -> Option<bool> {
    [true, false].into_iter().find(|on| hold_name(*on) == name)
}
