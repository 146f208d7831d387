//! One storage node and two key nodes, with control and the node's peers played by hand.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use keyfall_custodian::{Custodian, Opener};
use keyfall_disk::MemoryDisk;
use keyfall_key_client::{CustodianKeys, FakeKeyService, KeyClient};
use keyfall_member::{FakeHandle, Member};
use keyfall_net::memory::Network;
use keyfall_net::{Net, Role};
use keyfall_proto::catalog::ObjectName;
use keyfall_proto::chunk::{ChunkRef, Owner, Record, WriteId};
use keyfall_proto::control::SweepProgress;
use keyfall_proto::keys::Purpose;
use keyfall_proto::store::StoreError;
use keyfall_proto::view::{ClusterView, Group, GroupMember, Job, Steering};
use keyfall_store::{Admission, Store, all_records};
use keyfall_types::{
    ChunkId, GroupEpoch, GroupId, JobId, KeyVersion, NodeId, Start, TenantId, Timestamp,
};
use parking_lot::Mutex;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use tokio::time::{Instant, sleep};
use tokio_util::task::AbortOnDropHandle;

pub const ME: NodeId = NodeId(1);
pub const KEY_NODES: [NodeId; 2] = [NodeId(10), NodeId(11)];
pub const TENANT: TenantId = TenantId(7);
pub const GROUP: GroupId = GroupId(3);
/// Makes segments of 256 KiB.
pub const DISK_BYTES: u64 = 16 << 20;

/// Versions below `active` are revoked, in one job.
pub fn view(active: u32) -> ClusterView {
    let mut view = FakeKeyService::view(&KEY_NODES, TENANT, active);
    let job = Job::new(JobId(1), Timestamp(u64::MAX));
    Arc::make_mut(&mut view.tenants[&TENANT]).job = (active > 1).then_some(job);
    let members = [1, 2, 3].map(|node| GroupMember { node: NodeId(node), filled: true });
    view.groups.insert(GROUP, Group::new(members));
    view
}

pub fn steered(active: u32, paused: bool, limit_bytes_per_s: Option<u64>) -> ClusterView {
    let mut view = view(active);
    Arc::make_mut(&mut view.tenants[&TENANT]).steering = Steering { paused, limit_bytes_per_s };
    view
}

#[derive(Clone)]
pub struct Chunk {
    pub tenant: TenantId,
    pub id: ChunkId,
    pub plaintext: Vec<u8>,
}

impl Chunk {
    pub fn new(number: u64, len: usize) -> Self {
        let (mut rng, mut id, mut plaintext) =
            (SmallRng::seed_from_u64(number), [0; 16], vec![0; len]);
        rng.fill_bytes(&mut id);
        rng.fill_bytes(&mut plaintext);
        Self { tenant: TENANT, id: ChunkId(id), plaintext }
    }

    pub fn owner(&self) -> Owner {
        let object =
            ObjectName { tenant: self.tenant, bucket: "b".into(), key: self.id.to_string() };
        Owner { object, write: WriteId { node: ME, start: Start(1), sequence: 1 } }
    }

    pub fn reference(&self) -> ChunkRef {
        let (digest, len) = (keyfall_crypto::digest(&self.plaintext), self.plaintext.len() as u32);
        ChunkRef { id: self.id, group: GROUP, digest, len }
    }

    pub fn sealed(&self, version: u32) -> Record {
        let tenant_key = FakeKeyService::tenant_key(self.tenant, KeyVersion(version));
        let key = tenant_key.mint(&[self.id], KEY_NODES[0]).remove(0);
        keyfall_crypto::seal(&key, GROUP, self.owner(), &self.plaintext)
    }
}

/// The node's peers: the copies that they have, and the chunks that the catalog has condemned.
pub struct Peers {
    store: Store,
    pub copies: Mutex<BTreeMap<ChunkId, Record>>,
    pub condemned: Mutex<BTreeSet<ChunkId>>,
}

impl Peers {
    /// As repair does.
    async fn keep_mending(self: Arc<Self>) {
        loop {
            sleep(Duration::from_secs(1)).await;
            let mut lost = BTreeMap::new();
            for (group, chunk) in self.store.damaged() {
                let copy = self.copies.lock().get(&chunk).cloned();
                if let Some(copy) = copy {
                    self.store.admit(copy, Admission::Mend).await.ok();
                } else if self.condemned.lock().contains(&chunk) {
                    self.store.drop_copies(&[(group, chunk)]).await;
                } else {
                    lost.insert((group, chunk), keyfall_store::Unmended::Lost);
                }
            }
            self.store.set_unmended(lost);
        }
    }
}

