//! Spreads the readers of a popular chunk, which would otherwise all ask its holders at once.
//!
//! One node in each row of the [`keyfall_member::Square`] fetches the chunk for that row.
//! No node then sends it more than about √N times.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use keyfall_crypto::Encoded;
use keyfall_net::{Ask, Lane, Miss, Score};
use keyfall_proto::chunk::ChunkRef;
use keyfall_proto::store::{ReadChunk, RelayChunk};
use keyfall_proto::view::Code;
use keyfall_types::NodeId;

use crate::{CALL_TIMEOUT, Demand, GIVE_UP_AFTER, Inner, ReplicaError, too_late};

/// For a smaller chunk, the further step would cost more than the holders' queue.
pub const COSTLY_BYTES: u32 = 256 << 10;
/// Unless there are so many gateways that a call from each costs a holder this much.
const COSTLY_FOR_ALL_BYTES: usize = 32 << 20;
/// A call costs about as much CPU as sending this.
const CALL_AS_BYTES: usize = 40 << 10;
/// A relay sends this much on a small machine that also has other work.
const RELAY_BYTES_PER_S: u32 = 40_000_000;

const RELAY: Ask = Ask {
    name: "relayed chunk read",
    lane: Lane::Foreground,
    soonest_hedge: Duration::from_millis(20),
    transfer: Duration::ZERO,
    resend_after: GIVE_UP_AFTER,
    retries: false,
    limit: GIVE_UP_AFTER,
};

pub fn serve(inner: &Arc<Inner>) {
    let weak = Arc::downgrade(inner);
    inner.net.handle(move |caller, RelayChunk(mut read)| {
        let inner = weak.upgrade();
        async move {
            let inner = inner.filter(|inner| !inner.member.view().is_denied_keys(caller.node))?;
            let fenced_versions =
                inner.member.view().fenced_versions(read.tenant).max(read.fenced_versions);
            read.fenced_versions = fenced_versions;
            let fetch = inner.fetch(&read);
            inner
                .cache
                .get_or_fetch(&read.chunk, fenced_versions, Demand::Repeated, fetch)
                .await
                .ok()
        }
    });
}

impl Inner {
    /// `None` if this node had better ask a holder, or is one.
    pub fn relay_for(&self, chunk: &ChunkRef) -> Option<NodeId> {
        let (view, me) = (self.member.view(), self.net.me());
        let square = self.square.get(&view, me)?;
        let cost_to_holder = (chunk.len as usize + CALL_AS_BYTES) * square.node_count();
        let is_costly = chunk.len >= COSTLY_BYTES || cost_to_holder >= COSTLY_FOR_ALL_BYTES;
        if !is_costly || view.group_of(chunk)?.has_member(me) {
            return None;
        }
        let lot = u16::from_le_bytes([chunk.id.0[2], chunk.id.0[3]]);
        square
            .relays(lot.into(), square.rows())
            .find(|node| self.score(&view, *node) <= Score::Slow)
            .filter(|node| *node != me)
    }

    /// Asks the holders after all, if the relay fails or has had the time to serve its whole row.
    /// Any sooner, and every gateway would turn to them just when the chunk is too large for that.
    pub async fn fetch_through(
        &self,
        relay: NodeId,
        read: &ReadChunk,
    ) -> Result<Bytes, ReplicaError> {
        let chunk = &read.chunk;
        let attempt = async |nth: usize, _| {
            if nth > 0 {
                return Ok(self.fetch(read).await);
            }
            let request = RelayChunk(read.clone());
            let content = self.net.call(relay, request, CALL_TIMEOUT).await.ok().flatten();
            // A coded chunk's digest covers its parity, so only encoding it again checks it.
            let code = Code::of_group(chunk.group);
            let content = content.filter(|it| {
                it.len() == chunk.len as usize && Encoded::new(code, it).digest() == chunk.digest
            });
            content.map(Ok).ok_or(Miss::Elsewhere(()))
        };
        let row = self.square.get(&self.member.view(), self.net.me()).map_or(1, |it| it.rows());
        let transfer = Duration::from_secs(u64::from(chunk.len) * row as u64) / RELAY_BYTES_PER_S;
        let ask = Ask { transfer, ..RELAY };
        self.net.ask(&ask, || vec![0, 1], attempt).await.unwrap_or_else(|_| Err(too_late()))
    }
}
