//! All the chains on this node's disk, and fetching what other key nodes have beyond them.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use futures::future::join_all;
use keyfall_disk::{Disk, Queue};
use keyfall_member::Member;
use keyfall_net::Net;
use keyfall_proto::standing::Work;
use keyfall_proto::view::ClusterView;
use keyfall_types::{Backoff, NodeId, Revision};
use parking_lot::Mutex;
use tokio::sync::{Notify, watch};
use tokio::time::{Instant, sleep, timeout};

use crate::copy::{CANNOT_GROW, CHAIN_SUFFIX, ChainCopy};
use crate::peers::{
    AllTips, Answer, Append, Holdings, ReadPiece, Starts, Synced, Tips, ask, gather_tips, starts_in,
};
use crate::proof::{self, Proof};
use crate::recovery::{self, Condition};
use crate::reserve::check_space;
use keyfall_evidence::chain::Tip;

pub(crate) const FOLDER: &str = "audit";
const FETCH_EVERY: Duration = Duration::from_secs(10);
const RETRY: Backoff = Backoff::between(Duration::from_millis(100), FETCH_EVERY);
const TIPS_TIMEOUT: Duration = Duration::from_secs(1);
const READ_TIMEOUT: Duration = Duration::from_secs(5);
/// By then, a chain that still lacks entries has been tried again.
const FAILURE_LAPSES: Duration = Duration::from_secs(30);

#[derive(Clone)]
pub(crate) struct GivenUp {
    /// The entries that this node is known to have lost, in words.
    pub lost: Option<String>,
    /// The nodes that it could not fetch from.
    pub unheard: Vec<NodeId>,
}

pub(crate) struct Library {
    pub net: Net,
    pub member: Member,
    pub disk: Arc<dyn Disk>,
    copies: Mutex<BTreeMap<String, Arc<ChainCopy>>>,
    /// The chains whose last append failed: why, and when.
    failures: Mutex<BTreeMap<String, (String, Instant)>>,
    pub fetching: tokio::sync::Mutex<()>,
    gap_found: Notify,
    /// The voters whose copies this start had in full when each last answered.
    pub level_with: watch::Sender<BTreeSet<NodeId>>,
    /// The nodes that this voter must fetch from before its copies count. It names itself if it has
    /// lost entries that no other has, and so waits for an operator.
    pub awaited: watch::Sender<BTreeSet<NodeId>>,
    /// What an order or `trust_syncs` has given up. The copies count only once the audit says so.
    pub given_up: watch::Sender<Option<GivenUp>>,
    is_gap_recorded: AtomicBool,
    proof: Arc<Mutex<Proof>>,
    /// The entries of each chain that has grown in this start.
    ends: Mutex<BTreeMap<String, u64>>,
    /// If set, only the chains that this view shows as archived may be erased.
    erasable_in: Mutex<Option<Arc<ClusterView>>>,
    /// Locked while the proof is stored there.
    data_dir: Arc<Mutex<Arc<dyn Disk>>>,
    /// False after a failed write.
    is_proof_stored: AtomicBool,
    is_wait_skipped: AtomicBool,
    /// Kept for each revision, since a large view takes long to search.
    starts: Mutex<Option<(Revision, Starts)>>,
}

impl Library {
    pub async fn open(
        net: Net,
        member: Member,
        data: Arc<dyn Disk>,
        memory: Option<Arc<dyn Disk>>,
    ) -> io::Result<Self> {
        let (data_dir, start) = (data.clone(), member.start());
        let open = move || {
            let proof = Proof::open(memory, data.load(proof::FILE).ok().flatten(), start);
            data.folder(FOLDER).map(|disk| (disk, proof))
        };
        let (disk, mut proof) = data_dir.run(Queue::Writes, open).await?;
        proof.note_reported(member.reported_audit_ends());
        let proof = Arc::new(Mutex::new(proof));
        let (files, known) = (disk.clone(), proof.clone());
        let open_all = move || {
            let names = files.list()?;
            let chains = names.iter().filter_map(|name| name.strip_suffix(CHAIN_SUFFIX));
            let open = |name: &str| {
                let copy = ChainCopy::empty(files.clone(), name.to_owned());
                // A failure leaves it unread, and each round of fetching tries again.
                let acknowledged = known.lock().exact_entries(name);
                _ = copy.load(acknowledged);
                (name.to_owned(), Arc::new(copy))
            };
            let copies: BTreeMap<_, _> = chains.map(open).collect();
            // A killed process may have made a file whose name is not yet durable.
            files.sync_dir().map(|()| copies)
        };
        let copies = Mutex::new(disk.run(Queue::Reads, open_all).await?);
        let library = Self {
            net,
            member,
            disk,
            copies,
            failures: Mutex::default(),
            fetching: Default::default(),
            gap_found: Notify::new(),
            level_with: watch::Sender::default(),
            awaited: watch::Sender::default(),
            given_up: watch::Sender::default(),
            is_gap_recorded: false.into(),
            proof,
            ends: Mutex::default(),
            erasable_in: Mutex::default(),
            data_dir: Arc::new(Mutex::new(data_dir)),
            is_proof_stored: false.into(),
            is_wait_skipped: false.into(),
            starts: Mutex::default(),
        };
        library.proof.lock().check_found(&library.tips(), &library.member.view());
        library.store_proof().await;
        Ok(library)
    }

