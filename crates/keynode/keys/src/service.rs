//! Minting and unwrapping data keys, for those whose role and whose key's state allow it.
//!
//! The last thing that every call does is to look at the lease and then at the view, which a
//! member publishes before it acknowledges a fence. So nothing that was still being worked on at
//! the acknowledgement leaves under a fenced version.

use std::collections::BTreeMap;
use std::io;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use keyfall_audit::{Audit, Counted, Release, Share};
use keyfall_crypto::{SharedRead, derive_secret, node_sealing_key};
use keyfall_member::{FenceKeeper, Member};
use keyfall_net::{Net, Peer, Request};
use keyfall_proto::control::KeyReport;
use keyfall_proto::keys::{
    AccessSecret, Bulk, CREDENTIAL_KEY, CountCombinedKeys, CustodianUnwrap, DataKey, Envelope,
    HasRootKey, KeyError, Keys, MAX_KEYS_PER_CALL, Mint, MintReply, NodeSealingKey,
    OtherKeysFolder, Purpose, RotateRootKey, Secret, ShareKeys, Sharers, SharesReply, Unwrap,
    UnwrapPath, UnwrapReply,
};
use keyfall_proto::operator::WebhookSecret;
use keyfall_proto::standing::Work;
use keyfall_proto::view::{ClusterView, KeyState};
use keyfall_types::{KeyVersion, Revision, TenantId};
use parking_lot::Mutex;
use prometheus_client::metrics::counter::Counter;
use tokio::sync::{Semaphore, SemaphorePermit, watch};
use tokio::time::{sleep, timeout};

use crate::ring::{HeldKey, KeyRing};
use crate::roster::KeyName;
use crate::tending::STALL;
use crate::unlisted::ReadAudit;

/// About 100 us of work. A larger call yields between slices, so control's tasks keep running.
const SLICE: usize = 128;

const TELL_EVERY: Duration = Duration::from_secs(1);

const DENIED: &str = "a node that is being evicted gets no keys";
const NOTHING_TO_OPEN: &str =
    "a node that is stolen, or has erased its disk after its eviction, gets no sealing key";

type Unwrapped = Vec<Result<DataKey, KeyError>>;

#[derive(Clone)]
pub struct KeyService(Arc<Inner>);

struct Inner {
    member: Member,
    ring: KeyRing,
    audit: Audit,
    reads: ReadAudit,
    /// Large calls get at most half of the runtime's threads.
    large_calls: Semaphore,
    sharers: Mutex<(Option<Revision>, Option<Arc<Sharers>>)>,
    metrics: Metrics,
}

#[derive(Default)]
struct Metrics {
    calls: Counter,
    minted: Counter,
    unwrapped: Counter,
    released: Counter,
    shared: Counter,
}

impl KeyService {
    pub fn start(net: Net, member: Member, ring: KeyRing, audit: Audit) -> Self {
        let metrics = Metrics::default();
        for (name, help, counter) in [
            ("key_calls", "Calls that the key service took", &metrics.calls),
            ("keys_minted", "Data keys minted", &metrics.minted),
            ("routine_unwraps", "Data keys unwrapped under unrevoked versions", &metrics.unwrapped),
            ("custodian_unwraps", "Data keys released under revoked versions", &metrics.released),
            ("key_shares", "Shares of data keys given under revoked versions", &metrics.shared),
        ] {
            member.metrics().lock().register(name, help, counter.clone());
        }
        ring.follow(member.watch());
        ring.take_new_keys();
        ring.spawn(ring.clone().drop_former_users(member.clone()));
        let (checked, reports) = watch::channel(Checked::default());
        ring.spawn(check_folder(ring.clone(), member.clone(), checked));
        ring.spawn(forward_reports(ring.clone(), reports, audit.clone(), member.clone()));
        member.add_fence_keeper(Arc::new(CountKeeper(audit.clone())));
        let threads = tokio::runtime::Handle::current().metrics().num_workers();
        let large_calls = Semaphore::new(threads.div_ceil(2));
        let (sharers, reads) = (Mutex::default(), ReadAudit::new(audit.clone(), member.clone()));
        let service =
            Self(Arc::new(Inner { member, ring, audit, reads, large_calls, sharers, metrics }));
        service.serve(&net);
        service
    }

    /// Stops the ring and the audit too.
    pub async fn stop(&self) {
        self.0.audit.stop().await;
        self.0.ring.stop();
    }

