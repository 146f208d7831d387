//! Reads under a revoked key, from 150 storage nodes to five voters. Every key is checked.
//!
//! `cargo run --release -p keyfall-keys --example audited_reads [READS_A_SECOND...]` measures CPU and
//! audit bytes, with real TLS on loopback and real syncs. With `stalls` it measures waits in simulated time.

use std::hash::{DefaultHasher, Hash, Hasher};
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use futures::future::try_join_all;
use keyfall_audit::Audit;
use keyfall_disk::{Disk, MemoryDisk, RealDisk};
use keyfall_key_client::{CustodianKeys, FakeKeyService, KeyClient};
use keyfall_keys::{KeyRing, KeyService, RootKeyFile};
use keyfall_member::{FakeHandle, Member, Volumes};
use keyfall_net::memory::{Message, Network};
use keyfall_net::pki::Authority;
use keyfall_net::{Net, Role, requests};
use keyfall_proto::keys::{MintedKey, PrepareKeys, Purpose};
use keyfall_proto::view::{ClusterView, LiveKey, NodeKind};
use keyfall_types::{ChunkId, NodeId, TenantId};
use tokio::net::TcpListener;
use tokio::runtime::{Builder, Handle};
use tokio::time::{Instant, sleep, sleep_until};

#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

const VOTERS: u32 = 5;
const CALLERS: u32 = 150;
const THREADS: usize = 4;
const CALLERS_THREAD: &str = "callers";
const TENANT: TenantId = TenantId(1);
const KEYS: usize = 10_000;
const BATCH: usize = 512;
const RUN: Duration = Duration::from_secs(4);
const SIMULATED_RUN: Duration = Duration::from_secs(20);

/// Does nothing, so it shows what the messages alone cost.
#[derive(serde::Serialize, serde::Deserialize)]
struct Empty;

requests! {
    Empty => (), "bench.empty", Foreground, [Storage];
}

/// A number from 0 to 1 that depends only on `seed`.
fn draw(seed: impl Hash) -> f64 {
    let mut hasher = DefaultHasher::new();
    seed.hash(&mut hasher);
    (hasher.finish() as f64 + 1.0) / 2f64.powi(64)
}

enum Place<'a> {
    Real(&'a Path, Box<Authority>),
    Simulated(Network),
}

impl Place<'_> {
    /// Each real voter has threads of its own.
    async fn node(&self, id: NodeId, role: Role) -> (Net, String, Handle) {
        let authority = match self {
            Self::Simulated(network) => {
                return (network.join(id, role), String::new(), Handle::current());
            }
            Self::Real(_, authority) => authority,
        };
        let own = || Builder::new_multi_thread().worker_threads(THREADS).enable_all().build();
        let threads = match role {
            Role::Key => Box::leak(Box::new(own().unwrap())).handle().clone(),
            _ => Handle::current(),
        };
        let identity = authority.issue(id, role).unwrap();
        let listen = threads.spawn(async {
            let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
            let address = listener.local_addr().unwrap().to_string();
            (Net::listen(listener, identity), address, Handle::current())
        });
        listen.await.unwrap()
    }

    fn custodian(&self, net: &Net) -> Net {
        match self {
            Self::Real(_, ca) => net.with_identity(ca.issue(net.me(), Role::Custodian).unwrap()),
            Self::Simulated(network) => network.join(net.me(), Role::Custodian),
        }
    }

    fn disk(&self, id: NodeId) -> Arc<dyn Disk> {
        match self {
            Self::Real(dir, _) => Arc::new(RealDisk::new(&dir.join(id.to_string())).unwrap()),
            Self::Simulated(_) => Arc::new(MemoryDisk::new(1 << 32)),
        }
    }
}

async fn serve_keys(net: Net, member: Member, data: Arc<dyn Disk>) {
    let root = RootKeyFile::on(Arc::new(MemoryDisk::new(1 << 20)), "root.key");
    root.create().unwrap();
    let volumes = Volumes::open(data.clone(), "key", NodeKind::KeyVoter).unwrap();
    let ring = KeyRing::open(net.clone(), volumes, root).await.unwrap();
    let audit = Audit::start(net.clone(), member.clone(), data, None).await.unwrap();
    net.handle(|_, Empty| async {});
    KeyService::start(net, member, ring, audit);
}

#[derive(Default)]
struct Rig {
    view: ClusterView,
    members: Vec<(Member, FakeHandle)>,
    nets: Vec<Net>,
    disks: Vec<Arc<dyn Disk>>,
    custodians: Vec<CustodianKeys>,
    revoked: Arc<[MintedKey]>,
}