    /// Acknowledges nothing more, so that the stored proof holds after a reboot.
    pub async fn close(&self) {
        self.proof.lock().close();
        self.store_proof().await;
    }

    async fn store_proof(&self) {
        let (proof, data_dir) = (self.proof.clone(), self.data_dir.clone());
        let store = move || {
            let data_dir = data_dir.lock();
            let record = proof.lock().to_store();
            record.map_or(Ok(()), |record| data_dir.save(proof::FILE, &record))
        };
        let stored = self.disk.run(Queue::Writes, store).await;
        self.is_proof_stored.store(stored.is_ok(), Ordering::Relaxed);
        if let Err(error) = stored {
            tracing::warn!(%error, "cannot store how the audit's chains end");
        }
    }

    fn holdings(&self) -> Holdings {
        let proof = self.proof.lock();
        let tips = self.tips();
        Holdings { condition: proof.condition(&tips, &self.member.view()), tips }
    }

    /// Those that this node acknowledged and no longer has. A damaged copy is reported as such instead.
    pub fn lost_entries(&self) -> Option<String> {
        let mut lost = self.proof.lock().lost(&self.tips(), &self.member.view());
        lost.retain(|chain, _| !self.copies.lock().get(chain).is_some_and(|copy| copy.is_stuck()));
        let each = lost.iter().map(|(chain, entries)| {
            format!("entries {} to {} of chain {chain}", entries.start(), entries.end())
        });
        (!lost.is_empty()).then(|| Vec::from_iter(each).join(", "))
    }

    /// For control. Empty while this voter recovers, so that control keeps what it knew.
    pub fn ends_to_report(&self) -> BTreeMap<String, u64> {
        if self.is_recovering() { BTreeMap::new() } else { self.ends.lock().clone() }
    }

    pub fn erase_only(&self, view: Arc<ClusterView>) {
        let earlier = self.erasable_in.lock().replace(view.clone());
        if earlier.is_some_and(|it| it.archived_chains != view.archived_chains) {
            self.gap_found.notify_one();
        }
    }

    fn is_recovering(&self) -> bool {
        self.is_voter(&self.member.view()) && self.holdings().condition != Condition::Complete
    }

    /// By an operator's order. Says whether this voter was waiting.
    pub fn skip_wait(&self) -> bool {
        let waits = self.is_recovering();
        self.is_wait_skipped.store(waits, Ordering::Relaxed);
        self.gap_found.notify_one();
        waits
    }

    pub fn note_gap_recorded(&self) {
        self.is_gap_recorded.store(self.given_up.borrow().is_some(), Ordering::Relaxed);
        self.gap_found.notify_one();
    }

    pub fn tell_tips(&self, asked: &Tips) -> Answer<Holdings> {
        Some(self.holdings())
            .filter(|held| asked.heeds_condition || held.condition == Condition::Complete)
            .ok_or_else(|| "it may have lost audit entries".into())
    }

    pub async fn tell_all_tips(&self, AllTips { asked, recovering }: AllTips) -> Option<Holdings> {
        if let Some((node, start)) = recovering {
            let shows = |view: &Arc<ClusterView>| starts_in(view).get(&node) >= Some(&start);
            timeout(TIPS_TIMEOUT / 2, self.member.watch().wait_for(shows)).await.ok()?.ok()?;
        }
        let is_read = !self.copies().iter().any(|copy| copy.is_unread());
        self.tell_tips(&asked).ok().filter(|_| is_read)
    }

