//! The file that holds a volume's earmarked space. It is given up whole, and made again once it fits.
//!
//! Beside it are some empty files, which are given up one by one once no inode is free.

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;

use super::{Balance, Class, HEADROOM_INODES};
use crate::{Access, Disk, File, Queue};

pub const BALLAST: &str = "ballast";
const TEND_EVERY: Duration = Duration::from_millis(250);
/// A quota that refuses one step is known to within that step.
const MOST_GROWTH_STEPS: u64 = 32;
/// For files that are not made through a [`Disk`], and so get none from here.
const INODES_LEFT: u64 = 4;
/// Further inodes are taken only while this many stay free.
const AMPLE_INODES: u64 = 4096;
/// An essential write may wait for one round of tending.
const MOST_INODES_AT_ONCE: u64 = 128;

fn spare_name(number: u64) -> String {
    format!("{BALLAST}-{number}")
}

/// Whether this file only holds an inode. No listing shows those, so nothing else need know of them.
pub(crate) fn is_spare(name: &str) -> bool {
    let number = name.strip_prefix(BALLAST).and_then(|rest| rest.strip_prefix('-')?.parse().ok());
    number.is_some_and(|number| spare_name(number) == name)
}

pub struct Ballast {
    folder: Arc<dyn Disk>,
    bytes: AtomicU64,
    /// False for a file that an earlier start left: if it was copied, it may have its size and no
    /// blocks. The lock is held while the file changes.
    is_solid: Mutex<bool>,
    /// The numbers of the empty files.
    spares: Mutex<BTreeSet<u64>>,
    further_inodes: AtomicU64,
    lacks_inodes: AtomicBool,
}

impl Ballast {
    /// The volume's ballast, which lies in `folder` unless the volume has one already. Until the
    /// first [`Self::tend`] it changes only if the volume is full. Blocks.
    pub fn open(folder: &Arc<dyn Disk>) -> io::Result<Arc<Self>> {
        let bytes = folder.open(BALLAST, Access::Cached).and_then(|file| file.size()).unwrap_or(0);
        let is_there = |number: &u64| folder.file_id(&spare_name(*number)).is_some();
        let spares = match folder.free_inodes()? {
            Some(_) => {
                let further = (HEADROOM_INODES..).take_while(is_there);
                (0..HEADROOM_INODES).filter(is_there).chain(further).collect()
            }
            None => BTreeSet::new(),
        };
        let ledger = folder.ledger();
        let mut slot = ledger.ballast.lock();
        let ballast = slot.upgrade().unwrap_or_else(|| {
            let (is_solid, further_inodes, lacks_inodes) = Default::default();
            Arc::new(Self {
                folder: folder.clone(),
                bytes: bytes.into(),
                is_solid,
                spares: Mutex::new(spares),
                further_inodes,
                lacks_inodes,
            })
        });
        *slot = Arc::downgrade(&ballast);
        drop(slot);
        let balance = folder.balance()?;
        if balance.space.free_bytes < balance.floor_bytes() {
            folder.release_ballast()?;
        }
        Ok(ballast)
    }

    pub(super) fn bytes(&self) -> u64 {
        self.bytes.load(Relaxed)
    }

    pub(super) fn released_for<T>(&self, write: impl FnOnce() -> io::Result<T>) -> io::Result<T> {
        let _changing = self.is_solid.lock();
        self.release().and_then(|()| write())
    }

    fn release(&self) -> io::Result<()> {
        if self.bytes() > 0 {
            self.folder.remove(BALLAST)?;
            self.bytes.store(0, Relaxed);
        }
        Ok(())
    }

    pub(super) fn release_inode(&self) -> bool {
        let spare = self.spares.lock().pop_last();
        spare.is_some_and(|number| self.folder.remove(&spare_name(number)).is_ok())
    }

    /// From the next [`Self::tend`] on, it holds so many more inodes than usual.
    pub fn hold_further_inodes(&self, count: u64) {
        self.further_inodes.store(count, Relaxed);
    }

