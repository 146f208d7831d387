//! Copying key files between a key node and a backup. A backup is laid out like a data directory,
//! with a backup key in the place of the root key.

use std::collections::BTreeSet;
use std::io;
use std::path::Path;
use std::sync::Arc;

use keyfall_disk::RealDisk;
use keyfall_proto::view::ClusterView;

use crate::files::{KeyFiles, file_name, keys_dir};
use crate::root::RootKeys;
use crate::roster::{KeyName, Roster};

/// A directory that holds `keys`, and the file with the key that seals them.
#[derive(Clone, Copy)]
pub struct KeyPlace<'a> {
    pub dir: &'a Path,
    pub sealing_key: &'a Path,
}

#[derive(Debug)]
pub struct CopiedKeys {
    pub copied: BTreeSet<KeyName>,
    /// Keys of the source that are destroyed. They were not copied.
    pub refused: usize,
    /// Files of the target whose keys are destroyed. They are gone.
    pub erased: usize,
}

/// Reads `from` without changing it, so its node may be running.
///
/// Both places may have missed a destruction that `view` shows, so the newest of the three decides.
pub async fn copy_keys(
    from: KeyPlace<'_>,
    to: KeyPlace<'_>,
    view: &ClusterView,
) -> io::Result<CopiedKeys> {
    let source = KeyFiles(Arc::new(RealDisk::read_only(&keys_dir(from.dir))?));
    let found = source.read_all(Arc::new(RootKeys::load(from.sealing_key)?)).await?;
    if found.is_empty() && !source.list().await?.is_empty() {
        let (key, dir) = (from.sealing_key.display(), from.dir.display());
        return Err(io::Error::other(format!(
            "{key} opens no key in {dir}; give the key that sealed them"
        )));
    }
    let sealing = RootKeys::load(to.sealing_key)?;
    let target = KeyFiles(Arc::new(RealDisk::new(&keys_dir(to.dir))?));
    let (theirs, ours) = (source.load_roster().await?, target.load_roster().await?);
    let newer = |a, b| std::cmp::max_by_key(a, b, |roster: &Roster| roster.revision);
    let roster = newer(Roster::of(view), newer(theirs, ours));

    let keys = found.into_iter().map(|(_, name, material)| (name, material));
    let (dead, live): (Vec<_>, Vec<_>) = keys.partition(|(name, _)| roster.is_dead(name));
    let copied: BTreeSet<_> = live.iter().map(|(name, _)| *name).collect();
    target.write(&live, sealing.current()).await?;

    let mut stale = target.list().await?;
    stale.retain(|(file, name)| {
        roster.is_dead(name)
            || (copied.contains(name) && *file != file_name(name, sealing.current()))
    });
    let erased = stale.iter().filter(|(_, name)| roster.is_dead(name)).count();
    target.save_roster(Arc::new(roster)).await?;
    target.erase(stale.into_iter().map(|(file, _)| file).collect()).await?;
    Ok(CopiedKeys { copied, refused: dead.len(), erased })
}
