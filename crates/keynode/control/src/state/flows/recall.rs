//! Reading what the disks remember, after a restore or a loss of the end of the log (rule 14).

use keyfall_disk::Format;
use keyfall_member::Memory;
use keyfall_proto::control::{ControlError, ControlResult};
use keyfall_proto::lease::{DiskMark, Register};
use keyfall_proto::operator::{Administer, Administration, NodeChange, quoted};
use keyfall_proto::settings::Founder;
use keyfall_proto::view::{ClusterView, NodeKind};
use keyfall_raft::is_gap_in_terms;
use keyfall_types::{FormatVersion, NodeId, Revision, Start, Timestamp};

use crate::state::audit::About;
use crate::state::context::cx;
use crate::state::{
    CLUSTER_ACTOR, Command, Era, MemoryPiece, Reason, State, access, check_name, invalid,
};

impl State {
    /// `None` until the cluster is founded.
    pub fn era(&self) -> Option<Era> {
        self.cluster.map(|_| self.recovery.present_era())
    }

    pub fn check_current(&self) -> ControlResult<()> {
        if self.view.awaits_disks() {
            Err(ControlError::Blocked(self.recovery.awaited_disks(&self.view, &self.members)))
        } else {
            Ok(())
        }
    }

    /// `backup` is the revision that was restored, and `era` is of the control that made it.
    pub(super) fn begin_recall(&mut self, backup: Revision, era: Start) {
        self.recovery.await_disks(&mut self.view, backup, era, self.evidence.last_serial());
        self.suspend_destructions();
        self.keys.note_jobs_of_revoked_versions(&self.view, &self.jobs);
        self.count_answers();
    }

    /// Control refuses such a disk's node as it registers, and must not read its memory before
    /// that.
    pub fn is_of_another_cluster(&self, disk: Option<DiskMark>) -> bool {
        disk.is_some_and(|mark| Some(mark.cluster) != self.cluster)
    }

    /// Whether control must read this disk before the node starts, and if so above which revision.
    pub fn wants_memory(&self, node: NodeId, request: &Register) -> Option<Revision> {
        self.recovery
            .wants_memory_of(&self.view, &self.members, node, request)
            .filter(|_| !self.is_of_another_cluster(request.disk))
    }

    pub(in crate::state) fn recall_from(&mut self, part: MemoryPiece) -> ControlResult<()> {
        let MemoryPiece { node: founder, nonce, disk, piece } = part;
        let node = founder.id;
        let Some(bytes) = self.recovery.assemble(piece).filter(|_| self.recovery.has_recall())
        else {
            return Ok(());
        };
        // Another leader's pieces came in between, so the node is asked again.
        let memory = Memory::decode(&bytes).map_err(|_| ControlError::NotLeader(None))?;
        let has_copies = memory.traces.values().any(|traces| !traces.used.is_empty());
        if self.recovery.is_believed(&self.view, &self.members, node) {
            self.recovery.keep_unverified_of(&mut self.view, &memory);
            self.take_memory(node, memory);
        }
        if disk.is_some() {
            self.list_for_confirmation(founder);
        }
        let is_first = self.recovery.note_answer(node, nonce, disk);
        if is_first && has_copies && self.view.is_evicted(node) {
            // The node may have been a member since the backup, so its copies need a new survey
            // before it erases them.
            let reason = self.members.note_unknown_copies(node);
            self.begin_departure(CLUSTER_ACTOR, node, reason);
        }
        self.count_answers();
        Ok(())
    }

    pub(super) fn is_news(&self, view: &ClusterView) -> bool {
        self.recovery.is_newest(view.revision)
            || self.recovery.adds_to_newest_view(&self.view, &self.members, view)
    }

