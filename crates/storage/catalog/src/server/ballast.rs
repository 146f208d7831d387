//! Holds some space on a volume that the catalog does not share with the segments and their ballast.
//! If something else fills it, that space lets the node write its Raft log, and start.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use keyfall_disk::{Access, Disk, Queue};
use tokio::time::sleep;

use super::FOLDER;

const BALLAST: &str = "ballast";
const SEGMENTS: &str = "segments";
const TEND_EVERY: Duration = Duration::from_millis(250);

/// Returns whether the volume is full.
fn release_if_full(catalogs: &dyn Disk) -> io::Result<bool> {
    let space = catalogs.space()?;
    let is_full = space.free_bytes < space.headroom_bytes() / 16;
    if is_full && catalogs.open(BALLAST, Access::Cached).is_ok() {
        tracing::error!(folder = %catalogs.path().display(), "the volume is full; free some space");
        catalogs.remove(BALLAST)?;
    }
    Ok(is_full)
}

/// Returns whether the ballast is whole. It takes nothing of the headroom.
fn tend(catalogs: &dyn Disk, is_whole: bool) -> io::Result<bool> {
    if release_if_full(catalogs)? {
        return Ok(false);
    }
    let space = catalogs.space()?;
    let bytes = space.headroom_bytes() / 2;
    if is_whole || space.free_bytes < space.headroom_bytes() + bytes {
        return Ok(is_whole);
    }
    // One that was copied may have its size and no blocks.
    catalogs.remove(BALLAST)?;
    catalogs.create(BALLAST, Access::Cached)?.allocate(bytes).map(|()| true)
}

/// For a start, before the catalog writes. Returns its folder, if that needs a ballast. Blocks.
pub fn prepare(data_dir: &dyn Disk) -> io::Result<Option<Arc<dyn Disk>>> {
    if data_dir.share_a_volume(FOLDER, SEGMENTS) {
        return Ok(None);
    }
    let catalogs = data_dir.folder(FOLDER)?;
    release_if_full(&*catalogs).map(|_| Some(catalogs))
}

pub async fn keep(catalogs: Arc<dyn Disk>) {
    let mut is_whole = false;
    loop {
        let folder = catalogs.clone();
        let tended = catalogs.run(Queue::Writes, move || tend(&*folder, is_whole)).await;
        is_whole = tended.unwrap_or(false);
        sleep(TEND_EVERY).await;
    }
}
