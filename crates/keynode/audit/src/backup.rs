//! Copying chains between a key node and a backup. Both keep them in `audit`.

use std::collections::BTreeMap;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use keyfall_disk::{Disk, RealDisk};
use keyfall_proto::audit::{AuditProblem, ChainFault, ChainHead};
use tokio::time::sleep;

use crate::copy::{CHAIN_SUFFIX, ChainCopy, read_piece};
use keyfall_evidence::chain::{PIECE_BYTES, Tip};

/// Only an archive has it beside its chains.
pub const ARCHIVE_NAMES_FILE: &str = "names.json";
const LOOK_EVERY: Duration = Duration::from_millis(100);

fn audit_dir(data_dir: &Path) -> PathBuf {
    data_dir.join(crate::library::FOLDER)
}

/// Returns once the folder's chains are as long as `heads` say. Only reads, and may block.
pub async fn wait_for_heads(dir: &Path, heads: impl Iterator<Item = &ChainHead>) -> io::Result<()> {
    let disk = Arc::new(RealDisk::read_only(&audit_dir(dir))?);
    let entries = |chain: &str| match ChainCopy::peek(disk.clone(), chain.into()) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(0),
        copy => copy.map(|copy| copy.tip().entries),
    };
    for head in heads {
        while entries(&head.chain)? < head.entries {
            sleep(LOOK_EVERY).await;
        }
    }
    Ok(())
}

#[derive(Debug, Default)]
pub struct Copied {
    /// How many sound entries the target now has of each chain that the source has.
    pub entries: BTreeMap<String, u64>,
    /// Where damage has ended a chain early.
    pub problems: Vec<AuditProblem>,
}

impl Copied {
    fn note(&mut self, disk: &dyn Disk, chain: &str, (end, fault): (Tip, Option<ChainFault>)) {
        let (node, entry) = (disk.path().display().to_string(), end.entries + 1);
        let problem = |fault| AuditProblem { node, chain: chain.into(), entry, fault };
        self.problems.extend(fault.map(problem));
    }
}

/// Adds the entries that `to` lacks, checking each. Damage ends only its own chain, and a damaged
/// copy in `to` stays as it is. Blocks. `from` is only read, so its node may be running.
pub fn copy_chains(from: &Path, to: &Path, left_out: &[String]) -> io::Result<Copied> {
    let [source, target] = open_both(from, to)?;
    copy(&source, &target, left_out)
}

/// The same, for a folder that no node tends. It is read in full, and its damage is mended.
pub fn update_chains(from: &Path, to: &Path, left_out: &[String]) -> io::Result<Copied> {
    let [source, target] = open_both(from, to)?;
    let mut damaged = Vec::new();
    for chain in chains_on(&*target)? {
        damaged.push((mend(&source, &target, &chain)?, chain));
    }
    damaged.retain(|((_, fault), _)| fault.is_some());
    let mut copied = copy(&source, &target, left_out)?;
    for (flaw, chain) in damaged {
        copied.entries.entry(chain.clone()).and_modify(|entries| *entries = flaw.0.entries);
        copied.note(&*target, &chain, flaw);
    }
    Ok(copied)
}

/// The names of the folder's chains. Blocks.
pub fn chains_in(dir: &Path) -> io::Result<Vec<String>> {
    let dir = audit_dir(dir);
    if dir.try_exists()? { chains_on(&RealDisk::read_only(&dir)?) } else { Ok(Vec::new()) }
}

/// The folder's chains that have nothing beyond their `archived` heads. Only reads, and blocks.
pub fn chains_within<'a>(
    dir: &Path,
    archived: impl Iterator<Item = &'a ChainHead>,
) -> io::Result<Vec<String>> {
    let disk = Arc::new(RealDisk::read_only(&audit_dir(dir))?);
    let is_within = |head: &&ChainHead| {
        ChainCopy::peek(disk.clone(), head.chain.clone()).is_ok_and(|copy| copy.is_within(head))
    };
    Ok(archived.filter(is_within).map(|head| head.chain.clone()).collect())
}

/// Erases those chains. Blocks.
pub fn erase_chains_within<'a>(
    dir: &Path,
    archived: impl Iterator<Item = &'a ChainHead>,
) -> io::Result<()> {
    // One folder may have been given for a backup and for the archive itself.
    if audit_dir(dir).canonicalize()?.with_file_name(ARCHIVE_NAMES_FILE).try_exists()?
        || dir.join(ARCHIVE_NAMES_FILE).try_exists()?
    {
        return Ok(());
    }
    let disk = Arc::new(RealDisk::new(&audit_dir(dir))?);
    for head in archived {
        if let Ok(copy) = ChainCopy::peek(disk.clone(), head.chain.clone()) {
            copy.erase_if_within(head)?;
        }
    }
    Ok(())
}

