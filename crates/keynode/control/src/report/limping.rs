//! Telling the operator of a node that limps.

use keyfall_proto::operator::{Blocker, quoted};
use keyfall_types::NodeId;

use super::Reporter;

impl Reporter {
    pub(super) fn limping(&self, node: NodeId) -> Option<Blocker> {
        let view = &self.state.view;
        let limp = view.condition(node).limp.filter(|_| view.is_up(node))?;
        let outlook = match (limp.is_sickness, view.is_storage(node)) {
            (false, _) => "Other nodes take its work meanwhile.",
            (true, false) => "It counts as sick.",
            (true, true) => {
                "It counts as sick, so the cluster evicts it after `evict_after` if it can."
            }
        };
        let advice = format!(
            "It limps: {}. Check {}. Mend that, or run `keyfall node evict {}`. {outlook}",
            limp.symptom.cause(),
            limp.symptom.suspects(),
            quoted(self.name(node)),
        );
        Some(self.on_node(node, "node-limping", advice))
    }
}