impl Rig {
    async fn start(place: Place<'_>, callers: u32) -> Self {
        let view = FakeKeyService::view(&Vec::from_iter((1..=VOTERS).map(NodeId)), TENANT, 0);
        let (mut rig, mut addresses) = (Self { view, ..Self::default() }, Vec::new());
        for id in (1..=VOTERS + callers).map(NodeId) {
            let role = if id.0 <= VOTERS { Role::Key } else { Role::Storage };
            let (net, address, threads) = place.node(id, role).await;
            let (member, handle) = Member::fake(id, rig.view.clone());
            if role == Role::Key {
                let disk = place.disk(id);
                threads.spawn(serve_keys(net.clone(), member.clone(), disk.clone())).await.unwrap();
                rig.disks.push(disk);
                addresses.push((id, address));
            } else {
                rig.custodians.push(CustodianKeys::new(place.custodian(&net), member.clone()));
            }
            rig.members.push((member, handle));
            rig.nets.push(net);
        }
        for net in &rig.nets {
            addresses.iter().for_each(|(id, address)| net.set_address(*id, address));
        }
        rig.add_version().await;
        let first = VOTERS as usize;
        let keys = KeyClient::new(rig.nets[first].clone(), rig.members[first].0.clone());
        let minted = keys.mint_for(TENANT, (0..KEYS).map(|_| ChunkId::random()).collect());
        rig.revoked = minted.await.unwrap().into();
        rig.add_version().await;
        // Links open meanwhile.
        sleep(RUN).await;
        rig
    }

    /// Revokes the older ones.
    async fn add_version(&mut self) {
        let version = self.view.tenants[&TENANT].active.next();
        let asked =
            PrepareKeys { versions: vec![(TENANT, version)], holders: self.view.key_holders() };
        let fingerprint = self.nets[0].call(NodeId(1), asked, RUN * 5).await.unwrap().unwrap()[0];
        let tenant = Arc::make_mut(&mut self.view.tenants[&TENANT]);
        tenant.live_keys.values_mut().for_each(|key| key.revoked = true);
        tenant.live_keys.insert(version, LiveKey { fingerprint, revoked: false });
        tenant.active = version;
        self.view.revision = self.view.revision.next();
        for (_, handle) in &self.members {
            handle.set_view(self.view.clone()).await.unwrap();
        }
    }

    fn audit_bytes(&self) -> u64 {
        let folder = self.disks[0].folder("audit").unwrap();
        let size = |name: &String| folder.open_to_read(name).unwrap().size().unwrap();
        folder.list().unwrap().iter().map(size).sum()
    }

    /// Open loop, at random times. Returns how many were read.
    async fn read(&self, per_second: u32, length: Duration) -> usize {
        let gap = Duration::from_secs(self.custodians.len() as u64) / per_second;
        let reader = |(nth, custodian): (usize, &CustodianKeys)| {
            tokio::spawn(keep_reading(nth, custodian.clone(), self.revoked.clone(), gap, length))
        };
        let all =
            try_join_all(self.custodians.iter().enumerate().map(reader)).await.unwrap().concat();
        let mut waits = Vec::from_iter(all.iter().flatten());
        waits.sort_unstable();
        let [p50, p99, p999] = [500, 990, 999].map(|share| waits[waits.len() * share / 1000]);
        print!(
            "p50 {p50:.1?}, p99 {p99:.1?}, p99.9 {p999:.1?}, {} failed",
            all.len() - waits.len()
        );
        waits.len()
    }

    /// As many calls as that many reads make, to four voters each.
    async fn call_only(&self, per_second: u32) -> usize {
        let (gap, end) = (Duration::from_secs(CALLERS.into()) / per_second, Instant::now() + RUN);
        let keep_calling = |net: Net| async move {
            let (mut due, mut calls) = (Instant::now(), Vec::new());
            while due < end {
                due += gap.mul_f64(-draw((net.me(), calls.len())).ln());
                sleep_until(due).await;
                let (net, first) = (net.clone(), net.me().0 + calls.len() as u32);
                calls.push(tokio::spawn(async move {
                    let call = |nth| net.call(NodeId((first + nth) % VOTERS + 1), Empty, RUN);
                    try_join_all([0, 1, 2, 3].map(call)).await.is_ok()
                }));
            }
            try_join_all(calls).await.unwrap().len()
        };
        let callers = self.nets[VOTERS as usize..].iter().cloned().map(keep_calling);
        try_join_all(callers.map(tokio::spawn)).await.unwrap().into_iter().sum()
    }

    /// Each caller asks for a sweep's batch, in one call or as a burst of reads.
    async fn read_batches(&self, as_reads: bool) -> usize {
        let envelopes =
            Vec::from_iter(self.revoked[..BATCH].iter().map(|key| key.envelope(TENANT)));
        for custodian in self.custodians.clone() {
            let envelopes = envelopes.clone();
            let keys = tokio::spawn(async move {
                match as_reads {
                    true => {
                        try_join_all(envelopes.iter().map(|it| custodian.unwrap_for_read(*it)))
                            .await
                    }
                    false => custodian
                        .unwrap_many(envelopes, Purpose::Sweep)
                        .await?
                        .into_iter()
                        .collect(),
                }
            });
            let keys = keys.await.unwrap().unwrap();
            assert!(keys.iter().eq(self.revoked[..BATCH].iter().map(|minted| &minted.key)));
        }
        BATCH * self.custodians.len()
    }

