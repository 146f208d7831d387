//! Which marks there is room for.
//!
//! The others must carry what marked nodes shed, which may get them accused in turn. So a third of
//! the nodes have a place at most, and a place changes hands slowly.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use keyfall_proto::limping::Symptom;
use keyfall_proto::view::{ClusterView, count_nodes};
use keyfall_types::{NodeId, WholeNode};

use super::symptoms::{Finding, Reports, most_suspects, unreached};
use super::{Case, RECOVERY};

/// A node whose mark ends carries its share only once it and its load balancer have heard of that.
const VACANT_FOR: Duration = Duration::from_secs(3);

/// Each has places of its own.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Kind {
    KeyNode,
    StorageNode,
    /// Its node goes on serving.
    SlowFurtherDisk,
}

impl Kind {
    fn of(view: &ClusterView, id: NodeId, case: &Case) -> Self {
        if !view.is_storage(id) {
            Self::KeyNode
        } else if id.is_further_disk() && case.limp.symptom == Symptom::SlowDisk {
            Self::SlowFurtherDisk
        } else {
            Self::StorageNode
        }
    }

    fn places(self, view: &ClusterView) -> usize {
        let is_alike = |id: &NodeId| view.is_storage(*id) == (self != Self::KeyNode);
        let up = view.nodes.keys().copied().filter(|id| view.is_up(*id));
        most_suspects(count_nodes(up.filter(is_alike)))
    }
}

/// The greatest claims get the places.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Claim {
    /// It is sick, or was marked only lately.
    keeps_its_place: bool,
    is_unreached: bool,
    is_dire: bool,
    is_marked: bool,
    well_for: Reverse<Duration>,
}

/// For each kind, the nodes that hold a place or have just left one, and how long ago.
#[derive(Default)]
pub struct Places(BTreeMap<Kind, BTreeMap<WholeNode, Duration>>);

impl Places {
    pub fn pass(&mut self, elapsed: Duration) {
        for holders in self.0.values_mut() {
            holders.values_mut().for_each(|ago| *ago += elapsed);
            holders.retain(|_, ago| *ago < VACANT_FOR);
        }
    }

    /// Closes the cases for which there is no place.
    pub fn allot(
        &mut self,
        view: &ClusterView,
        reports: &Reports,
        findings: &BTreeMap<NodeId, Finding>,
        cases: &mut BTreeMap<NodeId, Case>,
    ) {
        for (kind, mut claims) in claims(view, reports, findings, cases) {
            let (places, holders) = (kind.places(view), self.0.entry(kind).or_default());
            let marked = claims.iter().filter(|(claim, _)| claim.is_marked);
            holders.extend(marked.map(|(_, id)| (id.node(), Duration::ZERO)));
            claims.sort_unstable();
            let mut chosen = BTreeSet::new();
            for (_, id) in claims.into_iter().rev() {
                let node = id.node();
                if chosen.len() < places {
                    chosen.insert(node);
                }
                let is_free = holders.len() < places || holders.contains_key(&node);
                if chosen.contains(&node) && is_free {
                    holders.insert(node, Duration::ZERO);
                } else {
                    cases.remove(&id);
                }
            }
        }
    }
}

/// A node that is down needs no place.
fn claims(
    view: &ClusterView,
    reports: &Reports,
    findings: &BTreeMap<NodeId, Finding>,
    cases: &BTreeMap<NodeId, Case>,
) -> BTreeMap<Kind, Vec<(Claim, NodeId)>> {
    let unreached = unreached(view, reports);
    let mut claims = BTreeMap::<_, Vec<_>>::new();
    for (id, case) in cases.iter().filter(|(id, _)| view.is_up(**id)) {
        let is_marked = view.condition(*id).limp.is_some();
        let claim = Claim {
            is_unreached: unreached.contains(id),
            keeps_its_place: is_marked && (case.limp.is_sickness || case.age < RECOVERY),
            is_dire: findings.get(id).is_some_and(|finding| finding.is_dire),
            is_marked,
            well_for: Reverse(case.well_for),
        };
        claims.entry(Kind::of(view, *id, case)).or_default().push((claim, *id));
    }
    claims
}
