//! Which keys should exist: the part of the cluster view that key files depend on.
//!
//! A key node saves its roster before it erases anything. After a restart control's state may be
//! older for a while, and the node would otherwise wait for a destroyed key before it votes.

use std::collections::{BTreeMap, BTreeSet};

use keyfall_disk::Format;
use keyfall_proto::keys::CREDENTIAL_KEY;
use keyfall_proto::view::{ClusterView, Tenant};
use keyfall_types::{Fingerprint, KeyVersion, NodeId, Revision, TenantId};
use serde::{Deserialize, Serialize};

/// Two leaders may each make a key for one version. Control commits only one fingerprint.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct KeyName {
    pub tenant: TenantId,
    pub version: KeyVersion,
    pub fingerprint: Fingerprint,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Roster {
    pub revision: Revision,
    pub key_nodes: Vec<NodeId>,
    pub voters: Vec<NodeId>,
    /// Former key nodes. Their certificates may still be valid, but they get no more keys.
    pub evicted: Vec<NodeId>,
    /// For each tenant, the versions that are not destroyed. The last is the active one.
    live: BTreeMap<TenantId, Vec<(KeyVersion, Fingerprint)>>,
    /// Deleted tenants, which have no active version.
    #[serde(default, with = "keyfall_types::since_v2")]
    emptied: BTreeSet<TenantId>,
    /// A restored control may have the wrong key for these.
    #[serde(skip)]
    doubtful: BTreeSet<(TenantId, KeyVersion)>,
}

impl Format for Roster {
    const MAGIC: [u8; 4] = *b"KFRO";
    const VERSION: u16 = 1;
}

/// The keys that a key node must hold in this view.
pub fn live_keys(view: &ClusterView) -> Vec<KeyName> {
    Roster::of(view).live_keys().collect()
}

impl Roster {
    pub fn of(view: &ClusterView) -> Self {
        let versions = |tenant: &Tenant| {
            tenant.live_keys.iter().map(|(version, key)| (*version, key.fingerprint)).collect()
        };
        let mut live: BTreeMap<_, Vec<_>> =
            view.tenants.iter().map(|(id, tenant)| (*id, versions(tenant))).collect();
        let first = view.credential_key.map(|key| (CREDENTIAL_KEY, key));
        let later = view.cluster_keys.iter().map(|(name, key)| (*name, *key));
        for ((owner, version), key) in first.into_iter().chain(later) {
            live.entry(owner).or_default().push((version, key));
        }
        Self {
            revision: view.revision,
            key_nodes: view.key_nodes().map(|(id, _)| id).collect(),
            voters: view.key_voters().collect(),
            evicted: view.former_key_nodes().collect(),
            live,
            emptied: view
                .tenants
                .iter()
                .filter(|(_, t)| t.is_emptied())
                .map(|(id, _)| *id)
                .collect(),
            doubtful: view.restoration.doubtful_keys.iter().copied().collect(),
        }
    }

    pub fn live_keys(&self) -> impl Iterator<Item = KeyName> + '_ {
        self.live.iter().flat_map(|(&tenant, versions)| {
            versions.iter().map(move |&(version, fingerprint)| KeyName {
                tenant,
                version,
                fingerprint,
            })
        })
    }

    pub fn is_live(&self, name: &KeyName) -> bool {
        let versions = self.live.get(&name.tenant);
        versions.is_some_and(|versions| versions.contains(&(name.version, name.fingerprint)))
    }

    /// Whether control may take this key for its number, since it knows none or doubts its own.
    pub fn is_candidate(&self, name: &KeyName) -> bool {
        self.is_live(&KeyName { fingerprint: Fingerprint::UNKNOWN, ..*name })
            || self.doubtful.contains(&(name.tenant, name.version)) && !self.is_live(name)
    }

    /// Whether the key's version is destroyed, which proved that no disk has anything under that
    /// number. Until then a rival for the number is kept: it may have lost a race, or be the real
    /// key that a restored control has forgotten. A key that is newer than the roster is never dead.
    pub fn is_dead(&self, name: &KeyName) -> bool {
        self.live.get(&name.tenant).is_some_and(|versions| {
            (self.emptied.contains(&name.tenant)
                || versions.last().is_some_and(|(active, _)| name.version < *active))
                && versions.binary_search_by_key(&name.version, |(version, _)| *version).is_err()
        })
    }
}
