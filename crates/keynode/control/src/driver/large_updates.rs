//! Handing out, in pieces, an update of the view that does not fit a frame.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use keyfall_net::Peer;
use keyfall_proto::lease::{ReadViewPiece, ViewPiece};
use keyfall_proto::view::ViewUpdate;
use keyfall_types::{Revision, to_marked};
use tokio::sync::Mutex;
use tokio::time::Instant;

use super::leases::may_see_view;
use super::service::Service;

const PIECE_BYTES: usize = 1 << 20;
/// Further nodes wait, and then share one: taking an update from its readers could let none finish.
const UPDATES_KEPT: usize = 4;
const KEPT_FOR: Duration = Duration::from_secs(15);

struct Encoded {
    from: Revision,
    to: Revision,
    bytes: Bytes,
    used: Instant,
    /// Transfers that have begun and not ended.
    readers: usize,
}

/// Locked while one is encoded, so that the nodes that ask meanwhile share it.
#[derive(Default)]
pub(super) struct LargeUpdates(Mutex<Vec<Encoded>>);

impl LargeUpdates {
    pub fn drop_unused(&self) {
        if let Ok(mut kept) = self.0.try_lock() {
            kept.retain(|update| update.used.elapsed() < KEPT_FOR);
        }
    }
}

impl Service {
    pub(super) async fn read_view_piece(
        self: Arc<Self>,
        large: Arc<LargeUpdates>,
        peer: Peer,
        ReadViewPiece { have, to, offset }: ReadViewPiece,
    ) -> Option<ViewPiece> {
        let is_known = have < to && self.replica.with(|state| to <= state.view.revision);
        let mut kept = is_known.then(|| large.0.lock())?.await;
        let serves = |it: &Encoded| it.from == have && (it.to == to || offset == 0 && it.to > to);
        if offset == 0 && !kept.iter().any(serves) {
            kept.retain(|update| update.readers > 0 && update.used.elapsed() < KEPT_FOR);
            let update = (kept.len() < UPDATES_KEPT).then(|| self.replica.update_from(have))?.await;
            let to = match &*update {
                ViewUpdate::Whole(view) => view.revision,
                ViewUpdate::Delta(delta) => delta.to,
            };
            let bytes = self.replica.compute(move || to_marked(&update)).await.into();
            kept.push(Encoded { from: have, to, bytes, used: Instant::now(), readers: 0 });
        }
        // A process that has outlived its control has a view already.
        let peeks = have == Revision::default()
            && self.replica.with(|state| state.would_admit_key_node(peer.node));
        if !peeks && !self.replica.with(|state| may_see_view(state, peer.node)) {
            return None;
        }
        let update = kept.iter_mut().find(|update| serves(update))?;
        let rest = update.bytes.get(usize::try_from(offset).ok()?..)?;
        let is_last = rest.len() <= PIECE_BYTES;
        let bytes = update.bytes.slice_ref(&rest[..rest.len().min(PIECE_BYTES)]);
        update.readers = (update.readers + usize::from(offset == 0)).saturating_sub(is_last.into());
        update.used = Instant::now();
        Some(ViewPiece { to: update.to, bytes, is_last })
    }
}
