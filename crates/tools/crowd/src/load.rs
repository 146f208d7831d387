//! The gateways' requests, in an open loop, and what their answers must be.

use std::collections::HashMap;
use std::future::ready;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use keyfall_catalog::{Catalog, CatalogError};
use keyfall_net::{Ask, Lane, Miss, Net};
use keyfall_objects::{
    Body, Command, Commit, Found, ObjectChange, Query, Selection, Wanted, Written,
};
use keyfall_proto::chunk::{ChunkRef, Owner};
use keyfall_types::{ChunkId, Digest, GroupId};
use parking_lot::Mutex;
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use tokio::sync::{Semaphore, watch};
use tokio::task::{JoinHandle, JoinSet};
use tokio::time::{Instant, sleep, sleep_until, timeout};

use crate::Scenario;
use crate::cluster::{Cluster, StorageNode, bucket};
use crate::machines::{Machines, exponential};
use crate::report::{Kind, Tally};

const OBJECTS: u64 = 199_000;
/// The others are absent until they are written, which a read must also get right.
const PRELOADED_OBJECTS: u64 = 10_000;
const SAMPLES_PER_RANGE: usize = 2000;
/// Ranges forget the preload in this time.
const REST: Duration = Duration::from_secs(8);
/// These four stand in for a gateway's admission.
const REQUESTS_AT_WORK: usize = 24;
const LONGEST_WAIT_FOR_TURN: Duration = Duration::from_secs(2);
const LOOK_FOR_ROOM_EVERY: Duration = Duration::from_millis(50);
const LONGEST_TURN: Duration = Duration::from_millis(200);

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub enum Object {
    /// By its rank in popularity. Its name is a hash, as in the load tool.
    Ranked(u64),
    Ascending {
        micros: u64,
        gateway: u32,
    },
}

fn hash(rank: u64) -> u64 {
    xxhash_rust::xxh3::xxh3_64_with_seed(&rank.to_le_bytes(), 1)
}

fn draw_rank(scenario: &Scenario, random: &mut SmallRng) -> u64 {
    if scenario.uniform {
        return random.random_range(0..OBJECTS);
    }
    // The load tool's Zipf, which gives the first object 5.4%.
    let area = ((OBJECTS + 1) as f64).powf(0.01) - 1.0;
    ((area * random.random::<f64>() + 1.0).powf(100.0) as u64).clamp(1, OBJECTS) - 1
}

/// As in the load tool, a gateway writes only its own objects.
fn nearest_own(scenario: &Scenario, gateway: u32, rank: u64) -> u64 {
    rank - rank % u64::from(scenario.nodes) + u64::from(gateway)
}

fn draw_is_read(Scenario { reads, writes, .. }: &Scenario, random: &mut SmallRng) -> bool {
    random.random::<f64>() * (f64::from(*reads) + f64::from(*writes)) < f64::from(*reads)
}

/// The keys at which the second range and all later ones begin.
pub fn first_cuts(scenario: &Scenario, random: &mut SmallRng) -> Vec<String> {
    if !scenario.aged {
        return (1..scenario.ranges).map(|nth| key_of(u64::MAX / scenario.ranges * nth)).collect();
    }
    let draw = |nth: u32| match (draw_rank(scenario, random), draw_is_read(scenario, random)) {
        (rank, true) => hash(rank),
        (rank, false) => hash(nearest_own(scenario, nth % scenario.nodes, rank)),
    };
    let mut samples: Vec<_> =
        (0..(SAMPLES_PER_RANGE as u64 * scenario.ranges) as u32).map(draw).collect();
    samples.sort_unstable();
    let (mut cuts, mut in_range) = (Vec::new(), 0);
    for of_one_key in samples.chunk_by(|a, b| a == b) {
        if in_range > 0 && in_range + of_one_key.len() > SAMPLES_PER_RANGE {
            cuts.push(key_of(of_one_key[0]));
            in_range = 0;
        }
        in_range += of_one_key.len();
    }
    cuts
}

fn key_of(hash: u64) -> String {
    format!("{hash:016x}")
}

impl Object {
    pub fn hottest(scenario: &Scenario) -> Self {
        let last = Self::Ascending { micros: u64::MAX, gateway: 0 };
        if scenario.ascending { last } else { Self::Ranked(0) }
    }

    pub fn key(self) -> String {
        match self {
            Self::Ranked(rank) => key_of(hash(rank)),
            Self::Ascending { micros, gateway } => format!("seq/{micros:020}-{gateway}"),
        }
    }

    fn is_simulated(self, scenario: &Scenario) -> bool {
        let slice_of = |rank| hash(rank) / (u64::MAX / scenario.slice);
        !matches!(self, Self::Ranked(rank) if slice_of(rank) != slice_of(0))
    }
}

