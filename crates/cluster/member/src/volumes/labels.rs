//! Gives a volume its first superblock, and judges one that has none.
//!
//! Only format 4 left files in a volume without a superblock. An empty file of that name says that the
//! volume is this node's all the same: the node makes one until it knows its cluster, and an operator may.

use std::io;

use keyfall_disk::{Disk, SlotFile};
use keyfall_proto::view::NodeKind;
use keyfall_types::Incarnation;

use super::ownership::{Stranger, read};
use super::{Owner, SUPERBLOCK_FILE, Superblock, VolumeKind, Volumes};

/// The volumes that get no stamps.
fn unstamped(node_kind: NodeKind) -> &'static [VolumeKind] {
    match node_kind {
        NodeKind::Storage => &[VolumeKind::Catalog],
        NodeKind::KeyVoter => &[VolumeKind::Control, VolumeKind::Audit],
        NodeKind::KeyLearner => &[VolumeKind::Audit],
    }
}

/// See [`Volumes::is_unlabelled`].
pub fn is_unlabelled(data_dir: &dyn Disk, kind: VolumeKind) -> bool {
    let file = format!("{}/{SUPERBLOCK_FILE}", kind.path(Incarnation::FIRST));
    data_dir.open_to_read(&file).is_err_and(|it| it.kind() == io::ErrorKind::NotFound)
}

/// See [`Volumes::refuse_unlabelled`].
pub fn refuse_unlabelled(
    data_dir: &dyn Disk,
    name: &str,
    kind: VolumeKind,
    what: &str,
) -> io::Error {
    let folder = data_dir.path().join(kind.path(Incarnation::FIRST));
    io::Error::other(Stranger(format!(
        "{} holds {what}; mount {kind} of this node, {name}, there, or an empty volume. If this is \
         the node's own volume, make the empty file {}",
        folder.display(),
        folder.join(SUPERBLOCK_FILE).display()
    )))
}

/// Only a data directory of format 4 may have a used `control/` or `audit/` without a superblock.
/// Returns those that are unused, and have none.
pub(super) fn check_unlabelled(
    data_dir: &dyn Disk,
    name: &str,
    node_kind: NodeKind,
    is_format_4: bool,
) -> io::Result<Vec<VolumeKind>> {
    let mut unused = Vec::new();
    let kinds = unstamped(node_kind).iter().copied();
    for kind in kinds.filter(|it| *it != VolumeKind::Catalog && is_unlabelled(data_dir, *it)) {
        match is_used(data_dir, kind) {
            Ok(true) if is_format_4 => {}
            Ok(true) => {
                let what = format!("{kind} of an unknown node, with no superblock");
                return Err(refuse_unlabelled(data_dir, name, kind, &what));
            }
            Err(error) if error.kind() != io::ErrorKind::NotFound => return Err(error),
            _ => unused.push(kind),
        }
    }
    Ok(unused)
}

fn is_used(data_dir: &dyn Disk, kind: VolumeKind) -> io::Result<bool> {
    let folder = data_dir.folder(&kind.path(Incarnation::FIRST))?;
    Ok(match kind {
        VolumeKind::Control => folder.folders()?.iter().any(|it| it.parse::<u32>().is_ok()),
        _ => folder.list()?.iter().any(|name| name.ends_with(".chain")),
    })
}

impl Volumes {
    /// Whether the volume has not even an empty superblock, so that only its contents show its owner.
    pub fn is_unlabelled(&self, kind: VolumeKind) -> bool {
        is_unlabelled(&*self.0.data_dir, kind)
    }

    /// Whether a key node's volume has a sound superblock.
    pub fn names_its_owner(&self, kind: VolumeKind) -> bool {
        read(&*self.0.data_dir, &kind.path(Incarnation::FIRST)).is_ok_and(|found| found.is_some())
    }

    /// The error for an [unlabelled](Self::is_unlabelled) volume that holds `what`.
    pub fn refuse_unlabelled(&self, kind: VolumeKind, what: &str) -> io::Error {
        refuse_unlabelled(&*self.0.data_dir, &self.0.root.lock().owner.name, kind, what)
    }

    /// A key node calls this before it writes to `control/` or `audit/`. It claims those that are unused.
    pub fn claim_unlabelled(&self) -> io::Result<()> {
        let (data_dir, name) = (&*self.0.data_dir, self.0.root.lock().owner.name.clone());
        for kind in check_unlabelled(data_dir, &name, self.0.node_kind, self.is_format_4())? {
            self.claim(kind)?;
        }
        Ok(())
    }

    /// Says that an [unlabelled](Self::is_unlabelled) volume is this node's.
    pub fn claim(&self, kind: VolumeKind) -> io::Result<()> {
        self.0.data_dir.folder(&kind.path(Incarnation::FIRST))?.replace_file(SUPERBLOCK_FILE, &[])
    }

    pub(super) fn label_audit_after_format_4(&self) {
        if self.0.node_kind != NodeKind::Storage {
            self.label_volumes();
        }
    }

    /// Names this node in the volumes that get no stamps. One that is full waits for the next start.
    pub(crate) fn label_volumes(&self) {
        for kind in unstamped(self.0.node_kind) {
            if let Err(error) = self.label(*kind) {
                tracing::warn!(%error, "cannot name this node in the volume of {kind}");
            }
        }
    }