    fn serve(&self, net: &Net) {
        use UnwrapPath::{Custodian, Routine};
        self.on(net, async |keys, _, asked: Mint| keys.mint(asked).await);
        self.on(net, async |keys, _, Bulk(asked): Bulk<Mint>| keys.mint(asked).await);
        self.on(net, async |keys, caller, asked: Unwrap| keys.unwrap(caller, asked, Routine).await);
        self.on(net, async |keys, caller, Bulk(asked): Bulk<Unwrap>| {
            keys.unwrap(caller, asked, Routine).await
        });
        self.on(net, async |keys, caller, CustodianUnwrap { unwrap, purpose }| {
            keys.unwrap(caller, unwrap, Custodian(purpose)).await
        });
        self.on(net, async |keys, caller, Bulk(CustodianUnwrap { unwrap, purpose })| {
            keys.unwrap(caller, unwrap, Custodian(purpose)).await
        });
        self.on(net, async |keys, caller, asked: ShareKeys| keys.share(caller, asked).await);
        let released = self.0.metrics.released.clone();
        net.handle(move |_, CountCombinedKeys(count)| {
            released.inc_by(count);
            std::future::ready(())
        });
        self.on(net, async |keys, _, asked: AccessSecret| keys.secret(asked).await);
        self.on(net, async |keys, _, asked: WebhookSecret| keys.webhook_secret(asked).await);
        // An evicted node needs it too, until it has offered its copies and erased its disk.
        let keys = self.clone();
        net.handle(move |caller: Peer, NodeSealingKey { fingerprint }| {
            let (keys, (tenant, version)) = (keys.clone(), CREDENTIAL_KEY);
            async move {
                let view = keys.0.member.view();
                if view.condition(caller.node).has_erased_all || view.is_locked_out(caller.node) {
                    let reason = NOTHING_TO_OPEN.into();
                    keys.0.audit.count(Counted::Refusal { caller, key: None, reason }, 1);
                    return Err(KeyError::unavailable(NOTHING_TO_OPEN));
                }
                let held = keys.key(KeyName { tenant, version, fingerprint }).await?;
                Ok(node_sealing_key(&held.material, caller.node))
            }
        });
        self.on(net, async |keys, _, HasRootKey(key)| Ok(keys.0.ring.has_root_key(key).await));
        self.on(net, async |keys, _, RotateRootKey| {
            keys.0.ring.rotate_root_key().await.map_err(KeyError::unavailable)
        });
    }

    fn on<T, R, Fut>(
        &self,
        net: &Net,
        answer: impl Fn(Self, Peer, R) -> Fut + Send + Sync + 'static,
    ) where
        R: Request<Reply = Result<T, KeyError>>,
        Fut: Future<Output = R::Reply> + Send + 'static,
    {
        let service = self.clone();
        net.handle(move |caller: Peer, request| {
            service.0.metrics.calls.inc();
            let view = service.0.member.view();
            let is_denied = view.is_denied_keys(caller.node) || view.is_locked_out(caller.node);
            if is_denied {
                let reason = DENIED.into();
                service.0.audit.count(Counted::Refusal { caller, key: None, reason }, 1);
            }
            let answer = (!is_denied).then(|| answer(service.clone(), caller, request));
            async move { answer.ok_or_else(|| KeyError::unavailable(DENIED))?.await }
        });
    }

    async fn mint(&self, asked: Mint) -> MintReply {
        let Mint { tenant, chunks, at_least, revision } = asked;
        let mut view = self.leased_view()?;
        if view.key_state(tenant, at_least).is_none() {
            view = self.0.member.catch_up(revision).await;
        }
        let active = view.tenants.get(&tenant).map(|tenant| tenant.active);
        let version = active.filter(|active| *active >= at_least).ok_or_else(behind)?;
        if view.restoration.is_key_unverified(tenant, version) {
            return Err(KeyError::unavailable("the active key is in doubt; see `keyfall status`"));
        }
        let held = self.tenant_key(key_name(&view, tenant, version).ok_or_else(behind)?).await?;
        let turn = self.wait_turn(chunks.len()).await?;
        let mut keys = Vec::with_capacity(chunks.len());
        for slice in chunks.chunks(SLICE) {
            keys.extend(held.cipher().mint(slice, self.0.member.me()));
            pause_if(&turn).await;
        }
        let view = self.leased_view()?;
        if view.key_state(tenant, version) != Some(KeyState::Active) {
            return Err(KeyError::unavailable("the active version has just changed"));
        }
        self.0.metrics.minted.inc_by(keys.len() as u64);
        Ok(Keys { keys, revision: view.revision })
    }

