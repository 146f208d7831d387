//! Times three key nodes in one process, with real TLS on loopback and real syncs:
//! `cargo run --release -p keyfall-keys --example key_speed`.

use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::future::join_all;
use keyfall_audit::{Audit, Release};
use keyfall_disk::RealDisk;
use keyfall_key_client::{CustodianKeys, FakeKeyService, KeyClient};
use keyfall_keys::{KeyRing, KeyService, RootKeyFile};
use keyfall_member::{FakeHandle, Member, Volumes};
use keyfall_net::pki::Authority;
use keyfall_net::{Net, Role};
use keyfall_proto::audit::{ListAudit, VerifyAudit};
use keyfall_proto::keys::{Envelope, PrepareKeys, Purpose};
use keyfall_proto::view::{ClusterView, LiveKey, NodeKind};
use keyfall_types::{ChunkId, KeyVersion, NodeId, Revision, TenantId};
use tokio::net::TcpListener;

const KEY_NODES: [NodeId; 3] = [NodeId(1), NodeId(2), NodeId(3)];
const STORAGE_NODES: u32 = 16;
const TENANT: TenantId = TenantId(1);
const TENANTS: u64 = 3000;
const BATCH: usize = 512;
const READERS_PER_NODE: usize = 32;
const AUDIT_ENTRIES: usize = 3_000_000;
const RUN: Duration = Duration::from_secs(10);
const LONG: Duration = Duration::from_mins(5);

struct Rig {
    view: ClusterView,
    handles: Vec<FakeHandle>,
    admin: Net,
    audit: Audit,
    clients: Vec<(KeyClient, CustodianKeys)>,
}

impl Rig {
    async fn start(dir: &std::path::Path) -> Self {
        let view = ClusterView {
            tenants: Default::default(),
            ..FakeKeyService::view(&KEY_NODES, TENANT, 1)
        };
        let authority = Authority::generate().unwrap();
        let (mut handles, mut clients, mut nets, mut addresses) = (vec![], vec![], vec![], vec![]);
        let mut audits = Vec::new();
        for id in (1..=3 + STORAGE_NODES).map(NodeId) {
            let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
            addresses.push((id, listener.local_addr().unwrap().to_string()));
            let role = if KEY_NODES.contains(&id) { Role::Key } else { Role::Storage };
            let net = Net::listen(listener, authority.issue(id, role).unwrap());
            let (member, handle) = Member::fake(id, view.clone());
            if role == Role::Key {
                let (data, root) = (dir.join(id.to_string()), dir.join(format!("{id}.key")));
                let data = Arc::new(RealDisk::new(&data).unwrap());
                let root = RootKeyFile::at(&root).unwrap();
                root.create().unwrap();
                let volumes = Volumes::open(data.clone(), "key", NodeKind::KeyVoter).unwrap();
                let ring = KeyRing::open(net.clone(), volumes, root).await.unwrap();
                let audit = Audit::start(net.clone(), member.clone(), data, None).await.unwrap();
                audits.push(audit.clone());
                KeyService::start(net.clone(), member, ring, audit);
            } else {
                let custodian = net.with_identity(authority.issue(id, Role::Custodian).unwrap());
                clients.push((
                    KeyClient::new(net.clone(), member.clone()),
                    CustodianKeys::new(custodian, member),
                ));
            }
            handles.push(handle);
            nets.push(net);
        }
        nets.iter().for_each(|net| addresses.iter().for_each(|(id, at)| net.set_address(*id, at)));
        Self { view, handles, admin: nets.remove(0), audit: audits.remove(0), clients }
    }

    /// Gives every tenant `version`, and revokes the older ones.
    async fn add_version(&mut self, version: KeyVersion) {
        let versions: Vec<_> = (1..=TENANTS).map(|id| (TenantId(id), version)).collect();
        let prepared = self.admin.call(
            KEY_NODES[0],
            PrepareKeys { versions: versions.clone(), holders: self.view.key_holders() },
            LONG,
        );
        for ((id, _), fingerprint) in versions.into_iter().zip(prepared.await.unwrap().unwrap()) {
            let fresh = || FakeKeyService::view(&[], id, 0).tenants[&id].clone();
            let tenant = Arc::make_mut(self.view.tenants.entry(id).or_insert_with(fresh));
            tenant.live_keys.values_mut().for_each(|key| key.revoked = true);
            tenant.live_keys.insert(version, LiveKey { fingerprint, revoked: false });
            tenant.active = version;
        }
        self.view.revision = Revision(self.view.revision.0 + 1);
        for handle in &self.handles {
            handle.set_view(self.view.clone()).await.unwrap();
        }
    }
}

