//! The one account of a volume's space, which every folder on it shares.
//!
//! A volume keeps a *reserve* from new data. One part is the headroom, which stays free. The other
//! is what the node has *earmarked* for work that takes space before it frees any: the rewrite of a
//! segment or of a Raft log, a flush of rows, and a merge of all runs. The [`Ballast`] holds that part,
//! so that another program cannot fill the volume without leaving it. It holds some inodes too.
//!
//! Each write names its [`Class`], which says how much of the reserve it may take.

mod ballast;
mod quota;

use std::io;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Weak};

use parking_lot::Mutex;

pub(crate) use self::ballast::is_spare;
pub use self::ballast::{BALLAST, Ballast};
use self::quota::Quota;
use crate::{Disk, Space};

const MOST_LEFT_BY_AUDIT_BYTES: u64 = 16 << 20;
/// New data leaves this many free, and the ballast holds as many again.
const HEADROOM_INODES: u64 = 32;

/// In the order in which a volume that fills refuses them. See also `write_essential` on [`Disk`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Class {
    /// New copies of chunks. They leave the whole reserve.
    Data,
    /// The rows of new objects. They may take a quarter of the headroom.
    Metadata,
    /// A copy that a proof waits for. From here on, a write may take what is earmarked.
    Repair,
    /// Delete markers, snapshots, merges, and the entries of a range that can do without this voter.
    Deferrable,
    /// Audit entries, which grow without end.
    Audit,
    /// Whatever frees space or keeps a range going: rewrites, flushes and Raft entries.
    Recovery,
}

/// A volume's account at one moment.
#[derive(Clone, Copy, Debug)]
pub struct Balance {
    /// Reservations count as taken.
    pub space: Space,
    pub ballast_bytes: u64,
    pub earmarked_bytes: u64,
}

impl Balance {
    /// Stays free for small files, whose writers do not ask.
    pub fn floor_bytes(self) -> u64 {
        self.space.headroom_bytes() / 32
    }

    /// What `class` must leave, free or in the ballast.
    pub fn kept_from(self, class: Class) -> u64 {
        let headroom = self.space.headroom_bytes();
        match class {
            Class::Data => self.earmarked_bytes + headroom,
            Class::Metadata => self.earmarked_bytes + headroom / 4 * 3,
            Class::Repair => headroom / 8 * 5,
            Class::Deferrable => headroom / 2,
            Class::Audit => (headroom / 4).min(MOST_LEFT_BY_AUDIT_BYTES),
            Class::Recovery => self.floor_bytes(),
        }
    }

    fn unused_bytes(self) -> u64 {
        self.space.free_bytes.saturating_add(self.ballast_bytes)
    }

    pub fn bytes_for(self, class: Class) -> u64 {
        self.unused_bytes().saturating_sub(self.kept_from(class))
    }

    pub fn allows(self, class: Class, bytes: u64) -> bool {
        self.unused_bytes() >= self.kept_from(class) + bytes
    }
}

#[derive(Default)]
pub struct Ledger {
    reserved_bytes: Mutex<u64>,
    earmarked_bytes: AtomicU64,
    ballast: Mutex<Weak<Ballast>>,
    quota: Mutex<Option<Quota>>,
}

/// One owner's share of the reserve, until it is dropped.
pub struct Earmark {
    ledger: Arc<Ledger>,
    bytes: Mutex<u64>,
}

impl Earmark {
    pub fn set(&self, bytes: u64) {
        let mut own = self.bytes.lock();
        self.ledger.earmarked_bytes.fetch_add(bytes.wrapping_sub(*own), Relaxed);
        *own = bytes;
    }
}

impl Drop for Earmark {
    fn drop(&mut self) {
        self.set(0);
    }
}

/// Space that counts as taken until this is dropped. Drop it once the file has been allocated.
pub struct Reserved {
    ledger: Arc<Ledger>,
    bytes: u64,
}

impl Reserved {
    pub fn bytes(&self) -> u64 {
        self.bytes
    }
}

impl Drop for Reserved {
    fn drop(&mut self) {
        *self.ledger.reserved_bytes.lock() -= self.bytes;
    }
}

impl Ledger {
    pub fn earmark(self: Arc<Self>) -> Earmark {
        Earmark { ledger: self, bytes: Mutex::new(0) }
    }

    fn ballast(&self) -> Option<Arc<Ballast>> {
        self.ballast.lock().upgrade()
    }

    /// False if the ballast has none.
    pub(crate) fn release_inode(&self) -> bool {
        self.ballast().is_some_and(|ballast| ballast.release_inode())
    }

    /// Earmarks count only on a volume that has a ballast to hold them.
    fn balance(&self, space: Space, reserved_bytes: u64) -> Balance {
        let space = Space { free_bytes: space.free_bytes.saturating_sub(reserved_bytes), ..space };
        let mut balance = Balance { space, ballast_bytes: 0, earmarked_bytes: 0 };
        if let Some(ballast) = self.ballast() {
            // It is rounded, so that the ballast seldom changes.
            let step = balance.floor_bytes().max(1);
            balance.earmarked_bytes = self.earmarked_bytes.load(Relaxed).next_multiple_of(step);
            balance.ballast_bytes = ballast.bytes();
        }
        balance
    }
}

/// All of these block.
impl dyn Disk {
    pub fn balance(&self) -> io::Result<Balance> {
        let (ledger, space) = (self.ledger(), self.space()?);
        let reserved_bytes = *ledger.reserved_bytes.lock();
        Ok(ledger.balance(space, reserved_bytes))
    }

    /// Whether the inodes that are left must be kept for sweeps, logs and keys.
    pub fn lacks_inodes(&self) -> io::Result<bool> {
        Ok(self.free_inodes()?.is_some_and(|free| free < HEADROOM_INODES))
    }

    /// Fails with `StorageFull` unless `class` may take `bytes`. Gives up the ballast if they lie in it.
    pub fn admit(&self, class: Class, bytes: u64) -> io::Result<()> {
        let mut balance = self.balance()?;
        if balance.allows(class, bytes) && balance.space.free_bytes < bytes + balance.floor_bytes()
        {
            self.release_ballast()?;
            balance = self.balance()?;
        }
        if balance.allows(class, bytes) { Ok(()) } else { Err(io::ErrorKind::StorageFull.into()) }
    }

    /// Reserves as many bytes as `choose` says. No two callers see the same balance.
    pub fn reserve(&self, choose: impl FnOnce(Balance) -> u64) -> io::Result<Reserved> {
        let ledger = self.ledger();
        let mut reserved_bytes = ledger.reserved_bytes.lock();
        let bytes = choose(ledger.balance(self.space()?, *reserved_bytes));
        *reserved_bytes += bytes;
        drop(reserved_bytes);
        Ok(Reserved { ledger, bytes })
    }

    pub fn release_ballast(&self) -> io::Result<()> {
        let held = self.ledger().ballast().filter(|ballast| ballast.bytes() > 0);
        held.map_or(Ok(()), |ballast| ballast.released_for(|| Ok(())))
    }

    /// For a write that the node cannot do without. If it meets a full volume or a quota, it is made
    /// again in the ballast's space. So it must be safe to repeat, which a sync alone is not.
    pub fn write_essential<T>(&self, mut write: impl FnMut() -> io::Result<T>) -> io::Result<T> {
        match write() {
            Err(error) if error.kind() == io::ErrorKind::StorageFull => {
                self.ledger().ballast().map_or(Err(error), |ballast| ballast.released_for(write))
            }
            written => written,
        }
    }
}