    async fn measure(&self, what: &str, work: impl Future<Output = usize>) {
        print!("{what}: ");
        let (before, bytes) = (cpu_us(), self.audit_bytes());
        let count = work.await as f64;
        sleep(Duration::from_millis(300)).await;
        let (after, bytes) = (cpu_us(), (self.audit_bytes() - bytes) as f64 / count);
        let [voters, callers] = [0, 1].map(|side| (after[side] - before[side]) / count);
        println!(
            "\n  a key takes {voters:.1} us on the voters, {callers:.1} us on its caller, and {bytes:.1} bytes"
        );
    }
}

/// `None` for each read that failed.
async fn keep_reading(
    caller: usize,
    custodian: CustodianKeys,
    keys: Arc<[MintedKey]>,
    gap: Duration,
    length: Duration,
) -> Vec<Option<Duration>> {
    let (mut due, end, mut reads) = (Instant::now(), Instant::now() + length, Vec::new());
    loop {
        due += gap.mul_f64(-draw((caller, reads.len())).ln());
        if due >= end {
            return try_join_all(reads).await.unwrap();
        }
        sleep_until(due).await;
        // A few chunks are far busier than the rest.
        let key = keys[(KEYS as f64).powf(draw((reads.len(), caller, "key"))) as usize - 1].clone();
        let custodian = custodian.clone();
        reads.push(tokio::spawn(async move {
            assert_eq!(custodian.unwrap_for_read(key.envelope(TENANT)).await.ok()?, key.key);
            Some(due.elapsed())
        }));
    }
}

/// Of the voters' threads, and of the callers'.
fn cpu_us() -> [f64; 2] {
    let of_caller = |thread: std::fs::DirEntry| {
        let read = |name| std::fs::read_to_string(thread.path().join(name)).ok();
        read("comm").filter(|name| name.trim() == CALLERS_THREAD)?;
        Some(read("schedstat")?.split(' ').next()?.parse::<f64>().ok()? / 1e3)
    };
    let callers: f64 =
        std::fs::read_dir("/proc/self/task").unwrap().flatten().filter_map(of_caller).sum();
    let all = rustix::time::clock_gettime(rustix::time::ClockId::ProcessCPUTime);
    [all.tv_sec as f64 * 1e6 + all.tv_nsec as f64 / 1e3 - callers, callers]
}

/// Twice a second each voter stalls, for 15 ms on average. A message takes 1 ms, and so does a sync.
fn stalling_network() -> Network {
    const PERIOD_MS: u64 = 500;
    let (network, began) = (Network::new(1), Instant::now());
    network.watch(move |Message { to, method, is_reply, .. }| {
        let now = began.elapsed().as_millis() as u64;
        let (period, at) = (now / PERIOD_MS, (now % PERIOD_MS) as f64);
        let start = draw((to, period)) * PERIOD_MS as f64;
        let end = start - 15.0 * draw((period, to, "length")).ln();
        let stall = if to.0 <= VOTERS && at >= start { (end - at) as u64 } else { 0 };
        let follows_sync = is_reply && ["audit.append", "keys.share"].contains(&method);
        Duration::from_millis(1 + stall + u64::from(follows_sync))
    });
    network
}

async fn measure_waits() {
    let rig = Rig::start(Place::Simulated(stalling_network()), 10).await;
    for _ in 0..3 {
        rig.read(2000, SIMULATED_RUN).await;
        println!();
    }
}

async fn compare_costs(rates: &[u32]) {
    let dir = tempfile::tempdir().unwrap();
    let place = Place::Real(dir.path(), Authority::generate().unwrap().into());
    let rig = Rig::start(place, CALLERS).await;
    // This opens its links.
    rig.call_only(CALLERS * 2).await;
    for rate in rates {
        for _ in 0..3 {
            rig.measure(&format!("{rate} reads/s, shares"), rig.read(*rate, RUN)).await;
            rig.measure(&format!("{rate} reads/s, empty calls"), rig.call_only(*rate)).await;
        }
    }
    for (way, as_reads) in [("one key node", false), ("shares", true)].repeat(3) {
        rig.measure(&format!("batches, {way}"), rig.read_batches(as_reads)).await;
    }
}

fn main() {
    let arguments = Vec::from_iter(std::env::args().skip(1));
    if arguments == ["stalls"] {
        let runtime = Builder::new_current_thread().enable_all().start_paused(true).build();
        return runtime.unwrap().block_on(measure_waits());
    }
    let rate = |text: &String| text.parse().expect("give `stalls`, or reads a second");
    let rates = Vec::from_iter(arguments.iter().map(rate));
    let mut callers = Builder::new_multi_thread();
    let runtime =
        callers.thread_name(CALLERS_THREAD).worker_threads(THREADS * 3).enable_all().build();
    runtime.unwrap().block_on(compare_costs(if rates.is_empty() {
        &[3000, 30_000]
    } else {
        &rates
    }));
}
