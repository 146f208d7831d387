//! Keeps space on a key node's disk for control's log, key files and the lease counter.
//!
//! A ballast file holds space, and gives it up as the disk fills, so that audited reads go on while
//! the operator frees space. The audit is the only thing that grows without end, and it leaves the
//! last of the disk to the rest.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use keyfall_disk::{Access, Disk, Queue, Space};
use keyfall_member::Member;
use tokio::sync::watch;
use tokio::time::sleep;
use tokio_util::task::AbortOnDropHandle;

const BALLAST: &str = "ballast";
const MAX_FLOOR_BYTES: u64 = 16 << 20;
const BALLAST_FLOORS: u64 = 4;
const NO_SPACE: Space = Space { total_bytes: 0, free_bytes: 0 };
const TEND_EVERY: Duration = Duration::from_millis(250);

/// What the audit leaves free.
fn floor_bytes(space: Space) -> u64 {
    (space.total_bytes / 64).min(MAX_FLOOR_BYTES)
}

/// Blocks.
pub(crate) fn check_space(disk: &dyn Disk) -> io::Result<()> {
    let space = disk.space()?;
    let why = "the disk is full; free some space, or run `keyfall audit archive`";
    let has_space = space.free_bytes >= floor_bytes(space);
    if has_space { Ok(()) } else { Err(io::Error::new(io::ErrorKind::StorageFull, why)) }
}

/// Sizes the ballast so that twice the floor is free, if it can be. Counts as free only what lies
/// beyond the ballast and that: nothing while the reserve is being used.
fn tend(disk: &dyn Disk) -> io::Result<Space> {
    let file = match disk.open(BALLAST, Access::Cached) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => {
            disk.create(BALLAST, Access::Cached)
        }
        opened => opened,
    }?;
    let (space, size) = (disk.space()?, file.size()?);
    let floor = floor_bytes(space).max(1);
    let spare = (space.free_bytes.saturating_add(size)).saturating_sub(2 * floor);
    let wanted = (spare / floor).min(BALLAST_FLOORS) * floor;
    if wanted < size {
        file.truncate(wanted)?;
    } else if wanted > size {
        file.allocate(wanted)?;
    }
    Ok(Space { free_bytes: spare.saturating_sub(BALLAST_FLOORS * floor), ..space })
}

/// Tends the ballast until it is dropped.
pub struct Reserve {
    space: watch::Receiver<Space>,
    tasks: Vec<AbortOnDropHandle<()>>,
}

impl Reserve {
    /// Call this before anything else writes to the data directory.
    pub async fn start(data: Arc<dyn Disk>) -> Self {
        let tend_once = move || {
            let disk = data.clone();
            data.run(Queue::Reads, move || tend(&*disk).unwrap_or(NO_SPACE))
        };
        let (sender, space) = watch::channel(tend_once().await);
        let tending = tokio::spawn(async move {
            loop {
                sleep(TEND_EVERY).await;
                sender.send_replace(tend_once().await);
            }
        });
        Self { space, tasks: vec![AbortOnDropHandle::new(tending)] }
    }

    /// A ballast that was copied may have its size and no blocks. Call this only once the disk is
    /// known to be the node's own, since another's must not change.
    pub async fn renew_ballast(data: &Arc<dyn Disk>) {
        let disk = data.clone();
        let renew = move || {
            disk.open(BALLAST, Access::Cached)?.truncate(0)?;
            tend(&*disk)
        };
        _ = data.run(Queue::Reads, renew).await;
    }

    /// Puts the free space in the node's renewals and metrics.
    pub fn report_to(&mut self, member: Member) {
        let mut space = self.space.clone();
        self.tasks.push(AbortOnDropHandle::new(tokio::spawn(async move {
            loop {
                let Space { total_bytes, free_bytes } = *space.borrow_and_update();
                member.update_load(|load| {
                    (load.stored_bytes, load.free_bytes) =
                        (total_bytes.saturating_sub(free_bytes), free_bytes)
                });
                if space.changed().await.is_err() {
                    return;
                }
            }
        })));
    }
}
