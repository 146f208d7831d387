//! The root key file: a line for each key, the current one first. It has more than one only while a
//! rotation is unfinished. Whatever is not `async` here blocks.

use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use keyfall_crypto::{PublicKey, RootKey, fingerprint, random_backup_key, random_material};
use keyfall_disk::{Access, Disk, File, Queue, RealDisk};
use keyfall_proto::control::KmsUse;
use keyfall_proto::keys::KeyMaterial;
use keyfall_types::{Fingerprint, NodeId};
use zeroize::Zeroizing;

use crate::files::{erase_file, write_zeroes};
use crate::kms::Kms;

const PLAIN_PREFIX: &str = "keyfall-root-key-1";
/// A rotation erases a root key, so a backup key must not look like one.
const BACKUP_PREFIX: &str = "keyfall-backup-key-1";
const WRAPPED_PREFIX: &str = "keyfall-wrapped-root-key-1";

#[derive(Clone)]
enum Line {
    Plain(KeyMaterial),
    Backup(KeyMaterial),
    Wrapped(Fingerprint, Vec<u8>),
}

impl Line {
    /// Takes any white space between the words, since a key may have been typed in again.
    fn parse(text: &str) -> Option<Self> {
        let key = |digits: &str| {
            let mut material = KeyMaterial::default();
            hex::decode_to_slice(digits, &mut *material.0).ok().map(|()| material)
        };
        match Vec::from_iter(text.split_whitespace())[..] {
            [PLAIN_PREFIX, digits] => key(digits).map(Self::Plain),
            [BACKUP_PREFIX, digits] => key(digits).map(Self::Backup),
            [WRAPPED_PREFIX, fingerprint, wrapped] => {
                Some(Self::Wrapped(fingerprint.parse().ok()?, hex::decode(wrapped).ok()?))
            }
            _ => None,
        }
    }

    fn text(&self) -> Zeroizing<String> {
        let plain = |prefix: &str, key: &KeyMaterial| {
            [prefix, " ", &Zeroizing::new(hex::encode(&key.0[..])), "\n"].concat()
        };
        Zeroizing::new(match self {
            Self::Plain(key) => plain(PLAIN_PREFIX, key),
            Self::Backup(key) => plain(BACKUP_PREFIX, key),
            Self::Wrapped(key, bytes) => format!("{WRAPPED_PREFIX} {key} {}\n", hex::encode(bytes)),
        })
    }
}

/// A key under which tenants' keys are stored.
#[derive(Clone, Copy)]
pub enum OuterKey {
    /// Early releases wrote backup keys in this form too.
    Root,
    Backup,
}

impl OuterKey {
    fn name(self) -> &'static str {
        match self {
            Self::Root => "root key",
            Self::Backup => "backup key",
        }
    }

    /// Never quotes the line, which may hold most of a key.
    fn not_in(self, what: &str) -> io::Error {
        let (name, prefix) = match self {
            Self::Root => (self.name(), PLAIN_PREFIX),
            Self::Backup => (self.name(), BACKUP_PREFIX),
        };
        io::Error::other(format!(
            "{what} is not a Keyfall {name}, which is one line of `{prefix}`, a space and 64 \
             hexadecimal digits"
        ))
    }

    fn explain(self, path: &Path, verb: &str, error: io::Error) -> io::Error {
        let text = format!("cannot {verb} the {} file {}: {error}", self.name(), path.display());
        io::Error::new(error.kind(), text)
    }

    pub fn in_text(text: &str) -> Option<Self> {
        match text.lines().find_map(Line::parse)? {
            Line::Plain(_) | Line::Wrapped(..) => Some(Self::Root),
            Line::Backup(_) => Some(Self::Backup),
        }
    }
}

/// A root key, and how its file has it.
#[derive(Clone)]
pub(crate) struct Entry {
    material: KeyMaterial,
    line: Line,
}

/// Makes a key node's root key, unless the file exists. Keep it outside the data directory.
pub fn create_root_key(path: &Path) -> io::Result<()> {
    RootKeyFile::at(path)?.create()
}

