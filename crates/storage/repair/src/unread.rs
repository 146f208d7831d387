//! A segment that a start could not read may hide an acknowledged write, so peers do not take this
//! node's word for what it lacks. A survey of the segment's tenant ends that doubt.
//!
//! The survey reads no copy, so the segment itself stays. It may yet be the only sound one of a chunk.

use std::collections::BTreeSet;
use std::time::Duration;

use keyfall_proto::control::IsAllSafe;
use keyfall_types::TenantId;
use tokio::time::sleep;

use crate::Repair;

/// Most such segments are read within this time, and then cost the catalog nothing.
const FIRST_ASKED_AFTER: Duration = Duration::from_secs(5);
const ASK_EVERY: Duration = Duration::from_secs(2);

impl Repair {
    /// Whether an unread segment may have a copy without which its chunk is not safe.
    pub(crate) fn may_hide_writes(&self) -> bool {
        !self.unsurveyed().is_empty()
    }

    fn unsurveyed(&self) -> BTreeSet<TenantId> {
        let tenants = BTreeSet::from_iter(self.store.unread_keys().iter().map(|key| key.tenant));
        &tenants - &self.surveyed.lock()
    }

    /// Once is enough, since only a start leaves a segment unread.
    pub(crate) async fn survey_unread_segments(&self) {
        sleep(FIRST_ASKED_AFTER).await;
        while self.may_hide_writes() {
            let is_source = self.member.view().groups_kept_on(self.net.me()).next().is_some();
            for tenant in self.unsurveyed().into_iter().filter(|_| is_source) {
                if self.member.call_control(IsAllSafe(tenant)).await == Ok(true) {
                    tracing::info!(%tenant, "every chunk is safe without the unread segments");
                    self.surveyed.lock().insert(tenant);
                }
            }
            sleep(ASK_EVERY).await;
        }
    }
}
