//! The handle that the key service records through, and the audit's calls.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;
use std::time::Duration;

use keyfall_disk::{Disk, Queue};
use keyfall_member::Member;
use keyfall_net::{Net, Request, RpcError};
use keyfall_proto::audit::{
    AUDIT_GAP, AuditHeads, AuditLine, AuditPage, AuditReport, ChainHead, CheckRemaining,
    CloseChain, HashChains, ListAudit, ListReadChunks, NewestAudit, OperatorAction, ReadChunks,
    RecordActions, SkipAuditWait, VerifyAudit,
};
use keyfall_proto::keys::{KeyError, Purpose};
use keyfall_proto::operator::{Names, quoted};
use keyfall_proto::view::{ClusterView, KeyState};
use keyfall_types::{KeyVersion, NodeId, TenantId};
use parking_lot::Mutex;
use tokio::sync::{Notify, watch};
use tokio::time::{sleep, timeout};
use tokio_util::sync::CancellationToken;

use crate::author::Author;
use crate::entry::{Counted, Filed, Release, Share, file_action, node_name, own_action};
use crate::library::{GivenUp, Library};
use crate::listed::Listings;
use crate::peers::{AllTips, Answer, Append, CheckCopies, FromCopies, ReadPiece, Tips, ask};
use crate::recovery::have_all_committed;
use crate::unnamed::{Id, Naming};
use crate::{heads, list};

/// Refusals are recorded at once, but a flood of them at most this often.
const REFUSAL_GAP: Duration = Duration::from_millis(200);
const ROUTINE_COUNTS_EVERY: Duration = Duration::from_mins(15);
const MAX_COUNTERS: usize = 100_000;
const LIST_TIMEOUT: Duration = Duration::from_secs(20);
/// A listing waits this long for a voter to record its gap.
const GAP_LIMIT: Duration = Duration::from_secs(2);
const STOP_LIMIT: Duration = Duration::from_millis(500);
const CLOSE_LIMIT: Duration = Duration::from_secs(2);

#[derive(Clone)]
pub struct Audit(Arc<Inner>);

struct Inner {
    library: Library,
    author: Arc<Author>,
    counts: Mutex<BTreeMap<Counted, u64>>,
    listings: Arc<Listings>,
    /// The ids that a current view lacked too, as after a restore. No listing waits for them again.
    nameless: Mutex<BTreeSet<Id>>,
    refused: Notify,
    stopped: CancellationToken,
}

impl Audit {
    /// `data` is the node's data directory. The audit keeps its files in the folder `audit` there.
    /// `memory` outlives the process, and holds the restart proof.
    pub async fn start(
        net: Net,
        member: Member,
        data: Arc<dyn Disk>,
        memory: Option<Arc<dyn Disk>>,
    ) -> io::Result<Self> {
        let audit = Self(Arc::new(Inner {
            author: Arc::new(Author::new(net.clone(), member.clone())),
            library: Library::open(net, member, data, memory).await?,
            counts: Mutex::default(),
            listings: Arc::default(),
            nameless: Mutex::default(),
            refused: Notify::new(),
            stopped: CancellationToken::new(),
        }));
        audit.serve();
        audit.spawn(|audit| audit.0.author.clone().run());
        audit.spawn(async |audit| audit.0.library.keep_fetching().await);
        audit.spawn(Self::record_gaps);
        audit.spawn(Self::keep_recording_refusals);
        audit.spawn(Self::keep_recording_counts);
        audit
            .0
            .author
            .write(vec![audit.own_action("start", String::new())])
            .map_err(io::Error::other)?;
        Ok(audit)
    }

    /// The keys may leave only after this returns `Ok`: the entries are then synced on most voters.
    pub async fn record_releases(
        &self,
        custodian: NodeId,
        purpose: Purpose,
        releases: Vec<Release>,
    ) -> Result<(), KeyError> {
        let entries: Vec<_> =
            releases.into_iter().map(|release| release.file(custodian, purpose)).collect();
        self.0.author.commit(entries).await
    }

    /// The shares may leave only after this returns `Ok`. It waits for no other node.
    pub async fn record_shares(
        &self,
        shares: Vec<((TenantId, KeyVersion), Share)>,
    ) -> Result<(), KeyError> {
        self.0.author.keep(shares).await
    }

