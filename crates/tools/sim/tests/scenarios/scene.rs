//! A quiet cluster, and short words for what a scenario does to it.

use std::sync::Arc;
use std::time::Duration;

use keyfall_control::state::{Command, KeyOrder, Step};
use keyfall_key_client::FakeKeyService;
use keyfall_proto::catalog::{ObjectName, Span};
use keyfall_proto::chunk::ChunkRef;
use keyfall_proto::view::Move;
use keyfall_sim::clients::Clients;
use keyfall_sim::cluster::{Cluster, Node, Storage, TENANTS, until};
use keyfall_sim::{operator, oracle};
use keyfall_store::{Admission, SegmentKey, SegmentName};
use keyfall_types::{GroupId, KeyVersion, NodeId, TenantId};

pub const TENANT: TenantId = TENANTS[0];
pub const FIRST_KEY: SegmentKey = SegmentKey { tenant: TENANT, version: KeyVersion::FIRST };
/// Longer than a scrub, a comparison or any retry takes.
pub const LONG: Duration = Duration::from_secs(40);

pub struct Scene {
    pub cluster: Arc<Cluster>,
    pub clients: Arc<Clients>,
    pub nodes: Vec<Arc<Node>>,
}

pub fn name(bucket: &str, key: &str) -> ObjectName {
    ObjectName { tenant: TENANT, bucket: bucket.into(), key: key.into() }
}

pub async fn eventually(what: &str, condition: impl FnMut() -> bool) {
    assert!(until(LONG, condition).await, "never happened: {what}");
}

pub fn has(node: &Node, chunk: &ChunkRef) -> bool {
    node.storage().is_some_and(|storage| storage.store.confirm(&[*chunk], true) == [true])
}

/// Flips a bit in the node's record of `chunk`: in its head, or in its ciphertext.
pub fn rot(node: &Node, chunk: &ChunkRef, in_head: bool) {
    let files = node.drive.lock().files.clone();
    for segment in files.files().keys().filter_map(|name| SegmentName::parse(name)) {
        for (bytes, header) in oracle::records_in(&files, segment) {
            if header.chunk == *chunk {
                let offset = if in_head { bytes.start + 20 } else { bytes.end - 1 };
                return files.flip_bit(&segment.file_name(), offset, 0);
            }
        }
    }
    panic!("node {} has no such record", node.id);
}

/// Puts other content, sealed with the first key as if it had leaked, in place of the node's copy.
pub async fn forge(node: &Node, chunk: &ChunkRef) {
    let store = node.storage().unwrap().store;
    let owner = store.read(chunk.group, chunk.id).await.unwrap().header.owner;
    let leaked = FakeKeyService::tenant_key(TENANT, FIRST_KEY.version);
    let key = leaked.mint(&[chunk.id], node.id).remove(0);
    let forged = keyfall_crypto::seal(&key, chunk.group, owner, &vec![7; chunk.len as usize + 1]);
    store.admit(forged, Admission::Repair).await.unwrap();
}

/// As if the write had never reached the node.
pub async fn lose(node: &Node, chunk: &ChunkRef) {
    node.storage().unwrap().store.drop_copies(&[(chunk.group, chunk.id)]).await;
}

impl Scene {
    pub async fn of(storage_nodes: u32) -> Self {
        let cluster = Cluster::start(storage_nodes).await;
        Self { clients: Clients::new(&cluster), nodes: cluster.storage_nodes(), cluster }
    }

    /// The first node that serves.
    pub fn gateway(&self) -> Storage {
        self.nodes.iter().find_map(|node| node.serving()).unwrap()
    }

    /// Stores an object of one chunk, and waits for its last copy.
    pub async fn put(&self, name: &ObjectName) -> ChunkRef {
        self.clients.put(&self.gateway(), name, 1, false).await.unwrap();
        tokio::time::sleep(Duration::from_millis(50)).await;
        self.chunks_of(name)[0]
    }

    pub fn chunks_of(&self, name: &ObjectName) -> Vec<ChunkRef> {
        let live = self.cluster.ranges.live_chunks(&Span::everything()).into_iter();
        live.filter(|(owner, _)| owner.object == *name).map(|(_, chunk)| chunk).collect()
    }

    /// The members of the group, and the other nodes.
    pub fn placement(&self, group: GroupId) -> (Vec<Arc<Node>>, Vec<Arc<Node>>) {
        let view = self.cluster.control.view();
        self.nodes.iter().cloned().partition(|node| view.groups[&group].has_member(node.id))
    }

    pub fn step_to_move(&self, group: GroupId, from: NodeId, to: NodeId) -> Step {
        Step::StartMove(group, self.cluster.control.view().groups[&group].epoch, Move { from, to })
    }

    pub async fn take_steps(&self, steps: Vec<Step>) {
        self.cluster.commit(Command::Plan(steps)).await.unwrap();
    }

    /// Revokes every key, and has them destroyed on proof.
    pub async fn reprotect(&self) {
        let order = KeyOrder::Reprotect { again: true };
        operator::change_keys(&self.cluster, TENANT, order).await.unwrap();
    }

    pub fn is_destroyed(&self) -> bool {
        !self.cluster.control.view().tenants[&TENANT].live_keys.contains_key(&KeyVersion::FIRST)
    }

    pub fn holders_of_first_key(&self) -> Vec<NodeId> {
        let holds = |node: &&Arc<Node>| oracle::keys_on_disk(node).contains(&FIRST_KEY);
        self.nodes.iter().filter(holds).map(|node| node.id).collect()
    }

    /// Waits until every copy is in its place and no other is left, then reads everything back.
    pub async fn come_to_rest(&self) {
        let unfinished = || oracle::unfinished_work(&self.cluster);
        until(LONG * 3, || unfinished().is_none()).await;
        assert_eq!(unfinished().or_else(|| oracle::flaw_on_disks(&self.cluster)), None);
        self.clients.read_everything(&self.gateway()).await;
    }
}