/// The three calls that a sweep makes for each batch. Returns the copies re-keyed.
async fn sweep((keys, custodian): (KeyClient, CustodianKeys), old: Vec<Envelope>) -> usize {
    let (started, mut copies) = (Instant::now(), 0);
    while started.elapsed() < RUN {
        custodian.unwrap_many(old.clone(), Purpose::Sweep).await.unwrap();
        let minted =
            keys.mint_for(TENANT, old.iter().map(|old| old.chunk).collect()).await.unwrap();
        let envelopes = minted.iter().map(|key| key.envelope(TENANT)).collect();
        copies += keys.unwrap_many(envelopes, Some(minted[0].minted_by)).await.unwrap().len();
    }
    copies
}

async fn read(custodian: CustodianKeys, old: Envelope) -> Vec<Duration> {
    let (started, mut latencies) = (Instant::now(), Vec::new());
    while started.elapsed() < RUN {
        let asked = Instant::now();
        custodian.unwrap_for_read(old).await.unwrap();
        latencies.push(asked.elapsed());
    }
    latencies
}

async fn load(rig: &Rig, old: &[Envelope], sweepers: usize, readers: usize) {
    let each = |count| rig.clients.iter().flat_map(move |client| vec![client.clone(); count]);
    let sweeps: Vec<_> =
        each(sweepers).map(|client| tokio::spawn(sweep(client, old.into()))).collect();
    let reads: Vec<_> = each(readers).map(|client| tokio::spawn(read(client.1, old[0]))).collect();
    let copies: usize = join_all(sweeps).await.into_iter().map(Result::unwrap).sum();
    let mut latencies: Vec<_> =
        join_all(reads).await.into_iter().flat_map(Result::unwrap).collect();
    latencies.sort_unstable();
    let at = |percent: usize| {
        latencies.get(latencies.len() * percent / 100).copied().unwrap_or_default()
    };
    let [copies, reads] = [copies, latencies.len()].map(|count| count as u64 / RUN.as_secs());
    println!("{copies} copies/s, {reads} audited reads/s, p50 {:.1?}, p99 {:.1?}", at(50), at(99));
}

async fn timed<T>(what: &str, work: impl Future<Output = T>) -> T {
    let started = Instant::now();
    let result = work.await;
    println!("{what}: {:.2?}", started.elapsed());
    result
}

#[tokio::main]
async fn main() {
    let dir = tempfile::tempdir().unwrap();
    let mut rig = Rig::start(dir.path()).await;
    timed("keys for all tenants", rig.add_version(KeyVersion(1))).await;
    let minted = rig.clients[0].0.mint_for(TENANT, (0..BATCH).map(|_| ChunkId::random()).collect());
    let old: Vec<_> = minted.await.unwrap().iter().map(|key| key.envelope(TENANT)).collect();
    timed("revoking them all", rig.add_version(KeyVersion(2))).await;
    for (sweepers, readers) in [(2, 0), (0, READERS_PER_NODE), (1, READERS_PER_NODE)] {
        load(&rig, &old, sweepers, readers).await;
    }

    let fill = async {
        let read = Release { tenant: TENANT, version: KeyVersion(1), chunks: vec![old[0].chunk] };
        for _ in 0..AUDIT_ENTRIES / 10_000 {
            let reads = vec![read.clone(); 10_000];
            rig.audit.record_releases(NodeId(4), Purpose::Read, reads).await.unwrap();
        }
    };
    timed("adding audit entries", fill).await;
    let verify = rig.admin.call(KEY_NODES[0], VerifyAudit { heads: vec![], repair: false }, LONG);
    let report = timed("audit verify", verify).await.unwrap().unwrap();
    println!("{} entries, {} problems", report.entries, report.problems.len());
    for (whose, tenant) in [("the busy tenant", TENANT), ("a quiet tenant", TenantId(2))] {
        let list = async {
            let mut next = Some(Default::default());
            while let Some(cursor) = next {
                let page = ListAudit { tenant: Some(tenant), cursor, limit: 5000 };
                next = rig.admin.call(KEY_NODES[0], page, LONG).await.unwrap().unwrap().next;
            }
        };
        timed(&format!("audit list for {whose}"), list).await;
    }
}
