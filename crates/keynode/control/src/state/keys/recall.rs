//! What a restored control takes from a disk about one tenant's keys.

use std::collections::BTreeMap;

use keyfall_member::KeyTraces;
use keyfall_proto::keys::{CREDENTIAL_KEY, KnownKeys};
use keyfall_proto::view::{ClusterView, Deletion, LiveKey, Tenant};
use keyfall_types::{Fingerprint, FormatVersion, KeyVersion, TenantId};

use super::Keys;
use crate::state::audit::About;
use crate::state::context::Context;
use crate::state::{CLUSTER_ACTOR, Recovery, by_cluster};

/// Beyond this many, only the versions that a segment is under are recalled from traces.
const MAX_TRACED_VERSIONS: u32 = 4096;

pub(in crate::state) fn is_emptied(known: &KnownKeys) -> bool {
    !known.live.contains_key(&known.active)
}

impl Keys {
    /// Notes that a lost control made this version. Its key is older than its record, so disks that
    /// left in between may have it.
    pub(in crate::state) fn note_recalled(
        &mut self,
        recovery: &Recovery,
        id: TenantId,
        version: KeyVersion,
    ) {
        if let Some(backup) = recovery.restored_revision() {
            let record = &mut self.record_mut(id).versions[&version];
            record.made_after = Some(record.made_no_earlier().min(backup));
        }
    }

    /// The key that has or had this number, unless a restore has left that unknown or unverified.
    pub fn sure_key(
        &self,
        view: &ClusterView,
        recovery: &Recovery,
        id: TenantId,
        version: KeyVersion,
    ) -> Option<Fingerprint> {
        let key = match self.tenants.get(&id) {
            Some(record) => record.versions.get(&version).map(|key| key.fingerprint),
            None => view.credential_key.filter(|_| (id, version) == CREDENTIAL_KEY),
        };
        key.filter(|key| {
            *key != Fingerprint::UNKNOWN && !recovery.is_key_unverified(view, (id, version))
        })
    }

    /// A disk has shown which key really has this number.
    pub(in crate::state) fn replace_fingerprint(
        &mut self,
        cx: &mut Context,
        recovery: &Recovery,
        id: TenantId,
        version: KeyVersion,
        found: Fingerprint,
        source: &str,
    ) {
        let revision = cx.view.next_revision();
        self.note_recalled(recovery, id, version);
        cx.view.tenant_mut(id).live_keys.entry(version).and_modify(|key| key.fingerprint = found);
        let record = &mut self.record_mut(id).versions[&version];
        (record.fingerprint, record.created_revision) = (found, revision);
        let detail = format!("fingerprint {found}, {source}");
        cx.audit(CLUSTER_ACTOR, "recall-key", About::Key(id, version), detail);
    }

    /// Returns the name for a tenant that only the disks know, and takes it from its holder if need be.
    pub(in crate::state) fn name_for_recalled(
        &mut self,
        view: &mut ClusterView,
        recovery: &Recovery,
        id: TenantId,
        known: &KnownKeys,
    ) -> String {
        let holder = self.tenant_names.get(&known.name).copied();
        match holder.map(|id| (id, view.tenants[&id].clone())) {
            Some((holder, tenant)) if tenant.is_emptied() => {
                self.give_up_name(view, holder);
                known.name.clone()
            }
            // The order that made the name's holder was never committed, and was given again for
            // this tenant.
            Some((holder, _))
                if recovery.is_key_unverified(view, (holder, KeyVersion::FIRST))
                    && !is_emptied(known) =>
            {
                let other = format!("{}-{holder}", known.name);
                self.tenant_names.insert(other.clone(), holder);
                view.tenant_mut(holder).name = other;
                known.name.clone()
            }
            Some(_) => format!("{}-{id}", known.name),
            None => known.name.clone(),
        }
    }

    /// The tenant was made and deleted after the backup. Its entry stays for good, so that an old disk
    /// still learns of the deletion.
    pub(in crate::state) fn mark_deleted(
        &mut self,
        cx: &mut Context,
        id: TenantId,
        version: KeyVersion,
        active: KeyVersion,
    ) {
        let (act, now) = (cx.clock.act(&by_cluster()), cx.clock.now());
        let record = &mut self.record_mut(id).versions[&version];
        (record.revoked, record.destroyed_at) = (Some(act), Some(now));
        let tenant = cx.view.tenant_mut(id);
        (tenant.active, tenant.deletion) = (active, Some(Deletion::Emptied));
        tenant.live_keys.clear();
    }

    /// Revokes the versions that a disk knows as revoked. Returns whether there were any.
    pub(in crate::state) fn take_revocations(
        &mut self,
        cx: &mut Context,
        id: TenantId,
        known: &KnownKeys,
        source: &str,
    ) -> bool {
        let order = by_cluster();
        let unrevoked = cx.view.tenants[&id].live_keys.iter().filter(|(_, key)| !key.revoked);
        let fenced: Vec<_> = unrevoked.map(|(v, _)| *v).filter(|v| known.fences(*v)).collect();
        for &version in &fenced {
            self.mark_revoked(cx, &order, id, version, source);
            if cx.view.format >= FormatVersion::V4 {
                // The lost control's job may have moved its copies to any later version.
                let heirs = version.next()..=cx.view.tenants[&id].active;
                self.record_mut(id).versions[&version].heirs = Some(heirs);
            }
        }
        !fenced.is_empty()
    }
}

/// Whether control must learn from the disks which key has this number.
pub(in crate::state) fn is_unidentified(
    view: &ClusterView,
    recovery: &Recovery,
    id: TenantId,
    version: KeyVersion,
    key: &LiveKey,
) -> bool {
    key.fingerprint == Fingerprint::UNKNOWN || recovery.is_key_unverified(view, (id, version))
}

/// The tenant's keys with what `traces` adds. Traces do not tell a destroyed version from a revoked
/// one.
pub(in crate::state) fn traced_keys(
    view: &ClusterView,
    recovery: &Recovery,
    id: TenantId,
    traces: &KeyTraces,
) -> KnownKeys {
    let mut known = view.tenants.get(&id).map_or_else(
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
        if is_unidentified(view, recovery, id, *version, key) {
            key.fingerprint =
                traces.used.get(version).copied().flatten().unwrap_or(Fingerprint::UNKNOWN);
        }
    }
    known
}

/// Takes a tenant's settings from a later view. Its name, its keys and its job stay, since
/// `later_keys` has recalled those.
pub(in crate::state) fn take_tenant(view: &mut ClusterView, id: TenantId, theirs: &Tenant) {
    if !view.tenants.contains_key(&id) {
        return;
    }
    // That view's word on a backup is only of its own active version.
    let has_later_key =
        view.format >= keyfall_types::FormatVersion::V8 && view.tenants[&id].active > theirs.active;
    let mine = view.tenant_mut(id);
    let awaits_backup = if has_later_key { mine.awaits_backup } else { theirs.awaits_backup };
    let Tenant {
        name, active, live_keys, history, job, exposure, deletion, deletion_order, ..
    } = std::mem::take(mine);
    *mine = Tenant {
        name,
        active,
        live_keys,
        history,
        job,
        exposure,
        deletion,
        deletion_order,
        awaits_backup,
        ..theirs.clone()
    };
}
