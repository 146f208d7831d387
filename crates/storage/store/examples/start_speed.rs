//! Times the start of a full, old node on a real disk.
//!
//! `start_speed DIR` fills an empty `DIR` with six million copies of 3,000 tenants after twelve
//! rotations, as a crash would leave them. Run it again to time a start. A start reads no record that
//! a footer lists, so those are holes, and the files take 1.3 GB.

use std::error::Error;
use std::path::Path;
use std::sync::Arc;
use std::time::Instant;

use keyfall_disk::{Access, Disk, RealDisk};
use keyfall_key_client::FakeKeyService;
use keyfall_member::Member;
use keyfall_proto::catalog::ObjectName;
use keyfall_proto::chunk::{ChunkRef, Owner, RecordHeader, WriteId};
use keyfall_proto::keys::WrappedKey;
use keyfall_store::format::footer::{self, Listed};
use keyfall_store::format::record::{Head, head_len};
use keyfall_store::{Place, SegmentId, SegmentKey, SegmentName, Store};
use keyfall_types::*;

const TENANTS: u64 = 3000;
const VERSIONS: u32 = 13;
const COPIES_PER_SEGMENT: usize = 154;
const RECORD_BYTES: usize = 133_000;
/// In each active segment, which makes the 512 MiB that a start may have to scan.
const UNLISTED_BYTES: usize = 179_000;

fn header(key: SegmentKey) -> RecordHeader {
    let id = ChunkId::random();
    let group = GroupId(u32::from(id.0[15]) % 30);
    let object = ObjectName { tenant: key.tenant, bucket: "b".into(), key: "k".into() };
    RecordHeader {
        chunk: ChunkRef { id, group, digest: Digest([1; 32]), len: 1 },
        owner: Owner { object, write: WriteId { node: NodeId(1), start: Start(1), sequence: 1 } },
        key_version: key.version,
        wrapped_key: WrappedKey { sealed: [1; 32], tag: [1; 16] },
        shard: keyfall_proto::view::ShardId::WHOLE,
    }
}

fn write_segment(disk: &dyn Disk, name: SegmentName) -> std::io::Result<()> {
    let place = |offset: usize| Place { segment: name.id, offset: offset as u32 };
    let listed = |nth| Listed::new(&header(name.key), place(nth * RECORD_BYTES), RECORD_BYTES);
    let mut tail = footer::encode(
        name.id,
        name.hiding(None),
        &Vec::from_iter((0..COPIES_PER_SEGMENT).map(listed)),
    );
    let (start, footer_len) = (COPIES_PER_SEGMENT * RECORD_BYTES, tail.len());
    if name.key.version == KeyVersion(VERSIONS) {
        let body = vec![7; UNLISTED_BYTES];
        let head = Head::new(header(name.key), &body);
        tail.resize(footer_len + head_len(&head.header), 0);
        head.write(place(start + footer_len), name.hiding(None), &mut tail[footer_len..]);
        tail.extend(body);
    }
    disk.create(&name.file_name(), Access::Cached)?.write_at(&tail, start as u64)
}

#[tokio::main]
async fn main() -> Result<(), Box<dyn Error>> {
    let dir = std::env::args().nth(1).ok_or("usage: start_speed DIR")?;
    let disk = Arc::new(RealDisk::new(Path::new(&dir))?);
    if disk.list()?.is_empty() {
        let keys = (1..=VERSIONS).flat_map(|version| {
            (1..=TENANTS)
                .map(move |id| SegmentKey { tenant: TenantId(id), version: KeyVersion(version) })
        });
        for (id, key) in (0..).map(SegmentId).zip(keys) {
            write_segment(&*disk, SegmentName { id, key, fingerprint: None, hidden_by: None })?;
        }
        return Ok(rustix::fs::syncfs(std::fs::File::open(dir)?)?);
    }
    let mut view = FakeKeyService::view(&[], TenantId(1), VERSIONS);
    let mut tenant = view.tenants[&TenantId(1)].clone();
    for version in (1..=VERSIONS).map(KeyVersion) {
        Arc::make_mut(&mut tenant).live_keys.entry(version).and_modify(|key| key.revoked = false);
    }
    view.tenants.extend((1..=TENANTS).map(|id| (TenantId(id), tenant.clone())));
    let began = Instant::now();
    let segments = Store::open(disk, Member::fake(NodeId(1), view).0).await?.segment_infos();
    let (took, copies) = (began.elapsed(), segments.iter().map(|s| s.live_copies).sum::<u64>());
    let status = std::fs::read_to_string("/proc/self/status")?;
    let peak = status.lines().find_map(|line| line.strip_prefix("VmHWM:")).unwrap_or("?").trim();
    println!("{took:.2?} for {copies} copies in {} files, peak {peak}", segments.len());
    Ok(())
}
