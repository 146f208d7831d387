//! Reads a chunk from as many holders as its code needs, with hedging, and checks it against the catalog's digest.

use std::hash::Hash;
use std::time::Duration;

use bytes::Bytes;
use futures::future::BoxFuture;
use keyfall_crypto::{DecodeError, body_len};
use keyfall_net::{Ask, Lane, Miss, RpcError, Score};
use keyfall_proto::chunk::ChunkRef;
use keyfall_proto::control::FindHolders;
use keyfall_proto::store::{OpenSealed, ReadChunk, StoreError};
use keyfall_proto::view::Code;
use keyfall_types::{NodeId, TenantId};
use parking_lot::Mutex;
use tokio::sync::SemaphorePermit;
use tokio::time::{Instant, sleep, timeout};

use crate::gather::Gather;
use crate::placement::read_order;
use crate::search::Search;
use crate::{
    CALL_TIMEOUT, Demand, GIVE_UP_AFTER, Inner, ReplicaError, Replicas, too_late, unavailable,
};

const READ: Ask = Ask {
    name: "chunk read",
    lane: Lane::Foreground,
    soonest_hedge: Duration::from_millis(5),
    transfer: Duration::ZERO,
    resend_after: Duration::from_secs(2),
    retries: true,
    limit: GIVE_UP_AFTER,
};
/// It takes longer than a read of one copy, so it learns by itself when to hedge.
const CODED_READ: Ask = Ask { name: "coded chunk read", ..READ };
/// A read waits so long for its last data shards, and as long again for each half of a full chunk.
/// That is about twice what decoding would take.
const WAIT_FOR_DATA_SHARDS: Duration = Duration::from_millis(1);
/// One shard of a full chunk, and several small ones. So a long download, or a crowd of reads, costs
/// the network little more than its content.
pub const MAX_SPARE_BYTES: usize = 512 << 10;
const FIND_HOLDERS_TIMEOUT: Duration = Duration::from_secs(2);

impl Replicas {
    /// Notes a download, and says whether one of the same `subject` came lately. The subject must
    /// outlast an overwrite, since that is when every gateway needs the same new chunks at once.
    pub fn note_download(&self, subject: impl Hash) -> Demand {
        self.0.cache.note_download(subject)
    }

    /// Whether a read of it would most likely only wait, or fail.
    pub fn is_stuck(&self, tenant: TenantId, chunk: &ChunkRef) -> bool {
        self.0.cache.is_stuck(chunk, self.0.member.view().fenced_versions(tenant))
    }

    pub async fn read(
        &self,
        tenant: TenantId,
        chunk: &ChunkRef,
        demand: Demand,
    ) -> Result<Bytes, ReplicaError> {
        let fenced_versions = self.0.member.view().fenced_versions(tenant);
        let read = ReadChunk { tenant, chunk: *chunk, fenced_versions };
        let fetch = async {
            match (demand == Demand::Repeated).then(|| self.0.relay_for(chunk)).flatten() {
                Some(relay) => Box::pin(self.0.fetch_through(relay, &read)).await,
                None => self.0.fetch(&read).await,
            }
        };
        self.0.cache.get_or_fetch(chunk, fenced_versions, demand, fetch).await
    }
}

impl Inner {
    /// The box keeps the compiler from checking and building this deep future again in every caller.
    pub fn fetch<'a>(&'a self, read: &'a ReadChunk) -> BoxFuture<'a, Result<Bytes, ReplicaError>> {
        Box::pin(self.ask_holders(read))
    }

