//! What changed between two views.

use std::sync::Arc;

use imbl::OrdMap;
use imbl::ordmap::DiffItem;
use keyfall_types::{Fingerprint, FormatVersion, GroupId, NodeId, Revision, SurveyId, TenantId};
use serde::{Deserialize, Serialize};

use super::{AccessKey, ClusterView, Condition, Group, Node, Pairing, Survey, Tenant};
use crate::settings::Settings;

/// What brings a view up to date.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum ViewUpdate {
    Whole(ClusterView),
    Delta(ViewDelta),
}

/// New values by key; `None` removes.
type Changes<K, V> = Vec<(K, Option<V>)>;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ViewDelta {
    pub from: Revision,
    pub to: Revision,
    credential_key: Option<Fingerprint>,
    nodes: Changes<NodeId, Node>,
    groups: Changes<GroupId, Group>,
    tenants: Changes<TenantId, Arc<Tenant>>,
    access_keys: Changes<String, AccessKey>,
    surveys: Changes<SurveyId, Arc<Survey>>,
    #[serde(default, with = "keyfall_types::since_v2")]
    admins: Changes<String, Option<String>>,
    #[serde(default, with = "keyfall_types::since_v2")]
    cluster_keys: Changes<(TenantId, keyfall_types::KeyVersion), Fingerprint>,
    #[serde(default, with = "keyfall_types::since_v2")]
    archived_chains: Changes<String, crate::audit::ChainHead>,
    #[serde(default, with = "keyfall_types::since_v2")]
    settings: Option<Settings>,
    #[serde(default, with = "keyfall_types::since_v2")]
    format: FormatVersion,
    #[serde(default, with = "keyfall_types::since_v2")]
    conditions: Changes<NodeId, Condition>,
    #[serde(default, with = "keyfall_types::since_v3")]
    pairing: Option<Pairing>,
    #[serde(default, with = "keyfall_types::since_v4")]
    restoration: Option<super::Restoration>,
    #[serde(default, with = "keyfall_types::since_v5")]
    pins: Changes<NodeId, keyfall_net::pki::Pin>,
    #[serde(default, with = "keyfall_types::since_v6")]
    clocks: Option<super::ClockHistory>,
    #[serde(default, with = "keyfall_types::since_v6")]
    credential_leads: Changes<super::Credential, std::time::Duration>,
    #[serde(default, with = "keyfall_types::since_v6")]
    backup_places: Changes<String, super::BackupPlace>,
    #[serde(default, with = "keyfall_types::since_v7")]
    leaked_credential_version: Option<keyfall_types::KeyVersion>,
    #[serde(default, with = "keyfall_types::since_v7")]
    ca_bundle: Option<String>,
    #[serde(default, with = "keyfall_types::since_v7")]
    thefts: Changes<u64, Arc<super::Theft>>,
    #[serde(default, with = "keyfall_types::since_v8")]
    former_backup_keys: Option<imbl::OrdSet<(String, Fingerprint)>>,
}

/// The entries of `new` that differ from `old`. Quick if one map was made from the other.
pub fn changes<'a, K: Ord, V: PartialEq>(
    old: &'a OrdMap<K, V>,
    new: &'a OrdMap<K, V>,
) -> impl Iterator<Item = (&'a K, Option<&'a V>)> {
    old.diff(new).map(|item| match item {
        DiffItem::Add(key, value) | DiffItem::Update { new: (key, value), .. } => {
            (key, Some(value))
        }
        DiffItem::Remove(key, _) => (key, None),
    })
}

fn collect_changes<K, V>(old: &OrdMap<K, V>, new: &OrdMap<K, V>) -> Changes<K, V>
where
    K: Ord + Clone,
    V: PartialEq + Clone,
{
    changes(old, new).map(|(key, value)| (key.clone(), value.cloned())).collect()
}

fn apply_changes<K: Ord + Clone, V: Clone>(map: &mut OrdMap<K, V>, changes: &Changes<K, V>) {
    for (key, value) in changes {
        match value {
            Some(value) => map.insert(key.clone(), value.clone()),
            None => map.remove(key),
        };
    }
}

