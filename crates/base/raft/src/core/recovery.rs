//! Any start may be a rollback (rule 11): what a replica must hear before it takes part again.
//!
//! A replica that may have forgotten votes and entries asks the other voters for their state. Once
//! it has *enough* answers, it adopts their highest term, and votes for no log behind their longest.
//!
//! A replica with a restart proof has forgotten nothing, unless a copy of it has run meanwhile. So it
//! counts its own log, and needs only a majority. One of those would know of the copy's start.
//!
//! That covers all that was decided before. But a leader or candidate that did not answer may still
//! hold a forgotten promise, and complete a quorum with it later. So a replica gives votes and
//! acknowledgements only to peers that it has *cleared*: they have said that they wait for no
//! quorum that was begun before they were asked. Clearance is kept in memory alone, so a crash
//! withdraws it. And whoever answers a recovery withdraws it from all whom that one has not heard.
//! Those who answer overlap every quorum, so no quorum can include the forgotten promise.

#[cfg(test)]
mod model;

use std::collections::{BTreeMap, BTreeSet};

use keyfall_types::{NodeId, Start, Timestamp};
use serde::{Deserialize, Serialize};

use super::lineage::{Jump, Lineage};
use super::terms::term_after_gap;
use crate::machine::{Members, Position};
use crate::{GroupKey, ReplicaId};

/// How far a replica's log can be believed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum LogCondition {
    /// No release says this any more. It keeps the others' places on the wire.
    #[default]
    Unknown,
    /// The node has lost this replica, with its disk.
    Lost,
    /// It may lack anything: its disk has shown damage, or is known to be an old one.
    Suspect,
    /// It has restarted and not yet caught up, but nothing suggests a loss.
    Undamaged,
    /// It holds all that it has ever acknowledged, unless a later leader replaced that.
    Complete,
}

/// What a recovering replica makes of a node that does not answer.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Absence {
    /// It may hold the only copy of something that the others forgot.
    #[default]
    Awaited,
    /// The operator trusts the disks' syncs, so a majority of undamaged logs stands in for it. It
    /// may return as a voter.
    Excused,
    /// An order has given it up, so any majority stands in for it. It may have applied entries
    /// that the others forgot, so the host neither calls nor answers it.
    Abandoned,
}

/// What a replica tells one that is recovering.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct PeerState {
    pub term: u64,
    pub last: Option<Position>,
    pub members: Members,
    /// Always empty. It keeps the layout of format 4.
    pub uncleared: BTreeSet<ReplicaId>,
    pub condition: LogCondition,
    /// See [`crate::Machine::parent`].
    pub parent: Option<(GroupKey, u64)>,
    /// See [`super::starts::Starts::for_recovery`].
    pub starts: Vec<(NodeId, Start)>,
    /// The log is complete, unless its node has had a start within this.
    #[serde(default, with = "keyfall_types::since_v8")]
    pub jump: Option<Jump>,
    /// See [`Lineage::heard_starts`].
    #[serde(default, with = "keyfall_types::since_v8")]
    pub heard_starts: Vec<(NodeId, Start)>,
}

impl PeerState {
    /// Adds what the restart proof knows of jumps.
    pub fn with_jumps(self, lineage: &Lineage, group: GroupKey) -> Self {
        let is_in_doubt = self.condition != LogCondition::Complete;
        let jump = lineage.jump_in_doubt(group, self.last).filter(|_| is_in_doubt);
        let heard_starts = lineage.heard_starts(self.members.all().iter().map(|it| it.node));
        Self { jump, heard_starts, ..self }
    }

    fn starts_of(&self, node: NodeId) -> impl Iterator<Item = Start> {
        self.heard_starts.iter().filter(move |(of, _)| *of == node).map(|(_, start)| *start)
    }
}

/// One round of asking. A first round finds out who answers, and a second has the rest withdrawn.
#[derive(Debug)]
pub struct Round {
    me: ReplicaId,
    /// Whose clearance the peers may keep. `None`: everybody's.
    kept: Option<BTreeSet<ReplicaId>>,
    /// This replica's own state included.
    answers: BTreeMap<ReplicaId, PeerState>,
    absences: BTreeMap<ReplicaId, Absence>,
    /// See [`Lineage::witnesses`].
    witnesses: BTreeSet<NodeId>,
    search: Option<Search>,
}

/// What the nodes that could have a replica have said of that.
#[derive(Debug, Default)]
pub struct Search {
    pub found: BTreeSet<ReplicaId>,
    pub silent: BTreeSet<NodeId>,
}

