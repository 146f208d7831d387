//! Which nodes get deputies because their sweeps crawl, so that a job ends sooner.
//!
//! The deputies fetch the jobs' shares from the other members, and the slow node then drops its
//! copies of those unread (rule 10). No group moves, and no other tenant's data is copied.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use keyfall_types::NodeId;

use super::moves::deputies_for_stragglers;
use super::{Loads, keeps_groups_for_backup};
use crate::state::{State, Step};

/// A node crawls if it needs this many times as long as the median node.
const CRAWLS_AT: f64 = 4.0;
/// Sound machines have slow spells this long (journal/writes-beside-a-job.md).
const LEAST_PATIENCE_S: f64 = 15.0;
/// Beside its own sweep, a node copies at about this part of the sweep's rate.
const RATE_OF_COPYING: f64 = 0.5;
/// For the appointments, the lists and the drops.
const OVERHEAD_S: f64 = 1.5;
/// A node's partners are about so many, however large the cluster is.
const MOST_STREAMS: usize = 15;

/// Of a node that is behind.
pub(super) struct Outlook {
    pub seconds_left: f64,
    pub behind_for: Duration,
}

#[derive(Default)]
pub(super) struct Plan {
    pub steps: Vec<Step>,
    /// When relief would end for the nodes that get it now, or will if they stay behind.
    pub ends_in: BTreeMap<NodeId, Duration>,
}

/// The median node ends in `line_s`, and has swept `usual_rate` bytes a second.
pub(super) fn plan(
    state: &State,
    loads: &Loads,
    behind: &BTreeMap<NodeId, Outlook>,
    line_s: f64,
    usual_rate: f64,
) -> Plan {
    if !state.recovery.may_appoint_deputies(&state.view) || keeps_groups_for_backup(state) {
        return Plan::default();
    }
    let copy_s = |id: &NodeId| seconds_to_copy(state, share_bytes(loads, *id), usual_rate);
    // Once the median node has ended, every other needs four times as long. The copying must also
    // gain more than a slow spell would cost.
    let crawling = behind.iter().filter(|(id, outlook)| {
        outlook.seconds_left > (line_s * CRAWLS_AT).max(LEAST_PATIENCE_S + copy_s(id) * 1.5)
    });
    let mut crawling = Vec::from_iter(crawling);
    crawling.sort_by(|(_, a), (_, b)| b.seconds_left.total_cmp(&a.seconds_left));
    let shares = Vec::from_iter(crawling.iter().map(|(id, _)| (**id, share_bytes(loads, **id))));
    let slow = BTreeSet::from_iter(behind.keys().copied());
    let mut appointments = deputies_for_stragglers(state, loads, &shares, &slow);
    let ends_in = |id| Duration::from_secs_f64((OVERHEAD_S + copy_s(&id)).max(line_s));
    let ends_in = appointments.iter().map(|(_, step)| (step.from, ends_in(step.from))).collect();
    appointments.retain(|(_, step)| {
        let patience_s = LEAST_PATIENCE_S.max(copy_s(&step.from) / 2.0);
        behind[&step.from].behind_for.as_secs_f64() >= patience_s
    });
    Plan { steps: appointments.into_iter().map(Step::AppointDeputy).collect(), ends_in }
}

/// A deputy also fetches what the node has rewritten already.
fn share_bytes(loads: &Loads, id: NodeId) -> u64 {
    loads.get(&id).map_or(0, |load| {
        load.meter.bytes_left + load.sweeps.iter().map(|(_, it)| it.bytes_done).sum::<u64>()
    })
}

fn seconds_to_copy(state: &State, bytes: u64, usual_rate: f64) -> f64 {
    // Each stream has a source and a deputy.
    let streams = (state.view.staying_disks().count() / 2).clamp(1, MOST_STREAMS);
    // A shard that is not taken from the straggler is decoded from several others.
    let needed = state.view.codes().map(|code| code.needed()).max().unwrap_or(1);
    bytes as f64 * needed as f64 / (usual_rate * RATE_OF_COPYING * streams as f64)
}
