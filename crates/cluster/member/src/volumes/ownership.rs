//! Tells a node's own volumes from those of another cluster, another node or another folder.

use std::io;
use std::path::Path;

use keyfall_disk::{Disk, SlotFile, is_refusal};
use keyfall_proto::lease::ClusterId;
use keyfall_proto::view::NodeKind;
use keyfall_types::{Incarnation, NodeId, VolumeId};

use super::{Owner, SUPERBLOCK_FILE, Stamp, Superblock, VolumeKind, Volumes, format_4};

/// An operator makes this file in a folder that is no longer meant to be a mount.
const NO_MOUNT_FILE: &str = "no-mount";
const KEY_NODES_VOLUMES: [VolumeKind; 3] =
    [VolumeKind::Control, VolumeKind::Keys, VolumeKind::Audit];

fn volumes_of(node_kind: NodeKind) -> &'static [VolumeKind] {
    match node_kind {
        NodeKind::Storage => &[VolumeKind::Segments, VolumeKind::Catalog, VolumeKind::CatalogLog],
        NodeKind::KeyVoter | NodeKind::KeyLearner => &KEY_NODES_VOLUMES,
    }
}

#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub(super) struct Stranger(pub String);

/// Whether a volume was refused, so that nothing may write to it.
pub fn is_about_a_stranger(error: &io::Error) -> bool {
    error.get_ref().is_some_and(|cause| cause.is::<Stranger>())
}

fn differ<T: PartialEq>(one: Option<T>, other: Option<T>) -> bool {
    one.zip(other).is_some_and(|(one, other)| one != other)
}

/// `found` is at `path`, where `wanted` belongs. What either side does not know yet is no difference.
pub(super) fn check(
    path: &Path,
    (owner, kind): (&Owner, VolumeKind),
    (me, wanted): (&Owner, VolumeKind),
) -> io::Result<()> {
    let is_other_name = !owner.name.is_empty() && owner.name != me.name;
    let which = if differ(owner.cluster, me.cluster) {
        " of another cluster"
    } else if owner.name == me.name && differ(owner.node, me.node) {
        ", another node of that name"
    } else if is_other_name || kind != wanted {
        ""
    } else {
        return Ok(());
    };
    Err(io::Error::other(Stranger(format!(
        "{} holds {kind} of {}{which}; mount {wanted} of this node, {}, there, or an empty volume",
        path.components().as_path().display(),
        if owner.name.is_empty() { "a node" } else { &owner.name },
        me.name
    ))))
}

/// `None` if the volume at `path` has no superblock, or a damaged one. Any sound slot names the owner.
pub(super) fn read(data_dir: &dyn Disk, path: &str) -> io::Result<Option<Superblock>> {
    let Some(file) = SlotFile::open(data_dir, &format!("{path}/{SUPERBLOCK_FILE}"))? else {
        return Ok(None);
    };
    let slots = file.read()?;
    // The error may pass, and the file then show another owner.
    slots.newest.map_or_else(|| slots.refusal.map_or(Ok(None), Err), |it| Ok(Some(it)))
}

