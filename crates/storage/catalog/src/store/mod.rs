//! Where a node's rows are kept: ordered keys and values in sealed files. Names are the rows' sort
//! keys, so only a store that seals whole blocks can hide them.
//!
//! The newest rows are in memory, and the rest in *runs*, each of which hides the rows of older ones.
//! There is no journal: a sync writes the rows in memory as a run, and then replaces the manifest,
//! which lists the runs. A file is removed only after a manifest without it is durable.

mod block;
mod damage;
mod gaps;
mod inline;
mod reclaim;
mod run;
#[cfg(test)]
pub(crate) mod tests;

use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use bytes::Bytes;
use keyfall_crypto::SealingKey;
use keyfall_disk::{Class, Disk, Earmark, Format};
use parking_lot::{Mutex, RwLock};
use serde::{Deserialize, Serialize};

use self::block::Row;
pub use self::damage::Scrub;
use self::gaps::{Gaps, LiveRows};
pub use self::inline::{needs_disk, try_inline};
use self::reclaim::Reclaiming;
use self::run::{Draft, Folder, KeyHash, Run, RunName, WrittenOff};
use crate::disk::{damage, is_confined};

/// In an incarnation's folder.
pub const SEALED_FOLDER: &str = "sealed-rows";
/// Beside it, until `keyfall_migrate` has sealed the rows of an old format.
pub const CLEAR_FOLDER: &str = "rows";
const MANIFEST: &str = "manifest";
const FLUSH_BYTES: usize = 8 << 20;
/// Past this, a commit does the flush that it has outrun.
const STALL_BYTES: usize = 4 * FLUSH_BYTES;
/// Of rows that found no space. It is more than a file of a snapshot's spool, whose space they may need.
const MOST_WAITING_BYTES: usize = 3 * STALL_BYTES;
const SCRUBBED_AT_START_BYTES: u64 = 8 << 20;
/// What a row takes in memory beside its bytes.
const ROW_OVERHEAD_BYTES: usize = 128;
const MERGE_STEP_BYTES: usize = if cfg!(test) { 64 << 10 } else { 1 << 20 };
/// A run counts as this many rows at least, so that tiny ones are merged.
const LEAST_RUN_ROWS: u64 = 256;

#[derive(Serialize, Deserialize)]
struct Manifest {
    key_id: u32,
    runs: Vec<RunName>,
}

impl Format for Manifest {
    const MAGIC: [u8; 4] = *b"KFCR";
    const VERSION: u16 = 3;
}

/// Keys with their new values, or `None` to delete. Each key may appear once.
pub type Writes = Vec<(Bytes, Option<Bytes>)>;
pub type RowScan = Box<dyn Iterator<Item = io::Result<(Bytes, Bytes)>>>;
type Changes = imbl::OrdMap<Bytes, Option<Bytes>>;
type Source = Box<dyn Iterator<Item = io::Result<Row>> + Send>;

/// The rows at one moment, newest first. Holding them for long keeps old rows on the disk.
#[derive(Clone, Default)]
pub struct Layers {
    recent: Changes,
    recent_bytes: usize,
    flushing: Changes,
    flushing_bytes: usize,
    runs: Vec<Arc<Run>>,
    /// Not in the runs, since an older view may have a replica that needs those blocks.
    written_off: WrittenOff,
    gaps: Gaps,
}

/// A crash keeps the batches up to the last sync or a later point, each whole.
///
/// Locks nest in this order: `merges`, `files`, `changing`, `layers`.
pub struct Sealed {
    folder: Arc<Folder>,
    layers: RwLock<Arc<Layers>>,
    /// Held while new layers are made, so that readers wait only for the swap.
    changing: Mutex<()>,
    /// Held through a flush or a change of the manifest.
    files: Mutex<Files>,
    /// Under way, each of newer runs than the one before it. The last goes first.
    merges: Mutex<Vec<Merge>>,
    reclaiming: Mutex<Reclaiming>,
    earmark: Earmark,
    /// What the merges under way have written.
    merged_bytes: AtomicU64,
}