pub struct Node {
    pub disk: MemoryDisk,
    pub store: Store,
    pub opener: Opener,
    pub member: Member,
    pub control: FakeHandle,
    pub network: Network,
    pub key_nets: [Net; 2],
    pub key_nodes: [FakeKeyService; 2],
    pub peers: Arc<Peers>,
    _custodian: Custodian,
    _mending: AbortOnDropHandle<()>,
}

impl Node {
    pub async fn new() -> Self {
        Self::start(MemoryDisk::new(DISK_BYTES), view(1)).await
    }

    pub async fn start(disk: MemoryDisk, view: ClusterView) -> Self {
        let (network, (member, control)) = (Network::new(0), Member::fake(ME, view));
        let key_nets = KEY_NODES.map(|node| network.join(node, Role::Key));
        let key_nodes = key_nets.each_ref().map(|net| FakeKeyService::serve(net, member.clone()));
        let store = Store::open(Arc::new(disk.clone()), member.clone()).await.unwrap();
        let keys = KeyClient::new(network.join(ME, Role::Storage), member.clone());
        let custodian_keys = CustodianKeys::new(network.join(ME, Role::Custodian), member.clone());
        let opener = Opener::new(store.clone(), keys, custodian_keys, member.clone());
        let (copies, condemned) = Default::default();
        let peers = Arc::new(Peers { store: store.clone(), copies, condemned });
        let _custodian = Custodian::start(opener.clone());
        let _mending = AbortOnDropHandle::new(tokio::spawn(peers.clone().keep_mending()));
        Self {
            disk,
            store,
            opener,
            member,
            control,
            network,
            key_nets,
            key_nodes,
            peers,
            _custodian,
            _mending,
        }
    }

    pub async fn put(&self, record: Record) -> Result<(), StoreError> {
        self.store.admit(record, Admission::Write { epoch: GroupEpoch(1) }).await
    }

    /// Under the first version, of mixed sizes up to `max_len`.
    pub async fn fill(&self, count: u64, max_len: usize) -> Vec<Chunk> {
        let len = |number| 1 + number as usize * 7919 % max_len;
        let chunks: Vec<_> = (0..count).map(|number| Chunk::new(number, len(number))).collect();
        for chunk in &chunks {
            self.put(chunk.sealed(1)).await.unwrap();
        }
        chunks
    }

    pub async fn set_view(&self, view: ClusterView) {
        self.control.set_view(view).await.unwrap();
    }

    pub async fn assert_holds(&self, chunks: &[Chunk]) {
        for chunk in chunks {
            let read = self.opener.read(chunk.tenant, &chunk.reference()).await;
            assert!(read.as_deref() == Ok(&chunk.plaintext[..]), "{}: {:?}", chunk.id, read.err());
        }
    }

    /// Whether the node has reported that nothing is under the versions below `active`.
    pub fn is_clean(&self, tenant: TenantId, active: u32) -> bool {
        let versions: BTreeSet<_> = (1..active).map(KeyVersion).collect();
        self.control.clean_reports().iter().any(|r| r.tenant == tenant && r.versions == versions)
    }

    pub async fn swept(&self, active: u32) {
        until(|| self.is_clean(TENANT, active)).await;
        assert_only_under(&self.disk.image().power_loss(0), active);
    }

    pub fn progress(&self) -> SweepProgress {
        let sweep = self.control.load().sweeps.into_iter().find(|(tenant, _)| *tenant == TENANT);
        sweep.unwrap_or_default().1
    }

    pub fn unwraps(&self, purpose: Purpose) -> u64 {
        self.key_nodes.iter().map(|node| node.custodian_unwraps(purpose)).sum()
    }

    /// Flips a bit this far from the start of the chunk's ciphertext.
    pub async fn damage(&self, chunk: &Chunk, distance: isize) {
        let ciphertext = self.store.read(GROUP, chunk.id).await.unwrap().ciphertext;
        let found = self.disk.files().into_iter().find_map(|(name, bytes)| {
            Some((name, bytes.windows(16).position(|window| *window == ciphertext[..16])?))
        });
        let (name, offset) = found.unwrap();
        self.disk.flip_bit(&name, offset.strict_add_signed(distance), 0);
    }
}

pub fn assert_only_under(disk: &MemoryDisk, version: u32) {
    let mut records = all_records(disk, None).unwrap();
    records.retain(|record| record.header.owner.object.tenant == TENANT);
    assert!(records.iter().all(|record| record.header.key_version == KeyVersion(version)));
}

/// On the paused clock.
pub async fn until(mut holds: impl FnMut() -> bool) {
    let began = Instant::now();
    while !holds() {
        assert!(began.elapsed() < Duration::from_mins(5), "it never came to hold");
        sleep(Duration::from_millis(1) + began.elapsed() / 50).await;
    }
}
