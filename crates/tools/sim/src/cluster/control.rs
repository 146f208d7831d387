//! Control's real state machine and planner, with one in-memory log in place of Raft.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use keyfall_control::planner::{self, Ages};
use keyfall_control::state::{Command, NewTenant, Outcome, State};
use keyfall_net::{Net, Request};
use keyfall_proto::catalog::{RangeDescriptor, Span};
use keyfall_proto::control::{ControlResult, DiskErased, FindRanges, GroupFilled};
use keyfall_proto::lease::{Acknowledge, ClusterId, Grant, Register, Renew, WatchView};
use keyfall_proto::operator::Order;
use keyfall_proto::settings::Genesis;
use keyfall_proto::view::{ClusterView, ViewUpdate, changes};
use keyfall_types::{Fingerprint, GroupId, NodeId, RangeId, Revision, Start, Timestamp};
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout, timeout_at};

use super::{CATALOG_HOST, Cluster, TENANTS};
use crate::{oracle, random_ms};

const TICK: Duration = Duration::from_millis(250);
const LONGEST_POLL: Duration = Duration::from_secs(30);

pub struct Control {
    log: Mutex<Log>,
    pub views: watch::Sender<Arc<ClusterView>>,
    fences_stored: watch::Sender<BTreeMap<NodeId, (Start, Revision)>>,
}

struct Log {
    state: State,
    earlier_views: BTreeMap<Revision, Arc<ClusterView>>,
    renewed: BTreeMap<NodeId, Instant>,
    changed_groups: BTreeMap<GroupId, Instant>,
}

impl Log {
    fn lease_end(&self, node: NodeId) -> Instant {
        self.renewed[&node] + self.state.view.settings.lease
    }
}

impl Ages for Log {
    fn silence(&self, node: NodeId) -> Duration {
        self.renewed.get(&node).map(Instant::elapsed).unwrap_or_default()
    }

    fn move_age(&self, group: GroupId) -> Duration {
        self.changed_groups.get(&group).map(Instant::elapsed).unwrap_or_default()
    }
}

impl Control {
    pub(super) fn found(now: Timestamp, genesis: Genesis) -> Self {
        let (id, span, voters) = (RangeId(1), Span::everything(), vec![CATALOG_HOST]);
        let range = RangeDescriptor { id, span, generation: 2, voters, incarnations: Vec::new() };
        let tenants = TENANTS.map(|id| NewTenant {
            id,
            name: format!("t{id}"),
            fingerprint: Fingerprint::default(),
            access_key: format!("a{id}"),
            salt: Default::default(),
        });
        let (order, credential_key) = (Order::by("sim"), Some(Fingerprint::default()));
        let mut state = State::default();
        for command in [
            Command::Found { cluster: ClusterId(1), genesis },
            Command::RaiseFormat(keyfall_control::state::RaiseFormat {
                to: keyfall_types::FormatVersion::NEWEST,
                readers: Default::default(),
            }),
            Command::Ranges(vec![range.clone()]),
            Command::CreateTenants { order, credential_key, tenants: tenants.into() },
        ] {
            state.apply(now, command).expect("the founding is valid");
        }
        state.view.first_ranges = Arc::new(vec![range]);
        let views = watch::Sender::new(Arc::new(state.view.clone()));
        let (earlier_views, renewed, changed_groups, fences_stored) = Default::default();
        let log = Mutex::new(Log { state, earlier_views, renewed, changed_groups });
        Self { log, views, fences_stored }
    }

    pub fn state(&self) -> State {
        self.log.lock().state.clone()
    }

    pub fn view(&self) -> Arc<ClusterView> {
        self.views.borrow().clone()
    }

    fn note_fences(&self, node: NodeId, start: Start, fenced: Revision) {
        self.fences_stored.send_modify(|stored| {
            let known = stored.entry(node).or_default();
            *known = (start, fenced).max(*known);
        });
    }

    /// As the real driver: waits until each node has acknowledged the fences or lost its lease.
    /// Returns those that acknowledged.
    pub async fn fence(&self) -> Vec<NodeId> {
        let (state, mut stored) = (self.state(), self.fences_stored.subscribe());
        let up = state.view.nodes.iter().filter(|(_, node)| node.up);
        let up: Vec<_> =
            up.map(|(id, node)| (*id, node.start, self.log.lock().lease_end(*id))).collect();
        let mut acknowledged = Vec::new();
        for (id, start, lease_end) in up {
            let has_stored = stored.wait_for(|stored| {
                stored.get(&id).is_some_and(|at| at.0 >= start && at.1 >= state.fence_revision)
            });
            if timeout_at(lease_end, has_stored).await.is_ok() {
                acknowledged.push(id);
            }
        }
        acknowledged
    }

    async fn update_from(&self, have: Revision) -> Arc<ViewUpdate> {
        _ = self.views.subscribe().wait_for(|view| view.revision > have).await;
        let view = self.view();
        Arc::new(match self.log.lock().earlier_views.get(&have) {
            Some(old) => ViewUpdate::Delta(view.delta_since(old)),
            None => ViewUpdate::Whole(ClusterView::clone(&view)),
        })
    }
}

