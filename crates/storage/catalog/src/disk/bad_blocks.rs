//! Which replicas a bad block has damaged, and when it may be forgotten.

use std::io;
use std::sync::Arc;

use keyfall_disk::{Format, Queue};
use keyfall_objects::{Table, split_point};
use keyfall_proto::catalog::Position;

use super::database::View;
use super::replica::Header;
use super::{LocalReplicas, Reader, is_damage, keys};
use crate::store::Scrub;

fn is_damaged(view: &View, header: &Header) -> bool {
    let rows = Table::ALL.map(|table| header.shelf.rows_in(table, &header.shape.descriptor.span));
    rows.iter().any(|keys| view.has_bad_block_in(keys))
}

impl Reader {
    pub fn is_damaged(&self) -> bool {
        is_damaged(&self.view, &self.header)
    }

    /// The first name from which all rows are sound, if there are damaged ones before it.
    pub async fn sound_from(&self) -> io::Result<Option<Position>> {
        let Self { view, header, .. } = self.clone();
        let find = move || {
            let mut from = None;
            for table in Table::ALL {
                let keys = header.shelf.rows_in(table, &header.shape.descriptor.span);
                let Some(sound) = view.end_of_damage(&keys) else { continue };
                // The first sound row may be of a name that has damaged ones too.
                let is_sound = |name: &Position| header.shelf.row(table, &name.0) >= sound;
                let name_of = |key: &[u8]| split_point(&key[keys::ROW_PREFIX_BYTES..]);
                let rows = view.scan(sound.clone()..keys.end);
                let mut names = rows.map(|row| row.map(|(key, _)| name_of(&key).filter(is_sound)));
                let Some(name) = names.find_map(Result::transpose) else { return Ok(None) };
                from = from.max(Some(name?));
            }
            Ok(from)
        };
        self.home.run_on(Queue::Background, find).await
    }

    /// Reads every row, as a snapshot would.
    pub async fn verify(self) -> io::Result<()> {
        futures::TryStreamExt::try_for_each(super::snapshot::send(self), async |_| Ok(())).await
    }
}

impl LocalReplicas {
    pub fn has_bad_blocks(&self) -> bool {
        !self.database.store.bad_blocks().is_empty()
    }

    /// Reads every block of the rows once. Damage that is not confined fails the node.
    pub async fn scrub(self: &Arc<Self>) -> io::Result<()> {
        let mut rest = Some(self.database.store.scrub());
        while let Some(mut scrub) = rest {
            let step = move || -> io::Result<io::Result<Option<Scrub>>> {
                match scrub.step() {
                    Err(error) if is_damage(&error) => Err(error),
                    // A disk that fails for a while is no reason to stop.
                    more => Ok(more.map(|more| more.then_some(scrub))),
                }
            };
            rest = self.run_on(Queue::Background, step).await??;
        }
        self.database.write_back_soon();
        Ok(())
    }

    /// Writes again whatever a start needs and would not find. Returns the bytes that it read.
    pub async fn mend_vital_parts(self: &Arc<Self>) -> io::Result<u64> {
        let home = self.clone();
        let check = move || {
            let bytes = home.database.store.check_runs();
            if home.has_run_to_rewrite() {
                home.database.write_back_soon();
            }
            Ok((bytes, home.database.has_lost_small_file()))
        };
        let (bytes, is_lost) = self.run_on(Queue::BulkReads, check).await?;
        if is_lost {
            tracing::warn!("the catalog's manifest or mark is damaged; writing both again");
            // A sync may fail, as on a full disk, and be made again.
            let home = self.clone();
            self.blocking(move || Ok(home.database.sync())).await??;
        }
        Ok(bytes)
    }

    pub fn has_run_to_rewrite(&self) -> bool {
        self.database.store.has_run_to_rewrite()
    }

    /// Lets merges drop the bad blocks, if no replica has rows in any, nor would after a crash.
    pub async fn write_off_bad_blocks(self: &Arc<Self>) -> io::Result<()> {
        // An install that begins after this has a shelf that none of them can hold.
        let blocks = self.database.store.bad_blocks();
        if !self.installs.is_empty() {
            return Ok(());
        }
        let home = self.clone();
        let write_off = move || {
            // The stored headers, since in memory a split's parent shrinks before its child appears.
            let view = home.database.view();
            for (_, row) in view.under(keys::HEADERS)? {
                if is_damaged(&view, &Header::decode(&row)?) {
                    return Ok(());
                }
            }
            home.database.sync()?;
            home.database.store.write_off(blocks);
            home.database.write_back_soon();
            Ok(())
        };
        self.blocking(write_off).await
    }
}
