//! One small file for each key, `TENANT-VERSION-FINGERPRINT-ROOT.key`, sealed by a root key.
//!
//! A name always holds the same key, so a file is written in place and no draft is left behind.

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;

use futures::{StreamExt, stream};
use keyfall_crypto::{Envelope, PublicKey, RootKey, SealedKey, fingerprint};
use keyfall_disk::{Access, BLOCK_BYTES, Disk, File, Format, FormatError, Queue};
use keyfall_member::{KeysVolume, Volumes};
use keyfall_proto::keys::KeyMaterial;
use keyfall_types::{Fingerprint, KeyVersion, TenantId};
use serde::{Deserialize, Serialize};

use crate::root::RootKeys;
use crate::roster::{KeyName, Roster};

pub(crate) const FOLDER: &str = "keys";
const ROSTER_FILE: &str = "roster";
/// Syncs that run side by side share journal commits, which makes thousands of them quick.
const PARALLEL_JOBS: usize = 16;
/// Few, so that nothing else waits long for a disk thread.
const FILES_PER_JOB: usize = 16;

#[derive(Serialize, Deserialize)]
struct KeyFile {
    name: KeyName,
    sealed: SealedKey,
}

impl Format for KeyFile {
    const MAGIC: [u8; 4] = *b"KFKY";
    const VERSION: u16 = 1;
}

/// In a backup that a voter keeps, which has only the backup key's public key.
#[derive(Serialize, Deserialize)]
struct EnvelopeFile {
    name: KeyName,
    envelope: Envelope,
}

impl Format for EnvelopeFile {
    const MAGIC: [u8; 4] = *b"KFKE";
    const VERSION: u16 = 5;
}

fn envelope_name(KeyName { tenant, version, .. }: KeyName) -> Vec<u8> {
    [&tenant.0.to_le_bytes()[..], &version.0.to_le_bytes()].concat()
}

/// A key file that is yet to be written.
pub(crate) struct SealedFile(FileName, Vec<u8>);

impl SealedFile {
    pub fn under(root: &RootKey, name: KeyName, material: &KeyMaterial) -> Self {
        let sealed = root.seal(name.tenant, name.version, material);
        Self(FileName { key: name, root: RootId::of(root) }, KeyFile { name, sealed }.encode())
    }

    pub fn under_public(key: &PublicKey, name: KeyName, material: &KeyMaterial) -> Self {
        let file = EnvelopeFile { name, envelope: key.seal(&envelope_name(name), material) };
        Self(FileName { key: name, root: key.fingerprint.into() }, file.encode())
    }
}

/// The key in a file's bytes. `Damaged` also if none of `roots` sealed it.
pub fn read_key_file(
    bytes: &[u8],
    roots: &RootKeys,
) -> Result<(KeyName, KeyMaterial), FormatError> {
    if bytes.starts_with(&EnvelopeFile::MAGIC) {
        let EnvelopeFile { name, envelope } = EnvelopeFile::decode(bytes)?;
        let opened = roots.materials().find_map(|root| envelope.open(root, &envelope_name(name)));
        let material = opened.filter(|material| fingerprint(material) == name.fingerprint);
        return Ok((name, material.ok_or(FormatError::Damaged)?));
    }
    let KeyFile { name, sealed } = KeyFile::decode(bytes)?;
    let unseal = |root: &RootKey| root.unseal(name.tenant, name.version, name.fingerprint, &sealed);
    Ok((name, roots.all().iter().find_map(unseal).ok_or(FormatError::Damaged)?))
}

/// Which key a key file holds. That needs no root key.
pub fn name_in_key_file(bytes: &[u8]) -> Option<KeyName> {
    let name = KeyFile::decode(bytes).map(|file| file.name);
    name.or_else(|_| EnvelopeFile::decode(bytes).map(|file| file.name)).ok()
}

/// How a file's name shows which root key sealed it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct RootId([u8; 8]);

impl RootId {
    pub fn of(root: &RootKey) -> Self {
        root.fingerprint().into()
    }
}

