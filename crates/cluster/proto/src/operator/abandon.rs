//! Giving up dead nodes for good.

use keyfall_net::requests;
use keyfall_types::NodeId;
use serde::{Deserialize, Serialize};

use super::{LostRange, Order, quoted};
use crate::control::{ControlError, ControlResult};

/// For control's leader. Returns once every node with a lease knows, and lost ranges are rebuilt.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Abandon {
    pub order: Order,
    pub nodes: Vec<String>,
    /// All members of these zones are meant too.
    pub zones: Vec<String>,
    pub dry_run: bool,
}

/// A key voter that has no lease asks itself this. It gives up only key voters, so that the
/// others elect a leader, which then commits the order.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AbandonWithoutLeader(pub Abandon);

/// From a voter's control to its own keys: these voters are abandoned, though no view says so yet.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AbandonedWithoutLeader(pub Vec<NodeId>);

/// What an order to abandon nodes did, or would do.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Abandonment {
    /// The nodes that are given up.
    pub nodes: Vec<String>,
    /// The nodes that were meant too, but take another order, which needs a leader.
    pub nodes_left: Vec<String>,
    /// False if control had no leader, so that only the key voters' wait was ended.
    pub has_leader: bool,
    /// One sentence for each kind of loss.
    pub may_be_lost: Vec<String>,
    /// Placement groups that have one filled copy on the other nodes that are up, or enough shards to
    /// read and no majority.
    pub groups_with_one_copy: u32,
    /// The same for no copy, or too few shards to read.
    pub groups_with_no_copy: u32,
    /// The ranges that are rebuilt, since they have lost their majority.
    pub ranges: Vec<LostRange>,
}

/// The order as control's log holds it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AbandonedNodes {
    pub nodes: Vec<NodeId>,
    /// The key voters have obeyed it without a leader, so it stands even for a node that seems up.
    pub is_in_effect: bool,
}

/// Why a key voter did not obey an order that needs no leader.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum OverrideError {
    /// Another voter knows that the admin's token was removed or replaced.
    TokenWithdrawn,
    Control(ControlError),
}

impl From<ControlError> for OverrideError {
    fn from(error: ControlError) -> Self {
        Self::Control(error)
    }
}

/// The command that gives up these nodes, for advice.
pub fn abandon_command<'a>(names: impl IntoIterator<Item = &'a str>) -> String {
    format!("keyfall node abandon {}", Vec::from_iter(names.into_iter().map(quoted)).join(" "))
}

requests! {
    AbandonedWithoutLeader => (), "keys.abandoned-without-leader", Consensus, [Key];
    Abandon => ControlResult<Abandonment>, "operator.abandon", Background, [Key];
    AbandonWithoutLeader => Result<Abandonment, OverrideError>, "operator.abandon-without-leader", Consensus, [Key];
}
