//! The files in which formats 1 to 4 kept what superblocks hold.
//!
//! A migrated node goes by them until it has registered, and has given each volume a superblock. It
//! then converts them, for good. The directory has format 4 for as long as it has a sound file `member`.

use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use keyfall_disk::{Access, BLOCK_BYTES, Disk, File, Format, FormatError, is_refusal};
use keyfall_proto::lease::{ClusterId, DiskMark};
use keyfall_types::{DiskCounter, FormatVersion, Incarnation};
use serde::{Deserialize, Serialize};

use super::root::{RootFile, gone_back};
use super::stamps::Reading;
use super::superblock::Note;
use super::{Owner, Stamp, Superblock, VolumeKind, Volumes, ownership};
use crate::boot::Clocks;

const OWNER_FILE: &str = "owner";
const SECOND_OWNER_FILE: &str = "owner.spare";
const MEMBER_FILE: &str = "member";
const MOUNTS_FILE: &str = "mounts";
const CATALOG_OWNER_FILE: &str = "catalog/owner";
pub(super) const STAMP_FILE: &str = "stamp";
pub(super) const CLAIM_FILES: [&str; 3] = [OWNER_FILE, SECOND_OWNER_FILE, MEMBER_FILE];
const NOTE_FILES: [(VolumeKind, &str); 3] = [
    (VolumeKind::Segments, "segments.stamp"),
    (VolumeKind::CatalogLog, "catalog.stamp"),
    (VolumeKind::Keys, "keys.stamp"),
];
/// Two slots that are written by turns, and then a copy of each.
const MEMBER_SLOTS: u64 = 4;
const SLOT_BYTES: u64 = BLOCK_BYTES as u64;

