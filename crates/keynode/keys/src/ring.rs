//! The keys that this node holds. `tending` keeps them in step with the roster, and `upkeep` keeps
//! their files sound.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use keyfall_crypto::{TenantKey, fingerprint};
use keyfall_member::Volumes;
use keyfall_net::Net;
use keyfall_proto::control::{KeyReport, KmsUse, RootAtUpgrade};
use keyfall_proto::keys::KeyMaterial;
use keyfall_proto::view::ClusterView;
use keyfall_types::{NodeId, Start};
use parking_lot::RwLock;
use tokio::sync::{Notify, watch};
use tokio::time::timeout;
use tokio_util::sync::CancellationToken;

use crate::files::{Contents, Failures, FileName, KeyFiles, Reading, RootId};
use crate::root::{RootKeyFile, RootKeys};
use crate::roster::{KeyName, Roster};
use crate::unlabelled::adopt_volume;

/// How many files are written under one hold of the root keys.
const FILES_PER_TURN: usize = 256;

/// A start that has not read every key file by then goes on without the rest.
const READ_AT_START: Duration = Duration::from_secs(3);

pub(crate) struct HeldKey {
    name: KeyName,
    pub material: KeyMaterial,
    /// Takes a hundred times the memory of the rest, and most versions are never used again.
    cipher: OnceLock<Box<TenantKey>>,
}

impl HeldKey {
    pub fn cipher(&self) -> &TenantKey {
        let KeyName { tenant, version, .. } = self.name;
        self.cipher.get_or_init(|| Box::new(TenantKey::new(tenant, version, &self.material)))
    }
}

#[derive(Clone)]
pub struct KeyRing(pub(crate) Arc<Inner>);

pub(crate) struct Inner {
    pub net: Net,
    pub files: KeyFiles,
    /// Shared from a look at the roster until the files that it allowed are written. So whoever
    /// has had it alone knows that no file of a dead key, or under an old root key, is on its way.
    pub roots: tokio::sync::RwLock<Arc<RootKeys>>,
    /// Held by a rotation of the root key, or a check of every file.
    pub upkeep: Arc<tokio::sync::Mutex<()>>,
    pub state: RwLock<State>,
    /// The roster or the files have changed.
    pub changed: Notify,
    pub report: watch::Sender<KeyReport>,
    pub trouble: watch::Sender<Option<String>>,
    pub root_at_upgrade: Option<RootAtUpgrade>,
    pub kms_use: KmsUse,
    may_vote: AtomicBool,
    stopped: CancellationToken,
}

#[derive(Default)]
pub(crate) struct State {
    pub roster: Arc<Roster>,
    pub keys: BTreeMap<KeyName, Arc<HeldKey>>,
    /// For each of `keys` that is known to have a sound and synced file, that file's root key.
    pub filed: BTreeMap<KeyName, RootId>,
    /// Until then, a key that is not in `filed` may well have a sound file.
    pub has_synced_files: bool,
    /// Until then too, the files that a slow start has only listed. One is read when it is needed.
    pub unread: BTreeMap<KeyName, RootId>,
    /// Why a start would not find the root key. Meanwhile no key counts as filed.
    pub root_trouble: Option<String>,
    /// Why the last check of the files could not write one for a key in `keys`.
    pub file_trouble: Option<String>,
    /// Live keys that most voters have said they lack too, each with the voters that have not.
    sought: BTreeMap<KeyName, BTreeSet<NodeId>>,
    /// The voters that have never started under this control, and so were given no key by it, and
    /// those that are abandoned.
    /// Not in the roster, since a saved one may be newer than any view until there is a leader.
    pub excused: BTreeSet<NodeId>,
    /// The nodes that may fetch keys, while a restored control doubts the others.
    pub admitted: Option<BTreeSet<NodeId>>,
    /// The voters that an order has abandoned which control has yet to commit.
    pub abandoned: BTreeSet<NodeId>,
}

impl State {
    pub fn forget_dead_keys(&mut self) {
        self.keys.retain(|name, _| !self.roster.is_dead(name));
    }

    /// Whether a vote need not wait to hear which keys this voter has.
    pub fn is_excused(&self, voter: &NodeId) -> bool {
        self.excused.contains(voter) || self.abandoned.contains(voter)
    }

    fn is_lost(&self, name: &KeyName) -> bool {
        let may_have = |id| self.roster.voters.contains(id) && !self.is_excused(id);
        self.sought.get(name).is_some_and(|unheard| !unheard.iter().any(may_have))
    }

    fn missing(&self) -> impl Iterator<Item = KeyName> + '_ {
        self.roster
            .live_keys()
            .filter(|name| !self.keys.contains_key(name) && !self.unread.contains_key(name))
    }

    pub fn hold_if_unread(&mut self, name: KeyName, material: KeyMaterial) {
        if self.unread.contains_key(&name) && !self.roster.is_dead(&name) {
            self.hold(name, material);
        }
    }

    fn hold(&mut self, name: KeyName, material: KeyMaterial) {
        let held = || Arc::new(HeldKey { name, material, cipher: OnceLock::new() });
        self.keys.entry(name).or_insert_with(held);
        self.sought.remove(&name);
    }
}

