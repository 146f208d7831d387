//! When key versions were made and revoked, and by whom, in a form that outlasts a restore.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use imbl::OrdMap;
use keyfall_member::PastKeys;
use keyfall_proto::view::{Act, ClusterView, KeyEnd, KeyHistory, KeyState, changes};
use keyfall_types::{FormatVersion, KeyVersion, Revision, TenantId};

use super::{Keys, TenantRecord, VersionRecord};
use crate::state::{Backups, Destroyed};

/// The view keeps the history of this many latest versions, destroyed ones too. A restore from a
/// backup that has such a version certifies it again.
const LATEST_VERSIONS: usize = 16;
const UNKNOWN_ACTOR: &str = "unknown";

impl VersionRecord {
    fn history(&self, format: FormatVersion, is_exposing: bool) -> KeyHistory {
        let Self { fingerprint, job, made_after, .. } = *self;
        KeyHistory {
            created_at: (!self.is_creation_undated).then_some(self.created_at),
            revoked: self.revoked.clone().filter(|_| !self.is_revocation_undated),
            destroyed: self.destroyed_at.map(|time| KeyEnd { fingerprint, time }),
            job,
            made_after: made_after.filter(|_| format >= FormatVersion::V8),
            is_exposing: is_exposing && format >= FormatVersion::V8,
            unlisted_reads: self.unlisted_reads.clone(),
        }
    }
}

impl Keys {
    /// Call this whenever the tenant's versions were added to or revoked.
    pub(in crate::state) fn publish_history(
        &mut self,
        view: &mut ClusterView,
        backups: &Backups,
        id: TenantId,
    ) {
        if view.format < FormatVersion::V5 {
            return;
        }
        let (tenant, versions) = (&view.tenants[&id], &self.tenants[&id].versions);
        let latest = versions.keys().rev().take(LATEST_VERSIONS).copied();
        let backup = backups.newest_backup();
        let has_backup = backup > Revision(0) && view.format >= FormatVersion::V6;
        let is_unsaved = |made| match view.format >= FormatVersion::V8 {
            true => !backups.all_have(made),
            false => made > backup,
        };
        let unsaved = versions.iter().rev();
        let unsaved = unsaved.take_while(|(_, it)| has_backup && is_unsaved(it.created_revision));
        let unsaved =
            unsaved.filter(|(_, it)| it.destroyed_at.is_some()).map(|(version, _)| *version);
        let kept = latest.chain(unsaved.take(KeyHistory::MOST_UNSAVED));
        let history = kept.chain(tenant.revoked_versions()).map(|version| {
            let is_exposing = self.tenants[&id].exposing_versions.contains(&version);
            let mut history = versions[&version].history(view.format, is_exposing);
            history.destroyed.take_if(|_| view.format < FormatVersion::V6);
            (version, history)
        });
        let history = BTreeMap::from_iter(history);
        if history != tenant.history {
            view.tenant_mut(id).history = history;
        }
    }

    /// Gives a record to each version that was both made and destroyed since `before`.
    pub(in crate::state) fn recall_destroyed_versions(
        &mut self,
        view: &mut ClusterView,
        backups: &Backups,
        before: &OrdMap<TenantId, Arc<TenantRecord>>,
        later: Option<&ClusterView>,
        PastKeys(past): &PastKeys,
    ) {
        let of_view =
            later.iter().flat_map(|it| &it.tenants).map(|(id, it)| (*id, &it.history, it.active));
        let of_past =
            past.iter().filter_map(|(id, it)| Some((*id, it, view.tenants.get(id)?.active)));
        for (id, histories, active) in Vec::from_iter(of_past.chain(of_view)) {
            let ended = histories.iter().filter_map(|(&version, history)| {
                let is_new = before.get(&id).is_none_or(|it| !it.versions.contains_key(&version));
                let is_gone = view.key_state(id, version) == Some(KeyState::Destroyed);
                Some((version, history, history.destroyed.filter(|_| is_new && is_gone)?))
            });
            for (version, history, end) in Vec::from_iter(ended) {
                let first = self.tenants[&id].first();
                let unknown = Act { actor: UNKNOWN_ACTOR.into(), time: end.time, ..Act::default() };
                let record = VersionRecord {
                    fingerprint: end.fingerprint,
                    created_at: history.created_at.unwrap_or(end.time),
                    // This version may become the tenant's first, whose revisions say when the
                    // tenant was made.
                    created_revision: first.created_revision,
                    made_after: first.made_after,
                    revoked: Some(history.revoked.clone().unwrap_or(unknown)),
                    destroyed_at: Some(end.time),
                    heirs: Some(version.next()..=active),
                    is_creation_undated: history.created_at.is_none(),
                    is_revocation_undated: history.revoked.is_none(),
                    job: history.job,
                    ..VersionRecord::default()
                };
                self.record_mut(id).versions.insert(version, record);
                self.publish_history(view, backups, id);
            }
        }
    }

