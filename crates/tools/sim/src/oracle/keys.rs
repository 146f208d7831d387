//! The tenants' keys, as the key nodes' files have them.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use keyfall_crypto::{SealingKey, TenantKey, node_sealing_key};
use keyfall_disk::MemoryDisk;
use keyfall_keys::{KeyName, RootKeyFile, live_keys, read_key_file};
use keyfall_proto::chunk::Record;
use keyfall_proto::keys::{CREDENTIAL_KEY, KeyMaterial};
use keyfall_proto::view::{ClusterView, KeyState, Membership};
use keyfall_store::SegmentKey;
use keyfall_types::NodeId;
use parking_lot::Mutex;

use crate::cluster::{Cluster, Node, ROOT_KEY};

#[derive(Default)]
pub struct Keys {
    /// Every key that was ever in use, as if each had leaked.
    leaked: Mutex<BTreeMap<SegmentKey, Arc<TenantKey>>>,
    disks: Mutex<BTreeMap<NodeId, KeyDisk>>,
    /// What the sealing keys derive from.
    credential: OnceLock<KeyMaterial>,
}

/// What has been true of a key node's present disk, and must stay so.
#[derive(Default)]
struct KeyDisk {
    synced: BTreeSet<KeyName>,
    /// Control has had its word that these are gone.
    erased: BTreeSet<SegmentKey>,
}

fn key_of(name: &KeyName) -> SegmentKey {
    SegmentKey { tenant: name.tenant, version: name.version }
}

fn keys_in(data: &MemoryDisk, system: MemoryDisk) -> BTreeMap<KeyName, KeyMaterial> {
    let roots = RootKeyFile::on(Arc::new(system), ROOT_KEY).load().expect("the root key is lost");
    let files = data.shared_files().into_iter().filter(|(path, _)| path.contains(".key"));
    files.filter_map(|(_, bytes)| read_key_file(&bytes, &roots).ok()).collect()
}

/// What the worst power cut would leave.
pub(super) fn synced_keys(node: &Node) -> BTreeMap<KeyName, KeyMaterial> {
    keys_in(&node.drive.lock().whole().synced_image(), node.system_disk.lock().synced_image())
}

impl Keys {
    pub fn get(&self, key: SegmentKey) -> Arc<TenantKey> {
        self.leaked.lock()[&key].clone()
    }

    pub(super) fn open(&self, record: &Record) -> Option<Bytes> {
        let (header, key) =
            (&record.header, self.leaked.lock().get(&SegmentKey::of(&record.header))?.clone());
        keyfall_crypto::open(&key.unwrap(header.chunk.id, &header.wrapped_key).ok()?, record).ok()
    }

    pub(super) fn sealing_key(&self, cluster: &Cluster, node: NodeId) -> SealingKey {
        let source = self.credential.get_or_init(|| {
            let fingerprint = cluster.control.view().credential_key.expect("there is a tenant");
            let (tenant, version) = CREDENTIAL_KEY;
            let name = KeyName { tenant, version, fingerprint };
            // One that has left erases its root key.
            let (mut nodes, view) = (cluster.key_nodes(), cluster.state().view);
            nodes.retain(|node| !view.is_former_key_node(node.id));
            let held = nodes.iter().find_map(|node| synced_keys(node).remove(&name));
            held.expect("the credential key is lost")
        });
        SealingKey::new(&node_sealing_key(source, node))
    }

    pub fn forget_disk(&self, node: NodeId) {
        self.disks.lock().remove(&node);
    }