impl From<Fingerprint> for RootId {
    fn from(fingerprint: Fingerprint) -> Self {
        Self(*fingerprint.0.first_chunk().expect("a fingerprint has 16 bytes"))
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct FileName {
    pub key: KeyName,
    pub root: RootId,
}

impl FileName {
    fn parse(text: &str) -> Option<Self> {
        let mut parts = text.strip_suffix(".key")?.split('-');
        let key = KeyName {
            tenant: TenantId(u64::from_str_radix(parts.next()?, 16).ok()?),
            version: KeyVersion(parts.next()?.parse().ok()?),
            fingerprint: parts.next()?.parse().ok()?,
        };
        let root = RootId(hex::FromHex::from_hex(parts.next()?).ok()?);
        parts.next().is_none().then_some(Self { key, root })
    }
}

impl std::fmt::Display for FileName {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let KeyName { tenant, version, fingerprint } = self.key;
        write!(f, "{:016x}-{version}-{fingerprint}-{}.key", tenant.0, hex::encode(self.root.0))
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Reading {
    /// Quick, but the disk itself may have something else.
    Cached,
    FromDisk,
    /// What it finds also outlasts a power cut. A killed process may have left files unsynced.
    Synced,
}

pub(crate) enum Contents<T = KeyMaterial> {
    Key(T),
    /// Or sealed by another root key.
    Damaged,
    /// It may well be sound.
    Unknown(io::Error),
}

/// To change part of a block the kernel reads it first, so a bad one can only be written whole.
fn overwrite(file: &dyn File, bytes: &[u8]) -> io::Result<()> {
    file.write_at(bytes, 0).or_else(|_| {
        file.write_at(&[0; BLOCK_BYTES], 0)?;
        file.write_at(bytes, 0)
    })
}

type Decoded<T> = Result<(KeyName, T), FormatError>;

fn read<T>(
    disk: &dyn Disk,
    name: FileName,
    decode: impl Fn(&[u8]) -> Decoded<T>,
    how: Reading,
) -> io::Result<Contents<T>> {
    let file = disk.open(&name.to_string(), Access::Cached)?;
    if how != Reading::Cached {
        file.drop_cache()?;
    }
    let mut bytes = [0; BLOCK_BYTES];
    let length = file.read_at(&mut bytes, 0)?;
    match decode(&bytes[..length]) {
        Ok((key, material)) if key == name.key => {
            if how == Reading::Synced {
                file.sync()?;
            }
            Ok(Contents::Key(material))
        }
        Ok(_) | Err(FormatError::Damaged) => Ok(Contents::Damaged),
        Err(later) => Err(later.into()),
    }
}

fn write(disk: &dyn Disk, name: FileName, bytes: &[u8]) -> io::Result<()> {
    let file = match disk.create(&name.to_string(), Access::Cached) {
        Err(error) if error.kind() == io::ErrorKind::AlreadyExists => {
            disk.open(&name.to_string(), Access::Cached)
        }
        created => created,
    }?;
    overwrite(&*file, bytes)?;
    file.truncate(bytes.len() as u64)?;
    file.sync()
}

pub(crate) fn write_zeroes(file: &dyn File) -> io::Result<()> {
    overwrite(file, &vec![0; file.size()? as usize])?;
    file.sync()
}

/// Overwrites before it unlinks, so that the key does not linger in free blocks.
pub(crate) fn erase_file(disk: &dyn Disk, name: &str) -> io::Result<()> {
    write_zeroes(&*disk.open(name, Access::Cached)?)?;
    disk.remove(name)
}

fn erase(disk: &dyn Disk, name: FileName) -> io::Result<()> {
    match erase_file(disk, &name.to_string()) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        erased => erased,
    }
}

/// The files on which a change failed. The others are changed durably.
#[derive(Default)]
#[must_use]
pub(crate) struct Failures(pub Vec<(FileName, io::Error)>);

impl Failures {
    pub fn has(&self, name: FileName) -> bool {
        self.0.iter().any(|(failed, _)| *failed == name)
    }

    pub fn check(self) -> io::Result<()> {
        self.0.into_iter().next().map_or(Ok(()), |(name, error)| Err(about(name, &error)))
    }
}

pub(crate) fn about(name: FileName, error: &io::Error) -> io::Error {
    io::Error::new(error.kind(), format!("key file {name}: {error}"))
}

/// The folder of key files, and the threads that work on it.
#[derive(Clone)]
pub(crate) struct KeyFiles {
    disk: Arc<dyn Disk>,
    queue: Queue,
    /// `None` for a backup, and for a node that is not running.
    volume: Option<Arc<KeysVolume>>,
}

impl KeyFiles {
    pub async fn open(data: Arc<dyn Disk>) -> io::Result<Self> {
        let (queue, parent) = (Queue::Writes, data.clone());
        let disk = data.run(queue, move || parent.folder(FOLDER)).await?;
        Ok(Self { disk, queue, volume: None })
    }

    pub async fn of_node(volumes: Volumes) -> io::Result<Self> {
        let files = Self::open(volumes.data_dir().clone()).await?;
        Ok(Self { volume: Some(Arc::new(KeysVolume::new(volumes, files.disk.clone()))), ..files })
    }

    /// For work on every file, which a new key or an erasure must not wait for.
    pub fn in_background(&self) -> Self {
        Self { queue: Queue::Background, ..self.clone() }
    }

    /// Damaged files too.
    pub async fn list(&self) -> io::Result<Vec<FileName>> {
        self.run(|disk| Ok(disk.list()?.iter().filter_map(|name| FileName::parse(name)).collect()))
            .await
    }

    pub async fn read(&self, name: FileName, roots: Arc<RootKeys>) -> io::Result<Contents> {
        self.run(move |disk| {
            read(disk, name, |bytes| read_key_file(bytes, &roots), Reading::Cached)
        })
        .await
    }

    pub async fn read_all(
        &self,
        roots: Arc<RootKeys>,
        how: Reading,
    ) -> io::Result<Vec<(FileName, Contents)>> {
        self.decode_each(self.list().await?, move |bytes| read_key_file(bytes, &roots), how).await
    }

    /// The keys of those files that have a good checksum, which it syncs. That needs no root key.
    pub async fn sound_keys(&self, names: Vec<FileName>) -> io::Result<BTreeSet<KeyName>> {
        let decode = |bytes: &[u8]| Ok((name_in_key_file(bytes).ok_or(FormatError::Damaged)?, ()));
        let mut found = self.decode_each(names, decode, Reading::Synced).await?;
        found.retain(|(_, contents)| matches!(contents, Contents::Key(())));
        Ok(found.into_iter().map(|(file, _)| file.key).collect())
    }

    async fn decode_each<T: Send + 'static>(
        &self,
        names: Vec<FileName>,
        decode: impl Fn(&[u8]) -> Decoded<T> + Clone + Send + 'static,
        how: Reading,
    ) -> io::Result<Vec<(FileName, Contents<T>)>> {
        let read = move |disk: &dyn Disk, name| {
            (name, read(disk, name, &decode, how).unwrap_or_else(Contents::Unknown))
        };
        let found = self.each(names, read).await;
        for (name, contents) in &found {
            if let Contents::Unknown(error) = contents
                && error.kind() == io::ErrorKind::Unsupported
            {
                return Err(about(*name, error));
            }
        }
        if how == Reading::Synced {
            self.run(|disk| disk.sync_dir()).await?;
        }
        Ok(found)
    }

    pub async fn write(
        &self,
        keys: &[(KeyName, KeyMaterial)],
        root: &RootKey,
    ) -> io::Result<Failures> {
        if let Some(volume) = self.volume.clone().filter(|_| !keys.is_empty()) {
            // The former folder may be back before control hears of this one. No key waits for that.
            if let Err(error) = self.run(move |_| volume.note_stand_in()).await {
                tracing::warn!(%error, "cannot note that the folder `{FOLDER}` was swapped");
            }
        }
        let seal = |(name, material): &(_, _)| SealedFile::under(root, *name, material);
        self.write_sealed(keys.iter().map(seal).collect()).await
    }

    pub async fn write_sealed(&self, files: Vec<SealedFile>) -> io::Result<Failures> {
        let write = |disk: &dyn Disk, SealedFile(name, bytes)| {
            write(disk, name, &bytes).err().map(|error| (name, error))
        };
        self.change(files, write).await
    }

    /// Those of the files that are there, but whose owner or mode keeps this node out.
    pub async fn closed_among(&self, failures: &Failures) -> BTreeSet<FileName> {
        let denied =
            failures.0.iter().filter(|(_, it)| it.kind() == io::ErrorKind::PermissionDenied);
        let denied: BTreeSet<_> = denied.map(|(name, _)| *name).collect();
        if denied.is_empty() {
            return denied;
        }
        let listed = self.list().await.unwrap_or_default();
        listed.into_iter().filter(|name| denied.contains(name)).collect()
    }

    pub async fn erase(&self, names: Vec<FileName>) -> io::Result<Failures> {
        self.change(names, |disk, name| erase(disk, name).err().map(|error| (name, error))).await
    }

    /// A damaged roster counts as none: control's view and other key nodes bring it back.
    pub async fn load_roster(&self) -> io::Result<Roster> {
        match self.run(|disk| disk.load(ROSTER_FILE)).await {
            Err(error) if error.kind() == io::ErrorKind::InvalidData => Ok(Roster::default()),
            loaded => Ok(loaded?.unwrap_or_default()),
        }
    }

    pub async fn save_roster(&self, roster: Arc<Roster>) -> io::Result<()> {
        self.run(move |disk| disk.save(ROSTER_FILE, &*roster)).await
    }

    /// Whether the node has had another folder, of whose files this one says nothing.
    pub async fn is_swapped(&self) -> bool {
        let volume = self.volume.clone();
        self.run(move |_| volume.is_some_and(|it| it.is_swapped())).await
    }

    /// False, with nothing written, if that would hide a swap that control has not `recorded`.
    /// A stamp that cannot be written holds up no job.
    pub async fn stamp(&self, recorded: bool) -> bool {
        let Some(volume) = self.volume.clone() else { return false };
        self.run(move |_| {
            let may_stamp = recorded || !volume.is_swapped();
            if may_stamp && let Err(error) = volume.renew() {
                tracing::warn!(%error, "cannot stamp the folder `{FOLDER}`");
            }
            may_stamp
        })
        .await
    }

    /// Runs `job` on a disk thread.
    pub fn run<T, F>(&self, job: F) -> impl Future<Output = T> + use<T, F>
    where
        T: Send + 'static,
        F: FnOnce(&dyn Disk) -> T + Send + 'static,
    {
        let disk = self.disk.clone();
        self.disk.run(self.queue, move || job(&*disk))
    }

    async fn change<T: Send + 'static>(
        &self,
        items: Vec<T>,
        change: fn(&dyn Disk, T) -> Option<(FileName, io::Error)>,
    ) -> io::Result<Failures> {
        if items.is_empty() {
            return Ok(Failures::default());
        }
        let failures = self.each(items, change).await.into_iter().flatten().collect();
        self.run(|disk| disk.sync_dir()).await?;
        Ok(Failures(failures))
    }

