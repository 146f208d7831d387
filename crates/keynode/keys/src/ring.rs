//! The keys that this node holds, and keeping them in step with the roster.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use keyfall_crypto::{TenantKey, fingerprint};
use keyfall_disk::Disk;
use keyfall_net::Net;
use keyfall_proto::control::KeyReport;
use keyfall_proto::keys::{KeyMaterial, RootKeyRotated};
use keyfall_proto::view::ClusterView;
use parking_lot::RwLock;
use tokio::sync::{Notify, watch};
use tokio::time::{Instant, sleep, timeout};
use tokio_util::sync::CancellationToken;

use crate::files::{FOLDER, KeyFiles, file_name};
use crate::root::{RootKeyFile, RootKeys};
use crate::roster::{KeyName, Roster};

const RETRY_AFTER: Duration = Duration::from_millis(200);
/// How often every file is read again, so that a damaged one is rewritten from memory.
const CHECK_EVERY: Duration = Duration::from_mins(1);
/// Those reads keep the files in the page cache, which would hide damage until it is too late.
const REFRESH_CACHE_EVERY: Duration = Duration::from_hours(1);

pub(crate) struct HeldKey {
    pub material: KeyMaterial,
    pub key: TenantKey,
}

#[derive(Clone)]
pub struct KeyRing(Arc<Inner>);

struct Inner {
    net: Net,
    files: KeyFiles,
    /// Adding files shares this lock; erasing them and changing the root key take it alone.
    roots: tokio::sync::RwLock<Arc<RootKeys>>,
    state: RwLock<State>,
    may_vote: AtomicBool,
    roster_changed: Notify,
    report: watch::Sender<KeyReport>,
    stopped: CancellationToken,
}

#[derive(Default)]
struct State {
    roster: Arc<Roster>,
    /// Each was synced to its file before it came here.
    keys: BTreeMap<KeyName, Arc<HeldKey>>,
    /// Live keys that every other voter has said it lacks too.
    lost: BTreeSet<KeyName>,
}

impl State {
    fn missing(&self) -> impl Iterator<Item = KeyName> + '_ {
        self.roster.live_keys().filter(|name| !self.keys.contains_key(name))
    }

    fn insert(&mut self, name: KeyName, material: KeyMaterial) {
        let key = TenantKey::new(name.tenant, name.version, &material);
        self.keys.insert(name, Arc::new(HeldKey { material, key }));
        self.lost.remove(&name);
    }
}

impl KeyRing {
    /// `data` is the node's data directory. The ring keeps its files in the folder `keys` there.
    pub async fn open(net: Net, data: Arc<dyn Disk>, root_key: RootKeyFile) -> io::Result<Self> {
        let open = move |data: &dyn Disk| {
            let roots = root_key.load()?;
            root_key.sync()?;
            io::Result::Ok((KeyFiles(data.folder(FOLDER)?), Arc::new(roots)))
        };
        let (files, roots) = KeyFiles(data).run(open).await?;
        let roster = Arc::new(files.load_roster().await?);
        files.refresh_cache().await?;
        let found = files.read_all(roots.clone()).await?;
        files.sync(found.iter().map(|(file, ..)| file.clone()).collect()).await?;
        // The last run may have unlinked a key without syncing that.
        files.sync_dir().await?;
        let ring = Self(Arc::new(Inner {
            net,
            files,
            roots: roots.into(),
            state: RwLock::new(State { roster, ..State::default() }),
            may_vote: AtomicBool::new(false),
            roster_changed: Notify::new(),
            report: watch::Sender::default(),
            stopped: CancellationToken::new(),
        }));
        ring.change(|state| found.into_iter().for_each(|(_, name, key)| state.insert(name, key)));
        ring.serve_peers();
        ring.spawn(ring.clone().keep_tending());
        ring.spawn(ring.clone().keep_refreshing_cache());
        Ok(ring)
    }

    /// Keeps the files in step with `views`. Of several sources, the newest revision counts.
    pub fn follow(&self, mut views: watch::Receiver<Arc<ClusterView>>) {
        let ring = self.clone();
        let mut seen = views.borrow_and_update().clone();
        ring.adopt(Roster::of(&seen));
        self.spawn(async move {
            while views.changed().await.is_ok() {
                let view = views.borrow_and_update().clone();
                let same = view.tenants.ptr_eq(&seen.tenants)
                    && view.credential_key == seen.credential_key
                    && view.key_nodes().map(|(id, _)| id).eq(seen.key_nodes().map(|(id, _)| id))
                    && view.key_voters().eq(seen.key_voters());
                if !same {
                    ring.adopt(Roster::of(&view));
                }
                seen = view;
            }
        });
    }

