//! A key node's reserve of space, in which audited reads go on while the operator frees some more.
//! The audit leaves the last of it to control's log, key files and the lease counter.

use std::io;
use std::sync::Arc;

use keyfall_disk::{Balance, Ballast, Class, Disk, Earmark, Queue, Space};
use keyfall_member::Member;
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

pub struct Reserve {
    ballast: Arc<Ballast>,
    earmark: Earmark,
    at_start: Space,
}

impl Reserve {
    /// Call this before anything else writes to the data directory. It changes only a full disk.
    pub async fn open(data: &Arc<dyn Disk>) -> io::Result<Self> {
        let disk = data.clone();
        let open = move || {
            let (ballast, earmark) = (Ballast::open(&disk)?, disk.ledger().earmark());
            earmark.set(earmarked_bytes(disk.balance()?));
            Ok(Self { ballast, earmark, at_start: beyond_reserve(disk.balance()?) })
        };
        data.run(Queue::Writes, open).await
    }

    /// Tends the ballast until the handle is dropped. Call this only once the disk is known to be the
    /// node's own, since another's must not change.
    pub fn keep(self, report: impl Fn(Space) + Send + 'static) -> AbortOnDropHandle<()> {
        let Self { ballast, earmark, at_start } = self;
        report(at_start);
        AbortOnDropHandle::new(tokio::spawn(ballast.keep(move |balance| {
            let balance = balance.inspect(|it| earmark.set(earmarked_bytes(*it)));
            report(balance.map_or(Space { total_bytes: 0, free_bytes: 0 }, beyond_reserve));
        })))
    }

    /// The same, and puts the free space in the node's renewals and metrics.
    pub fn keep_for(self, member: Member) -> AbortOnDropHandle<()> {
        self.keep(move |Space { total_bytes, free_bytes }| {
            let stored_bytes = total_bytes.saturating_sub(free_bytes);
            member.update_load(|load| {
                (load.stored_bytes, load.free_bytes) = (stored_bytes, free_bytes)
            });
        })
    }
}