impl Round {
    pub fn new(me: ReplicaId, own: PeerState, kept: Option<BTreeSet<ReplicaId>>) -> Self {
        Self {
            me,
            kept,
            answers: [(me, own)].into(),
            absences: BTreeMap::new(),
            witnesses: BTreeSet::new(),
            search: None,
        }
    }

    /// Unless there are none, this replica counts its own log only if one of these has answered.
    pub fn require_one_of(&mut self, witnesses: BTreeSet<NodeId>) {
        self.witnesses = witnesses;
    }

    pub fn handle_answer(&mut self, peer: ReplicaId, state: PeerState) {
        assert_ne!(peer, self.me, "a replica cannot vouch for itself");
        self.answers.insert(peer, state);
    }

    /// It counts only if the peer does not answer.
    pub fn note_absence(&mut self, peer: ReplicaId, absence: Absence) {
        self.absences.insert(peer, absence);
    }

    /// Whether it is about to do without an abandoned voter's word. Only that voter may have known of a
    /// change of members, and the voters that the change added may have gone on with it, or may yet.
    pub fn needs_search(&self) -> bool {
        self.search.is_none()
            && !self.knows_all_that_was_decided()
            && self.outnumbered_absence() == Some(Absence::Abandoned)
    }

    /// The replicas that were found must be asked like voters.
    pub fn handle_search(&mut self, search: Search) {
        self.search = Some(search);
    }

    /// The nodes that keep the search from its end.
    pub fn unsearched_nodes(&self) -> BTreeSet<NodeId> {
        let Some(Search { found, silent }) = &self.search else { return BTreeSet::new() };
        let unheard = found.iter().filter(|replica| !self.answers.contains_key(replica));
        unheard.map(|replica| replica.node).chain(silent.iter().copied()).collect()
    }

    /// Whether the group was split off so lately that this node has not crashed since. The replica
    /// has then forgotten nothing, and needs no further answer.
    pub fn is_newer_than_any_crash(
        &self,
        recovery_in: impl Fn(GroupKey) -> Option<RecoveryState>,
    ) -> bool {
        let split = self.answers.values().find_map(|state| state.parent);
        let is_new = |(parent, index)| recovery_in(parent).is_some_and(|it| it.is_new(index));
        self.me.is_founder() && split.is_some_and(is_new)
    }

    /// Those of the longest log, as in an election.
    pub fn members(&self) -> &Members {
        let longest = self.answers.values().max_by_key(|state| state.last);
        &longest.unwrap_or(&self.answers[&self.me]).members
    }

    pub fn silent_voters(&self) -> BTreeSet<ReplicaId> {
        let mut voters = self.members().voters();
        voters.retain(|voter| !self.answers.contains_key(voter));
        voters
    }

    pub fn has_enough_answers(&self) -> bool {
        self.knows_all_that_was_decided() || self.may_do_without_the_silent()
    }

    /// Whether, in every quorum, somebody has answered who has forgotten nothing.
    fn knows_all_that_was_decided(&self) -> bool {
        let believed = self.complete_logs();
        // Only a minority can have forgotten, so all the voters together know everything.
        let members = self.members();
        let present = self.peers(|_, state| state.condition != LogCondition::Lost);
        let has_everybody = self.silent_voters().is_empty() && members.is_quorum(&present);
        let is_witnessed = self.witnesses.is_empty()
            || believed.iter().any(|peer| self.witnesses.contains(&peer.node));
        let has_majority = is_witnessed && members.is_quorum(&believed);
        !members.configs.is_empty()
            && (has_everybody
                || has_majority
                || members.overlaps_every_quorum(self.me, &believed)
                || members.is_quorum(&self.complete_logs_across_jumps()))
    }

    /// The logs that are complete if these peers are a majority, since one of them would then know of
    /// any start within a jump. None unless a proof has jumped.
    fn complete_logs_across_jumps(&self) -> BTreeSet<ReplicaId> {
        let voters = self.members().voters();
        let jumped = self.peers(|peer, state| {
            let mut heard = self.answers.values().flat_map(|other| other.starts_of(peer.node));
            voters.contains(&peer)
                && state.jump.is_some_and(|jump| !heard.any(|start| jump.skips(start)))
        });
        self.peers(|peer, state| {
            !jumped.is_empty()
                && (jumped.contains(&peer) || state.condition == LogCondition::Complete)
                && jumped.iter().all(|other| state.starts_of(other.node).next().is_some())
        })
    }

    fn complete_logs(&self) -> BTreeSet<ReplicaId> {
        self.peers(|_, state| state.condition == LogCondition::Complete)
    }

