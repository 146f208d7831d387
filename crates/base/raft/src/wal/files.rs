//! The log's files: numbered, append-only, and made of checksummed frames.
//!
//! ```text
//! file:  "KFRAFT" version:u16  salt:u64  crc:u32  frame...  zeroes
//! frame: length:u32  crc(body):u32  crc(salt, offset, those 8 bytes):u32  body
//! ```
//!
//! Numbers are little-endian, and a body is a list of records in postcard. A frame is written only
//! after the one before it is synced. So a bad frame with a good one anywhere after it was once
//! synced, and is corruption. A bad last frame is dropped. If whole sectors of it are missing it is
//! a torn write; if not, it may have been acknowledged, so it is kept as evidence, unless the
//! restart proof ends before it. A block that cannot be read counts as wrong bytes. The salt keeps
//! users' bytes from passing for a frame. Only the newest file may end in zeroes.
//!
//! In a file of version 3 each body is sealed. Checksums are of the sealed bytes, so a wrong key is
//! never taken for damage.

use std::io;
use std::sync::Arc;

use keyfall_disk::{Access, Disk, File};
use serde::{Deserialize, Serialize};

use super::record::{Record, Replayed};
use crate::{LogKey, OpenError};

const MAGIC: &[u8; 6] = b"KFRAFT";
const CLEAR_VERSION: u16 = 1;
const SEALED_VERSION: u16 = 3;
/// The bytes of the latest frame that was dropped but not torn, until the peers have made up for it.
const DAMAGED_FRAME: &str = "damaged-frame";
const SECTOR_BYTES: usize = 512;
/// Fewer zeroes than this may be data.
const LEAST_HOLE_BYTES: usize = 12;
const DRAFT: &str = "next.tmp";
const FILE_HEADER_BYTES: usize = 20;
const FRAME_HEADER_BYTES: usize = 12;
/// A sync is much cheaper if the file need not grow, so a busy log is zeroed ahead by this much.
const ZEROED_AHEAD_BYTES: usize = 256 << 10;
const BUSY_FILE_BYTES: u64 = 32 << 10;
/// Enough for a start and some elections.
const LEAST_RUNWAY_BYTES: u64 = 64 << 10;

pub struct Files {
    disk: Arc<dyn Disk>,
    /// For the next file.
    pub key: Option<Key>,
    /// The newest that is in the clear.
    last_clear: u64,
    oldest: u64,
    newest: u64,
    tail: Tail,
}

type Key = Arc<dyn LogKey>;

struct Tail {
    key: Option<Key>,
    file: Arc<dyn File>,
    salt: u64,
    /// Up to the end of the last frame.
    bytes: u64,
    file_bytes: u64,
    /// The file has its blocks up to here.
    runway_end: u64,
    /// Of those `bytes`.
    digest: crc_fast::Digest,
}

/// What the newest file holds, up to the end of its last frame.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Written {
    pub number: u64,
    pub bytes: u64,
    pub crc: u64,
}

impl Written {
    pub fn name(&self) -> String {
        name(self.number)
    }
}

impl Tail {
    fn holding(content: &[u8], key: Option<Key>, file: Arc<dyn File>, salt: u64) -> Self {
        let (bytes, mut digest) = (content.len() as u64, digest());
        digest.update(content);
        Self { key, file, salt, bytes, file_bytes: bytes, runway_end: 0, digest }
    }

    /// A truncation also frees the runway, so a little is taken back before another program can.
    fn cut_off_rest(&mut self) -> io::Result<()> {
        self.file.truncate(self.bytes)?;
        (self.file_bytes, self.runway_end) = (self.bytes, 0);
        _ = self.extend_runway(LEAST_RUNWAY_BYTES);
        Ok(())
    }

    fn extend_runway(&mut self, bytes: u64) -> io::Result<()> {
        let span = self.runway_end.max(self.bytes)..self.bytes + bytes;
        if !span.is_empty() {
            self.file.preallocate(span.clone())?;
            self.runway_end = span.end;
        }
        Ok(())
    }
}

