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

impl Net {
    /// Keeps the links that `wanted` names open, the first ones first, until the node stops.
    pub fn keep_links(&self, wanted: impl Fn() -> Vec<(NodeId, Lane)> + Send + 'static) {
        let Some(client) = self.transport.tls().cloned() else { return };
        let me = self.me();
        self.host.spawn(async move {
            for check in (0..CHECKS_BETWEEN_USES).cycle() {
                let mut due = Vec::new();
                for (nth, (node, lane)) in wanted().into_iter().enumerate() {
                    let is_turn = nth % CHECKS_BETWEEN_USES == check;
                    if node != me && (is_turn || !client.has_link(node, lane)) {
                        due.push(client.open_link(node, lane));
                    }
                }
                // A link that fails is tried again at the next check.
                stream::iter(due).buffer_unordered(HANDSHAKES_AT_ONCE).count().await;
                sleep(CHECK_EVERY).await;
            }
        });
    }
}