/// An object's versions are numbered from 1, so these bound what a read of it may return.
#[derive(Clone, Copy, Default)]
struct History {
    writes_begun: u64,
    writes_done: u64,
    newest_seen: u64,
}

#[derive(Default)]
struct Records {
    histories: HashMap<Object, History>,
    written_last: Option<Object>,
    /// Requests belong to the second in which they began.
    seconds: Vec<Tally>,
}

pub struct Load {
    scenario: Scenario,
    machines: Machines,
    most_at_work: watch::Receiver<Option<u32>>,
    records: Mutex<Records>,
    /// Each request that counts holds a clone until it ends, or until its gateway is lost.
    open_requests: Arc<()>,
}

struct Gateway {
    net: Net,
    catalog: Catalog,
    turns: Semaphore,
    /// Control's limit, which counts the requests that have stalled too.
    most_held: watch::Receiver<Option<u32>>,
    /// Each admitted request holds a clone.
    held: Arc<()>,
}

impl Load {
    pub async fn preload(scenario: &Scenario, cluster: &Cluster) -> Arc<Self> {
        let seconds = vec![Tally::default(); scenario.seconds as usize];
        let load = Self {
            scenario: scenario.clone(),
            machines: cluster.machines.clone(),
            most_at_work: cluster.control.most_at_work.subscribe(),
            records: Mutex::new(Records { seconds, ..Records::default() }),
            open_requests: Arc::default(),
        };
        let objects = (0..PRELOADED_OBJECTS).map(Object::Ranked);
        let objects = objects.filter(|object| object.is_simulated(scenario));
        let writes = objects.map(|object| load.write(&cluster.nodes[0].catalog, object));
        join_all(writes).await.into_iter().for_each(|it| it.expect("an idle range answers"));
        sleep(REST).await;
        Arc::new(load)
    }

    async fn write(&self, catalog: &Catalog, object: Object) -> Result<(), CatalogError> {
        catalog.check_writable(&bucket().object(object.key()).position())?;
        let seen_before = self.with_history(object, |history| {
            history.writes_begun += 1;
            history.newest_seen
        });
        let (ticket, group) =
            (catalog.begin_write(), GroupId(rand::random_range(0..self.scenario.nodes)));
        let chunk = ChunkRef { id: ChunkId::random(), group, digest: Digest::default(), len: 10 };
        let written = Written { write: ticket.id(), chunks: vec![chunk] };
        let body = Body {
            written,
            md5: [0; 16],
            checksum: None,
            second_checksum: None,
            key_versions: Default::default(),
        };
        let commit = Commit { nonce: rand::random(), ..Commit::default() };
        let put = ObjectChange::Put { body, attributes: Default::default(), commit };
        let owner = Owner { object: bucket().object(object.key()), write: ticket.id() };
        let reply = catalog.write(Command::Object(owner.object.clone(), put)).await;
        if reply.is_err() && self.scenario.judgements {
            let catalog = catalog.clone();
            tokio::spawn(async move { catalog.condemned(vec![(chunk, owner)]).await });
        }
        reply?.expect("the bucket takes any object");
        self.with_history(object, |history| {
            history.writes_done += 1;
            history.newest_seen = history.newest_seen.max(history.writes_done).max(seen_before + 1);
        });
        self.records.lock().written_last = Some(object);
        Ok(())
    }

    /// False if the answer was stale, or shows that a write has applied twice.
    async fn read(&self, catalog: &Catalog, object: Object) -> Result<bool, CatalogError> {
        let seen_before = self.with_history(object, |history| history.newest_seen);
        let (name, bytes) = (bucket().object(object.key()), Wanted::Chunks(Selection::All));
        let reply = catalog.read(Query::Version { name, version: None, bytes }).await?;
        let found = reply.ok().and_then(|answer| Found::try_from(answer).ok());
        let sequence = found.map_or(0, |found| found.version.sequence);
        Ok(self.with_history(object, |history| {
            history.newest_seen = history.newest_seen.max(sequence);
            (seen_before..=history.writes_begun).contains(&sequence)
        }))
    }

    fn with_history<T>(&self, object: Object, change: impl FnOnce(&mut History) -> T) -> T {
        change(self.records.lock().histories.entry(object).or_default())
    }

