//! Copying key files between a key node and a backup. A backup is laid out like a data directory,
//! with a backup key in the place of the root key.
//!
//! A backup may be older or newer than control, so a key that is not live need not be dead. It is erased
//! only if control says that it has destroyed it.

use std::collections::BTreeMap;
use std::io;
use std::path::Path;
use std::sync::Arc;

use keyfall_disk::RealDisk;
use keyfall_proto::keys::KeyMaterial;

use crate::files::{Contents, FOLDER, KeyFiles, Reading, RootId};
use crate::root::{RootKeyFile, RootKeys};
use crate::roster::KeyName;

type Keys = BTreeMap<KeyName, KeyMaterial>;

/// A directory that holds `keys`, and the file with the key that seals them.
#[derive(Clone, Copy)]
pub struct KeyPlace<'a> {
    pub dir: &'a Path,
    pub sealing_key: &'a Path,
}

/// The keys of a place, and whether a file's name says that none of `roots` sealed it.
async fn read(files: &KeyFiles, roots: Arc<RootKeys>, how: Reading) -> io::Result<(Keys, bool)> {
    let ours: Vec<_> = roots.all().iter().map(RootId::of).collect();
    let found = files.read_all(roots, how).await?;
    let has_others = found.iter().any(|(file, _)| !ours.contains(&file.root));
    let keys = found.into_iter().filter_map(|(file, contents)| match contents {
        Contents::Key(material) => Some((file.key, material)),
        Contents::Damaged | Contents::Unknown(_) => None,
    });
    Ok((keys.collect(), has_others))
}

impl KeyPlace<'_> {
    /// Changes nothing, so its node may be running.
    async fn read(self) -> io::Result<Keys> {
        let files = KeyFiles::open(Arc::new(RealDisk::read_only(self.dir)?)).await?;
        let read = read(&files, Arc::new(RootKeys::load(self.sealing_key)?), Reading::Cached).await;
        let dir = self.dir.join(FOLDER);
        let explain = |e: io::Error| io::Error::new(e.kind(), format!("{}: {e}", dir.display()));
        self.check_opened(read.map_err(explain)?)
    }

    fn check_opened(self, (keys, has_others): (Keys, bool)) -> io::Result<Keys> {
        if keys.is_empty() && has_others { Err(self.wrong_key()) } else { Ok(keys) }
    }

    fn wrong_key(self) -> io::Error {
        let (key, dir) = (self.sealing_key.display(), self.dir.display());
        io::Error::other(format!(
            "{key} opens no key in {dir}; give the key that sealed them, and check that its \
             medium is mounted"
        ))
    }
}

/// Only adds files, and returns the live keys that neither the node nor the backup has.
///
/// Makes the backup key only for a folder that has no keys yet. One is refused if the node lacks a key
/// of it that control `may_have_forgotten`, since it may be all that is left of that key.
pub async fn back_up_keys(
    node: KeyPlace<'_>,
    backup: KeyPlace<'_>,
    live: &[KeyName],
    may_have_forgotten: impl Fn(&KeyName) -> bool,
) -> io::Result<Vec<KeyName>> {
    let mut theirs = node.read().await?;
    let sealing_key = RootKeyFile::at(backup.sealing_key)?;
    if sealing_key.path() == RootKeyFile::at(node.sealing_key)?.path() {
        let why =
            "that is the node's root key, which a rotation replaces; keep the backup key apart";
        return Err(io::Error::new(io::ErrorKind::InvalidInput, why));
    }
    let files = KeyFiles::open(Arc::new(RealDisk::new(backup.dir)?)).await?;
    if files.list().await?.is_empty() {
        sealing_key.create()?;
    }
    let roots = match sealing_key.load() {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Err(backup.wrong_key()),
        loaded => Arc::new(loaded?),
    };
    let ours = backup.check_opened(read(&files, roots.clone(), Reading::Synced).await?)?;
    let is_only_here = |name: &&KeyName| !theirs.contains_key(name) && may_have_forgotten(name);
    if let Some(KeyName { fingerprint, .. }) = ours.keys().find(is_only_here) {
        return Err(io::Error::other(format!(
            "{} has the key {fingerprint}, which this node lacks, so control is older than that backup. It \
             is unchanged; restore from it, or give another folder",
            backup.dir.display()
        )));
    }
    let (mut new, mut lacking) = (Vec::new(), Vec::new());
    for name in live.iter().filter(|name| !ours.contains_key(name)) {
        match theirs.remove_entry(name) {
            Some(key) => new.push(key),
            None => lacking.push(*name),
        }
    }
    files.write(&new, roots.current()).await?.check()?;
    Ok(lacking)
}

/// Returns how many files of destroyed keys the backup had.
pub async fn erase_from_backup(
    dir: &Path,
    is_destroyed: impl Fn(&KeyName) -> bool,
) -> io::Result<usize> {
    let files = KeyFiles::open(Arc::new(RealDisk::new(dir)?)).await?;
    let mut dead = files.list().await?;
    dead.retain(|file| is_destroyed(&file.key));
    let erased = dead.len();
    files.erase(dead).await?.check()?;
    Ok(erased)
}

#[derive(Debug)]
pub struct Restored {
    pub keys: usize,
    /// Live keys that neither the node nor the backup has.
    pub lacking: Vec<KeyName>,
    /// Keys that the node or the backup knows as destroyed. They were left out.
    pub destroyed: usize,
}

/// Only adds files. The node must be stopped. Without `live`, its roster says which keys there are.
/// Only the `committed` ones may later take the place of an unverified key.
pub async fn restore_keys(
    backup: KeyPlace<'_>,
    node: KeyPlace<'_>,
    live: Option<Vec<KeyName>>,
    committed: Vec<KeyName>,
    is_destroyed: impl Fn(&KeyName) -> bool,
) -> io::Result<Restored> {
    let theirs = backup.read().await?;
    let root_key = RootKeyFile::at(node.sealing_key)?;
    root_key.create()?;
    let roots = Arc::new(root_key.load()?);
    let files = KeyFiles::open(Arc::new(RealDisk::new(node.dir)?)).await?;
    let (roster, (ours, _)) =
        (files.load_roster().await?, read(&files, roots.clone(), Reading::Synced).await?);
    let known: Vec<_> = roster.live_keys().collect();
    if live.is_none() && !known.is_empty() && !known.iter().any(|name| theirs.contains_key(name)) {
        return Err(io::Error::other(
            "that backup has no key of this node's cluster; check the path",
        ));
    }
    let live = live.unwrap_or(known);
    let is_there =
        |name| theirs.contains_key(name) || ours.contains_key(name) || roster.is_dead(name);
    let lacking = live.iter().filter(|name| !is_there(name)).copied().collect();
    let (dead, mut new): (Vec<_>, Vec<_>) =
        (theirs.into_iter()).partition(|(name, _)| roster.is_dead(name) || is_destroyed(name));
    let keys = new.len();
    new.retain(|(name, _)| !ours.contains_key(name));
    files.write(&new, roots.current()).await?.check()?;
    let mut noted = roster.clone();
    noted.note_committed(committed);
    if noted != roster {
        files.save_roster(Arc::new(noted)).await?;
    }
    Ok(Restored { keys, lacking, destroyed: dead.len() })
}
