//! Replays the pairings of format 3. Nothing reads them, but each took a revision of the view.

use std::collections::BTreeMap;
use std::sync::Arc;

use keyfall_proto::view::{ClusterView, Pairing};
use keyfall_types::{NodeId, Revision};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NextPairing {
    pub after: Revision,
    pub partners: BTreeMap<NodeId, NodeId>,
    pub forget: Vec<Revision>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct EndedPairing {
    pub pairing: Pairing,
    pub ended: Revision,
}

pub(in crate::state) fn pair_anew(view: &mut ClusterView, next: NextPairing) {
    if next.after == view.pairing.since {
        replace_pairing(view, next.partners);
    }
}

fn replace_pairing(view: &mut ClusterView, partners: BTreeMap<NodeId, NodeId>) {
    let since = view.next_revision();
    view.pairing = Pairing { since, partners: Arc::new(partners) };
}

pub(in crate::state) fn give_up_pairs_of(view: &mut ClusterView, node: NodeId) {
    if !view.is_up(node) && view.pairing.partners.contains_key(&node) {
        replace_pairing(view, BTreeMap::new());
    }
}

pub(in crate::state) fn forget_pairings(view: &mut ClusterView) {
    if view.pairing != Pairing::default() {
        replace_pairing(view, BTreeMap::new());
    }
}
