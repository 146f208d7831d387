//! The key versions that this disk refuses. They only grow, whatever a later view says (rule 1).

use std::collections::{BTreeMap, BTreeSet};

use keyfall_disk::Format;
use keyfall_member::KeyTraces;
use keyfall_proto::view::{ClusterView, Tenant};
use keyfall_types::{KeyVersion, TenantId};
use serde::{Deserialize, Serialize};

use crate::format::SegmentKey;

pub const FILE_NAME: &str = "fences";

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Fences(BTreeMap<TenantId, Fence>);

/// Every version below `below`, except those in `exempt`. Stays small however many there have been.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Fence {
    below: KeyVersion,
    exempt: BTreeSet<KeyVersion>,
}

impl Format for Fences {
    const MAGIC: [u8; 4] = *b"KFFN";
    const VERSION: u16 = 1;
}

impl Fence {
    /// `None` if the tenant has never had a version revoked.
    fn of(tenant: &Tenant) -> Option<Self> {
        let usable = tenant.live_keys.iter().filter(|(_, key)| !key.revoked);
        let exempt: BTreeSet<_> = usable.map(|(v, _)| *v).filter(|v| *v < tenant.active).collect();
        (exempt.len() + 1 < tenant.active.0 as usize)
            .then_some(Self { below: tenant.active, exempt })
    }

    fn covers(&self, version: KeyVersion) -> bool {
        version < self.below && !self.exempt.contains(&version)
    }

    fn union(&self, other: &Self) -> Self {
        let exempt = self.exempt.union(&other.exempt).copied();
        let exempt = exempt.filter(|v| !self.covers(*v) && !other.covers(*v)).collect();
        Self { below: self.below.max(other.below), exempt }
    }
}

impl Fences {
    pub fn covers(&self, key: SegmentKey) -> bool {
        self.0.get(&key.tenant).is_some_and(|fence| fence.covers(key.version))
    }

    pub fn traces(&self) -> impl Iterator<Item = (TenantId, KeyTraces)> {
        self.0.iter().map(|(id, Fence { below, exempt })| {
            (
                *id,
                KeyTraces { fenced_below: *below, exempt: exempt.clone(), ..KeyTraces::default() },
            )
        })
    }

    /// Adds what `view` fences and `earlier`, which was added before, did not.
    pub fn grow(&mut self, earlier: &ClusterView, view: &ClusterView) {
        for (id, tenant) in &view.tenants {
            let unchanged =
                earlier.tenants.get(id).is_some_and(|t| std::sync::Arc::ptr_eq(t, tenant));
            if !unchanged && let Some(fence) = Fence::of(tenant) {
                self.0.entry(*id).and_modify(|old| *old = old.union(&fence)).or_insert(fence);
            }
        }
    }
}
