//! Telling the operator of a node that limps, or a link that is cut.

use keyfall_proto::limping::{Symptom, have_common_cause};
use keyfall_proto::operator::Blocker;
use keyfall_types::NodeId;

use super::Reporter;
use crate::planner;

const MOST_LISTED: usize = 10;

impl Reporter {
    pub(super) fn limping(&self, node: NodeId) -> Option<Blocker> {
        let view = &self.state.view;
        let limp = view.condition(node).limp.filter(|_| view.is_up(node))?;
        let (limping, all) = view.limping_storage();
        let step = if view.is_storage(node) && have_common_cause(limping, all) {
            format!(
                "{limping} of {all} storage nodes limp, so look for a common cause, and evict none. \
                 Only if it cannot be mended, stop the node.{}",
                self.unmarked_silence()
            )
        } else if view.is_storage(node) && limp.symptom == Symptom::NoAnswers {
            // An eviction would have to fetch its copies.
            "Mend that, or stop the node, so that the cluster does without it.".into()
        } else {
            format!("Mend that, or {}.", self.way_without(node))
        };
        let outlook = match (limp.is_sickness, view.is_storage(node)) {
            (false, _) => "Other nodes take its work meanwhile.",
            (true, false) => "It counts as sick.",
            (true, true) => {
                "It counts as sick, so the cluster evicts it after `evict_after` if it can."
            }
        };
        let (cause, suspects) = (limp.symptom.cause(), limp.symptom.suspects());
        let advice = format!("It limps: {cause}. Check {suspects}. {step} {outlook}");
        Some(self.on_node(node, "node-limping", advice))
    }

    /// Names the nodes that answer no probe, and have no place for a mark.
    fn unmarked_silence(&self) -> String {
        let view = &self.state.view;
        let up = self.loads.iter().filter(|(id, _)| view.is_up(**id));
        let reports = up.map(|(id, load)| (*id, &load.observations)).collect();
        let mut nodes = planner::unreached(view, &reports);
        nodes.retain(|id| view.condition(*id).limp.is_none());
        let names = nodes.iter().take(MOST_LISTED).map(|id| view.node_name(id.node()));
        match (nodes.len(), Vec::from_iter(names).join(", ")) {
            (0, _) => String::new(),
            (..=MOST_LISTED, names) => {
                format!(" No mark is left for {names}, which answer no probe.")
            }
            (count, names) => format!(" {count} more answer no probe, such as {names}."),
        }
    }

    /// The broken links that count against neither end. Beside a dead node, one can hold up a range.
    pub(super) fn cut_links(&self) -> Vec<Blocker> {
        let view = &self.state.view;
        let is_sound = |id: NodeId| {
            view.is_fit(id) && !self.seems_down(id) && view.condition(id).limp.is_none()
        };
        let sound = self.loads.iter().filter(|(id, _)| is_sound(**id));
        let reports = sound.map(|(id, load)| (*id, &load.observations)).collect();
        let cuts = planner::silences(&reports, is_sound).into_iter().map(|(node, silent)| {
            let names = Vec::from_iter(silent.iter().map(|it| view.node_name(*it))).join(", ");
            let advice = format!(
                "It gets no answer from {names}, though both ends are up. Repair and jobs may wait \
                 for that link. Check the routes and firewalls between them."
            );
            Blocker::new("link-cut", advice).on(view.node_name(node))
        });
        cuts.take(MOST_LISTED).collect()
    }
}