impl KeyRing {
    /// The ring keeps its files in the data directory's folder `keys`.
    pub async fn open(net: Net, volumes: Volumes, root_key: RootKeyFile) -> io::Result<Self> {
        let files = KeyFiles::of_node(volumes.clone()).await?;
        let root_key = root_key.used_by(net.me());
        // Opening the key syncs its folder, and so the marker.
        root_key.leave_marker().await;
        let kms_use = root_key.kms_use();
        let roots = root_key.open().await?;
        let (roster, root_at_upgrade) = adopt_volume(&volumes, &files, &roots).await?;
        root_key.erase_leftover().await;
        let (roots, roster) = (Arc::new(roots.match_kms().await?), Arc::new(roster));
        let mut state = State { roster: roster.clone(), ..State::default() };
        if let Ok(found) =
            timeout(READ_AT_START, files.read_all(roots.clone(), Reading::Cached)).await
        {
            for (file, contents) in found? {
                if let Contents::Key(material) = contents {
                    state.hold(file.key, material);
                }
            }
        } else {
            let known: Vec<_> = roots.all().iter().map(RootId::of).collect();
            let listed = files.list().await?.into_iter().filter(|file| known.contains(&file.root));
            state.unread = listed.map(|file| (file.key, file.root)).collect();
        }
        let ring = Self(Arc::new(Inner {
            net,
            files,
            roots: roots.into(),
            upkeep: Default::default(),
            root_at_upgrade,
            kms_use,
            may_vote: AtomicBool::new(false),
            state: RwLock::new(state),
            changed: Notify::new(),
            report: watch::Sender::default(),
            trouble: watch::Sender::default(),
            stopped: CancellationToken::new(),
        }));
        ring.change(|_| {});
        let alone = ring.0.upkeep.clone().lock_owned().await;
        ring.serve_peers();
        ring.spawn(ring.clone().keep_tending(roster));
        ring.spawn(ring.clone().keep_files_sound(alone));
        Ok(ring)
    }

    pub async fn has_root_key(&self, key: keyfall_types::Fingerprint) -> bool {
        self.0.roots.read().await.has(key)
    }

    /// Keeps the files in step with `views`. Of several sources, the newest revision counts.
    pub fn follow(&self, mut views: watch::Receiver<Arc<ClusterView>>) {
        let ring = self.clone();
        let mut seen = views.borrow_and_update().clone();
        ring.note_starts(&seen);
        ring.adopt(Roster::of(&seen));
        self.spawn(async move {
            while views.changed().await.is_ok() {
                let view = views.borrow_and_update().clone();
                let same = view.tenants.ptr_eq(&seen.tenants)
                    && view.credential_key == seen.credential_key
                    && view.cluster_keys == seen.cluster_keys
                    && view.restoration == seen.restoration
                    && view.key_holders() == seen.key_holders();
                if !same {
                    ring.adopt(Roster::of(&view));
                }
                // Last, since a view that ends a restore's wait may also evict a node.
                ring.note_starts(&view);
                seen = view;
            }
        });
    }

    fn note_starts(&self, view: &ClusterView) {
        let is_excused = |id: &NodeId| view.nodes[id].start == Start(0) || view.is_abandoned(*id);
        let excused = view.key_voters().filter(is_excused).collect();
        let admitted = view.restoration.restorer.as_ref().map(|_| {
            let running = view.key_nodes().filter(|(_, node)| node.up).map(|(id, _)| id);
            view.key_voters().filter(|id| view.nodes[id].start > Start(0)).chain(running).collect()
        });
        let unconfirmed = BTreeSet::from_iter(view.unconfirmed_key_nodes());
        let confirmed = view.nodes.keys().copied().filter(|id| !unconfirmed.contains(id));
        let admitted = admitted.or_else(|| (!unconfirmed.is_empty()).then(|| confirmed.collect()));
        let is_news = |state: &State| state.excused != excused || state.admitted != admitted;
        if is_news(&self.0.state.read()) {
            self.change(|state| (state.excused, state.admitted) = (excused, admitted));
            self.0.changed.notify_one();
        }
    }

    pub(crate) fn note_abandoned(&self, voters: Vec<NodeId>) {
        self.change(|state| state.abandoned = voters.into_iter().collect());
        self.0.changed.notify_one();
    }

    /// False while this node lacks a live key that another voter may have (rule 5).
    pub fn may_vote(&self) -> bool {
        self.0.may_vote.load(Ordering::Acquire)
    }

    /// Why the root key is lost, or else why the last try to erase or store a key failed.
    pub fn trouble(&self) -> Option<String> {
        let state = self.0.state.read();
        let trouble = state.root_trouble.clone().or_else(|| self.0.trouble.borrow().clone());
        trouble.or_else(|| state.file_trouble.clone())
    }