    async fn each<T: Send + 'static, R: Send + 'static>(
        &self,
        items: Vec<T>,
        job: impl Fn(&dyn Disk, T) -> R + Clone + Send + 'static,
    ) -> Vec<R> {
        let per_job = items.len().div_ceil(PARALLEL_JOBS).min(FILES_PER_JOB);
        let (mut items, files) = (items.into_iter(), self.clone());
        let jobs = std::iter::from_fn(move || {
            let (share, job): (Vec<_>, _) = (items.by_ref().take(per_job).collect(), job.clone());
            let has_work = !share.is_empty();
            let work = move |disk: &dyn Disk| -> Vec<R> {
                share.into_iter().map(|item| job(disk, item)).collect()
            };
            has_work.then(|| files.run(work))
        });
        stream::iter(jobs).buffered(PARALLEL_JOBS).concat().await
    }
}

#[cfg(test)]
mod tests {
    use keyfall_disk::MemoryDisk;
    use keyfall_member::SUPERBLOCK_FILE;
    use keyfall_proto::view::NodeKind;

    use super::*;
    use crate::RootKeyFile;

    /// The ring's other syncs of the folder come first, unless they fail.
    #[tokio::test]
    async fn a_synced_reading_makes_the_names_durable_too() {
        let disk = MemoryDisk::new(1 << 20);
        let root = RootKeyFile::on(Arc::new(disk.clone()), "root.key");
        root.create().unwrap();
        let files = KeyFiles::open(Arc::new(disk.clone())).await.unwrap();
        disk.at(FOLDER).create("unsynced", Access::Cached).unwrap();
        files.read_all(Arc::new(root.load().unwrap()), Reading::Synced).await.unwrap();
        assert_eq!(disk.synced_image().files(), disk.files());
    }