impl ClusterView {
    pub fn delta_since(&self, old: &Self) -> ViewDelta {
        // A new field does not compile until it is sent.
        let Self {
            first_ranges: _,
            revision,
            credential_key,
            nodes,
            groups,
            tenants,
            access_keys,
            surveys,
            cluster_keys,
            archived_chains,
            admins,
            settings,
            format,
            conditions,
            pairing,
            restoration,
            pins,
            clocks,
            credential_leads,
            backup_places,
            leaked_credential_version,
            ca_bundle,
            thefts,
            former_backup_keys,
        } = self;
        ViewDelta {
            from: old.revision,
            to: *revision,
            credential_key: *credential_key,
            nodes: collect_changes(&old.nodes, nodes),
            groups: collect_changes(&old.groups, groups),
            tenants: collect_changes(&old.tenants, tenants),
            access_keys: collect_changes(&old.access_keys, access_keys),
            surveys: collect_changes(&old.surveys, surveys),
            cluster_keys: collect_changes(&old.cluster_keys, cluster_keys),
            archived_chains: collect_changes(&old.archived_chains, archived_chains),
            admins: collect_changes(&old.admins, admins),
            settings: (*settings != old.settings).then(|| settings.clone()),
            format: *format,
            conditions: collect_changes(&old.conditions, conditions),
            pairing: (pairing.since != old.pairing.since).then(|| pairing.clone()),
            restoration: (*restoration != old.restoration).then(|| restoration.clone()),
            pins: collect_changes(&old.pins, pins),
            clocks: (*clocks != old.clocks).then(|| clocks.clone()),
            credential_leads: collect_changes(&old.credential_leads, credential_leads),
            backup_places: collect_changes(&old.backup_places, backup_places),
            leaked_credential_version: *leaked_credential_version,
            ca_bundle: ca_bundle.clone(),
            thefts: collect_changes(&old.thefts, thefts),
            former_backup_keys: (*former_backup_keys != old.former_backup_keys)
                .then(|| former_backup_keys.clone()),
        }
    }

    /// `None` if the update does not lead forward from this view.
    pub fn updated(&self, update: &ViewUpdate) -> Option<Self> {
        match update {
            ViewUpdate::Whole(view) => (view.revision > self.revision).then(|| view.clone()),
            ViewUpdate::Delta(delta) => (delta.from == self.revision).then(|| {
                let mut view = Self { revision: delta.to, format: delta.format, ..self.clone() };
                view.credential_key = delta.credential_key;
                apply_changes(&mut view.nodes, &delta.nodes);
                apply_changes(&mut view.groups, &delta.groups);
                apply_changes(&mut view.tenants, &delta.tenants);
                apply_changes(&mut view.access_keys, &delta.access_keys);
                apply_changes(&mut view.surveys, &delta.surveys);
                apply_changes(&mut view.conditions, &delta.conditions);
                apply_changes(&mut view.cluster_keys, &delta.cluster_keys);
                apply_changes(&mut view.archived_chains, &delta.archived_chains);
                apply_changes(&mut view.admins, &delta.admins);
                apply_changes(&mut view.pins, &delta.pins);
                apply_changes(&mut view.credential_leads, &delta.credential_leads);
                apply_changes(&mut view.backup_places, &delta.backup_places);
                view.leaked_credential_version = delta.leaked_credential_version;
                apply_changes(&mut view.thefts, &delta.thefts);
                view.ca_bundle.clone_from(&delta.ca_bundle);
                view.former_backup_keys =
                    delta.former_backup_keys.clone().unwrap_or(view.former_backup_keys);
                view.clocks = delta.clocks.clone().unwrap_or(view.clocks);
                view.settings = delta.settings.clone().unwrap_or(view.settings);
                view.pairing = delta.pairing.clone().unwrap_or(view.pairing);
                view.restoration = delta.restoration.clone().unwrap_or(view.restoration);
                view
            }),
        }
    }
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    proptest! {
        /// A missed change is a missed fence, and only maps of many leaves can hide one.
        #[test]
        fn changes_finds_every_change_between_maps_that_share_nodes(
            size in 0..3000u32,
            edits in vec((0..3100u32, any::<Option<u8>>()), 0..40),
        ) {
            let old: OrdMap<u32, u8> = (0..size).map(|key| (key, 0)).collect();
            let (mut new, mut copy) = (old.clone(), old.clone());
            apply_changes(&mut new, &edits);
            apply_changes(&mut copy, &collect_changes(&old, &new));
            prop_assert!(copy.iter().eq(new.iter()));
        }
    }
}