    /// As new as the caller's, if the answer depends on that.
    async fn view_for(
        &self,
        asked: &Unwrap,
        path: UnwrapPath,
    ) -> Result<Arc<ClusterView>, KeyError> {
        let (envelopes, revision) = (&asked.envelopes, asked.revision);
        let mut view = self.leased_view()?;
        let may_be_behind = |envelope: &Envelope| {
            let verdict = path.admits(view.key_state(envelope.tenant, envelope.version));
            matches!(verdict, Err(KeyError::Unavailable(_) | KeyError::NotRevoked))
        };
        if view.revision < revision
            && envelopes.chunk_by(same_key).any(|run| may_be_behind(&run[0]))
        {
            view = self.0.member.catch_up(revision).await;
            if view.revision < revision {
                return Err(behind());
            }
        }
        Ok(view)
    }

    async fn unwrap(&self, caller: Peer, asked: Unwrap, path: UnwrapPath) -> UnwrapReply {
        let (view, envelopes) = (self.view_for(&asked, path).await?, asked.envelopes);
        let keys = self.open_all(&view, &envelopes, path, |_, _, key| key).await?;
        let mut given = &self.0.metrics.unwrapped;
        if let UnwrapPath::Custodian(purpose) = path {
            let releases = releases(&envelopes, &keys);
            let used = releases.iter().map(|it| (it.tenant, it.version)).collect();
            let listing = self.0.audit.record_releases(caller.node, purpose, releases);
            match purpose {
                Purpose::Read => self.0.reads.record(used, listing).await?,
                Purpose::Sweep | Purpose::Repair => listing.await?,
            }
            given = &self.0.metrics.released;
        }
        self.hand_out(caller, path, &envelopes, keys, given)
    }

    /// A majority's shares make a key, so the key leaves only once a majority has audited its read.
    async fn share(&self, caller: Peer, asked: ShareKeys) -> SharesReply {
        let ShareKeys { unwrap, nonce, .. } = asked;
        let (path, custodian) = (UnwrapPath::Custodian(Purpose::Read), caller.node);
        let (view, envelopes) = (self.view_for(&unwrap, path).await?, unwrap.envelopes);
        let sharers = self.sharers(&view);
        let place = sharers.as_ref().and_then(|sharers| sharers.place_of(self.0.member.me()));
        let Some((voters, place)) = sharers.as_deref().zip(place) else {
            return Err(self.cannot("gives no shares of keys"));
        };
        let share = |held: &HeldKey, index: usize, key| {
            let (envelope, index) = (&envelopes[index], index as u32);
            let read = SharedRead { sharers: voters, custodian, nonce, index, envelope };
            held.cipher().share(key, read, place)
        };
        let shares = self.open_all(&view, &envelopes, path, share).await?;
        let entries = envelopes.iter().zip(&shares).filter_map(|(envelope, share)| {
            let Envelope { tenant, version, chunk, .. } = *envelope;
            Some(((tenant, version), Share { custodian, chunk, read: share.as_ref().ok()?.read }))
        });
        let entries = Vec::from_iter(entries);
        let used = entries.iter().map(|(key, _)| *key).collect();
        self.0.reads.record(used, self.0.audit.record_shares(entries)).await?;
        if self.sharers(&self.0.member.view()) != sharers {
            return Err(KeyError::unavailable("the voters have just changed"));
        }
        self.hand_out(caller, path, &envelopes, shares, &self.0.metrics.shared)
    }

    /// Finding them takes a walk over all nodes.
    fn sharers(&self, view: &ClusterView) -> Option<Arc<Sharers>> {
        let mut known = self.0.sharers.lock();
        if known.0.replace(view.revision) != Some(view.revision) {
            known.1 = Sharers::of(view).map(Arc::new);
        }
        known.1.clone()
    }

    /// Takes back whatever the present view forbids, and counts the rest as `given`.
    fn hand_out<T: Clone>(
        &self,
        caller: Peer,
        path: UnwrapPath,
        envelopes: &[Envelope],
        mut keys: Vec<Result<T, KeyError>>,
        given: &Counter,
    ) -> Result<Keys<Result<T, KeyError>>, KeyError> {
        let view = self.leased_view()?;
        let mut rest = &mut keys[..];
        for run in envelopes.chunk_by(same_key) {
            let outcomes = rest.split_off_mut(..run.len()).expect("one outcome for each envelope");
            if let Err(refusal) = path.admits(view.key_state(run[0].tenant, run[0].version)) {
                outcomes.fill(Err(refusal));
            }
            given.inc_by(self.count(caller, path, &run[0], outcomes));
        }
        Ok(Keys { keys, revision: view.revision })
    }

