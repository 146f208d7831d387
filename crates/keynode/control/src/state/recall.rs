//! What a restored control does before it takes its state for the present (rule 14).
//!
//! Every backup is a little old. Any one storage node may be the only one that stored a later order, so
//! control reads what each remembers, and the newest wins.
//!
//! | Until | Control |
//! |---|---|
//! | Every member has answered | Lets only voters start, and takes nodes and groups from the newest view |
//! | A disk has had a view, or an operator [has confirmed](unconfirmed) | Starts no storage node, if the backup is from before format 4 |
//! | Each has done so from its own disk, and evicted voters are out again | Takes no order, moves nothing, and has gateways refuse clients |
//! | For good | Takes revocations from any disk that turns up |
//!
//! An operator may give a node's disk up, which stands in for its answer.

mod clock;
mod former_disks;
mod jobs;
mod lost_ends;
mod lost_views;
mod unconfirmed;
mod unverified_keys;

use std::time::Duration;

use imbl::{OrdMap, OrdSet};
use keyfall_disk::Format;
use keyfall_member::Memory;
use keyfall_proto::control::{ControlError, ControlResult};
use keyfall_proto::keys::CREDENTIAL_KEY;
use keyfall_proto::lease::{DiskMark, Register};
use keyfall_proto::operator::{Administer, Administration, Blocker, NodeChange, quoted};
use keyfall_proto::settings::Founder;
use keyfall_proto::view::{ClusterView, NodeKind};
use keyfall_types::{Incarnation, KeyVersion, NodeId, Revision, Start, TenantId, Timestamp};
use serde::{Deserialize, Serialize};

pub(super) use self::lost_ends::LostEnd;
use super::{About, BackupPiece, CLUSTER_ACTOR, Command, Reason, State};

/// That of an empty directory.
const NO_DISK: Incarnation = Incarnation(0);

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Recall {
    /// Tells this control from every other of the cluster.
    id: u64,
    is_gathering: bool,
    /// Of the backup. What a disk adds was made after it.
    pub(super) backup: Revision,
    /// Of the backup, or of the newest view that a disk has had.
    pub(super) newest: Revision,
    /// The nonce of the start that each node last answered in, and the disk that it had.
    answers: OrdMap<NodeId, (u64, Incarnation)>,
    given_up: OrdSet<NodeId>,
    /// The nodes that have not answered from this disk, or a later one.
    awaited: OrdMap<NodeId, Incarnation>,
    /// The revoked versions whose destruction may have been ordered, and may have been cancelled.
    pub(super) undecided: OrdSet<(TenantId, KeyVersion)>,
    /// The credential key had been replaced up to this version.
    pub(super) credential_version: KeyVersion,
    /// As of the end of the wait. No earlier view can have withdrawn later ones.
    pub(super) access_keys: OrdSet<String>,
    pub(super) admins: OrdMap<String, Option<String>>,
    /// The backup has them from entries that may never have been committed, so another key may have
    /// had that number. The first disk that knows the number decides.
    pub(super) unverified_keys: OrdSet<(TenantId, KeyVersion)>,
    awaits_confirmation: bool,
    was_confirmed: bool,
    /// The era whose steady clock this control carries on.
    pub(super) clock_era: Start,
    /// The last era from before format 4. Disks that registered in it have not noted that.
    pub(super) unmarked_era: Start,
    /// By how much restores have put the steady clock back, as a later era's was behind.
    pub(super) clock_setback: Duration,
    /// The last certificate before a restore that may have left later nodes unknown.
    unlisted_nodes_after: Option<u64>,
    /// By earlier era, the lowest reading of the steady clock that a disk has had.
    #[serde(default, with = "keyfall_types::since_v5")]
    lowest_readings: OrdMap<Start, Timestamp>,
    /// The uptime until which a node may have a lease from before the clock was set back.
    #[serde(default, with = "keyfall_types::since_v5")]
    old_clock_until: Duration,
    /// The gaps in control's log that came before this recall, oldest first. None after a restore.
    #[serde(default, with = "keyfall_types::since_v5")]
    lost_ends: Vec<LostEnd>,
    /// The latest that a disk has had. It may have noted that era, and stored no view of it.
    #[serde(default, with = "keyfall_types::since_v5")]
    latest_era: Start,
    /// Advice on each lost order that control has not taken back.
    #[serde(default, with = "keyfall_types::since_v5")]
    lost_orders: OrdMap<lost_views::Subject, String>,
}