impl Files {
    /// `acknowledged` is where the restart proof says that the log ends.
    pub fn open(
        disk: Arc<dyn Disk>,
        must_exist: bool,
        key: Option<Key>,
        acknowledged: Option<Written>,
    ) -> Result<(Self, Replayed), OpenError> {
        let (mut replayed, mut last_clear) = (Replayed::default(), 0);
        let (oldest, newest, tail) = match checked_numbers(&*disk, must_exist)?[..] {
            [] => (1, 1, create(&*disk, 1, key.clone())?),
            ref numbers @ [.., newest] => {
                for number in numbers[0]..newest {
                    let file = replay(&*disk, number, false, &key, None, &mut replayed)?;
                    last_clear = file.key.map_or(number, |_| last_clear);
                }
                (
                    numbers[0],
                    newest,
                    replay(&*disk, newest, true, &key, acknowledged, &mut replayed)?,
                )
            }
        };
        disk.sync_dir()?;
        let last_clear = if tail.key.is_some() { last_clear } else { newest };
        Ok((Self { disk, key, last_clear, oldest, newest, tail }, replayed))
    }

    /// Writes one frame and syncs it.
    pub fn append(&mut self, records: &[Record]) -> io::Result<()> {
        let mut frame =
            postcard::to_extend(records, vec![0; FRAME_HEADER_BYTES]).map_err(io::Error::other)?;
        if let Some(key) = &self.tail.key {
            key.seal(self.tail.salt, self.tail.bytes, &mut frame, FRAME_HEADER_BYTES);
        }
        let (header, body) = frame.split_at_mut(FRAME_HEADER_BYTES);
        let length = u32::try_from(body.len()).map_err(io::Error::other)?;
        header[..4].copy_from_slice(&length.to_le_bytes());
        header[4..8].copy_from_slice(&crc(body));
        let crc = header_crc(self.tail.salt, self.tail.bytes, &header[..8]);
        header[8..].copy_from_slice(&crc);
        let tail = &mut self.tail;
        let end = tail.bytes + frame.len() as u64;
        if end > tail.file_bytes && tail.bytes >= BUSY_FILE_BYTES {
            let in_runway = tail.runway_end.saturating_sub(end) as usize;
            frame.resize(frame.len() + ZEROED_AHEAD_BYTES.min(in_runway), 0);
        }
        self.disk.write_essential(|| tail.file.write_at(&frame, tail.bytes))?;
        tail.file.sync()?;
        tail.file_bytes = tail.file_bytes.max(tail.bytes + frame.len() as u64);
        tail.digest.update(&frame[..(end - tail.bytes) as usize]);
        tail.bytes = end;
        Ok(())
    }

    /// Cuts off the zeroes. The mark of a clean stop counts only at the very end of the file.
    pub fn trim(&mut self) -> io::Result<()> {
        self.tail.cut_off_rest()?;
        self.tail.file.sync()
    }

    /// How much can be appended without asking the volume for space.
    pub fn runway_bytes(&self) -> u64 {
        self.tail.runway_end.saturating_sub(self.tail.bytes)
    }

    pub fn extend_runway(&mut self, bytes: u64) -> io::Result<()> {
        self.tail.extend_runway(bytes)
    }

    pub fn tail_bytes(&self) -> u64 {
        self.tail.bytes
    }

    pub fn written(&self) -> Written {
        Written { number: self.newest, bytes: self.tail.bytes, crc: self.tail.digest.finalize() }
    }

    pub fn is_sealed(&self) -> bool {
        self.last_clear < self.oldest
    }

    pub fn has_older_files(&self) -> bool {
        self.oldest < self.newest
    }

    pub fn start_next(&mut self) -> io::Result<()> {
        self.trim()?;
        if self.key.is_some() && !self.is_sealed() && has_shown_damage(&*self.disk)? {
            // Its bytes are in the clear, and only its presence counts.
            self.disk.replace_file(DAMAGED_FRAME, &[])?;
        }
        self.tail =
            self.disk.write_essential(|| create(&*self.disk, self.newest + 1, self.key.clone()))?;
        self.newest += 1;
        if self.key.is_none() {
            self.last_clear = self.newest;
        }
        self.disk.sync_dir()
    }

    /// Returns the deleted files, still open: closing them frees their blocks, which can be slow.
    pub fn delete_older_files(&mut self) -> io::Result<Vec<Arc<dyn File>>> {
        let mut deleted = Vec::new();
        while self.has_older_files() {
            deleted.extend(self.disk.open(&name(self.oldest), Access::Cached).ok());
            self.disk.remove(&name(self.oldest))?;
            self.disk.sync_dir()?;
            self.oldest += 1;
        }
        Ok(deleted)
    }
}

pub fn has_shown_damage(disk: &dyn Disk) -> io::Result<bool> {
    Ok(disk.list()?.iter().any(|name| name == DAMAGED_FRAME))
}

