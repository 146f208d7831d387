//! What a restored control takes from the disks about keys. Nothing that was committed is ever taken
//! back, so disks may answer in any order, and at any time.

use std::collections::{BTreeMap, BTreeSet};

use keyfall_member::{KeyTraces, Memory, Traces};
use keyfall_proto::control::KeyGaps;
use keyfall_proto::keys::{CREDENTIAL_KEY, KnownKeys, UNUSED_KEY};
use keyfall_proto::operator::Order;
use keyfall_proto::view::{ClusterView, Deletion, LiveKey, Tenant};
use keyfall_types::{Fingerprint, KeyVersion, TenantId};

use super::{About, CLUSTER_ACTOR, FreshKey, State};

/// Beyond this many, only the versions that a segment is under are recalled from traces.
const MAX_TRACED_VERSIONS: u32 = 4096;

fn by_cluster() -> Order {
    Order { actor: CLUSTER_ACTOR.into(), ..Order::default() }
}

fn is_emptied(known: &KnownKeys) -> bool {
    !known.live.contains_key(&known.active)
}

impl State {
    /// Whether it is for the disks to say which key has that number.
    fn is_unidentified(&self, id: TenantId, version: KeyVersion, key: &LiveKey) -> bool {
        key.fingerprint == Fingerprint::UNKNOWN || self.is_key_unverified((id, version))
    }

    /// The key that has or had this number, unless a restore has left that unknown or unverified.
    pub fn sure_key(&self, id: TenantId, version: KeyVersion) -> Option<Fingerprint> {
        let key = match self.tenants.get(&id) {
            Some(record) => record.versions.get(&version).map(|key| key.fingerprint),
            None => self.view.credential_key.filter(|_| (id, version) == CREDENTIAL_KEY),
        };
        key.filter(|key| *key != Fingerprint::UNKNOWN && !self.is_key_unverified((id, version)))
    }

    /// Leaves out what the state has, since most disks remember the same.
    pub fn news_in(&self, mut memory: Memory) -> Memory {
        let adds_to = |id: TenantId, known: &KnownKeys, tenant: &Tenant| {
            let mut merged = KnownKeys::of(tenant);
            merged.merge(known);
            merged != KnownKeys::of(tenant)
                || tenant
                    .live_keys
                    .iter()
                    .any(|(version, key)| self.is_unidentified(id, *version, key))
        };
        memory.view.take_if(|view| !self.is_news(view));
        let tenant = |id: &TenantId| self.view.tenants.get(id);
        memory.keys.retain(|id, known| tenant(id).is_none_or(|it| adds_to(*id, known, it)));
        // One with copies stays, to show that the disk has any.
        let used = memory.traces.iter().find(|(_, it)| !it.used.is_empty()).map(|(id, _)| *id);
        memory.traces.retain(|id, traces| {
            Some(*id) == used
                || tenant(id).is_none_or(|it| adds_to(*id, &self.traced_keys(*id, traces), it))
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
            // The disks are sealed under it, so no other may take its place.
            if self.recall_mut().unverified_keys.remove(&CREDENTIAL_KEY).is_some() {
                self.view.credential_key = None;
            }
            self.view.credential_key.get_or_insert(key.fingerprint);
        }
        // A deleted tenant leaves its name to a later one.
        let mut oldest_first = Vec::from_iter(&keys);
        let keeps_name =
            |id| view.and_then(|it| it.tenants.get(id)).is_none_or(|it| !it.is_name_taken);
        oldest_first.sort_by_key(|(id, it)| {
            (!is_emptied(it), !self.tenants.contains_key(*id), keeps_name(*id))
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
                self.recall_tenant(id, &self.traced_keys(id, &traces), source);
            }
        }
    }

    /// The tenant's keys with what `traces` adds. They do not tell a destroyed version from a revoked one.
    fn traced_keys(&self, id: TenantId, traces: &KeyTraces) -> KnownKeys {
        let mut known = self.view.tenants.get(&id).map_or_else(
            || {
                let name = traces.name.clone().unwrap_or_else(|| format!("tenant-{id}"));
                KnownKeys { name, active: KeyVersion(0), live: BTreeMap::new() }
            },
            |tenant| KnownKeys::of(tenant),
        );
        let highest = traces.highest();
        let latest = (highest.0.saturating_sub(MAX_TRACED_VERSIONS)..=highest.0).map(KeyVersion);
        let unknown = LiveKey { fingerprint: Fingerprint::UNKNOWN, revoked: false };
        let later = latest.chain(traces.used.keys().copied()).filter(|it| *it > known.active);
        known.live.extend(later.map(|version| (version, unknown)));
        known.active = known.active.max(highest);
        for (version, key) in &mut known.live {
            key.revoked |= traces.fences(*version);
            if self.is_unidentified(id, *version, key) {
                key.fingerprint =
                    traces.used.get(version).copied().flatten().unwrap_or(Fingerprint::UNKNOWN);
            }
        }
        known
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
            for (access_key, _) in self.tenants[&id].access_keys.clone() {
                _ = self.revoke_access_key(&by_cluster(), id, &access_key);
            }
            self.give_up_keys(&by_cluster(), id);
            let tenant = self.tenant_mut(id);
            tenant.active = tenant.active.max(known.active);
        }
        let (active, versions) = (self.view.tenants[&id].active, &self.tenants[&id].versions);
        if versions.range(before.active..active).count() < (active.0 - before.active.0) as usize {
            // The numbers that have no record were made and destroyed after the backup.
            self.note_destruction_in_backups(self.next_revision());
        }
        if !revoked.is_empty() {
            // Only a view knows under which number the catalog has noted the versions deleted since.
            self.tenant_mut(id).exposure = None;
            self.recall_mut().undecided.extend(revoked);
        }
        self.advance_jobs([id]);
    }