struct Files {
    /// False until the first sync. Until then the store is a draft, which a crash discards.
    has_manifest: bool,
    /// To remove after the next manifest.
    unwanted: Vec<String>,
}

struct Merge {
    /// Neighbours, newest first.
    inputs: Vec<RunName>,
    rows: Source,
    draft: Draft,
    /// It goes on for as long as its output fits, however large its inputs are.
    reclaims: bool,
}

impl Sealed {
    /// Fails with `InvalidData` on damage, and with `Unsupported` on a later format or another key.
    pub fn open(disk: &Arc<dyn Disk>, key: &Arc<SealingKey>) -> io::Result<Self> {
        // The last process may have died before it synced the manifest's name.
        disk.sync_dir()?;
        let manifest = disk.load::<Manifest>(MANIFEST)?;
        if manifest.as_ref().is_some_and(|manifest| manifest.key_id != key.id()) {
            let cause = "its rows are sealed under a key that the key nodes did not give this node";
            return Err(io::Error::new(io::ErrorKind::Unsupported, cause));
        }
        let (has_manifest, names) = (manifest.is_some(), manifest.map_or(Vec::new(), |it| it.runs));
        let (folder, mut unwanted) = (Folder::new(disk.clone(), key.clone()), disk.list()?);
        unwanted
            .retain(|file| file.ends_with(".run") && names.iter().all(|n| n.file_name() != *file));
        let runs: Vec<_> =
            names.iter().map(|name| Run::open(&folder, *name)).collect::<Result<_, _>>()?;
        let store = Self {
            folder,
            layers: RwLock::new(Arc::new(Layers { runs, ..Layers::default() })),
            changing: Mutex::default(),
            files: Mutex::new(Files { has_manifest, unwanted }),
            merges: Mutex::default(),
            reclaiming: Mutex::default(),
            earmark: disk.ledger().earmark(),
            merged_bytes: 0.into(),
        };
        store.update_earmark();
        if store.view().run_bytes() <= SCRUBBED_AT_START_BYTES {
            let mut scrub = store.scrub();
            while scrub.step()? {}
        }
        Ok(store)
    }

    /// The store in an incarnation's folder.
    pub fn open_catalog(folder: &Arc<dyn Disk>, key: &Arc<SealingKey>) -> io::Result<Self> {
        let store = Self::open(&folder.folder(SEALED_FOLDER)?, key)?;
        if store.is_draft() && folder.folders()?.iter().any(|name| name == CLEAR_FOLDER) {
            return Err(damage("its rows of an old format could not be sealed"));
        }
        Ok(store)
    }

    /// Whether it has never been synced.
    pub fn is_draft(&self) -> bool {
        !self.files.lock().has_manifest
    }

    pub fn view(&self) -> Arc<Layers> {
        self.layers.read().clone()
    }

    /// True when it is time for [`Self::write_back`].
    pub fn commit(&self, writes: Writes) -> io::Result<bool> {
        let bytes = self.insert(writes);
        if bytes >= STALL_BYTES {
            match self.flush_if_over(STALL_BYTES) {
                // The rows stay in memory for the next flush.
                Err(error) if error.kind() == io::ErrorKind::StorageFull => {}
                flushed => flushed?,
            }
        }
        Ok(bytes >= FLUSH_BYTES)
    }

    /// Tests look at the caller, so that `tests/sync-removal` can take out each call.
    #[track_caller]
    pub fn sync(&self) -> io::Result<()> {
        #[cfg(feature = "testing")]
        if keyfall_disk::is_sync_removed() {
            return Ok(());
        }
        let mut files = self.files.lock();
        self.flush(&mut files)?;
        self.save_manifest(&mut files)
    }

    /// Does the writing that would otherwise hold up a later commit. True if there is more.
    pub fn write_back(&self) -> io::Result<bool> {
        let (mut files, layers) = (self.files.lock(), self.view());
        // A flush that failed is made again.
        let is_due = layers.recent_bytes >= FLUSH_BYTES || layers.flushing_bytes > 0;
        let flushed = if is_due { self.flush(&mut files) } else { Ok(()) };
        drop((files, layers));
        match flushed {
            Ok(()) => self.merge_some(),
            // A merge may free the space that it lacks.
            Err(error) if error.kind() == io::ErrorKind::StorageFull => {
                if self.merge_some()? {
                    Ok(true)
                } else {
                    Err(error)
                }
            }
            Err(error) => Err(error),
        }
    }

