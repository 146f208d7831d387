//! The tenants' keys, as the key nodes' files have them.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use keyfall_crypto::TenantKey;
use keyfall_disk::MemoryDisk;
use keyfall_keys::{KeyName, RootKeyFile, live_keys, read_key_file};
use keyfall_proto::chunk::Record;
use keyfall_proto::keys::KeyMaterial;
use keyfall_proto::view::{ClusterView, KeyState};
use keyfall_store::SegmentKey;
use parking_lot::Mutex;

use crate::cluster::{Cluster, Node, ROOT_KEY};

/// Every key that was ever in use, as if each had leaked.
#[derive(Default)]
pub struct Keys(Mutex<BTreeMap<SegmentKey, Arc<TenantKey>>>);

fn keys_in(data: &MemoryDisk, system: MemoryDisk) -> BTreeMap<KeyName, KeyMaterial> {
    let roots = RootKeyFile::on(Arc::new(system), ROOT_KEY).load().expect("the root key is lost");
    let files = data.shared_files().into_iter().filter(|(path, _)| path.contains(".key"));
    files.filter_map(|(_, bytes)| read_key_file(&bytes, &roots).ok()).collect()
}

/// What the worst power cut would leave.
fn synced_keys(node: &Node) -> BTreeMap<KeyName, KeyMaterial> {
    keys_in(&node.drive.lock().whole().synced_image(), node.system_disk.lock().synced_image())
}

impl Keys {
    pub fn get(&self, key: SegmentKey) -> Arc<TenantKey> {
        self.0.lock()[&key].clone()
    }

    pub(super) fn open(&self, record: &Record) -> Option<Bytes> {
        let (header, key) =
            (&record.header, self.0.lock().get(&SegmentKey::of(&record.header))?.clone());
        keyfall_crypto::open(&key.unwrap(header.chunk.id, &header.wrapped_key).ok()?, record).ok()
    }

    /// Rule 5: a key is synced on most voters before its first use.
    pub(super) fn check_new(&self, cluster: &Cluster, view: &ClusterView, key: SegmentKey) {
        let SegmentKey { tenant, version } = key;
        let fingerprint = view.tenants[&tenant].live_keys[&version].fingerprint;
        let (name, mut holders, mut voters) = (KeyName { tenant, version, fingerprint }, 0, 0);
        for node in view.key_voters().map(|id| cluster.node(id)) {
            let material = synced_keys(&node).remove(&name);
            // A disk may go between its answer and the commit.
            holders += usize::from(material.is_some() || cluster.losses.lock().contains(&node.id));
            voters += 1;
            if let Some(material) = material {
                self.0.lock().insert(key, Arc::new(TenantKey::new(tenant, version, &material)));
            }
        }
        // So may a voter join.
        let joined = cluster.key_nodes().len() - cluster.founding_key_nodes();
        let is_safe = 2 * holders + joined > voters && self.0.lock().contains_key(&key);
        assert!(is_safe, "rule 5: {holders} of {voters} voters have synced the new {key:?}");
    }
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