    /// With its first version that still has a key.
    fn insert_recalled_tenant(&mut self, id: TenantId, known: &KnownKeys, source: &str) {
        let holder = self.tenant_names.get(&known.name).copied();
        let name = match holder.map(|id| (id, self.view.tenants[&id].clone())) {
            Some((holder, tenant)) if tenant.is_emptied() => {
                self.give_up_name(holder);
                known.name.clone()
            }
            // The order that made the holder was cut short, and given again.
            Some((holder, _))
                if self.is_key_unverified((holder, KeyVersion::FIRST)) && !is_emptied(known) =>
            {
                let other = format!("{}-{holder}", known.name);
                self.tenant_names.insert(other.clone(), holder);
                self.tenant_mut(holder).name = other;
                known.name.clone()
            }
            Some(_) => format!("{}-{id}", known.name),
            None => known.name.clone(),
        };
        self.insert_tenant(id, name);
        let last = (KeyVersion(known.active.0.saturating_sub(1)), Fingerprint::UNKNOWN);
        let (version, fingerprint) =
            known.live.first_key_value().map_or(last, |(version, key)| (*version, key.fingerprint));
        self.add_version(&by_cluster(), id, FreshKey { version, fingerprint });
        self.note_recalled(id, version);
        if version > KeyVersion::FIRST || known.live.is_empty() {
            self.note_destruction_in_backups(self.next_revision());
        }
        if known.live.is_empty() {
            // Its entry stays for good, so that an old disk still learns of the deletion.
            let (act, now) = (self.act(&by_cluster()), self.now);
            let record = &mut self.record_mut(id).versions[&version];
            (record.revoked, record.destroyed_at) = (Some(act), Some(now));
            let tenant = self.tenant_mut(id);
            (tenant.active, tenant.deletion) = (known.active, Some(Deletion::Emptied));
            tenant.live_keys.clear();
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
        let Some(key) = key
            .copied()
            .filter(|key| found != Fingerprint::UNKNOWN && self.is_unidentified(id, version, key))
        else {
            return;
        };
        self.recall_mut().unverified_keys.remove(&(id, version));
        self.view.restoration.unverified_keys.remove(&(id, version));
        if key.fingerprint != found {
            let revision = self.next_revision();
            self.note_recalled(id, version);
            self.tenant_mut(id).live_keys.entry(version).and_modify(|key| key.fingerprint = found);
            let record = &mut self.record_mut(id).versions[&version];
            (record.fingerprint, record.created_revision) = (found, revision);
            let detail = format!("fingerprint {found}, {source}");
            self.audit(CLUSTER_ACTOR, "recall-key", About::Key(id, version), detail);
        }
    }

    /// Takes the fingerprints of the key files that voters have for such versions, unless they differ.
    pub(super) fn identify_restored_keys(&mut self) {
        let source = "from a restored key file";
        for ((tenant, version), key) in self.unrivalled_files(|gaps| &gaps.committed) {
            self.identify_key(tenant, version, key, source);
        }
        // Any other may be from an order that failed. It is tried for reads, and stays unverified.
        for ((tenant, version), key) in self.unrivalled_files(|gaps| &gaps.unidentified) {
            let live = self.view.tenants.get(&tenant).and_then(|it| it.live_keys.get(&version));
            if live.is_some_and(|live| live.fingerprint == Fingerprint::UNKNOWN) {
                self.identify_key(tenant, version, key, source);
                self.keep_unverified([(tenant, version)]);
            }
        }
    }

    fn unrivalled_files(
        &self,
        files: fn(&KeyGaps) -> &Vec<(TenantId, KeyVersion, Fingerprint)>,
    ) -> Vec<((TenantId, KeyVersion), Fingerprint)> {
        let mut found = BTreeMap::<_, BTreeSet<_>>::new();
        let gaps = self.view.key_voters().filter_map(|id| self.nodes[&id].keys.gaps.as_ref());
        for (tenant, version, fingerprint) in gaps.flat_map(files) {
            found.entry((*tenant, *version)).or_default().insert(*fingerprint);
        }
        found.retain(|_, keys| keys.len() == 1);
        found.into_iter().filter_map(|(name, keys)| Some((name, *keys.first()?))).collect()
    }

    /// Any of them may have been cancelled since the backup, and none can be undone.
    pub(super) fn suspend_destructions(&mut self) {
        for (id, tenant) in self.view.tenants.clone().into_iter().filter(|(_, it)| !it.is_emptied())
        {
            for version in tenant.revoked_versions() {
                self.recall_mut().undecided.insert((id, version));
                let record = self.record_mut(id);
                (record.versions[&version].destroy, record.reprotected) = (None, false);
            }
        }
    }

    /// The tenants with a revoked version about which no operator has decided since the restore.
    pub fn undecided_destructions(&self) -> BTreeSet<TenantId> {
        let undecided = self.recall.iter().flat_map(|recall| &recall.undecided);
        let is_open = |(id, version): &&(TenantId, KeyVersion)| {
            let record = &self.tenants[id].versions[version];
            record.destroy.is_none() && record.destroyed_at.is_none()
        };
        undecided.filter(is_open).map(|(id, _)| *id).collect()
    }
}
