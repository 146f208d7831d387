//! The copies and shards of chunks that are in the storage nodes' files.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use keyfall_crypto::{Decoder, Encoded};
use keyfall_disk::{Access, Disk};
use keyfall_proto::chunk::{ChunkRef, Record, RecordHeader};
use keyfall_proto::view::{Code, Group, KeyState, ShardId};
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
    pub shard: ShardId,
    piece: Piece,
}

/// A record that has opened.
struct Opened {
    chunk: ChunkRef,
    shard: ShardId,
    body: Bytes,
}

/// A chunk whose shards were once decoded, and what each of them must therefore hold.
struct Decoded {
    chunk: ChunkRef,
    piece: Piece,
    bodies: Vec<Vec<u8>>,
}

impl Decoded {
    fn from(chunk: ChunkRef, records: &[&Opened]) -> Option<Self> {
        let code = Code::of_group(chunk.group);
        let mut decoder = Decoder::new(chunk, code);
        records.iter().for_each(|it| _ = decoder.add(it.shard, it.body.clone()));
        let plaintext = decoder.decode().ok()?;
        let encoded = Encoded::new(code, &plaintext);
        let bodies = encoded.bodies().map(|(_, pieces)| pieces.concat()).collect();
        Some(Self { chunk, piece: Piece::of(&plaintext), bodies })
    }

    fn piece_of(&self, record: &Opened) -> Option<Piece> {
        let is_good = record.chunk == self.chunk
            && record.shard.code() == Code::of_group(self.chunk.group)
            && self.bodies[record.shard.number()] == record.body;
        is_good.then_some(self.piece)
    }
}

/// What each segment held when it was last read. Most do not change between two checks.
#[derive(Default)]
pub struct Scans {
    segments: Mutex<BTreeMap<(NodeId, String), Scan>>,
    /// What each chunk held, also after its last copy has gone.
    pieces: Mutex<BTreeMap<ChunkId, Piece>>,
    decoded: Mutex<BTreeMap<ChunkId, Vec<Decoded>>>,
}

impl Scans {
    pub fn piece_once_in(&self, chunk: ChunkId) -> Option<Piece> {
        self.pieces.lock().get(&chunk).copied()
    }

    fn decode_new_chunks<'a>(&self, records: impl Iterator<Item = &'a Opened>) {
        let (mut decoded, mut new) = (self.decoded.lock(), BTreeMap::<_, Vec<_>>::new());
        for record in records.filter(|it| it.shard != ShardId::WHOLE) {
            let mut known = decoded.get(&record.chunk.id).into_iter().flatten();
            if known.all(|it| it.chunk != record.chunk) {
                new.entry((record.chunk.id, record.chunk.digest.0)).or_default().push(record);
            }
        }
        for ((id, _), records) in new {
            decoded.entry(id).or_default().extend(Decoded::from(records[0].chunk, &records));
        }
    }

    /// `None` for a shard that is wrong, or whose chunk has never had enough others.
    fn piece_of(&self, record: &Opened) -> Option<Piece> {
        match record.shard {
            ShardId::WHOLE => Some(Piece::of(&record.body)),
            _ => {
                self.decoded.lock().get(&record.chunk.id)?.iter().find_map(|it| it.piece_of(record))
            }
        }
    }
}

struct Scan {
    bytes: Arc<Vec<u8>>,
    key: SegmentKey,
    copies: Vec<Copy>,
    /// Those that are not known to be good.
    others: Vec<Opened>,
}

impl Scan {
    fn sort(&mut self, node: NodeId, scans: &Scans) {
        self.others.retain(|record| {
            let Some(piece) = scans.piece_of(record) else { return true };
            let Opened { chunk, shard, .. } = *record;
            self.copies.push(Copy { node, chunk, key: self.key, shard, piece });
            scans.pieces.lock().insert(chunk.id, piece);
            false
        });
    }
}

