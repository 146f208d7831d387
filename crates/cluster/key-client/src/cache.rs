//! Recently unwrapped data keys. None is here once its version's fence is stored.

use std::sync::Arc;

use imbl::OrdMap;
use keyfall_member::Member;
use keyfall_proto::keys::{DataKey, Envelope, KeyError, UnwrapPath};
use keyfall_proto::view::{ClusterView, Tenant, changes};
use keyfall_types::{KeyVersion, TenantId};
use parking_lot::RwLock;
use quick_cache::sync::Cache;

/// About 10 MB when full.
const CAPACITY: usize = 65_536;

pub(crate) struct KeyCache {
    keys: Cache<Envelope, DataKey>,
    /// The tenants as of the last purge. An insert holds the lock while it reads the view, and a
    /// purge runs after its view is published: so the insert sees the fence, or the purge the key.
    purged_for: RwLock<OrdMap<TenantId, Arc<Tenant>>>,
}

/// The refusal that any key node would give, if this view already shows it.
pub(crate) fn check_routine(view: &ClusterView, envelope: &Envelope) -> Result<(), KeyError> {
    match view.key_state(envelope.tenant, envelope.version) {
        None => Ok(()),
        known => UnwrapPath::Routine.admits(known),
    }
}

impl KeyCache {
    pub fn new(view: &ClusterView) -> Self {
        Self { keys: Cache::new(CAPACITY), purged_for: RwLock::new(view.tenants.clone()) }
    }

    pub fn get(&self, envelope: &Envelope) -> Option<DataKey> {
        self.keys.get(envelope)
    }

    /// Refuses a key whose version was revoked while it was on its way.
    pub fn insert(
        &self,
        member: &Member,
        envelope: Envelope,
        key: DataKey,
    ) -> Result<(), KeyError> {
        let _no_purge = self.purged_for.read();
        check_routine(&member.view(), &envelope)?;
        if !member.is_denied_keys() {
            self.keys.insert(envelope, key);
        }
        Ok(())
    }

    pub fn purge(&self, view: &ClusterView) {
        let mut purged_for = self.purged_for.write();
        // A new tenant has nothing fenced, and should not cost a walk of the cache.
        let fenced_more = changes(&purged_for, &view.tenants)
            .any(|(_, tenant)| tenant.is_none_or(|tenant| tenant.active > KeyVersion::FIRST));
        if fenced_more {
            self.keys.retain(|envelope, _| check_routine(view, envelope).is_ok());
        }
        *purged_for = view.tenants.clone();
    }

    pub fn clear(&self) {
        let _no_insert = self.purged_for.write();
        self.keys.clear();
    }

    pub fn len(&self) -> usize {
        self.keys.len()
    }
}
