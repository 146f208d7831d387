//! Who founds control. Of restored backups that differ, the newest counts.

use std::collections::{BTreeMap, BTreeSet};

use keyfall_net::{Net, requests};
use keyfall_proto::settings::Genesis;
use keyfall_proto::view::NodeKind;
use keyfall_types::NodeId;
use serde::{Deserialize, Serialize};

use super::restore::Staged;
use crate::state::Progress;

/// What the node that is asked would found control from.
#[derive(Serialize, Deserialize)]
pub(super) struct WhichBackup;

requests! {
    WhichBackup => Offer, "control.which-backup", Consensus, [Key], OPEN_TO_ANY_HOST;
}

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(super) struct Offer {
    /// How far its backup goes.
    pub backup: Option<Progress>,
    /// How many would found control with it, itself included. Zero if it is no founder.
    founders: usize,
    /// It has heard of a newer backup. The one that has that may hear it without being heard.
    gives_way: bool,
}

impl Offer {
    pub fn new(me: NodeId, genesis: Option<&Genesis>, staged: Option<&Staged>) -> Self {
        let nodes = genesis.iter().flat_map(|genesis| &genesis.nodes);
        let voters: Vec<_> = nodes.filter(|node| node.kind == NodeKind::KeyVoter).collect();
        let founders = if voters.iter().any(|node| node.id == me) { voters.len() } else { 0 };
        Self { backup: staged.map(Staged::progress), founders, gives_way: false }
    }

    pub fn after_hearing(self, heard: &BTreeMap<NodeId, Candidate>) -> Self {
        Self { gives_way: heard.values().any(|it| it.offer.backup > self.backup), ..self }
    }

    /// Call this before the node says whether it is founded, and before it acts on what it has heard.
    pub fn tell(self, net: &Net) {
        net.handle(move |_, WhichBackup| std::future::ready(self));
    }
}

/// What a key node has said of itself.
#[derive(Clone, Copy, Default)]
pub(super) struct Candidate {
    pub is_founded: bool,
    pub offer: Offer,
    /// An operator has ordered it not to wait for the others.
    pub is_told_to_found: bool,
}

#[derive(Debug, PartialEq, Eq)]
pub(super) enum Step {
    Wait,
    /// Only an operator can say which of the backups is the newest.
    WaitForOneBackup,
    Join,
    FoundTogether,
    FoundAlone,
}

pub(super) fn next_step(
    me: NodeId,
    founders: &BTreeSet<NodeId>,
    heard: &BTreeMap<NodeId, Candidate>,
) -> Step {
    if heard.values().any(|it| it.is_founded) {
        return Step::Join;
    }
    let newest = heard.values().map(|it| it.offer.backup).max().flatten();
    let mut backups = heard.values().filter_map(|it| it.offer.backup);
    if newest.is_some_and(|newest| backups.any(|it| !it.is_comparable_to(newest))) {
        return Step::WaitForOneBackup;
    }
    let has_newest = |id: &&NodeId| heard.get(id).is_some_and(|it| it.offer.backup == newest);
    if !has_newest(&&me) {
        return Step::Wait;
    }
    let is_founder = founders.contains(&me);
    if founders.iter().all(|id| has_newest(&id)) {
        return if is_founder { Step::FoundTogether } else { Step::Join };
    }
    let is_first = founders.iter().chain(heard.keys()).find(has_newest) == Some(&me);
    // An order to a node with an older backup passes to this one.
    let is_told = |(id, it): (&NodeId, &Candidate)| {
        it.is_told_to_found && (*id == me || is_first && it.offer.gives_way)
    };
    let has_heard_all = founders.iter().all(|id| heard.contains_key(id));
    // Those that have not heard of the newest backup may be founding control from theirs.
    let is_unaware = |it: &&Offer| it.backup != newest && it.founders > 0 && !it.gives_way;
    let unaware: Vec<_> = heard.values().map(|it| &it.offer).filter(is_unaware).collect();
    let has_rivals = unaware.iter().any(|it| unaware.len() > it.founders / 2);
    if heard.iter().any(is_told) || has_heard_all && is_first && is_founder && !has_rivals {
        Step::FoundAlone
    } else {
        Step::Wait
    }
}

#[cfg(test)]
mod tests {
    use keyfall_types::Revision;

    use super::Step::*;
    use super::*;

    /// Of those that answer, among three founders. Each has a backup of this revision, or none for 0.
    fn steps(backups: &[u64], told: Option<u32>) -> Vec<Step> {
        steps_beside(&[], backups, told)
    }

    /// The `unaware` have not heard the last node.
    fn steps_beside(unaware: &[u32], backups: &[u64], told: Option<u32>) -> Vec<Step> {
        let candidate = |(id, revision): (u32, &u64)| {
            let backup = (*revision > 0).then(|| Progress {
                term: 1,
                revision: Revision(*revision),
                ..Progress::default()
            });
            let gives_way = backups.iter().any(|it| it > revision) && !unaware.contains(&id);
            let offer = Offer { backup, founders: 3, gives_way };
            (NodeId(id), Candidate { is_founded: false, offer, is_told_to_found: told == Some(id) })
        };
        let step = |me: u32| {
            let mut heard: BTreeMap<_, _> = (0..).zip(backups).map(candidate).collect();
            if unaware.contains(&me) {
                heard.pop_last();
            }
            next_step(NodeId(me), &[0, 1, 2].map(NodeId).into(), &heard)
        };
        (0..backups.len() as u32).map(step).collect()
    }

    #[test]
    fn the_newest_backup_founds_nothing_beside_those_that_may_found_without_it() {
        assert_eq!(steps_beside(&[0, 1], &[5, 5, 6], None), [Wait, Wait, Wait]);
        assert_eq!(steps_beside(&[0], &[5, 5, 6], None), [Wait, Wait, FoundAlone]);
        assert_eq!(steps_beside(&[0], &[5, 6], Some(0)), [FoundAlone, Wait]);
    }

    #[test]
    fn one_node_with_the_newest_backup_founds_unless_all_have_the_same() {
        assert_eq!(steps(&[0, 0, 0], None), [FoundTogether, FoundTogether, FoundTogether]);
        assert_eq!(steps(&[5, 5, 5, 5], None), [FoundTogether, FoundTogether, FoundTogether, Join]);
        assert_eq!(steps(&[5, 5, 6], None), [Wait, Wait, FoundAlone]);
        assert_eq!(steps(&[0, 6, 6], None), [Wait, FoundAlone, Wait]);
    }

    #[test]
    fn an_order_not_to_wait_goes_to_the_newest_backup() {
        assert_eq!(steps(&[5, 6], None), [Wait, Wait]);
        assert_eq!(steps(&[5, 6], Some(0)), [Wait, FoundAlone]);
        assert_eq!(steps(&[6, 6], Some(1)), [Wait, FoundAlone]);
        assert_eq!(steps(&[5, 5, 5, 6], Some(0)), [Wait, Wait, Wait, FoundAlone]);
    }
}