    fn change<T>(&self, change: impl FnOnce(&mut Layers) -> T) -> T {
        let changing = self.changing.lock();
        let old = self.view();
        let mut new = Layers::clone(&old);
        let outcome = change(&mut new);
        *self.layers.write() = Arc::new(new);
        self.update_earmark();
        // Freeing `old` may take long.
        drop(changing);
        outcome
    }

    /// Memory only, so it cannot fail. Returns the size of the rows that await a flush.
    fn insert(&self, writes: Writes) -> usize {
        self.note_deletes(&writes);
        self.change(|layers| {
            layers.gaps.advance(&writes);
            for (key, value) in writes {
                layers.recent_bytes += key.len() + value.as_ref().map_or(0, Bytes::len);
                layers.recent_bytes += ROW_OVERHEAD_BYTES;
                layers.recent.insert(key, value);
            }
            layers.recent_bytes
        })
    }

    fn flush(&self, _: &mut Files) -> io::Result<()> {
        let rows = self.change(|layers| {
            // A flush that failed has left its rows.
            let earlier =
                std::mem::replace(&mut layers.flushing, std::mem::take(&mut layers.recent));
            earlier
                .into_iter()
                .for_each(|(key, value)| _ = layers.flushing.entry(key).or_insert(value));
            layers.flushing_bytes += std::mem::take(&mut layers.recent_bytes);
            layers.flushing.clone()
        });
        if rows.is_empty() {
            return Ok(());
        }
        let mut draft = Draft::create(&self.folder, rows.len() as u64)?;
        rows.iter().for_each(|(key, value)| draft.push((key.clone(), value.clone())));
        let run = draft.finish()?;
        self.change(|layers| {
            layers.flushing.clear();
            layers.flushing_bytes = 0;
            layers.runs.insert(0, run);
        });
        Ok(())
    }

    fn flush_if_over(&self, bytes: usize) -> io::Result<()> {
        let mut files = self.files.lock();
        if self.view().recent_bytes >= bytes { self.flush(&mut files) } else { Ok(()) }
    }

    /// Whether so many rows wait for a flush that writers who can wait should.
    pub fn is_backed_up(&self) -> bool {
        self.layers.read().flushing_bytes >= MOST_WAITING_BYTES
    }

    fn save_manifest(&self, files: &mut Files) -> io::Result<()> {
        let runs = self.view().runs.iter().map(|run| run.name).collect();
        self.folder.disk.sync_dir()?;
        // A save that fails may still have put it in place.
        files.has_manifest = true;
        self.folder.disk.save(MANIFEST, &Manifest { key_id: self.folder.key.id(), runs })?;
        self.remove_unwanted(files)
    }

    fn remove_unwanted(&self, files: &mut Files) -> io::Result<()> {
        files.unwanted.drain(..).try_for_each(|file| self.folder.disk.remove(&file))
    }

