//! One store, with control played by hand.

use std::sync::Arc;

use keyfall_disk::{Disk, MemoryDisk};
use keyfall_key_client::FakeKeyService;
use keyfall_member::{FakeHandle, Member};
use keyfall_proto::catalog::ObjectName;
use keyfall_proto::chunk::{ChunkRef, Owner, Record, RecordHeader, WriteId};
use keyfall_proto::keys::WrappedKey;
use keyfall_proto::store::StoreError;
use keyfall_proto::view::{ClusterView, Group, GroupMember, ShardId};
use keyfall_store::{Admission, Store};
use keyfall_types::{ChunkId, Digest, GroupEpoch, GroupId, KeyVersion, NodeId, Start, TenantId};

pub const ME: NodeId = NodeId(1);
pub const TENANT: TenantId = TenantId(7);
pub const GROUP: GroupId = GroupId(3);
pub const WRITE: Admission = Admission::Write { epoch: GroupEpoch(1) };
/// Makes segments of 256 KiB.
pub const DISK_BYTES: u64 = 16 << 20;

/// Versions below `active` are revoked.
pub fn view(active: u32) -> ClusterView {
    let mut view = FakeKeyService::view(&[], TENANT, active);
    let members = [1, 2, 3].map(|node| GroupMember { node: NodeId(node), filled: true });
    view.groups.insert(GROUP, Group::new(members));
    view
}

pub fn id(number: u32) -> ChunkId {
    ChunkId(
        (u128::from(number) + 1)
            .wrapping_mul(0x9E37_79B9_7F4A_7C15_F39C_C060_5CED_C835)
            .to_be_bytes(),
    )
}

/// The store never opens a record, so this one is not really sealed.
pub fn record(number: u32, version: u32, len: usize) -> Record {
    let digest = Digest([number as u8; 32]);
    let object = ObjectName { tenant: TENANT, bucket: "b".into(), key: format!("key-{number}") };
    let header = RecordHeader {
        chunk: ChunkRef { id: id(number), group: GROUP, digest, len: len as u32 },
        owner: Owner { object, write: WriteId { node: ME, start: Start(1), sequence: 1 } },
        key_version: KeyVersion(version),
        wrapped_key: WrappedKey { sealed: [1; 32], tag: [2; 16] },
        shard: ShardId::WHOLE,
    };
    let body =
        id(number).0.into_iter().cycle().zip(1u32..).map(|(byte, at)| byte ^ (at / 16) as u8);
    Record { header, ciphertext: body.take(len + 16).collect() }
}

pub struct Node {
    pub disk: MemoryDisk,
    pub store: Store,
    pub control: FakeHandle,
}

pub async fn open(disk: impl Disk, view: ClusterView) -> (Store, FakeHandle) {
    let (member, control) = Member::fake(ME, view);
    (Store::open(Arc::new(disk), member).await.unwrap(), control)
}

impl Node {
    pub async fn new() -> Self {
        Self::start(MemoryDisk::new(DISK_BYTES), view(1)).await
    }

    pub async fn start(disk: MemoryDisk, view: ClusterView) -> Self {
        let (store, control) = open(disk.clone(), view).await;
        Self { disk, store, control }
    }

    pub async fn put(&self, record: &Record) -> Result<(), StoreError> {
        self.store.admit(record.clone(), WRITE).await
    }

    pub async fn fill(&self, count: u32, len: usize) -> Vec<Record> {
        let records: Vec<_> = (0..count).map(|number| record(number, 1, len)).collect();
        for record in &records {
            self.put(record).await.unwrap();
        }
        records
    }

    pub async fn get(&self, record: &Record) -> Result<Record, StoreError> {
        self.store.read(GROUP, record.header.chunk.id).await
    }

    pub async fn assert_holds(&self, records: &[Record]) {
        for record in records {
            assert!(self.get(record).await.as_ref() == Ok(record), "{:?}", record.header.owner);
        }
    }

    /// Flips a bit this far from the start of the record's ciphertext.
    pub fn damage(&self, record: &Record, distance: isize) {
        let found = self.disk.files().into_iter().find_map(|(name, bytes)| {
            Some((name, memchr::memmem::find(&bytes, &record.ciphertext)?))
        });
        let (name, offset) = found.unwrap();
        self.disk.flip_bit(&name, offset.strict_add_signed(distance), 0);
    }
}

/// Lets every other task run until it waits.
pub async fn let_others_run() {
    tokio::time::sleep(std::time::Duration::from_millis(1)).await;
}
