//! Any viewer may ask for a count, which reads all of a tenant's rows. So those who ask share one.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};
use std::time::Duration;

use keyfall_proto::control::ControlResult;
use keyfall_types::TenantId;
use parking_lot::Mutex;
use tokio::time::{Instant, timeout};

use super::service::Service;
use crate::state::SurveyRecord;

/// The last count, with the time at which it began. It is locked while the next one runs.
type Latest = tokio::sync::Mutex<Option<(Instant, Option<SurveyRecord>)>>;

#[derive(Default)]
pub struct SharedCounts(Mutex<BTreeMap<TenantId, Weak<Latest>>>);

impl SharedCounts {
    fn of(&self, tenant: TenantId) -> Arc<Latest> {
        let mut all = self.0.lock();
        all.retain(|_, latest| latest.strong_count() > 0);
        let latest = all.get(&tenant).and_then(Weak::upgrade).unwrap_or_default();
        all.insert(tenant, Arc::downgrade(&latest));
        latest
    }
}

impl Service {
    /// The count begins after this call. `None` if an earlier one outlasts `patience`.
    pub(super) async fn shared_count(
        &self,
        tenant: TenantId,
        patience: Duration,
    ) -> ControlResult<Option<SurveyRecord>> {
        let (asked_at, latest) = (Instant::now(), self.shared_counts.of(tenant));
        let Ok(mut latest) = timeout(patience, latest.lock()).await else { return Ok(None) };
        if let Some((_, found)) = latest.as_ref().filter(|(began, _)| *began > asked_at) {
            return Ok(found.clone());
        }
        let began = Instant::now();
        let found = self.count_by_range(tenant, patience.saturating_sub(began - asked_at)).await?;
        *latest = Some((began, found.clone()));
        Ok(found)
    }
}
