//! What control has decided so far: the furthest state that any key node has applied.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use keyfall_control::state::{Command, Outcome, State};
use keyfall_proto::control::{ControlError, ControlResult};
use keyfall_proto::view::{ClusterView, changes};
use keyfall_types::{NodeId, Revision};
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::sleep;

use super::Cluster;
use super::node::AppliedState;
use crate::oracle;

#[derive(Default)]
pub struct Control {
    pub views: watch::Sender<Arc<ClusterView>>,
    furthest: Mutex<AppliedState>,
    /// The last view in which each node was evicted, under an order to be, or abandoned.
    evicted: Mutex<BTreeMap<NodeId, Revision>>,
}

impl Control {
    pub fn view(&self) -> Arc<ClusterView> {
        self.views.borrow().clone()
    }

    pub fn was_evicted_since(&self, node: NodeId, revision: Revision) -> bool {
        self.evicted.lock().get(&node).is_some_and(|last| *last >= revision)
    }
}

impl Cluster {
    pub fn state(&self) -> State {
        let applied = self.key_nodes().into_iter().filter_map(|node| node.applied_state());
        let mut furthest = self.control.furthest.lock();
        // A restored control begins another log.
        let place = |(index, state): &AppliedState| (state.progress().era, *index);
        if let Some(newer) = applied.filter(|at| place(at) > place(&furthest)).max_by_key(place) {
            *furthest = newer;
        }
        furthest.1.clone()
    }

    /// Puts a command in control's log, as its own planner might. Tries for ten seconds.
    pub async fn commit(&self, command: Command) -> ControlResult<Outcome> {
        for node in self.key_nodes().iter().cycle().take(100) {
            if let Some(started) = node.started() {
                let (node, command) = (started.node, command.clone());
                let propose = async move { Some(node.control()?.propose(command).await) };
                match started.process.run(propose).await.flatten() {
                    None | Some(Err(ControlError::NotLeader(Some(_)))) => continue,
                    Some(Err(ControlError::NotLeader(None))) => {}
                    Some(outcome) => return outcome,
                }
            }
            sleep(Duration::from_millis(100)).await;
        }
        Err(ControlError::NotLeader(None))
    }

    /// Runs in every node's process, and so checks each view before any node acts on it.
    pub(super) async fn follow(self: Arc<Self>, mut views: watch::Receiver<Arc<ClusterView>>) {
        views.mark_changed();
        while views.changed().await.is_ok() {
            let (old, new) = (self.control.view(), views.borrow_and_update().clone());
            if new.revision > old.revision {
                self.control.views.send_replace(new.clone());
                let is_out = |id: &&NodeId| new.is_denied_keys(**id) || new.is_abandoned(**id);
                let evicted = new.nodes.keys().filter(is_out);
                self.control.evicted.lock().extend(evicted.map(|id| (*id, new.revision)));
                self.note_changes(&old, &new);
                oracle::check_new_view(&self, &old, &new);
            }
        }
    }

    fn note_changes(&self, old: &ClusterView, new: &ClusterView) {
        for (id, node) in changes(&old.nodes, &new.nodes) {
            let node = node.map(|node| (node.membership, node.up, node.incarnation, node.start));
            self.trace.note("node-change", (id, node));
        }
        for (id, group) in changes(&old.groups, &new.groups).filter(|_| !old.groups.is_empty()) {
            let members = group
                .map(|group| Vec::from_iter(group.members.iter().map(|m| (m.node.0, m.filled))));
            let moving = group.and_then(|group| group.moving).map(|m| (m.from.0, m.to.0));
            let event = match (group, moving) {
                (None, _) => "group-split",
                (_, Some(_)) => "move",
                _ => "group-change",
            };
            self.trace.note(event, (id, members, moving));
        }
    }
}
