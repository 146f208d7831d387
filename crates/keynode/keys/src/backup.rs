//! Copying key files between a key node and a backup. A backup is laid out like a data directory,
//! with a backup key in the place of the root key.
//!
//! A backup may be older or newer than control, so a key that is not live need not be dead. It is erased
//! only if control says that it has destroyed it.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::path::Path;
use std::sync::Arc;

use keyfall_crypto::PublicKey;
use keyfall_disk::RealDisk;
use keyfall_proto::keys::KeyMaterial;
use keyfall_types::Fingerprint;

use crate::files::{Contents, FOLDER, KeyFiles, Reading, RootId, SealedFile};
use crate::kms::Kms;
use crate::ring::KeyRing;
use crate::root::{RootKeyFile, RootKeys};
use crate::roster::KeyName;

type Keys = BTreeMap<KeyName, KeyMaterial>;

/// A directory that holds `keys`, and the file with the key that seals them.
#[derive(Clone, Copy)]
pub struct KeyPlace<'a> {
    pub dir: &'a Path,
    pub sealing_key: &'a Path,
    pub kms: Option<&'a Kms>,
}

/// Where a backup finds a node's keys.
#[derive(Clone, Copy)]
pub enum KeySource<'a> {
    Files(KeyPlace<'a>),
    /// Needs no KMS. A key is taken only to be sealed, so a folder that hangs keeps none in memory.
    Ring(&'a KeyRing),
}

/// What seals a backup's keys. Either way, only the key in the file opens them.
#[derive(Clone, Copy)]
pub enum BackupKey<'a> {
    File(&'a Path),
    /// With the keys that the backup had a moment ago, whose files need only be there.
    Public(PublicKey, &'a BTreeSet<KeyName>),
}

type Seal = Box<dyn Fn(KeyName, &KeyMaterial) -> SealedFile + Send + Sync>;

/// What has sealed each of the folder's key files.
async fn seals_in(dir: &Path) -> io::Result<Vec<RootId>> {
    if !dir.join(FOLDER).try_exists()? {
        return Ok(Vec::new());
    }
    let files = KeyFiles::open(Arc::new(RealDisk::read_only(dir)?)).await?.list().await?;
    Ok(files.into_iter().map(|file| file.root).collect())
}

/// Makes the key for a backup that has no keys yet, unless the file exists.
pub async fn create_backup_key(backup: KeyPlace<'_>, last_incident: u64) -> io::Result<()> {
    if seals_in(backup.dir).await?.is_empty() {
        RootKeyFile::of_backup(backup.sealing_key)?.create_backup_key(last_incident)?;
    }
    Ok(())
}

impl BackupKey<'_> {
    /// Refuses a key that the backup in `dir` is not under.
    pub async fn fingerprint_for(self, dir: &Path) -> io::Result<Fingerprint> {
        let seals = seals_in(dir).await?;
        let is_under = |key: Fingerprint| seals.is_empty() || seals.contains(&key.into());
        match self {
            Self::File(sealing_key) => {
                let backup = KeyPlace { dir, sealing_key, kms: None };
                let roots = match RootKeyFile::of_backup(sealing_key)?.load() {
                    Err(e) if e.kind() == io::ErrorKind::NotFound => return Err(backup.wrong_key()),
                    loaded => loaded?,
                };
                roots.as_backup_key()?;
                match roots.all().iter().any(|it| is_under(it.fingerprint())) {
                    true => Ok(roots.current().fingerprint()),
                    false => Err(backup.wrong_key()),
                }
            }
            Self::Public(public, _) if is_under(public.fingerprint) => Ok(public.fingerprint),
            Self::Public(..) => Err(io::Error::other(format!(
                "{} is under another backup key; give that one's public key, or another folder",
                dir.display()
            ))),
        }
    }

    /// Returns the keys that the backup has, and the means to add more.
    async fn open(
        self,
        files: &KeyFiles,
        dir: &Path,
        of_node: Option<&RootKeys>,
    ) -> io::Result<(BTreeSet<KeyName>, Seal)> {
        self.fingerprint_for(dir).await?;
        match self {
            Self::File(sealing_key) => {
                let backup = KeyPlace { dir, sealing_key, kms: None };
                let roots = Arc::new(RootKeyFile::of_backup(sealing_key)?.load()?);
                if of_node.is_some_and(|it| it.has(roots.current().fingerprint())) {
                    let why = "that is the node's root key, which a rotation replaces; keep the \
                               backup key apart";
                    return Err(io::Error::new(io::ErrorKind::InvalidInput, why));
                }
                let keys =
                    backup.check_opened(read(files, roots.clone(), Reading::Synced).await?)?;
                let seal = move |name, key: &_| SealedFile::under(roots.current(), name, key);
                Ok((keys.into_keys().collect(), Box::new(seal)))
            }
            Self::Public(public, checked) => {
                let root = public.fingerprint.into();
                let seal = move |name, key: &_| SealedFile::under_public(&public, name, key);
                let ours = files.list().await?.into_iter().filter(|file| file.root == root);
                let (checked, rest): (Vec<_>, _) = ours.partition(|it| checked.contains(&it.key));
                let mut keys = files.sound_keys(rest).await?;
                keys.extend(checked.iter().map(|file| file.key));
                Ok((keys, Box::new(seal)))
            }
        }
    }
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
    fn key_file(self) -> io::Result<RootKeyFile> {
        Ok(RootKeyFile::at(self.sealing_key)?.with_kms(self.kms.cloned()))
    }

    /// Changes nothing, so its node may be running.
    async fn read(self, key_file: RootKeyFile) -> io::Result<(Keys, Arc<RootKeys>)> {
        let files = KeyFiles::open(Arc::new(RealDisk::read_only(self.dir)?)).await?;
        let roots = Arc::new(key_file.open().await?);
        let read = read(&files, roots.clone(), Reading::Cached).await;
        let dir = self.dir.join(FOLDER);
        let explain = |e: io::Error| io::Error::new(e.kind(), format!("{}: {e}", dir.display()));
        Ok((self.check_opened(read.map_err(explain)?)?, roots))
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
/// A folder is refused if the node lacks a key
/// of it that control `may_have_forgotten`, since it may be all that is left of that key.
pub async fn back_up_keys(
    node: KeySource<'_>,
    dir: &Path,
    backup_key: BackupKey<'_>,
    live: &[KeyName],
    may_have_forgotten: impl Fn(&KeyName) -> bool,
) -> io::Result<Vec<KeyName>> {
    let (read, roots) = match node {
        KeySource::Files(place) => {
            place.read(place.key_file()?).await.map(|(keys, roots)| (keys, Some(roots)))?
        }
        KeySource::Ring(_) => (Keys::new(), None),
    };
    let files = KeyFiles::open(Arc::new(RealDisk::new(dir)?)).await?;
    let (ours, seal) = backup_key.open(&files, dir, roots.as_deref()).await?;
    let sealed = async |name| match node {
        KeySource::Files(_) => Some(seal(name, read.get(&name)?)),
        KeySource::Ring(ring) => Some(seal(name, &ring.load(name).await?.material)),
    };
    for name in ours.iter().filter(|name| may_have_forgotten(name)) {
        if sealed(*name).await.is_none() {
            return Err(io::Error::other(format!(
                "{} has the key {}, which this node lacks, so control is older than that backup. It \
                 is unchanged; restore its keys, or give another folder",
                dir.display(),
                name.fingerprint
            )));
        }
    }
    let (mut new, mut lacking) = (Vec::new(), Vec::new());
    for name in live.iter().filter(|name| !ours.contains(name)) {
        match sealed(*name).await {
            Some(file) => new.push(file),
            None => lacking.push(*name),
        }
    }
    files.write_sealed(new).await?.check()?;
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
    let (theirs, _) = backup.read(RootKeyFile::of_backup(backup.sealing_key)?).await?;
    let root_key = node.key_file()?;
    root_key.create()?;
    let roots = Arc::new(root_key.open().await?.match_kms().await?);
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