/// Returns `me`, with whatever more the volumes know of it.
pub(super) fn check_all(
    data_dir: &dyn Disk,
    node_kind: NodeKind,
    root: Option<&Superblock>,
    mut me: Owner,
) -> io::Result<Owner> {
    let incarnation = root.map_or(Incarnation::FIRST, |root| root.stamp.incarnation);
    let has_run = root.is_some_and(|root| root.mark().is_some());
    let mut accept = |wanted: VolumeKind, owner: &Owner, kind| {
        check(&data_dir.path().join(wanted.path(incarnation)), (owner, kind), (&me, wanted))?;
        (me.cluster, me.node) = (me.cluster.or(owner.cluster), me.node.or(owner.node));
        io::Result::Ok(())
    };
    // Format 4 may have lost the name.
    if let Some(root) = root.filter(|root| !root.owner.name.is_empty()) {
        accept(VolumeKind::Data, &root.owner, root.kind)?;
    }
    for wanted in volumes_of(node_kind).iter().copied() {
        let path = wanted.path(incarnation);
        let note = root.and_then(|root| root.disk.notes.get(&wanted));
        let may_be_own =
            || has_run && !note.is_some_and(|it| it.is_of_another_file(data_dir, wanted));
        let found = match read(data_dir, &path) {
            // A node whose segments do not read still serves its ranges. Each stamp checks them again.
            Err(error) if is_refusal(&error) && wanted == VolumeKind::Segments && may_be_own() => {
                None
            }
            read => read.map_err(data_dir.naming(&format!("{path}/{SUPERBLOCK_FILE}")))?,
        };
        let found = found.map(|it| (it.owner, it.kind));
        if let Some((owner, kind)) = found.or_else(|| format_4::owner_of(data_dir, wanted)) {
            accept(wanted, &owner, kind)?;
        }
    }
    Ok(me)
}

/// Without its volume a key node would fill the folder beneath, and leave keys in both.
pub(super) fn check_mounts(data_dir: &dyn Disk, root: Option<&Superblock>) -> io::Result<()> {
    format_4::check_mounts(data_dir)?;
    for kind in root.iter().flat_map(|root| &root.disk.mounts) {
        let folder = kind.path(Incarnation::FIRST);
        let waiver = format!("{folder}/{NO_MOUNT_FILE}");
        if !data_dir.is_mount(&folder) && data_dir.open_to_read(&waiver).is_err() {
            return Err(io::Error::other(format!(
                "{} was a mount, and is none now; mount {kind} there. If that volume is gone for \
                 good, erase it, and make the empty file {}",
                data_dir.path().join(&folder).display(),
                data_dir.path().join(&waiver).display()
            )));
        }
    }
    Ok(())
}

impl Volumes {
    /// Reads every superblock again, and refuses any that names another cluster.
    pub fn check_cluster(&self, cluster: ClusterId) -> io::Result<()> {
        self.check_owner(Some(cluster), None)
    }

    pub(crate) fn check_node(&self, node: NodeId) -> io::Result<()> {
        if differ(self.0.claimed.node, Some(node)) {
            return self.check_owner(None, Some(node));
        }
        Ok(())
    }

    pub(super) fn check_owner(
        &self,
        cluster: Option<ClusterId>,
        node: Option<NodeId>,
    ) -> io::Result<()> {
        let root = self.0.root.lock().clone();
        let me = Owner { name: root.owner.name.clone(), cluster, node };
        check_all(&*self.0.data_dir, self.0.node_kind, Some(&root), me).map(drop)
    }

    /// A key node calls this before it writes to its volumes. Later starts then insist on these mounts.
    pub fn note_mounts(&self) -> io::Result<()> {
        let (data_dir, path) = (&self.0.data_dir, |kind: VolumeKind| kind.path(Incarnation::FIRST));
        let mounts = KEY_NODES_VOLUMES.into_iter().filter(|it| data_dir.is_mount(&path(*it)));
        let mounts = mounts.collect();
        if self.0.root.lock().disk.mounts != mounts {
            self.update(|root| root.disk.mounts = mounts)?;
        }
        // A waiver that stayed beneath a later mount would excuse that one's absence too.
        for folder in KEY_NODES_VOLUMES.map(path) {
            if data_dir.open_to_read(&format!("{folder}/{NO_MOUNT_FILE}")).is_ok() {
                data_dir.folder(&folder)?.remove(NO_MOUNT_FILE)?;
            }
        }
        Ok(())
    }
}

impl Superblock {
    pub(super) fn first(owner: Owner, kind: VolumeKind, stamp: Stamp) -> Self {
        let (volume, disk) = (VolumeId(rand::random()), Default::default());
        Self { serial: 0, owner, kind, volume, stamp, disk }
    }
}