/// Part of an encoded [`Memory`], from the process that registers with this nonce and this disk.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct MemoryPiece {
    pub node: Founder,
    pub nonce: u64,
    pub disk: Option<DiskMark>,
    pub piece: BackupPiece,
}

/// Which control of a cluster a state belongs to.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Era {
    id: u64,
    least_start: Start,
}

impl Era {
    pub fn is_before(self, other: Self) -> bool {
        self.id != other.id && self.least_start < other.least_start
    }
}

impl State {
    /// `None` until the cluster is founded.
    pub fn era(&self) -> Option<Era> {
        let id = self.recall.as_ref().map_or(self.least_start.0, |recall| recall.id);
        self.cluster.map(|_| Era { id, least_start: self.least_start })
    }

    pub fn awaits_disks(&self) -> bool {
        self.view.restoration.awaits_disks
    }

    pub fn check_current(&self) -> ControlResult<()> {
        if self.awaits_disks() { Err(ControlError::Blocked(self.awaited_disks())) } else { Ok(()) }
    }

    pub fn is_gathering(&self) -> bool {
        self.recall.as_ref().is_some_and(|recall| recall.is_gathering)
    }

    /// For a backup from a log whose end may never have been committed. The control that went on may
    /// have used those revisions for other orders, so a disk's view of such a revision counts as later.
    pub fn distrust_changes_since(&mut self, committed: &ClusterView) {
        if committed.revision >= self.view.revision || self.is_gathering() {
            return;
        }
        let id = self.least_start.0;
        let recall = self.recall.get_or_insert_with(|| Recall { id, ..Recall::default() });
        recall.backup = committed.revision;
        (recall.is_gathering, recall.newest) = (true, committed.revision.max(recall.newest));
        for (id, tenant) in &self.view.tenants {
            let first = committed.tenants.get(id).map_or(KeyVersion::FIRST, |it| it.active.next());
            let later = tenant.live_keys.range(first..).map(|(version, _)| (*id, *version));
            recall.unverified_keys.extend(later);
        }
        if committed.credential_key != self.view.credential_key {
            recall.unverified_keys.insert(CREDENTIAL_KEY);
        }
    }

    pub(super) fn is_key_unverified(&self, name: (TenantId, KeyVersion)) -> bool {
        self.recall.as_ref().is_some_and(|recall| recall.unverified_keys.contains(&name))
            || self.view.restoration.unverified_keys.contains(&name)
    }

    /// `backup` is the revision that was restored, and `era` is of the control that made it.
    pub(super) fn begin_recall(&mut self, backup: Revision, era: Start) {
        let earlier = self.recall.take().unwrap_or_default();
        // Every disk is read now.
        self.lost_ends.clear();
        let is_first = !self.awaits_disks() && earlier.answers.is_empty();
        self.recall = Some(Recall {
            id: self.least_start.0,
            is_gathering: true,
            backup: if earlier.is_gathering { earlier.backup } else { backup },
            // A backup that was made while control gathered is no newer than what it had by then.
            newest: if earlier.is_gathering { earlier.newest } else { backup },
            undecided: earlier.undecided,
            credential_version: earlier.credential_version,
            unverified_keys: earlier.unverified_keys,
            clock_era: if self.awaits_disks() { earlier.clock_era } else { era },
            unmarked_era: if is_first { era } else { earlier.unmarked_era },
            clock_setback: earlier.clock_setback,
            unlisted_nodes_after: (earlier.unlisted_nodes_after).or(self
                .view
                .restoration
                .confirmer
                .as_ref()
                .map(|_| self.last_serial)),
            ..Recall::default()
        });
        (self.view.restoration.awaits_disks, self.view.restoration.recalled_by) = (true, None);
        self.suspend_destructions();
        self.note_jobs_of_revoked_versions();
        self.count_answers();
    }