    /// Dates what a disk has added to the records since `before`, which so far bears the present
    /// time and the cluster's name. The true time and actor come from `later`, or are marked as
    /// unknown.
    pub(in crate::state) fn recall_history(
        &mut self,
        view: &mut ClusterView,
        backups: &Backups,
        before: &OrdMap<TenantId, Arc<TenantRecord>>,
        with_other_access_keys: Vec<TenantId>,
        later: Option<&ClusterView>,
    ) {
        if view.format < FormatVersion::V5 {
            return;
        }
        let changed = changes(before, &self.tenants).map(|(id, _)| *id);
        for id in BTreeSet::from_iter(changed.chain(with_other_access_keys)) {
            self.mark_undated(id, before.get(&id).map(Arc::as_ref));
            self.publish_history(view, backups, id);
        }
        for (id, theirs) in later.iter().flat_map(|it| &it.tenants) {
            for (version, history) in &theirs.history {
                self.take_age(view, *id, *version, history);
                self.recall_unlisted_reads(view, *id, *version, &history.unlisted_reads);
                let record = self.tenants.get(id).and_then(|it| it.versions.get(version));
                // A destroyed version keeps its facts, since its certificate must not change.
                let is_live = view.key_state(*id, *version) != Some(KeyState::Destroyed);
                if !record.is_some_and(|it| it.is_creation_undated || it.is_revocation_undated)
                    || !is_live
                {
                    continue;
                }
                let record = &mut self.record_mut(*id).versions[version];
                if let Some(time) = history.created_at.filter(|_| record.is_creation_undated) {
                    (record.created_at, record.is_creation_undated) = (time, false);
                }
                if history.revoked.is_some() && record.is_revocation_undated {
                    (record.revoked, record.is_revocation_undated) =
                        (history.revoked.clone(), false);
                }
            }
            if self.tenants.get(id) != before.get(id) {
                self.publish_history(view, backups, *id);
            }
        }
    }

    /// An earlier restore may have recalled the version, which is then older than this backup.
    fn take_age(
        &mut self,
        view: &ClusterView,
        id: TenantId,
        version: KeyVersion,
        theirs: &KeyHistory,
    ) {
        let is_live = view.tenants.get(&id).is_some_and(|it| it.live_keys.contains_key(&version));
        if let Some(made_after) = theirs.made_after.filter(|_| is_live)
            && made_after < self.tenants[&id].versions[&version].made_no_earlier()
        {
            self.record_mut(id).versions[&version].made_after = Some(made_after);
        }
    }

    fn mark_undated(&mut self, id: TenantId, before: Option<&TenantRecord>) {
        let versions = &mut self.record_mut(id).versions;
        for version in Vec::from_iter(versions.keys().copied()) {
            let (old, new) =
                (before.and_then(|it| it.versions.get(&version)), &mut versions[&version]);
            new.is_creation_undated |= old.is_none();
            if let Some(act) =
                new.revoked.as_mut().filter(|_| old.is_none_or(|it| it.revoked.is_none()))
            {
                (act.actor, new.is_revocation_undated) = (UNKNOWN_ACTOR.into(), true);
            }
        }
    }

    /// Notes which job destroyed these versions, and shows that in the view's history of them.
    pub(in crate::state) fn publish_destruction(
        &mut self,
        view: &mut ClusterView,
        facts: &Destroyed,
    ) {
        if view.format < FormatVersion::V6 {
            return;
        }
        for version in &facts.versions {
            let is_exposing = self.tenants[&facts.tenant].exposing_versions.contains(version);
            let record = &mut self.record_mut(facts.tenant).versions[version];
            record.job = Some(facts.job);
            let history = record.history(view.format, is_exposing);
            view.tenant_mut(facts.tenant).history.entry(*version).and_modify(|it| *it = history);
        }
    }
}
