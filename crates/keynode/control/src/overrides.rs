//! Whether key voters obey an order that ends their wait (rule 11), when they have no leader to ask.
//!
//! One voter may have missed anything, such as the removal of a token. But the longest log among
//! most voters has all that was committed, so the state at its end judges the order.

use std::collections::{BTreeMap, BTreeSet};

use keyfall_member::{VoterRoll, witnesses};
use keyfall_proto::control::{ControlError, ControlResult};
use keyfall_proto::operator::{
    Abandon, AbandonedNodes, Abandonment, Administer, Administration, Blocker, Order,
    OverrideError, abandon_command,
};
use keyfall_proto::view::ClusterView;
use keyfall_types::{FormatVersion, NodeId};
use serde::{Deserialize, Serialize};

use crate::losses;
use crate::state::{Command, State, node_is_up};

/// What one key node says of its replica of control.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct VoterState {
    pub log_end: (u64, u64),
    /// The latest in its log.
    pub voters: BTreeSet<NodeId>,
    /// False on a new disk, which knows nothing.
    pub is_voter: bool,
    pub has_leader: bool,
    pub is_waiting: bool,
    /// The ids of the orders that it knows were obeyed, but not yet committed.
    pub uncommitted: BTreeSet<u64>,
}

/// The key nodes that answered.
pub struct Poll(pub BTreeMap<NodeId, VoterState>);

impl Poll {
    pub fn longest_log(&self) -> Option<(NodeId, &VoterState)> {
        self.0.iter().max_by_key(|(_, it)| it.log_end).map(|(id, it)| (*id, it))
    }

    /// The voter that judges an order. Fails unless most voters have answered.
    pub fn judge(&self) -> ControlResult<NodeId> {
        let (judge, longest) = self.longest_log().ok_or_else(too_few_voters)?;
        let heard = longest.voters.iter().filter(|id| self.0.get(id).is_some_and(|it| it.is_voter));
        if heard.count() * 2 > longest.voters.len() { Ok(judge) } else { Err(too_few_voters()) }
    }

    pub fn has_obeyed(&self, order: &Order) -> bool {
        self.0.values().any(|it| it.uncommitted.contains(&order.id))
    }

    /// Fails unless the voters are stuck, since a leader should get the order otherwise.
    pub fn silent_voters(&self) -> ControlResult<BTreeSet<NodeId>> {
        let any = |test: fn(&VoterState) -> bool| self.0.values().any(test);
        if any(|it| it.has_leader) || !any(|it| it.is_waiting) {
            return Err(ControlError::Unavailable("this key node has no lease yet".into()));
        }
        let voters = self.longest_log().into_iter().flat_map(|(_, it)| &it.voters);
        Ok(voters.filter(|id| !self.0.contains_key(id)).copied().collect())
    }
}

pub fn too_few_voters() -> ControlError {
    let advice = "Most voting key nodes must run, on the disks that they had. Start them. If most \
                  are lost, stop one that is left, run `keyfall backup create --offline` there, and \
                  restore every voter from that.";
    ControlError::Blocked(vec![Blocker::new("no-quorum", advice)])
}

/// Before format 5, no storage node kept the list of voters that an abandonment relies on.
pub fn check_format(state: &State) -> ControlResult<()> {
    let advice = "No node can be abandoned until the migration has ended. Start those that are down, \
                  even on empty disks, or run `keyfall node skip-recovery` for each node that waits.";
    if state.format() < FormatVersion::V5 {
        return Err(ControlError::Blocked(vec![Blocker::new("upgrading", advice)]));
    }
    Ok(())
}

/// What control's log holds of an order to skip the recovery of `node`.
pub fn skip_record(state: &State, order: Order, node: String) -> Administer {
    let change = if state.format() >= FormatVersion::V5 {
        Administration::SkipRecovery(node)
    } else {
        Administration::Note { action: "skip-recovery".into(), detail: node }
    };
    Administer { order, change }
}

fn check_token(logged: &State, order: &Order) -> Result<(), OverrideError> {
    match logged.view.admins.get(&order.actor) {
        Some(current) if current.is_none() || *current != order.token_hash => {
            Err(OverrideError::TokenWithdrawn)
        }
        _ => check_restorer(logged, order),
    }
}

pub fn check_restorer(restored: &State, order: &Order) -> Result<(), OverrideError> {
    let mut entry = order.token_hash.iter();
    Ok(entry.try_for_each(|entry| restored.view.restoration.check_restorer(entry))?)
}

