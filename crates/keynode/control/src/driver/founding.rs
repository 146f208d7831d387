//! Who founds control. Of restored backups that differ, the newest counts.

use std::collections::{BTreeMap, BTreeSet};

use keyfall_net::{Net, requests};
use keyfall_types::{NodeId, Revision};
use serde::{Deserialize, Serialize};

use super::restore::Staged;

/// How far the backup goes that the node which is asked would found control from.
#[derive(Serialize, Deserialize)]
pub(super) struct WhichBackup;

requests! {
    WhichBackup => Option<(Revision, u64)>, "control.which-backup", Consensus, [Key], OPEN_TO_EVICTED;
}

/// Call this before the node says whether it is founded.
pub(super) fn tell_backup(net: &Net, staged: Option<&Staged>) {
    let progress = staged.map(Staged::progress);
    net.handle(move |_, WhichBackup| std::future::ready(progress));
}

/// What a key node has said of itself.
#[derive(Clone, Copy, Default)]
pub(super) struct Candidate {
    pub is_founded: bool,
    pub backup: Option<(Revision, u64)>,
    /// An operator has ordered it not to wait for the others.
    pub is_told_to_found: bool,
}

#[derive(Debug, PartialEq, Eq)]
pub(super) enum Step {
    Wait,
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
    let newest = heard.values().map(|it| it.backup).max().flatten();
    let has_newest = |id: &&NodeId| heard.get(id).is_some_and(|it| it.backup == newest);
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
        it.is_told_to_found && (*id == me || is_first && it.backup != newest)
    };
    let has_heard_all = founders.iter().all(|id| heard.contains_key(id));
    if heard.iter().any(is_told) || has_heard_all && is_first && is_founder {
        Step::FoundAlone
    } else {
        Step::Wait
    }
}

#[cfg(test)]
mod tests {
    use super::Step::*;
    use super::*;

    /// Of those that answer, among three founders. Each has a backup of this revision, or none for 0.
    fn steps(backups: &[u64], told: Option<u32>) -> Vec<Step> {
        let candidate = |(id, revision): (u32, &u64)| {
            let backup = (*revision > 0).then_some((Revision(*revision), 0));
            (
                NodeId(id),
                Candidate { is_founded: false, backup, is_told_to_found: told == Some(id) },
            )
        };
        let heard: BTreeMap<_, _> = (0..).zip(backups).map(candidate).collect();
        heard.keys().map(|me| next_step(*me, &[0, 1, 2].map(NodeId).into(), &heard)).collect()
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
