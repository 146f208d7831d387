//! The root key file: a line `keyfall-root-key-1 HEX` for each key, the current one first.
//! It has more than one only while a rotation is unfinished. Everything here blocks.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use keyfall_crypto::{RootKey, random_material};
use keyfall_disk::{Access, Disk, Queue, RealDisk};
use keyfall_proto::keys::KeyMaterial;
use zeroize::Zeroizing;

const LINE_PREFIX: &str = "keyfall-root-key-1 ";

/// Makes a key node's root key, unless the file exists. Keep it outside the data directory.
pub fn create_root_key(path: &Path) -> io::Result<()> {
    RootKeyFile::at(path)?.create()
}

/// Where root keys are kept.
#[derive(Clone)]
pub struct RootKeyFile {
    /// A key that is never rotated may be on a volume that is only for reading.
    reader: Arc<dyn Disk>,
    writer: Arc<dyn Disk>,
    name: String,
    /// As it was given, since its links may come to point elsewhere.
    given: Option<PathBuf>,
}

impl RootKeyFile {
    pub fn on(disk: Arc<dyn Disk>, name: &str) -> Self {
        Self { reader: disk.clone(), writer: disk, name: name.into(), given: None }
    }

    /// Follows links, so that a new key replaces the old one on its own volume.
    pub fn at(path: &Path) -> io::Result<Self> {
        let open = || {
            let target = follow_links(path)?;
            let (dir, name) = target.parent().zip(target.file_name()).ok_or_else(not_a_key)?;
            let dir = dir.canonicalize()?;
            Ok(Self {
                reader: Arc::new(RealDisk::read_only(&dir)?),
                writer: Arc::new(RealDisk::new(&dir)?),
                name: name.to_string_lossy().into(),
                given: Some(std::path::absolute(path)?),
            })
        };
        open().map_err(|error| explain(path, "find", error))
    }

    /// As [`Self::at`], but refuses a key that would be copied along with the files that it seals.
    pub fn outside(path: &Path, data_dir: &Path) -> io::Result<Self> {
        let file = Self::at(path)?;
        if file.path().starts_with(data_dir.canonicalize()?) {
            let (key, dir) = (path.display(), data_dir.display());
            let text =
                format!("the root key {key} is inside the data directory; move it out of {dir}");
            return Err(io::Error::new(io::ErrorKind::InvalidInput, text));
        }
        Ok(file)
    }

    /// The file that a start would find now.
    fn present(&self) -> io::Result<Self> {
        self.given.as_deref().map_or_else(|| Ok(self.clone()), Self::at)
    }

    /// Makes a key, unless the file exists.
    pub fn create(&self) -> io::Result<()> {
        if self.read_text()?.is_some() { Ok(()) } else { self.save(&[random_material()]) }
    }

    /// What it returns outlasts a power cut, so files may be sealed under it.
    pub fn load(&self) -> io::Result<RootKeys> {
        let missing = || self.explain("read", io::ErrorKind::NotFound.into());
        let bytes = self.read_text()?.ok_or_else(missing)?;
        let parse = |line: &str| {
            let mut material = KeyMaterial::default();
            hex::decode_to_slice(line.strip_prefix(LINE_PREFIX)?, &mut *material.0).ok()?;
            Some(material)
        };
        let text = keyfall_disk::decode_text(&bytes).map_err(|cause| self.explain("use", cause))?;
        let lines = text.lines().map(str::trim).filter(|line| !line.is_empty());
        match lines.map(parse).collect::<Option<Vec<_>>>() {
            Some(materials) if !materials.is_empty() => {
                self.sync().map(|()| RootKeys::new(self.clone(), materials))
            }
            _ => Err(self.explain("use", not_a_key())),
        }
    }

    /// An operator, or a process that was killed, may have left the key in the page cache alone.
    fn sync(&self) -> io::Result<()> {
        let file = self.reader.open(&self.name, Access::Cached);
        match file.and_then(|file| file.sync()).and_then(|()| self.reader.sync_dir()) {
            // File systems that cannot be written have nothing to sync, and some say so.
            Err(error)
                if matches!(
                    error.kind(),
                    io::ErrorKind::InvalidInput | io::ErrorKind::ReadOnlyFilesystem
                ) =>
            {
                Ok(())
            }
            synced => synced.map_err(|error| self.explain("sync", error)),
        }
    }

    pub(crate) fn path(&self) -> PathBuf {
        self.reader.path().join(&self.name)
    }

    /// On threads of its own, so that a volume that hangs takes none of the data disk's.
    pub(crate) fn run<T, F>(&self, job: F) -> impl Future<Output = T> + use<T, F>
    where
        T: Send + 'static,
        F: FnOnce() -> T + Send + 'static,
    {
        self.reader.run(Queue::Writes, job)
    }

    /// Overwrites before it unlinks, so that the key does not linger in free blocks.
    pub(crate) fn erase(&self) -> io::Result<()> {
        let Self { writer, name, .. } = &self.present()?;
        let erase = |name: &str| {
            let file = writer.open(name, Access::Cached)?;
            file.write_at(&vec![0; file.size()? as usize], 0)?;
            file.sync()?;
            writer.remove(name)?;
            writer.sync_dir()
        };
        // A rotation that was cut short leaves a draft, which has the present key too.
        let erased = match erase(&format!("{name}.draft")) {
            Err(error) if error.kind() != io::ErrorKind::NotFound => Err(error),
            _ => erase(name),
        };
        erased.map_err(|error| self.explain("erase", error))
    }