    #[cfg(test)]
    pub fn pause_merges(&self) -> impl Sized + '_ {
        self.merges.lock()
    }

    /// Returns whether any merge is under way or may be due.
    fn merge_some(&self) -> io::Result<bool> {
        let mut merges = self.merges.lock();
        let has_more = self.step_merge(&mut merges);
        self.merged_bytes
            .store(merges.iter().map(|it| it.draft.name.bytes).sum(), Ordering::Relaxed);
        self.update_earmark();
        if !merges.iter().any(|merge| merge.reclaims) {
            self.end_reclaiming();
        }
        has_more
    }

    fn step_merge(&self, merges: &mut Vec<Merge>) -> io::Result<bool> {
        let balance = self.folder.disk.balance()?;
        // Small runs are merged even on a full volume, or they would pile up.
        let spare_bytes =
            balance.bytes_for(Class::Deferrable).max(balance.bytes_for(Class::Recovery) / 8);
        self.start_due_merge(merges, spare_bytes)?;
        let Some(mut merge) = merges.pop() else { return Ok(false) };
        let input_bytes: u64 = merge.inputs.iter().map(RunName::kept_bytes).sum();
        if !merge.reclaims && input_bytes > merge.draft.name.bytes + spare_bytes {
            return self.folder.disk.remove(&merge.draft.name.file_name()).map(|()| false);
        }
        let mut has_ended = false;
        while !has_ended && merge.draft.unwritten_bytes() < MERGE_STEP_BYTES {
            match merge.rows.next() {
                Some(Err(error)) if is_confined(&error) => {
                    return self.folder.disk.remove(&merge.draft.name.file_name()).map(|()| true);
                }
                Some(row) => merge.draft.push(row?),
                None => has_ended = true,
            }
        }
        if merge.reclaims && !self.may_go_on_reclaiming(&merge.draft, balance) {
            return self.folder.disk.remove(&merge.draft.name.file_name()).map(|()| true);
        } else if has_ended {
            return self.finish(merge).map(|()| true);
        }
        merge.draft.write_out()?;
        merges.push(merge);
        Ok(true)
    }

    fn start_due_merge(&self, merges: &mut Vec<Merge>, spare_bytes: u64) -> io::Result<()> {
        let layers = self.view();
        let (runs, taken) = (&layers.runs, merges.last().map(|merge| merge.inputs[0].id));
        let free =
            runs.iter().take_while(|run| Some(run.name.id) != taken && layers.can_merge(run));
        let mut inputs: Vec<_> = free.map(|run| run.name).collect();
        let flawed = runs[..inputs.len()].iter().rposition(|run| run.is_flawed());
        let fits = |count: &usize| {
            inputs[..*count].iter().map(RunName::kept_bytes).sum::<u64>() <= spare_bytes
        };
        let rewritten = flawed.map(|nth| nth + 1).filter(fits).unwrap_or(0);
        let reclaims = merges.is_empty() && self.take_call_to_reclaim();
        if !reclaims {
            inputs.truncate(
                due_runs(&inputs, inputs.len() == runs.len(), spare_bytes).max(rewritten),
            );
        }
        if !inputs.is_empty() {
            let sources =
                runs[..inputs.len()].iter().map(|run| layers.source(run, Bytes::new(), None));
            let hides_older = inputs.len() < runs.len();
            let is_needed =
                move |row: &io::Result<Row>| hides_older || !matches!(row, Ok((_, None)));
            let rows = Box::new(newest_of(sources.collect(), None).filter(is_needed));
            let draft = Draft::create(&self.folder, inputs.iter().map(|input| input.rows).sum())?;
            merges.push(Merge { inputs, rows, draft, reclaims });
        }
        Ok(())
    }

    fn finish(&self, Merge { inputs, draft, .. }: Merge) -> io::Result<()> {
        let (name, is_empty) = (draft.name.file_name(), draft.name.rows == 0);
        let merged = match is_empty {
            true => self.folder.disk.remove(&name).map(|()| None)?,
            false => Some(draft.finish()?),
        };
        // Closing them frees their blocks, which no sync should wait for.
        let _replaced = self.view();
        let mut files = self.files.lock();
        self.change(|layers| {
            let first = layers.runs.iter().position(|run| run.name.id == inputs[0].id);
            let first = first.expect("only its merge replaces a run");
            layers.runs.splice(first..first + inputs.len(), merged);
        });
        files.unwanted.extend(inputs.iter().map(RunName::file_name));
        match files.has_manifest {
            true => self.save_manifest(&mut files),
            false => self.remove_unwanted(&mut files),
        }
    }
}

