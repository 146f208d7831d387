//! Any start may be a rollback (rule 11): what a replica must hear before it takes part again.
//!
//! A replica that may have forgotten votes and entries surveys the other voters. Once the answers
//! overlap every quorum, it adopts their highest term and votes for no log behind theirs.
//!
//! That covers all that was decided before the survey. But a leader or candidate that did not
//! answer may still hold one of the forgotten promises, and complete a quorum with it later. So
//! the survey names such voters, and each witness *shuns* them: it gives them no vote and no
//! acknowledgement until they say that they neither lead nor campaign. The witnesses overlap
//! every quorum, so the forgotten promise can never be part of one.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use crate::ReplicaId;
use crate::machine::{Members, Position};

/// What a replica knows, as it answers a survey.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Testimony {
    pub term: u64,
    pub last: Option<Position>,
    pub members: Members,
    pub shunned: BTreeSet<ReplicaId>,
}

/// One round of asking.
#[derive(Debug)]
pub struct Survey {
    me: ReplicaId,
    /// The voters that this round asks its witnesses to shun.
    shun: BTreeSet<ReplicaId>,
    heard: BTreeSet<ReplicaId>,
    /// The highest of everything heard, this replica's own disk included.
    highest: Testimony,
}

impl Survey {
    pub fn new(me: ReplicaId, own: Testimony, shun: BTreeSet<ReplicaId>) -> Self {
        Self { me, shun, heard: BTreeSet::new(), highest: own }
    }

    pub fn hear(&mut self, witness: ReplicaId, testimony: Testimony) {
        self.heard.insert(witness);
        let highest = &mut self.highest;
        highest.term = highest.term.max(testimony.term);
        highest.last = highest.last.max(testimony.last);
        // This replica may have been a witness, and forgotten whom it shunned.
        highest.shunned.extend(testimony.shunned.into_iter().filter(|id| *id != self.me));
        if testimony.members.since > highest.members.since {
            highest.members = testimony.members;
        }
    }

    /// The other voters, by the newest membership heard of, that have not answered.
    pub fn unheard(&self) -> BTreeSet<ReplicaId> {
        let mut voters = self.highest.members.voters();
        voters.retain(|id| *id != self.me && !self.heard.contains(id));
        voters
    }

    pub fn has_enough_witnesses(&self) -> bool {
        self.highest.members.overlaps_every_quorum(self.me, &self.heard)
    }

    pub fn is_complete(&self) -> bool {
        self.has_enough_witnesses() && self.unheard().is_subset(&self.shun)
    }

    pub fn into_findings(self) -> Testimony {
        self.highest
    }
}

/// What a replica may do, given what it may have forgotten.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Standing {
    /// It answers surveys and nothing else.
    Recovering,
    /// `floor` is the longest log heard of, which holds all that was committed before the start.
    Recovered { floor: Option<Position> },
}

impl Standing {
    /// A replica that cannot have forgotten anything.
    pub const INTACT: Self = Self::Recovered { floor: None };

    /// Also decides whether it may campaign, which is a vote for its own log.
    pub fn may_vote_for(self, candidate_last: Option<Position>) -> bool {
        matches!(self, Self::Recovered { floor } if candidate_last >= floor)
    }

    /// Whether the entry at `index` is sure not to have been applied here before the start.
    pub fn is_new(self, index: u64) -> bool {
        matches!(self, Self::Recovered { floor } if floor.is_none_or(|floor| index > floor.index))
    }
}

/// The voters that a witness shuns, each with the number of the latest survey that named it.
#[derive(Debug, Default)]
pub struct Shunned {
    voters: BTreeMap<ReplicaId, u64>,
    surveys: u64,
}

impl Shunned {
    pub fn add(&mut self, voters: impl IntoIterator<Item = ReplicaId>) {
        self.surveys += 1;
        self.voters.extend(voters.into_iter().map(|id| (id, self.surveys)));
    }

    /// Take the ticket before asking the voter, so that an old answer cannot undo a newer survey.
    pub fn ticket(&self, voter: ReplicaId) -> Option<u64> {
        self.voters.get(&voter).copied()
    }

    pub fn pardon(&mut self, voter: ReplicaId, ticket: u64) {
        if self.ticket(voter) == Some(ticket) {
            self.voters.remove(&voter);
        }
    }

    pub fn voters(&self) -> BTreeSet<ReplicaId> {
        self.voters.keys().copied().collect()
    }
}

#[cfg(test)]
mod tests {
    use keyfall_types::{Incarnation, NodeId};

    use super::*;

    fn id(node: u32) -> ReplicaId {
        ReplicaId::founder(NodeId(node), Incarnation::FIRST)
    }

    fn ids(nodes: impl IntoIterator<Item = u32>) -> BTreeSet<ReplicaId> {
        nodes.into_iter().map(id).collect()
    }

    fn knowing(since: u64, configs: Vec<BTreeSet<ReplicaId>>) -> Testimony {
        let since = Some(Position { term: 1, index: since });
        Testimony { members: Members { since, configs, learners: vec![] }, ..Testimony::default() }
    }

    #[test]
    fn rule_11_enough_witnesses_means_one_in_every_quorum() {
        let subsets = || (0..64_u32).map(|bits| ids((0..6).filter(|node| bits >> node & 1 == 1)));
        // Node 0 is a voter, and then a learner.
        for voters in (2..=6).flat_map(|end| [ids(0..end), ids(1..end)]) {
            let members = knowing(1, vec![voters]).members;
            for heard in subsets().filter(|heard| !heard.contains(&id(0))) {
                let overlaps =
                    subsets().all(|set| !members.is_quorum(&set) || !set.is_disjoint(&heard));
                assert_eq!(members.overlaps_every_quorum(id(0), &heard), overlaps);
            }
        }
    }

    #[test]
    fn rule_11_a_survey_follows_the_newest_membership() {
        let mut survey = Survey::new(id(1), knowing(1, vec![ids(1..=3)]), ids([]));
        survey.hear(id(2), knowing(1, vec![ids(1..=3)]));
        survey.hear(id(3), knowing(9, vec![ids(1..=3), ids([1, 4, 5])]));
        assert!(!survey.has_enough_witnesses());
        assert_eq!(survey.unheard(), ids([4, 5]));
    }

    #[test]
    fn rule_11_a_survey_ends_only_if_the_unheard_are_shunned() {
        for (shun, complete) in [(ids([]), false), (ids([4]), false), (ids([5]), true)] {
            let mut survey = Survey::new(id(1), knowing(1, vec![ids(1..=5)]), shun);
            (2..=4).for_each(|node| survey.hear(id(node), Testimony::default()));
            assert_eq!(survey.is_complete(), complete);
        }
    }

    #[test]
    fn an_old_pardon_does_not_undo_a_newer_survey() {
        let mut shunned = Shunned::default();
        shunned.add([id(1)]);
        let ticket = shunned.ticket(id(1)).unwrap();
        shunned.add([id(1)]);
        shunned.pardon(id(1), ticket);
        assert_eq!(shunned.voters(), ids([1]));
    }
}