    fn read_text(&self) -> io::Result<Option<Zeroizing<Vec<u8>>>> {
        let bytes = self.reader.read_file(&self.name);
        Ok(bytes.map_err(|error| self.explain("read", error))?.map(Zeroizing::new))
    }

    fn save(&self, materials: &[KeyMaterial]) -> io::Result<()> {
        // Sized once, so that growing leaves no copy behind.
        let mut text = Zeroizing::new(String::with_capacity(materials.len() * 128));
        for material in materials {
            text.extend([LINE_PREFIX, &Zeroizing::new(hex::encode(&material.0[..])), "\n"]);
        }
        let saved = self.writer.replace_file(&self.name, text.as_bytes());
        saved.map_err(|error| self.explain("write", error))
    }

    fn explain(&self, verb: &str, error: io::Error) -> io::Error {
        explain(&self.path(), verb, error)
    }
}

pub struct RootKeys {
    file: RootKeyFile,
    materials: Vec<KeyMaterial>,
    keys: Vec<RootKey>,
}

impl RootKeys {
    pub fn load(path: &Path) -> io::Result<Self> {
        RootKeyFile::at(path)?.load()
    }

    fn new(file: RootKeyFile, materials: Vec<KeyMaterial>) -> Self {
        Self { file, keys: materials.iter().map(RootKey::new).collect(), materials }
    }

    pub(crate) fn file(&self) -> &RootKeyFile {
        &self.file
    }

    pub(crate) fn current(&self) -> &RootKey {
        &self.keys[0]
    }

    pub(crate) fn all(&self) -> &[RootKey] {
        &self.keys
    }

    /// Fails unless the next start would find the current key. The file is never written back
    /// unasked: its volume may be unmounted, or the operator may have put a new key there.
    pub(crate) fn check_saved(&self) -> io::Result<()> {
        let file = self.file.present()?;
        let uncached = file.reader.open(&file.name, Access::Cached).and_then(|it| it.drop_cache());
        uncached.map_err(|error| file.explain("read", error))?;
        let current = self.current().fingerprint();
        if file.load()?.all().iter().any(|key| key.fingerprint() == current) {
            return Ok(());
        }
        Err(file.explain("use", io::Error::other("it lacks the key that seals the key files")))
    }

    /// Saves a new current key, and keeps the others for the files that are still under them.
    pub(crate) fn with_new_key(&self) -> io::Result<Self> {
        self.replaced_by([&[random_material()], &self.materials[..]].concat())
    }

    pub(crate) fn without_old_keys(&self) -> io::Result<Self> {
        self.replaced_by(self.materials[..1].to_vec())
    }

    fn replaced_by(&self, materials: Vec<KeyMaterial>) -> io::Result<Self> {
        let file = self.file.present()?;
        file.save(&materials)?;
        Ok(Self::new(file, materials))
    }
}

/// Unlike `canonicalize`, this also finds the place of a file that does not exist yet.
fn follow_links(path: &Path) -> io::Result<PathBuf> {
    const MAX_LINKS: usize = 40;
    let mut path = std::path::absolute(path)?;
    for _ in 0..MAX_LINKS {
        let Ok(target) = path.read_link() else { return Ok(path) };
        path.pop();
        path.push(target);
    }
    Err(io::Error::other("its links form a loop"))
}

fn not_a_key() -> io::Error {
    io::Error::other("it is not a Keyfall root key")
}

fn explain(path: &Path, verb: &str, error: io::Error) -> io::Error {
    let text = format!("cannot {verb} the root key file {}: {error}", path.display());
    io::Error::new(error.kind(), text)
}

#[cfg(test)]
mod tests {
    use std::fs;
    use std::os::unix::fs::symlink;

    use super::*;

    #[test]
    fn an_erasure_leaves_no_draft_of_a_rotation_that_was_cut_short() {
        let (volume, name) = (keyfall_disk::MemoryDisk::new(1 << 20), "root.key");
        let file = RootKeyFile::on(Arc::new(volume.clone()), name);
        file.create().unwrap();
        let draft = file.writer.create("root.key.draft", Access::Cached).unwrap();
        draft.write_at(&file.read_text().unwrap().unwrap(), 0).unwrap();
        file.erase().unwrap();
        assert_eq!(Vec::from_iter(volume.synced_image().files().into_keys()), [""; 0]);
    }

    #[test]
    fn a_link_is_followed_anew_at_each_check_and_rotation() {
        let volume = tempfile::tempdir().unwrap();
        let path = |name| volume.path().join(name);
        fs::create_dir(path("first")).unwrap();
        symlink("first", path("data")).unwrap();
        create_root_key(&path("data/root.key")).unwrap();
        let keys = RootKeys::load(&path("data/root.key")).unwrap();

        fs::rename(path("first"), path("second")).unwrap();
        fs::remove_file(path("data")).unwrap();
        assert!(keys.check_saved().is_err());
        symlink("second", path("data")).unwrap();
        keys.check_saved().unwrap();
        keys.with_new_key().unwrap();
        assert_eq!(RootKeys::load(&path("second/root.key")).unwrap().all().len(), 2);
    }
}
