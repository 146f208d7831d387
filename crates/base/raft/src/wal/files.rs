//! The log's files: numbered, append-only, and made of checksummed frames.
//!
//! ```text
//! file:  "KFRAFT" version:u16  salt:u64  crc:u32  frame...  zeroes
//! frame: length:u32  crc(body):u32  crc(salt, offset, those 8 bytes):u32  body
//! ```
//!
//! Numbers are little-endian, and a body is a list of records in postcard. A frame is written only
//! after the one before it is synced. So a bad frame with a good one anywhere after it was once
//! synced, and is corruption; a bad last frame is a torn write. The salt keeps users' bytes from
//! passing for a frame. Only the newest file may end in zeroes.

use std::fs::{self, File, TryLockError};
use std::io::{self, Write};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use super::record::{Record, Replayed};
use crate::OpenError;

const MAGIC: &[u8; 6] = b"KFRAFT";
const VERSION: u16 = 1;
const FILE_HEADER_BYTES: usize = 20;
const FRAME_HEADER_BYTES: usize = 12;
/// A sync is much cheaper if the file need not grow, so a busy log is zeroed ahead by this much.
const ZEROED_AHEAD_BYTES: usize = 256 << 10;
const BUSY_FILE_BYTES: u64 = 32 << 10;

pub struct Files {
    directory: PathBuf,
    /// Holds the lock that keeps a second host out.
    handle: File,
    oldest: u64,
    newest: u64,
    tail: Tail,
}

struct Tail {
    file: File,
    salt: u64,
    /// Up to the end of the last frame.
    bytes: u64,
    file_bytes: u64,
}

impl Files {
    pub fn open(directory: &Path) -> Result<(Self, Replayed), OpenError> {
        keyfall_disk::create_dir(directory)?;
        let handle = lock(directory)?;
        let mut replayed = Replayed::default();
        let (oldest, newest, tail) = match numbers(directory)?[..] {
            [] => (1, 1, create(directory, 1)?),
            ref numbers @ [.., newest] => {
                if newest - numbers[0] + 1 != numbers.len() as u64 {
                    return Err(corrupt(directory, "a file is missing"));
                }
                for number in numbers[0]..newest {
                    replay(&path(directory, number), false, &mut replayed)?;
                }
                (numbers[0], newest, replay(&path(directory, newest), true, &mut replayed)?)
            }
        };
        handle.sync_all()?;
        Ok((Self { directory: directory.to_owned(), handle, oldest, newest, tail }, replayed))
    }

    /// Writes one frame and syncs it.
    pub fn append(&mut self, records: &[Record]) -> io::Result<()> {
        let mut frame =
            postcard::to_extend(records, vec![0; FRAME_HEADER_BYTES]).map_err(io::Error::other)?;
        let (header, body) = frame.split_at_mut(FRAME_HEADER_BYTES);
        let length = u32::try_from(body.len()).map_err(io::Error::other)?;
        header[..4].copy_from_slice(&length.to_le_bytes());
        header[4..8].copy_from_slice(&crc(body));
        let seal = seal(self.tail.salt, self.tail.bytes, &header[..8]);
        header[8..].copy_from_slice(&seal);
        let tail = &mut self.tail;
        let end = tail.bytes + frame.len() as u64;
        if end > tail.file_bytes && tail.bytes >= BUSY_FILE_BYTES {
            frame.resize(frame.len() + ZEROED_AHEAD_BYTES, 0);
        }
        tail.file.write_all_at(&frame, tail.bytes)?;
        tail.file.sync_data()?;
        tail.file_bytes = tail.file_bytes.max(tail.bytes + frame.len() as u64);
        tail.bytes = end;
        Ok(())
    }

    /// Cuts off the zeroes. The mark of a clean stop counts only at the very end of the file.
    pub fn trim(&mut self) -> io::Result<()> {
        self.tail.file.set_len(self.tail.bytes)?;
        self.tail.file_bytes = self.tail.bytes;
        self.tail.file.sync_all()
    }

    pub fn tail_bytes(&self) -> u64 {
        self.tail.bytes
    }

    pub fn has_older_files(&self) -> bool {
        self.oldest < self.newest
    }

    pub fn start_next(&mut self) -> io::Result<()> {
        self.trim()?;
        self.tail = create(&self.directory, self.newest + 1)?;
        self.newest += 1;
        self.handle.sync_all()
    }

    /// Returns the deleted files, still open: closing them frees their blocks, which can be slow.
    pub fn delete_older_files(&mut self) -> io::Result<Vec<File>> {
        let mut deleted = Vec::new();
        while self.has_older_files() {
            let path = path(&self.directory, self.oldest);
            deleted.push(File::open(&path)?);
            fs::remove_file(path)?;
            self.handle.sync_all()?;
            self.oldest += 1;
        }
        Ok(deleted)
    }
}

