//! A quiet cluster, and short words for what a scenario does to it.

use std::cell::Cell;
use std::sync::Arc;
use std::time::Duration;

use keyfall_control::state::{Command, Step};
use keyfall_objects::{Found, Query, Selection, Wanted};
use keyfall_proto::catalog::ObjectName;
use keyfall_proto::chunk::ChunkRef;
use keyfall_proto::operator::{Administer, Administration, Order};
use keyfall_proto::settings::SettingsChange;
use keyfall_proto::view::Move;
use keyfall_sim::clients::{Clients, OpenPut, Piece};
use keyfall_sim::cluster::{Cluster, Node, Shape, Storage, until};
use keyfall_sim::oracle::Copies;
use keyfall_sim::{operator, oracle};
use keyfall_store::{Admission, SegmentKey, SegmentName};
use keyfall_types::{GroupId, KeyVersion, NodeId, TenantId};
use tokio::time::sleep;

/// Longer than a scrub, a comparison or any retry takes.
pub const LONG: Duration = Duration::from_secs(40);
/// Long enough for a write's last copy.
const MOMENT: Duration = Duration::from_millis(100);

thread_local! {
    static TENANT: Cell<Option<TenantId>> = const { Cell::new(None) };
}

pub struct Scene {
    pub cluster: Arc<Cluster>,
    pub clients: Clients,
    pub nodes: Vec<Arc<Node>>,
}

/// The one tenant that the latest scene is about.
pub fn tenant() -> TenantId {
    TENANT.get().expect("a scene is set")
}

pub fn first_key() -> SegmentKey {
    SegmentKey { tenant: tenant(), version: KeyVersion::FIRST }
}

pub fn name(bucket: &str, key: &str) -> ObjectName {
    ObjectName { tenant: tenant(), bucket: bucket.into(), key: key.into() }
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
            if header.chunk.id == chunk.id {
                let offset = if in_head { bytes.start + 20 } else { bytes.end - 1 };
                return files.flip_bit(&segment.file_name(), offset, 0);
            }
        }
    }
    panic!("node {} has no such record", node.id);
}

/// As if the write had never reached the node.
pub async fn lose(node: &Node, chunk: &ChunkRef) {
    node.taken.lock().insert(chunk.id);
    node.storage().unwrap().store.drop_copies(&[(chunk.group, chunk.id)]).await;
}

impl Scene {
    /// Ends the scene before it, if there was one.
    pub async fn of(storage_nodes: u32) -> Self {
        Self::shaped(Shape::of(storage_nodes)).await
    }

    pub async fn shaped(shape: Shape) -> Self {
        keyfall_sim::world::kill_all();
        Self::on(Cluster::start(shape).await).await
    }

    pub async fn on(cluster: Arc<Cluster>) -> Self {
        TENANT.set(Some(cluster.tenants()[0].id));
        Self { clients: Clients::start(&cluster).await, nodes: cluster.storage_nodes(), cluster }
    }

    /// For a scene that cuts a node off from its partners for long, and needs its groups to stay.
    pub async fn put_off_evictions(&self) {
        self.set_evict_after(LONG * 100).await;
    }

    pub async fn set_evict_after(&self, time: Duration) {
        let settings = SettingsChange { evict_after: Some(time), ..Default::default() };
        let (order, change) = (Order::by("sim"), Administration::Settings(settings));
        operator::ask(&self.cluster, Administer { order, change }).await.unwrap();
    }

    /// The first node that serves.
    pub fn gateway(&self) -> Storage {
        self.nodes.iter().find_map(|node| node.serving()).unwrap()
    }

    /// Stores an object of one chunk, and waits for its last copy.
    pub async fn put(&self, name: &ObjectName) -> ChunkRef {
        let id = self.clients.put(&self.gateway(), name, 1, false).await.unwrap();
        let piece = self.cluster.history.lock().change(&id).pieces[0];
        self.chunk_with(piece).await
    }

    /// A slow client, whose one chunk is stored and whose body has yet to end.
    pub async fn begin_put(&self, name: &ObjectName) -> (ChunkRef, OpenPut) {
        let put = self.clients.begin_put(&self.gateway(), name, 1, false);
        (self.chunk_with(put.pieces[0]).await, put)
    }

    pub async fn chunk_with(&self, piece: Piece) -> ChunkRef {
        let chunks = || Copies::of(&self.cluster).chunks_of(piece);
        eventually("the first copy", || !chunks().is_empty()).await;
        sleep(MOMENT).await;
        chunks()[0]
    }

    /// Those of its newest version, as the catalog has them.
    pub async fn chunks_of(&self, name: &ObjectName) -> Vec<ChunkRef> {
        let (gateway, name) = (self.gateway(), name.clone());
        let (catalog, process) = (gateway.catalog.clone(), gateway.process);
        let query = Query::Version { name, version: None, bytes: Wanted::Chunks(Selection::All) };
        let reply = process.run(async move { catalog.read(query).await }).await.unwrap().unwrap();
        let selected = reply.ok().and_then(|answer| Found::try_from(answer).unwrap().selected);
        selected
            .into_iter()
            .flat_map(|selected| selected.first.slices)
            .map(|slice| slice.0)
            .collect()
    }

    /// Puts other content, sealed with the first key as if it had leaked, in place of the node's copy.
    pub async fn forge(&self, node: &Node, chunk: &ChunkRef) {
        let store = node.storage().unwrap().store;
        let owner = store.read(chunk.group, chunk.id).await.unwrap().header.owner;
        let key = self.cluster.keys.get(first_key()).mint(&[chunk.id], node.id).remove(0);
        let forged =
            keyfall_crypto::seal(&key, chunk.group, owner, &vec![7; chunk.len as usize + 1]);
        store.admit(forged, Admission::Repair).await.unwrap();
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
        operator::reprotect(&self.cluster, tenant()).await.unwrap();
    }

    pub async fn wait_until_all_serve(&self) {
        eventually("every start", || self.nodes.iter().all(|node| node.serving().is_some())).await;
    }

    pub fn is_destroyed(&self) -> bool {
        !self.cluster.control.view().tenants[&tenant()].live_keys.contains_key(&KeyVersion::FIRST)
    }

    pub fn holders_of_first_key(&self) -> Vec<NodeId> {
        let holds = |node: &&Arc<Node>| oracle::keys_on_disk(node).contains(&first_key());
        self.nodes.iter().filter(holds).map(|node| node.id).collect()
    }

    /// Waits until every copy is in its place and no other is left, and reads everything back.
    pub async fn come_to_rest(&self) {
        oracle::come_to_rest(&self.cluster, &self.clients, LONG * 3).await;
    }
}