impl Cluster {
    /// Takes a moment, in which others may overtake, and now and then as long as an election.
    pub async fn commit(&self, command: Command) -> ControlResult<Outcome> {
        sleep(random_ms(if rand::random_bool(0.01) { 0..=400 } else { 0..=2 })).await;
        let mut log = self.control.log.lock();
        if let Command::Renew(renewals) = &command {
            log.renewed.extend(renewals.iter().map(|(node, _)| (*node, Instant::now())));
        }
        let destructions = log.state.destructions.len();
        let outcome = log.state.apply(self.trace.now(), command);
        let old = self.control.view();
        if log.state.view.revision != old.revision {
            let state = log.state.clone();
            let groups = changes(&old.groups, &state.view.groups);
            log.changed_groups.extend(groups.map(|(id, _)| (*id, Instant::now())));
            log.earlier_views.insert(old.revision, old.clone());
            drop(log);
            self.note_changes(&old, &state.view);
            oracle::check_key_states(&old, &state.view);
            self.control.views.send_replace(Arc::new(state.view.clone()));
            oracle::check_changed_groups(self, &old, &state.view);
            for destroyed in state.destructions.values().skip(destructions) {
                oracle::check_destruction(self, destroyed.tenant, &destroyed.versions);
            }
        }
        outcome
    }

    fn note_changes(&self, old: &ClusterView, new: &ClusterView) {
        for (id, node) in changes(&old.nodes, &new.nodes) {
            let node = node.map(|node| (node.membership, node.up, node.incarnation, node.start));
            self.trace.note("node-change", (id, node));
        }
        for (id, group) in changes(&old.groups, &new.groups) {
            let members = group.map(|group| group.members.map(|m| (m.node.0, m.filled)));
            let moving = group.and_then(|group| group.moving).map(|m| (m.from.0, m.to.0));
            self.trace.note(
                if moving.is_some() { "move" } else { "group-change" },
                (id, members, moving),
            );
        }
    }

    /// Every key node answers as if it led.
    pub(super) fn serve_control(self: &Arc<Self>, net: &Net) {
        self.answer(net, |cluster, node, request: Register| async move {
            match cluster.commit(Command::Register(node, request)).await? {
                Outcome::Registered(registered) => Ok(registered),
                other => unreachable!("a registration gave {other:?}"),
            }
        });
        self.answer(net, |cluster, node, Renew { renewal, fenced, .. }| async move {
            cluster.control.note_fences(node, renewal.start, fenced);
            Ok(match cluster.commit(Command::Renew(vec![(node, renewal)])).await? {
                Outcome::Renewed { revision, granted } if granted[0] => Grant::Lease {
                    revision,
                    time: cluster.trace.now(),
                    steady: Some(cluster.trace.now()),
                },
                _ => Grant::Superseded,
            })
        });
        self.answer(net, |cluster, node, Acknowledge { start, fenced }| async move {
            cluster.control.note_fences(node, start, fenced);
            Ok(())
        });
        self.answer(net, |cluster, _, WatchView { have }| async move {
            timeout(LONGEST_POLL, cluster.control.update_from(have)).await.ok()
        });
        self.answer(net, |cluster, node, filled: GroupFilled| async move {
            if filled.in_doubt {
                cluster.trace.note("fill-in-doubt", (node, filled.group));
                cluster.doubted.lock().insert(filled.group);
            }
            cluster.commit(Command::GroupFilled(node, filled)).await.map(drop)
        });
        self.answer(net, |cluster, node, DiskErased { incarnation }| async move {
            cluster.trace.note("disk-erased", node);
            cluster.commit(Command::DiskErased(node, incarnation)).await.map(drop)
        });
        self.answer(net, |cluster, _, _: FindRanges| async move {
            Ok(cluster.control.view().first_ranges.to_vec())
        });
    }

    pub(super) fn answer<R: Request, F>(
        self: &Arc<Self>,
        net: &Net,
        handler: fn(Arc<Self>, NodeId, R) -> F,
    ) where
        F: Future<Output = R::Reply> + Send + 'static,
    {
        let cluster = self.clone();
        net.handle(move |peer, request| handler(cluster.clone(), peer.node, request));
    }

    /// The leader's chores: ending leases, and planning moves and evictions.
    pub(super) async fn lead_control(self: Arc<Self>) {
        loop {
            sleep(TICK).await;
            let (ended, steps) = {
                let log = self.control.log.lock();
                let up = log.state.view.nodes.iter().filter(|(_, node)| node.up);
                let ended = up.filter(|(id, _)| log.lease_end(**id) <= Instant::now());
                let ended = ended.map(|(id, _)| (*id, log.state.nodes[id].renewals));
                (ended.collect::<Vec<_>>(), planner::plan(&log.state, &*log))
            };
            if !ended.is_empty() {
                _ = self.commit(Command::Expire(ended)).await;
            }
            if !steps.is_empty() {
                _ = self.commit(Command::Plan(steps)).await;
            }
        }
    }
}
