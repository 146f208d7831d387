//! A replica's state as a stream of pieces: its shape, its parent, its ledger, then each table's rows.

use std::io;
use std::sync::Arc;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use keyfall_disk::Format;
use keyfall_objects::Table;
use keyfall_raft::{Applied, SnapshotStream};
use keyfall_types::RangeId;
use serde::{Deserialize, Serialize};

use super::database::Batch;
use super::keys::{self, ROW_PREFIX_BYTES, Shelf};
use super::replica::{Birth, Header};
use super::{LocalReplicas, Reader, Replica, damage};
use crate::machine::Shape;
use crate::machine::ledger::Ledger;

/// Small, since installing a piece holds up the writes of the node's other ranges.
const PIECE_BYTES: usize = 128 << 10;

#[derive(Serialize, Deserialize)]
enum Piece {
    Shape(Box<Shape>),
    Ledger(Vec<(Bytes, Bytes)>),
    Rows(Table, Vec<(Bytes, Bytes)>),
    /// As in [`Birth`]. A founder that has missed the split learns it from whichever voter runs.
    #[serde(with = "keyfall_types::only_v6")]
    Parent((RangeId, u64)),
}

impl Format for Piece {
    const MAGIC: [u8; 4] = *b"KFCN";
    const VERSION: u16 = 1;
}

pub fn send(reader: Reader) -> SnapshotStream {
    let shape = Piece::Shape(reader.shape().clone().into());
    let parent = reader.header.birth.as_ref().and_then(|birth| birth.parent).map(Piece::Parent);
    let prefix = keys::ledger(reader.header.id(), &[]);
    let ledger_keys = prefix.clone()..keys::ledger(reader.header.id(), &[0xFF; 13]);
    let ledger = in_pieces(reader.clone(), ledger_keys, prefix.len()).map_ok(Piece::Ledger);
    let rows = stream::iter(Table::ALL).flat_map(move |table| {
        let keys = reader.header.shelf.rows_in(table, reader.span());
        in_pieces(reader.clone(), keys, ROW_PREFIX_BYTES).map_ok(move |r| Piece::Rows(table, r))
    });
    let pieces = stream::iter([shape].into_iter().chain(parent)).map(Ok).chain(ledger).chain(rows);
    pieces.map_ok(|piece| piece.encode().into()).boxed()
}

fn in_pieces(
    reader: Reader,
    keys: std::ops::Range<Vec<u8>>,
    prefix_bytes: usize,
) -> impl futures::Stream<Item = io::Result<Vec<(Bytes, Bytes)>>> {
    stream::try_unfold(keys, move |keys| {
        let (home, view) = (reader.home.clone(), reader.view.clone());
        let next_piece = move || {
            let (mut rows, mut bytes, mut last) = (Vec::new(), 0, None);
            for row in view.scan(keys.clone()) {
                let (key, value) = row?;
                bytes += key.len() + value.len();
                if bytes > PIECE_BYTES && last.is_some() {
                    break;
                }
                rows.push((key.slice(prefix_bytes..), value));
                last = Some(key);
            }
            Ok(last.map(|last| (rows, [&last[..], &[0]].concat()..keys.end)))
        };
        async move { home.blocking(next_piece).await }
    })
}

/// Fills a new shelf, which counts as orphaned until the last step makes it the replica's.
pub async fn install(
    replica: &Replica,
    applied: Applied,
    pieces: SnapshotStream,
) -> io::Result<()> {
    let home = replica.home();
    let mut pieces = pieces.map(|piece| io::Result::Ok(Piece::decode(&piece?)?));
    let Some(Piece::Shape(shape)) = pieces.try_next().await? else {
        return Err(damage("a snapshot does not begin with its range"));
    };
    let _installing = home.installs.token();
    let mut header = Header { shape: *shape, applied, shelf: Shelf::fresh(), birth: None };
    home.database.store.note_unused(&header.shelf.prefix());
    let mut batch = Batch::default();
    batch.put(&header.orphaned().key(), &header.orphaned().encode());
    home.commit(batch).await?;

    let filled = fill(home, &mut header, pieces).await;
    let ledger = filled.inspect_err(|_| home.clear_away(header.orphaned()))?;
    let replica = replica.clone();
    home.repeatable(move || replica.replace(Some((header, ledger)))).await
}

async fn fill(
    home: &Arc<LocalReplicas>,
    header: &mut Header,
    mut pieces: impl futures::Stream<Item = io::Result<Piece>> + Unpin,
) -> io::Result<Ledger> {
    let mut ledger_rows = Vec::new();
    while let Some(piece) = pieces.try_next().await? {
        match piece {
            Piece::Shape(_) => return Err(damage("a snapshot holds two ranges")),
            Piece::Parent(parent) => {
                header.birth = Some(Birth { founders: Vec::new(), parent: Some(parent) });
            }
            Piece::Ledger(rows) => ledger_rows.extend(rows),
            Piece::Rows(table, rows) => {
                let mut batch = Batch::default();
                for (key, value) in rows {
                    batch.set(header.shelf.row(table, &key), Some(value));
                }
                home.commit(batch).await?;
            }
        }
    }
    Ledger::from_rows(ledger_rows).ok_or_else(|| damage("a snapshot's ledger"))
}
