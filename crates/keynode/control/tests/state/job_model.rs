//! A job on 150 nodes under control's real decisions, with bytes that flow like a liquid.
//!
//! The spread of the nodes' rates is the measured one.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use keyfall_control::planner::{FinishLine, Loads};
use keyfall_control::report::Reporter;
use keyfall_control::state::{Command, Step};
use keyfall_proto::control::{NodeLoad, SweepMeter, SweepProgress};
use keyfall_types::{GroupId, NodeId};
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};

use crate::world::{TENANT, World};

const STEPS_PER_S: u32 = 5;
const STEP_S: f64 = 1.0 / STEPS_PER_S as f64;
const GROUPS_PER_NODE: f64 = 30.0;
/// A byte that is sent or received costs as much as this many that are swept.
const COST_OF_COPYING: f64 = 2.0;
/// A node reports its rate over this many.
const RATE_STEPS: usize = 30 * STEPS_PER_S as usize;
const HAND_OVER_S: f64 = 1.0;

pub const SHORT: Case = Case {
    nodes: 150,
    tenant_bytes: 12e9,
    other_bytes: 1.5e9,
    speed: 1.0,
    spell_s: f64::INFINITY,
    relieves: true,
    copies_from_quick_members: true,
};
pub const LONG: Case = Case { tenant_bytes: 800e9, other_bytes: 100e9, ..SHORT };

#[derive(Clone, Copy, Debug)]
pub struct Case {
    pub nodes: u32,
    /// These two are for each node.
    pub tenant_bytes: f64,
    pub other_bytes: f64,
    /// Tiny objects are swept and copied at this part of the usual bytes a second.
    pub speed: f64,
    /// The mean time for which a node keeps its speed.
    pub spell_s: f64,
    /// Otherwise no node has space for a share.
    pub relieves: bool,
    /// Otherwise a deputy copies from any one member, which may be the slow one.
    pub copies_from_quick_members: bool,
}

#[derive(Clone, Copy, Debug, Default)]
pub struct Outcome {
    pub seconds: f64,
    pub deputies: usize,
}

#[derive(Default)]
struct Node {
    most_bytes_per_s: f64,
    /// The part of each of `unswept`'s groups that is still to be rewritten.
    part_left: f64,
    /// Each with the time at which the node drops it.
    unswept: BTreeMap<GroupId, f64>,
    bytes_done: f64,
    swept_by_step: Vec<f64>,
    copying_bytes_per_s: f64,
}

struct Model {
    case: Case,
    world: World,
    rng: SmallRng,
    nodes: BTreeMap<NodeId, Node>,
    copied_bytes: BTreeMap<GroupId, f64>,
    now_s: f64,
}

/// The median was about 640 MB/s and the slowest 46 to 284. A tenth lost a core to their hosts.
fn draw_speed(rng: &mut SmallRng) -> f64 {
    let (kind, place) = (rng.random::<f64>(), rng.random::<f64>());
    match kind {
        ..0.015 => 46e6 * (284.0_f64 / 46.0).powf(place),
        ..0.1 => 400e6 + 160e6 * place,
        _ => 560e6 + 180e6 * place,
    }
}

impl Model {
    /// Each node shares a rebuild's rate evenly among the copies that it sends and receives.
    fn copy(&mut self) {
        let view = self.world.state.view.clone();
        let (mut flows, mut counts) = (Vec::new(), BTreeMap::<_, f64>::new());
        let share_bytes = self.case.tenant_bytes / GROUPS_PER_NODE;
        self.copied_bytes.retain(|_, copied| *copied < share_bytes);
        for id in self.copied_bytes.keys() {
            let group = &view.groups[id];
            let deputy = group.deputies[0];
            let mut sources = Vec::from_iter(group.nodes().filter(|it| view.is_quick_source(*it)));
            if !self.case.copies_from_quick_members || sources.is_empty() {
                sources = vec![group.members[id.0 as usize % 3].node];
            }
            flows.extend(sources.into_iter().map(|it| (*id, deputy.member, [it, deputy.node])));
        }
        flows.iter().flat_map(|flow| flow.2).for_each(|end| *counts.entry(end).or_default() += 1.0);
        self.nodes.values_mut().for_each(|node| node.copying_bytes_per_s = 0.0);
        for (id, member, ends) in flows {
            let share = |end| {
                let half_of_it = self.nodes[&end].most_bytes_per_s / COST_OF_COPYING / 2.0;
                half_of_it.min(128e6) / counts[&end]
            };
            let bytes_per_s = share(ends[0]).min(share(ends[1]));
            for end in ends {
                self.nodes.get_mut(&end).unwrap().copying_bytes_per_s += bytes_per_s;
            }
            let copied = self.copied_bytes.entry(id).or_default();
            *copied += bytes_per_s * STEP_S;
            if *copied >= share_bytes {
                let unswept = &mut self.nodes.get_mut(&member).unwrap().unswept;
                unswept.entry(id).and_modify(|dropped_at| *dropped_at = self.now_s + HAND_OVER_S);
            }
        }
    }

