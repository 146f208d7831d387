//! The stretches of time in which clients read under a revoked key, and the audit could not list that.
//!
//! Control's log records such a use in the audit's place, before any data key is released.

use keyfall_proto::control::{ControlError, ControlResult};
use keyfall_proto::keys::AllowUnlistedReads;
use keyfall_proto::view::{ClusterView, KeyState};
use keyfall_types::{FormatVersion, KeyVersion, TenantId, Timestamp};

use super::{Keys, VersionRecord};
use crate::state::audit::About;
use crate::state::context::Context;
use crate::state::{Backups, CLUSTER_ACTOR, invalid};

/// Every node stores them with its view. The last one takes in any further ones.
const MOST_STRETCHES: usize = 8;

impl VersionRecord {
    /// Returns whether the stretch is apart from all earlier ones.
    fn add_unlisted(&mut self, (from, to): (Timestamp, Timestamp)) -> bool {
        let stretches = &mut self.unlisted_reads;
        let met = stretches.iter().position(|it| it.0 <= to && from <= it.1);
        match met.or((stretches.len() >= MOST_STRETCHES).then(|| stretches.len() - 1)) {
            Some(nth) => stretches[nth] = (stretches[nth].0.min(from), stretches[nth].1.max(to)),
            None => stretches.push((from, to)),
        }
        met.is_none()
    }
}

impl Keys {
    pub fn check_unlisted_reads(&self, view: &ClusterView) -> ControlResult<()> {
        if view.format < FormatVersion::V8 {
            return invalid("each read is listed until the upgrade to format 8 has ended");
        }
        Ok(())
    }

    pub(in crate::state) fn allow_unlisted_reads(
        &mut self,
        cx: &mut Context,
        backups: &Backups,
        id: TenantId,
        version: KeyVersion,
    ) -> ControlResult<()> {
        if cx.view.key_state(id, version) != Some(KeyState::Revoked) {
            return Err(ControlError::NotFound(format!("version {version} is not revoked")));
        }
        let (now, lasts) = (cx.clock.now(), AllowUnlistedReads::LASTS);
        let record = &mut self.record_mut(id).versions[&version];
        // Each voter asks, and one change of the view should do for all.
        if record.unlisted_reads.iter().any(|it| it.0 <= now && now.plus(lasts) <= it.1) {
            return Ok(());
        }
        if record.add_unlisted((now, now.plus(lasts + lasts / 5))) {
            let detail = "the audit cannot be written, so reads are not listed singly until it can";
            cx.audit(CLUSTER_ACTOR, "unlisted-reads", About::Key(id, version), detail);
        }
        self.publish_history(cx.view, backups, id);
        Ok(())
    }

    /// A destroyed version keeps its facts, since its certificate must not change.
    pub(super) fn recall_unlisted_reads(
        &mut self,
        view: &ClusterView,
        id: TenantId,
        version: KeyVersion,
        stretches: &[(Timestamp, Timestamp)],
    ) {
        if view.tenants.get(&id).is_some_and(|it| it.live_keys.contains_key(&version)) {
            for stretch in stretches {
                self.record_mut(id).versions[&version].add_unlisted(*stretch);
            }
        }
    }
}