/// Makes the backup key first, unless the file exists.
pub fn public_backup_key(path: &Path, last_incident: u64) -> io::Result<PublicKey> {
    let file = RootKeyFile::of_backup(path)?;
    file.create_backup_key(last_incident)?;
    Ok(PublicKey::of(file.load()?.as_backup_key()?))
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
    kms: Option<Kms>,
    /// The node that runs on it. `None` for a command.
    user: Option<NodeId>,
    /// What the caller takes it for.
    kind: OuterKey,
}

impl RootKeyFile {
    pub fn on(disk: Arc<dyn Disk>, name: &str) -> Self {
        Self {
            reader: disk.clone(),
            writer: disk,
            name: name.into(),
            given: None,
            kind: OuterKey::Root,
            kms: None,
            user: None,
        }
    }

    /// Follows links, so that a new key replaces the old one on its own volume.
    pub fn at(path: &Path) -> io::Result<Self> {
        Self::of_kind(path, OuterKey::Root)
    }

    pub(crate) fn of_backup(path: &Path) -> io::Result<Self> {
        Self::of_kind(path, OuterKey::Backup)
    }

    fn of_kind(path: &Path, kind: OuterKey) -> io::Result<Self> {
        let open = || {
            let target = follow_links(path)?;
            let (dir, name) =
                target.parent().zip(target.file_name()).ok_or_else(|| kind.not_in("it"))?;
            let dir = dir.canonicalize()?;
            Ok(Self {
                reader: Arc::new(RealDisk::read_only(&dir)?),
                writer: Arc::new(RealDisk::new(&dir)?),
                name: name.to_string_lossy().into(),
                given: Some(std::path::absolute(path)?),
                kind,
                kms: None,
                user: None,
            })
        };
        open().map_err(|error| kind.explain(path, "find", error))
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

    #[must_use]
    pub fn with_kms(self, kms: Option<Kms>) -> Self {
        Self { kms, ..self }
    }

    pub(crate) fn used_by(self, node: NodeId) -> Self {
        Self { user: Some(node), ..self }
    }

    /// Each node that uses the file leaves an empty one beside it, which has this and then its id as a name.
    fn marker_prefix(&self) -> String {
        format!("{}.used-by-", self.name)
    }

    fn markers(&self) -> io::Result<Vec<String>> {
        let prefix = self.marker_prefix();
        Ok(self.reader.list()?.into_iter().filter(|name| name.starts_with(&prefix)).collect())
    }

    fn own_marker(&self) -> Option<String> {
        self.user.map(|node| format!("{}{node}", self.marker_prefix()))
    }

    /// In a folder that cannot be written, no node can replace or erase the key either.
    pub(crate) async fn leave_marker(&self) {
        let (writer, marker) = (self.writer.clone(), self.own_marker());
        self.run(move || _ = marker.map(|name| writer.create(&name, Access::Cached))).await;
    }

    /// For nodes that have left the cluster, as when this one has taken over a dead one's file.
    pub(crate) fn remove_markers_of(&self, nodes: &[NodeId]) -> io::Result<()> {
        let file = self.present()?;
        nodes
            .iter()
            .try_for_each(|node| file.writer.remove(&format!("{}{node}", file.marker_prefix())))
    }

    /// The key may be all that opens another node's files.
    fn refuse_if_shared(&self) -> io::Result<()> {
        let (mut users, own) = (self.markers()?, self.own_marker());
        users.retain(|name| Some(name) != own.as_ref());
        // A command does not know which marker is its node's.
        let sign = if users.len() > usize::from(own.is_none()) {
            format!("remove {} if that node is gone", users.join(" or "))
        } else if self.given.is_some() && self.path().metadata().is_ok_and(|it| it.nlink() > 1) {
            "remove its other hard links".into()
        } else {
            return Ok(());
        };
        Err(io::Error::other(format!(
            "another node may use it too; give each node a copy of its own, or {sign}"
        )))
    }

    /// The file that a start would find now.
    fn present(&self) -> io::Result<Self> {
        let file = self.given.as_deref().map_or_else(|| Ok(self.clone()), Self::at)?;
        Ok(Self { kms: self.kms.clone(), user: self.user, ..file })
    }

    /// Makes a plain key, unless the file exists. A node with a KMS replaces it before any use.
    pub fn create(&self) -> io::Result<()> {
        self.create_with(|| Line::Plain(random_material()))
    }

    pub(crate) fn create_backup_key(&self, last_incident: u64) -> io::Result<()> {
        self.create_with(|| Line::Backup(random_backup_key(last_incident)))
    }

    fn create_with(&self, draw: impl FnOnce() -> Line) -> io::Result<()> {
        if self.read_text()?.is_some() { Ok(()) } else { self.save([&draw()]) }
    }

    /// For plain keys. What it returns outlasts a power cut, so files may be sealed under it.
    pub fn load(&self) -> io::Result<RootKeys> {
        let entries = self.read_lines()?.into_iter().map(|line| self.plain_entry(line));
        Ok(RootKeys::new(self.clone(), entries.collect::<io::Result<_>>()?))
    }

    /// As [`Self::load`], but asks the KMS for wrapped keys.
    pub(crate) async fn open(&self) -> io::Result<RootKeys> {
        let (file, mut entries) = (self.clone(), Vec::new());
        for line in self.run(move || file.read_lines()).await? {
            entries.push(match (&line, &self.kms) {
                (Line::Wrapped(key, wrapped), Some(kms)) => match kms.unwrap(wrapped, *key).await {
                    Ok(material) => Entry { material, line },
                    Err(error) => return Err(self.explain("unwrap", error)),
                },
                _ => self.plain_entry(line)?,
            });
        }
        Ok(RootKeys::new(self.clone(), entries))
    }

    fn plain_entry(&self, line: Line) -> io::Result<Entry> {
        let (Line::Plain(material) | Line::Backup(material)) = &line else {
            let why = "a KMS has wrapped it, so the node's config needs its [kms] table";
            return Err(self.explain("use", io::Error::other(why)));
        };
        Ok(Entry { material: material.clone(), line })
    }

    pub(crate) fn kms_use(&self) -> KmsUse {
        match &self.kms {
            None => KmsUse::None,
            Some(kms) if kms.leave => KmsUse::Leaves,
            Some(_) => KmsUse::Wraps,
        }
    }

    fn kms_for_new_keys(&self) -> Option<&Kms> {
        self.kms.as_ref().filter(|kms| !kms.leave)
    }

    /// Saves nothing.
    pub(crate) async fn draw_key(&self) -> io::Result<Entry> {
        let material = random_material();
        let line = match self.kms_for_new_keys() {
            Some(kms) => match kms.wrap(&material).await {
                Ok(wrapped) => Line::Wrapped(fingerprint(&material), wrapped),
                Err(error) => return Err(self.explain("make a new key for", error)),
            },
            None => Line::Plain(material.clone()),
        };
        Ok(Entry { material, line })
    }

    fn read_lines(&self) -> io::Result<Vec<Line>> {
        let missing = || self.explain("read", io::ErrorKind::NotFound.into());
        let bytes = self.read_text()?.ok_or_else(missing)?;
        let text = keyfall_disk::decode_text(&bytes).map_err(|cause| self.explain("use", cause))?;
        let not_a_key = |what: &str| self.explain("use", self.kind.not_in(what));
        let lines = (1..).zip(text.lines()).filter(|(_, line)| !line.trim().is_empty());
        let parse =
            |(number, line)| Line::parse(line).ok_or_else(|| not_a_key(&format!("line {number}")));
        let lines = lines.map(parse).collect::<io::Result<Vec<_>>>()?;
        if lines.is_empty() {
            return Err(not_a_key("an empty file"));
        }
        self.sync().map(|()| lines)
    }

    /// An operator, or a process that was killed, may have left the key in the page cache alone.
    fn sync(&self) -> io::Result<()> {
        let file = self.reader.open(&self.name, Access::Cached);
        match file.and_then(|file| file.sync()).and_then(|()| self.sync_names()) {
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

    pub(crate) fn erase(&self) -> io::Result<()> {
        let file = self.present()?;
        let erase = || {
            file.own_marker().map_or(Ok(()), |name| file.writer.remove(&name))?;
            file.refuse_if_shared()?;
            file.erase_draft()?;
            // A key that cannot be overwritten must keep the name under which it is reported.
            file.writer.open(&file.name, Access::Cached)?;
            // This fails for a file that is mounted by itself, whose other users no marker shows.
            file.writer.rename(&file.name, &file.draft())?;
            file.erase_draft()?;
            file.writer.sync_dir()
        };
        erase().map_err(|error| self.explain("erase", error))
    }

    fn draft(&self) -> String {
        format!("{}.draft", self.name)
    }

    /// A rotation that was cut short leaves a draft, which has the present key or an old one.
    fn erase_draft(&self) -> io::Result<()> {
        match self.writer.open(&self.draft(), Access::Cached) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
            // Until then, a power cut could make it the root key file again.
            _ => self.sync_names().and_then(|()| erase_file(&*self.writer, &self.draft())),
        }
    }

    /// Call this at a start. A rotation may have had nothing else left to do.
    pub(crate) async fn erase_leftover(&self) {
        let file = self.clone();
        let erased =
            self.run(move || file.refuse_if_shared().map_or(Ok(()), |()| file.erase_draft()));
        if let Err(error) = erased.await.map_err(|error| self.explain("erase the draft of", error))
        {
            tracing::warn!(%error, "an old root key may be left");
        }
    }

    fn sync_names(&self) -> io::Result<()> {
        self.reader.sync_dir()
    }

    fn read_text(&self) -> io::Result<Option<Zeroizing<Vec<u8>>>> {
        let bytes = self.reader.read_file(&self.name);
        Ok(bytes.map_err(|error| self.explain("read", error))?.map(Zeroizing::new))
    }

    fn save<'a>(&self, lines: impl IntoIterator<Item = &'a Line>) -> io::Result<()> {
        let lines = Vec::from_iter(lines.into_iter().map(Line::text));
        // Sized once, so that growing leaves no copy behind.
        let text = Zeroizing::new(Vec::from_iter(lines.iter().map(|it| it.as_str())).concat());
        let save = || {
            self.erase_draft()?;
            let Some(old) = self.open_to_overwrite()? else {
                return self.writer.replace_file(&self.name, text.as_bytes());
            };
            self.writer.exchange_file(&self.name, text.as_bytes())?;
            // Otherwise the old file's blocks would be freed with its keys in them.
            match write_zeroes(&*old) {
                // It has lost its name on purpose, and the zeroes are synced.
                Err(error) if error.kind() == keyfall_disk::REPLACED => {}
                written => written?,
            }
            self.writer.remove(&self.draft())
        };
        save().map_err(|error| self.explain("write", error))
    }

    /// Whether the keys in the file would outlast its replacement.
    pub(crate) fn would_remain(&self) -> io::Result<bool> {
        let file = self.present()?;
        let refusal = file.writer.open(&file.name, Access::Cached).err();
        let refusal = refusal.map(|error| error.kind());
        // A rotation also replaces a file that is lost.
        let name = if refusal == Some(io::ErrorKind::NotFound) { "" } else { &file.name };
        Ok(refusal == Some(io::ErrorKind::PermissionDenied)
            || !file.reader.overwrites_in_place(name)?)
    }

    /// `None` if there is no such file, or if only its directory may be written.
    fn open_to_overwrite(&self) -> io::Result<Option<Arc<dyn File>>> {
        use io::ErrorKind::{NotFound, PermissionDenied};
        match self.writer.open(&self.name, Access::Cached) {
            Err(error) if matches!(error.kind(), NotFound | PermissionDenied) => Ok(None),
            opened => opened.map(Some),
        }
    }

    fn explain(&self, verb: &str, error: io::Error) -> io::Error {
        self.kind.explain(&self.path(), verb, error)
    }
}

pub struct RootKeys {
    file: RootKeyFile,
    entries: Vec<Entry>,
    keys: Vec<RootKey>,
}

impl RootKeys {
    pub fn load(path: &Path) -> io::Result<Self> {
        RootKeyFile::at(path)?.load()
    }

