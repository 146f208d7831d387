//! Copying chains between a key node and a backup. Both keep them in `audit`.

use std::collections::BTreeMap;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use keyfall_disk::{Access, Disk, RealDisk};
use keyfall_proto::audit::ChainHead;
use tokio::time::sleep;

use crate::copy::{CHAIN_SUFFIX, ChainCopy};
use crate::frame::PIECE_BYTES;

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

/// Adds the entries that `to` lacks, checking each, and returns how many each chain then has.
/// Blocks. `from` is only read, so its node may be running.
pub fn copy_chains(from: &Path, to: &Path) -> io::Result<BTreeMap<String, u64>> {
    let (from, to) = (audit_dir(from), audit_dir(to));
    let (source, target) = (RealDisk::read_only(&from)?, RealDisk::new(&to)?);
    if from.canonicalize().ok() == Some(to.canonicalize()?) {
        let (from, to) = (from.display(), to.display());
        return Err(io::Error::other(format!("{from} and {to} are one folder; keep them apart")));
    }
    copy(&source, &(Arc::new(target) as _))
}

fn copy(source: &dyn Disk, target: &Arc<dyn Disk>) -> io::Result<BTreeMap<String, u64>> {
    let present = target.list()?;
    let (mut entries, mut piece) = (BTreeMap::new(), vec![0; PIECE_BYTES]);
    for name in source.list()? {
        let Some(chain) = name.strip_suffix(CHAIN_SUFFIX) else { continue };
        let file = match source.open(&name, Access::Cached) {
            // It has just been archived.
            Err(error) if error.kind() == io::ErrorKind::NotFound => continue,
            opened => opened?,
        };
        let copy = match present.contains(&name) {
            true => ChainCopy::open(target.clone(), chain.into())?,
            false => ChainCopy::empty(target.clone(), chain.into()),
        };
        loop {
            let offset = copy.tip().bytes;
            let read = file.read_at(&mut piece, offset)?;
            let explain =
                |error| format!("audit chain {chain}: {error}; run `keyfall audit verify`");
            if copy.append(offset, &piece[..read]).map_err(explain).map_err(io::Error::other)?
                == offset
            {
                break;
            }
        }
        entries.insert(chain.to_owned(), copy.tip().entries);
    }
    target.sync_dir()?;
    Ok(entries)
}

#[cfg(test)]
mod tests {
    use keyfall_disk::MemoryDisk;
    use keyfall_proto::keys::Purpose;
    use keyfall_types::{KeyVersion, NodeId, TenantId};

    use super::*;
    use crate::Release;
    use crate::frame::Tip;

    #[test]
    fn what_an_interrupted_copy_left_is_synced_by_the_next() {
        let release = Release { tenant: TenantId(1), version: KeyVersion(1), chunks: Vec::new() };
        let mut bytes = Vec::new();
        Tip::origin("a").write(&release.file(NodeId(1), Purpose::Read), &mut bytes);
        let [source, target] = [(); 2].map(|()| MemoryDisk::new(1 << 20));
        for disk in [&source, &target] {
            disk.create("a.chain", Access::Cached).unwrap().write_at(&bytes, 0).unwrap();
        }
        copy(&source, &(Arc::new(target.clone()) as _)).unwrap();
        assert_eq!(target.synced_image().files(), source.files());
    }
}