/// The copies that would outlast the worst power cut now, and open under a key that is not destroyed.
#[derive(Default)]
pub struct Copies {
    by_piece: BTreeMap<Piece, Vec<Copy>>,
    by_chunk: BTreeMap<ChunkId, Vec<Copy>>,
}

fn scan(cluster: &Cluster, node: NodeId, files: &dyn Disk, segment: SegmentName) -> Vec<Opened> {
    let mut opened = Vec::new();
    let file = files.open(&segment.file_name(), Access::Direct).expect("an image has no faults");
    let key = cluster.keys.sealing_key(cluster, node);
    let scanned =
        for_each_record(&*file, segment.id, segment.hiding(Some(&key)), |_, head, body| {
            let record =
                body.map(|body| Record { header: head.header, ciphertext: body.to_vec().into() });
            opened.extend(record.and_then(|record| {
                let RecordHeader { chunk, shard, .. } = record.header;
                Some(Opened { chunk, shard, body: cluster.keys.open(&record)? })
            }));
        });
    scanned.expect("an image has no faults");
    opened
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
                    key: segment.key,
                    copies: Vec::new(),
                    others: scan(cluster, node.id, &files, segment),
                });
                scans.insert(place, scan);
            }
        }
        cluster.scans.decode_new_chunks(scans.values().flat_map(|scan| &scan.others));
        for ((node, _), scan) in scans.iter_mut() {
            scan.sort(*node, &cluster.scans);
            for copy in &scan.copies {
                all.by_piece.entry(copy.piece).or_default().push(*copy);
                all.by_chunk.entry(copy.chunk.id).or_default().push(*copy);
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

    /// The good shards in the node's files, be they dropped or another seat's.
    pub fn shards_on(&self, node: NodeId, chunk: &ChunkRef) -> impl Iterator<Item = ShardId> {
        let copies = self.by_chunk.get(&chunk.id).into_iter().flatten();
        copies.filter(move |it| it.node == node && it.chunk == *chunk).map(|it| it.shard)
    }

    /// Those that it has not dropped, as far as its running store shows.
    pub(super) fn kept_on(
        &self,
        cluster: &Cluster,
        node: NodeId,
        chunk: &ChunkRef,
    ) -> Vec<ShardId> {
        let is_indexed = |shard: &ShardId| {
            cluster.node(node).storage().is_none_or(|storage| {
                storage.store.entry(chunk.group, chunk.id).is_some_and(|it| it.shard() == *shard)
                    || storage.store.has_unread_segments()
            })
        };
        self.shards_on(node, chunk).filter(is_indexed).collect()
    }

    /// Whether the node keeps a good copy. If it has a seat in the group, that must be its seat's shard.
    pub fn is_kept(&self, cluster: &Cluster, node: NodeId, chunk: &ChunkRef) -> bool {
        let own = cluster.control.view().group_of(chunk).and_then(|it| shard_of_seat(it, node));
        self.kept_on(cluster, node, chunk).into_iter().any(|it| own.is_none_or(|own| own == it))
    }

    /// Whether `nodes` keep a good copy, or enough different shards.
    pub fn can_give(
        &self,
        cluster: &Cluster,
        nodes: impl IntoIterator<Item = NodeId>,
        chunk: &ChunkRef,
    ) -> bool {
        let shards = nodes.into_iter().flat_map(|node| self.kept_on(cluster, node, chunk));
        BTreeSet::from_iter(shards).len() >= Code::of_group(chunk.group).needed()
    }

    /// The same for the files of all nodes, whatever their stores have dropped.
    pub fn is_decodable(&self, chunk: &ChunkRef) -> bool {
        let shards = self.holders(chunk).flat_map(|node| self.shards_on(node, chunk));
        BTreeSet::from_iter(shards).len() >= Code::of_group(chunk.group).needed()
    }
}

pub(super) fn shard_of_seat(group: &Group, node: NodeId) -> Option<ShardId> {
    let member = group.deputies.iter().find(|it| it.node == node).map_or(node, |it| it.member);
    group.code().shard_at(group.nodes().position(|it| it == member)?)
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
