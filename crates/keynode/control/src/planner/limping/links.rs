//! Which end of a broken link is at fault.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use keyfall_proto::limping::{Observations, PeerWaits};
use keyfall_proto::view::ClusterView;
use keyfall_types::{NodeId, Start, WholeNode};

use super::symptoms::Reports;

/// All its peers greet a node that has returned, and the last of them may wait long.
const RETURN_TAKES: Duration = Duration::from_secs(30);

/// For each node, the nodes that do not answer it.
type Silences = BTreeMap<WholeNode, BTreeSet<WholeNode>>;

/// A node's disks share its links, so the word of any of them holds, about any disk that `counts`.
pub fn silences(reports: &Reports, counts: impl Fn(NodeId) -> bool) -> Silences {
    let mut silences = Silences::new();
    for (id, report) in reports {
        let silent = report.silent.iter().filter(|other| counts(**other));
        for other in silent.filter(|other| other.is_apart_from(&[*id])) {
            silences.entry(id.node()).or_default().insert(other.node());
        }
    }
    silences
}

/// When nodes have restarted, or come up again.
#[derive(Default)]
pub struct Returns {
    /// Each disk's start and whether it was up, at the last look.
    seen: BTreeMap<NodeId, (Start, bool)>,
    ago: BTreeMap<WholeNode, Duration>,
}

impl Returns {
    pub fn note(&mut self, view: &ClusterView, elapsed: Duration) {
        self.ago.values_mut().for_each(|ago| *ago += elapsed);
        self.ago.retain(|_, ago| *ago < RETURN_TAKES);
        for (id, node) in &view.nodes {
            let now = (node.start, node.up);
            let before = self.seen.insert(*id, now).filter(|(start, _)| *start > Start(0));
            if node.up && before.is_some_and(|before| before != now) {
                self.ago.insert(id.node(), Duration::ZERO);
            }
        }
    }

    fn is_returning(&self, node: WholeNode) -> bool {
        self.ago.contains_key(&node)
    }
}

/// The nodes that have several broken links which no other node explains, or none if they are over
/// `most`. Either end of a single link may be at fault, so that counts against neither.
pub fn ends_of_broken_links(
    reports: &Reports,
    returns: &Returns,
    explained: &BTreeSet<WholeNode>,
    most: usize,
) -> Vec<WholeNode> {
    let counts = |id: NodeId| reports.contains_key(&id) && !explained.contains(&id.node());
    let mut silences = silences(reports, counts);
    silences.retain(|id, _| !explained.contains(id));
    // A full report may stand for any number of links.
    let is_full = |id| silences.get(&id).is_some_and(|it| it.len() >= Observations::MANY_SILENT);
    if silences.keys().filter(|id| is_full(**id)).count() > most {
        return Vec::new();
    }
    let gets_no_answer = |report: &Observations| {
        report.peers.values().map(|it| it.wait_ms).min() == Some(PeerWaits::UNANSWERED)
    };
    let cannot_call = reports.iter().filter(|(_, report)| gets_no_answer(report));
    let cannot_call = BTreeSet::from_iter(cannot_call.map(|(id, _)| id.node()));
    // For each node, the other ends of the links that count against it.
    let mut links = BTreeMap::<_, BTreeSet<_>>::new();
    for (caller, silent) in &silences {
        for callee in silent {
            links.entry(*callee).or_default().insert(*caller);
            if !returns.is_returning(*callee) || cannot_call.contains(caller) {
                links.entry(*caller).or_default().insert(*callee);
            }
        }
    }
    let mut ends = Vec::new();
    while ends.len() <= most {
        let suspects = links.iter().filter(|(_, others)| others.len() > 1);
        let worst = suspects
            .max_by_key(|(id, others)| (cannot_call.contains(id), others.len(), is_full(**id)));
        let Some((&id, _)) = worst else { return ends };
        links.remove(&id);
        links.values_mut().for_each(|others| _ = others.remove(&id));
        ends.push(id);
    }
    Vec::new()
}
