//! Each volume of a node has a superblock, which says whose it is and how far it has come (rule 11).
//!
//! Control judges the age of the data directory, and that one's superblock judges the volumes in it.
//! A volume that names another owner or purpose stops the start, and nothing writes to it.

mod cluster_check;
mod format_4;
mod labels;
mod migration;
mod ownership;
mod root;
mod stamping;
mod stamps;
mod superblock;
#[cfg(test)]
mod tests;

use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use keyfall_disk::{Disk, Queue};
use keyfall_proto::lease::{ClusterId, DiskMark, Place};
use keyfall_proto::view::NodeKind;
use parking_lot::Mutex;

pub(crate) use self::cluster_check::check_cluster;
pub use self::labels::{is_unlabelled, refuse_unlabelled};
pub use self::migration::{migrate, needs_migration};
pub use self::ownership::is_about_a_stranger;
use self::root::RootFile;
pub(crate) use self::stamping::StampedVolume;
pub use self::stamps::KeysVolume;
pub use self::superblock::{Owner, SUPERBLOCK_FILE, Stamp, Superblock, VolumeKind};

/// One data directory, and the volumes in it. Clones share everything.
///
/// The methods that return an [`io::Result`] block, so call them through [`Self::run`].
#[derive(Clone)]
pub struct Volumes(Arc<Inner>);

struct Inner {
    data_dir: Arc<dyn Disk>,
    node_kind: NodeKind,
    /// The data directory's superblock, with any change that could not be written.
    root: Mutex<Superblock>,
    /// Held through each write, which `root` is not.
    root_file: Mutex<RootFile>,
    /// What its volumes said together as they were opened. An empty data directory knows less.
    claimed: Owner,
    is_format_4: AtomicBool,
    place: Option<Place>,
}

impl Volumes {
    /// Refuses a stranger's volume, and a key node's missing mount. It writes only to a data
    /// directory that nobody has claimed.
    pub fn open(data_dir: Arc<dyn Disk>, name: &str, node_kind: NodeKind) -> io::Result<Self> {
        let found = root::read(&*data_dir)?;
        let me = Owner { name: name.into(), cluster: None, node: None };
        format_4::check_name(&*data_dir, &me, found.as_ref().map(|(root, _)| root))?;
        let root = found.as_ref().map(|(root, _)| root);
        let claimed = ownership::check_all(&*data_dir, node_kind, root, me.clone())?;
        if node_kind != NodeKind::Storage {
            ownership::check_mounts(&*data_dir, root)?;
        }
        let (mut root, file) = found.map_or_else(|| root::create(&*data_dir, me), Ok)?;
        root.owner.name = name.into();
        let is_format_4 = file.is_format_4().into();
        let place = place_of(&*data_dir, &root);
        let (root, root_file) = (Mutex::new(root), Mutex::new(file));
        Ok(Self(Arc::new(Inner {
            data_dir,
            node_kind,
            root,
            root_file,
            claimed,
            is_format_4,
            place,
        })))
    }

    pub(crate) fn place(&self) -> Option<Place> {
        self.0.place
    }

    /// What format 6 has of a place.
    pub(crate) fn segments_depth(&self) -> Option<u32> {
        self.0.place.filter(|_| self.0.node_kind == NodeKind::Storage).map(|it| it.segments_depth)
    }

    pub fn data_dir(&self) -> &Arc<dyn Disk> {
        &self.0.data_dir
    }

    /// `None` unless the data directory has been part of a running cluster.
    pub fn mark(&self) -> Option<DiskMark> {
        self.0.root.lock().mark()
    }

    /// `None` unless one of the volumes has been part of a running cluster.
    pub fn cluster(&self) -> Option<ClusterId> {
        self.0.root.lock().owner.cluster.or(self.0.claimed.cluster)
    }

    /// Runs `job` on one of the data directory's threads.
    pub fn run<T, F>(&self, job: F) -> impl Future<Output = T> + Send + use<T, F>
    where
        T: Send + 'static,
        F: FnOnce(&Self) -> T + Send + 'static,
    {
        let volumes = self.clone();
        self.0.data_dir.run(Queue::Writes, move || job(&volumes))
    }
}

/// An empty directory with the node's earlier one beside it has left a disk behind, so its site is new.
/// A copy does not count, since an operator may keep one for long.
fn place_of(data_dir: &dyn Disk, root: &Superblock) -> Option<Place> {
    let beside = if root.mark().is_none() { data_dir.folders_beside() } else { Vec::new() };
    let earlier = beside.iter().filter_map(|folder| {
        let (found, _) = root::read(&**folder).ok()??;
        let is_copy =
            found.disk.notes.iter().any(|(kind, it)| it.is_of_another_file(&**folder, *kind));
        let is_own = found.owner.name == root.owner.name && found.mark().is_some();
        (is_own && !is_copy).then_some(found.volume.0)
    });
    let renamed = earlier.fold(0, u64::wrapping_add);
    Some(Place {
        segments_depth: data_dir.depth_of("segments")?,
        catalog_depth: data_dir.depth_of("catalog")?,
        site: data_dir.site().unwrap_or_default().wrapping_add(renamed),
    })
}

/// Refuses a stranger's volume, for a program that only reads the data directory.
pub fn check_volumes(data_dir: &dyn Disk, name: &str, node_kind: NodeKind) -> io::Result<()> {
    let (root, file) = root::read(data_dir)?.unzip();
    let me = Owner { name: name.into(), cluster: None, node: None };
    format_4::check_name(data_dir, &me, root.as_ref())?;
    ownership::check_all(data_dir, node_kind, root.as_ref(), me)?;
    let is_format_4 = file.is_some_and(|file| file.is_format_4());
    labels::check_unlabelled(data_dir, name, node_kind, is_format_4).map(drop)
}

/// See [`Volumes::mark`].
pub fn read_disk_mark(data_dir: &dyn Disk) -> io::Result<Option<DiskMark>> {
    Ok(root::read(data_dir)?.and_then(|(root, _)| root.mark()))
}

/// A file that a node has made in `data_dir`, if one has run there.
pub fn claim_file(data_dir: &Path) -> io::Result<Option<PathBuf>> {
    let names = [SUPERBLOCK_FILE].into_iter().chain(format_4::CLAIM_FILES);
    Ok(keyfall_disk::existing(names.map(|name| data_dir.join(name)))?.into_iter().next())
}
