//! Lifting holds and bypassing `GOVERNANCE` retention, each of which is audited first.

use std::pin::pin;

use keyfall_objects::{Changed, ObjectChange, Refusal, Wanted};
use keyfall_proto::catalog::ObjectName;
use keyfall_proto::operator::RecordLockRelease;
use keyfall_types::VersionId;
use s3s::S3Result;

use super::{Caller, convert, is_no_object};
use crate::data::{Failure, RACE_RETRIES};
use crate::error::{raced, unavailable};
use crate::panics::uncontained;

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
        recorded.map_err(|error| unavailable("audit", error))?;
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
            let plain = change(convert::parse_version(version)?, false);
            match self.backend.change(self.warrant(), name.clone(), plain).await {
                Err(Failure::Refused(Refusal::Locked))
                    if asked == Some(true) && self.rights.release_locks => {}
                outcome => return Ok(outcome?),
            }
            let bypassing = match self.record_release(&name, version, true).await {
                // It was deleted meanwhile, which the plain change has its own answer to.
                Err(error) if is_no_object(&error) => continue,
                recorded => change(Some(recorded?), true),
            };
            return Ok(self.backend.change(self.warrant(), name, bypassing).await?);
        }
        Err(raced())
    }
}