    #[tokio::test]
    async fn a_stand_in_that_got_a_key_is_known_once_the_former_folder_is_back() {
        let disk = MemoryDisk::new(1 << 20);
        let root = RootKeyFile::on(Arc::new(disk.clone()), "root.key");
        root.create().unwrap();
        let (roots, folder) = (root.load().unwrap(), disk.folder(FOLDER).unwrap());
        let (tenant, version) = (TenantId(1), KeyVersion(1));
        let material = keyfall_crypto::random_material();
        let fingerprint = keyfall_crypto::fingerprint(&material);
        let keys = [(KeyName { tenant, version, fingerprint }, material)];
        let open = async |disk| {
            let volumes = Volumes::open(Arc::new(disk), "key-1", NodeKind::KeyVoter).unwrap();
            KeyFiles::of_node(volumes).await.unwrap()
        };
        let files = open(disk.clone()).await;
        assert!(files.stamp(false).await);
        files.write(&keys, roots.current()).await.unwrap().check().unwrap();

        for given in [&keys[..0], &keys] {
            folder.rename(SUPERBLOCK_FILE, "aside").unwrap();
            files.write(given, roots.current()).await.unwrap().check().unwrap();
            folder.rename("aside", SUPERBLOCK_FILE).unwrap();
            folder.sync_dir().unwrap();
            let restarted = open(disk.synced_image()).await;
            assert_eq!(restarted.is_swapped().await, !given.is_empty());
        }
        assert!(!files.stamp(false).await);
        assert!(files.stamp(true).await && !files.is_swapped().await);
    }
}
