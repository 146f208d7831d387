//! The data directory's own superblock. Its counter is synced before each renewal (rule 11).

use std::io;
use std::sync::atomic::Ordering;

use keyfall_disk::{Disk, FormatError, REPLACED, SlotFile};
use keyfall_proto::lease::DiskMark;
use keyfall_types::{DiskCounter, FormatVersion, NodeId, Timestamp};

use super::{Owner, SUPERBLOCK_FILE, Stamp, Superblock, VolumeKind, Volumes, format_4};
use crate::boot::Clocks;

pub(super) enum RootFile {
    Slots { file: SlotFile<Superblock>, synced_serial: u64 },
    Format4(format_4::RootFiles),
}

/// `None` if there is no sound one, which counts as an empty disk.
pub(super) fn read(data_dir: &dyn Disk) -> io::Result<Option<(Superblock, RootFile)>> {
    if let Some((root, files)) = format_4::RootFiles::read(data_dir)? {
        return Ok(Some((root, RootFile::Format4(files))));
    }
    let found = read_superblock(data_dir).map_err(data_dir.naming(SUPERBLOCK_FILE))?;
    Ok(found.map(|(root, file)| {
        let synced_serial = root.serial;
        (root, RootFile::Slots { file, synced_serial })
    }))
}

fn read_superblock(disk: &dyn Disk) -> io::Result<Option<(Superblock, SlotFile<Superblock>)>> {
    let Some(file) = SlotFile::<Superblock>::open(disk, SUPERBLOCK_FILE)? else { return Ok(None) };
    let slots = file.read()?;
    // The error may pass, so it must not make the disk look old or empty.
    slots.refusal.map_or(Ok(()), Err)?;
    match slots.newest {
        Some(root) if root.disk.format > FormatVersion::NEWEST => {
            Err(FormatError::Version { found: root.disk.format.0 }.into())
        }
        newest => Ok(newest.map(|root| (root, file))),
    }
}

pub(super) fn create(data_dir: &dyn Disk, owner: Owner) -> io::Result<(Superblock, RootFile)> {
    format_4::shut_out_if_unclaimed(data_dir, &owner.name)?;
    let root = Superblock::first(owner, VolumeKind::Data, Stamp::default());
    let file = RootFile::create(data_dir, &root)?;
    Ok((root, file))
}

/// The old copy stays, as the only sign that other files may have gone back too.
pub(super) fn gone_back() -> io::Error {
    io::Error::new(io::ErrorKind::Interrupted, "an old copy has replaced it")
}

impl RootFile {
    pub fn create(data_dir: &dyn Disk, root: &Superblock) -> io::Result<Self> {
        let file = SlotFile::create(data_dir, SUPERBLOCK_FILE, root, 0)?;
        Ok(Self::Slots { file, synced_serial: root.serial })
    }

    pub fn is_format_4(&self) -> bool {
        matches!(self, Self::Format4(_))
    }

    /// Fails with [`io::ErrorKind::Interrupted`] if the file has gone back.
    pub fn write(&mut self, data_dir: &dyn Disk, root: &Superblock) -> io::Result<()> {
        let (file, synced_serial) = match self {
            Self::Slots { file, synced_serial } => (file, synced_serial),
            Self::Format4(files) => return files.write(data_dir, root),
        };
        let root = Superblock { serial: *synced_serial + 1, ..root.clone() };
        // The name may no longer lead to the open file.
        let is_lost = match read_superblock(data_dir) {
            Ok(Some((found, named))) if found.volume == root.volume => {
                if found.serial < *synced_serial && root.disk.trusted {
                    return Err(gone_back());
                }
                *file = named;
                false
            }
            Ok(Some(_)) => return Err(gone_back()),
            Ok(None) => true,
            Err(error) => {
                tracing::warn!(%error, "cannot check the file `{SUPERBLOCK_FILE}`");
                false
            }
        };
        match file.write(&root) {
            // Without the file, the next start finds an empty disk, which is safe.
            Err(error) if is_lost && error.kind() == REPLACED => {}
            written => written?,
        }
        *synced_serial = root.serial;
        if is_lost {
            tracing::warn!("the file `{SUPERBLOCK_FILE}` was deleted or emptied; writing it again");
            match SlotFile::create(data_dir, SUPERBLOCK_FILE, &root, 0) {
                Ok(created) => *file = created,
                Err(error) => tracing::warn!(%error, "cannot write the file `{SUPERBLOCK_FILE}`"),
            }
        }
        Ok(())
    }
}