    fn take_memory(&mut self, node: NodeId, Memory { view, keys, traces, past_keys }: Memory) {
        let lost = view.filter(|view| self.is_news(view));
        let view = lost.clone().filter(|view| self.recovery.is_newest(view.revision));
        let nodes = view.iter().map(|view| &view.nodes).chain([&self.view.nodes]);
        let name = nodes.filter_map(|nodes| nodes.get(&node)).map(|node| node.name.clone()).next();
        let source = format!("as {} remembers", name.unwrap_or_else(|| format!("node {node}")));
        let (before, access) = (self.keys.tenants().clone(), self.access.clone());
        self.recall_keys(keys, view.as_ref(), &source);
        if let Some(view) = &view {
            self.recovery.note_newest_view(view.revision);
            self.take_later_view(view, &source);
        }
        if let Some(view) = &lost {
            self.merge_lost_view(view, &source);
            self.members.take_former_disks(cx!(self), view);
        }
        self.recall_traces(traces, &source);
        self.keys.recall_history(
            &mut self.view,
            &self.backups,
            &before,
            self.access.tenants_changed_since(&access),
            view.as_ref(),
        );
        view.iter().for_each(|view| {
            self.keys.recall_routine_jobs(cx!(self), &self.jobs, &self.backups, view)
        });
        self.keys.recall_destroyed_versions(
            &mut self.view,
            &self.backups,
            &before,
            view.as_ref(),
            &past_keys,
        );
    }

    /// Ends each wait that has no more reason.
    fn count_answers(&mut self) {
        let Some(tally) = self.recovery.tally_answers(&mut self.view) else { return };
        if let Some(newest) = tally.newest {
            self.jump_past(newest);
        }
        let restorer = self.view.restoration.restorer.clone();
        self.recovery.end_waits(&mut self.view, &mut self.clock, &self.members, tally);
        if restorer.is_some()
            && !self.view.awaits_disks()
            && self.recovery.has_given_up_a_disk(&self.view)
            && self.format() >= FormatVersion::V8
        {
            let members = self.view.key_nodes().map(|(id, _)| id);
            let unstarted =
                members.filter(|id| !self.recovery.has_started_since_backup(&self.view, *id));
            self.view.restoration.unconfirmed_key_nodes = unstarted.collect();
            let later = self.view.restoration.later_admins.clone();
            let later = later.into_iter().map(|(name, token)| (name, Some(token)));
            for (name, token) in self.view.admins.clone().into_iter().chain(later) {
                if token.is_some() && token != restorer {
                    let why = "since a disk that was given up may know of its removal";
                    access::withdraw_admin(cx!(self), &name, why);
                }
            }
        }
    }

    /// Refuses what has to wait, and notes what an order decides. True if nothing is left to do.
    pub(in crate::state) fn screen_after_restore(
        &mut self,
        command: &Command,
    ) -> ControlResult<bool> {
        if !self.recovery.has_recall() {
            return Ok(false);
        }
        let is_key_node =
            |id| self.view.nodes.get(id).is_some_and(|node| node.kind != NodeKind::Storage);
        match command {
            Command::ChangeNode { order, node, change } if is_key_node(node) => {
                self.change_node(order, *node, *change)?;
                self.count_answers();
                return Ok(true);
            }
            Command::ChangeNode { order, node, change: NodeChange::Resume } => {
                let disks = self.view.members_meant_by(*node);
                // The operator means that the disk is gone, and not that the node is welcome. Another
                // disk may have shown its eviction since `status` gave that advice.
                let only_gives_up = disks.iter().any(|id| {
                    (self.view.awaits_disks() || self.recovery.awaits_disk_of(*id))
                        && (self.members[id].stays_out || self.view.is_with_thief(*id))
                });
                let may_be_meant_so = |id: &&NodeId| {
                    self.view.is_with_thief(**id)
                        && !self.recovery.has_started_since_restore(&self.view, **id)
                };
                if let Some(id) = disks.iter().find(may_be_meant_so)
                    && !only_gives_up
                    && self.format() >= FormatVersion::V8
                {
                    let name = quoted(self.view.nodes[id].node_name());
                    return invalid(format!(
                        "control does not wait for {name}, which is reported as stolen. If no thief \
                         has it, run `keyfall node resume {name} --not-stolen`"
                    ));
                }
                self.give_up_on(&order.actor, &disks);
                return Ok(only_gives_up && self.format() >= FormatVersion::V8);
            }
            Command::Administer(Administer {
                change: Administration::AdoptAdmin { .. } | Administration::SkipRecovery(_),
                ..
            }) => {}
            Command::Administer(Administer { order, change: Administration::Abandon(it) })
                if it.nodes.iter().all(is_key_node) || !self.recovery.is_gathering() =>
            {
                self.abandon(&order.actor, it)?;
                self.give_up_on(&order.actor, &it.nodes);
                return Ok(true);
            }
            Command::Administer(Administer {
                order,
                change: Administration::GiveUpDisks { nodes, .. },
            }) if !self.recovery.is_gathering() => {
                self.give_up_on(&order.actor, &Vec::from_iter(nodes.iter().copied()));
            }
            Command::Plan(_) if self.view.awaits_disks() => return Ok(true),
            _ if self.recovery.serves_confirmation(command) => {}
            _ if self.view.awaits_disks() && command.order().is_some() => self.check_current()?,
            _ => {}
        }
        Ok(false)
    }