    /// `finish` gets each data key, with its place among the envelopes.
    async fn open_all<T>(
        &self,
        view: &ClusterView,
        envelopes: &[Envelope],
        path: UnwrapPath,
        finish: impl Fn(&HeldKey, usize, DataKey) -> T,
    ) -> Result<Vec<Result<T, KeyError>>, KeyError> {
        let turn = self.wait_turn(envelopes.len()).await?;
        let mut keys = Vec::with_capacity(envelopes.len());
        for slice in envelopes.chunks(SLICE) {
            for run in slice.chunk_by(same_key) {
                let Envelope { tenant, version, .. } = run[0];
                let admitted = path.admits(view.key_state(tenant, version));
                let held = match admitted
                    .and_then(|()| key_name(view, tenant, version).ok_or_else(behind))
                {
                    // Asking another key node would not help, and would hold up the rest of the batch.
                    Ok(name) if self.0.ring.is_lost(&name) => self.tenant_key(name).await,
                    Ok(name) => Ok(self.key(name).await?),
                    Err(refusal) => Err(refusal),
                };
                for envelope in run {
                    keys.push(held.as_ref().map_err(Clone::clone).and_then(|held| {
                        let key = held.cipher().unwrap(envelope.chunk, &envelope.wrapped)?;
                        Ok(finish(held, keys.len(), key))
                    }));
                }
            }
            pause_if(&turn).await;
        }
        Ok(keys)
    }

    async fn secret(&self, asked: AccessSecret) -> Result<Secret, KeyError> {
        if !self.leased_view()?.access_keys.contains_key(&asked.access_key)
            && self.0.member.catch_up(asked.revision).await.revision < asked.revision
        {
            return Err(behind());
        }
        let view = self.leased_view()?;
        let access_key =
            view.access_keys.get(&asked.access_key).ok_or(KeyError::NoSuchAccessKey)?;
        let version = access_key.credential_version.unwrap_or(CREDENTIAL_KEY.1);
        let held = self.credential_key(&view, version).await?;
        // Reading the key may have taken a while.
        self.leased_view()?.access_keys.get(&asked.access_key).ok_or(KeyError::NoSuchAccessKey)?;
        Ok(Secret(derive_secret(&held.material, &asked.access_key, &access_key.salt)))
    }

    async fn webhook_secret(&self, asked: WebhookSecret) -> Result<Secret, KeyError> {
        let held = self.credential_key(&*self.leased_view()?, asked.credential_version).await?;
        // No access key has this name.
        Ok(Secret(derive_secret(&held.material, "the webhook", &asked.salt)))
    }

    async fn credential_key(
        &self,
        view: &ClusterView,
        version: keyfall_types::KeyVersion,
    ) -> Result<Arc<HeldKey>, KeyError> {
        let tenant = CREDENTIAL_KEY.0;
        let fingerprint = view.cluster_key((tenant, version)).ok_or(KeyError::NoSuchAccessKey)?;
        self.key(KeyName { tenant, version, fingerprint }).await
    }

    fn leased_view(&self) -> Result<Arc<ClusterView>, KeyError> {
        let member = &self.0.member;
        member.has_lease().then(|| member.view()).ok_or_else(|| self.cannot("has no lease"))
    }

    async fn key(&self, name: KeyName) -> Result<Arc<HeldKey>, KeyError> {
        self.0.ring.load(name).await.ok_or_else(|| self.cannot("does not hold the key"))
    }

    /// Tells a key that is lost from one that another key node, or a later try, may have.
    async fn tenant_key(&self, name: KeyName) -> Result<Arc<HeldKey>, KeyError> {
        self.key(name)
            .await
            .map_err(|error| if self.0.ring.is_lost(&name) { KeyError::Lost(()) } else { error })
    }

    fn cannot(&self, why: &str) -> KeyError {
        KeyError::Unavailable(format!("key node {} {why}", self.0.member.me()))
    }

    async fn wait_turn(&self, keys: usize) -> Result<Option<SemaphorePermit<'_>>, KeyError> {
        if keys > MAX_KEYS_PER_CALL {
            return Err(KeyError::Unavailable(format!(
                "a call may have {MAX_KEYS_PER_CALL} keys at most"
            )));
        }
        Ok(if keys > SLICE { self.0.large_calls.acquire().await.ok() } else { None })
    }

    /// `outcomes` are all under the version of `first`. Returns how many are given.
    fn count<T>(
        &self,
        caller: Peer,
        path: UnwrapPath,
        first: &Envelope,
        outcomes: &[Result<T, KeyError>],
    ) -> u64 {
        let (audit, Envelope { tenant, version, .. }) = (&self.0.audit, *first);
        let given = outcomes.iter().flatten().count() as u64;
        if path == UnwrapPath::Routine && given > 0 {
            audit.count(Counted::RoutineUnwraps { tenant, version }, given);
        }
        if let Some(refusal) = outcomes.iter().find_map(|outcome| outcome.as_ref().err()) {
            let (key, reason) = (Some((tenant, version)), refusal.to_string());
            audit.count(Counted::Refusal { caller, key, reason }, outcomes.len() as u64 - given);
        }
        given
    }
}

