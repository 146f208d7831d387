//! The nodes, and their faults.

use std::collections::BTreeMap;
use std::future::ready;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use keyfall_catalog::{Catalog, Ranges};
use keyfall_disk::MemoryDisk;
use keyfall_member::{FakeHandle, Member};
use keyfall_net::memory::Network;
use keyfall_net::{Net, Role, Score};
use keyfall_objects::{BucketName, BucketState, Command, Phase};
use keyfall_proto::catalog::{Position, RangeDescriptor, Span};
use keyfall_proto::store::DropCopies;
use keyfall_proto::view::{ClusterView, Group, GroupMember, Membership, Node, NodeKind};
use keyfall_types::{FormatVersion, GroupId, Incarnation, NodeId, RangeId, Start, TenantId};
use rand::rngs::SmallRng;
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};

use crate::Scenario;
use crate::control::{Control, VOTERS};
use crate::disk::TimedDisk;
use crate::load::{Object, first_cuts};
use crate::machines::{Machines, is_restless};
use crate::report::Observation;

const CONTROL: NodeId = NodeId(100_000);

pub fn bucket() -> BucketName {
    BucketName { tenant: TenantId(1), name: "bucket".into() }
}

pub struct StorageNode {
    pub net: Net,
    pub catalog: Catalog,
    /// `None` once the node is killed.
    ranges: Option<Ranges>,
    views: FakeHandle,
    disk: Arc<TimedDisk>,
}

impl StorageNode {
    /// Starts the work that would only slow the preload.
    pub fn begin(&self, scenario: &Scenario) {
        if scenario.probes {
            self.views.start_probing();
        }
    }
}