    pub(super) fn recall_mut(&mut self) -> &mut Recall {
        self.recall.as_mut().expect("control was restored")
    }

    /// Such a disk's node is refused as it registers, but its memory is read before that.
    pub fn is_of_another_cluster(&self, disk: Option<DiskMark>) -> bool {
        disk.is_some_and(|mark| Some(mark.cluster) != self.cluster)
    }

    /// Whether control must read this disk before the node starts, and if so above which revision.
    pub fn wants_memory(&self, node: NodeId, request: &Register) -> Option<Revision> {
        let recall = self.recall.as_ref().filter(|_| request.kind == NodeKind::Storage)?;
        let has_answered = recall.answers.get(&node).is_some_and(|it| it.0 == request.nonce);
        let is_wanted = match request.disk {
            disk if self.is_of_another_cluster(disk) => false,
            // Only the first disk with the newest view is read, and its evictions of key nodes need a voter.
            _ if recall.is_gathering && !self.has_a_started_voter() => false,
            // The next view may show that it is a member again.
            _ if recall.is_gathering => self.is_believed(node),
            Some(mark) => mark.era != self.least_start,
            None => recall.awaited.contains_key(&node),
        };
        (is_wanted && !has_answered)
            .then(|| self.first_lost_end().into_iter().fold(recall.newest, Revision::min))
    }

    pub(super) fn has_started_since_restore(&self, node: NodeId) -> bool {
        self.view.nodes[&node].start > self.least_start
    }

    pub(super) fn has_a_started_voter(&self) -> bool {
        self.recalls_lost_end()
            || self.view.key_voters().any(|id| self.has_started_since_restore(id))
    }