    /// Returns once neither this node's disk nor a majority's take entries.
    pub async fn until_unwritable(&self) {
        self.0.author.until_unwritable().await;
    }

    pub async fn record_actions(&self, actions: Vec<OperatorAction>) -> Result<(), KeyError> {
        self.0.author.commit(actions.into_iter().map(file_action).collect()).await
    }

    pub fn count(&self, what: Counted, count: u64) {
        let is_refusal = matches!(what, Counted::Refusal { .. });
        let mut counts = self.0.counts.lock();
        let what = match what {
            // A caller that names endless versions is still counted, only more coarsely.
            Counted::Refusal { caller, reason, .. } if counts.len() >= MAX_COUNTERS => {
                Counted::Refusal { caller, key: None, reason }
            }
            what => what,
        };
        *counts.entry(what).or_default() += count;
        if is_refusal {
            self.0.refused.notify_one();
        }
    }

    /// Records the last routine unwraps of versions that `view` has fenced.
    pub fn close_counts(&self, view: &ClusterView) {
        self.write_counts(|what| match what {
            Counted::RoutineUnwraps { tenant, version } => {
                view.key_state(*tenant, *version) >= Some(KeyState::Revoked)
            }
            Counted::Refusal { .. } => false,
        });
    }

    /// The other voters whose entries this start had all fetched when each last answered.
    pub fn level_with(&self) -> watch::Receiver<BTreeSet<NodeId>> {
        self.0.library.level_with.subscribe()
    }

    /// The nodes that this voter must fetch from before its copies count.
    pub fn awaited(&self) -> watch::Receiver<BTreeSet<NodeId>> {
        self.0.library.awaited.subscribe()
    }

    /// How many entries this voter has of each chain that has grown in this start.
    pub fn ends(&self) -> BTreeMap<String, u64> {
        self.0.library.ends_to_report()
    }

    /// Keeps the chains that were archived after `view`, until this is called with a later one.
    pub fn erase_only_archived_in(&self, view: Arc<ClusterView>) {
        self.0.library.erase_only(view);
    }

    pub async fn stop(&self) {
        self.write_counts(|_| true);
        let last = vec![self.own_action("stop", String::new())];
        // If the other key nodes stopped first, they fetch these entries from here later.
        let _ = timeout(STOP_LIMIT, self.0.author.commit(last)).await;
        self.0.stopped.cancel();
        _ = timeout(CLOSE_LIMIT, self.0.library.close()).await;
    }

    fn write_counts(&self, due: impl Fn(&Counted) -> bool) {
        let mut counts = self.0.counts.lock();
        let me = self.0.library.net.me();
        let sums = counts.iter().filter(|(what, _)| due(what));
        let entries: Vec<_> = sums.map(|(what, count)| what.clone().file(*count, me)).collect();
        if !entries.is_empty() && self.0.author.write(entries).is_ok() {
            counts.retain(|what, _| !due(what));
        }
    }

    async fn record_gaps(self) {
        let mut given_up = self.0.library.given_up.subscribe();
        while given_up.changed().await.is_ok() {
            let Some(gap) = given_up.borrow_and_update().clone() else { continue };
            while self.0.author.write(self.entries_on(&gap)).is_err() {
                sleep(REFUSAL_GAP).await;
            }
            // Full disks must not keep the wait up, since the archive that frees them needs a listing.
            _ = self.0.author.commit(Vec::new()).await;
            self.0.library.note_gap_recorded();
        }
    }

    /// A tenant's listing has only its own entries, so each gets one.
    fn entries_on(&self, GivenUp { lost, unheard }: &GivenUp) -> Vec<Filed> {
        let view = self.0.library.member.view();
        let names = Vec::from_iter(unheard.iter().map(|id| node_name(&view, *id))).join(", ");
        let detail = match lost {
            Some(_) => "earlier entries were lost".into(),
            None => format!("earlier entries may be missing, if only {names} still had them"),
        };
        let (_, gap) = self.own_action(AUDIT_GAP, detail);
        let listings = view.tenants.keys().copied().map(Some).chain([None]);
        let loss = lost.clone().map(|lost| self.own_action("audit-loss", lost));
        loss.into_iter().chain(listings.map(|tenant| (tenant, gap.clone()))).collect()
    }

