//! Keeping one sound file, under the current root key, for each key. A rotation of the root key is
//! the same work. It runs in the background, and nothing else waits for it.

use std::collections::BTreeSet;
use std::io;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use keyfall_member::Member;
use keyfall_proto::keys::RootKeyRotated;
use keyfall_proto::view::ClusterView;
use keyfall_types::Backoff;
use tokio::sync::OwnedMutexGuard;
use tokio::time::{sleep, timeout};

use crate::files::{Contents, FileName, Reading, RootId, about};
use crate::ring::KeyRing;
use crate::root::RootKeys;
use crate::tending::STALL;

const CHECK_EVERY: Duration = Duration::from_mins(1);
/// Added for each key, so that checks stay a small part of what the disk does.
const REST_PER_KEY: Duration = Duration::from_millis(5);
const RETRY: Backoff = Backoff::between(Duration::from_millis(200), CHECK_EVERY);

impl KeyRing {
    /// At every step each key has a file under a key in the root key file, so a crash loses none.
    pub(crate) async fn rotate_root_key(&self) -> io::Result<RootKeyRotated> {
        let _alone = self.0.upkeep.lock().await;
        let file = self.0.roots.read().await.file().clone();
        // A slow KMS says nothing against the present root key, so it must not count as a stall.
        let key = file.draw_key().await?;
        let old_key_remains = self.on_root_file(|roots| roots.file().would_remain()).await?;
        let roots = Arc::new(self.on_root_file(|roots| roots.with_new_key(key)).await?);
        let fingerprint = roots.current().fingerprint().to_string();
        *self.0.roots.write().await = roots;
        self.mend_files().await?;
        Ok(RootKeyRotated {
            fingerprint,
            key_files: self.0.state.read().filed.len() as u64,
            old_key_remains,
        })
    }

    /// A node that has left needs the root key file no more, so it must not hold up a rotation.
    pub(crate) async fn drop_former_users(self, member: Member) {
        let (mut views, mut dropped) = (member.watch(), Vec::new());
        let former = |view: &ClusterView| {
            // An abandoned voter may have the only file of a key, which this root key alone opens.
            let has_left = |id: &_| view.is_former_key_node(*id) && !view.is_abandoned(*id);
            Vec::from_iter(view.nodes.keys().copied().filter(has_left))
        };
        let mut nodes = Default::default();
        while let Ok(view) =
            views.wait_for(|view| !view.nodes.ptr_eq(&nodes)).await.map(|it| it.clone())
        {
            nodes = view.nodes.clone();
            let gone = former(&view);
            if gone != dropped && !gone.contains(&member.me()) {
                dropped.clone_from(&gone);
                let file = self.0.roots.read().await.file().clone();
                // In a folder that cannot be written, the key cannot be replaced either.
                _ = file.clone().run(move || file.remove_markers_of(&gone)).await;
            }
        }
    }

    pub(crate) async fn keep_files_sound(self, alone: OwnedMutexGuard<()>) {
        let mut retry = RETRY;
        let mut is_tidy = self.sync_files().await.unwrap_or(false);
        self.change(|state| (state.has_synced_files, state.unread) = (true, Default::default()));
        self.0.changed.notify_one();
        drop(alone);
        loop {
            if is_tidy {
                retry = RETRY;
                let keys = self.0.state.read().keys.len() as u32;
                sleep(CHECK_EVERY + REST_PER_KEY * keys).await;
            } else {
                sleep(retry.next_pause()).await;
            }
            let _alone = self.0.upkeep.lock().await;
            let mended = self.mend_files().await;
            is_tidy = mended.inspect_err(|error| tracing::error!(%error, "key files")).is_ok();
        }
    }

    /// A start serves what it reads at once, and reports only after this, which takes a sync for
    /// each file. True if nothing is left to mend.
    async fn sync_files(&self) -> io::Result<bool> {
        let roots = self.0.roots.read().await.clone();
        let found = self.0.files.read_all(roots.clone(), Reading::Synced).await?;
        let (mut state, files) = (self.0.state.write(), found.len());
        for (file, contents) in found {
            let Contents::Key(material) = contents else { continue };
            state.hold_if_unread(file.key, material);
            if state.keys.contains_key(&file.key) {
                state.filed.entry(file.key).or_insert(file.root);
            }
        }
        Ok(roots.all().len() == 1 && state.filed.len() == files.max(state.keys.len()))
    }