    pub fn copies(&self) -> Vec<Arc<ChainCopy>> {
        self.copies.lock().values().cloned().collect()
    }

    fn tips(&self) -> BTreeMap<String, Tip> {
        let view = self.member.view();
        let tips = self.copies().into_iter().map(|copy| (copy.name.clone(), copy.tip()));
        tips.filter(|(chain, tip)| tip.entries > 0 && !view.has_archived(chain, tip.entries))
            .collect()
    }

    /// An empty copy if the chain is new here.
    pub fn copy(&self, chain: &str) -> Answer<Arc<ChainCopy>> {
        let plain = |byte: u8| byte.is_ascii_alphanumeric() || byte == b'-';
        if !(1..=64).contains(&chain.len()) || !chain.bytes().all(plain) {
            return Err(format!("{chain:?} is not the name of an audit chain"));
        }
        let empty = || Arc::new(ChainCopy::empty(self.disk.clone(), chain.to_owned()));
        Ok(self.copies.lock().entry(chain.to_owned()).or_insert_with(empty).clone())
    }

    /// Runs `job` on a disk thread.
    pub async fn with_copy<T: Send + 'static>(
        &self,
        chain: &str,
        queue: Queue,
        job: impl FnOnce(&ChainCopy) -> io::Result<T> + Send + 'static,
    ) -> Answer<T> {
        let copy = self.copy(chain)?;
        self.disk
            .run(queue, move || job(&copy))
            .await
            .map_err(|error| format!("chain {chain}: {error}"))
    }

    /// From a chain's author.
    pub async fn take(&self, append: Append) -> Answer<Synced> {
        if self.member.view().archived_chains.contains_key(&append.chain) {
            return Err(format!("{CANNOT_GROW} is archived"));
        }
        Ok(Synced { bytes: self.append(append).await?, starts: self.starts() })
    }

    fn starts(&self) -> Starts {
        let (view, mut kept) = (self.member.view(), self.starts.lock());
        kept.take_if(|(revision, _)| *revision != view.revision);
        let mut starts = kept.get_or_insert_with(|| (view.revision, starts_in(&view))).1.clone();
        starts.insert(self.net.me(), self.member.start());
        starts
    }

    async fn append(&self, Append { chain, offset, piece }: Append) -> Answer<u64> {
        let disk = self.disk.clone();
        let append = move |copy: &ChainCopy| {
            check_space(&*disk)?;
            copy.append(offset, &piece).map(|_| copy.tip())
        };
        let tip = self.with_copy(&chain, Queue::Writes, append).await;
        // A damaged copy does not keep the node from its work: the chain's author begins another.
        let trouble = tip.clone().err().filter(|cause| !cause.contains(CANNOT_GROW));
        self.note_append(chain.clone(), trouble);
        let tip = tip?;
        self.proof.lock().raise(&chain, tip.entries)?;
        self.ends.lock().insert(chain, tip.entries);
        if tip.bytes < offset {
            self.gap_found.notify_one();
        }
        Ok(tip.bytes)
    }

    /// That one chain grows does not show that another can.
    fn note_append(&self, chain: String, failure: Option<String>) {
        let mut failures = self.failures.lock();
        if let Some(cause) = failure {
            failures.insert(chain, (cause, Instant::now()));
        } else {
            if failures.remove(&chain).is_some() && !failures.is_empty() {
                self.gap_found.notify_one();
            }
            failures.retain(|_, (_, at)| at.elapsed() < FAILURE_LAPSES);
        }
        let cause = failures.values().next().map(|(cause, _)| cause.clone());
        self.member.report_trouble(Work::Audit, cause);
    }

    pub async fn keep_fetching(&self) {
        let (mut views, mut retry) = (self.member.watch(), RETRY);
        loop {
            let view = views.borrow_and_update().clone();
            if !self.is_proof_stored.load(Ordering::Relaxed) {
                self.store_proof().await;
            }
            self.check_lengths().await;
            self.fetch_missing().await;
            let is_level =
                |voter| voter == self.net.me() || self.level_with.borrow().contains(&voter);
            let is_done =
                !self.is_voter(&view) || view.key_voters().all(is_level) && !self.is_recovering();
            if is_done {
                retry = RETRY;
            }
            let voters = |view: &ClusterView| -> Vec<_> {
                view.key_voters()
                    .map(|voter| (voter, view.is_up(voter), view.is_abandoned(voter)))
                    .collect()
            };
            let is_news = |new: &Arc<ClusterView>| {
                voters(new) != voters(&view) || new.archived_chains != view.archived_chains
            };
            tokio::select! {
                biased;
                () = self.gap_found.notified() => {}
                Ok(_) = views.wait_for(is_news) => retry = RETRY,
                () = sleep(if is_done { FETCH_EVERY } else { retry.next_pause() }) => {}
            }
        }
    }

    async fn check_lengths(&self) {
        let copies = self.copies();
        let check = move || {
            for copy in copies {
                if let Err(error) = copy.check_length() {
                    tracing::warn!(chain = copy.name, %error, "cannot look at its file");
                }
            }
        };
        self.disk.run(Queue::Reads, check).await;
        if self.has_cut_copy() {
            self.level_with.send_if_modified(|voters| !std::mem::take(voters).is_empty());
        }
    }

    fn has_cut_copy(&self) -> bool {
        let view = self.member.view();
        let is_needed = |copy: &ChainCopy| !view.has_archived(&copy.name, copy.tip().entries);
        self.copies().iter().any(|copy| copy.is_cut() && is_needed(copy))
    }

    /// Brings a voter level with every key node that answers. Another node tends only its own chains.
    /// Returns the nodes that have just shown that they have nothing more, this one included.
    pub async fn fetch_missing(&self) -> BTreeMap<NodeId, Condition> {
        let _alone = self.fetching.lock().await;
        let view = self.member.view();
        for copy in self.copies().into_iter().filter(|copy| copy.is_unread()) {
            let acknowledged = self.proof.lock().exact_entries(&copy.name);
            let load = move |copy: &ChainCopy| copy.load(acknowledged);
            if let Err(cause) = self.with_copy(&copy.name, Queue::Reads, load).await {
                tracing::warn!(cause, "cannot read audit entries");
            }
        }
        self.erase_archived(&view).await;
        let is_voter = self.is_voter(&view);
        let others = view.key_nodes().map(|(id, _)| id);
        let peers: Vec<_> =
            others.filter(|id| *id != self.net.me() && !self.net.is_silent(*id)).collect();
        let recovering = self.is_recovering().then(|| (self.net.me(), self.member.start()));
        let asked = &AllTips { asked: Tips { heeds_condition: true }, recovering };
        let ask_all =
            |&peer| async move { (peer, self.net.call(peer, asked.clone(), TIPS_TIMEOUT).await) };
        let all_tips = join_all(peers.iter().map(ask_all).collect::<Vec<_>>()).await;
        let mut answers = gather_tips(&self.net, peers, TIPS_TIMEOUT).await;
        for Holdings { tips, .. } in answers.values_mut() {
            tips.retain(|chain, tip| !view.has_archived(chain, tip.entries));
        }
        for copy in self.copies().into_iter().filter(|copy| copy.is_stuck()) {
            let longest =
                answers.values().filter_map(|held| Some(held.tips.get(&copy.name)?.bytes)).max();
            let has_more = |longest: &u64| *longest > copy.tip().bytes || copy.is_cut();
            if let Some(longest) = longest.filter(has_more) {
                self.make_way(&copy.name, longest).await;
            }
        }
        for (&peer, Holdings { tips, .. }) in &answers {
            for (chain, tip) in tips {
                let wanted = is_voter || self.copies.lock().contains_key(chain);
                if wanted && let Err(cause) = self.fetch(peer, chain, tip.bytes).await {
                    tracing::warn!(cause, "cannot copy audit entries");
                    if self.net.is_silent(peer) {
                        break;
                    }
                }
            }
        }
        let (own, mut level_with) = (self.tips(), self.level_with.borrow().clone());
        let mut level = BTreeMap::new();
        for (peer, reply) in all_tips.into_iter().filter(|_| is_voter) {
            let has = |(chain, tip): (&String, &Tip)| {
                view.has_archived(chain, tip.entries)
                    || own.get(chain).is_some_and(|own| own.bytes >= tip.bytes)
            };
            let Ok(Some(held)) = reply else { continue };
            if held.tips.iter().all(has) && !self.has_cut_copy() {
                level.insert(peer, held.condition);
                level_with.extend(view.key_voters().find(|voter| *voter == peer));
            } else {
                level_with.remove(&peer);
            }
        }
        // First, so that no report shows this voter as level and not as waiting.
        self.note_fetched(&mut level, recovering.is_some()).await;
        publish(&self.level_with, level_with);
        level
    }

    /// Ends this voter's recovery if those that it is `level` with are enough, and adds it to them.
    async fn note_fetched(&self, level: &mut BTreeMap<NodeId, Condition>, was_recovering: bool) {
        let (view, mut own) = (self.member.view(), self.holdings().condition);
        level.insert(self.net.me(), own);
        let mut awaited = Vec::new();
        if own != Condition::Complete && self.is_voter(&view) {
            let is_skipped = self.is_wait_skipped.load(Ordering::Relaxed);
            awaited = recovery::awaited(&view, level, is_skipped);
            // What complete copies lack was never committed.
            let lost = self.lost_entries().filter(|_| !recovery::is_vouched_for(&view, level));
            let needs_order =
                lost.is_some() && !recovery::is_loss_accepted(&view, level, is_skipped);
            if awaited.is_empty() && needs_order {
                awaited.push(self.net.me());
            }
            let unheard = recovery::unheard(&view, level);
            let may_end = awaited.is_empty() && was_recovering;
            let has_gap = lost.is_some() || !unheard.is_empty();
            if may_end && has_gap && !self.is_gap_recorded.swap(false, Ordering::Relaxed) {
                let new = GivenUp { lost, unheard };
                self.given_up.send_if_modified(|it| it.is_none() && it.replace(new).is_none());
            } else if may_end {
                self.given_up.send_replace(None);
                self.proof.lock().begin_again(self.tips());
                self.store_proof().await;
                own = Condition::Complete;
            }
        }
        self.is_wait_skipped.fetch_and(own != Condition::Complete, Ordering::Relaxed);
        level.insert(self.net.me(), own);
        publish(&self.awaited, awaited.into_iter().collect());
    }

    /// Sets a damaged copy aside, if a peer's of `offered` bytes has all that it can have held.
    async fn make_way(&self, chain: &str, offered: u64) {
        let set_aside = move |copy: &ChainCopy| match copy.damaged_bytes()? {
            Some(bytes) if bytes <= offered => copy.set_aside_as_suspect(),
            _ => Ok(()),
        };
        if let Err(cause) = self.with_copy(chain, Queue::Writes, set_aside).await {
            tracing::warn!(cause, "cannot set a damaged copy aside");
        }
    }

    async fn erase_archived(&self, view: &ClusterView) {
        let erasable_in = self.erasable_in.lock().clone();
        let view = erasable_in.as_deref().unwrap_or(view);
        for copy in self.copies() {
            let Some(head) = view.archived_chains.get(&copy.name).cloned() else { continue };
            let erase = move |copy: &ChainCopy| copy.erase_if_within(&head);
            match self.with_copy(&copy.name, Queue::Writes, erase).await {
                Ok(true) => drop(self.copies.lock().remove(&copy.name)),
                Ok(false) => {}
                Err(cause) => tracing::warn!(cause, "cannot erase an archived chain"),
            }
        }
    }

    fn is_voter(&self, view: &ClusterView) -> bool {
        view.key_voters().any(|voter| voter == self.net.me())
    }

    async fn fetch(&self, peer: NodeId, chain: &str, up_to: u64) -> Answer<()> {
        let mut offset = self.copy(chain)?.tip().bytes;
        while offset < up_to {
            let read = ReadPiece { chain: chain.to_owned(), offset };
            let piece = ask(&self.net, peer, read, READ_TIMEOUT).await?;
            let length = self.append(Append { chain: chain.to_owned(), offset, piece }).await?;
            if length <= offset {
                return Err(format!("key node {peer} has a damaged copy of chain {chain}"));
            }
            offset = length;
        }
        Ok(())
    }
}

fn publish(nodes: &watch::Sender<BTreeSet<NodeId>>, new: BTreeSet<NodeId>) {
    nodes.send_if_modified(|nodes| std::mem::replace(nodes, new) != *nodes);
}
