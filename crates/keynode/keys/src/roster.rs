//! Which keys should exist: the part of the cluster view that key files depend on.
//!
//! A key node saves its roster before it erases anything. After a restart control's state may be
//! older for a while, and the node would otherwise wait for a destroyed key before it votes.

use std::collections::{BTreeMap, BTreeSet};

use keyfall_disk::Format;
use keyfall_proto::keys::{CREDENTIAL_KEY, KeyMaterial};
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
    #[serde(default, with = "keyfall_types::since_v4")]
    unverified: BTreeSet<(TenantId, KeyVersion)>,
    /// A restored control has yet to hear the disks, so any key may turn out wrong.
    #[serde(default, with = "keyfall_types::since_v4")]
    is_provisional: bool,
    /// Keys that an earlier roster or a backup was sure of, while this one is sure of none of that
    /// number. A file alone shows nothing, since an order that failed leaves one too.
    #[serde(default, with = "keyfall_types::since_v4")]
    committed: BTreeSet<KeyName>,
}

impl Format for Roster {
    const MAGIC: [u8; 4] = *b"KFRO";
    const VERSION: u16 = 1;
}

/// The keys that a voter has or knows to be destroyed. It is for a node that is no longer trusted, so
/// it shows a tenant or a key only to one who knows its name.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct SpareKeys {
    filed: BTreeSet<Fingerprint>,
    /// For each tenant, whether it is emptied, and its live versions.
    versions: BTreeMap<Fingerprint, (bool, Vec<KeyVersion>)>,
}

impl SpareKeys {
    pub fn has(&self, name: &KeyName) -> bool {
        let versions = self.versions.get(&hide_tenant(name.tenant));
        self.filed.contains(&hide(*name))
            || versions.is_some_and(|(is_emptied, live)| {
                is_destroyed(name.version, *is_emptied, live, |version| *version)
            })
    }
}

fn hide(KeyName { tenant, version, fingerprint }: KeyName) -> Fingerprint {
    let name = [&tenant.0.to_le_bytes()[..], &version.0.to_le_bytes(), &fingerprint.0].concat();
    let mut padded = KeyMaterial::default();
    padded.0[..name.len()].copy_from_slice(&name);
    keyfall_crypto::fingerprint(&padded)
}

fn hide_tenant(tenant: TenantId) -> Fingerprint {
    hide(KeyName { tenant, version: KeyVersion(0), fingerprint: Fingerprint::UNKNOWN })
}

fn is_destroyed<T>(
    version: KeyVersion,
    is_emptied: bool,
    live: &[T],
    number: fn(&T) -> KeyVersion,
) -> bool {
    (is_emptied || live.last().is_some_and(|active| version < number(active)))
        && live.binary_search_by_key(&version, number).is_err()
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
            unverified: view.restoration.unverified_keys.iter().copied().collect(),
            is_provisional: view.restoration.awaits_disks,
            committed: BTreeSet::new(),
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

    /// Whether control knows only the number of this key's version.
    pub fn is_unidentified(&self, name: &KeyName) -> bool {
        self.fingerprint_for(name) == Some(Fingerprint::UNKNOWN)
    }

    /// Whether this key was committed, and control knows none of its number or has not verified its own.
    pub fn verifies(&self, name: &KeyName) -> bool {
        self.committed.contains(name) && self.needs_verifying(name)
    }

    pub fn note_committed(&mut self, names: impl IntoIterator<Item = KeyName>) {
        let is_news = |name: &KeyName| !self.is_sure_of(name) && !self.is_dead(name);
        let news = Vec::from_iter(names.into_iter().filter(is_news));
        self.committed.extend(news);
    }

    pub fn inherit_committed(&mut self, earlier: &Self) {
        let sure = earlier.live_keys().filter(|name| earlier.is_sure_of(name));
        self.note_committed(sure.chain(earlier.committed.iter().copied()));
    }

    /// Of the live key with that number.
    fn fingerprint_for(&self, name: &KeyName) -> Option<Fingerprint> {
        let versions = self.live.get(&name.tenant)?;
        let index = versions.binary_search_by_key(&name.version, |(version, _)| *version).ok()?;
        Some(versions[index].1)
    }

    fn needs_verifying(&self, name: &KeyName) -> bool {
        self.is_unidentified(name) || self.unverified.contains(&(name.tenant, name.version))
    }

    /// Whether it is certain which live key has that number.
    fn is_sure_of(&self, name: &KeyName) -> bool {
        !self.is_provisional && self.fingerprint_for(name).is_some() && !self.needs_verifying(name)
    }

    /// Whether the key's version is destroyed, which proved that no disk has anything under that
    /// number. Until then a rival for the number is kept: it may have lost a race, or be the real
    /// key that a restored control has forgotten. A key that is newer than the roster is never dead.
    pub fn is_dead(&self, name: &KeyName) -> bool {
        self.live.get(&name.tenant).is_some_and(|versions| {
            is_destroyed(name.version, self.emptied.contains(&name.tenant), versions, |it| it.0)
        })
    }

    pub fn spare_keys(&self, filed: impl IntoIterator<Item = KeyName>) -> SpareKeys {
        let versions = self.live.iter().map(|(tenant, live)| {
            let live = live.iter().map(|(version, _)| *version).collect();
            (hide_tenant(*tenant), (self.emptied.contains(tenant), live))
        });
        SpareKeys { filed: filed.into_iter().map(hide).collect(), versions: versions.collect() }
    }
}