    fn new(file: RootKeyFile, entries: Vec<Entry>) -> Self {
        Self { file, keys: entries.iter().map(|it| RootKey::new(&it.material)).collect(), entries }
    }

    pub(crate) fn has(&self, key: Fingerprint) -> bool {
        self.keys.iter().any(|it| it.fingerprint() == key)
    }

    /// Refuses a file that a node has run on.
    pub(crate) fn as_backup_key(&self) -> io::Result<&KeyMaterial> {
        let Entry { material, line } = &self.entries[0];
        if !matches!(line, Line::Backup(_))
            && let Some(marker) = self.file.markers()?.first()
        {
            return Err(io::Error::other(format!(
                "{} is a node's root key, which a rotation erases; keep the backup key apart. If \
                 no node uses it, remove {marker}",
                self.file.path().display(),
            )));
        }
        Ok(material)
    }

    /// Checks a backup key as far as its file can tell. One from before release 0.3.0 looks like a
    /// root key, so its fingerprint is returned, to be looked for on the key nodes.
    pub fn check_as_backup_key(&self) -> io::Result<Option<Fingerprint>> {
        let key = fingerprint(self.as_backup_key()?);
        Ok((!matches!(self.entries[0].line, Line::Backup(_))).then_some(key))
    }

    pub(crate) fn materials(&self) -> impl Iterator<Item = &KeyMaterial> {
        self.entries.iter().map(|entry| &entry.material)
    }