impl Volumes {
    /// A change that cannot be written stays in memory, and goes with the next write.
    pub(super) fn update(&self, change: impl FnOnce(&mut Superblock)) -> io::Result<Superblock> {
        let mut file = self.0.root_file.lock();
        let root = {
            let mut root = self.0.root.lock();
            change(&mut root);
            root.clone()
        };
        file.write(&*self.0.data_dir, &root).map(|()| root)
    }

    pub(crate) fn clocks(&self) -> Option<Clocks> {
        self.0.root.lock().disk.clocks
    }

    /// Returns an earlier start's nonce, or else stores this one.
    pub(crate) fn recall_or_store_nonce(&self, nonce: u64) -> io::Result<Option<u64>> {
        let earlier = self.0.root.lock().disk.first_nonce;
        if earlier.is_none() {
            self.update(|root| root.disk.first_nonce = Some(nonce))?;
        }
        Ok(earlier)
    }

    /// Syncs control's answer to a registration. Only now does an empty data directory know its
    /// cluster, so its volumes are checked again.
    pub(crate) fn register(&self, node: NodeId, mark: DiskMark) -> io::Result<()> {
        let DiskMark { cluster, incarnation, counter, trusted, era } = mark;
        self.update(|root| {
            if root.disk.era != era {
                root.disk.clocks.iter_mut().for_each(|clocks| clocks.steady = Timestamp(0));
            }
            (root.owner.cluster, root.owner.node) = (Some(cluster), Some(node));
            root.stamp = Stamp { incarnation, counter };
            (root.disk.trusted, root.disk.era, root.disk.first_nonce) = (trusted, era, None);
        })?;
        self.check_owner(Some(cluster), Some(node))
    }

    /// Syncs the next counter, and returns it. With no `clocks`, the last readings stay.
    /// Fails with [`io::ErrorKind::Interrupted`] if the file has gone back.
    pub(crate) fn advance(&self, clocks: Option<Clocks>) -> io::Result<DiskCounter> {
        let advanced = self.update(|root| {
            root.stamp.counter = root.stamp.counter.next();
            root.disk.clocks = clocks.or(root.disk.clocks);
        });
        Ok(advanced?.stamp.counter)
    }

    /// Makes the next registration a new incarnation.
    pub(crate) fn distrust(&self) -> io::Result<()> {
        let spoil = |root: &mut Superblock| {
            (root.disk.trusted, root.disk.first_nonce) = (false, None);
            root.stamp.counter = root.stamp.counter.next();
        };
        // Both slots are written, so that damage to one cannot bring the trust back.
        self.update(spoil).and_then(|_| self.update(spoil)).map(drop)
    }

    /// Also takes the counter back, so that control sees only an old copy of the disk that it knew.
    pub(crate) fn disown(&self) -> io::Result<()> {
        let forget = |root: &mut Superblock| {
            (root.disk.trusted, root.stamp.counter) = (false, DiskCounter(0));
        };
        self.update(forget).and_then(|_| self.distrust())
    }

    /// Earlier releases refuse the directory from then on. Returns false if it must be tried again.
    pub(crate) fn note_format(&self, format: FormatVersion) -> io::Result<bool> {
        let is_noted = self.0.root.lock().disk.format >= format;
        if !is_noted {
            self.update(|root| root.disk.format = format)?;
        }
        let mut file = self.0.root_file.lock();
        let root = self.0.root.lock().clone();
        let was_format_4 = file.is_format_4();
        let followed = format_4::convert(&*self.0.data_dir, &root, &mut file);
        self.0.is_format_4.store(file.is_format_4(), Ordering::SeqCst);
        drop(file);
        if was_format_4 && !self.is_format_4() {
            self.label_audit_after_format_4();
        }
        let is_done = followed?;
        if is_done {
            format_4::remove_leftovers(&*self.0.data_dir, root.stamp.incarnation)?;
        }
        Ok(is_done)
    }
}