/// How many of the newest `runs` to merge. A run joins the newer ones once they have twice its rows,
/// so runs stay few. The oldest joins at half, which bounds the rows that are dead.
fn due_runs(runs: &[RunName], has_oldest: bool, spare_bytes: u64) -> usize {
    let (mut newer_rows, mut bytes, mut due) = (0, 0, 0);
    for (nth, run) in runs.iter().enumerate() {
        let rows = run.rows.max(LEAST_RUN_ROWS);
        let enough = if has_oldest && nth + 1 == runs.len() { rows / 2 } else { rows * 2 };
        bytes += run.kept_bytes();
        if newer_rows >= enough && bytes <= spare_bytes {
            due = nth + 1;
        }
        newer_rows += rows;
    }
    due
}

impl Layers {
    fn run_bytes(&self) -> u64 {
        self.runs.iter().map(|run| run.name.kept_bytes()).sum()
    }

    pub fn get(&self, key: &[u8]) -> io::Result<Option<Bytes>> {
        if let Some(value) = self.recent.get(key).or_else(|| self.flushing.get(key)) {
            return Ok(value.clone());
        }
        let hash = KeyHash::of(key);
        let row =
            self.runs.iter().find_map(|run| run.get(key, hash, &self.written_off).transpose());
        Ok(row.transpose()?.and_then(|(_, value)| value))
    }

    pub fn scan(self: &Arc<Self>, keys: Range<Vec<u8>>) -> RowScan {
        Box::new(LiveRows::new(self.clone(), keys.start.into()..keys.end.into()))
    }

    /// Reads every row, and so checks every block's checksum.
    pub fn verify(&self) -> io::Result<()> {
        self.with_deletes(Bytes::new()..vec![0xFF].into()).try_for_each(|row| row.map(drop))
    }

    fn with_deletes(&self, Range { start, end }: Range<Bytes>) -> Source {
        let changes = [&self.recent, &self.flushing].map(|rows| changes_from(rows, &start));
        let runs = self.runs.iter().map(|run| self.source(run, start.clone(), Some(end.clone())));
        Box::new(newest_of(changes.into_iter().chain(runs).collect(), Some(end)))
    }

    /// Whether a block that is known to be bad may hold some of these keys.
    pub fn has_bad_block_in(&self, keys: &Range<Vec<u8>>) -> bool {
        self.end_of_damage(keys).is_some()
    }

    /// The first of these keys, or their end, from which no such block has any.
    pub fn end_of_damage(&self, keys: &Range<Vec<u8>>) -> Option<Vec<u8>> {
        self.runs.iter().filter_map(|run| run.end_of_damage(keys, &self.written_off)).max()
    }

    fn source(&self, run: &Arc<Run>, from: Bytes, end: Option<Bytes>) -> Source {
        Box::new(run.clone().scan(from, end, self.written_off.clone()))
    }
}

fn changes_from(changes: &Changes, from: &[u8]) -> Source {
    let (changes, mut from) = (changes.clone(), from.to_vec());
    Box::new(std::iter::from_fn(move || {
        let (key, value) = changes.get_next(&from[..])?;
        from.clear();
        from.extend_from_slice(key);
        from.push(0);
        Some(Ok((key.clone(), value.clone())))
    }))
}

/// For each key before `end`, its row in the first of `sources` that has one. Ends at an error.
fn newest_of(
    mut sources: Vec<Source>,
    end: Option<Bytes>,
) -> impl Iterator<Item = io::Result<Row>> {
    // Each source's next row. The least key is last, and among equals the first source.
    let mut heads: Vec<(Row, usize)> = Vec::with_capacity(sources.len());
    let mut used: Vec<usize> = (0..sources.len()).collect();
    std::iter::from_fn(move || {
        for nth in used.drain(..) {
            match sources[nth].next() {
                Some(Ok(row)) if end.as_ref().is_none_or(|end| row.0 < *end) => {
                    let at = heads.partition_point(|(head, its)| (&head.0, *its) > (&row.0, nth));
                    heads.insert(at, (row, nth));
                }
                Some(Err(error)) => {
                    heads.clear();
                    return Some(Err(error));
                }
                _ => {}
            }
        }
        let (row, nth) = heads.pop()?;
        used.push(nth);
        while let Some((_, hidden)) = heads.pop_if(|(head, _)| head.0 == row.0) {
            used.push(hidden);
        }
        Some(Ok(row))
    })
}
