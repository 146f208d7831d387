//! The chain that this node writes.
//!
//! One task for each holder sends whatever has queued since its last call. An entry is committed
//! once a majority of the voters has synced it.
//!
//! A share of a key waits only for this node's own disk, since a majority's shares make the key.
//! The other holders get such entries a little later, many at a time.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use keyfall_member::Member;
use keyfall_net::Net;
use keyfall_proto::keys::KeyError;
use keyfall_proto::view::ClusterView;
use keyfall_types::{Backoff, KeyVersion, NodeId, TenantId, Timestamp};
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use crate::copy::CANNOT_GROW;
use crate::entry::{Entry, Event, Filed, Share, own_action};
use crate::peers::{Append, Starts, Synced, ask};
use keyfall_evidence::chain::{PIECE_BYTES, Tip};

const COMMIT_TIMEOUT: Duration = Duration::from_secs(3);
const APPEND_TIMEOUT: Duration = Duration::from_secs(2);
const BACKOFF: Backoff = Backoff::between(Duration::from_millis(20), Duration::from_millis(500));
const MAX_UNCOMMITTED_BYTES: u64 = 16 << 20;
/// Committed bytes kept for slower holders. One that is further behind fetches from a peer's disk.
const KEPT_BYTES: u64 = 2 << 20;
const COPY_SHARES_EVERY: Duration = Duration::from_millis(100);
/// A page of a listing cannot end within an entry.
pub(crate) const SHARES_PER_ENTRY: usize = 64;
const NOT_SYNCED: &str = "the audit cannot be synced on a majority of the voting key nodes";

/// The nodes that are sent every entry, and how many of them must have it.
#[derive(Clone, Default, PartialEq, Eq)]
pub(crate) struct Holders {
    pub nodes: Vec<NodeId>,
    pub needed: usize,
}

impl Holders {
    pub fn of(view: &ClusterView) -> Self {
        let voters: Vec<_> = view.key_voters().collect();
        if voters.len() > 1 {
            return Self { needed: voters.len() / 2 + 1, nodes: voters };
        }
        // A sole voter's second copy can only be on a node without a vote.
        let nodes: Vec<_> = view.key_nodes().map(|(id, _)| id).collect();
        Self { needed: nodes.len().clamp(1, 2), nodes }
    }

    /// The greatest of `values` that enough holders have reached.
    pub fn reached<T: Copy, K: Ord>(&self, mut values: Vec<T>, by: fn(&T) -> K) -> Option<T> {
        values.sort_by_key(by);
        values.iter().rev().nth(self.needed - 1).copied()
    }
}

pub(crate) struct Author {
    net: Net,
    member: Member,
    tail: Mutex<Tail>,
    written: watch::Sender<()>,
    shared: watch::Sender<()>,
    /// How many of all the entries that were ever queued.
    committed: watch::Sender<u64>,
    /// How many of them are committed, or are synced on this node.
    kept: watch::Sender<u64>,
    /// The holders whose last append failed.
    failing: watch::Sender<BTreeSet<NodeId>>,
}

struct Tail {
    chain: String,
    tip: Tip,
    /// The chain's last bytes: all that are not committed, and some before them.
    bytes: Vec<u8>,
    /// How much each holder has synced.
    synced: BTreeMap<NodeId, u64>,
    /// The latest that any holder has named.
    starts: Starts,
    committed_bytes: u64,
    /// Each with the chain's length after it.
    uncommitted: VecDeque<(u64, Filed)>,
    /// How many entries were ever queued.
    queued: u64,
    /// The next entry, which takes more shares until it is sent.
    open: Option<Filed>,
    /// Up to here, the chain is sent to every holder without delay.
    urgent_bytes: u64,
}

impl Tail {
    fn new(member: &Member, queued: u64) -> Self {
        // The random part keeps names apart even if control is restored and counts starts again.
        let chain = format!("n{}-s{}-{:08x}", member.me(), member.start(), rand::random::<u32>());
        let (bytes, synced, committed_bytes, uncommitted) = Default::default();
        Self {
            tip: Tip::origin(&chain),
            chain,
            bytes,
            synced,
            starts: Starts::new(),
            committed_bytes,
            uncommitted,
            queued,
            open: None,
            urgent_bytes: 0,
        }
    }

    fn start(&self) -> u64 {
        self.tip.bytes - self.bytes.len() as u64
    }

    fn push(&mut self, entry: Filed) {
        self.tip.write(&entry, &mut self.bytes);
        self.uncommitted.push_back((self.tip.bytes, entry));
        self.queued += 1;
    }

    fn push_open(&mut self) {
        if let Some(entry) = self.open.take() {
            self.push(entry);
        }
    }

