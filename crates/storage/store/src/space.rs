//! What the store asks of its volume's ledger: space for records, and for the outputs of rewrites (rule 2).
//!
//! | Free, in segments | Below that |
//! |---|---|
//! | 12 | No rewrite holds space while it waits for an operator's limit |
//! | 4, the headroom | Rewrites take turns, in parts as large as fit |
//! | 2¼ | Parts are an eighth of a segment, so that the catalog keeps its half of the headroom |

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use keyfall_disk::{Balance, Ballast, Class, Disk, Earmark, File, Queue, Reserved, Space};
use tokio::sync::OwnedMutexGuard;

use crate::store::Store;

const HEADROOM_SEGMENTS: u64 = 4;
/// What a rewrite that may take days leaves to clients, above the headroom.
const SEGMENTS_LEFT_BY_SLOW_REWRITES: u64 = 8;
/// Moves leave clients one byte for so many that are stored.
const STORED_PER_KEPT_BYTE: u64 = 32;
/// Bounds a footer, and the memory that a rewrite needs for keys.
pub const MAX_SEGMENT_COPIES: usize = 8192;
/// With so much to spare, new records are admitted on credit.
const AMPLE_BYTES: u64 = 1 << 30;
const AMPLE_INODES: u64 = 4096;

pub struct SpaceKeeper {
    disk: Arc<dyn Disk>,
    /// Grows with the disk. Reserves that were sized for a smaller one would not hold what the
    /// next start needs.
    segment_bytes: AtomicU64,
    ballast: Arc<Ballast>,
    /// For one rewrite.
    earmark: Earmark,
    headroom_turn: Arc<tokio::sync::Mutex<()>>,
    /// Above the headroom.
    kept_from_moves: AtomicU64,
    /// What new records may take before the volume is measured again, which costs six system calls.
    /// It is one segment at most, and each tending sets it anew. So that is all that the headroom can
    /// lose to another program which fills the volume meanwhile.
    credit_bytes: AtomicU64,
}

/// How much of the headroom a record may take.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Need {
    /// Of a group that is moving here. It leaves some space to clients as well.
    MovedCopy,
    NewData,
    /// A proof waits for it.
    MissingCopy,
    /// It takes the place of a damaged one, whose space then comes free.
    Replacement,
}

/// Space for one output. If it is of the headroom, no other output gets any until this is dropped.
pub struct Reservation {
    pub bytes: u64,
    reserved: Option<Reserved>,
    turn: Option<OwnedMutexGuard<()>>,
}

impl Reservation {
    pub fn is_of_headroom(&self) -> bool {
        self.turn.is_some()
    }

    /// From now on the disk itself counts the output.
    pub fn note_allocated(&mut self) {
        self.reserved = None;
    }
}

impl Store {
    /// Reserves all of `bytes` above the headroom, if there is so much.
    pub async fn reserve_spare(
        &self,
        bytes: u64,
        is_slow: bool,
    ) -> io::Result<Option<Reservation>> {
        let job = self.0.run(Queue::Writes, move |shared| {
            let segments = u64::from(is_slow) * SEGMENTS_LEFT_BY_SLOW_REWRITES;
            let needed = bytes + segments * shared.space.segment_bytes();
            let all_or_none =
                |balance: Balance| bytes * u64::from(balance.allows(Class::Data, needed));
            let reserved = Some(shared.disk.reserve(all_or_none)?).filter(|it| it.bytes() == bytes);
            Ok(reserved.map(|it| Reservation { bytes, reserved: Some(it), turn: None }))
        });
        job.await
    }

    /// Reserves as much of `bytes` as fits, or all that cannot be split. Whoever has it must not
    /// wait for long.
    pub async fn reserve_part(&self, bytes: u64, can_split: bool) -> io::Result<Reservation> {
        let turn = self.0.space.headroom_turn.clone().lock_owned().await;
        let job = self.0.run(Queue::Writes, move |shared| {
            let balance = shared.disk.balance()?;
            if balance.space.free_bytes < 2 * balance.floor_bytes() {
                shared.disk.release_ballast()?;
            }
            let reserved = shared.disk.reserve(|balance| match can_split {
                true => bytes.min(shared.space.part_bytes(balance)),
                false => bytes,
            })?;
            Ok(Reservation { bytes: reserved.bytes(), reserved: Some(reserved), turn: Some(turn) })
        });
        job.await
    }

    /// The bytes that copies of groups of which this node is no member may still take.
    pub async fn space_for_moved_copies(&self) -> io::Result<u64> {
        let job = self.0.run(Queue::Writes, |shared| {
            let kept = shared.space.kept_from_moves.load(Ordering::Relaxed);
            let spare = shared.disk.balance()?.bytes_for(Class::Data).saturating_sub(kept);
            // What is kept from moves grows with what they bring.
            Ok(spare - spare / STORED_PER_KEPT_BYTE)
        });
        job.await
    }

    /// The bytes free for new records, and the largest output that fits. Blocks.
    pub fn measure_space(&self) -> io::Result<(u64, u64)> {
        let balance = self.0.disk.balance()?;
        Ok((balance.bytes_for(Class::Data), self.0.space.part_bytes(balance)))
    }
}