    async fn keep_recording_refusals(self) {
        loop {
            self.0.refused.notified().await;
            self.write_counts(|what| matches!(what, Counted::Refusal { .. }));
            sleep(REFUSAL_GAP).await;
        }
    }

    async fn keep_recording_counts(self) {
        loop {
            sleep(ROUTINE_COUNTS_EVERY).await;
            self.write_counts(|_| true);
        }
    }

    fn own_action(&self, action: &str, detail: String) -> Filed {
        own_action(&self.0.library.member, action, detail)
    }

    async fn heads(&self) -> Result<Vec<ChainHead>, KeyError> {
        self.0.author.commit(Vec::new()).await?;
        let Library { net, member, .. } = &self.0.library;
        heads::gather(net, &member.view()).await
    }

    /// From this node's copies if it is a voter and they are sound and whole, or else from another voter's.
    async fn list<T, R>(&self, asked: R) -> Result<T, KeyError>
    where
        R: Request<Reply = Answer<T>> + Clone,
    {
        let Library { net, member, .. } = &self.0.library;
        let mut voters: Vec<_> = member.view().key_voters().collect();
        voters.sort_by_key(|voter| (*voter != net.me(), net.is_silent(*voter)));
        let mut causes = Vec::new();
        for voter in voters {
            match ask(net, voter, asked.clone(), LIST_TIMEOUT).await {
                Ok(page) => return Ok(page),
                Err(cause) => causes.push(cause),
            }
        }
        Err(KeyError::Unavailable(causes.join("; ")))
    }

    async fn fetch_all_committed(&self) -> Answer<&Library> {
        let library = &self.0.library;
        let mut level = library.fetch_missing().await;
        if library.given_up.borrow().is_some() {
            _ = timeout(GAP_LIMIT, library.given_up.subscribe().wait_for(Option::is_none)).await;
            level = library.fetch_missing().await;
        }
        let view = library.member.view();
        if have_all_committed(&view, &level) {
            return Ok(library);
        }
        let waits_for_order = library.awaited.borrow().contains(&library.net.me());
        if let Some(lost) = library.lost_entries().filter(|_| waits_for_order) {
            return Err(format!(
                "it has lost {lost}, which no other voter has; put its files back, or give those \
                 entries up with `keyfall node skip-recovery {}`",
                quoted(&node_name(&view, library.net.me()))
            ));
        }
        let awaited =
            Vec::from_iter(library.awaited.borrow().iter().map(|id| node_name(&view, *id)));
        let why = match awaited.is_empty() {
            true => ", as its disk takes none or too few voters with all of theirs answer".into(),
            false => format!(" until it has fetched from {}", awaited.join(", ")),
        };
        Err(format!("it may lack audit entries{why}; see `keyfall status`"))
    }

    async fn list_copies(&self, asked: ListAudit) -> Answer<AuditPage> {
        // For each page, since another voter may have given the one before.
        let library = self.fetch_all_committed().await?;
        let (copies, listings) = (library.copies(), self.0.listings.clone());
        self.with_names(move |naming| list::page(&copies, naming, asked.clone(), &listings)).await
    }

