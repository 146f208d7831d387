//! A key node's reserve of space, in which audited reads go on while the operator frees some more.
//! The audit leaves the last of it to control's log, key files and the lease counter.

use std::io;
use std::sync::Arc;

use futures::future::join_all;
use keyfall_disk::{Balance, Ballast, Class, Disk, Earmark, Queue, Space};
use keyfall_member::{Member, VolumeKind};
use keyfall_proto::audit::is_nearly_full;
use keyfall_types::Incarnation;
use parking_lot::Mutex;
use tokio_util::task::AbortOnDropHandle;

/// Of what the audit leaves free.
const EARMARKED_MULTIPLE: u64 = 4;

/// Blocks.
pub(crate) fn check_space(disk: &dyn Disk) -> io::Result<()> {
    let why = "the disk is full; free some space, or run `keyfall audit archive`";
    let balance = disk.balance()?;
    if !balance.allows(Class::Audit, 0) {
        return Err(io::Error::new(io::ErrorKind::StorageFull, why));
    }
    // The size of the write is not known yet.
    let may_need_ballast = balance.space.free_bytes < balance.kept_from(Class::Audit);
    if may_need_ballast { disk.release_ballast() } else { Ok(()) }
}

fn earmarked_bytes(balance: Balance) -> u64 {
    EARMARKED_MULTIPLE * balance.kept_from(Class::Audit)
}

/// Nothing counts as free once the audit is about to use the reserve.
fn beyond_reserve(balance: Balance) -> Space {
    let reserve = balance.earmarked_bytes + balance.kept_from(Class::Audit);
    Space { free_bytes: balance.bytes_for(Class::Audit).saturating_sub(reserve), ..balance.space }
}

/// Has a ballast on each of the node's volumes.
pub struct Reserve(Vec<Volume>);

struct Volume {
    ballast: Arc<Ballast>,
    earmark: Earmark,
    at_start: Space,
}

impl Volume {
    /// Blocks.
    fn open(folder: &Arc<dyn Disk>) -> io::Result<Self> {
        let (ballast, earmark) = (Ballast::open(folder)?, folder.ledger().earmark());
        earmark.set(earmarked_bytes(folder.balance()?));
        Ok(Self { ballast, earmark, at_start: beyond_reserve(folder.balance()?) })
    }

    async fn keep(self, report: impl Fn(Space)) {
        let Self { ballast, earmark, .. } = self;
        let tended = ballast.clone();
        let note = move |balance: io::Result<Balance>| {
            let balance = balance.inspect(|it| earmark.set(earmarked_bytes(*it)));
            let space = balance.map_or(Space { total_bytes: 0, free_bytes: 0 }, beyond_reserve);
            // Free bytes are of no use without inodes.
            report(if tended.lacks_inodes() { Space { free_bytes: 0, ..space } } else { space });
        };
        ballast.keep(note).await;
    }
}

/// One that `status` warns of comes first, since a small volume has few free bytes even when empty.
fn fullest(spaces: &[Space]) -> Space {
    let rank = |it: &&Space| {
        let stored_bytes = it.total_bytes.saturating_sub(it.free_bytes);
        (!is_nearly_full(stored_bytes, it.free_bytes), it.free_bytes)
    };
    *spaces.iter().min_by_key(rank).expect("the data directory is on a volume")
}

impl Reserve {
    /// Call this before anything else writes to the data directory. It changes only a full disk.
    pub async fn open(data: &Arc<dyn Disk>) -> io::Result<Self> {
        let disk = data.clone();
        let open = move || {
            let (mut volumes, mut ledgers) = (vec![Volume::open(&disk)?], vec![disk.ledger()]);
            let present = disk.list_folders()?;
            let names = [VolumeKind::Audit, VolumeKind::Control, VolumeKind::Keys]
                .map(|kind| kind.path(Incarnation::FIRST));
            for name in names.iter().filter(|name| present.contains(name)) {
                let folder = disk.folder(name)?;
                if !ledgers.iter().any(|known| Arc::ptr_eq(known, &folder.ledger())) {
                    ledgers.push(folder.ledger());
                    volumes.push(Volume::open(&folder)?);
                }
            }
            Ok(Self(volumes))
        };
        data.run(Queue::Writes, open).await
    }

    /// Tends the ballasts until the handle is dropped, and reports the fullest volume. Call this only
    /// once the disk is known to be the node's own, since another's must not change.
    pub fn keep(self, report: impl Fn(Space) + Send + Sync + 'static) -> AbortOnDropHandle<()> {
        let spaces = Mutex::new(Vec::from_iter(self.0.iter().map(|volume| volume.at_start)));
        report(fullest(&spaces.lock()));
        AbortOnDropHandle::new(tokio::spawn(async move {
            let note = &|place: usize, space| {
                let mut spaces = spaces.lock();
                spaces[place] = space;
                report(fullest(&spaces));
            };
            let keep = |(place, volume): (_, Volume)| volume.keep(move |space| note(place, space));
            join_all(Vec::from_iter(self.0.into_iter().enumerate().map(keep))).await;
        }))
    }

    /// The same, and puts the free space in the node's renewals and metrics.
    pub fn keep_for(self, member: Member) -> AbortOnDropHandle<()> {
        let ballasts = Vec::from_iter(self.0.iter().map(|volume| volume.ballast.clone()));
        self.keep(move |Space { total_bytes, free_bytes }| {
            let spare_inodes = member.view().inodes_for_revocations();
            ballasts.iter().for_each(|ballast| ballast.hold_further_inodes(spare_inodes));
            let stored_bytes = total_bytes.saturating_sub(free_bytes);
            member.update_load(|load| {
                (load.stored_bytes, load.free_bytes) = (stored_bytes, free_bytes)
            });
        })
    }
}
