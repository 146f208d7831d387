//! The nodes, and a stand-in for control.

use std::collections::BTreeMap;
use std::future::ready;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use keyfall_catalog::{Catalog, Ranges};
use keyfall_control::state::Directory;
use keyfall_disk::MemoryDisk;
use keyfall_member::{FakeHandle, Member};
use keyfall_net::memory::Network;
use keyfall_net::{Net, Role};
use keyfall_objects::{BucketName, BucketState, Command, Phase};
use keyfall_proto::catalog::{Position, RangeDescriptor, Span};
use keyfall_proto::control::{FindRanges, PlaceRange, ReportRanges};
use keyfall_proto::store::DropCopies;
use keyfall_proto::view::{ClusterView, Group, GroupMember, Membership, Node, NodeKind};
use keyfall_types::{FormatVersion, GroupId, Incarnation, NodeId, RangeId, Start, TenantId};
use parking_lot::Mutex;
use rand::rngs::SmallRng;
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};

use crate::Scenario;
use crate::disk::TimedDisk;
use crate::load::{Object, first_cuts};
use crate::machines::{Machines, is_restless};
use crate::report::Observation;

const CONTROL: NodeId = NodeId(100_000);
const VOTERS: usize = 5;
/// Control marks a node as down once its lease has run out.
const LEASE: Duration = Duration::from_secs(5);

pub fn bucket() -> BucketName {
    BucketName { tenant: TenantId(1), name: "bucket".into() }
}

pub struct StorageNode {
    pub net: Net,
    pub catalog: Catalog,
    /// `None` once the node is killed.
    ranges: Option<Ranges>,
    views: FakeHandle,
}

pub struct Cluster {
    pub machines: Machines,
    pub nodes: Vec<StorageNode>,
    network: Network,
    view: ClusterView,
    directory: Arc<Mutex<Directory>>,
    calls_so_far: BTreeMap<&'static str, u64>,
    terms: BTreeMap<RangeId, u64>,
}

impl Cluster {
    pub async fn start(scenario: &Scenario) -> Self {
        let (view, network) = (first_view(scenario), Network::new(scenario.seed));
        let (machines, mut nodes) = (Machines::start(scenario), Vec::new());
        let carrier = machines.clone();
        network.carry_with(move |message| carrier.carry(message));
        let directory = serve_control(&network.join(CONTROL, Role::Key), &view);
        for id in view.nodes.keys() {
            nodes.push(start_node(network.join(*id, Role::Storage), &view, machines.clone()).await);
        }
        let open_bucket = async |range: &RangeDescriptor| {
            let at = range.span.start.clone().max(bucket().span("").start);
            let state = BucketState { epoch: 1, phase: Phase::Open, config: Default::default() };
            let installed =
                nodes[0].catalog.write(Command::Install { bucket: bucket(), at, state });
            installed.await.expect("an idle range answers").expect("the bucket is new");
        };
        join_all(view.first_ranges.iter().map(open_bucket)).await;
        let (calls_so_far, terms) = Default::default();
        Self { machines, nodes, network, view, directory, calls_so_far, terms }
    }

    /// Each range that a node takes itself to lead, with that node and its term.
    fn leaders(&self) -> Vec<(RangeDescriptor, usize, u64)> {
        let mut leaders = Vec::new();
        for (number, node) in self.nodes.iter().enumerate() {
            let led = node.ranges.iter().flat_map(Ranges::hosted).filter(|(_, it)| it.is_leader);
            leaders.extend(led.map(|(range, status)| (range, number, status.term)));
        }
        leaders
    }

    /// Returns the nodes that it has killed or frozen.
    pub fn inject_faults(&mut self, scenario: &Scenario) -> Vec<usize> {
        let hottest = bucket().object(Object::hottest(scenario).key()).position();
        let leader = self.leaders().into_iter().find(|(range, ..)| range.span.contains(&hottest));
        let mut victims = Vec::from_iter(0..self.nodes.len());
        victims.shuffle(&mut rand::rng());
        victims.sort_by_key(|node| leader.as_ref().is_none_or(|(_, leader, _)| node != leader));
        victims.truncate(scenario.kill.saturating_add(scenario.freeze));
        for (nth, node) in victims.iter().copied().enumerate() {
            let id = NodeId(node as u32);
            if nth < scenario.kill {
                self.network.crash(id);
                self.nodes[node].ranges = None;
            } else {
                self.machines.freeze(node);
            }
            (self.view.nodes[&id].up, self.view.revision) = (false, self.view.revision.next());
        }
        let handles: Vec<_> = self.nodes.iter().map(|node| node.views.clone()).collect();
        let view = self.view.clone();
        tokio::spawn(async move {
            tokio::time::sleep(LEASE).await;
            handles.iter().for_each(|handle| handle.publish(view.clone()));
        });
        victims
    }

