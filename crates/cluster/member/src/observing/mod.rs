//! What a node sees of its peers and of its own disks, from which control tells who limps.
//!
//! Real calls would not do: a node that is avoided gets none, and most of them wait for third nodes.
//! But a peer that answers them needs fewer probes.

mod ring;
mod starvation;
mod waits;

use std::collections::{BTreeMap, VecDeque};
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::pin::pin;
use std::sync::atomic::Ordering;
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use futures::{FutureExt, StreamExt, stream};
use keyfall_net::{RpcError, Score};
use keyfall_proto::limping::{Observations, Probe};
use keyfall_proto::view::{ClusterView, one_of_each_node};
use keyfall_types::{NodeId, jittered};
use tokio::time::{Instant, sleep};

use self::waits::{PROBE_TIMEOUT, ROUNDS_PER_SECOND, Round, Waits, Watched};
use crate::member::Shared;
use crate::volumes::VolumeKind;

const SECOND: Duration = Duration::from_secs(1);
/// One probe a second is larger than a jumbo frame, so a link that loses only full packets shows.
static PADDING: [u8; 10_000] = [0; _];
const SYNCS_KEPT: usize = 5;
/// A large sync may rightly take a while, so a call to the disk counts only once it is this old.
const LONG_DISK_CALL: Duration = Duration::from_secs(4);
/// By then control has missed the renewals of a peer that is simply dead.
const LONG_SILENCE: Duration = Duration::from_secs(3);
/// A large cluster probes a peer so seldom that seconds alone may pass without any.
const FAILED_PROBES_OF_A_SILENCE: u32 = 2;
/// The weakest machine that is fit for use may be slowed by this much work.
const BUSY_BYTES_PER_S: u64 = 8 << 20;

#[derive(Default)]
pub(crate) struct Observer {
    waits: Waits,
    /// The latest first.
    syncs: BTreeMap<VolumeKind, VecDeque<Duration>>,
    /// The network's count of traffic, and when that was read.
    traffic: Option<(u64, Instant)>,
    traffic_per_s: u64,
}

impl Observer {
    /// With the median of its last syncs.
    fn slowest_volume(&self) -> Option<(Duration, VolumeKind)> {
        let median = |times: &VecDeque<Duration>| {
            let mut times = Vec::from(times.clone());
            times.resize(SYNCS_KEPT, Duration::ZERO);
            *times.select_nth_unstable(SYNCS_KEPT / 2).1
        };
        self.syncs.iter().map(|(kind, times)| (median(times), *kind)).max()
    }

    fn note_traffic(&mut self, count: u64) {
        let (earlier, at) = *self.traffic.get_or_insert((count, Instant::now()));
        if at.elapsed() >= SECOND {
            self.traffic_per_s = ((count - earlier) as f64 / at.elapsed().as_secs_f64()) as u64;
            self.traffic = Some((count, Instant::now()));
        }
    }
}

impl Shared {
    /// Only storage nodes probe, since theirs are the calls that clients wait for.
    pub async fn keep_probing(&self) {
        self.finder().net().handle(|_, Probe(padding)| std::future::ready(padding));
        _ = self.views.subscribe().wait_for(|view| self.is_storage(view)).await;
        // The pauses differ, or a peer that stalls in the same rhythm could go unseen.
        let pause = || sleep(jittered(SECOND / ROUNDS_PER_SECOND as u32 * 4 / 3));
        let turns = stream::iter((0..ROUNDS_PER_SECOND).cycle()).then(|nth| async move {
            pause().await;
            nth
        });
        let (mut nodes, mut watched) = (ClusterView::default().nodes, Vec::new());
        let rounds = turns.map(|nth| {
            let view = self.view.load();
            if !view.nodes.ptr_eq(&nodes) {
                nodes = view.nodes.clone();
                let ids = ring::watched_by(&view, self.me).into_iter();
                watched = ids.map(|id| (id, nodes[&id].start)).collect();
            }
            let (probed, spared) = self.plan_round(&watched, nth == 0);
            self.probe(probed, if nth == 0 { &PADDING } else { &[] }).map(|round| (round, spared))
        });
        let mut rounds = pin!(rounds.buffered(2 * ROUNDS_PER_SECOND));
        while let Some((round, spared)) = rounds.next().await {
            self.observer.lock().waits.note(round, &spared);
        }
    }

