//! A machine's three files, which all bypass the page cache: objects to read, a segment and a log.

use std::cell::RefCell;
use std::fs::File;
use std::io;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::Path;
use std::sync::{Arc, mpsc};

use anyhow::{Context, Result};
use tokio::sync::oneshot;

use crate::design::MAX_OBJECT_BYTES;
use crate::payload::cipher_pass;

pub const FILE_BYTES: u64 = 256 << 20;
const PAGE_BYTES: usize = 4096;

pub struct Disk {
    objects: Arc<File>,
    file_bytes: u64,
    pub segment: Appender,
    pub log: Appender,
}

impl Disk {
    /// The objects and the segment take up to `file_bytes` each, and the log an eighth of that.
    pub fn open(dir: &Path, file_bytes: u64) -> Result<Self> {
        let open = || {
            std::fs::create_dir_all(dir)?;
            let log_bytes = file_bytes / 8;
            io::Result::Ok(Self {
                objects: filled_file(&dir.join("floor-objects"), file_bytes)?.into(),
                file_bytes,
                // The segment grows, so its syncs write its length too. The log is only overwritten.
                segment: Appender::new(filled_file(&dir.join("floor-segment"), 0)?, file_bytes, 0),
                log: Appender::new(
                    filled_file(&dir.join("floor-log"), log_bytes)?,
                    log_bytes,
                    log_bytes,
                ),
            })
        };
        open().with_context(|| format!("cannot make files for direct I/O in {}", dir.display()))
    }

    /// Reads from a random place, and opens what it has read.
    pub async fn read(&self, size: u32) -> Result<()> {
        thread_local!(static BUFFER: RefCell<Buffer> = RefCell::default());
        let pages = (self.file_bytes - u64::from(MAX_OBJECT_BYTES)) / PAGE_BYTES as u64;
        let offset = rand::random_range(0..pages) * PAGE_BYTES as u64;
        let file = self.objects.clone();
        let read = move |buffer: &mut Buffer| {
            let pages = buffer.pages(size as usize);
            file.read_exact_at(pages, offset).map(|()| cipher_pass(pages))
        };
        Ok(tokio::task::spawn_blocking(|| BUFFER.with_borrow_mut(read)).await??)
    }
}

/// Really writes the bytes that an earlier run has not, since a hole is read without the disk.
fn filled_file(path: &Path, bytes: u64) -> io::Result<File> {
    let file = File::options()
        .read(true)
        .write(true)
        .create(true)
        .truncate(false)
        .custom_flags(rustix::fs::OFlags::DIRECT.bits() as i32)
        .open(path)?;
    let mut buffer = Buffer::default();
    let noise = buffer.pages(MAX_OBJECT_BYTES as usize);
    cipher_pass(noise);
    for offset in (file.metadata()?.len()..bytes).step_by(noise.len()) {
        file.write_all_at(noise, offset)?;
    }
    file.set_len(bytes)?;
    Ok(file)
}

#[derive(Default)]
struct Buffer(Vec<u8>);

impl Buffer {
    /// Direct I/O takes whole pages, at an address that is a multiple of their size.
    fn pages(&mut self, bytes: usize) -> &mut [u8] {
        let bytes = bytes.next_multiple_of(PAGE_BYTES);
        if self.0.len() < bytes + PAGE_BYTES {
            self.0.resize(bytes + PAGE_BYTES, 0xff);
        }
        let start = self.0.as_ptr().align_offset(PAGE_BYTES);
        &mut self.0[start..][..bytes]
    }
}

struct Append {
    size: u32,
    synced: oneshot::Sender<()>,
}

/// A thread that gives all waiting appends one write and one sync.
pub struct Appender(mpsc::Sender<Append>);

impl Appender {
    /// At `limit` bytes, the file is cut to `kept` bytes and written from its start again.
    fn new(file: File, limit: u64, kept: u64) -> Self {
        let (sender, queue) = mpsc::channel();
        std::thread::spawn(move || {
            if let Err(error) = write_batches(&file, limit, kept, &queue) {
                eprintln!("cannot append: {error}");
            }
        });
        Self(sender)
    }

    pub async fn append(&self, size: u32) -> Result<()> {
        let (synced, outcome) = oneshot::channel();
        _ = self.0.send(Append { size, synced });
        outcome.await.context("the disk has failed")
    }
}

fn write_batches(
    file: &File,
    limit: u64,
    kept: u64,
    queue: &mpsc::Receiver<Append>,
) -> io::Result<()> {
    let (mut buffer, mut offset) = (Buffer::default(), 0);
    for first in queue {
        let batch = Vec::from_iter(std::iter::once(first).chain(queue.try_iter()));
        let pages = buffer.pages(batch.iter().map(|append| append.size as usize).sum());
        if offset + pages.len() as u64 > limit {
            file.set_len(kept)?;
            offset = 0;
        }
        file.write_all_at(pages, offset)?;
        file.sync_data()?;
        offset += pages.len() as u64;
        for append in batch {
            _ = append.synced.send(());
        }
    }
    Ok(())
}

#[cfg(test)]
pub mod tests {
    use super::*;

    /// Beside the test's binary, since a temporary folder in memory may refuse direct I/O.
    pub fn folder() -> tempfile::TempDir {
        tempfile::tempdir_in(std::env::current_exe().unwrap().parent().unwrap()).unwrap()
    }

    #[tokio::test]
    async fn the_segment_grows_by_pages_up_to_its_limit_and_the_log_keeps_its_size() {
        let dir = folder();
        let disk = Disk::open(dir.path(), 2 << 20).unwrap();
        let length = |name| dir.path().join(name).metadata().unwrap().len();
        for (size, expected) in [(1, 4096), (1 << 20, (1 << 20) + 4096), (1 << 20, 1 << 20)] {
            disk.segment.append(size).await.unwrap();
            disk.log.append(200_000).await.unwrap();
            assert_eq!((length("floor-segment"), length("floor-log")), (expected, 256 << 10));
        }
    }
}
