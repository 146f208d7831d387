//! Destroying key versions on proof (rules 4 and 5), and keeping the facts for a certificate.

use std::sync::Arc;
use std::time::Duration;

use keyfall_proto::audit::ChainHead;
use keyfall_proto::control::{ControlError, ControlResult};
use keyfall_proto::operator::{Destruction, Order, Wait};
use keyfall_proto::view::{KeyState, NodeKind};
use keyfall_types::{FormatVersion, JobId, KeyVersion, NodeId, Revision, TenantId, Timestamp};
use serde::{Deserialize, Serialize};

use super::{About, DestroyOrder, DiskReport, Proof, Stage, State, SummedDisks, Without, invalid};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Destroyed {
    pub tenant: TenantId,
    pub job: JobId,
    pub versions: Vec<KeyVersion>,
    pub active: KeyVersion,
    pub started_at: Timestamp,
    pub fenced_at: Option<Timestamp>,
    pub proof: Proof,
    pub destroyed_at: Timestamp,
    pub revision: Revision,
    pub reports: Vec<(NodeId, DiskReport)>,
    /// Evicted since the oldest of the versions was made, and not known to be clean.
    pub evicted: Vec<NodeId>,
    /// Came back with an empty disk in that time, as version 1 or a restore noted it.
    pub disks_replaced: Vec<NodeId>,
    pub issued: Option<Issued>,
    /// The places of the backups that held one of the versions.
    #[serde(default, with = "keyfall_types::since_v2")]
    pub backups: Vec<String>,
    /// Had another disk in that time, which has not come back to be cleaned.
    #[serde(default, with = "keyfall_types::since_v2")]
    pub former_disks: Vec<NodeId>,
    /// As in the job, or a node was interrupted.
    #[serde(default, with = "keyfall_types::since_v2")]
    pub held_back: bool,
    #[serde(default, with = "keyfall_types::since_v5")]
    pub written_off: Vec<keyfall_proto::write_off::WrittenOff>,
    #[serde(default, with = "keyfall_types::since_v5")]
    pub list: Option<Arc<keyfall_proto::exposure::ExposureList>>,
    #[serde(default, with = "keyfall_types::since_v5")]
    pub swept_at: Option<Timestamp>,
    /// Present if each of `reports` is the sum of a node's disks.
    #[serde(default, with = "keyfall_types::since_v7")]
    pub summed: Option<SummedDisks>,
    /// The members whose walks the proof did without.
    #[serde(default, with = "keyfall_types::since_v7")]
    pub excused: super::Excuses,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Issued {
    pub time: Timestamp,
    pub erased_on: Vec<NodeId>,
    pub unconfirmed: Vec<NodeId>,
    /// Version 1 stores them once for each certificate.
    heads: Arc<Vec<ChainHead>>,
    /// Where they are in `issued_heads` instead.
    #[serde(default, with = "keyfall_types::since_v2")]
    shared_heads: Option<u64>,
    /// Whether storage nodes had begun to seal names, which changes what the certificate says of them.
    #[serde(default, with = "keyfall_types::since_v3")]
    pub with_sealing: bool,
    /// Whether it also says that older files show names, and what its counts leave out.
    /// What is issued is never worded anew.
    #[serde(default, with = "keyfall_types::since_v4")]
    pub excepts_older_files: bool,
    /// Whether it says that a key node's folder may have been swapped before anything showed that.
    #[serde(default, with = "keyfall_types::since_v5")]
    pub excepts_older_key_folders: bool,
    /// Whether it says that a key node cannot tell its volume from a clone.
    #[serde(default, with = "keyfall_types::since_v5")]
    pub excepts_clones: bool,
    /// The key nodes that have had the keys on a copy-on-write volume.
    #[serde(default, with = "keyfall_types::since_v6")]
    pub copy_on_write: Vec<NodeId>,
    /// Whether it says that a restore may have lost sight of some former disks.
    #[serde(default, with = "keyfall_types::since_v6")]
    pub excepts_forgotten_disks: bool,
    /// Whether `copy_on_write` stands for any file system that is not known to overwrite in place.
    #[serde(default, with = "keyfall_types::since_v7")]
    pub doubts_other_file_systems: bool,
}

impl State {
    pub fn last_destruction(&self, id: TenantId) -> Option<&Destroyed> {
        Some(&self.destructions[self.tenants[&id].destructions.last()?])
    }

    fn complete_proof(&self, tenant: TenantId) -> Option<Proof> {
        match self.jobs.get(&tenant)?.stage {
            Stage::Proven(proof) if self.is_safe(Without::RevokedKeys(tenant)) => Some(proof),
            _ => None,
        }
    }

    pub(super) fn order_destruction(
        &mut self,
        order: &Order,
        id: TenantId,
        chosen: &[KeyVersion],
        when: Destruction,
    ) -> ControlResult<()> {
        let versions = self.revoked_among(id, chosen)?;
        if versions.is_empty() {
            return match when {
                Destruction::Cancel => invalid("those versions are destroyed already, for good"),
                _ => Ok(()),
            };
        }
        let refused = when == Destruction::Now && self.complete_proof(id).is_none();
        let steady_not_before = match when {
            Destruction::Now if self.format() >= FormatVersion::V4 => Some(Timestamp(0)),
            Destruction::After(Wait { from, until }) => {
                Some(self.steady_now().plus(until.since(from)))
            }
            _ => None,
        };
        for version in versions {
            let about = About::Key(id, version);
            let not_before = match when {
                Destruction::Now if refused => {
                    self.audit(&order.actor, "destroy-refused", about, "the proof is incomplete");
                    continue;
                }
                Destruction::Now => Some(self.now),
                Destruction::At(time) | Destruction::After(Wait { until: time, .. }) => {
                    // `key destroy --wait` names no date.
                    let is_on_proof = time == Timestamp(0) && self.format() >= FormatVersion::V7;
                    let detail =
                        if is_on_proof { "destroy on proof".into() } else { time.to_string() };
                    self.audit(&order.actor, "schedule-destroy", about, detail);
                    Some(time)
                }
                Destruction::Cancel => {
                    self.audit(&order.actor, "cancel-destroy", about, "");
                    None
                }
            };
            let destroy = not_before.map(|not_before| DestroyOrder {
                ordered: self.act(order),
                not_before,
                steady_not_before,
            });
            let record = &mut self.record_mut(id).versions[&version];
            (record.destroy, record.is_left_to_responders) = (destroy, false);
            if let Some(recall) = &mut self.recall {
                recall.undecided.remove(&(id, version));
            }
        }
        if refused {
            return Err(ControlError::Blocked(Vec::new()));
        }
        self.advance_jobs([id]);
        Ok(())
    }

    /// Those of `chosen`, or of all, that are revoked. None if they are destroyed already.
    fn revoked_among(&self, id: TenantId, chosen: &[KeyVersion]) -> ControlResult<Vec<KeyVersion>> {
        let tenant = self.check_tenant(id)?;
        self.check_versions(id, chosen)?;
        if let Some(version) = chosen.iter().find(|version| !tenant.is_fenced(**version)) {
            return invalid(format!(
                "version {version} is not revoked; run `keyfall key revoke` first"
            ));
        }
        let mut states =
            self.tenants[&id].versions.keys().map(|version| tenant.key_state(*version));
        if states.all(|state| state < Some(KeyState::Revoked)) {
            return invalid("no version is revoked; run `keyfall key revoke` first");
        }
        let is_chosen = |version: &KeyVersion| chosen.is_empty() || chosen.contains(version);
        Ok(tenant.revoked_versions().filter(is_chosen).collect())
    }

    pub(super) fn destroy_on_proof(&mut self, order: &Order, id: TenantId) {
        for version in self.view.tenants[&id].revoked_versions().collect::<Vec<_>>() {
            if self.may_destroy(order, id, version) {
                self.destroy_version_on_proof(order, "reprotect", id, version);
            }
        }
    }

    /// Leaves alone a destruction that is scheduled already.
    pub(super) fn destroy_version_on_proof(
        &mut self,
        order: &Order,
        action: &str,
        id: TenantId,
        version: KeyVersion,
    ) {
        if self.tenants[&id].versions[&version].destroy.is_none() {
            self.audit(&order.actor, action, About::Key(id, version), "destroy on proof");
            let destroy = DestroyOrder::on_proof(self.act(order));
            self.record_mut(id).versions[&version].destroy = Some(destroy);
        }
    }

    /// The revoked versions that are to be destroyed by `now`, if the steady clock agrees.
    pub fn due_versions(&self, id: TenantId, now: Timestamp) -> Vec<KeyVersion> {
        let order = |version: &KeyVersion| self.tenants[&id].versions[version].destroy.as_ref();
        let is_due = |version: &KeyVersion| {
            order(version)
                .is_some_and(|order| order.not_before <= now && self.steady_wait(order).is_zero())
        };
        self.view.tenants[&id].revoked_versions().filter(is_due).collect()
    }

    /// When the order comes due, as far as the two clocks can tell.
    pub fn earliest_destruction(&self, order: &DestroyOrder) -> Timestamp {
        // The clocks never agree exactly, and the date that was ordered is the one to show.
        const NOTEWORTHY: Duration = Duration::from_mins(1);
        let date = order.not_before.max(order.ordered.time);
        let left = self.steady_wait(order);
        let is_later = !left.is_zero() && self.now.plus(left).since(date) > NOTEWORTHY;
        if is_later { self.now.plus(left) } else { date }
    }

    /// As the format rises to 4. The steady clock lags by all downtime, which must not put them off.
    pub(super) fn time_open_destructions(&mut self) {
        let (now, steady) = (self.now, self.steady_now());
        for id in self.jobs.keys().copied().collect::<Vec<_>>() {
            for version in self.view.tenants[&id].revoked_versions().collect::<Vec<_>>() {
                // A cluster of format 1 has no reading yet, and takes its first from the wall.
                if let Some(order) = &mut self.record_mut(id).versions[&version].destroy
                    && steady > Timestamp(0)
                {
                    order.steady_not_before = Some(steady.plus(order.not_before.since(now)));
                }
            }
        }
    }

    fn steady_wait(&self, order: &DestroyOrder) -> Duration {
        let Some(least_time) = self.least_time() else { return Duration::ZERO };
        match order.steady_not_before {
            Some(due) => due.since(self.steady_now()),
            None => order.not_before.since(least_time),
        }
    }

    /// The only place where a key version is destroyed.
    pub(super) fn destroy_due_versions(&mut self, id: TenantId) {
        let versions = self.due_versions(id, self.now);
        if versions.is_empty() {
            return;
        }
        let Some(proof) = self.complete_proof(id) else { return };
        self.excused_members(id).into_keys().for_each(|disk| self.bar_excused_disk(disk));
        for (job, versions) in self.split_by_job(id, versions) {
            let serial = self.keep_facts(id, job, &versions, proof);
            for version in versions {
                let now = self.now;
                let record = &mut self.record_mut(id).versions[&version];
                record.destroyed_at = Some(now);
                let actor = record.destroy.clone().unwrap_or_default().ordered.actor;
                let detail = format!("certificate {serial}");
                self.audit(&actor, "destroy", About::Key(id, version), detail);
                self.tenant_mut(id).live_keys.remove(&version);
            }
            self.publish_destructions(id, &[serial]);
        }
        if self.view.tenants[&id].revoked_versions().next().is_none() {
            self.tenant_mut(id).job = None;
            self.jobs.remove(&id);
        }
    }

    fn keep_facts(
        &mut self,
        id: TenantId,
        number: JobId,
        versions: &[KeyVersion],
        mut proof: Proof,
    ) -> u64 {
        let since = self.tenants[&id].versions[&versions[0]].made_no_earlier();
        let backups = self.note_destruction_in_backups(since);
        let job = &self.jobs[&id];
        let mut list = job.list.clone();
        // After a restore, one sweep may do the work of several jobs. It counts for only one.
        let was_recalled = self.tenants[&id].versions[&versions[0]].job.is_some();
        if list.take_if(|list| was_recalled && list.exposure.job != number).is_some() {
            (proof.counts.exposed_versions, proof.counts.exposed_digest) = Default::default();
        }
        let made = Some(since);
        let evicted = self.nodes.iter().filter(|(node, record)| {
            record.unerased_since >= made && !job.reports.contains_key(*node)
        });
        let disks_replaced = self.nodes.iter().filter(|(_, record)| record.disk_replaced >= made);
        let swapped =
            self.nodes.iter().filter(|(_, record)| record.former_disks.any_unerased_since(since));
        let (reports, summed) = self.reports_to_keep(job);
        let facts = Destroyed {
            tenant: id,
            job: number,
            versions: versions.to_vec(),
            active: self.view.tenants[&id].shown_active(),
            started_at: job.started_at,
            fenced_at: job.fenced_at,
            swept_at: job.swept_at,
            proof,
            destroyed_at: self.now,
            revision: self.next_revision(),
            reports,
            summed,
            excused: self.excused_members(id),
            evicted: evicted.map(|(node, _)| *node).collect(),
            disks_replaced: disks_replaced.map(|(node, _)| *node).collect(),
            issued: None,
            list,
            held_back: job.held_back
                || self.format() >= FormatVersion::V2
                    && job
                        .reports
                        .keys()
                        .any(|node| self.nodes[node].interrupted_at >= job.started_at),
            backups,
            written_off: self.view.tenants[&id].written_off.clone(),
            former_disks: swapped.map(|(node, _)| *node).collect(),
        };
        self.last_serial += 1;
        let serial = self.last_serial;
        self.destructions.insert(serial, Arc::new(facts));
        self.uncertified.insert(serial);
        self.record_mut(id).destructions.push(serial);
        self.make_room_for(serial);
        serial
    }

    /// Whether every key node that is up has erased the keys.
    pub fn is_erased_where_up(&self, facts: &Destroyed) -> bool {
        let mut up = self.view.key_nodes().filter(|(_, node)| node.up).peekable();
        up.peek().is_some()
            && up.all(|(id, _)| self.nodes[&id].keys.has_erased(facts.tenant, facts.revision))
    }

    pub(super) fn certify(&mut self, serials: &[u64], heads: Vec<ChainHead>) {
        if !self.may_issue_certificates() {
            return;
        }
        for head in &heads {
            if self.certified_heads.get(&head.chain).is_none_or(|old| old.entries < head.entries) {
                self.certified_heads.insert(head.chain.clone(), head.clone());
            }
        }
        let mut serials = serials.to_vec();
        serials.retain(|serial| self.uncertified.remove(serial).is_some());
        serials.iter().for_each(|serial| self.announce_certificate(*serial));
        let mut heads = Arc::new(heads);
        let shared =
            serials.first().copied().filter(|_| self.format() >= keyfall_types::FormatVersion::V2);
        if let Some(first) = shared {
            let issued = self.destructions.values().filter_map(|facts| facts.issued.as_ref());
            let in_use: imbl::OrdSet<u64> =
                issued.filter_map(|issued| issued.shared_heads).collect();
            let kept =
                self.issued_heads.clone().into_iter().filter(|(key, _)| in_use.contains(key));
            self.issued_heads = kept.chain([(first, std::mem::take(&mut heads))]).collect();
        }
        serials.iter().for_each(|serial| self.issue(*serial, heads.clone(), shared));
        self.await_key_nodes(serials);
    }

    pub fn heads_of<'a>(&'a self, issued: &'a Issued) -> &'a [ChainHead] {
        issued.shared_heads.map_or(&issued.heads, |key| &self.issued_heads[&key])
    }

    /// A key node erases only after the destruction, and may be evicted or lose its disk first.
    fn issue(&mut self, serial: u64, heads: Arc<Vec<ChainHead>>, shared_heads: Option<u64>) {
        let excepts_older_key_folders =
            self.format() >= FormatVersion::V5 && self.may_have_run_old_formats();
        let facts = Arc::make_mut(&mut self.destructions[&serial]);
        let (mut erased_on, mut unconfirmed) = (Vec::new(), Vec::new());
        let is_key_node = |id: &NodeId| self.view.nodes[id].kind != NodeKind::Storage;
        for (id, record) in self.nodes.iter().filter(|(id, _)| is_key_node(id)) {
            let had_left = record.unerased_since.is_some_and(|since| since < facts.revision);
            if had_left || facts.evicted.contains(id) {
                continue;
            }
            let has_erased = record.keys.has_erased(facts.tenant, facts.revision);
            if has_erased { &mut erased_on } else { &mut unconfirmed }.push(*id);
            if record.disk_replaced >= Some(facts.revision) && !facts.disks_replaced.contains(id) {
                facts.disks_replaced.push(*id);
            }
            if record.former_disks.any_since(facts.revision) && !facts.former_disks.contains(id) {
                facts.former_disks.push(*id);
            }
        }
        if self.view.format >= FormatVersion::V5 {
            // A disk that control lost sight of in a restore is as outstanding as any other.
            facts.former_disks.append(&mut facts.disks_replaced);
            facts.former_disks.sort_unstable();
            facts.former_disks.dedup();
            // A survey that began before the upgrade left no time, and its end is the next one known.
            facts.swept_at.get_or_insert(facts.proof.verified_at);
        }
        let made = self.tenants[&facts.tenant].versions.get(&facts.versions[0]);
        let made = made.map(|it| it.made_no_earlier()).unwrap_or_default();
        let mut copy_on_write = Vec::from_iter(self.addenda.unable_to_erase(made));
        copy_on_write.retain(|id| self.nodes[id].unerased_since.is_none_or(|left| left >= made));
        erased_on.retain(|id| !copy_on_write.contains(id));
        let with_sealing = self.view.format >= FormatVersion::V3;
        facts.issued = Some(Issued {
            time: self.now,
            erased_on,
            unconfirmed,
            copy_on_write,
            excepts_forgotten_disks: self.view.restoration.forgot_disks_at >= Some(made),
            heads,
            shared_heads,
            with_sealing,
            excepts_older_files: self.view.format >= FormatVersion::V4,
            excepts_older_key_folders,
            excepts_clones: self.view.format >= FormatVersion::V5,
            doubts_other_file_systems: self.view.format >= FormatVersion::V7,
        });
    }
}