pub struct Cluster {
    pub machines: Machines,
    pub nodes: Vec<StorageNode>,
    pub control: Control,
    network: Network,
    published: ClusterView,
    /// They are killed or frozen.
    lost: Vec<usize>,
    /// By the node, its start and the method.
    calls_so_far: BTreeMap<(NodeId, Start, &'static str), u64>,
    terms: BTreeMap<RangeId, u64>,
}

impl Cluster {
    pub async fn start(scenario: &Scenario) -> Self {
        let (view, network) = (first_view(scenario), Network::new(scenario.seed));
        let (machines, mut nodes) = (Machines::start(scenario), Vec::new());
        let carrier = machines.clone();
        network.carry_with(move |message| carrier.carry(message));
        let control = Control::start(&network.join(CONTROL, Role::Key), view.clone());
        for id in view.nodes.keys() {
            let files = Arc::new(MemoryDisk::new(1 << 36));
            let disk = TimedDisk { files, machines: machines.clone(), node: id.0 as usize };
            nodes.push(start_node(network.join(*id, Role::Storage), &view, Arc::new(disk)).await);
        }
        let open_bucket = async |range: &RangeDescriptor| {
            let at = range.span.start.clone().max(bucket().span("").start);
            let state = BucketState { epoch: 1, phase: Phase::Open, config: Default::default() };
            let installed =
                nodes[0].catalog.write(Command::Install { bucket: bucket(), at, state });
            installed.await.expect("an idle range answers").expect("the bucket is new");
        };
        join_all(view.first_ranges.iter().map(open_bucket)).await;
        let (lost, calls_so_far, terms) = Default::default();
        Self { machines, nodes, control, network, published: view, lost, calls_so_far, terms }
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
    pub fn inject_faults(&mut self, scenario: &Scenario) -> &[usize] {
        let hottest = bucket().object(Object::hottest(scenario).key()).position();
        let leader = self.leaders().into_iter().find(|(range, ..)| range.span.contains(&hottest));
        let mut victims = Vec::from_iter(0..self.nodes.len());
        victims.shuffle(&mut rand::rng());
        let slow = victims.iter().rev().take((scenario.slow * victims.len() as f64) as usize);
        slow.for_each(|node| self.machines.set_cores(*node, scenario.cores * scenario.slowed_to));
        victims.sort_by_key(|node| leader.as_ref().is_none_or(|(_, leader, _)| node != leader));
        victims.truncate(scenario.kill.saturating_add(scenario.freeze));
        for (nth, node) in victims.iter().copied().enumerate() {
            if nth < scenario.kill {
                self.network.crash(NodeId(node as u32));
                self.nodes[node].ranges = None;
            } else {
                self.machines.freeze(node, scenario.faults_last);
            }
        }
        self.lost = victims;
        &self.lost
    }

    /// Control marks a node as down once its lease has run out.
    pub fn expire_leases(&mut self) {
        let view = &mut self.control.view;
        for node in &self.lost {
            (view.nodes[&NodeId(*node as u32)].up, view.revision) = (false, view.revision.next());
        }
    }

    /// Returns the nodes that run again.
    pub async fn end_faults(&mut self, scenario: &Scenario) -> Vec<usize> {
        (0..self.nodes.len()).for_each(|node| self.machines.set_cores(node, scenario.cores));
        let (returned, view) = (std::mem::take(&mut self.lost), &mut self.control.view);
        for node in returned.iter().copied() {
            let (id, was_killed) = (NodeId(node as u32), self.nodes[node].ranges.is_none());
            (view.nodes[&id].up, view.revision) = (true, view.revision.next());
            if was_killed {
                view.nodes[&id].start.0 += 1;
                self.machines.drop_links(node);
                let (net, disk) = (self.network.join(id, Role::Storage), &self.nodes[node].disk);
                self.nodes[node] = start_node(net, view, disk.clone()).await;
                self.nodes[node].begin(scenario);
            }
            self.nodes.iter().for_each(|peer| peer.net.note_return(id));
        }
        returned
    }

    /// Control hears the nodes that run, and they get its view. Call this each second.
    pub fn renew(&mut self, scenario: &Scenario) {
        if scenario.probes {
            let running = self.nodes.iter().enumerate().filter(|it| !self.lost.contains(&it.0));
            self.control.look(running.map(|(_, node)| (node.net.me(), node.views.observe())));
        }
        let (view, old) = (&self.control.view, &self.published);
        if view.revision == old.revision {
            return;
        }
        let marked = old.conditions.keys().chain(view.conditions.keys());
        let score = |id| view.condition(id).limp.map_or(Score::Good, |_| Score::Limping);
        let scores = BTreeMap::from_iter(marked.map(|id| (*id, score(*id))));
        for node in &self.nodes {
            scores.iter().for_each(|(id, score)| node.net.mark(*id, *score));
            node.views.publish(view.clone());
        }
        self.published = view.clone();
    }

    /// What has happened since this was last called.
    pub fn observe(&mut self) -> Observation {
        let mut calls = BTreeMap::<_, u64>::new();
        let view = &self.control.view;
        for StorageNode { net, .. } in &self.nodes {
            for (method, sent) in net.calls_sent() {
                let key = (net.me(), view.nodes[&net.me()].start, method);
                let before = self.calls_so_far.insert(key, sent).unwrap_or(0);
                *calls.entry(method).or_default() += sent - before;
            }
        }
        let (leaders, mut new_leaders) = (self.leaders(), 0);
        for (range, _, term) in &leaders {
            let known = self.terms.entry(range.id).or_insert(*term);
            new_leaders += usize::from(*term > *known);
            *known = (*term).max(*known);
        }
        Observation {
            calls,
            ranges: self.control.directory.lock().range_count(),
            marked: view.limping_storage().0,
            most_at_work: *self.control.most_at_work.borrow(),
            restless_leaders: leaders.iter().filter(|(_, node, _)| is_restless(*node)).count(),
            new_leaders,
            usage: self.machines.take_usage(),
        }
    }
}

async fn start_node(net: Net, view: &ClusterView, disk: Arc<TimedDisk>) -> StorageNode {
    // Probes are spaced by the number of peers that a node has dealt with.
    view.nodes.keys().for_each(|peer| _ = net.score(*peer));
    net.handle(|_, _: DropCopies| ready(Ok(())));
    let (member, views) = Member::fake_calling(net.clone(), CONTROL, view.clone());
    let ranges = Ranges::start(net.clone(), member.clone(), disk.clone(), None).await;
    let ranges = Some(ranges.expect("a sound disk opens"));
    StorageNode { catalog: Catalog::new(net.clone(), member), net, ranges, views, disk }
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
