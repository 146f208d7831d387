//! What a restored control takes from the disks about keys. Nothing that was committed is ever taken
//! back, so disks may answer in any order, and at any time.
//!
//! Before format 4, each node reported its keys as it started, and `learn_keys` took those reports.

use std::collections::BTreeMap;

use keyfall_member::{Memory, Traces};
use keyfall_proto::keys::{CREDENTIAL_KEY, KnownKeys, UNUSED_KEY};
use keyfall_proto::view::{ClusterView, Tenant};
use keyfall_types::{Fingerprint, KeyVersion, NodeId, Start, TenantId};

use crate::state::audit::About;
use crate::state::context::cx;
use crate::state::keys::is_emptied;
use crate::state::{CLUSTER_ACTOR, FreshKey, State, by_cluster, keys, recovery};

impl State {
    pub(super) fn learn_keys(
        &mut self,
        node: NodeId,
        start: Start,
        known: BTreeMap<TenantId, KnownKeys>,
        is_last: bool,
    ) {
        if !self.recovery.takes_reports_of_keys() || !self.view.is_present_start(node, start) {
            return;
        }
        if is_last {
            self.members.note_keys_told(&self.view, &self.recovery, node, start);
        }
        let source = format!("as {} remembers", self.view.nodes[&node].name);
        for (id, known) in known {
            match known.live.get(&known.active).filter(|key| !key.revoked) {
                Some(key) if id == UNUSED_KEY.0 => {
                    self.keys.add_cluster_key(cx!(self), UNUSED_KEY, key.fingerprint)
                }
                // The disks are sealed under this key, so no other may take its place.
                Some(key) if id == CREDENTIAL_KEY.0 => {
                    self.view.credential_key.get_or_insert(key.fingerprint);
                }
                Some(_) => self.learn_tenants_keys(id, &known, &source),
                None => {}
            }
        }
    }

    fn learn_tenants_keys(&mut self, id: TenantId, known: &KnownKeys, source: &str) {
        let order = by_cluster();
        let forgotten_from = match self.view.tenants.get(&id) {
            Some(tenant) => tenant.active.next(),
            None => {
                let is_taken = self.keys.tenant_names().contains_key(&known.name);
                let suffix = if is_taken { format!("-{id}") } else { String::new() };
                self.keys.insert_tenant(&mut self.view, id, format!("{}{suffix}", known.name));
                KeyVersion::FIRST
            }
        };
        for (&version, key) in known.live.range(forgotten_from..) {
            let detail = format!("fingerprint {}, {source}", key.fingerprint);
            self.audit(CLUSTER_ACTOR, "recall-key", About::Key(id, version), detail);
            self.add_version(&order, id, FreshKey { version, fingerprint: key.fingerprint });
            self.keys.note_recalled(&self.recovery, id, version);
        }
        if self.keys.take_revocations(cx!(self), id, known, source) {
            self.open_job(id);
        }
        let revoked: Vec<_> = self.view.tenants[&id].revoked_versions().collect();
        for version in revoked {
            if version < known.active && !known.live.contains_key(&version) {
                self.keys.destroy_version_on_proof(cx!(self), &order, "reprotect", id, version);
            }
        }
    }

    /// Returns `memory` without what the state has already, since most disks remember the same.
    pub fn news_in(&self, mut memory: Memory) -> Memory {
        let adds_to = |id: TenantId, known: &KnownKeys, tenant: &Tenant| {
            let mut merged = KnownKeys::of(tenant);
            merged.merge(known);
            merged != KnownKeys::of(tenant)
                || tenant.live_keys.iter().any(|(version, key)| {
                    keys::is_unidentified(&self.view, &self.recovery, id, *version, key)
                })
        };
        memory.view.take_if(|view| !self.is_news(view));
        let tenant = |id: &TenantId| self.view.tenants.get(id);
        memory.keys.retain(|id, known| tenant(id).is_none_or(|it| adds_to(*id, known, it)));
        for (id, versions) in &mut memory.past_keys.0 {
            let known = self.keys.tenants().get(id);
            versions.retain(|version, _| known.is_none_or(|it| !it.versions.contains_key(version)));
        }
        memory.past_keys.0.retain(|_, versions| !versions.is_empty());
        // One tenant with copies stays in the traces, to show that the disk has any.
        let used = memory.traces.iter().find(|(_, it)| !it.used.is_empty()).map(|(id, _)| *id);
        memory.traces.retain(|id, traces| {
            Some(*id) == used
                || tenant(id).is_none_or(|it| {
                    adds_to(*id, &keys::traced_keys(&self.view, &self.recovery, *id, traces), it)
                })
        });
        memory
    }

    pub(super) fn recall_keys(
        &mut self,
        mut keys: BTreeMap<TenantId, KnownKeys>,
        view: Option<&ClusterView>,
        source: &str,
    ) {
        keys.remove(&UNUSED_KEY.0);
        let sealing = keys.remove(&CREDENTIAL_KEY.0);
        if let Some(key) = sealing.and_then(|known| known.live.into_values().next()) {
            // The disks are sealed under this key, so no other may take its place.
            if self.recovery.mark_verified(CREDENTIAL_KEY) {
                self.view.credential_key = None;
            }
            self.view.credential_key.get_or_insert(key.fingerprint);
        }
        // A deleted tenant leaves its name to a later one.
        let mut oldest_first = Vec::from_iter(&keys);
        let keeps_name =
            |id| view.and_then(|it| it.tenants.get(id)).is_none_or(|it| !it.is_name_taken);
        oldest_first.sort_by_key(|(id, it)| {
            (!is_emptied(it), !self.keys.tenants().contains_key(*id), keeps_name(*id))
        });
        for (id, known) in oldest_first {
            self.recall_tenant(*id, known, source);
        }
    }