    /// The first round of each second spares nobody.
    fn plan_round(&self, peers: &[Watched], is_first: bool) -> (Vec<Watched>, Vec<Watched>) {
        let (net, waits) = (self.finder().net(), &mut self.observer.lock().waits);
        if is_first {
            peers.iter().for_each(|peer| waits.note_answers(*peer, net.answers_from(peer.0)));
        }
        waits.plan_round(peers, |id| !is_first && net.score(id) <= Score::Slow)
    }

    async fn probe(&self, peers: Vec<Watched>, padding: &'static [u8]) -> Round {
        let (net, began) = (self.finder().net(), Instant::now());
        let probes = peers.into_iter().map(|peer| async move {
            match net.call(peer.0, Probe(Bytes::from_static(padding)), PROBE_TIMEOUT).await {
                Err(RpcError::Timeout | RpcError::Broken | RpcError::Unreachable(_)) => {
                    (peer, None)
                }
                _ => (peer, Some(began.elapsed())),
            }
        });
        join_all(probes).await.into_iter().collect()
    }

    /// For the small syncs that a node makes about once a second.
    pub async fn time_sync<T>(&self, volume: VolumeKind, sync: impl Future<Output = T>) -> T {
        let began = Instant::now();
        let outcome = sync.await;
        let mut observer = self.observer.lock();
        let times = observer.syncs.entry(volume).or_default();
        times.push_front(began.elapsed());
        times.truncate(SYNCS_KEPT);
        outcome
    }

    pub fn queueing_ms(&self) -> Option<u32> {
        self.observer.lock().waits.queueing().map(|wait| wait.as_millis() as u32)
    }

    pub fn observations(&self, sweep_bytes_per_s: u64) -> Observations {
        let (net, view) = (self.finder().net(), self.view.load());
        let mut observer = self.observer.lock();
        observer.note_traffic(net.traffic());
        let hang = keyfall_disk::oldest_call(LONG_DISK_CALL).map(|call| call.age);
        let disk_wait = observer.slowest_volume().map(|(time, _)| time).max(hang);
        Observations {
            peers: observer.waits.report(),
            silent: self.long_silent(&view).take(Observations::MANY_SILENT).collect(),
            disk_wait_ms: disk_wait.unwrap_or_default().as_millis().try_into().unwrap_or(u32::MAX),
            is_busy: observer.traffic_per_s + sweep_bytes_per_s >= BUSY_BYTES_PER_S,
            starved_percent: self.starved_percent.load(Ordering::Relaxed),
        }
    }

    /// Of storage nodes only, since any key node can stand in for another.
    fn long_silent(&self, view: &ClusterView) -> impl Iterator<Item = NodeId> {
        let net = self.finder().net();
        let mut failed = net.failed_peers();
        failed
            .retain(|it| self.is_storage(view) && view.is_storage(it.node) && view.is_up(it.node));
        // Asking has the peer probed again.
        failed.retain(|it| {
            net.is_silent(it.node)
                && it.since.elapsed() >= LONG_SILENCE
                && it.failed_probes >= FAILED_PROBES_OF_A_SILENCE
        });
        // If nodes that miss many all named the same few, those would be blamed.
        let hasher = BuildHasherDefault::<DefaultHasher>::default();
        failed.sort_by_cached_key(|it| hasher.hash_one((self.me.node(), it.node.node())));
        // The disks behind one link must not crowd other links out of the report.
        one_of_each_node(failed.into_iter().map(|it| it.node))
    }

    /// Control's advice sends the operator to this line.
    pub fn log_limp(&self, view: &ClusterView) {
        let Some(limp) = view.condition(self.me).limp else {
            return tracing::info!("this node no longer limps");
        };
        let observer = self.observer.lock();
        let silent = self.long_silent(view).map(|id| &view.nodes[&id].name);
        let syncs = observer.slowest_volume().map(|(time, kind)| format!("{time:?} for {kind}"));
        tracing::warn!(
            cause = limp.symptom.cause(),
            starved_percent = self.starved_percent.load(Ordering::Relaxed),
            slowest_syncs = syncs,
            hung = keyfall_disk::oldest_call(LONG_DISK_CALL).map(|call| call.what),
            silent = ?Vec::from_iter(silent.take(10)),
            "this node limps, so others take its work"
        );
    }
}
