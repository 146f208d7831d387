//! Which nodes stand out in the latest reports.
//!
//! A node is measured against the median of its kind, so load on all of them singles out none.

use std::collections::{BTreeMap, BTreeSet};

use keyfall_proto::limping::{Observations, PeerWaits, Symptom, have_common_cause};
use keyfall_proto::view::{ClusterView, by_node, count_nodes, one_of_each_node};
use keyfall_types::NodeId;

use super::links::{Returns, ends_of_broken_links};

/// A node stands out if it waits this many times as long as the median node.
const TIMES_USUAL: u32 = 4;
const PROBES: Scale = Scale { limps_at_ms: 40, is_grave_at_ms: 80, is_dire_at_ms: 500 };
const SYNCS: Scale = Scale { limps_at_ms: 100, is_grave_at_ms: 250, is_dire_at_ms: 1500 };
/// A node that loses a twentieth of its packets has about four, which its wait seldom shows.
const LIMPS_AT_LONG_STALLS: u32 = 3;

pub type Reports<'a> = BTreeMap<NodeId, &'a Observations>;
/// For each node, its watchers and what they waited.
type Testimony = BTreeMap<NodeId, Vec<(NodeId, PeerWaits)>>;

#[derive(Clone, Copy)]
pub struct Finding {
    pub symptom: Symptom,
    pub blame: Blame,
    /// It is too grave for load or a lack of CPU to explain, or of another kind.
    pub is_dire: bool,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Blame {
    None,
    /// It is dire, and only the node's own work could explain it, and not for long.
    IfItLasts,
    /// It is grave, and nothing but a fault of this node explains it.
    Full,
}

struct Scale {
    limps_at_ms: u32,
    is_grave_at_ms: u32,
    /// A sound node sheds load long before its work slows it this much.
    is_dire_at_ms: u32,
}

impl Scale {
    fn blame(&self, is_grave: bool, wait_ms: u32, report: &Observations) -> Blame {
        match (is_grave, report.is_busy) {
            (true, false) => Blame::Full,
            (true, true) if wait_ms >= self.is_dire_at_ms => Blame::IfItLasts,
            _ => Blame::None,
        }
    }

    fn bar(&self, usual_ms: u32) -> u32 {
        self.limps_at_ms.max(usual_ms.saturating_mul(TIMES_USUAL))
    }