fn key_name(view: &ClusterView, tenant: TenantId, version: KeyVersion) -> Option<KeyName> {
    let fingerprint = view.tenants.get(&tenant)?.live_keys.get(&version)?.fingerprint;
    Some(KeyName { tenant, version, fingerprint })
}

fn behind() -> KeyError {
    KeyError::unavailable("this key node has not yet heard of the change")
}

fn same_key(a: &Envelope, b: &Envelope) -> bool {
    (a.tenant, a.version) == (b.tenant, b.version)
}

async fn pause_if(turn: &Option<SemaphorePermit<'_>>) {
    if turn.is_some() {
        tokio::task::yield_now().await;
    }
}

/// What the audit must show before `keys` may leave.
fn releases(envelopes: &[Envelope], keys: &Unwrapped) -> Vec<Release> {
    let mut by_key: BTreeMap<_, Vec<_>> = BTreeMap::new();
    for (envelope, _) in envelopes.iter().zip(keys).filter(|(_, key)| key.is_ok()) {
        by_key.entry((envelope.tenant, envelope.version)).or_default().push(envelope.chunk);
    }
    by_key
        .into_iter()
        .map(|((tenant, version), chunks)| Release { tenant, version, chunks })
        .collect()
}

#[derive(Clone, Default)]
struct Checked {
    report: KeyReport,
    /// Why the next report waits.
    trouble: Option<String>,
}

/// A key whose file is not in the folder counts as erased. So a report is passed on only once
/// control knows of every other folder that the node has had.
async fn check_folder(ring: KeyRing, member: Member, checked: watch::Sender<Checked>) {
    let mut reports = ring.0.report.subscribe();
    loop {
        let report = reports.borrow_and_update().clone();
        let mut stamped = pin!(async {
            stamp_folder(&ring, &member).await;
            let overwrites_in_place =
                ring.0.files.run(|disk| disk.overwrites_in_place("")).await.ok();
            let report = KeyReport { overwrites_in_place, ..report };
            checked.send_replace(Checked { report, trouble: None });
        });
        if timeout(STALL, &mut stamped).await.is_err() {
            let why = format!("checking the folder of keys has taken over {STALL:?}");
            checked.send_modify(|it| it.trouble = Some(why));
            stamped.await;
        }
        _ = reports.changed().await;
    }
}

async fn stamp_folder(ring: &KeyRing, member: &Member) {
    if ring.0.files.stamp(false).await {
        return;
    }
    tracing::warn!("the folder of keys was swapped or emptied; certificates will list the former");
    while member.call_control(OtherKeysFolder).await.is_err() {
        sleep(TELL_EVERY).await;
    }
    ring.0.files.stamp(true).await;
}

async fn forward_reports(
    ring: KeyRing,
    mut files: watch::Receiver<Checked>,
    audit: Audit,
    member: Member,
) {
    let (mut level, mut views) = (audit.level_with(), member.watch());
    let (mut trouble, mut awaited) = (ring.0.trouble.subscribe(), audit.awaited());
    loop {
        let (format, mut audit_level_with) =
            (member.view().format, level.borrow_and_update().clone());
        if !awaited.borrow_and_update().is_empty() {
            audit_level_with.clear();
        }
        let checked = files.borrow_and_update().clone();
        let audit_ends = audit.ends();
        let reported = audit_ends.clone();
        let has_grown = async {
            sleep(TELL_EVERY).await;
            while audit.ends() == reported {
                sleep(TELL_EVERY).await;
            }
        };
        member.report_keys(KeyReport { audit_level_with, audit_ends, ..checked.report });
        member.report_trouble(Work::Keys, ring.trouble().or(checked.trouble));
        tokio::select! {
            biased;
            _ = trouble.changed() => {}
            _ = files.changed() => {}
            _ = level.changed() => {}
            _ = awaited.changed() => {}
            () = has_grown => {}
            // Control kept only those fields that the older format has.
            _ = views.wait_for(|view| view.format != format) => {}
        }
    }
}

/// Puts a version's last routine unwraps in the audit as soon as it is revoked.
struct CountKeeper(Audit);

#[async_trait]
impl FenceKeeper for CountKeeper {
    async fn store_fences(&self, view: &ClusterView) -> io::Result<()> {
        self.0.close_counts(view);
        Ok(())
    }
}