    /// What has happened since this was last called.
    pub fn observe(&mut self) -> Observation {
        let mut calls = BTreeMap::<_, u64>::new();
        for (method, sent) in self.nodes.iter().flat_map(|node| node.net.calls_sent()) {
            *calls.entry(method).or_default() += sent;
        }
        for (method, sent) in &mut calls {
            *sent -= self.calls_so_far.insert(method, *sent).unwrap_or(0);
        }
        let (leaders, mut new_leaders) = (self.leaders(), 0);
        for (range, _, term) in &leaders {
            let known = self.terms.entry(range.id).or_insert(*term);
            new_leaders += usize::from(*term > *known);
            *known = (*term).max(*known);
        }
        Observation {
            calls,
            ranges: self.directory.lock().range_count(),
            restless_leaders: leaders.iter().filter(|(_, node, _)| is_restless(*node)).count(),
            new_leaders,
            usage: self.machines.take_usage(),
        }
    }
}

async fn start_node(net: Net, view: &ClusterView, machines: Machines) -> StorageNode {
    // Probes are spaced by the number of peers that a node has dealt with.
    view.nodes.keys().for_each(|peer| _ = net.score(*peer));
    net.handle(|_, _: DropCopies| ready(Ok(())));
    let (member, views) = Member::fake_calling(net.clone(), CONTROL, view.clone());
    let disk = TimedDisk {
        files: Arc::new(MemoryDisk::new(1 << 36)),
        machines,
        node: net.me().0 as usize,
    };
    let ranges = Ranges::start(net.clone(), member.clone(), Arc::new(disk), None).await;
    let ranges = Some(ranges.expect("an empty disk opens"));
    StorageNode { catalog: Catalog::new(net.clone(), member), net, ranges, views }
}

fn first_ranges(scenario: &Scenario) -> Vec<RangeDescriptor> {
    let Scenario { nodes, seed, .. } = *scenario;
    let mut random = SmallRng::seed_from_u64(seed);
    let cuts = first_cuts(scenario, &mut random);
    let ranges = cuts.len() as u64 + 1;
    let cut = |nth: u64| bucket().object(cuts[nth as usize - 1].clone()).position();
    let describe = |nth: u64| {
        let mut voters = vec![NodeId(nth as u32 % nodes)];
        while voters.len() < VOTERS {
            let drawn = NodeId(random.random_range(0..nodes));
            voters.extend(Some(drawn).filter(|drawn| !voters.contains(drawn)));
        }
        let start = if nth == 0 { Position::default() } else { cut(nth) };
        let span = Span { start, end: (nth + 1 < ranges).then(|| cut(nth + 1)) };
        RangeDescriptor { id: RangeId(nth), span, generation: 1, voters, incarnations: Vec::new() }
    };
    (0..ranges).map(describe).collect()
}

fn first_view(scenario: &Scenario) -> ClusterView {
    let first_ranges = Arc::new(first_ranges(scenario));
    let mut view =
        ClusterView { format: FormatVersion::NEWEST, first_ranges, ..Default::default() };
    if let Some(seconds) = scenario.grace {
        view.settings.delete_grace = Duration::from_secs(seconds);
    }
    for id in 0..scenario.nodes {
        let (name, address, zone) = Default::default();
        let (kind, membership) = (NodeKind::Storage, Membership::Member);
        let (incarnation, start) = (Incarnation::FIRST, Start(1));
        let node = Node { name, kind, address, zone, incarnation, start, membership, up: true };
        view.nodes.insert(NodeId(id), node);
        let member =
            |step| GroupMember { node: NodeId((id + step) % scenario.nodes), filled: true };
        let group = Group::new([0, 1, 3].map(member));
        view.groups.insert(GroupId(id), group);
    }
    view
}

/// Keeps control's own directory. A range that scatters gets the nodes with the fewest voters.
fn serve_control(net: &Net, view: &ClusterView) -> Arc<Mutex<Directory>> {
    let directory = Arc::new(Mutex::new(Directory::default()));
    view.first_ranges.iter().for_each(|range| directory.lock().insert(range.clone()));
    let known = directory.clone();
    net.handle(move |_, ReportRanges { ranges }| {
        ranges.into_iter().for_each(|range| known.lock().insert(range));
        ready(Ok(()))
    });
    let known = directory.clone();
    net.handle(move |_, FindRanges { from, limit }| {
        ready(Ok(known.lock().onward_from(&from).take(limit as usize).cloned().collect()))
    });
    let loads = Vec::from_iter(view.nodes.keys().map(|id| (directory.lock().ranges_on(*id), *id)));
    let placement = Mutex::new((loads, BTreeMap::<RangeId, Vec<NodeId>>::new()));
    net.handle(move |_, PlaceRange { range }| {
        let (loads, placed) = &mut *placement.lock();
        if range.voters.is_empty() && !placed.contains_key(&range.id) {
            loads.sort_by_cached_key(|(load, _)| (*load, rand::random::<u32>()));
            loads[..VOTERS].iter_mut().for_each(|(load, _)| *load += 1);
            placed.insert(range.id, loads[..VOTERS].iter().map(|(_, node)| *node).collect());
        }
        ready(Ok(placed.get(&range.id).cloned().unwrap_or(range.voters)))
    });
    directory
}