fn segment_bytes_for(space: Space) -> u64 {
    space.headroom_bytes() / HEADROOM_SEGMENTS
}

impl SpaceKeeper {
    pub fn new(disk: Arc<dyn Disk>) -> io::Result<Self> {
        Ok(Self {
            segment_bytes: segment_bytes_for(disk.space()?).into(),
            ballast: Ballast::open(&disk)?,
            earmark: disk.ledger().earmark(),
            headroom_turn: Arc::default(),
            kept_from_moves: 0.into(),
            credit_bytes: 0.into(),
            disk,
        })
    }

    /// The size at which a segment is sealed. Smaller on a small disk, and the reserves with it.
    pub fn segment_bytes(&self) -> u64 {
        self.segment_bytes.load(Ordering::Relaxed)
    }

    pub fn lacks_inodes(&self) -> bool {
        self.ballast.lacks_inodes()
    }

    /// Keeps a share of `stored_bytes` free for clients. Returns whether moves are getting near
    /// that, so that control can end them before they are refused.
    pub fn keep_from_moves(&self, stored_bytes: u64, spare_bytes: u64) -> bool {
        self.kept_from_moves.store(stored_bytes / STORED_PER_KEPT_BYTE, Ordering::Relaxed);
        spare_bytes < stored_bytes / keyfall_proto::control::STORED_PER_SPARE_BYTE
    }

    pub fn check_space_for_records(&self, need: Need, bytes: u64) -> io::Result<()> {
        match need {
            Need::MovedCopy => {
                let kept_bytes = self.kept_from_moves.load(Ordering::Relaxed);
                self.admit_data(kept_bytes + bytes)
            }
            Need::NewData if self.spend_credit(bytes)? => Ok(()),
            Need::NewData => self.admit_data(bytes),
            Need::MissingCopy => self.disk.admit(Class::Repair, bytes),
            Need::Replacement => self.disk.admit(Class::Recovery, bytes),
        }
    }

    fn admit_data(&self, bytes: u64) -> io::Result<()> {
        if self.disk.lacks_inodes()? {
            return Err(io::ErrorKind::StorageFull.into());
        }
        self.disk.admit(Class::Data, bytes)
    }

    /// False if the volume must be measured for these bytes.
    fn spend_credit(&self, bytes: u64) -> io::Result<bool> {
        let spend = |left: u64| left.checked_sub(bytes).filter(|left| *left > 0);
        match self.credit_bytes.fetch_update(Ordering::Relaxed, Ordering::Relaxed, spend) {
            Ok(_) => Ok(true),
            Err(0) => Ok(false),
            Err(_) => {
                self.end_credit();
                self.renew_credit(self.disk.balance()?).map(|()| false)
            }
        }
    }

    fn renew_credit(&self, balance: Balance) -> io::Result<()> {
        let is_ample = balance.allows(Class::Data, AMPLE_BYTES)
            && self.disk.free_inodes()?.is_none_or(|free| free >= AMPLE_INODES);
        self.credit_bytes.store(self.segment_bytes() * u64::from(is_ample), Ordering::Relaxed);
        Ok(())
    }

    /// The next record has the volume measured.
    pub fn end_credit(&self) {
        self.credit_bytes.store(0, Ordering::Relaxed);
    }

    fn part_bytes(&self, balance: Balance) -> u64 {
        let (free_bytes, segment_bytes) = (balance.space.free_bytes, self.segment_bytes());
        if free_bytes < 2 * segment_bytes {
            return free_bytes / 2;
        }
        free_bytes.saturating_sub(segment_bytes * 9 / 4).max(segment_bytes / 8)
    }

    /// Takes the space for a rewrite's output, from the reserves if need be. A small one may go
    /// below the floor, as nothing else would ever free space.
    pub fn allocate_output(&self, file: &dyn File, bytes: u64) -> io::Result<()> {
        let floor_bytes = self.disk.balance()?.floor_bytes();
        // The balance would count this output's own reservation against it.
        let leaves = |left| io::Result::Ok(self.disk.space()?.free_bytes >= bytes + left);
        if !leaves(floor_bytes)? {
            self.disk.release_ballast()?;
            if !leaves(floor_bytes.min(bytes / 2))? {
                return Err(io::ErrorKind::StorageFull.into());
            }
        }
        file.allocate(bytes)
    }

    /// Earmarks one rewrite of what is stored, and tends the ballast. Returns the bytes free for records.
    pub fn tend(&self, stored_bytes: u64) -> io::Result<u64> {
        self.end_credit();
        let space = self.disk.space()?;
        self.segment_bytes.fetch_max(segment_bytes_for(space), Ordering::Relaxed);
        let quarter = self.segment_bytes() / 4;
        self.earmark.set(quarter + stored_bytes.min(5 * quarter));
        let balance = self.ballast.tend()?;
        self.renew_credit(balance)?;
        Ok(balance.bytes_for(Class::Data))
    }
}