    async fn ask_holders(&self, read: &ReadChunk) -> Result<Bytes, ReplicaError> {
        let chunk = &read.chunk;
        let search = Mutex::new(Search::new(Instant::now()));
        let gather = Mutex::new(Gather::new(chunk));
        let holders = || {
            let view = self.member.view();
            let Some(group) = view.group_of(chunk) else {
                // A group that is newer than the view may be anywhere, and this node is as good a guess.
                return vec![self.net.me()];
            };
            let mut search = search.lock();
            let is_silent = |node| self.score(&view, node) == Score::Silent;
            if search.is_over(group, Instant::now(), is_silent, |node| view.is_up(node)) {
                return Vec::new();
            }
            let me = self.net.me();
            let mut holders = read_order(group, chunk, me, |node| self.rank(&view, node));
            holders.extend(search.former_members().filter(|node| view.is_up(*node)));
            holders
        };
        let ask = async |node, left: Duration| {
            let asked_in = search.lock().ask(node);
            let is_former = search.lock().former_members().any(|former| former == node);
            gather.lock().note_asked(node, self.member.view().group_of(chunk));
            let answer = self.read_at(node, is_former, read, left.min(CALL_TIMEOUT)).await;
            gather.lock().note_answered(node);
            match answer.map(|answer| answer.map(|body| gather.lock().add(body))) {
                Ok(Ok(Ok(()))) => {
                    search.lock().note_given(node);
                    if gather.lock().awaits_data() {
                        sleep(WAIT_FOR_DATA_SHARDS * (1 + chunk.len / (512 << 10))).await;
                    }
                    return Ok(());
                }
                Ok(Ok(Err(_))) => {
                    tracing::error!(%node, chunk = %chunk.id, "a copy opened, but to the wrong content");
                }
                Ok(Err(StoreError::NotHere | StoreError::Damaged)) => {}
                Ok(Err(StoreError::KeyLost(()))) => {
                    search.lock().note_lost_key(node);
                    return Err(Miss::Elsewhere(ReplicaError::KeyLost));
                }
                Ok(Err(error)) => return Err(Miss::Refused(unavailable(error))),
                Err(error) => return Err(Miss::Elsewhere(unavailable(error))),
            }
            search.lock().note_lack(node, asked_in, Instant::now());
            Box::pin(self.find_former_members(chunk, &search)).await;
            Err(Miss::Elsewhere(too_late()))
        };
        let spare = self.allow_spare(chunk);
        let calls_wanted = |_: &[()]| gather.lock().calls_wanted(spare.is_some());
        let kind = if Code::of_group(chunk.group) == Code::Copies { &READ } else { &CODED_READ };
        let cause = self.net.ask_until(kind, calls_wanted, holders, ask).await.err().flatten();
        let mut gather = gather.into_inner();
        gather.take_content().ok_or_else(|| match gather.has_enough() {
            // No holder is at fault, and the chunk is not missing.
            true => unavailable(DecodeError::Mismatch),
            false => search.lock().verdict().or(cause).unwrap_or_else(too_late),
        })
    }

    /// A read of shards waits for the slowest of several holders, so it asks one more than it needs.
    fn allow_spare(&self, chunk: &ChunkRef) -> Option<SemaphorePermit<'_>> {
        let code = Some(Code::of_group(chunk.group)).filter(|code| *code != Code::Copies)?;
        let view = self.member.view();
        let prompt =
            view.group_of(chunk)?.witnesses().filter(|it| self.score(&view, *it) <= Score::Slow);
        let bytes = (prompt.count() > code.needed()).then(|| body_len(code, chunk.len))?;
        self.spare_bytes.try_acquire_many(bytes as u32).ok()
    }

    async fn read_at(
        &self,
        node: NodeId,
        is_former: bool,
        read: &ReadChunk,
        limit: Duration,
    ) -> Result<Result<Bytes, StoreError>, RpcError> {
        // A holder that is being evicted cannot open its copy, so this node fetches and opens it.
        if self.member.view().is_denied_keys(node) {
            let open = OpenSealed(node, read.clone());
            let opened = Box::pin(self.net.call(self.net.me(), open, limit)).await;
            // If that gave nothing, a member can still say that it lacks the chunk.
            if is_former || !matches!(opened, Ok(Err(StoreError::Io(_)))) {
                return opened;
            }
        }
        self.net.call(node, read.clone(), limit).await
    }

    /// A group may have moved on without the chunk (rule 10), and only control knows from where.
    async fn find_former_members(&self, chunk: &ChunkRef, search: &Mutex<Search>) {
        let view = self.member.view();
        let is_due = |group: &&_| search.lock().begin_lookup(group, Instant::now());
        let Some(group) = view.group_of(chunk).filter(is_due) else { return };
        let call = self.member.call_control(FindHolders(chunk.narrowest_group()));
        if let Ok(Ok(holders)) = timeout(FIND_HOLDERS_TIMEOUT, call).await {
            search.lock().note_holders(group, holders);
        }
    }
}