    fn sweep(&mut self) {
        for node in self.nodes.values_mut() {
            if self.rng.random_bool(STEP_S / self.case.spell_s) {
                node.most_bytes_per_s = draw_speed(&mut self.rng) * self.case.speed;
            }
            node.unswept.retain(|_, dropped_at| *dropped_at > self.now_s);
            let live = node.unswept.len() as f64 / GROUPS_PER_NODE;
            // As measured, what is left of its files takes as long as the whole files would.
            let cost = 1.0 / live.max(1.0 / GROUPS_PER_NODE);
            let copying = node.copying_bytes_per_s * COST_OF_COPYING;
            let able = (node.most_bytes_per_s * self.rng.random_range(0.8..1.2) - copying) / cost;
            let own_pace = 100e6 * (self.now_s / 0.7).exp2();
            let left = node.part_left * live * self.case.tenant_bytes;
            let swept = left.min(able.clamp(0.0, own_pace) * STEP_S);
            node.part_left *= if swept < left { 1.0 - swept / left } else { 0.0 };
            node.bytes_done += swept;
            node.swept_by_step.push(swept);
        }
    }

    fn load(&self, node: &Node) -> NodeLoad {
        let Case { tenant_bytes, other_bytes, relieves, .. } = self.case;
        let live = node.unswept.len() as f64 / GROUPS_PER_NODE;
        let bytes_left = (node.part_left * live * tenant_bytes).ceil() as u64;
        let progress =
            SweepProgress { bytes_left, bytes_done: node.bytes_done as u64, ..Default::default() };
        let recent = &node.swept_by_step[node.swept_by_step.len().saturating_sub(RATE_STEPS)..];
        NodeLoad {
            sweeps: vec![(TENANT, progress)],
            sweep_bytes_per_s: (recent.iter().sum::<f64>() / (recent.len() as f64 * STEP_S)) as u64,
            meter: SweepMeter {
                at: Duration::from_secs_f64(self.now_s),
                bytes_done: node.bytes_done as u64,
                bytes_read: node.bytes_done as u64,
                bytes_left,
            },
            stored_bytes: (node.part_left * tenant_bytes + node.bytes_done + other_bytes) as u64,
            free_bytes: if relieves { (tenant_bytes + other_bytes) as u64 } else { 0 },
            ..NodeLoad::default()
        }
    }
}

pub fn run(case: Case, seed: u64) -> Outcome {
    run_watched(case, seed, |_, _| {})
}

/// Every ten seconds, `watch` gets the time and what control would report.
pub fn run_watched(case: Case, seed: u64, mut watch: impl FnMut(f64, Reporter)) -> Outcome {
    let (mut world, mut rng) = (World::new(case.nodes), SmallRng::seed_from_u64(seed));
    world.reprotect();
    let nodes = world.state.view.storage_members().map(|(id, _)| {
        let unswept =
            world.state.view.groups_kept_on(id).map(|(id, _)| (id, f64::INFINITY)).collect();
        let most_bytes_per_s = draw_speed(&mut rng) * case.speed;
        (id, Node { most_bytes_per_s, part_left: 1.0, unswept, ..Node::default() })
    });
    let nodes = nodes.collect();
    let mut model = Model { case, world, rng, nodes, copied_bytes: BTreeMap::new(), now_s: 0.0 };
    let (mut line, mut loads, mut deputies) = (FinishLine::default(), Loads::new(), 0);
    for step in 1.. {
        model.copy();
        model.sweep();
        model.now_s = f64::from(step) * STEP_S;
        if model.nodes.values().all(|node| node.part_left == 0.0) {
            break;
        }
        // Nodes renew in cohorts.
        for id in (11..11 + case.nodes).filter(|id| (id + step) % STEPS_PER_S == 0).map(NodeId) {
            loads.insert(id, Arc::new(model.load(&model.nodes[&id])));
        }
        if step % STEPS_PER_S == 0 {
            let now = Duration::from_secs_f64(model.now_s);
            let steps = line.advance(&model.world.state, &loads, now);
            for step in &steps {
                if let Step::AppointDeputy((id, _)) = step {
                    model.copied_bytes.insert(*id, 0.0);
                    deputies += 1;
                }
            }
            if !steps.is_empty() {
                model.world.apply(Command::Plan(steps)).unwrap();
            }
            if step % (10 * STEPS_PER_S) == 0 {
                let reliefs = line.reliefs(now);
                let (now, loads) = (model.world.now.plus(now), loads.clone());
                watch(model.now_s, Reporter { now, loads, reliefs, ..model.world.reporter() });
            }
        }
    }
    Outcome { seconds: model.now_s, deputies }
}