/// For a log that is known to have lost frames, though it does not show that itself.
pub fn note_damage(disk: &dyn Disk) -> io::Result<()> {
    if has_shown_damage(disk)? { Ok(()) } else { disk.replace_file(DAMAGED_FRAME, &[]) }
}

pub fn forget_damage(disk: &dyn Disk) -> io::Result<()> {
    disk.remove(DAMAGED_FRAME).and_then(|()| disk.sync_dir())
}

fn name(number: u64) -> String {
    format!("{number:012}.log")
}

fn numbers(disk: &dyn Disk) -> io::Result<Vec<u64>> {
    Ok(disk.list()?.iter().filter_map(|name| name.strip_suffix(".log")?.parse().ok()).collect())
}

fn checked_numbers(disk: &dyn Disk, must_exist: bool) -> Result<Vec<u64>, OpenError> {
    let numbers = numbers(disk)?;
    if must_exist && numbers.is_empty() {
        return Err(OpenError::Corrupt("it is missing".into()));
    }
    if numbers.windows(2).any(|pair| pair[0] + 1 != pair[1]) {
        return Err(OpenError::Corrupt("a file is missing".into()));
    }
    Ok(numbers)
}

/// Replays a stopped host's log, and changes nothing.
pub fn read(disk: &dyn Disk, must_exist: bool, key: &Option<Key>) -> Result<Replayed, OpenError> {
    let (numbers, mut replayed) = (checked_numbers(disk, must_exist)?, Replayed::default());
    for number in &numbers {
        read_frames(disk, *number, Some(number) == numbers.last(), key, &mut replayed)?;
    }
    Ok(replayed)
}

/// The file gets its name only once its header is synced, so a bad header is never a torn one.
fn create(disk: &dyn Disk, number: u64, key: Option<Key>) -> io::Result<Tail> {
    let salt: u64 = rand::random();
    let version = if key.is_some() { SEALED_VERSION } else { CLEAR_VERSION };
    let mut header = [&MAGIC[..], &version.to_le_bytes(), &salt.to_le_bytes()].concat();
    header.extend(crc(&header));
    disk.remove(DRAFT)?;
    let file = disk.create(DRAFT, Access::Cached)?;
    file.write_at(&header, 0)?;
    file.sync()?;
    disk.rename(DRAFT, &name(number))?;
    Ok(Tail::holding(&header, key, disk.open(&name(number), Access::Cached)?, salt))
}

struct Frames {
    bytes: Vec<u8>,
    /// Where the last good frame ends.
    end: usize,
    salt: u64,
    key: Option<Key>,
}

fn read_frames(
    disk: &dyn Disk,
    number: u64,
    is_newest: bool,
    key: &Option<Key>,
    replayed: &mut Replayed,
) -> Result<Frames, OpenError> {
    let name = &name(number);
    // The last process may have ended because it could not sync its last frame.
    let bytes = disk.read_despite_bad_blocks(name)?;
    let (salt, is_sealed) = read_header(name, &bytes)?;
    let key = is_sealed.then(|| key.clone().ok_or_else(|| other_key(name))).transpose()?;
    let (mut offset, mut digest) = (FILE_HEADER_BYTES, digest());
    digest.update(&bytes[..offset]);
    while let Some(body) = frame_at(&bytes, salt, offset) {
        // The checksums hold, so these are the bytes that some release wrote.
        let mut opened = body.to_vec();
        if key.as_ref().is_some_and(|key| !key.open(salt, offset as u64, &mut opened)) {
            return Err(other_key(name));
        }
        let Ok((records, [])) = postcard::take_from_bytes::<Vec<Record>>(&opened) else {
            return Err(later_format(name));
        };
        records.into_iter().for_each(|record| replayed.apply(record));
        let end = offset + FRAME_HEADER_BYTES + body.len();
        digest.update(&bytes[offset..end]);
        replayed.note_end(Written { number, bytes: end as u64, crc: digest.finalize() });
        offset = end;
    }
    if offset < bytes.len() {
        if !is_newest || (offset..bytes.len()).any(|at| header_at(&bytes, salt, at + 1).is_some()) {
            return Err(OpenError::Corrupt(format!("{name}: bad checksum at byte {offset}")));
        }
        replayed.complete.clear();
    }
    Ok(Frames { bytes, end: offset, salt, key })
}