    fn push_urgent(&mut self, entries: impl IntoIterator<Item = Filed>) {
        self.push_open();
        entries.into_iter().for_each(|entry| self.push(entry));
        self.urgent_bytes = self.tip.bytes;
    }

    fn add_share(&mut self, (tenant, version): (TenantId, KeyVersion), share: Share) {
        let key = (Some(tenant), Some(version));
        if let Some((tenant, Entry { version, count, event: Event::Shares(shares), .. })) =
            &mut self.open
            && (*tenant, *version) == key
            && shares.len() < SHARES_PER_ENTRY
        {
            *count += 1;
            return shares.push(share);
        }
        self.push_open();
        let event = Event::Shares(vec![share]);
        self.open =
            Some((key.0, Entry { time: Timestamp::now(), version: key.1, count: 1, event }));
    }

    fn check_backlog(&self) -> Result<(), KeyError> {
        if self.tip.bytes - self.committed_bytes > MAX_UNCOMMITTED_BYTES {
            return Err(KeyError::unavailable("too many audit entries are waiting to be synced"));
        }
        Ok(())
    }

    fn synced_on(&self, holder: NodeId) -> u64 {
        self.synced.get(&holder).copied().unwrap_or(0)
    }

    /// How many entries are committed, or synced on `holder`.
    fn kept_by(&self, holder: NodeId) -> u64 {
        let synced = self.uncommitted.partition_point(|(end, _)| *end <= self.synced_on(holder));
        self.queued - (self.uncommitted.len() - synced) as u64
    }

    fn is_urgent_for(&self, holder: NodeId) -> bool {
        self.synced_on(holder)
            < self.urgent_bytes.max(self.tip.bytes.saturating_sub(PIECE_BYTES as u64))
    }

    /// `None` if the holder has everything.
    fn next_append(&mut self, holder: NodeId) -> Option<Append> {
        self.push_open();
        let offset = self.synced_on(holder).max(self.start());
        let rest = &self.bytes[(offset - self.start()) as usize..];
        let piece = Bytes::copy_from_slice(&rest[..rest.len().min(PIECE_BYTES)]);
        (!piece.is_empty()).then(|| Append { chain: self.chain.clone(), offset, piece })
    }

    /// Returns how many entries are committed.
    fn handle_synced(&mut self, holders: &Holders, holder: NodeId, synced: Synced) -> u64 {
        // A node that restarts may lose an entry, and then catch up from others that have yet to sync
        // it. Those know of the restart, so their word never joins that of its earlier start.
        for (&node, &start) in &synced.starts {
            if self.starts.get(&node) < Some(&start) {
                self.starts.insert(node, start);
                self.synced.remove(&node);
            }
        }
        if synced.starts.get(&holder).is_none_or(|start| *start == self.starts[&holder]) {
            self.synced.insert(holder, synced.bytes);
        }
        let lengths = holders.nodes.iter().filter_map(|node| self.synced.get(node).copied());
        let reached = holders.reached(lengths.collect(), |length| *length).unwrap_or(0);
        self.committed_bytes = self.committed_bytes.max(reached);
        self.uncommitted.drain(..self.uncommitted.partition_point(|(end, _)| *end <= reached));
        if reached > self.start() + 2 * KEPT_BYTES {
            self.bytes.drain(..(reached - KEPT_BYTES - self.start()) as usize);
        }
        self.queued - self.uncommitted.len() as u64
    }
}

impl Author {
    pub fn new(net: Net, member: Member) -> Self {
        let (written, shared, committed, kept, failing) = Default::default();
        Self {
            net,
            tail: Mutex::new(Tail::new(&member, 0)),
            member,
            written,
            shared,
            committed,
            kept,
            failing,
        }
    }

    /// Queues the entries, and returns how many have then been queued in all.
    pub fn write(&self, entries: Vec<Filed>) -> Result<u64, KeyError> {
        let mut tail = self.tail.lock();
        tail.check_backlog()?;
        tail.push_urgent(entries);
        self.written.send_replace(());
        Ok(tail.queued)
    }

    /// Returns once these entries, and all before them, are synced on a majority of the voters.
    pub async fn commit(&self, entries: Vec<Filed>) -> Result<(), KeyError> {
        wait_for(&self.committed, self.write(entries)?).await
    }

    /// Returns once these are synced on this node, or on a majority of the voters.
    pub async fn keep(&self, shares: Vec<((TenantId, KeyVersion), Share)>) -> Result<(), KeyError> {
        let queued = {
            let mut tail = self.tail.lock();
            tail.check_backlog()?;
            shares.into_iter().for_each(|(key, share)| tail.add_share(key, share));
            tail.queued + u64::from(tail.open.is_some())
        };
        self.shared.send_replace(());
        wait_for(&self.kept, queued).await
    }