    /// After each job on a member's key files: it has lost no live key, and no erased one is back.
    pub(super) fn check_files(&self, cluster: &Cluster, node: &Node) {
        let (state, id) = (cluster.state(), node.id);
        if state.view.nodes.get(&id).is_none_or(|node| node.membership != Membership::Member) {
            return;
        }
        let synced: BTreeSet<_> = synced_keys(node).into_keys().collect();
        let mut disks = self.disks.lock();
        let disk = disks.entry(id).or_default();
        let live = live_keys(&state.view);
        let lost = disk.synced.difference(&synced).find(|name| live.contains(name));
        assert!(lost.is_none(), "rule 5: node {id} has lost its file of {lost:?}");
        if !cluster.losses.lock().contains(&id) {
            for gone in state.evidence.destructions().values() {
                if state.members[&id].keys.has_erased(gone.tenant, gone.revision) {
                    let key = |&version| SegmentKey { tenant: gone.tenant, version };
                    disk.erased.extend(gone.versions.iter().map(key));
                }
            }
        }
        let kept = synced.iter().find(|name| disk.erased.contains(&key_of(name)));
        assert!(kept.is_none(), "P4: node {id} has {kept:?}, which it has reported erased");
        disk.synced = synced;
    }

    /// Rule 5: a key is synced on most voters before its first use.
    pub(super) fn check_new(
        &self,
        cluster: &Cluster,
        [old, view]: [&ClusterView; 2],
        key: SegmentKey,
    ) {
        let SegmentKey { tenant, version } = key;
        let fingerprint = view.tenants[&tenant].live_keys[&version].fingerprint;
        let (name, mut holders, mut voters) = (KeyName { tenant, version, fingerprint }, 0, 0);
        for node in view.key_voters().map(|id| cluster.node(id)) {
            let material = synced_keys(&node).remove(&name);
            // A disk may go between its answer and the commit.
            let start_in = |view: &ClusterView| view.nodes.get(&node.id).map(|node| node.start);
            let is_unnoticed = node.hides_a_loss() || start_in(old) != start_in(view);
            // Only a new incarnation tells control that an answer has lapsed.
            let is_lost = cluster.losses.lock().contains(&node.id)
                && (is_unnoticed
                    || node.incarnation_at_loss() == Some(view.nodes[&node.id].incarnation));
            holders += usize::from(material.is_some() || is_lost);
            voters += 1;
            if let Some(material) = material {
                self.leaked
                    .lock()
                    .insert(key, Arc::new(TenantKey::new(tenant, version, &material)));
            }
        }
        // So may a voter join.
        let joined = cluster.key_nodes().len() - cluster.founding_key_nodes();
        let is_safe = 2 * holders + joined > voters && self.leaked.lock().contains_key(&key);
        assert!(is_safe, "rule 5: {holders} of {voters} voters have synced the new {key:?}");
    }
}

/// A voter that is called settled has every key that was in use when it lost its disk, and still is.
pub fn check_settled_keys(cluster: &Cluster, node: &Node, at_loss: &ClusterView) {
    let (synced, live) = (synced_keys(node), live_keys(&cluster.state().view));
    let mut wanted = live_keys(at_loss).into_iter().filter(|name| live.contains(name));
    let lacking = wanted.find(|name| !synced.contains_key(name));
    assert!(lacking.is_none(), "P6: node {} is settled without {lacking:?}", node.id);
}

/// At rest, every key node has every live key, and none that is destroyed.
pub(super) fn flaw_in_key_files(cluster: &Cluster) -> Option<String> {
    let view = cluster.control.view();
    view.key_nodes().find_map(|(id, _)| {
        let node = cluster.node(id);
        let synced = synced_keys(&node);
        if let Some(name) = live_keys(&view).into_iter().find(|name| !synced.contains_key(name)) {
            return Some(format!(
                "key node {id} lacks version {} of {}",
                name.version, name.tenant
            ));
        }
        let cached = keys_in(&node.drive.lock().whole(), node.system_disk.lock().image());
        let mut all = synced.into_keys().chain(cached.into_keys());
        let kept = all
            .find(|name| view.key_state(name.tenant, name.version) == Some(KeyState::Destroyed))?;
        Some(format!(
            "key node {id} keeps the destroyed version {} of {}",
            kept.version, kept.tenant
        ))
    })
}