    fn give_up_on(&mut self, actor: &str, nodes: &[NodeId]) {
        self.recovery.stop_awaiting(cx!(self), actor, nodes);
        self.count_answers();
    }

    /// Moves the steady clock on to a storage disk's last reading, since a backup's clock is as old
    /// as the backup. Only readings of the latest era count: that era may have missed time, and
    /// then set periods on its own clock.
    pub fn resume_clock(&mut self, era: Start, recalled: Timestamp) {
        if let Some(missed) = self.recovery.follow_era(&self.view, &mut self.clock, era, recalled) {
            self.clock.skip_time(missed);
            self.members.postpone_outages(missed);
        }
        self.recovery.note_reading(&mut self.view, &mut self.clock, era, recalled);
        self.clock.note_least_time(recalled);
    }

    /// Whether the first command of `term` may follow a loss.
    pub fn may_lose_end_before(&self, term: u64) -> bool {
        self.format() >= FormatVersion::V5
            && self.cluster.is_some()
            && is_gap_in_terms(self.recovery.term(), term)
    }

    /// Call this before each command.
    pub fn enter_term(&mut self, term: u64, time: Timestamp) {
        if self.may_lose_end_before(term) {
            self.recovery.skip_revisions(&mut self.view, term, time);
            // No fence holds on the word of a node that has a skipped revision.
            self.fence_revision = self.view.revision;
        }
    }

    /// The revision by which this disk and its view prove a loss, if they do.
    pub fn loss_shown_by(&self, disk: DiskMark, view: &ClusterView) -> Option<Revision> {
        if self.is_of_another_cluster(Some(disk)) {
            return None;
        }
        self.recovery.revision_proving_loss(&self.view, disk, view)
    }

    /// Begins to read the disks, if a node has shown a revision that only a lost part of the log
    /// can have made.
    pub(in crate::state) fn recall_if_forgotten(&mut self, revision: Revision) {
        let Some(loss) = self.recovery.notice_loss(cx!(self), &self.members, revision) else {
            return;
        };
        self.jump_past(revision);
        for id in self.members.keys().copied().collect::<Vec<_>>() {
            if self.view.nodes[&id].kind != NodeKind::KeyVoter {
                self.members.close_for_recall(id);
                self.jobs.void_disk_reports(id);
            }
        }
        self.begin_recall(loss.last_revision(), loss.era());
        self.recovery.recall_loss(&mut self.view, &mut self.clock, loss);
    }

    pub(super) fn confirm(&mut self) {
        if self.recovery.note_confirmation(&mut self.view) {
            self.count_answers();
        }
    }

    /// A storage node that joined after the backup is listed, so that the operator confirms it too.
    fn list_for_confirmation(&mut self, node: Founder) {
        if self.view.restoration.confirmer.is_some()
            && !self.members.contains_key(&node.id)
            && check_name("node", &node.name).is_ok()
            && self.view.node_named(&node.name).is_err()
        {
            self.audit(CLUSTER_ACTOR, "node-join", About::Cluster, &node.name);
            self.add_node(node);
        }
    }

    /// Evicts a node that missed the confirmation. It gets no key, but hands over the copies that
    /// it has. `node resume` keeps it.
    pub(super) fn bar_unconfirmed(&mut self, id: NodeId) {
        let detail = format!("{}, which the restore lacked", self.view.nodes[&id].name);
        self.audit(CLUSTER_ACTOR, "evict", About::Cluster, detail);
        self.members.keep_out(cx!(self), id);
        self.begin_departure(CLUSTER_ACTOR, id, Reason::Evict);
    }
}