    /// Returns once neither this node's disk nor enough others take entries.
    pub async fn until_unwritable(&self) {
        let is_unwritable = |failing: &BTreeSet<NodeId>| {
            failing.contains(&self.net.me()) && {
                let Holders { nodes, needed } = Holders::of(&self.member.view());
                nodes.iter().filter(|it| !failing.contains(it)).count() < needed
            }
        };
        _ = self.failing.subscribe().wait_for(is_unwritable).await;
    }

    pub fn chain(&self) -> String {
        self.tail.lock().chain.clone()
    }

    /// Leaves `chain` as it is on every disk, and goes on in a new one. Entries that were not yet
    /// committed may end up in both.
    pub fn close(&self, chain: &str, why: &str) {
        let mut tail = self.tail.lock();
        if tail.chain == chain {
            tail.push_open();
            let fresh = Tail::new(&self.member, tail.queued - tail.uncommitted.len() as u64);
            let old = std::mem::replace(&mut *tail, fresh);
            let notice =
                own_action(&self.member, "audit-new-chain", format!("after {chain}: {why}"));
            tail.push_urgent(old.uncommitted.into_iter().map(|(_, entry)| entry).chain([notice]));
            self.written.send_replace(());
        }
    }

    /// Keeps one sending task for each holder.
    pub async fn run(self: Arc<Self>) {
        let mut views = self.member.watch();
        loop {
            let view = views.borrow_and_update().clone();
            let (holders, mut senders) = (Arc::new(Holders::of(&view)), JoinSet::new());
            for holder in &holders.nodes {
                senders.spawn(self.clone().keep_sending(holders.clone(), *holder));
            }
            if views.wait_for(|new| new.key_holders() != view.key_holders()).await.is_err() {
                return;
            }
            senders.shutdown().await;
            // What a disk acknowledged counts no more once it is replaced.
            let mut tail = self.tail.lock();
            (tail.synced, tail.starts) = Default::default();
        }
    }

    async fn keep_sending(self: Arc<Self>, holders: Arc<Holders>, holder: NodeId) {
        let (mut written, mut shared) = (self.written.subscribe(), self.shared.subscribe());
        let (mut backoff, mut has_warned) = (BACKOFF, false);
        loop {
            written.mark_unchanged();
            if holder != self.net.me() && !self.tail.lock().is_urgent_for(holder) {
                _ = timeout(COPY_SHARES_EVERY, written.changed()).await;
            }
            shared.mark_unchanged();
            let Some(append) = self.tail.lock().next_append(holder) else {
                tokio::select! {
                    biased;
                    _ = written.changed() => {}
                    _ = shared.changed() => {}
                }
                continue;
            };
            let (chain, offset) = (append.chain.clone(), append.offset);
            let end = offset + append.piece.len() as u64;
            let outcome = ask(&self.net, holder, append, APPEND_TIMEOUT).await;
            self.failing.send_if_modified(|failing| match &outcome {
                Ok(_) => failing.remove(&holder),
                Err(cause) => !cause.contains(CANNOT_GROW) && failing.insert(holder),
            });
            match outcome {
                Ok(synced) => {
                    let synced = Synced { bytes: synced.bytes.min(end), ..synced };
                    self.handle_synced(&holders, holder, &chain, synced);
                    if self.tail.lock().synced_on(holder) > offset {
                        (backoff, has_warned) = (BACKOFF, false);
                        continue;
                    }
                }
                // The copy stays as evidence, and this holder is of use again at once.
                Err(cause) if cause.contains(CANNOT_GROW) => self.close(&chain, &cause),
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

    fn handle_synced(&self, holders: &Holders, holder: NodeId, chain: &str, synced: Synced) {
        let mut tail = self.tail.lock();
        if tail.chain == chain {
            if synced.starts.iter().any(|(node, start)| tail.starts.get(node) < Some(start)) {
                // That node is asked again.
                self.written.send_replace(());
            }
            let committed = tail.handle_synced(holders, holder, synced);
            for (count, now) in
                [(&self.committed, committed), (&self.kept, tail.kept_by(self.net.me()))]
            {
                count.send_if_modified(|known| std::mem::replace(known, now) < now);
            }
        }
    }
}

async fn wait_for(count: &watch::Sender<u64>, queued: u64) -> Result<(), KeyError> {
    let mut count = count.subscribe();
    let synced = timeout(COMMIT_TIMEOUT, count.wait_for(|done| *done >= queued)).await;
    synced.map(drop).map_err(|_| KeyError::unavailable(NOT_SYNCED))
}