    /// Lists again if the view was too old to name all that the page shows.
    async fn with_names<T: Send + 'static>(
        &self,
        list: impl Fn(&mut Naming) -> io::Result<T> + Clone + Send + 'static,
    ) -> Answer<T> {
        let Library { member, disk, .. } = &self.0.library;
        loop {
            let (names, list) = (Names::of(&member.view()), list.clone());
            let listed = disk.run(Queue::Reads, move || {
                let mut naming = Naming::new(&names);
                list(&mut naming).map(|page| (page, naming.unnamed))
            });
            let (page, mut unnamed) = listed.await.map_err(|error| error.to_string())?;
            unnamed.retain(|id| !self.0.nameless.lock().contains(id));
            if unnamed.is_empty() {
                return Ok(page);
            }
            let names_all = |view: &ClusterView| unnamed.iter().all(|id| id.is_in(view));
            // The audit must be readable while control does not answer, if only with ids.
            let view = member.view_showing_or_current(names_all).await;
            let Ok(view) = view else { return Ok(page) };
            self.0.nameless.lock().extend(unnamed.into_iter().filter(|id| !id.is_in(&view)));
        }
    }

    async fn read_chunks_in_copies(&self, asked: ListReadChunks) -> Answer<ReadChunks> {
        let library = self.fetch_all_committed().await?;
        let copies = library.copies();
        let page = library.disk.run(Queue::Reads, move || list::read_chunks(&copies, asked));
        page.await.map_err(|error| error.to_string())
    }

    async fn newest_copies(&self, asked: NewestAudit) -> Answer<Vec<AuditLine>> {
        let library = self.fetch_all_committed().await?;
        let copies = library.copies();
        self.with_names(move |naming| list::newest(&copies, naming, &asked)).await
    }

    async fn verify(&self, asked: VerifyAudit) -> Result<AuditReport, KeyError> {
        let report = self.0.library.verify(asked).await;
        if report.checked.is_empty() && report.problems.is_empty() && report.repaired.is_empty() {
            let why = "no voter could check a complete copy of the audit; see `keyfall status`";
            return Err(KeyError::unavailable(why));
        }
        let repairs = report
            .repaired
            .iter()
            .map(|problem| self.own_action("audit-repair", problem.to_string()));
        self.0.author.write(repairs.collect())?;
        Ok(report)
    }

    fn serve(&self) {
        self.on(async |audit, RecordActions { actions }| audit.record_actions(actions).await);
        self.on(async |audit, CloseChain| {
            let author = &audit.0.author;
            // On a full disk this fails, and the entries go into the next chain.
            _ = author.commit(Vec::new()).await;
            author.close(&author.chain(), "closed for an archive");
            Ok(author.chain())
        });
        self.on(async |audit, AuditHeads| audit.heads().await);
        self.on(async |audit, asked: ListAudit| audit.list(FromCopies(asked)).await);
        self.on(async |audit, asked: ListReadChunks| audit.list(FromCopies(asked)).await);
        self.on(async |audit, asked: NewestAudit| audit.list(FromCopies(asked)).await);
        self.on(async |audit, asked: VerifyAudit| audit.verify(asked).await);
        self.on(async |audit, asked: HashChains| audit.0.library.hash_chains(asked).await);
        self.on(async |audit, CheckRemaining { leaving }| {
            Ok(audit.0.library.check_remaining(leaving).await)
        });
        self.on(async |audit, asked: Append| audit.0.library.take(asked).await);
        self.on(async |audit, asked: AllTips| audit.0.library.tell_all_tips(asked).await);
        self.on(async |audit, asked: Tips| audit.0.library.tell_tips(&asked));
        self.on(async |audit, SkipAuditWait| audit.0.library.skip_wait());
        self.on(async |audit, FromCopies(asked): FromCopies<ListAudit>| {
            audit.list_copies(asked).await
        });
        self.on(async |audit, FromCopies(asked): FromCopies<ListReadChunks>| {
            audit.read_chunks_in_copies(asked).await
        });
        self.on(async |audit, FromCopies(asked): FromCopies<NewestAudit>| {
            audit.newest_copies(asked).await
        });
        self.on(async |audit, asked: CheckCopies| audit.0.library.check_copies(asked).await);
        self.on(async |audit, ReadPiece { chain, offset }| {
            let read = audit
                .0
                .library
                .with_copy(&chain, Queue::Reads, move |copy| copy.read_piece(offset));
            read.await.map(Into::into)
        });
        let audit = self.clone();
        self.0.library.net.on_forbidden(move |caller, method, refusal| {
            let who = match refusal {
                RpcError::Evicted => "an evicted node",
                RpcError::NotJoined => "a node that has not joined",
                RpcError::OtherHost => "another host with a used or expired join token",
                _ => "this role",
            };
            let reason = format!("{who} may not call {method}");
            audit.count(Counted::Refusal { caller, key: None, reason }, 1);
        });
    }

    fn on<R: Request, Fut: Future<Output = R::Reply> + Send + 'static>(
        &self,
        answer: impl Fn(Self, R) -> Fut + Send + Sync + 'static,
    ) {
        let audit = self.clone();
        self.0.library.net.handle(move |_, request| answer(audit.clone(), request));
    }

    fn spawn<Fut: Future<Output = ()> + Send + 'static>(&self, task: impl FnOnce(Self) -> Fut) {
        tokio::spawn(self.0.stopped.clone().run_until_cancelled_owned(task(self.clone())));
    }
}