    /// The nodes that stand out, each with whether its wait is grave while most nodes are at ease.
    fn outliers(&self, view: &ClusterView, waits: &BTreeMap<NodeId, u32>) -> Vec<(NodeId, bool)> {
        let usual = lower_median(waits.values().copied());
        let bar = self.bar(usual);
        let bar_for = |id| if view.condition(id).limp.is_some() { bar / 2 } else { bar };
        let is_grave = |wait| wait >= self.is_grave_at_ms.max(bar) && usual < self.limps_at_ms / 2;
        let outliers = waits.iter().filter(|(id, wait)| **wait > bar_for(**id));
        outliers.map(|(id, wait)| (*id, is_grave(*wait))).collect()
    }
}

/// More than half of the values are at least this.
pub fn lower_median(values: impl Iterator<Item = u32>) -> u32 {
    let mut values: Vec<_> = values.collect();
    let Some(last) = values.len().checked_sub(1) else { return 0 };
    *values.select_nth_unstable(last / 2).1
}

/// A watcher that finds fault with most of its peers is left out.
fn testimony(reports: &Reports) -> Testimony {
    let mut testimony = Testimony::new();
    let typical = |report: &Observations| lower_median(report.peers.values().map(|it| it.wait_ms));
    let watchers = reports.values().filter(|report| !report.peers.is_empty());
    let bar = PROBES.bar(lower_median(watchers.map(|report| typical(report))));
    for (watcher, report) in reports {
        if typical(report) <= bar {
            for (id, waits) in &report.peers {
                testimony.entry(*id).or_default().push((*watcher, *waits));
            }
        }
    }
    testimony.retain(|_, watchers| watchers.len() > 1);
    testimony
}

/// For each node, the figure that most of its watchers reach.
fn agreed(
    alike: &Reports,
    testimony: &Testimony,
    figure: impl Fn(&PeerWaits) -> u32,
) -> BTreeMap<NodeId, u32> {
    let of = |id| Some(lower_median(testimony.get(id)?.iter().map(|(_, waits)| figure(waits))));
    alike.keys().filter_map(|id| Some((*id, of(id)?))).collect()
}

/// The nodes that answer none of their watchers, or not most of those that can call out at all.
///
/// They are found however many they are. Without any marks, their silence would count against their partners.
pub fn unreached(view: &ClusterView, reports: &Reports) -> BTreeSet<NodeId> {
    #[derive(Default)]
    struct Watchers {
        answered: usize,
        unanswered: usize,
        /// Those of the unanswered that another storage node answers.
        credible: usize,
    }
    let mut all = BTreeMap::<_, Watchers>::new();
    for report in reports.values() {
        let peers = || report.peers.iter().filter(|(id, _)| view.is_storage(**id));
        let can_call = peers().any(|(_, waits)| waits.wait_ms < PeerWaits::UNANSWERED);
        for (id, waits) in peers() {
            let (its, is_answered) =
                (all.entry(*id).or_default(), waits.wait_ms < PeerWaits::UNANSWERED);
            its.answered += usize::from(is_answered);
            its.unanswered += usize::from(!is_answered);
            its.credible += usize::from(!is_answered && can_call);
        }
    }
    all.retain(|_, its| its.unanswered > 1 && (its.answered == 0 || its.credible > its.answered));
    all.into_keys().filter(|id| reports.contains_key(id)).collect()
}

/// The rest must carry what these shed. One zone of three may limp as a whole.
pub fn most_suspects(nodes: usize) -> usize {
    nodes.div_ceil(3)
}

/// `reports` are of the disks that still renew. One that has stopped is down, or soon will be.
pub fn findings(
    view: &ClusterView,
    reports: &Reports,
    returns: &Returns,
) -> BTreeMap<NodeId, Finding> {
    let testimony = testimony(reports);
    let nodes = one_of_each_node(reports.keys().copied()).map(|id| (id, reports[&id]));
    let (storage, key_nodes) = nodes.partition(|(id, _)| view.is_storage(*id));
    let kinds: [Reports; 2] = [storage, key_nodes];
    let mut findings = kinds
        .iter()
        .flat_map(|alike| findings_among(view, alike, &testimony, reports, returns))
        .collect();
    add_further_disks(view, reports, &mut findings);
    findings
}

/// A node's first running disk has stood for it. The others limp with that one, unless it is only
/// slow, or else by their own syncs.
fn add_further_disks(
    view: &ClusterView,
    reports: &Reports,
    findings: &mut BTreeMap<NodeId, Finding>,
) {
    let disks = reports.iter().filter(|(id, _)| view.is_storage(**id));
    let syncs = BTreeMap::from_iter(disks.map(|(id, report)| (*id, report.disk_wait_ms)));
    let slow = BTreeMap::from_iter(SYNCS.outliers(view, &syncs));
    let (suspects, all) = (count_nodes(slow.keys().copied()), count_nodes(syncs.keys().copied()));
    let are_few = !have_common_cause(suspects, all);
    let nodes = by_node(syncs.keys().copied());
    for id in nodes.values().flat_map(|disks| &disks[1..]) {
        let of_node =
            findings.get(&nodes[&id.node()][0]).filter(|it| it.symptom != Symptom::SlowDisk);
        let own = slow.get(id).filter(|_| suspects <= most_suspects(all));
        let own = own.map(|is_grave| Finding {
            symptom: Symptom::SlowDisk,
            blame: SYNCS.blame(*is_grave && are_few, syncs[id], reports[id]),
            is_dire: syncs[id] >= SYNCS.is_dire_at_ms,
        });
        findings.extend(of_node.copied().or(own).map(|finding| (*id, finding)));
    }
}

fn findings_among(
    view: &ClusterView,
    alike: &Reports,
    testimony: &Testimony,
    reports: &Reports,
    returns: &Returns,
) -> BTreeMap<NodeId, Finding> {
    let zone = |id: &NodeId| &view.nodes[id].zone;
    let mut findings = BTreeMap::new();
    let waits = agreed(alike, testimony, |it| it.wait_ms);
    for (id, is_grave) in PROBES.outliers(view, &waits) {
        let accusers = testimony[&id].iter().filter(|(_, it)| it.wait_ms > PROBES.limps_at_ms);
        let zones: BTreeSet<_> = accusers.map(|(watcher, _)| zone(watcher)).collect();
        // If one other zone alone complains, the link between the two zones may be at fault.
        let is_its_own = is_grave && (zones.len() > 1 || zones.contains(zone(&id)));
        let (symptom, blame) = match waits[&id] {
            PeerWaits::UNANSWERED if is_its_own => (Symptom::NoAnswers, Blame::Full),
            PeerWaits::UNANSWERED => (Symptom::NoAnswers, Blame::None),
            wait_ms => (Symptom::LateAnswers, PROBES.blame(is_its_own, wait_ms, alike[&id])),
        };
        findings
            .insert(id, Finding { symptom, blame, is_dire: waits[&id] >= PROBES.is_dire_at_ms });
    }
    let syncs = alike.iter().map(|(id, report)| (*id, report.disk_wait_ms)).collect();
    for (id, is_grave) in SYNCS.outliers(view, &syncs) {
        let finding = Finding { symptom: Symptom::SlowDisk, blame: Blame::None, is_dire: false };
        let Finding { blame, is_dire, .. } = findings.entry(id).or_insert(finding);
        *is_dire |= syncs[&id] >= SYNCS.is_dire_at_ms;
        *blame = SYNCS.blame(is_grave, syncs[&id], alike[&id]).max(*blame);
    }
    let most = most_suspects(alike.len());
    let finding = Finding { symptom: Symptom::NoAnswers, blame: Blame::None, is_dire: true };
    let unreached = unreached(view, alike).into_iter().map(|id| (id, finding));
    if findings.len() > most {
        return unreached.collect();
    }
    let mut findings = unreached.chain(findings).collect();
    excuse_common_causes(view, alike, &mut findings);
    // A node with a slow disk still answers pings, so that explains no silence.
    let explained = findings.iter().filter(|(_, it)| it.symptom != Symptom::SlowDisk);
    let explained = explained.map(|(id, _)| id.node()).collect();
    let ends = ends_of_broken_links(reports, returns, &explained, most);
    let cut_off = alike.keys().copied().filter(|id| ends.contains(&id.node())).collect();
    let stalling = often_stalled(view, agreed(alike, testimony, |it| it.long_stalls.into()));
    for (mut nodes, symptom) in [(cut_off, Symptom::BrokenLinks), (stalling, Symptom::LateAnswers)]
    {
        nodes.retain(|id| !findings.contains_key(id));
        if findings.len() + nodes.len() <= most {
            let finding =
                Finding { symptom, blame: Blame::None, is_dire: symptom == Symptom::BrokenLinks };
            findings.extend(nodes.into_iter().map(|id| (id, finding)));
        }
    }
    findings
}

fn often_stalled(view: &ClusterView, long_stalls: BTreeMap<NodeId, u32>) -> Vec<NodeId> {
    let bar = LIMPS_AT_LONG_STALLS + lower_median(long_stalls.values().copied()) * TIMES_USUAL;
    let bar_for = |id| bar - u32::from(view.condition(id).limp.is_some());
    long_stalls.into_iter().filter(|(id, count)| *count >= bar_for(*id)).map(|it| it.0).collect()
}

/// No node is to blame if many stand out, or most of its zone.
fn excuse_common_causes(
    view: &ClusterView,
    alike: &Reports,
    findings: &mut BTreeMap<NodeId, Finding>,
) {
    let are_few = !have_common_cause(findings.len(), alike.len());
    let mut zones = BTreeMap::<_, (usize, usize)>::new();
    for id in alike.keys() {
        let (suspects, all) = zones.entry(&view.nodes[id].zone).or_default();
        (*suspects, *all) = (*suspects + usize::from(findings.contains_key(id)), *all + 1);
    }
    for (id, finding) in findings {
        let (suspects, all) = zones[&view.nodes[id].zone];
        if !are_few || suspects > 1 && suspects * 2 > all {
            finding.blame = Blame::None;
        }
    }
}
