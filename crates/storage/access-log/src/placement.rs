//! Which nodes hold a gateway's segments.

use std::collections::BTreeSet;

use keyfall_proto::view::{ClusterView, Membership};

use crate::COPIES;
use keyfall_types::NodeId;
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// The gateway's own node comes first, and the others in an order of its own, in as many zones as
/// possible. So a node that joins or leaves changes the holders of few gateways.
pub fn holders(
    view: &ClusterView,
    gateway: NodeId,
    is_usable: impl Fn(NodeId) -> bool,
) -> Vec<NodeId> {
    let mut ranked = Vec::from_iter(
        view.gateways()
            .filter(|(id, node)| node.membership == Membership::Member && is_usable(**id)),
    );
    ranked.sort_by_cached_key(|(id, _)| {
        (**id != gateway, xxh3_64_with_seed(&id.0.to_le_bytes(), gateway.0.into()))
    });
    let mut zones = BTreeSet::new();
    let (apart, rest): (Vec<_>, Vec<_>) =
        ranked.into_iter().partition(|it| zones.insert(&it.1.zone));
    apart.into_iter().chain(rest).take(COPIES).map(|(id, _)| *id).collect()
}
