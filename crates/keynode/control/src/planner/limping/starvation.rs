//! Which of the gateways that lack CPU may shed their work.
//!
//! Their leads, new copies and clients go to the others, which that could starve in turn. So only a
//! few get the mark. It makes none sick, since such a node still votes and sweeps.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use keyfall_proto::limping::Symptom;
use keyfall_proto::view::ClusterView;
use keyfall_types::NodeId;

use super::symptoms::{Blame, Finding, Reports, lower_median};

const GATEWAYS_PER_MARK: usize = 10;
/// Of the time, in which a node gets no core.
const STARVED_FROM_PERCENT: u32 = 40;
/// A node gets the mark only if it loses so much more than the median one.
const PERCENT_OVER_USUAL: u32 = 30;

/// Replaces what peers find of the starved gateways, whose late answers and slow syncs that explains.
pub fn judge(
    view: &ClusterView,
    reports: &Reports,
    is_congested: bool,
    findings: &mut BTreeMap<NodeId, Finding>,
) {
    let gateways = view.gateways().filter_map(|(id, _)| Some((*id, reports.get(id)?)));
    let lost = BTreeMap::from_iter(gateways.map(|(id, it)| (id, u32::from(it.starved_percent))));
    let usual = lower_median(lost.values().copied());
    let is_marked = |id: &NodeId| view.condition(*id).limp.is_some();
    // A node that has shed its work wants a core less often.
    let bar_for = |id: &NodeId, bar: u32| if is_marked(id) { bar / 2 } else { bar };
    let is_beyond_starvation = |id: &NodeId| findings.get(id).is_some_and(|it| it.is_dire);
    let (mut starved, others): (Vec<_>, Vec<_>) = (lost.keys().copied())
        .partition(|id| lost[id] >= bar_for(id, STARVED_FROM_PERCENT) && !is_beyond_starvation(id));
    // A mark outlasts its cause, and takes its place for so long.
    let is_late = |id: &&NodeId| {
        view.condition(**id).limp.is_some_and(|limp| limp.symptom == Symptom::LateAnswers)
    };
    let places = (lost.len() / GATEWAYS_PER_MARK).max(1) * usize::from(!is_congested);
    let mut places = places.saturating_sub(others.iter().filter(is_late).count());
    starved.sort_by_key(|id| Reverse((is_marked(id), lost[id])));
    for id in starved {
        let is_shed = places > 0 && lost[&id] >= usual + bar_for(&id, PERCENT_OVER_USUAL);
        places = places.saturating_sub(usize::from(is_shed || is_marked(&id)));
        let finding = Finding { symptom: Symptom::LateAnswers, blame: Blame::None, is_dire: false };
        for disk in view.disks_of(id.node()) {
            if findings.get(&disk).is_some_and(|it| it.is_dire) {
                continue;
            }
            match is_shed {
                true => findings.insert(disk, finding),
                false => findings.remove(&disk),
            };
        }
    }
}