    /// How many keys this node has in memory.
    pub fn keys_held(&self) -> usize {
        self.0.state.read().keys.len()
    }

    pub fn stop(&self) {
        self.0.stopped.cancel();
    }

    pub(crate) fn net(&self) -> &Net {
        &self.0.net
    }

    pub(crate) fn roster(&self) -> Arc<Roster> {
        self.0.state.read().roster.clone()
    }

    pub(crate) fn get(&self, name: &KeyName) -> Option<Arc<HeldKey>> {
        self.0.state.read().keys.get(name).cloned()
    }

    /// As [`Self::get`], but also a key whose file the start has not read yet.
    pub(crate) async fn load(&self, key: KeyName) -> Option<Arc<HeldKey>> {
        let root = {
            let state = self.0.state.read();
            match state.keys.get(&key) {
                Some(held) => return Some(held.clone()),
                None => *state.unread.get(&key)?,
            }
        };
        let roots = self.0.roots.read().await.clone();
        if let Ok(Contents::Key(material)) = self.0.files.read(FileName { key, root }, roots).await
        {
            self.0.state.write().hold_if_unread(key, material);
        }
        self.get(&key)
    }

    pub(crate) fn missing(&self) -> Vec<KeyName> {
        self.0.state.read().missing().collect()
    }

    pub(crate) fn is_lost(&self, name: &KeyName) -> bool {
        self.0.state.read().is_lost(name)
    }

    /// Withholding votes would not bring these back, and would stop every other tenant too.
    /// They count as lost only while every `unheard` voter is excused, and are asked for all the same.
    pub(crate) fn give_up_on(&self, names: BTreeSet<KeyName>, unheard: &BTreeSet<NodeId>) {
        let news = Vec::from_iter(names.iter().filter(|name| !self.is_lost(name)));
        self.change(|state| {
            for name in &names {
                let left = state.sought.entry(*name).or_insert_with(|| unheard.clone());
                left.retain(|id| unheard.contains(id));
            }
        });
        for KeyName { tenant, version, fingerprint } in news.iter().filter(|n| self.is_lost(n)) {
            tracing::error!(
                %tenant, %version, %fingerprint,
                "no key node has this key; restore it from a backup"
            );
        }
    }

    pub(crate) fn spawn(&self, task: impl Future<Output = ()> + Send + 'static) {
        tokio::spawn(self.0.stopped.clone().run_until_cancelled_owned(task));
    }

    pub(crate) fn adopt(&self, mut roster: Roster) {
        self.change(|state| {
            roster.inherit_committed(&state.roster);
            if roster.revision >= state.roster.revision && roster != *state.roster {
                state.roster = Arc::new(roster);
                // The task that erases their files may hang in the disk.
                state.forget_dead_keys();
                self.0.changed.notify_one();
            }
        });
    }

    /// Syncs these keys to files, except those that are dead or have one.
    pub(crate) async fn store(&self, mut keys: Vec<(KeyName, KeyMaterial)>) -> io::Result<()> {
        if keys.iter().any(|(name, material)| fingerprint(material) != name.fingerprint) {
            return Err(io::Error::other("a key does not match its fingerprint"));
        }
        keys.retain(|(name, _)| !self.0.state.read().filed.contains_key(name));
        self.write(&self.0.files, &keys).await
    }

    /// The only way in which a key file is written. One that fails does not keep the others back.
    pub(crate) async fn write(
        &self,
        files: &KeyFiles,
        keys: &[(KeyName, KeyMaterial)],
    ) -> io::Result<()> {
        let mut failures = Failures::default();
        for keys in keys.chunks(FILES_PER_TURN) {
            let (roots, roster) = (self.0.roots.read().await, self.roster());
            let mut keys = keys.to_vec();
            keys.retain(|(name, _)| !roster.is_dead(name));
            let failed = files.write(&keys, roots.current()).await?;
            let closed = files.closed_among(&failed).await;
            let (root, mut state) = (RootId::of(roots.current()), self.0.state.write());
            for (key, material) in keys {
                if !failed.has(FileName { key, root }) {
                    state.hold(key, material);
                    if state.root_trouble.is_none() {
                        state.filed.insert(key, root);
                    }
                } else if closed.contains(&FileName { key, root }) {
                    // To withhold its vote would stop every other tenant. No proof counts this key.
                    state.hold(key, material);
                }
            }
            failures.0.extend(failed.0);
        }
        self.change(|_| {});
        failures.check()
    }

    pub(crate) fn change(&self, change: impl FnOnce(&mut State)) {
        let mut state = self.0.state.write();
        change(&mut state);
        let state = parking_lot::RwLockWriteGuard::downgrade(state);
        let may_vote = state.missing().all(|name| state.is_lost(&name));
        self.0.may_vote.store(may_vote, Ordering::Release);
    }
}
