//! Operators place the nodes, so control can only warn of a bad layout.

use keyfall_proto::operator::{Blocker, quoted};

use super::Reporter;

/// `zones` has the zone of each key voter.
pub fn voters_sharing_a_zone(zones: &[&str]) -> Option<Blocker> {
    let voters_in = |zone| zones.iter().filter(|it| **it == zone).count();
    let zone = zones.iter().find(|zone| voters_in(**zone) > (zones.len() / 2).max(1))?;
    let advice = format!(
        "{} of the {} key voters are in the zone {}, so its loss would stop the whole cluster. Spread \
         the voters over at least three zones.",
        voters_in(zone),
        zones.len(),
        quoted(zone)
    );
    Some(Blocker::new("voters-share-zone", advice))
}

impl Reporter {
    pub(super) fn small_zones(&self) -> Option<Blocker> {
        let [one, other] = crate::planner::zones_too_small_for_five(&self.state)?.map(quoted);
        let advice = format!(
            "The zones {one} and {other} have one storage node each, so catalog ranges keep three \
             voters instead of five. They outlast the loss of any zone, but two failed nodes in \
             different zones can stop them. Add a storage node to either zone: `keyfall node add`."
        );
        Some(Blocker::new("zones-too-small", advice))
    }

    pub(super) fn crowded_voters(&self) -> Option<Blocker> {
        let view = &self.state.view;
        voters_sharing_a_zone(&Vec::from_iter(view.key_voters().map(|id| &*view.nodes[&id].zone)))
    }
}
