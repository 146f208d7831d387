//! The copies of chunks that are in the storage nodes' files.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use keyfall_disk::{Access, Disk};
use keyfall_proto::chunk::{ChunkRef, Record, RecordHeader};
use keyfall_proto::view::KeyState;
use keyfall_store::format::scan::for_each_record;
use keyfall_store::{SegmentKey, SegmentName};
use keyfall_types::{ChunkId, NodeId};
use parking_lot::Mutex;

use crate::clients::Piece;
use crate::cluster::{Cluster, Node};

#[derive(Clone, Copy, Debug)]
pub struct Copy {
    pub node: NodeId,
    pub chunk: ChunkRef,
    pub key: SegmentKey,
    piece: Piece,
}

/// What each segment held when it was last read. Most do not change between two checks.
#[derive(Default)]
pub struct Scans {
    segments: Mutex<BTreeMap<(NodeId, String), Scan>>,
    /// What each chunk held, also after its last copy has gone.
    pieces: Mutex<BTreeMap<ChunkId, Piece>>,
}

impl Scans {
    pub fn piece_once_in(&self, chunk: ChunkId) -> Option<Piece> {
        self.pieces.lock().get(&chunk).copied()
    }
}

struct Scan {
    bytes: Arc<Vec<u8>>,
    copies: Vec<Copy>,
}

/// The copies that would outlast the worst power cut now, and open under a key that is not destroyed.
#[derive(Default)]
pub struct Copies {
    by_piece: BTreeMap<Piece, Vec<Copy>>,
    by_chunk: BTreeMap<ChunkId, Vec<Copy>>,
}

fn scan(cluster: &Cluster, node: NodeId, files: &dyn Disk, segment: SegmentName) -> Vec<Copy> {
    let mut copies = Vec::new();
    let file = files.open(&segment.file_name(), Access::Direct).expect("an image has no faults");
    let key = cluster.keys.sealing_key(cluster, node);
    let scanned =
        for_each_record(&*file, segment.id, segment.hiding(Some(&key)), |_, head, body| {
            let record =
                body.map(|body| Record { header: head.header, ciphertext: body.to_vec().into() });
            copies.extend(record.and_then(|record| {
                let piece = Piece::of(&cluster.keys.open(&record)?);
                Some(Copy { node, chunk: record.header.chunk, key: segment.key, piece })
            }));
        });
    scanned.expect("an image has no faults");
    cluster.scans.pieces.lock().extend(copies.iter().map(|copy| (copy.chunk.id, copy.piece)));
    copies
}

impl Copies {
    pub fn of(cluster: &Cluster) -> Self {
        let (view, mut all, mut scans) =
            (cluster.control.view(), Self::default(), cluster.scans.segments.lock());
        let mut earlier = std::mem::take(&mut *scans);
        for node in cluster.storage_nodes() {
            let files = node.drive.lock().files.synced_image();
            for (name, bytes) in files.shared_files() {
                let Some(segment) = SegmentName::parse(&name) else { continue };
                if view.key_state(segment.key.tenant, segment.key.version)
                    == Some(KeyState::Destroyed)
                {
                    continue;
                }
                let place = (node.id, name);
                let known = earlier.remove(&place).filter(|scan| Arc::ptr_eq(&scan.bytes, &bytes));
                let scan = known.unwrap_or_else(|| Scan {
                    bytes,
                    copies: scan(cluster, node.id, &files, segment),
                });
                for copy in &scan.copies {
                    all.by_piece.entry(copy.piece).or_default().push(*copy);
                    all.by_chunk.entry(copy.chunk.id).or_default().push(*copy);
                }
                scans.insert(place, scan);
            }
        }
        all
    }

    pub fn all_of(&self, piece: Piece) -> &[Copy] {
        self.by_piece.get(&piece).map_or(&[], Vec::as_slice)
    }

    pub fn chunks_of(&self, piece: Piece) -> Vec<ChunkRef> {
        let chunks = self.all_of(piece).iter().map(|copy| (copy.chunk.id, copy.chunk));
        chunks.collect::<BTreeMap<_, _>>().into_values().collect()
    }

    /// What a record holds, if it is good.
    pub fn piece_in(&self, chunk: ChunkId) -> Option<Piece> {
        Some(self.by_chunk.get(&chunk)?[0].piece)
    }

    pub fn holders(&self, chunk: &ChunkRef) -> impl Iterator<Item = NodeId> + use<> {
        let copies = self.by_chunk.get(&chunk.id).into_iter().flatten();
        copies
            .filter(|copy| copy.chunk == *chunk)
            .map(|copy| copy.node)
            .collect::<BTreeSet<_>>()
            .into_iter()
    }

    /// Whether the node has a good copy, and has not dropped it as far as its running store shows.
    pub fn is_kept(&self, cluster: &Cluster, node: NodeId, chunk: &ChunkRef) -> bool {
        self.holders(chunk).any(|holder| holder == node)
            && cluster.node(node).storage().is_none_or(|storage| {
                storage.store.entry(chunk.group, chunk.id).is_some()
                    || storage.store.has_unread_segments()
            })
    }
}

/// The keys of the node's segments, with those that were set aside or that a power cut might bring back.
pub fn keys_on_disk(node: &Node) -> BTreeSet<SegmentKey> {
    let files = node.drive.lock().whole();
    let paths = [files.shared_files(), files.synced_image().shared_files()]
        .into_iter()
        .flat_map(BTreeMap::into_keys);
    let key_of = |path: String| {
        let name = path.rsplit('/').next()?;
        SegmentName::parse(name).or_else(|| SegmentName::parse(name.rsplit_once('.')?.0))
    };
    paths.filter_map(key_of).map(|segment| segment.key).collect()
}

/// The chunks of which the node's files have a record under one of `keys`, synced or not.
pub fn chunks_under(node: &Node, keys: &[SegmentKey]) -> Vec<ChunkId> {
    let files = node.drive.lock().files.image();
    let segments = files.shared_files().into_keys().filter_map(|name| SegmentName::parse(&name));
    let records =
        segments.filter(|segment| keys.contains(&segment.key)).flat_map(|s| records_in(&files, s));
    records.map(|(_, header)| header.chunk.id).collect()
}

/// The records with a sound head, and the bytes that each takes. Names and digests stay hidden.
pub fn records_in(files: &dyn Disk, segment: SegmentName) -> Vec<(Range<usize>, RecordHeader)> {
    let mut records = Vec::new();
    if let Ok(file) = files.open(&segment.file_name(), Access::Direct) {
        _ = for_each_record(&*file, segment.id, segment.hiding(None), |place, head, _| {
            let start = place.offset as usize;
            records.push((start..start + head.record_len(), head.header));
        });
    }
    records
}
