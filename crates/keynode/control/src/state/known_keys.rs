//! What the storage nodes know of keys outranks a control that was restored from an older backup.
//!
//! Each reports at every start. Control takes over the versions and revocations that it had
//! forgotten, so a leaked key stays out of use, and no version's number goes to a second key. The
//! keys themselves come back only from a newer backup. From format 4, `recall` asks for the reports.

use std::collections::BTreeMap;

use keyfall_proto::keys::{CREDENTIAL_KEY, KnownKeys, UNUSED_KEY};
use keyfall_proto::operator::Order;
use keyfall_types::{FormatVersion, KeyVersion, NodeId, Revision, Start, TenantId};

use super::{About, CLUSTER_ACTOR, FreshKey, State};

impl State {
    pub fn was_restored(&self) -> bool {
        self.least_start > Start(0)
    }

    /// Whether every voter that is up has looked for this key in vain.
    pub fn has_lost_key(&self, owner: TenantId, version: KeyVersion) -> bool {
        let mut up = self.view.key_voters().filter(|voter| self.is_up(*voter)).peekable();
        up.peek().is_some() && up.all(|voter| self.nodes[&voter].keys.lacks(owner, version))
    }

    /// Its key is older than its record, so disks that left in between may have it.
    pub(super) fn note_recalled(&mut self, id: TenantId, version: KeyVersion) {
        if let Some(backup) = self.recall.as_ref().map(|recall| recall.backup) {
            let record = &mut self.record_mut(id).versions[&version];
            record.made_after = Some(record.made_no_earlier().min(backup));
        }
    }

    pub fn takes_reports_of_keys(&self) -> bool {
        self.was_restored() && self.recall.is_none()
    }

    /// Whether control was restored, and the node has not yet said which keys it knows.
    pub fn awaits_known_keys(&self, node: NodeId) -> bool {
        let is_news = |told: Start| self.takes_reports_of_keys() && told <= self.least_start;
        self.nodes.get(&node).is_some_and(|record| is_news(record.told_known_keys))
    }

    /// The nodes that a new key version must wait for, since only they may know its number. Two
    /// nodes know the version of every acknowledged write, so one may stay silent.
    pub fn nodes_with_unheard_keys(&self) -> Vec<NodeId> {
        let members = self.storage_members().map(|(id, _)| id);
        let unheard: Vec<_> = members.filter(|id| self.awaits_known_keys(*id)).collect();
        if unheard.len() > 1 { unheard } else { Vec::new() }
    }

    /// Whether the disk that the node had at the restore may yet come back, and know more than its
    /// present one. Revisions jumped to the same number as starts did.
    pub fn may_have_stand_in(&self, node: NodeId) -> bool {
        let former = &self.nodes[&node].former_disks;
        self.format() >= FormatVersion::V3
            && former.any_since(Revision(self.least_start.0))
            && former.awaits_one_before(self.view.nodes[&node].incarnation)
    }

    pub(super) fn learn_keys(
        &mut self,
        node: NodeId,
        start: Start,
        known: BTreeMap<TenantId, KnownKeys>,
        is_last: bool,
    ) {
        if !self.takes_reports_of_keys() || !self.is_present_start(node, start) {
            return;
        }
        if is_last && !self.may_have_stand_in(node) {
            self.nodes[&node].told_known_keys = start;
        }
        let source = format!("as {} remembers", self.view.nodes[&node].name);
        for (id, known) in known {
            match known.live.get(&known.active).filter(|key| !key.revoked) {
                Some(key) if id == UNUSED_KEY.0 => {
                    self.add_cluster_key(UNUSED_KEY, key.fingerprint)
                }
                // The disks are sealed under it, so no other may take its place.
                Some(key) if id == CREDENTIAL_KEY.0 => {
                    self.view.credential_key.get_or_insert(key.fingerprint);
                }
                Some(_) => self.learn_tenants_keys(id, &known, &source),
                None => {}
            }
        }
    }

    pub(super) fn learn_tenants_keys(&mut self, id: TenantId, known: &KnownKeys, source: &str) {
        let order = Order { actor: CLUSTER_ACTOR.into(), ..Order::default() };
        let forgotten_from = match self.view.tenants.get(&id) {
            Some(tenant) => tenant.active.next(),
            None => {
                let is_taken = self.tenant_names.contains_key(&known.name);
                let suffix = if is_taken { format!("-{id}") } else { String::new() };
                self.insert_tenant(id, format!("{}{suffix}", known.name));
                KeyVersion::FIRST
            }
        };
        for (&version, key) in known.live.range(forgotten_from..) {
            let detail = format!("fingerprint {}, {source}", key.fingerprint);
            self.audit(CLUSTER_ACTOR, "recall-key", About::Key(id, version), detail);
            self.add_version(&order, id, FreshKey { version, fingerprint: key.fingerprint });
            self.note_recalled(id, version);
        }
        let unrevoked = self.view.tenants[&id].live_keys.iter().filter(|(_, key)| !key.revoked);
        let fenced: Vec<_> = unrevoked.map(|(v, _)| *v).filter(|v| known.fences(*v)).collect();
        for &version in &fenced {
            self.mark_revoked(&order, id, version, source);
            if self.format() >= FormatVersion::V4 {
                // The lost control's job may have moved its copies to any later version.
                let heirs = version.next()..=self.view.tenants[&id].active;
                self.record_mut(id).versions[&version].heirs = Some(heirs);
            }
        }
        if !fenced.is_empty() {
            self.open_job(id);
        }
        let revoked: Vec<_> = self.view.tenants[&id].revoked_versions().collect();
        for version in revoked {
            if version < known.active && !known.live.contains_key(&version) {
                self.destroy_version_on_proof(&order, "reprotect", id, version);
            }
        }
    }
}