fn open_both(from: &Path, to: &Path) -> io::Result<[Arc<dyn Disk>; 2]> {
    let (from, to) = (audit_dir(from), audit_dir(to));
    let (source, target) = (RealDisk::read_only(&from)?, RealDisk::new(&to)?);
    if from.canonicalize().ok() == Some(to.canonicalize()?) {
        let (from, to) = (from.display(), to.display());
        return Err(io::Error::other(format!("{from} and {to} are one folder; keep them apart")));
    }
    Ok([Arc::new(source), Arc::new(target)])
}

fn chains_on(disk: &dyn Disk) -> io::Result<Vec<String>> {
    let names = disk.list()?;
    Ok(names.iter().filter_map(|name| Some(name.strip_suffix(CHAIN_SUFFIX)?.into())).collect())
}

/// Writes the source's sound entries over the target's damage. Every copy has the same bytes, so
/// this takes nothing away, wherever it stops. Returns how far the target is sound then.
fn mend(
    source: &Arc<dyn Disk>,
    target: &Arc<dyn Disk>,
    chain: &str,
) -> io::Result<(Tip, Option<ChainFault>)> {
    let [theirs, ours] = [source, target].map(|disk| ChainCopy::empty(disk.clone(), chain.into()));
    let (start, fault) = ours.sound_end(Tip::origin(chain))?;
    let Some(from) = fault.and(theirs.file().ok()) else { return Ok((start, fault)) };
    let (to, (end, _)) = (ours.file()?, theirs.sound_end(start)?);
    for offset in (start.bytes..end.bytes).step_by(PIECE_BYTES) {
        // `copy` syncs it.
        to.write_at(&read_piece(&*from, offset, end)?, offset)?;
    }
    ours.sound_end(start)
}

fn copy(source: &Arc<dyn Disk>, target: &Arc<dyn Disk>, left_out: &[String]) -> io::Result<Copied> {
    let (present, mut copied) = (chains_on(&**target)?, Copied::default());
    for chain in chains_on(&**source)?.into_iter().filter(|chain| !left_out.contains(chain)) {
        let ours = match present.contains(&chain) {
            true => ChainCopy::open(target.clone(), chain.clone())?,
            false => ChainCopy::empty(target.clone(), chain.clone()),
        };
        let theirs = ChainCopy::empty(source.clone(), chain.clone());
        match theirs.file().and_then(|file| Ok((file, theirs.sound_end(ours.tip())?))) {
            // It has just been archived.
            Err(error) if error.kind() == io::ErrorKind::NotFound => continue,
            Err(_) => copied.note(&**source, &chain, (ours.tip(), Some(ChainFault::Unreadable))),
            Ok((file, (end, fault))) => {
                copied.note(&**source, &chain, (end, fault));
                let mut offset = ours.tip().bytes;
                while offset < end.bytes && !ours.is_stuck() {
                    let length = ours.append(offset, &read_piece(&*file, offset, end)?)?;
                    // A node takes back an append whose sync has failed.
                    offset = if length > offset { length } else { end.bytes };
                }
            }
        }
        copied.entries.insert(chain, ours.tip().entries);
    }
    target.sync_dir()?;
    Ok(copied)
}

#[cfg(test)]
mod tests {
    use keyfall_disk::{Access, MemoryDisk};
    use keyfall_proto::keys::Purpose;
    use keyfall_types::{KeyVersion, NodeId, TenantId};

    use super::*;
    use crate::Release;

    #[test]
    fn what_an_interrupted_copy_left_is_synced_by_the_next() {
        let release = Release { tenant: TenantId(1), version: KeyVersion(1), chunks: Vec::new() };
        let mut bytes = Vec::new();
        Tip::origin("a").write(&release.file(NodeId(1), Purpose::Read), &mut bytes);
        let [source, target] = [(); 2].map(|()| MemoryDisk::new(1 << 20));
        for disk in [&source, &target] {
            disk.create("a.chain", Access::Cached).unwrap().write_at(&bytes, 0).unwrap();
        }
        copy(&(Arc::new(source.clone()) as _), &(Arc::new(target.clone()) as _), &[]).unwrap();
        assert_eq!(target.synced_image().files(), source.files());
    }
}