    /// False while this node lacks a live key that another voter may have (rule 5).
    pub fn may_vote(&self) -> bool {
        self.0.may_vote.load(Ordering::Acquire)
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

    pub(crate) fn missing(&self) -> Vec<KeyName> {
        self.0.state.read().missing().collect()
    }

    pub(crate) fn is_lost(&self, name: &KeyName) -> bool {
        self.0.state.read().lost.contains(name)
    }

    /// Withholding votes would not bring these back, and would stop every other tenant too.
    pub(crate) fn give_up_on(&self, names: BTreeSet<KeyName>) {
        for KeyName { tenant, version, .. } in names.iter().filter(|name| !self.is_lost(name)) {
            tracing::error!(%tenant, %version, "no key node has this key; restore it from a backup");
        }
        self.change(|state| state.lost = names);
    }

    pub(crate) fn reports(&self) -> watch::Receiver<KeyReport> {
        self.0.report.subscribe()
    }

    pub(crate) fn spawn(&self, task: impl Future<Output = ()> + Send + 'static) {
        tokio::spawn(self.0.stopped.clone().run_until_cancelled_owned(task));
    }

    pub(crate) fn adopt(&self, roster: Roster) {
        self.change(|state| {
            if roster.revision >= state.roster.revision && roster != *state.roster {
                state.roster = Arc::new(roster);
                self.0.roster_changed.notify_one();
            }
        });
    }

    /// Syncs these keys to files, except those that are dead or do not match their fingerprint.
    /// Returns how many were new.
    pub(crate) async fn store(&self, mut keys: Vec<(KeyName, KeyMaterial)>) -> io::Result<usize> {
        let roots = self.0.roots.read().await;
        let roster = self.roster();
        if keys.iter().any(|(name, material)| fingerprint(material) != name.fingerprint) {
            return Err(io::Error::other("a key does not match its fingerprint"));
        }
        keys.retain(|(name, _)| !roster.is_dead(name) && self.get(name).is_none());
        self.0.files.write(&keys, roots.current()).await?;
        let count = keys.len();
        self.change(|state| keys.into_iter().for_each(|(name, key)| state.insert(name, key)));
        Ok(count)
    }

    /// At every step each key has a file under a key in the root key file, so a crash loses none.
    pub(crate) async fn rotate_root_key(&self) -> io::Result<RootKeyRotated> {
        let mut roots = self.0.roots.write().await;
        let old = roots.clone();
        *roots = Arc::new(self.0.files.run(move |_| old.with_new_key()).await?);
        self.tidy(&mut roots, &self.roster(), false).await?;
        let key_files = self.0.state.read().keys.len() as u64;
        Ok(RootKeyRotated { fingerprint: roots.current().fingerprint().to_string(), key_files })
    }

    fn change(&self, change: impl FnOnce(&mut State)) {
        let mut state = self.0.state.write();
        change(&mut state);
        let state = parking_lot::RwLockWriteGuard::downgrade(state);
        let may_vote = state.missing().all(|name| state.lost.contains(&name));
        self.0.may_vote.store(may_vote, Ordering::Release);
    }

    /// Apart from the tending, which new keys and erasures wait for.
    async fn keep_refreshing_cache(self) {
        loop {
            sleep(REFRESH_CACHE_EVERY).await;
            if let Err(error) = self.0.files.refresh_cache().await {
                tracing::error!(%error, "cannot list the key files");
            }
        }
    }

    async fn keep_tending(self) {
        let mut checked = Instant::now();
        loop {
            let check_files = checked.elapsed() >= CHECK_EVERY;
            if check_files {
                checked = Instant::now();
            }
            let settled = self.tend(check_files).await.unwrap_or_else(|error| {
                tracing::error!(%error, "cannot bring the key files up to date");
                false
            });
            let pause = if settled { CHECK_EVERY } else { RETRY_AFTER };
            let _ = timeout(pause, self.0.roster_changed.notified()).await;
        }
    }

    /// Erases what is dead, fetches what is missing, and reports. True if nothing is left to do.
    async fn tend(&self, check_files: bool) -> io::Result<bool> {
        let roster = self.roster();
        self.tidy(&mut *self.0.roots.write().await, &roster, check_files).await?;
        let mut report = KeyReport { erased: roster.revision, ..*self.0.report.borrow() };
        let is_complete = || roster.live_keys().all(|name| self.get(&name).is_some());
        if !is_complete() {
            self.0.report.send_if_modified(|old| std::mem::replace(old, report) != report);
            self.fetch_missing().await?;
        }
        let complete = is_complete();
        if complete {
            report.held = roster.revision;
        }
        self.0.report.send_if_modified(|old| std::mem::replace(old, report) != report);
        Ok(complete)
    }

    /// Leaves one sound file, under the current root key, for each key in memory, and none for a
    /// dead key. A file that does not open stays until it is replaced or dead: the operator may
    /// only have configured the wrong root key.
    async fn tidy(
        &self,
        roots: &mut Arc<RootKeys>,
        roster: &Arc<Roster>,
        check_files: bool,
    ) -> io::Result<()> {
        let files = &self.0.files;
        self.change(|state| state.keys.retain(|name, _| !roster.is_dead(name)));
        let listed = files.list().await?;
        let (dead, others): (Vec<_>, Vec<_>) =
            listed.into_iter().partition(|(_, name)| roster.is_dead(name));
        if !dead.is_empty() {
            // A full disk must not keep a destroyed key alive, so erase even if this fails.
            let saved = files.save_roster(roster.clone()).await;
            files.erase(dead.into_iter().map(|(file, _)| file).collect()).await?;
            saved?;
        }

        let sound: BTreeSet<String> = if check_files || roots.all().len() > 1 {
            files.read_all(roots.clone()).await?.into_iter().map(|(file, ..)| file).collect()
        } else {
            others.iter().map(|(file, _)| file.clone()).collect()
        };
        let held = self.0.state.read().keys.clone();
        let unfiled =
            held.iter().filter(|(name, _)| !sound.contains(&file_name(name, roots.current())));
        let unfiled: Vec<_> = unfiled.map(|(name, key)| (*name, key.material.clone())).collect();
        files.write(&unfiled, roots.current()).await?;

        let replaced = others.into_iter().filter(|(file, name)| {
            held.contains_key(name) && *file != file_name(name, roots.current())
        });
        files.erase(replaced.map(|(file, _)| file).collect()).await?;
        if roots.all().len() > 1 {
            let old = roots.clone();
            *roots = Arc::new(files.run(move |_| old.without_old_keys()).await?);
        }
        Ok(())
    }
}
