//! Seals a catalog whose rows are still in a fjall database, in the clear.
//!
//! Only the key nodes can give the sealing key, so this step waits for the node's next start. The clear
//! rows count until the sealed store's first sync, and are removed after it.

mod recovery;
#[cfg(test)]
mod tests;

use std::io;
use std::path::Path;
use std::sync::Arc;

use bytes::Bytes;
use keyfall_catalog::disk::{FOLDER, LOG_FOLDER, MARK_FILE, damage, is_damage};
use keyfall_catalog::store::{CLEAR_FOLDER, RowScan, SEALED_FOLDER, Sealed};
use keyfall_crypto::SealingKey;
use keyfall_disk::Disk;
use keyfall_types::Incarnation;

const BATCH_ROWS: usize = 256;

/// Call it before the catalog opens. It leaves damaged rows where they are, for the catalog to report.
pub fn seal_rows(
    data_dir: &Arc<dyn Disk>,
    incarnation: Incarnation,
    key: &Arc<SealingKey>,
) -> io::Result<()> {
    seal(data_dir, incarnation, key, |clear| read_fjall(clear.path()))
}

fn seal(
    data_dir: &Arc<dyn Disk>,
    incarnation: Incarnation,
    key: &Arc<SealingKey>,
    read: impl FnOnce(&dyn Disk) -> io::Result<RowScan>,
) -> io::Result<()> {
    let Some(catalogs) = existing(&**data_dir, FOLDER)? else { return Ok(()) };
    let Some(folder) = existing(&*catalogs, &incarnation.to_string())? else { return Ok(()) };
    let Some(clear) = existing(&*folder, CLEAR_FOLDER)? else {
        let is_cut_short = folder.list_folders()?.iter().any(|name| name.starts_with(CLEAR_FOLDER));
        return if is_cut_short { folder.finish_removals() } else { Ok(()) };
    };
    let has_mark = data_dir.list()?.iter().any(|name| name == MARK_FILE);
    let copied = copy_once(&folder, key, || {
        // Only the mark can tell whether fjall has dropped synced writes. Sealed rows do without it.
        if has_mark && data_dir.check_small_file(MARK_FILE).is_none() {
            return Err(damage(MARK_FILE));
        }
        read(&*clear)
    });
    match copied {
        Ok(()) => folder.remove_folder(CLEAR_FOLDER),
        Err(error) if !is_damage(&error) => Err(error),
        // A crash cut its making short. As a new incarnation, the node would found no range.
        Err(_) if !has_mark && existing(&*folder, LOG_FOLDER)?.is_none() => {
            folder.remove_folder(CLEAR_FOLDER)
        }
        Err(error) => {
            tracing::warn!(%error, "cannot seal the catalog's rows");
            Ok(())
        }
    }
}

fn existing(parent: &dyn Disk, name: &str) -> io::Result<Option<Arc<dyn Disk>>> {
    parent
        .list_folders()?
        .iter()
        .any(|other| other == name)
        .then(|| parent.folder(name))
        .transpose()
}

/// Returns once the sealed store durably has every row.
fn copy_once(
    folder: &Arc<dyn Disk>,
    key: &Arc<SealingKey>,
    read: impl FnOnce() -> io::Result<RowScan>,
) -> io::Result<()> {
    let open = || Sealed::open(&folder.folder(SEALED_FOLDER)?, key);
    if !open()?.is_draft() {
        return Ok(());
    }
    tracing::info!("sealing the catalog's rows, which needs their size in free space");
    folder.remove_folder(SEALED_FOLDER)?;
    let (sealed, mut rows) = (open()?, read()?.peekable());
    let mut copy = || {
        while rows.peek().is_some() {
            let batch = rows.by_ref().take(BATCH_ROWS).map(|row| row.map(|(k, v)| (k, Some(v))));
            if sealed.commit(batch.collect::<io::Result<_>>()?)? {
                while sealed.write_back()? {}
            }
        }
        sealed.sync()
    };
    let copied = copy();
    if copied.is_err() && sealed.is_draft() {
        // The draft may have filled the disk.
        folder.remove_folder(SEALED_FOLDER)?;
    }
    copied
}

/// fjall opens its files itself, so it needs a real disk.
fn read_fjall(dir: &Path) -> io::Result<RowScan> {
    recovery::prepare(dir)?;
    // With more workers, the first spins for as long as another compacts.
    let engine = fjall::Database::builder(dir).worker_threads(1).open().map_err(explain)?;
    let keyspace = engine.keyspace("catalog", Default::default).map_err(explain)?;
    Ok(Box::new(keyspace.iter().map(move |row| {
        let _open = &engine;
        let (key, value) = row.into_inner().map_err(explain)?;
        Ok((Bytes::copy_from_slice(&key), Bytes::copy_from_slice(&value)))
    })))
}

/// Tells damage from a disk that is merely full or failing.
fn explain(error: fjall::Error) -> io::Error {
    use fjall::{Error, LsmError};
    match error {
        Error::Io(error) | Error::Storage(LsmError::Io(error)) => match error.kind() {
            // The last is what the kernel says to an offset read from a damaged file.
            io::ErrorKind::UnexpectedEof
            | io::ErrorKind::NotFound
            | io::ErrorKind::InvalidInput => damage(error),
            _ => error,
        },
        Error::Poisoned => io::Error::other("a write to the catalog failed; is the disk full?"),
        Error::Locked => io::Error::other("another process has the catalog open; stop it first"),
        // A later format never gets this far: see `recovery::check_version`.
        other => damage(other),
    }
}