/// Also cuts off a bad last frame, so that the file can be appended to.
fn replay(
    disk: &dyn Disk,
    number: u64,
    is_newest: bool,
    key: &Option<Key>,
    acknowledged: Option<Written>,
    replayed: &mut Replayed,
) -> Result<Tail, OpenError> {
    let name = &name(number);
    let file = disk.open(name, Access::Cached)?;
    let Frames { bytes, end: offset, salt, key } =
        read_frames(disk, number, is_newest, key, replayed)?;
    let mut tail = Tail::holding(&bytes[..offset], key, file, salt);
    if offset < bytes.len() {
        let kept = Written { number, bytes: tail.bytes, crc: tail.digest.finalize() };
        if acknowledged != Some(kept) && !is_torn(&bytes, salt, offset) {
            tracing::warn!(
                name,
                offset,
                "the Raft log's last frame is damaged; peers will replace it"
            );
            disk.replace_file(DAMAGED_FRAME, &bytes[offset..])?;
        }
        tail.cut_off_rest()?;
    }
    // A killed process may have left its last frame in the page cache only.
    tail.file.sync()?;
    Ok(tail)
}

/// Whether some sector of the bad frame at `offset` never reached the disk.
fn is_torn(bytes: &[u8], salt: u64, offset: usize) -> bool {
    let length = header_at(bytes, salt, offset).and_then(|header| header.first_chunk());
    let end = offset
        + FRAME_HEADER_BYTES
        + length.map_or(0, |length| u32::from_le_bytes(*length) as usize);
    let sectors = (offset / SECTOR_BYTES..end.div_ceil(SECTOR_BYTES)).map(|nth| nth * SECTOR_BYTES);
    let is_hole = |start: usize| {
        let piece = &bytes[start.max(offset)..(start + SECTOR_BYTES).min(bytes.len())];
        let written = piece.len().min(end - start.max(offset));
        piece.iter().all(|byte| *byte == 0) && (written >= LEAST_HOLE_BYTES || length.is_none())
    };
    end > bytes.len() || sectors.into_iter().any(is_hole)
}

/// The salt, and whether the file is sealed.
fn read_header(name: &str, bytes: &[u8]) -> Result<(u64, bool), OpenError> {
    let header = bytes.first_chunk::<FILE_HEADER_BYTES>();
    let Some(header) = header.filter(|h| h.starts_with(MAGIC) && crc(&h[..16]) == h[16..]) else {
        return Err(OpenError::Corrupt(format!("{name}: bad header")));
    };
    let version = u16::from_le_bytes([header[6], header[7]]);
    if ![CLEAR_VERSION, SEALED_VERSION].contains(&version) {
        return Err(later_format(name));
    }
    Ok((u64::from_le_bytes(std::array::from_fn(|at| header[8 + at])), version == SEALED_VERSION))
}

fn header_at(bytes: &[u8], salt: u64, offset: usize) -> Option<&[u8; FRAME_HEADER_BYTES]> {
    let header = bytes.get(offset..)?.first_chunk::<FRAME_HEADER_BYTES>()?;
    let is_zeroed = header[..4] == [0; 4];
    (!is_zeroed && header_crc(salt, offset as u64, &header[..8]) == header[8..]).then_some(header)
}

fn frame_at(bytes: &[u8], salt: u64, offset: usize) -> Option<&[u8]> {
    let header = header_at(bytes, salt, offset)?;
    let length = u32::from_le_bytes(*header.first_chunk()?) as usize;
    let body = bytes[offset + FRAME_HEADER_BYTES..].get(..length)?;
    (crc(body) == header[4..8]).then_some(body)
}

fn header_crc(salt: u64, offset: u64, fields: &[u8]) -> [u8; 4] {
    crc(&[&salt.to_le_bytes(), &offset.to_le_bytes(), fields].concat())
}

pub fn crc(bytes: &[u8]) -> [u8; 4] {
    crc_fast::crc32_iscsi(bytes).to_le_bytes()
}

pub fn digest() -> crc_fast::Digest {
    crc_fast::Digest::new(crc_fast::CrcAlgorithm::Crc32Iscsi)
}

fn other_key(name: &str) -> OpenError {
    let message = format!("{name} is sealed under a key that the key nodes did not give this node");
    io::Error::new(io::ErrorKind::Unsupported, message).into()
}