    /// Begins a rotation if the node has adopted a KMS or left it. To wrap the present key would not
    /// do, since that has been on a disk. A backup key is refused.
    pub(crate) async fn match_kms(self) -> io::Result<Self> {
        if self.entries.iter().any(|it| matches!(it.line, Line::Backup(_))) {
            let why = "it has a backup key, which a rotation would erase";
            return Err(self.file.explain("use", io::Error::other(why)));
        }
        let wraps = self.file.kms_for_new_keys().is_some();
        if wraps == matches!(self.entries[0].line, Line::Wrapped(..)) {
            return Ok(self);
        }
        let key = self.file.draw_key().await?;
        tracing::info!(wrapped = wraps, "rotating the root key, since [kms] has changed");
        self.file.clone().run(move || self.with_new_key(key)).await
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
        let current = self.entries[0].line.text();
        if file.read_lines()?.iter().any(|line| line.text() == current) {
            return Ok(());
        }
        Err(file.explain("use", io::Error::other("it lacks the key that seals the key files")))
    }

    /// Saves a new current key, and keeps the others for the files that are still under them.
    pub(crate) fn with_new_key(&self, key: Entry) -> io::Result<Self> {
        self.replaced_by([&[key], &self.entries[..]].concat())
    }

    pub(crate) fn without_old_keys(&self) -> io::Result<Self> {
        self.replaced_by(self.entries[..1].to_vec())
    }