    /// As of the last [`Self::tend`].
    pub fn lacks_inodes(&self) -> bool {
        self.lacks_inodes.load(Relaxed)
    }

    /// Takes back what the node has freed, before another program does.
    fn take_inodes(&self) -> io::Result<()> {
        let wanted = HEADROOM_INODES + self.further_inodes.load(Relaxed);
        if self.spares.lock().len() < wanted as usize {
            let (held, free) =
                (self.spares.lock().clone(), self.folder.free_inodes()?.unwrap_or(0));
            let wanted = if free > AMPLE_INODES { wanted } else { HEADROOM_INODES };
            let to_take = free.saturating_sub(INODES_LEFT).min(MOST_INODES_AT_ONCE);
            let missing = (0..wanted).filter(|number| !held.contains(number));
            for number in missing.take(to_take as usize) {
                match self.folder.create(&spare_name(number), Access::Cached) {
                    // The volume serves without them.
                    Err(error) if error.kind() != io::ErrorKind::AlreadyExists => break,
                    _ => self.spares.lock().insert(number),
                };
            }
        }
        self.folder.lacks_inodes().map(|lacks| self.lacks_inodes.store(lacks, Relaxed))
    }

    /// Sizes the file to what is earmarked, or gives it up if the volume is full. Blocks.
    pub fn tend(&self) -> io::Result<Balance> {
        let mut is_solid = self.is_solid.lock();
        self.take_inodes()?;
        let (ledger, balance) = (self.folder.ledger(), self.folder.balance()?);
        let (wanted, free) = (balance.earmarked_bytes, balance.space.free_bytes);
        let held = if *is_solid { self.bytes() } else { 0 };
        if ledger.is_quota_due_for_trial() {
            // Only an allocation shows that a quota was raised. An essential write waits for the lock.
            if self.grow(&mut is_solid, balance.kept_from(Class::Data) * 2, balance)? {
                ledger.forget_quota();
                self.shrink(wanted)?;
            }
        } else if free < balance.floor_bytes() {
            self.release()?;
        } else if wanted < held {
            self.shrink(wanted)?;
        } else if wanted > held && free > wanted - held + balance.kept_from(Class::Repair) {
            self.grow(&mut is_solid, wanted, balance)?;
        } else {
            return Ok(balance);
        }
        self.folder.balance()
    }

    /// Tends the file for good, and passes on each balance.
    pub async fn keep(self: Arc<Self>, mut report: impl FnMut(io::Result<Balance>)) {
        loop {
            let ballast = self.clone();
            report(self.folder.run(Queue::Writes, move || ballast.tend()).await);
            tokio::time::sleep(TEND_EVERY).await;
        }
    }

    fn file(&self) -> io::Result<Arc<dyn File>> {
        let file = self.folder.open(BALLAST, Access::Cached);
        file.or_else(|_| self.folder.create(BALLAST, Access::Cached))
    }

    fn shrink(&self, bytes: u64) -> io::Result<()> {
        let file = self.file()?;
        // Someone may have deleted it.
        let bytes = bytes.min(file.size()?);
        file.truncate(bytes).map(|()| self.bytes.store(bytes, Relaxed))
    }

    /// False if that much does not fit. The file is then gone.
    fn grow(&self, is_solid: &mut bool, bytes: u64, balance: Balance) -> io::Result<bool> {
        let grown = self.file().and_then(|file| {
            // Not every `allocate` fills holes.
            if !*is_solid {
                self.shrink(0)?;
                *is_solid = true;
            }
            let step = (bytes / MOST_GROWTH_STEPS).max(balance.floor_bytes()).max(1);
            while self.bytes() < bytes {
                let next = bytes.min(self.bytes() + step);
                file.allocate(next)?;
                self.bytes.store(next, Relaxed);
            }
            Ok(true)
        });
        match grown {
            Err(error) if error.kind() == io::ErrorKind::StorageFull => {
                self.folder.remove(BALLAST)?;
                self.bytes.store(0, Relaxed);
                Ok(false)
            }
            grown => grown,
        }
    }
}
