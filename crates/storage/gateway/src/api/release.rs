//! Lifting holds and bypassing `GOVERNANCE` retention, each of which is audited first.

use std::pin::pin;
use std::time::Duration;

use keyfall_objects::{Changed, Clock, Lock, ObjectChange, Query, Refusal, Retention, Wanted};
use keyfall_proto::catalog::ObjectName;
use keyfall_proto::operator::RecordLockRelease;
use keyfall_types::{Timestamp, VersionId};
use s3s::{S3Error, S3Result, s3_error};

use super::{Caller, convert, is_no_object, object_in};
use crate::data::{Failure, RACE_RETRIES};
use crate::error::{not_audited, raced, refused};
use crate::panics::uncontained;

/// A smaller difference between the wall clocks and the least time may be only the delay of a message.
const CLOCKS_AGREE_WITHIN: Duration = Duration::from_secs(1);

impl Caller {
    /// Returns the version that was recorded, which alone may be released.
    pub(super) async fn record_release(
        &self,
        name: &ObjectName,
        version: Option<&str>,
        bypasses_retention: bool,
    ) -> S3Result<VersionId> {
        let found = self.find(name.clone(), version, Wanted::Nothing).await?.1.version;
        let member = &self.backend.member;
        let (tenant, access_key) = (self.tenant, self.access_key.0.clone());
        let version = found.shown_id();
        let release = RecordLockRelease { tenant, access_key, bypasses_retention, version };
        let recorded = uncontained(pin!(member.call_control(release))).await;
        recorded.map_err(not_audited)?;
        Ok(found.id)
    }

    /// `change` takes the version, and whether to bypass its retention. Many clients always ask for
    /// that, so it is done only where it is needed. The access key must have the right too.
    pub(super) async fn change_bypassing(
        &self,
        name: ObjectName,
        version: Option<&str>,
        asked: Option<bool>,
        change: impl Fn(Option<VersionId>, bool) -> ObjectChange,
    ) -> S3Result<Changed> {
        for _ in 0..RACE_RETRIES {
            let mut id = convert::parse_version(version)?;
            let plain = change(id, false);
            let heeds_hold = matches!(plain, ObjectChange::Delete { .. });
            let mut outcome = self.backend.change(self.warrant(), name.clone(), plain).await;
            if is_locked(&outcome) && asked == Some(true) && self.rights.release_locks {
                id = match self.record_release(&name, version, true).await {
                    // It was deleted meanwhile, which the plain change has its own answer to.
                    Err(error) if is_no_object(&error) => continue,
                    recorded => Some(recorded?),
                };
                outcome = self.backend.change(self.warrant(), name.clone(), change(id, true)).await;
            }
            if !is_locked(&outcome) {
                return Ok(outcome?);
            }
            let query = Query::Version { name: name.clone(), version: id, bytes: Wanted::Nothing };
            match object_in(self.backend.read(query).await, id.is_some()) {
                Err(error) if is_no_object(&error) => {}
                found => return Err(self.refusal_by(found?.0.attributes.lock, heeds_hold)),
            }
        }
        Err(raced())
    }

    /// A retention outlasts its date until the cluster has measured its time (P5). If that date may
    /// have come, a denial would be a wrong answer, so the client is told to wait (P6).
    fn refusal_by(&self, lock: Lock, heeds_hold: bool) -> S3Error {
        let member = &self.backend.member;
        let wall = Timestamp::now().max(member.control_clock().unwrap_or_default());
        // If these two disagree, both may be behind. The client's clock then counts too, though it
        // can only turn a denial into a wait.
        let is_in_doubt = member
            .least_time()
            .is_some_and(|least| least.since(wall).max(wall.since(least)) > CLOCKS_AGREE_WITHIN);
        let may_be_overdue = |retention: &Retention| {
            // Wall clocks that are all behind the least time may be right, unless the period too has run out.
            let is_ahead_of_slow_clocks = retention.until > wall
                && member.view().clocks.lead().is_some_and(|lead| !lead.is_zero())
                && retention
                    .steady_until
                    .zip(member.least_time())
                    .is_some_and(|(end, now)| now < end);
            member.may_have_come(retention.until) && !is_ahead_of_slow_clocks
                || is_in_doubt && wall < retention.until && retention.until <= self.signed_at
        };
        let Some(retention) = lock.sole_obstacle(heeds_hold).filter(may_be_overdue) else {
            return refused(Refusal::Locked);
        };
        let (now, steady) = (member.retention_clock(), member.steady_clock());
        let seconds = retention.time_left(Clock { now, retention_now: now, steady }).as_secs() + 1;
        s3_error!(
            ServiceUnavailable,
            "The cluster cannot yet be sure that the retention's date has passed. \
             Try again in {seconds} s."
        )
    }
}

fn is_locked(outcome: &Result<Changed, Failure>) -> bool {
    matches!(outcome, Err(Failure::Refused(Refusal::Locked)))
}
