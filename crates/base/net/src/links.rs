//! Opening connections before calls need them. A handshake costs as much as dozens of calls, and a
//! revocation or a proof would otherwise have every node make hundreds at once.

use std::time::Duration;

use futures::{StreamExt, stream};
use keyfall_types::NodeId;
use tokio::time::sleep;

use crate::{Lane, Net};

const HANDSHAKES_AT_ONCE: usize = 3;
const CHECK_EVERY: Duration = Duration::from_secs(1);
/// An open link is used once in so many checks, which is before it would close as idle.
const CHECKS_BETWEEN_USES: usize = 200;
/// A node that has restarted hears from about so many peers in each check. The handshakes of
/// thousands at once would keep it from renewing its lease.
const PEERS_RECONNECTING_AT_ONCE: usize = 100;

/// One pass of a node over its links.
#[derive(Clone, Copy)]
struct Check {
    /// Counts from the node's start.
    number: usize,
    me: NodeId,
    nodes: usize,
}

impl Check {
    fn is_due(self, nth_link: usize, is_open: impl FnOnce() -> bool) -> bool {
        let period = self.nodes.div_ceil(PEERS_RECONNECTING_AT_ONCE).max(1);
        let reopens = self.number == 0 || (self.number + self.me.0 as usize).is_multiple_of(period);
        nth_link % CHECKS_BETWEEN_USES == self.number % CHECKS_BETWEEN_USES || reopens && !is_open()
    }
}

impl Net {
    /// Keeps the links that `wanted` names open, the first ones first, until the node stops.
    pub fn keep_links(&self, wanted: impl Fn() -> Vec<(NodeId, Lane)> + Send + 'static) {
        let Some(client) = self.transport.tls().cloned() else { return };
        let (me, host) = (self.me(), self.host.clone());
        self.host.spawn(async move {
            for number in 0.. {
                let check = Check { number, me, nodes: host.addresses.read().len() };
                let mut due = Vec::new();
                for (nth, (node, lane)) in wanted().into_iter().enumerate() {
                    if node.node() != me.node() && check.is_due(nth, || client.has_link(node, lane))
                    {
                        due.push(client.open_link(&host, node, lane));
                    }
                }
                // A link that fails is tried again at a later check.
                stream::iter(due).buffer_unordered(HANDSHAKES_AT_ONCE).count().await;
                sleep(CHECK_EVERY).await;
            }
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How many peers reconnect to a restarted node in each check, until all have.
    fn reconnections(nodes: usize) -> Vec<usize> {
        let (mut cut_off, mut counts) = (Vec::from_iter(0..nodes), Vec::new());
        while !cut_off.is_empty() {
            let check = |me| Check { number: 77 + counts.len(), me: NodeId(me as u32), nodes };
            let due = cut_off.extract_if(.., |me| check(*me).is_due(nodes - *me, || false)).count();
            counts.push(due);
        }
        counts
    }

    #[test]
    fn a_thousand_peers_reconnect_over_ten_checks_and_a_few_in_one() {
        let counts = reconnections(1000);
        assert!(counts.len() == 10 && counts.iter().all(|count| *count <= 110), "{counts:?}");
        assert_eq!(reconnections(30), [30]);
    }

    #[test]
    fn a_node_opens_all_its_links_as_it_starts() {
        let check = Check { number: 0, me: NodeId(7), nodes: 1000 };
        assert!((0..2000).all(|nth| check.is_due(nth, || false)));
    }
}