    /// A file that does not open stays until its key has another, or is dead: the disk may recover,
    /// or the operator may only have configured the wrong root key.
    async fn mend_files(&self) -> io::Result<()> {
        let (files, roots) = (self.0.files.in_background(), self.0.roots.read().await.clone());
        self.note_root(self.on_root_file(RootKeys::check_saved).await)?;
        let (current, filed) = (RootId::of(roots.current()), self.0.state.read().filed.clone());
        let found = files.read_all(roots.clone(), Reading::FromDisk).await?;
        let is_key = |(file, contents): &(FileName, Contents)| {
            matches!(contents, Contents::Key(_)).then_some(*file)
        };
        let sound: BTreeSet<_> = found.iter().filter_map(is_key).collect();
        let mut unfiled = Vec::new();
        self.change(|state| {
            for (key, root) in filed {
                if !sound.contains(&FileName { key, root }) {
                    state.filed.remove(&key);
                }
            }
            // A file that opens but is not in `filed` may never have been synced.
            let held = state.keys.iter().filter(|(key, _)| state.filed.get(key) != Some(&current));
            unfiled.extend(held.map(|(key, held)| (*key, held.material.clone())));
            unfiled.extend(found.iter().filter_map(|(file, contents)| match contents {
                Contents::Key(material) if !state.keys.contains_key(&file.key) => {
                    Some((file.key, material.clone()))
                }
                _ => None,
            }));
        });
        let written = self.write(&files, &unfiled).await;
        let trouble = written.as_ref().err().map(ToString::to_string);
        if trouble != self.0.state.read().file_trouble {
            self.change(|state| state.file_trouble = trouble);
            self.0.trouble.send_modify(|_| {});
        }
        if !unfiled.is_empty() {
            self.0.changed.notify_one();
        }

        let has_file = |file: &FileName| self.0.state.read().filed.get(&file.key) == Some(&current);
        let (replaced, kept): (Vec<_>, Vec<_>) = (found.into_iter())
            .filter(|(file, _)| file.root != current || !has_file(file))
            .partition(|(file, _)| has_file(file));
        files.erase(replaced.into_iter().map(|(file, _)| file).collect()).await?.check()?;
        written?;
        self.check_needless(kept)?;
        if roots.all().len() > 1 {
            let fewer = self.on_root_file(RootKeys::without_old_keys).await?;
            *self.0.roots.write().await = Arc::new(fewer);
        }
        Ok(())
    }

    /// Its volume may hang, so this holds no lock that a new key or an erasure needs. Needs `upkeep`.
    async fn on_root_file<T: Send + 'static>(
        &self,
        job: impl FnOnce(&RootKeys) -> io::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        let roots = self.0.roots.read().await.clone();
        let file = roots.file().clone();
        let mut job = pin!(file.run(move || job(&roots)));
        if let Ok(done) = timeout(STALL, &mut job).await {
            return done;
        }
        let path = file.path();
        let why = format!("the root key file {} has not answered for {STALL:?}", path.display());
        _ = self.note_root(Err(io::Error::other(why)));
        job.await
    }

    /// A file is of use only with its root key, so the node vouches for none while that is gone.
    fn note_root(&self, saved: io::Result<()>) -> io::Result<()> {
        let advice = "put it back, or run `keyfall root-key rotate` while the node still runs";
        let trouble = saved.as_ref().err().map(|error| format!("{error}; {advice}"));
        if trouble != self.0.state.read().root_trouble {
            self.change(|state| {
                state.filed.clear();
                state.root_trouble = trouble;
            });
            self.0.trouble.send_modify(|_| {});
            self.0.changed.notify_one();
        }
        saved
    }

    /// Fails if one of these files, which did not open, may be all that this node has of a key.
    fn check_needless(&self, unopened: Vec<(FileName, Contents)>) -> io::Result<()> {
        let roster = self.roster();
        for (file, contents) in unopened.into_iter().filter(|(file, _)| !roster.is_dead(&file.key))
        {
            match contents {
                Contents::Unknown(error) => return Err(about(file, &error)),
                _ if roster.is_live(&file.key) => {
                    let why = "it is damaged, or under another root key, and no key node has yet \
                               supplied its key";
                    return Err(about(file, &io::Error::other(why)));
                }
                _ => {}
            }
        }
        Ok(())
    }
}