    pub(super) fn recall_traces(&mut self, traces: Traces, source: &str) {
        for (id, traces) in traces {
            let is_open = match self.view.tenants.get(&id) {
                Some(tenant) => !tenant.is_emptied(),
                None => !traces.used.is_empty(),
            };
            if is_open {
                self.recall_tenant(
                    id,
                    &keys::traced_keys(&self.view, &self.recovery, id, &traces),
                    source,
                );
            }
        }
    }

    fn recall_tenant(&mut self, id: TenantId, known: &KnownKeys, source: &str) {
        let Some(before) = self.view.tenants.get(&id).cloned() else {
            self.insert_recalled_tenant(id, known, source);
            return self.recall_tenant(id, known, source);
        };
        for (version, key) in &known.live {
            self.identify_key(id, *version, key.fingerprint, source);
        }
        if before.is_emptied() {
            return;
        }
        self.learn_tenants_keys(id, known, source);
        let revoked = self.view.tenants[&id].revoked_versions();
        let revoked: Vec<_> =
            revoked.filter(|it| !before.is_fenced(*it)).map(|it| (id, it)).collect();
        if is_emptied(known) {
            self.audit(CLUSTER_ACTOR, "delete-tenant", About::Tenant(id), source);
            for (access_key, _) in self.access.keys_of(id).to_vec() {
                _ = self.access.revoke_access_key(cx!(self), &by_cluster(), id, &access_key);
            }
            self.give_up_keys(&by_cluster(), id);
            let tenant = self.view.tenant_mut(id);
            tenant.active = tenant.active.max(known.active);
        }
        let (active, versions) =
            (self.view.tenants[&id].active, &self.keys.tenants()[&id].versions);
        if versions.range(before.active..active).count() < (active.0 - before.active.0) as usize {
            // The numbers that have no record were made and destroyed after the backup.
            self.backups.note_destruction_in_backups(&self.view, self.view.next_revision());
        }
        if !revoked.is_empty() {
            // Only a view knows under which number the catalog has noted the versions deleted since.
            self.view.tenant_mut(id).exposure = None;
            self.recovery.await_decisions(revoked);
        }
        self.advance_jobs([id]);
    }

    /// Adds a tenant that only the disks know, with its first version that still has a key.
    fn insert_recalled_tenant(&mut self, id: TenantId, known: &KnownKeys, source: &str) {
        let name = self.keys.name_for_recalled(&mut self.view, &self.recovery, id, known);
        self.keys.insert_tenant(&mut self.view, id, name);
        let last = (KeyVersion(known.active.0.saturating_sub(1)), Fingerprint::UNKNOWN);
        let (version, fingerprint) =
            known.live.first_key_value().map_or(last, |(version, key)| (*version, key.fingerprint));
        self.add_version(&by_cluster(), id, FreshKey { version, fingerprint });
        self.keys.note_recalled(&self.recovery, id, version);
        if version > KeyVersion::FIRST || known.live.is_empty() {
            self.backups.note_destruction_in_backups(&self.view, self.view.next_revision());
        }
        if known.live.is_empty() {
            self.keys.mark_deleted(cx!(self), id, version, known.active);
        } else {
            let detail = format!("fingerprint {fingerprint}, {source}");
            self.audit(CLUSTER_ACTOR, "recall-key", About::Key(id, version), detail);
        }
    }

    /// Gives a version that was known only by its number, or whose key is unverified, a fingerprint.
    fn identify_key(
        &mut self,
        id: TenantId,
        version: KeyVersion,
        found: Fingerprint,
        source: &str,
    ) {
        let key = self.view.tenants.get(&id).and_then(|tenant| tenant.live_keys.get(&version));
        let Some(key) = key.copied().filter(|key| {
            found != Fingerprint::UNKNOWN
                && keys::is_unidentified(&self.view, &self.recovery, id, version, key)
        }) else {
            return;
        };
        self.recovery.mark_verified((id, version));
        self.view.restoration.unverified_keys.remove(&(id, version));
        if key.fingerprint != found {
            self.keys.replace_fingerprint(cx!(self), &self.recovery, id, version, found, source);
        }
    }

    /// Gives each version with an unknown or unverified key the fingerprint of the voters' key
    /// files, if those agree.
    pub(super) fn identify_restored_keys(&mut self) {
        let source = "from a restored key file";
        for ((tenant, version), key) in
            self.members.unrivalled_files(&self.view, |gaps| &gaps.committed)
        {
            self.identify_key(tenant, version, key, source);
        }
        // A file that no voter knows as committed may be from an order that failed. Reads try its
        // key, which stays unverified.
        for ((tenant, version), key) in
            self.members.unrivalled_files(&self.view, |gaps| &gaps.unidentified)
        {
            let live = self.view.tenants.get(&tenant).and_then(|it| it.live_keys.get(&version));
            if live.is_some_and(|live| live.fingerprint == Fingerprint::UNKNOWN) {
                self.identify_key(tenant, version, key, source);
                recovery::keep_unverified(&mut self.view, [(tenant, version)]);
            }
        }
    }

    /// Drops every order to destroy a key. A lost control may have cancelled it since the backup,
    /// and a destruction cannot be undone.
    pub(super) fn suspend_destructions(&mut self) {
        for (id, tenant) in self.view.tenants.clone().into_iter().filter(|(_, it)| !it.is_emptied())
        {
            self.recovery.await_decisions(tenant.revoked_versions().map(|version| (id, version)));
            self.keys.cancel_destructions(&self.view, id);
        }
    }
}
