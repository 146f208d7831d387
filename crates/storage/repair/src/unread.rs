//! A segment that a start could not read may hide an acknowledged write, so peers do not take this
//! node's word for what it lacks. A survey of the segment's tenant ends that doubt.
//!
//! The survey reads no copy, so the segment itself stays. It may yet be the only sound one of a chunk.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use keyfall_proto::control::IsAllSafe;
use keyfall_store::Admission;
use keyfall_types::TenantId;
use tokio::time::sleep;

use crate::Repair;
use crate::obtain::Obtainer;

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

    /// Lets the store choose between two shards of a chunk, once the members' answers allow that.
    pub(crate) async fn settle_trades(&self) {
        while self.store.has_unread_segments() {
            let (view, mut by_group) = (self.member.view(), BTreeMap::<_, Vec<_>>::new());
            for (origin, chunk) in self.store.take_awaited_trades() {
                let group = view.group_containing(origin.narrowed_to(chunk));
                group.into_iter().for_each(|(id, _)| by_group.entry(id).or_default().push(chunk));
            }
            let mut allowed = BTreeSet::new();
            for (id, chunks) in by_group {
                // A node without a seat hands one shard over, and then has only the other.
                let Ok(obtainer) = Obtainer::new(self, &view, id, Admission::Mend) else {
                    continue;
                };
                let headers = self.store.headers(id, &chunks).await;
                let chunks = obtainer.tradable(headers.iter().map(|it| it.chunk).collect()).await;
                allowed.extend(chunks.iter().map(|chunk| chunk.id));
            }
            for segment in self.store.unread_segments().into_iter().filter(|_| !allowed.is_empty())
            {
                _ = self.store.reload_trading(segment, allowed.clone()).await;
            }
            sleep(ASK_EVERY).await;
        }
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
