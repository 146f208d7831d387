//! The chain that this start writes.
//!
//! One task for each holder, this node included, sends whatever has queued since its last call.
//! An entry is committed once any two have synced it. This node and one other voter get it at
//! once; the rest get it when those two are late, or else later and in larger pieces.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use keyfall_member::Member;
use keyfall_net::Net;
use keyfall_proto::keys::KeyError;
use keyfall_proto::view::ClusterView;
use keyfall_types::{Backoff, NodeId};
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use crate::entry::Filed;
use crate::frame::{PIECE_BYTES, Tip};
use crate::peers::{Append, ask};

const COMMIT_TIMEOUT: Duration = Duration::from_secs(3);
const APPEND_TIMEOUT: Duration = Duration::from_secs(2);
const HEDGE_DELAY: Duration = Duration::from_millis(12);
const LAZY_DELAY: Duration = Duration::from_millis(200);
const STAND_IN_FOR: Duration = Duration::from_secs(1);
const LONGEST_ROUND_GAP: Duration = Duration::from_millis(6);
/// The timer rounds up to this.
const SHORTEST_SLEEP: Duration = Duration::from_millis(1);
const BACKOFF: Backoff = Backoff::between(Duration::from_millis(20), Duration::from_millis(500));
const MAX_UNCOMMITTED_BYTES: u64 = 16 << 20;
/// Committed bytes kept for slower holders. One that is further behind fetches from a peer's disk.
const KEPT_BYTES: u64 = 2 << 20;

/// How many key nodes must have an entry. A cluster with a single key node has no second.
pub(crate) fn copies_needed(view: &ClusterView) -> usize {
    view.key_nodes().take(2).count().max(1)
}

pub(crate) struct Author {
    net: Net,
    member: Member,
    chain: String,
    tail: Mutex<Tail>,
    written: watch::Sender<u64>,
    committed: watch::Sender<u64>,
}

struct Tail {
    tip: Tip,
    /// The chain's last bytes: all that are not committed, and some before them.
    bytes: Vec<u8>,
    /// How much each holder has synced.
    synced: BTreeMap<NodeId, u64>,
    /// This node, then the other voters in the order in which they are preferred.
    holders: Vec<NodeId>,
    copies_needed: usize,
    round_gap: Duration,
}

impl Tail {
    fn start(&self) -> u64 {
        self.tip.bytes - self.bytes.len() as u64
    }

    fn piece_from(&self, offset: u64) -> (u64, Bytes) {
        let offset = offset.max(self.start());
        let rest = &self.bytes[(offset - self.start()) as usize..];
        (offset, Bytes::copy_from_slice(&rest[..rest.len().min(PIECE_BYTES)]))
    }

    /// Returns how much of the chain enough holders have.
    fn handle_synced(&mut self, holder: NodeId, length: u64) -> u64 {
        self.synced.insert(holder, length);
        let mut lengths: Vec<u64> = self.synced.values().copied().collect();
        lengths.sort_unstable_by(|a, b| b.cmp(a));
        let committed = lengths.get(self.copies_needed - 1).copied().unwrap_or(0);
        if committed > self.start() + 2 * KEPT_BYTES {
            self.bytes.drain(..(committed - KEPT_BYTES - self.start()) as usize);
        }
        committed
    }
}

impl Author {
    pub fn new(net: Net, member: Member) -> Self {
        // The random part keeps names apart even if control is restored and counts starts again.
        let chain = format!("n{}-s{}-{:08x}", net.me(), member.start(), rand::random::<u32>());
        let tail = Tail {
            tip: Tip::origin(&chain),
            bytes: Vec::new(),
            synced: BTreeMap::new(),
            holders: Vec::new(),
            copies_needed: copies_needed(&member.view()),
            round_gap: Duration::ZERO,
        };
        let (written, committed) = Default::default();
        Self { net, member, chain, tail: Mutex::new(tail), written, committed }
    }

    /// Queues the entries, and returns the length at which the chain holds them all.
    pub fn write(&self, entries: &[Filed]) -> Result<u64, KeyError> {
        let mut tail = self.tail.lock();
        let Tail { tip, bytes, .. } = &mut *tail;
        if tip.bytes - *self.committed.borrow() > MAX_UNCOMMITTED_BYTES {
            return Err(KeyError::unavailable("too many audit entries are waiting to be synced"));
        }
        entries.iter().for_each(|entry| tip.write(entry, bytes));
        self.written.send_replace(tip.bytes);
        Ok(tip.bytes)
    }