    fn replaced_by(&self, entries: Vec<Entry>) -> io::Result<Self> {
        let file = self.file.present()?;
        file.refuse_if_shared().map_err(|error| file.explain("replace", error))?;
        file.save(entries.iter().map(|entry| &entry.line))?;
        Ok(Self::new(file, entries))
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

#[cfg(test)]
mod tests {
    use std::fs;
    use std::os::unix::fs::symlink;

    use super::*;

    #[test]
    fn a_backup_key_that_was_typed_in_again_is_read_or_refused_as_a_backup_key() {
        let volume = tempfile::tempdir().unwrap();
        let path = volume.path().join("safe");
        let key = public_backup_key(&path, 3).unwrap();
        assert!(key.fingerprint.is_marked_after(3));
        let text = fs::read_to_string(&path).unwrap();
        let read = |text: &str| fs::write(&path, text).and_then(|()| public_backup_key(&path, 3));
        assert_eq!(read(&text.replace(' ', " \t ")).unwrap(), key);
        let faulty = [
            (format!("{text}\nshelf 2"), "line 3"),
            (text.replace(' ', "\n"), "line 1"),
            (text[..text.len() - 2].into(), "line 1"),
            (String::new(), "an empty file"),
        ];
        for (typed, what) in faulty {
            let said = read(&typed).unwrap_err().to_string();
            assert!(said.contains(&format!("{what} is not a Keyfall backup key")), "{said}");
            assert!(!said.contains("root key") && !said.contains(&text[30..60]), "{said}");
        }
    }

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

    #[tokio::test]
    async fn a_rotation_overwrites_each_file_that_it_replaces() {
        let volume = tempfile::tempdir().unwrap();
        let [key, draft] = ["root.key", "root.key.draft"].map(|name| volume.path().join(name));
        create_root_key(&key).unwrap();
        fs::copy(&key, &draft).unwrap();
        let mut replaced = vec![fs::File::open(&key).unwrap(), fs::File::open(draft).unwrap()];
        let keys = RootKeys::load(&key).unwrap();
        let both = keys.with_new_key(keys.file.draw_key().await.unwrap()).unwrap();
        replaced.push(fs::File::open(&key).unwrap());
        both.without_old_keys().unwrap();
        for file in replaced {
            assert_eq!(io::read_to_string(file).unwrap().trim_matches('\0'), "");
        }
    }

    #[tokio::test]
    async fn a_start_erases_the_file_that_a_cut_rotation_had_replaced() {
        let volume = tempfile::tempdir().unwrap();
        let path = volume.path().join("root.key");
        create_root_key(&path).unwrap();
        let (file, old) = (RootKeyFile::at(&path).unwrap(), fs::File::open(&path).unwrap());
        let new = Line::Plain(random_material()).text();
        file.writer.exchange_file(&file.name, new.as_bytes()).unwrap();
        file.erase_leftover().await;
        assert_eq!(io::read_to_string(old).unwrap().trim_matches('\0'), "");
        assert_eq!(fs::read_to_string(path).unwrap(), *new);
        assert_eq!(fs::read_dir(volume.path()).unwrap().count(), 1);
    }

    #[tokio::test]
    async fn a_file_that_another_node_may_use_is_neither_replaced_nor_erased() {
        let volume = tempfile::tempdir().unwrap();
        let [path, link] = ["root.key", "link"].map(|name| volume.path().join(name));
        create_root_key(&path).unwrap();
        let [first, second] = [1, 2].map(|id| RootKeyFile::at(&path).unwrap().used_by(NodeId(id)));
        let text = fs::read(&path).unwrap();
        let is_left_alone = async |file: &RootKeyFile| {
            let rotated = file.load().unwrap().with_new_key(file.draw_key().await.unwrap());
            rotated.is_err() && file.erase().is_err() && fs::read(&path).unwrap() == text
        };
        first.leave_marker().await;
        second.leave_marker().await;
        assert!(is_left_alone(&first).await);
        fs::hard_link(&path, &link).unwrap();
        assert!(is_left_alone(&second).await);
        fs::remove_file(link).unwrap();
        second.erase().unwrap();
        assert_eq!(fs::read_dir(volume.path()).unwrap().count(), 0);
    }

    #[tokio::test]
    async fn a_link_is_followed_anew_at_each_check_and_rotation() {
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
        keys.with_new_key(keys.file.draw_key().await.unwrap()).unwrap();
        assert_eq!(RootKeys::load(&path("second/root.key")).unwrap().all().len(), 2);
    }
}
