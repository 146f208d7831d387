//! Keys that no key node has or that control has forgotten, and keys that turn up elsewhere.

mod backups;
mod configs;

use keyfall_proto::control::{ControlError, ControlResult, NodeLoad};
use keyfall_proto::keys::{CREDENTIAL_KEY, UNUSED_KEY};
use keyfall_proto::operator::{Blocker, FoundKey, quoted};
use keyfall_proto::view::LiveKey;
use keyfall_types::{Fingerprint, NodeId, TenantId};

use super::certificate::name_to_ask_by;
use super::{Reporter, keys};
use crate::state::State;

const MAX_LOST: usize = 20;

pub fn find_key(state: &State, fingerprint: Fingerprint) -> ControlResult<FoundKey> {
    let found = state.keys.tenants().iter().find_map(|(id, record)| {
        let (version, _) =
            record.versions.iter().find(|(_, key)| key.fingerprint == fingerprint)?;
        let key = keys(state, *id).into_iter().find(|key| key.version == *version)?;
        Some(FoundKey { tenant: name_to_ask_by(state, *id), key })
    });
    let view = &state.view;
    let is_own =
        view.cluster_keys.values().chain(&view.credential_key).any(|key| *key == fingerprint);
    found.ok_or_else(|| match is_own {
        true => ControlError::Invalid(format!(
            "{fingerprint} is one of the cluster's own keys, so a key node or a backup was read; run \
             `keyfall incident open`, which replaces every tenant's key and every access key"
        )),
        false if state.recovery.was_restored() => ControlError::NotFound(format!(
            "control does not know the key {fingerprint}. It was restored, so that may be a key \
             that was made and destroyed after its backup"
        )),
        false => ControlError::NotFound(format!("this cluster has never had the key {fingerprint}")),
    })
}

impl Reporter {
    /// What the operator must do about keys, backups and the key nodes' disks.
    pub(super) fn key_problems(&self) -> Vec<Blocker> {
        let (state, view) = (&self.state, &self.state.view);
        let lost = view.tenants.keys().filter_map(|tenant| self.lost_key(*tenant));
        let lost = self.lost_cluster_keys().chain(lost);
        let mut problems = state.recovery.awaited_disks(&state.view, &state.members);
        problems.extend(lost.take(MAX_LOST).map(|advice| Blocker::new("key-lost", advice)));
        problems.extend(state.recovery.lost_orders(&state.view).take(MAX_LOST));
        problems.extend(state.recovery.unverified_active_keys(&state.view).take(MAX_LOST));
        problems.extend(state.recovery.undecided_destructions(&state.keys, ).iter().take(MAX_LOST).map(|id| {
            let name = quoted(&view.tenants[id].name);
            Blocker::new("destruction-undecided", format!(
                "Control was restored, and cannot know whether the revoked keys of {name} were to be \
                 destroyed. Run `keyfall key destroy {name} --wait`, or to keep them for now, \
                 `keyfall key destroy {name} --cancel`."
            ))
        }));
        problems.extend(self.backup_problems());
        problems.extend(self.unwrapped_root_keys());
        problems.extend(self.missing_s3_settings());
        for (id, _) in view.key_nodes().filter(|(_, node)| node.up) {
            let is_low = |load: &&std::sync::Arc<NodeLoad>| {
                keyfall_proto::audit::is_nearly_full(load.stored_bytes, load.free_bytes)
            };
            if self.loads.get(&id).filter(is_low).is_some() {
                let advice = "This key node's disk is nearly full, or nearly out of inodes. Once \
                              its reserve is used up, it takes no audit entries, which sweeps and \
                              certificates need. Scheduled rotations wait while most voters use \
                              theirs. Free some space, or run `keyfall audit archive`.";
                problems.push(self.on_node(id, "disk-filling", advice));
            }
        }
        problems
    }

    pub fn unheard_keys(&self, nodes: &[NodeId]) -> Vec<Blocker> {
        let blocker = |&node: &NodeId| {
            let (kind, step) = match self.state.members.may_have_stand_in(
                &self.state.view,
                &self.state.recovery,
                node,
            ) {
                true => (
                    "other-disk",
                    format!(
                        "It now runs on another disk. Start it on its own, or if that is lost, run \
                     `keyfall node resume {}`.",
                        quoted(self.name(node))
                    ),
                ),
                false => ("node-down", "Start it. If it is gone for good, evict it.".into()),
            };
            let why = "Control was restored from a backup, and this node may know of later keys.";
            self.on_node(node, kind, format!("{why} {step}"))
        };
        nodes.iter().map(blocker).collect()
    }

    /// Advice, if the tenant has a live key that is lost.
    pub(super) fn lost_key(&self, tenant: TenantId) -> Option<String> {
        let facts = &self.state.view.tenants[&tenant];
        let mut lost = facts
            .live_keys
            .iter()
            .rev()
            .filter(|(it, _)| self.state.members.has_lost_key(&self.state.view, tenant, **it));
        let (version, key) = lost.next()?;
        let (name, way_back) = (quoted(&facts.name), way_back(key.fingerprint));
        let mut advice = format!(
            "No key node that is up has version {version} of the key of {name}, so data under it \
             cannot be read. {way_back}"
        );
        let describe = |(version, key): (_, &LiveKey)| format!("{version} ({})", key.fingerprint);
        let mut others = Vec::from_iter(lost.by_ref().take(MAX_LOST).map(describe));
        others
            .extend(Some(lost.count()).filter(|more| *more > 0).map(|more| format!("{more} more")));
        if !others.is_empty() {
            advice += &format!(" These versions are lost too: {}.", others.join(", "));
        }
        if *version == facts.active && !key.revoked {
            advice += &format!(
                " The tenant takes no writes until then, or until you run `keyfall key rotate {name}`."
            );
        }
        if !self.state.lost_keys_in_the_way(tenant).is_empty() {
            advice += &format!(
                " If no backup has the key, run `keyfall key rotate {name}`: the job then ends once \
                 it has proved that nothing needs that key."
            );
        }
        Some(advice)
    }

    fn lost_cluster_keys(&self) -> impl Iterator<Item = String> {
        let view = &self.state.view;
        let first = view.credential_key.map(|key| (CREDENTIAL_KEY, key));
        let later = view.cluster_keys.iter().map(|(name, key)| (*name, *key));
        let keys = first.into_iter().chain(later.filter(|(name, _)| *name != UNUSED_KEY));
        keys.filter(|((owner, version), _)| {
            self.state.members.has_lost_key(&self.state.view, *owner, *version)
        })
        .map(|(name, key)| {
            let effect = match name {
                CREDENTIAL_KEY => "seals the storage nodes' disks, so none of them can start",
                _ => "some S3 secrets derive from, so those access keys fail",
            };
            format!("No key node that is up has the cluster's key that {effect}. {}", way_back(key))
        })
    }
}

fn way_back(fingerprint: Fingerprint) -> String {
    let file = match fingerprint {
        Fingerprint::UNKNOWN => "a later backup than the one that control was restored from".into(),
        _ => {
            format!("the backup that has {fingerprint} in the name of a file in its `keys` folder")
        }
    };
    format!(
        "If key nodes name their root key files as their trouble, they still have the key in memory: \
         mend that, and stop none. Start any key node that is down, even one that was abandoned. \
         Otherwise find {file}, stop one voter, and run `keyfall backup restore` there, without \
         --control."
    )
}