    /// Returns once these entries, and all before them, are synced on two key nodes.
    pub async fn commit(&self, entries: &[Filed]) -> Result<(), KeyError> {
        let length = self.write(entries)?;
        let mut committed = self.committed.subscribe();
        let synced = timeout(COMMIT_TIMEOUT, committed.wait_for(|done| *done >= length)).await;
        synced
            .map(drop)
            .map_err(|_| KeyError::unavailable("the audit cannot be synced on two key nodes"))
    }

    /// Keeps one sending task for each holder.
    pub async fn run(self: Arc<Self>) {
        let mut views = self.member.watch();
        let mut senders = JoinSet::new();
        loop {
            let view = views.borrow_and_update().clone();
            let me = self.net.me();
            let mut holders: Vec<_> = view.key_voters().filter(|voter| *voter != me).collect();
            if holders.is_empty() {
                // A sole voter's second copy can only be on a node without a vote.
                holders.extend(view.key_nodes().map(|(id, _)| id).filter(|id| *id != me));
            }
            // Each voter prefers the next one. Nodes without a vote spread over all of them.
            let place = view.key_voters().position(|voter| voter == me).unwrap_or(me.0 as usize);
            let first = place.checked_rem(holders.len());
            holders.rotate_left(first.unwrap_or(0));
            holders.insert(0, me);
            if self.set_holders(&holders, copies_needed(&view)) {
                senders.shutdown().await;
                for holder in holders {
                    senders.spawn(self.clone().keep_sending(holder));
                }
            }
            if views.changed().await.is_err() {
                return;
            }
        }
    }

    fn set_holders(&self, holders: &[NodeId], copies_needed: usize) -> bool {
        let mut tail = self.tail.lock();
        let changed = (&tail.holders[..], tail.copies_needed) != (holders, copies_needed);
        (tail.holders, tail.copies_needed) = (holders.to_vec(), copies_needed);
        tail.synced.retain(|holder, _| holders.contains(holder));
        changed
    }

    async fn keep_sending(self: Arc<Self>, holder: NodeId) {
        let mut written = self.written.subscribe();
        let (mut synced, mut backoff, mut has_warned) = (0, BACKOFF, false);
        let mut eager_until = Instant::now();
        while written.wait_for(|written| *written > synced).await.is_ok() {
            let may_wait = Instant::now() >= eager_until && !self.is_preferred(holder);
            if may_wait && self.wait_until_needed(synced).await {
                eager_until = Instant::now() + STAND_IN_FOR;
            }
            let sent_at = Instant::now();
            let (offset, piece) = self.tail.lock().piece_from(synced);
            let end = offset + piece.len() as u64;
            let append = Append { chain: self.chain.clone(), offset, piece };
            match ask(&self.net, holder, append, APPEND_TIMEOUT).await {
                Ok(length) => {
                    synced = length.min(end);
                    let committed = self.tail.lock().handle_synced(holder, synced);
                    self.committed.send_if_modified(|known| {
                        std::mem::replace(known, committed.max(*known)) < committed
                    });
                    if synced > offset {
                        (backoff, has_warned) = (BACKOFF, false);
                        self.let_entries_gather(holder, synced, sent_at).await;
                        continue;
                    }
                }
                // Once for each outage, and not for a peer that is only a moment late in starting.
                Err(cause) if backoff.is_at_longest() && !has_warned => {
                    has_warned = true;
                    tracing::warn!(cause, "a key node does not take audit entries");
                }
                Err(_) => {}
            }
            sleep(backoff.next_pause()).await;
        }
    }

    /// True if the preferred holders are late, and false if it is merely time to catch up.
    async fn wait_until_needed(&self, synced: u64) -> bool {
        let due = Instant::now() + LAZY_DELAY;
        loop {
            let written = *self.written.borrow();
            if Instant::now() >= due || written - synced >= PIECE_BYTES as u64 {
                return false;
            }
            sleep(HEDGE_DELAY).await;
            if *self.committed.borrow() < written {
                return true;
            }
        }
    }

    /// A call and a sync cost far more than an entry, so a busy chain spaces its rounds.
    async fn let_entries_gather(&self, holder: NodeId, synced: u64, sent_at: Instant) {
        let gap = {
            let mut tail = self.tail.lock();
            if holder != self.net.me() {
                tail.round_gap = (sent_at.elapsed() * 2).min(LONGEST_ROUND_GAP);
            }
            tail.round_gap
        };
        let is_busy = *self.written.borrow() > synced;
        if is_busy && gap > sent_at.elapsed() + SHORTEST_SLEEP {
            sleep_until(sent_at + gap).await;
        }
    }

    fn is_preferred(&self, holder: NodeId) -> bool {
        let tail = self.tail.lock();
        let ahead = tail.holders.iter().take_while(|node| **node != holder);
        ahead.filter(|node| !self.net.is_suspect(**node)).count() < 2
    }
}