    /// The voters that were evicted after the backup, and had started before control learned of that.
    pub fn returned_voters(&self) -> impl Iterator<Item = NodeId> + '_ {
        self.view.key_voters().filter(|id| self.awaits_disks() && self.nodes[id].stays_out)
    }

    /// A node that an operator sent away has no say, unless no other is left to ask.
    fn is_believed(&self, node: NodeId) -> bool {
        let is_last_resort = |recall: &Recall| recall.is_gathering && recall.awaited.is_empty();
        !(self.view.is_denied_keys(node) && self.nodes[&node].stays_out)
            || self.recall.as_ref().is_some_and(is_last_resort)
    }

    /// Only voters start under a view that may be outdated.
    pub(super) fn lets_start(&self, kind: NodeKind) -> bool {
        // The operator must see a learner to confirm it. No key has been made that it never had.
        let is_to_be_listed = kind == NodeKind::KeyLearner && self.awaits_confirmation();
        kind == NodeKind::KeyVoter || !self.is_gathering() || is_to_be_listed
    }

    /// No node starts under an earlier control than its disk has seen.
    pub fn check_era(&self, request: &Register) -> ControlResult<()> {
        if !self.lets_start(request.kind) {
            let why = "it was restored, and waits for other storage nodes or an operator; see \
                       `keyfall status`";
            return Err(ControlError::Unavailable(why.into()));
        }
        match request.disk {
            Some(mark) if mark.era > self.least_start => Err(ControlError::NotLeader(None)),
            Some(mark) if request.kind == NodeKind::Storage => self.check_clock(mark.era),
            _ => Ok(()),
        }
    }

    pub(super) fn recall_from(&mut self, part: MemoryPiece) -> ControlResult<()> {
        let MemoryPiece { node: founder, nonce, disk, piece } = part;
        let node = founder.id;
        let Some(bytes) = self.assemble(piece).filter(|_| self.recall.is_some()) else {
            return Ok(());
        };
        // Another leader's pieces came in between, so the node is asked again.
        let memory = Memory::decode(&bytes).map_err(|_| ControlError::NotLeader(None))?;
        let has_copies = memory.traces.values().any(|traces| !traces.used.is_empty());
        if self.is_believed(node) {
            self.keep_unverified_of(&memory);
            self.take_memory(node, memory);
        }
        if disk.is_some() {
            self.list_for_confirmation(founder);
        }
        let incarnation = disk.map_or(NO_DISK, |mark| mark.incarnation);
        let recall = self.recall_mut();
        if let Some(mark) =
            disk.filter(|it| !recall.lost_ends.is_empty() && it.era.0 < lost_ends::HIGHEST_BELIEVED)
        {
            recall.latest_era = recall.latest_era.max(mark.era);
        }
        let is_first = recall.answers.insert(node, (nonce, incarnation)).is_none();
        if recall.awaited.get(&node).is_some_and(|awaited| *awaited <= incarnation) {
            recall.awaited.remove(&node);
        }
        if is_first && has_copies && self.view.is_evicted(node) {
            // It may have been a member since, so its copies need a new survey before it erases them.
            let record = &mut self.nodes[&node];
            (record.unerased_since, record.former_groups) = (None, None);
            let reason = if record.stays_out { Reason::Evict } else { Reason::Silent };
            self.begin_departure(CLUSTER_ACTOR, node, reason);
        }
        self.count_answers();
        Ok(())
    }

    /// Whether a disk's view of this revision is later than all that control has read, and not its own.
    fn is_newest(&self, revision: Revision) -> bool {
        let is_our_own = !self.is_gathering() && revision.0 > self.least_start.0
            || self.first_lost_end().is_some_and(|last| revision > last)
                && self.baseline_of(revision).is_none();
        !is_our_own && self.recall.iter().all(|recall| revision > recall.newest)
    }

    pub(super) fn is_news(&self, view: &ClusterView) -> bool {
        self.is_newest(view.revision) || self.adds_to_newest_view(view)
    }

    fn take_memory(&mut self, node: NodeId, Memory { view, keys, traces }: Memory) {
        let lost = view.filter(|view| self.is_news(view));
        let view = lost.clone().filter(|view| self.is_newest(view.revision));
        let nodes = view.iter().map(|view| &view.nodes).chain([&self.view.nodes]);
        let name = nodes.filter_map(|nodes| nodes.get(&node)).map(|node| node.name.clone()).next();
        let source = format!("as {} remembers", name.unwrap_or_else(|| format!("node {node}")));
        let before = self.tenants.clone();
        self.recall_keys(keys, view.as_ref(), &source);
        if let Some(view) = &view {
            self.recall_mut().newest = view.revision;
            self.take_later_view(view, &source);
        }
        if let Some(view) = &lost {
            self.merge_lost_view(view, &source);
            self.take_former_disks(view);
        }
        self.recall_traces(traces, &source);
        self.recall_history(&before, view.as_ref());
        view.iter().for_each(|view| self.recall_routine_jobs(view));
        view.iter().for_each(|view| self.recall_destroyed_versions(&before, view));
    }

    /// Ends each wait that has no more reason.
    fn count_answers(&mut self) {
        let Some(mut recall) = self.recall.clone() else { return };
        let (was_gathering, before) = (recall.is_gathering, self.view.revision);
        let is_excused =
            |id: &NodeId| recall.given_up.contains(id) || self.view.condition(*id).barred;
        if recall.is_gathering {
            let members = self.storage_members().filter(|(id, _)| !is_excused(id));
            let disks = members.map(|(id, node)| {
                (id, if node.start == Start(0) { NO_DISK } else { node.incarnation })
            });
            let answer = |id: &NodeId| recall.answers.get(id).map(|(_, disk)| *disk);
            recall.awaited = disks.filter(|(id, disk)| answer(id) < Some(*disk)).collect();
            let all_answered = recall.awaited.keys().all(|id| answer(id).is_some());
            // Empty directories alone may well be disks that are not mounted.
            let has_heard_a_disk = recall.answers.values().any(|(_, disk)| *disk != NO_DISK);
            // Once a node has started, it may write under an unverified key.
            let is_enough = has_heard_a_disk && recall.unverified_keys.is_empty()
                || recall.awaited.is_empty() && !recall.answers.is_empty();
            let is_unconfirmed = self.view.restoration.confirmer.is_some();
            recall.awaits_confirmation = all_answered && is_enough && is_unconfirmed;
            recall.is_gathering = !(all_answered && is_enough) || is_unconfirmed;
            if !recall.is_gathering {
                self.end_verification(&mut recall);
                self.jump_past(recall.newest.max(Revision(recall.latest_era.0)));
            }
        } else {
            recall.awaited = recall.awaited.into_iter().filter(|(id, _)| !is_excused(id)).collect();
        }
        let has_heard_all = !recall.is_gathering && recall.awaited.is_empty();
        if self.awaits_disks() && has_heard_all && self.returned_voters().next().is_none() {
            recall.access_keys = self.view.access_keys.keys().cloned().collect();
            recall.admins = self.view.admins.clone();
            (self.view.restoration.awaits_disks, self.view.restoration.restorer) = (false, None);
        }
        self.recall = Some(recall);
        if was_gathering && !self.is_gathering() {
            self.begin_own_clock();
            self.note_jump_from(before);
        }
    }

    /// Refuses what has to wait, and notes what an order decides. True if nothing is left to do.
    pub(super) fn screen_after_restore(&mut self, command: &Command) -> ControlResult<bool> {
        if self.recall.is_none() {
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
                self.give_up_on(&order.actor, &self.members_meant_by(*node));
            }
            Command::Administer(Administer {
                change: Administration::AdoptAdmin { .. } | Administration::SkipRecovery(_),
                ..
            }) => {}
            Command::Administer(Administer { order, change: Administration::Abandon(it) })
                if it.nodes.iter().all(is_key_node) || !self.is_gathering() =>
            {
                self.abandon(&order.actor, it)?;
                self.give_up_on(&order.actor, &it.nodes);
                return Ok(true);
            }
            Command::Administer(Administer {
                order,
                change: Administration::GiveUpDisks { nodes, .. },
            }) if !self.is_gathering() => {
                self.give_up_on(&order.actor, &Vec::from_iter(nodes.iter().copied()));
            }
            Command::Plan(_) if self.awaits_disks() => return Ok(true),
            _ if self.serves_confirmation(command) => {}
            _ if self.awaits_disks() && command.order().is_some() => self.check_current()?,
            _ => {}
        }
        Ok(false)
    }

    fn give_up_on(&mut self, actor: &str, nodes: &[NodeId]) {
        for node in nodes {
            let recall = self.recall_mut();
            if recall.awaited.contains_key(node) {
                recall.given_up.insert(*node);
                self.audit(
                    actor,
                    "give-up-memory",
                    About::Cluster,
                    self.view.nodes[node].name.clone(),
                );
            }
        }
        self.count_answers();
    }

    /// Whom control waits for, and the way on. Never empty while it waits.
    pub fn awaited_disks(&self) -> Vec<Blocker> {
        let Some(recall) = self.recall.as_ref().filter(|_| self.awaits_disks()) else {
            return Vec::new();
        };
        let cause = match self.recalls_lost_end() {
            true => "has lost its latest orders with a voter",
            false => "was restored from a backup",
        };
        let why = format!(
            "Control {cause}. It serves no client and takes no order until it has read what each \
             storage node remembers of later orders."
        );
        let blocker = |id: &NodeId| {
            let name = &self.view.nodes[id].name;
            let (kind, step) = match recall.answers.contains_key(id) {
                true => ("other-disk", "This one runs on another disk. Start it on its own."),
                false => ("node-down", "Start this one."),
            };
            let advice = format!(
                "{why} {step} If its disk is lost for good, run `keyfall node resume {}` to go on without it.",
                quoted(name)
            );
            Blocker::new(kind, advice).on(name)
        };
        let returned = self.returned_voters().map(|id| {
            let name = &self.view.nodes[&id].name;
            let advice = format!(
                "This voter was evicted after the backup. Control serves no client and takes no order until it \
                 has evicted it again, which needs two other voters, and most of them up. Start or add those. \
                 To keep it instead, run `keyfall node resume {}`.",
                quoted(name)
            );
            Blocker::new("evicted-voter", advice).on(name)
        });
        let any = (recall.is_gathering && recall.awaited.is_empty() && !recall.awaits_confirmation)
            .then(|| Blocker::new("node-down", format!("{why} Start any storage node.")));
        let awaited = recall.awaited.keys().map(blocker).chain(any).chain(returned);
        awaited.chain(self.confirmation_blocker()).collect()
    }
}