/// Whether a voter may skip its recovery. An order that was obeyed before skips no later one.
pub fn judge_skip(logged: &State, order: Order, node: String) -> Result<bool, OverrideError> {
    check_token(logged, &order)?;
    let command = Command::Administer(skip_record(logged, order, node));
    Ok(!logged.orders.has_obeyed(&logged.view, &command))
}

/// Voters that were added after the end of the longest log may be leading without the others.
pub fn check_no_voter_is_forgotten(
    logged: &State,
    roll: &VoterRoll,
    running: &BTreeSet<NodeId>,
) -> ControlResult<()> {
    let advice = "Other nodes remember this voting key node, but the running voters have lost the \
                  part of their log that added it. Start it, or mend its network. If it is gone for \
                  good, run `keyfall node skip-recovery` for each voter that waits.";
    let is_forgotten = |id| !logged.view.nodes.contains_key(id) && !running.contains(id);
    let forgotten = roll.voters.iter().filter(|(id, _)| is_forgotten(*id));
    let blockers: Vec<_> =
        forgotten.map(|(_, it)| Blocker::new("voter-forgotten", advice).on(&it.name)).collect();
    if blockers.is_empty() { Ok(()) } else { Err(ControlError::Blocked(blockers)) }
}

/// The storage nodes that `view` or a later one names, and that have not been `heard`.
pub fn unheard_witnesses(
    view: &ClusterView,
    roll: &VoterRoll,
    heard: &BTreeSet<NodeId>,
) -> BTreeSet<NodeId> {
    let all = witnesses(view).into_iter().chain(roll.witnesses.keys().copied());
    all.filter(|id| !heard.contains(id)).collect()
}

/// Any one storage node may be the only one that knows of later voters, and may be serving under them.
/// So each must have been `heard`, unless the order says that it is gone.
pub fn check_witnesses(
    logged: &State,
    request: &Abandon,
    roll: &VoterRoll,
    heard: &BTreeSet<NodeId>,
) -> ControlResult<()> {
    let advice = |way_out| {
        format!(
            "This storage node does not answer, and may know of voting key nodes that the running \
             ones have forgotten. Start it, or mend its network. If it is gone for good, {way_out}."
        )
    };
    let meant = logged.view.nodes_meant(&request.nodes, &request.zones)?;
    let blocker = |id| match logged.view.nodes.get(id) {
        Some(node) => Blocker::new("node-down", advice("name it in this order too")).on(&node.name),
        None => {
            let skip = "run `keyfall node skip-recovery` for each voter that waits";
            Blocker::new("node-down", advice(skip)).on(&roll.witnesses[id].name)
        }
    };
    let unheard = unheard_witnesses(&logged.view, roll, heard);
    let blockers = Vec::from_iter(unheard.difference(&meant).map(blocker));
    if blockers.is_empty() { Ok(()) } else { Err(ControlError::Blocked(blockers)) }
}

/// Returns the key voters to give up, if any, and the report. `running` are the key nodes that answer.
pub fn judge_abandonment(
    logged: &State,
    request: &Abandon,
    running: &BTreeSet<NodeId>,
    silent_voters: &BTreeSet<NodeId>,
) -> Result<(Option<Administer>, Abandonment), OverrideError> {
    check_token(logged, &request.order)?;
    check_format(logged)?;
    let meant = logged.view.nodes_meant(&request.nodes, &request.zones)?;
    let name = |id: &NodeId| logged.view.nodes.get(id).map_or("", |node| &node.name);
    let mut blockers: Vec<_> = meant.intersection(running).map(name).map(node_is_up).collect();
    let is_named = |id: &NodeId| meant.contains(id) || logged.view.is_abandoned(*id);
    if !silent_voters.iter().all(is_named) {
        let advice = format!(
            "Control has no leader until this voting key node is started or abandoned too. To give \
             up all that are silent, run `{}`.",
            abandon_command(silent_voters.iter().map(name))
        );
        let unnamed = silent_voters.iter().filter(|id| !is_named(id));
        blockers.extend(unnamed.map(|id| Blocker::new("no-leader", &advice).on(name(id))));
    }
    if !blockers.is_empty() {
        return Err(ControlError::Blocked(blockers).into());
    }
    let nodes = AbandonedNodes {
        nodes: meant.intersection(silent_voters).copied().collect(),
        is_in_effect: true,
    };
    let record =
        Administer { order: request.order.clone(), change: Administration::Abandon(nodes) };
    let mut after = logged.clone();
    after.apply(logged.clock.now(), Command::Administer(record.clone()))?;
    let is_new = !logged.orders.has_obeyed(&logged.view, &Command::Administer(record.clone()));
    let report =
        Abandonment { has_leader: false, ..losses::abandonment(&after, &meant, Vec::new()) };
    Ok((is_new.then_some(record), report))
}