fn later_format(name: &str) -> OpenError {
    let message = format!("{name} has a later format than this release reads; upgrade Keyfall");
    io::Error::new(io::ErrorKind::Unsupported, message).into()
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use keyfall_disk::MemoryDisk;
    use rand::rngs::SmallRng;
    use rand::{RngExt, SeedableRng};

    use super::*;
    use crate::GroupKey;

    /// `kept` gains each record that is acknowledged, or that a start has shown.
    fn work(disk: &MemoryDisk, random: &mut SmallRng, kept: &mut BTreeSet<GroupKey>) -> Option<()> {
        let (mut files, replayed) = match Files::open(Arc::new(disk.clone()), false, None, None) {
            Err(OpenError::Io(_)) if disk.has_stopped() => return None,
            opened => opened.unwrap(),
        };
        assert!(kept.iter().all(|key| replayed.destroyed.contains_key(key)), "a record is lost");
        kept.extend(replayed.destroyed.keys());
        let record = |key: &GroupKey| Record::Destroyed(*key, 0);
        for _ in 0..random.random_range(0..6) {
            let key = GroupKey(random.random());
            match random.random_range(0..5) {
                0 | 1 => files.start_next().ok()?,
                2 => {
                    files.append(&Vec::from_iter(kept.iter().map(record))).ok()?;
                    files.delete_older_files().ok()?;
                }
                // Two large frames, so that the file is zeroed ahead.
                _ => {
                    files.extend_runway(1 << 20).ok()?;
                    let frame = Vec::from_iter([key; 4000].iter().map(record));
                    files.append(&frame).and_then(|()| files.append(&frame)).ok()?;
                    kept.insert(key);
                }
            }
        }
        Some(())
    }

    #[test]
    fn damage_that_was_made_up_for_stays_forgotten_after_a_power_cut() {
        let disk = MemoryDisk::new(1 << 20);
        (&disk as &dyn Disk).replace_file(DAMAGED_FRAME, &[]).unwrap();
        assert!(has_shown_damage(&disk.synced_image()).unwrap());
        forget_damage(&disk).unwrap();
        assert!(!has_shown_damage(&disk.synced_image()).unwrap());
    }

    /// Frames of about two blocks each, and where each ends.
    fn log_of_three_frames() -> (MemoryDisk, [Written; 3]) {
        let disk = MemoryDisk::new(1 << 30);
        let (mut files, _) = Files::open(Arc::new(disk.clone()), false, None, None).unwrap();
        let ends = [1, 2, 3].map(|nth| {
            let frame = (0..700).map(|_| Record::Destroyed(GroupKey(u64::MAX - nth), 0));
            files.append(&Vec::from_iter(frame)).unwrap();
            files.written()
        });
        (disk, ends)
    }

    /// How many frames a start finds, and whether it suspects a loss.
    fn start(disk: &MemoryDisk, proof: Option<Written>) -> Result<(usize, bool), OpenError> {
        let (_, replayed) = Files::open(Arc::new(disk.clone()), true, None, proof)?;
        Ok((replayed.destroyed.len(), has_shown_damage(disk)?))
    }

    #[test]
    fn a_bad_block_is_damage_unless_the_proof_ends_before_it() {
        let start_without = |byte: &dyn Fn([Written; 3]) -> u64, proof: Option<usize>| {
            let (disk, ends) = log_of_three_frames();
            disk.spoil_block(&name(1), byte(ends) as usize);
            start(&disk, proof.map(|nth| ends[nth]))
        };
        assert!(matches!(start_without(&|_| 0, Some(2)), Err(OpenError::Corrupt(_))));
        assert!(matches!(start_without(&|it| it[0].bytes, Some(2)), Err(OpenError::Corrupt(_))));
        for (proof, is_suspect) in [(None, true), (Some(2), true), (Some(1), false)] {
            assert_eq!(start_without(&|it| it[2].bytes - 1, proof).unwrap(), (2, is_suspect));
        }
    }

    #[test]
    fn reads_that_fail_for_a_while_cost_no_frame() {
        let (disk, _) = log_of_three_frames();
        for count in 0..40 {
            disk.fail_next_reads(count);
            match start(&disk, None) {
                Err(OpenError::Io(error)) => assert!(error.to_string().contains(&name(1))),
                started => assert_eq!(started.unwrap(), (3, false)),
            }
        }
    }

    #[test]
    fn every_record_outlasts_crashes_and_power_cuts_at_any_step() {
        for seed in 0..400 {
            let mut random = SmallRng::seed_from_u64(seed);
            let (mut disk, mut kept) = (MemoryDisk::new(1 << 30), BTreeSet::new());
            for _ in 0..8 {
                disk.stop_after(random.random_range(1..24));
                work(&disk, &mut random, &mut kept);
                disk =
                    if random.random() { disk.crash() } else { disk.power_loss(random.random()) };
            }
        }
    }
}