    /// For a voter that is about to stop: the others that answered, if they are a majority only together
    /// with it. Otherwise none, since they can do without its word, or it would not help.
    pub fn witnesses_of_a_stop(&self) -> BTreeSet<NodeId> {
        let (members, believed) = (self.members(), self.complete_logs());
        let is_needed = believed.contains(&self.me)
            && members.is_quorum(&believed)
            && !members.overlaps_every_quorum(self.me, &believed);
        let voters = members.voters();
        let others = believed.intersection(&voters).filter(|it| is_needed && **it != self.me);
        others.map(|witness| witness.node).collect()
    }

    /// Whether every witness of that stop has forgotten nothing, and knows of no start since.
    pub fn confirms_stop(&self, record: &Lineage) -> bool {
        let confirming = self.peers(|_, state| {
            state.condition == LogCondition::Complete
                && state.starts.contains(&(self.me.node, record.start))
        });
        record.witnesses.is_subset(&confirming.iter().map(|peer| peer.node).collect())
    }

    /// Two disks may both have lost synced writes with no trace, so this takes an operator's word.
    /// It still takes a majority, whose withdrawals leave the silent voters no quorum.
    fn may_do_without_the_silent(&self) -> bool {
        match self.outnumbered_absence() {
            Some(Absence::Abandoned) => self.search.is_some() && self.unsearched_nodes().is_empty(),
            absence => absence.is_some(),
        }
    }

    /// What the silent voters are, if none is awaited and a majority can stand in for them.
    fn outnumbered_absence(&self) -> Option<Absence> {
        use LogCondition::{Lost, Suspect};
        let absence_of = |voter| self.absences.get(&voter).copied().unwrap_or_default();
        let absence = self.silent_voters().into_iter().map(absence_of).min()?;
        let counted = match absence {
            Absence::Awaited => return None,
            Absence::Excused => self.peers(|_, it| !matches!(it.condition, Lost | Suspect)),
            Absence::Abandoned => self.peers(|_, it| it.condition != Lost),
        };
        self.members().is_quorum(&counted).then_some(absence)
    }

    /// Those whose logs set the floor. Any other's log may be one that no candidate will ever have.
    pub fn heard_voters(&self) -> BTreeSet<ReplicaId> {
        self.peers(|peer, state| peer == self.me || state.members.voters().contains(&peer))
    }

    pub fn is_complete(&self) -> bool {
        self.kept.as_ref().is_some_and(|kept| kept.is_subset(&self.heard_voters()))
            && self.has_enough_answers()
    }

    /// The term to adopt. A replica that only asks again for a lower floor has left its gap already,
    /// and another each time would outrun every campaign.
    pub fn term(&self, own: RecoveryState, now: Timestamp) -> u64 {
        let heard = self.answers.values().map(|state| state.term).max().unwrap_or(0);
        let leaves_gap = own == RecoveryState::Recovering && !self.knows_all_that_was_decided();
        if leaves_gap { term_after_gap(heard, now) } else { heard }
    }

    pub fn floor(&self) -> Option<Position> {
        let others = self.heard_voters().into_iter().filter(|peer| *peer != self.me);
        let own =
            Some(&self.answers[&self.me]).filter(|own| own.members.voters().contains(&self.me));
        others.map(|peer| &self.answers[&peer]).chain(own).filter_map(|state| state.last).max()
    }

    fn peers(&self, wanted: impl Fn(ReplicaId, &PeerState) -> bool) -> BTreeSet<ReplicaId> {
        let answers = self.answers.iter();
        answers.filter(|(peer, state)| wanted(**peer, state)).map(|(peer, _)| *peer).collect()
    }
}

/// What a replica may do, given what it may have forgotten.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RecoveryState {
    /// It tells its state, and does nothing else.
    Recovering,
    /// A log that ends at `floor` holds all that was committed before the last crash.
    Recovered { floor: Option<Position> },
}

impl RecoveryState {
    /// Also decides whether it may campaign, which is a vote for its own log.
    pub fn may_vote_for(self, candidate_last: Option<Position>) -> bool {
        matches!(self, Self::Recovered { floor } if candidate_last >= floor)
    }

    /// Whether the entry at `index` is sure not to have been committed before the last crash.
    pub fn is_new(self, index: u64) -> bool {
        matches!(self, Self::Recovered { floor } if floor.is_none_or(|floor| index > floor.index))
    }