/// Waits a little, since a process that was just killed may still be finishing a sync.
fn lock(directory: &Path) -> io::Result<File> {
    let handle = File::open(directory)?;
    for _ in 0..500 {
        match handle.try_lock() {
            Ok(()) => return Ok(handle),
            Err(TryLockError::WouldBlock) => std::thread::sleep(Duration::from_millis(10)),
            Err(TryLockError::Error(error)) => return Err(error),
        }
    }
    let message = format!("another process uses {}; stop it first", directory.display());
    Err(io::Error::new(io::ErrorKind::ResourceBusy, message))
}

fn path(directory: &Path, number: u64) -> PathBuf {
    directory.join(format!("{number:012}.log"))
}

fn numbers(directory: &Path) -> io::Result<Vec<u64>> {
    let mut numbers = Vec::new();
    for entry in fs::read_dir(directory)? {
        let name = entry?.file_name();
        let stem = name.to_str().and_then(|name| name.strip_suffix(".log"));
        numbers.extend(stem.and_then(|stem| stem.parse::<u64>().ok()));
    }
    numbers.sort_unstable();
    Ok(numbers)
}

/// The file gets its name only once its header is synced, so a bad header is never a torn one.
fn create(directory: &Path, number: u64) -> io::Result<Tail> {
    let salt: u64 = rand::random();
    let mut header = [&MAGIC[..], &VERSION.to_le_bytes(), &salt.to_le_bytes()].concat();
    header.extend(crc(&header));
    let draft = directory.join("next.tmp");
    let mut file = File::create(&draft)?;
    file.write_all(&header)?;
    file.sync_all()?;
    fs::rename(draft, path(directory, number))?;
    Ok(Tail { file, salt, bytes: header.len() as u64, file_bytes: header.len() as u64 })
}

fn replay(path: &Path, is_newest: bool, replayed: &mut Replayed) -> Result<Tail, OpenError> {
    // The last process may have ended because it could not sync its last frame.
    keyfall_disk::drop_cache(&File::open(path)?)?;
    let bytes = fs::read(path)?;
    let salt = read_salt(path, &bytes)?;
    let mut offset = FILE_HEADER_BYTES;
    while let Some(body) = frame_at(&bytes, salt, offset) {
        let records: Vec<Record> = postcard::from_bytes(body)
            .map_err(|error| corrupt(path, &format!("unreadable at byte {offset}: {error}")))?;
        records.into_iter().for_each(|record| replayed.apply(record));
        offset += FRAME_HEADER_BYTES + body.len();
    }
    let file = File::options().write(true).open(path)?;
    if offset < bytes.len() {
        if !is_newest || (offset..bytes.len()).any(|at| header_at(&bytes, salt, at + 1).is_some()) {
            return Err(corrupt(path, &format!("bad checksum at byte {offset}")));
        }
        if bytes[offset..].iter().any(|byte| *byte != 0) {
            tracing::warn!(path = %path.display(), offset, "dropping the Raft log's torn tail");
        }
        replayed.settled.clear();
        file.set_len(offset as u64)?;
    }
    // A killed process may have left its last frame in the page cache only.
    file.sync_all()?;
    Ok(Tail { file, salt, bytes: offset as u64, file_bytes: offset as u64 })
}

fn read_salt(path: &Path, bytes: &[u8]) -> Result<u64, OpenError> {
    let header = bytes.first_chunk::<FILE_HEADER_BYTES>();
    let Some(header) = header.filter(|h| h.starts_with(MAGIC) && crc(&h[..16]) == h[16..]) else {
        return Err(corrupt(path, "bad header"));
    };
    if header[6..8] != VERSION.to_le_bytes() {
        let message = format!("{} has a newer format; run a newer Keyfall", path.display());
        return Err(io::Error::new(io::ErrorKind::Unsupported, message).into());
    }
    Ok(u64::from_le_bytes(std::array::from_fn(|at| header[8 + at])))
}

fn header_at(bytes: &[u8], salt: u64, offset: usize) -> Option<&[u8; FRAME_HEADER_BYTES]> {
    let header = bytes.get(offset..)?.first_chunk::<FRAME_HEADER_BYTES>()?;
    let is_zeroed = header[..4] == [0; 4];
    (!is_zeroed && seal(salt, offset as u64, &header[..8]) == header[8..]).then_some(header)
}

fn frame_at(bytes: &[u8], salt: u64, offset: usize) -> Option<&[u8]> {
    let header = header_at(bytes, salt, offset)?;
    let length = u32::from_le_bytes(*header.first_chunk()?) as usize;
    let body = bytes[offset + FRAME_HEADER_BYTES..].get(..length)?;
    (crc(body) == header[4..8]).then_some(body)
}

fn seal(salt: u64, offset: u64, fields: &[u8]) -> [u8; 4] {
    crc(&[&salt.to_le_bytes(), &offset.to_le_bytes(), fields].concat())
}

pub fn crc(bytes: &[u8]) -> [u8; 4] {
    crc_fast::crc32_iscsi(bytes).to_le_bytes()
}

fn corrupt(path: &Path, what: &str) -> OpenError {
    OpenError::Corrupt(format!("{}: {what}", path.display()))
}