    fn draw(&self, random: &mut SmallRng, gateway: u32, at: Duration) -> (Kind, Object) {
        let Scenario { hot, fresh, .. } = self.scenario;
        let rank = draw_rank(&self.scenario, random);
        let hottest = random.random_bool(hot).then_some(Object::Ranked(0));
        if draw_is_read(&self.scenario, random) {
            return match (random.random_bool(fresh), self.records.lock().written_last) {
                (true, Some(object)) => (Kind::FreshRead, object),
                _ => (Kind::Read, hottest.unwrap_or(Object::Ranked(rank))),
            };
        }
        if self.scenario.ascending {
            return (Kind::Write, Object::Ascending { micros: at.as_micros() as u64, gateway });
        }
        let own = nearest_own(&self.scenario, gateway, rank);
        (Kind::Write, hottest.unwrap_or(Object::Ranked(own)))
    }

    /// Starts the task of one gateway, `at` that time into the run.
    pub fn offer(self: &Arc<Self>, node: &StorageNode, at: Duration) -> JoinHandle<()> {
        let (net, catalog) = (node.net.clone(), node.catalog.clone());
        let (turns, most_held) = (Semaphore::new(REQUESTS_AT_WORK), self.most_at_work.clone());
        let gateway = Gateway { net, catalog, turns, most_held, held: Arc::default() };
        tokio::spawn(self.clone().offer_to(Arc::new(gateway), at))
    }

    async fn offer_to(self: Arc<Self>, gateway: Arc<Gateway>, mut at: Duration) {
        let (Scenario { reads, writes, nodes, seed, seconds, .. }, id) =
            (&self.scenario, gateway.net.me().0);
        let per_s = (f64::from(*reads) + f64::from(*writes)) / f64::from(*nodes);
        let mut random = SmallRng::seed_from_u64(!seed << 16 | u64::from(id));
        let (began, mut requests) = (Instant::now() - at, JoinSet::new());
        while let Ok(gap) = Duration::try_from_secs_f64(exponential(&mut random) / per_s) {
            at += gap;
            sleep_until(began + at).await;
            let (kind, object) = self.draw(&mut random, id, at);
            if !object.is_simulated(&self.scenario) {
                gateway.succeed_elsewhere().await;
                continue;
            }
            while requests.try_join_next().is_some() {}
            let open = (at.as_secs() < *seconds).then(|| self.open_requests.clone());
            let (load, gateway) = (self.clone(), gateway.clone());
            requests.spawn(async move {
                load.time(&gateway, kind, object, at.as_secs() as usize).await;
                drop(open);
            });
        }
    }

    /// A request is timed from when its gateway first sees it, as in the measurements.
    async fn time(&self, gateway: &Gateway, kind: Kind, object: Object, second: usize) {
        let stall = self.machines.stall_left(gateway.net.me().0 as usize);
        if !stall.is_zero() {
            sleep(stall).await;
        }
        let began = Instant::now();
        let request = async {
            match kind {
                Kind::Write => Box::pin(self.write(&gateway.catalog, object)).await.map(|()| true),
                Kind::Read | Kind::FreshRead => Box::pin(self.read(&gateway.catalog, object)).await,
            }
        };
        let outcome = gateway.admit(request).await;
        if let Some(tally) = self.records.lock().seconds.get_mut(second) {
            tally.count(kind, began.elapsed(), outcome);
        }
    }

    /// The load goes on until every request that counts has ended.
    pub async fn finish(&self) -> Vec<Tally> {
        while Arc::strong_count(&self.open_requests) > 1 {
            sleep(Duration::from_millis(10)).await;
        }
        std::mem::take(&mut self.records.lock().seconds)
    }
}

impl Gateway {
    async fn admit<T>(
        &self,
        request: impl Future<Output = Result<T, CatalogError>>,
    ) -> Result<T, CatalogError> {
        let turn = timeout(LONGEST_WAIT_FOR_TURN, async {
            let turn = self.turns.acquire().await;
            let is_full = |most: u32| Arc::strong_count(&self.held) > most as usize;
            while self.most_held.borrow().is_some_and(is_full) {
                sleep(LOOK_FOR_ROOM_EVERY).await;
            }
            (turn, self.held.clone())
        });
        let ((turn, _held), mut request) =
            (turn.await.or(Err(CatalogError::Overloaded))?, std::pin::pin!(request));
        if let Ok(outcome) = timeout(LONGEST_TURN, &mut request).await {
            return outcome;
        }
        drop(turn);
        request.await
    }

    /// A request that is not simulated still earns its node a part of a retry.
    async fn succeed_elsewhere(&self) {
        let (name, lane, limit) = ("elsewhere", Lane::Foreground, LONGEST_TURN);
        let ask = Ask {
            name,
            lane,
            soonest_hedge: limit,
            transfer: Duration::ZERO,
            resend_after: limit,
            retries: false,
            limit,
        };
        _ = self.net.ask(&ask, || vec![0], |_, _| ready(Ok::<_, Miss<()>>(()))).await;
    }
}