    fn label(&self, kind: VolumeKind) -> io::Result<()> {
        let Superblock { mut owner, stamp, .. } = self.0.root.lock().clone();
        // Every key node has every chain, so nothing shows which of them format 4 had this audit on.
        if kind == VolumeKind::Audit && self.is_format_4() {
            owner = Owner { name: String::new(), node: None, ..owner };
        }
        let path = kind.path(stamp.incarnation);
        let found = read(&*self.0.data_dir, &path)?;
        if found.is_some_and(|it| !it.owner.name.is_empty() || owner.name.is_empty()) {
            return Ok(());
        }
        let (folder, first) =
            (self.0.data_dir.folder(&path)?, Superblock::first(owner, kind, stamp));
        let created = SlotFile::create(&*folder, SUPERBLOCK_FILE, &first, 0);
        if created.is_err() && self.is_unlabelled(kind) {
            // That takes no space, and lets a start after the rise of the format accept the volume.
            folder.replace_file(SUPERBLOCK_FILE, &[])?;
        }
        created.map(drop)
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use keyfall_disk::MemoryDisk;
    use keyfall_proto::lease::{ClusterId, DiskMark};
    use keyfall_types::{FormatVersion, NodeId};

    use super::*;

    fn start(disk: &MemoryDisk, node: u32, format: FormatVersion) -> io::Result<Volumes> {
        let name = format!("key-{node}");
        let volumes = Volumes::open(Arc::new(disk.clone()), &name, NodeKind::KeyVoter)?;
        volumes.claim_unlabelled()?;
        let (incarnation, counter, era) = Default::default();
        let mark = DiskMark { cluster: ClusterId(7), incarnation, counter, trusted: true, era };
        volumes.register(NodeId(node), mark)?;
        volumes.label_volumes();
        volumes.run_in(format)?;
        Ok(volumes)
    }

    fn fill(disk: &MemoryDisk) {
        disk.folder("control").unwrap().folder("1").unwrap().replace_file("state", b"1").unwrap();
        disk.folder("audit").unwrap().replace_file("n1-s1.chain", b"1").unwrap();
    }

    /// As the earlier release left it.
    fn unlabelled_format_4(node: u32) -> MemoryDisk {
        let disk = MemoryDisk::new(1 << 20);
        start(&disk, node, FormatVersion::V4).unwrap();
        fill(&disk);
        ["control/superblock", "audit/superblock"].iter().for_each(|it| disk.remove(it).unwrap());
        disk
    }

    fn exchange_audits(one: &dyn Disk, other: &dyn Disk) {
        let file = "audit/superblock";
        let labels = [other, one].map(|disk| disk.read_file(file).unwrap().unwrap());
        for (disk, label) in [one, other].into_iter().zip(labels) {
            disk.folder("audit").unwrap().replace_file(SUPERBLOCK_FILE, &label).unwrap();
        }
    }

    #[test]
    fn a_used_volume_without_a_superblock_is_refused_until_an_operator_vouches_for_it() {
        for (folder, has_run) in
            ["control", "audit"].into_iter().flat_map(|it| [(it, true), (it, false)])
        {
            let disk = MemoryDisk::new(1 << 20);
            start(&disk, 1, FormatVersion::V5).unwrap();
            fill(&disk);
            disk.at(folder).remove(SUPERBLOCK_FILE).unwrap();
            if !has_run {
                disk.remove(SUPERBLOCK_FILE).unwrap();
            }
            let before = disk.at(folder).files();
            let refusal = start(&disk, 1, FormatVersion::V5).err().expect("it was taken");
            assert!(refusal.to_string().contains(&format!("{folder} holds")), "{refusal}");
            assert_eq!(disk.at(folder).files(), before);
            disk.folder(folder).unwrap().replace_file(SUPERBLOCK_FILE, &[]).unwrap();
            start(&disk, 1, FormatVersion::V5).unwrap();
            assert_eq!(read(&disk, folder).unwrap().unwrap().owner.name, "key-1");
        }
    }

    #[test]
    fn a_start_that_loses_power_before_it_registers_keeps_its_volumes() {
        let disk = MemoryDisk::new(1 << 20);
        let volumes = Volumes::open(Arc::new(disk.clone()), "key-1", NodeKind::KeyVoter).unwrap();
        volumes.claim_unlabelled().unwrap();
        fill(&disk);
        start(&disk.synced_image(), 1, FormatVersion::V5).unwrap();
    }

    #[test]
    fn audits_that_were_exchanged_at_an_upgrade_can_go_home_until_the_format_rises() {
        let disks = [1, 2].map(unlabelled_format_4);
        let start_both =
            |format| [1, 2].map(|it| start(&disks[it as usize - 1], it, format).is_ok());
        assert_eq!(start_both(FormatVersion::V4), [true; 2]);
        exchange_audits(&disks[0], &disks[1]);
        assert_eq!(start_both(FormatVersion::V5), [true; 2]);
        exchange_audits(&disks[0], &disks[1]);
        assert_eq!(start_both(FormatVersion::V5), [false; 2]);
    }
}