/// The node's name, and the cluster's format. A release looks only at the version in the file's head.
#[derive(Serialize, Deserialize)]
struct OwnerFile(String, #[serde(default, with = "keyfall_types::since_v2")] FormatVersion);

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
struct MemberSlot(DiskMark, #[serde(default, with = "keyfall_types::since_v4")] Option<Clocks>);

/// How many folders of a key node's directory were mounts.
#[derive(Serialize, Deserialize)]
struct MountsFile(usize);

#[derive(Serialize, Deserialize)]
struct CatalogOwnerFile(String, ClusterId);

/// The incarnation and the counter. It has a fixed length, so that it is written in place.
#[derive(Serialize, Deserialize)]
struct StampFile([u8; 8], [u8; 8]);

macro_rules! formats {
    ($($file:ty => $magic:literal,)*) => {$(
        impl Format for $file {
            const MAGIC: [u8; 4] = *$magic;
            const VERSION: u16 = 1;
        }
    )*};
}

formats! {
    OwnerFile => b"KFOW",
    MemberSlot => b"KFMB",
    MountsFile => b"KFMN",
    CatalogOwnerFile => b"KFOC",
    StampFile => b"KFSP",
}

impl Volumes {
    /// Whether this migrated data directory has yet to get its superblock.
    pub fn is_format_4(&self) -> bool {
        self.0.is_format_4.load(Ordering::SeqCst)
    }
}

/// `root` has no name if it came from `member`.
pub(super) fn check_name(disk: &dyn Disk, me: &Owner, root: Option<&Superblock>) -> io::Result<()> {
    if root.is_some_and(|root| !root.owner.name.is_empty()) {
        return Ok(());
    }
    match read_name(disk)? {
        Some(name) => {
            let (owner, data) = (Owner { name, cluster: None, node: None }, VolumeKind::Data);
            ownership::check(disk.path(), (&owner, data), (me, data))
        }
        None => Ok(()),
    }
}

fn read_name(disk: &dyn Disk) -> io::Result<Option<String>> {
    let mut refusal = None;
    for file in [OWNER_FILE, SECOND_OWNER_FILE] {
        match disk.read_file(file).map(|bytes| bytes.map(|it| OwnerFile::decode(&it))) {
            Ok(Some(Ok(OwnerFile(name, _)))) => return Ok(Some(name)),
            Ok(None | Some(Err(FormatError::Damaged))) => {}
            Ok(Some(Err(later))) => return Err(disk.naming(file)(later.into())),
            Err(error) if is_refusal(&error) => refusal = Some(disk.naming(file)(error)),
            Err(error) => return Err(disk.naming(file)(error)),
        }
    }
    // The error may pass, and the file then show another name.
    let advice = "if that lasts and this is the node's own disk, remove the file";
    refusal.map_or(Ok(None), |error| Err(io::Error::other(format!("{error}; {advice}"))))
}

/// Of the volumes in the data directory, only the catalog had one.
pub(super) fn owner_of(data_dir: &dyn Disk, place: VolumeKind) -> Option<(Owner, VolumeKind)> {
    let file = format!("{}/{OWNER_FILE}", place.path(Incarnation::FIRST));
    let bytes = data_dir.read_file(&file).ok()??;
    if let Ok(OwnerFile(name, _)) = OwnerFile::decode(&bytes) {
        return Some((Owner { name, cluster: None, node: None }, VolumeKind::Data));
    }
    let CatalogOwnerFile(name, cluster) = CatalogOwnerFile::decode(&bytes).ok()?;
    Some((Owner { name, cluster: Some(cluster), node: None }, VolumeKind::Catalog))
}

fn count_mounts(data_dir: &dyn Disk) -> io::Result<usize> {
    Ok(data_dir.list_folders()?.iter().filter(|name| data_dir.is_mount(name)).count())
}

fn noted_mounts(data_dir: &dyn Disk) -> io::Result<usize> {
    Ok(data_dir.load_if_sound(MOUNTS_FILE)?.map_or(0, |MountsFile(count)| count))
}

pub(super) fn check_mounts(data_dir: &dyn Disk) -> io::Result<()> {
    let (before, found) = (noted_mounts(data_dir)?, count_mounts(data_dir)?);
    if found < before {
        return Err(io::Error::other(format!(
            "{before} of its folders were mounts, and now {found} are; mount what is missing. If a \
             volume is gone for good, erase it, and remove the file `{MOUNTS_FILE}`"
        )));
    }
    Ok(())
}

pub(super) fn read_stamp(disk: &dyn Disk, prefix: &str) -> Reading {
    match disk.load::<StampFile>(&format!("{prefix}{STAMP_FILE}")) {
        Ok(Some(stamp)) => Reading::Found(stamp.into(), None),
        Ok(None) => Reading::Missing,
        Err(_) => Reading::Unreadable,
    }
}

impl From<StampFile> for Stamp {
    fn from(StampFile(incarnation, counter): StampFile) -> Self {
        let incarnation = Incarnation(u64::from_le_bytes(incarnation) as u32);
        Self { incarnation, counter: DiskCounter(u64::from_le_bytes(counter)) }
    }
}

pub(super) fn write_stamp(folder: &dyn Disk, stamp: Stamp) -> io::Result<()> {
    store_stamp(folder, STAMP_FILE, stamp)
}

fn store_stamp(disk: &dyn Disk, name: &str, stamp: Stamp) -> io::Result<()> {
    let incarnation = u64::from(stamp.incarnation.0);
    let value = StampFile(incarnation.to_le_bytes(), stamp.counter.0.to_le_bytes());
    match disk.open(name, Access::Cached) {
        Ok(file) => file.write_at(&value.encode(), 0).and_then(|()| file.sync()),
        Err(_) => disk.save(name, &value),
    }
}

impl MemberSlot {
    fn of(root: &Superblock) -> io::Result<Self> {
        let mark = root.mark().ok_or_else(|| io::Error::other("the node has not registered"))?;
        Ok(Self(mark, root.disk.clocks))
    }

    fn to_block(self) -> Vec<u8> {
        let mut bytes = self.encode();
        bytes.insert(0, u8::try_from(bytes.len()).expect("a mark takes a few dozen bytes"));
        bytes.resize(BLOCK_BYTES, 0);
        bytes
    }

    fn from_block(bytes: &[u8]) -> Result<Self, FormatError> {
        let body = bytes.split_first().and_then(|(length, rest)| rest.get(..usize::from(*length)));
        Self::decode(body.ok_or(FormatError::Damaged)?)
    }
}

/// The file `member`, and its newest slot.
struct MemberFile {
    file: Arc<dyn File>,
    turn: u64,
    slot: MemberSlot,
}

impl MemberFile {
    fn read(disk: &dyn Disk) -> io::Result<Option<Self>> {
        let file = match disk.open(MEMBER_FILE, Access::Cached) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
            opened => opened?,
        };
        let (mut slots, mut refusals) = (Vec::new(), Vec::new());
        for nth in 0..MEMBER_SLOTS {
            let mut bytes = [0; BLOCK_BYTES];
            let read = file.read_at(&mut bytes, nth * SLOT_BYTES);
            match read.map(|_| MemberSlot::from_block(&bytes)) {
                Ok(Ok(slot)) => slots.push((nth % 2, slot)),
                Ok(Err(FormatError::Damaged)) => {}
                Ok(Err(error)) => return Err(error.into()),
                Err(error) => refusals.push((nth % 2, error)),
            }
        }
        // The error may pass, so it must not make the disk look old or empty.
        let has_copy = |turn| slots.iter().any(|(other, _)| *other == turn);
        match refusals.into_iter().find(|(turn, error)| !is_refusal(error) || !has_copy(*turn)) {
            Some((_, error)) => Err(error),
            None => {
                let newest = slots.into_iter().max_by_key(|(_, slot)| slot.0.counter);
                Ok(newest.map(|(turn, slot)| Self { file, turn, slot }))
            }
        }
    }

    fn create(disk: &dyn Disk, slot: MemberSlot) -> io::Result<Self> {
        disk.replace_file(MEMBER_FILE, &slot.to_block().repeat(MEMBER_SLOTS as usize))?;
        Ok(Self { file: disk.open(MEMBER_FILE, Access::Cached)?, turn: 0, slot })
    }

    fn write(&mut self, disk: &dyn Disk, slot: MemberSlot) -> io::Result<()> {
        let is_lost = match Self::read(disk) {
            Ok(Some(found)) if found.slot.0.counter < self.slot.0.counter && slot.0.trusted => {
                return Err(gone_back());
            }
            Ok(Some(found)) => {
                self.file = found.file;
                false
            }
            found => found.is_ok(),
        };
        // The slot with the higher counter counts, so a lower or equal one must go to both.
        for _ in 0..if slot.0.counter > self.slot.0.counter { 1 } else { 2 } {
            let turn = 1 - self.turn;
            self.file.write_at(&slot.to_block(), turn * SLOT_BYTES)?;
            // A file that an earlier release made has no copies, and a full disk goes on without.
            match self.file.write_at(&slot.to_block(), (2 + turn) * SLOT_BYTES) {
                Err(error) if error.kind() == io::ErrorKind::StorageFull => {}
                written => written?,
            }
            self.file.sync()?;
            self.turn = turn;
        }
        self.slot = slot;
        if is_lost {
            match Self::create(disk, slot) {
                Ok(created) => *self = created,
                Err(error) => tracing::warn!(%error, "cannot write the file `{MEMBER_FILE}` again"),
            }
        }
        Ok(())
    }
}

/// What stands for the data directory's superblock.
pub(super) struct RootFiles {
    member: MemberFile,
    notes: [Option<Stamp>; NOTE_FILES.len()],
}

impl RootFiles {
    /// The superblock has no name, which [`check_name`] reads.
    pub fn read(disk: &dyn Disk) -> io::Result<Option<(Superblock, Self)>> {
        let member = MemberFile::read(disk).map_err(disk.naming(MEMBER_FILE))?;
        let Some(member) = member else { return Ok(None) };
        let MemberSlot(DiskMark { cluster, incarnation, counter, trusted, era }, clocks) =
            member.slot;
        let owner = Owner { name: String::new(), cluster: Some(cluster), node: None };
        let mut root = Superblock::first(owner, VolumeKind::Data, Stamp { incarnation, counter });
        (root.disk.trusted, root.disk.era, root.disk.clocks) = (trusted, era, clocks);
        let noted = disk.load(OWNER_FILE).ok().flatten().map(|OwnerFile(_, format)| format);
        root.disk.format = noted.unwrap_or(FormatVersion::V4);
        let mut notes = [None; NOTE_FILES.len()];
        for ((kind, name), noted) in NOTE_FILES.into_iter().zip(&mut notes) {
            *noted = disk.load_if_sound::<StampFile>(name)?.map(Stamp::from);
            root.disk.notes.extend(noted.map(|stamp| (kind, Note { stamp, ..Note::default() })));
        }
        Ok(Some((root, Self { member, notes })))
    }

    pub fn write(&mut self, disk: &dyn Disk, root: &Superblock) -> io::Result<()> {
        let slot = MemberSlot::of(root)?;
        if slot == self.member.slot {
            return self.write_notes(disk, root);
        }
        self.member.write(disk, slot)?;
        // A note that a full disk has no space for must not cost the lease.
        _ = self.write_notes(disk, root);
        Ok(())
    }

    fn write_notes(&mut self, disk: &dyn Disk, root: &Superblock) -> io::Result<()> {
        for ((kind, name), stored) in NOTE_FILES.into_iter().zip(&mut self.notes) {
            let stamp = root.disk.notes.get(&kind).map(|note| note.stamp);
            if let Some(stamp) = stamp.filter(|stamp| Some(*stamp) != *stored) {
                store_stamp(disk, name, stamp)?;
                *stored = Some(stamp);
            }
        }
        if !root.disk.mounts.is_empty() && root.disk.mounts.len() > noted_mounts(disk)? {
            disk.save(MOUNTS_FILE, &MountsFile(root.disk.mounts.len()))?;
        }
        Ok(())
    }
}

fn write_owner(disk: &dyn Disk, file: &str, name: &str, format: FormatVersion) -> io::Result<()> {
    let bytes = OwnerFile(name.into(), format).encode_as(format).expect("it has no variants");
    if disk.read_file(file).is_ok_and(|found| found.as_ref() == Some(&bytes)) {
        return Ok(());
    }
    disk.replace_file(file, &bytes)
}

/// The earlier release would take a directory without its files for an empty one.
pub(super) fn shut_out_if_unclaimed(data_dir: &dyn Disk, name: &str) -> io::Result<()> {
    match read_name(data_dir)? {
        Some(_) => Ok(()),
        None => write_owner(data_dir, OWNER_FILE, name, FormatVersion::V5),
    }
}

/// Shuts the earlier releases out of a directory that has no superblock.
pub(super) fn mark_migrated(data_dir: &dyn Disk, name: &str) -> io::Result<()> {
    write_owner(data_dir, OWNER_FILE, name, FormatVersion::NEWEST)
}

/// Gives the directory of a registered `root` its superblock. False if that must wait.
pub(super) fn convert(disk: &dyn Disk, root: &Superblock, file: &mut RootFile) -> io::Result<bool> {
    if file.is_format_4() {
        // A note must not be ahead of its volume's superblock, which this start may not have written.
        if root.disk.notes.values().any(|note| note.volume.is_none()) {
            return Ok(false);
        }
        let created = RootFile::create(disk, root)?;
        // If this fails, the next write makes the file again.
        disk.remove(MEMBER_FILE).and_then(|()| disk.sync_dir())?;
        *file = created;
    }
    write_owner(disk, OWNER_FILE, &root.owner.name, FormatVersion::V5).map(|()| true)
}

#[cfg(test)]
impl Volumes {
    /// Notes `format` as its own release did, which for format 4 moves the record to these files.
    pub(super) fn run_in(&self, format: FormatVersion) -> io::Result<bool> {
        if format != FormatVersion::V4 {
            return self.note_format(format);
        }
        let (disk, root) = (&*self.0.data_dir, self.update(|root| root.disk.format = format)?);
        for file in [OWNER_FILE, SECOND_OWNER_FILE] {
            write_owner(disk, file, &root.owner.name, format)?;
        }
        let member = MemberFile::create(disk, MemberSlot::of(&root)?)?;
        let mut files = RootFiles { member, notes: Default::default() };
        files.write(disk, &root)?;
        *self.0.root_file.lock() = RootFile::Format4(files);
        self.0.is_format_4.store(true, std::sync::atomic::Ordering::SeqCst);
        disk.remove(super::SUPERBLOCK_FILE).map(|()| true)
    }
}

pub(super) fn remove_leftovers(data_dir: &dyn Disk, incarnation: Incarnation) -> io::Result<()> {
    let own = [SECOND_OWNER_FILE, MEMBER_FILE, MOUNTS_FILE, "first-nonce", CATALOG_OWNER_FILE];
    let stamps = NOTE_FILES.map(|(kind, _)| format!("{}/{STAMP_FILE}", kind.path(incarnation)));
    let notes = NOTE_FILES.map(|(_, name)| name);
    let names = own.into_iter().chain(notes).chain(stamps.iter().map(String::as_str));
    let mut present = names.filter(|name| data_dir.open_to_read(name).is_ok());
    present.try_for_each(|name| data_dir.remove(name))
}