    pub fn condition(
        self,
        last: Option<Position>,
        is_proven: bool,
        is_suspect: bool,
    ) -> LogCondition {
        match (is_proven || self.may_vote_for(last), is_suspect) {
            (true, _) => LogCondition::Complete,
            (false, true) => LogCondition::Suspect,
            (false, false) => LogCondition::Undamaged,
        }
    }
}

/// The peers to which a replica gives votes and acknowledgements.
#[derive(Clone, Debug, Default)]
pub struct Cleared {
    peers: BTreeSet<ReplicaId>,
    withdrawals: u64,
}

/// Taken before a peer is asked, so that its old answer cannot undo a later withdrawal.
#[derive(Clone, Copy, Debug)]
pub struct Ticket(u64);

impl Cleared {
    pub fn contains(&self, peer: ReplicaId) -> bool {
        self.peers.contains(&peer)
    }

    pub fn ticket(&self) -> Ticket {
        Ticket(self.withdrawals)
    }

    pub fn add(&mut self, peers: impl IntoIterator<Item = ReplicaId>, ticket: Ticket) {
        if ticket.0 == self.withdrawals {
            self.peers.extend(peers);
        }
    }

    pub fn keep_only(&mut self, keeps: impl Fn(&ReplicaId) -> bool) {
        self.withdrawals += 1;
        self.peers.retain(keeps);
    }
}

#[cfg(test)]
mod tests {
    use keyfall_types::Incarnation;

    use super::*;

    pub fn id(node: u32) -> ReplicaId {
        ReplicaId::founder(NodeId(node), Incarnation::FIRST)
    }

    fn ids(nodes: impl IntoIterator<Item = u32>) -> BTreeSet<ReplicaId> {
        nodes.into_iter().map(id).collect()
    }

    #[test]
    fn rule_11_overlapping_means_one_in_every_quorum() {
        let subsets = || (0..64_u32).map(|bits| ids((0..6).filter(|node| bits >> node & 1 == 1)));
        // Node 0 is a voter, and then a learner.
        for voters in (2..=6).flat_map(|end| [ids(0..end), ids(1..end)]) {
            let members = Members { configs: vec![voters], ..Members::default() };
            for heard in subsets().filter(|heard| !heard.contains(&id(0))) {
                let overlaps =
                    subsets().all(|set| !members.is_quorum(&set) || !set.is_disjoint(&heard));
                assert_eq!(members.overlaps_every_quorum(id(0), &heard), overlaps);
            }
        }
    }

    /// A voter that has restarted is one of the two. Each may have lost its disk, or be silent.
    #[test]
    fn rule_11_five_voters_recover_beside_any_second_failure_and_once_all_answer() {
        use LogCondition::{Complete, Lost, Suspect, Undamaged};
        let has_enough = |conditions: [Option<LogCondition>; 5]| {
            let members = Members { configs: vec![ids(0..5)], ..Members::default() };
            let state = |condition| PeerState {
                condition,
                members: members.clone(),
                ..PeerState::default()
            };
            let mut round = Round::new(id(0), state(conditions[0].unwrap()), None);
            for (node, condition) in (0..).zip(conditions).skip(1) {
                condition.inspect(|condition| round.handle_answer(id(node), state(*condition)));
            }
            round.has_enough_answers()
        };
        let (sound, lost) = (Some(Complete), Some(Lost));
        for own in [Undamaged, Suspect].map(Some) {
            for second in [None, lost, Some(Suspect), Some(Undamaged)] {
                assert!(has_enough([own, second, sound, sound, sound]));
            }
            assert!(has_enough([own; 5]) && has_enough([own, own, own, lost, lost]));
            assert!(!has_enough([own, None, None, sound, sound]), "that is a third failure");
        }
    }

    #[test]
    fn a_learner_neither_sets_the_floor_nor_keeps_its_clearance() {
        let state = |index| PeerState {
            last: Some(Position { term: 1, index }),
            members: Members { configs: vec![ids(1..=3)], ..Members::default() },
            ..PeerState::default()
        };
        let mut round = Round::new(id(1), state(5), None);
        [(2, 6), (3, 5), (4, 7)]
            .into_iter()
            .for_each(|(node, at)| round.handle_answer(id(node), state(at)));
        assert_eq!((round.floor(), round.heard_voters()), (state(6).last, ids(1..=3)));
    }

    #[test]
    fn an_old_answer_does_not_undo_a_later_withdrawal() {
        let mut cleared = Cleared::default();
        let ticket = cleared.ticket();
        cleared.keep_only(|_| false);
        cleared.add([id(1)], ticket);
        assert!(!cleared.contains(id(1)));
    }
}
