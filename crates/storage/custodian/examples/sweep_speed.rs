//! Times one node's store and sweep on a real disk, with the key service played in-process.
//!
//! `sweep_speed DIR COPIES CHUNK_BYTES [WRITERS]` fills an empty `DIR`. On a filled one it times the
//! start and a sweep, so run it once to fill and then as often as you like.

use std::error::Error;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use keyfall_custodian::{Custodian, Opener};
use keyfall_disk::{Disk, RealDisk};
use keyfall_key_client::{CustodianKeys, FakeKeyService, KeyClient};
use keyfall_member::Member;
use keyfall_net::Role;
use keyfall_net::memory::Network;
use keyfall_proto::catalog::ObjectName;
use keyfall_proto::chunk::{Owner, WriteId};
use keyfall_proto::view::{ClusterView, Group, GroupMember, Job};
use keyfall_store::{Admission, SegmentName, Store};
use keyfall_types::*;
use rustix::time::{ClockId, clock_gettime};

/// The same as the server's, so that peak memory means the same.
#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

const ME: NodeId = NodeId(1);
const KEY_NODES: [NodeId; 2] = [NodeId(10), NodeId(11)];
const TENANT: TenantId = TenantId(7);
const GROUPS: u32 = 30;

fn view(active: u32) -> ClusterView {
    let mut view = FakeKeyService::view(&KEY_NODES, TENANT, active);
    let job = Job { id: JobId(1), deadline: Timestamp(u64::MAX) };
    Arc::make_mut(&mut view.tenants[&TENANT]).job = (active > 1).then_some(job);
    let members = [1, 2, 3].map(|node| GroupMember { node: NodeId(node), filled: true });
    let group = Group { epoch: GroupEpoch(1), members, moving: None };
    view.groups.extend((0..GROUPS).map(|id| (GroupId(id), group.clone())));
    view
}

fn peak_memory() -> String {
    let status = std::fs::read_to_string("/proc/self/status").unwrap_or_default();
    status.lines().find_map(|line| line.strip_prefix("VmHWM:")).unwrap_or("?").trim().to_owned()
}

/// Prints what `work` cost, given the copies and bytes that it returns.
async fn measure(what: &str, work: impl Future<Output = (u64, u64)>) {
    let cpu = || Duration::try_from(clock_gettime(ClockId::ProcessCPUTime)).unwrap_or_default();
    let (began, cpu_before) = (Instant::now(), cpu());
    let (copies, bytes) = work.await;
    let (seconds, cpu_seconds) =
        (began.elapsed().as_secs_f64(), (cpu() - cpu_before).as_secs_f64());
    let peak = peak_memory();
    println!(
        "{what}: {seconds:.2} s, {:.0} copies/s, {:.0} MB/s, {:.2} CPU-s/GB, {:.1} CPU-us/copy, peak {peak}",
        copies as f64 / seconds,
        bytes as f64 / 1e6 / seconds,
        cpu_seconds / (bytes as f64 / 1e9),
        cpu_seconds * 1e6 / copies as f64,
    );
}

fn stored(store: &Store) -> (u64, u64) {
    let segments = store.segment_infos().into_iter();
    segments.fold((0, 0), |sum, s| (sum.0 + s.live_copies, sum.1 + s.live_bytes))
}

async fn write(store: Store, copies: u32, chunk_bytes: usize) {
    let (tenant_key, plaintext) =
        (FakeKeyService::tenant_key(TENANT, KeyVersion::FIRST), vec![7; chunk_bytes]);
    for number in 0..copies {
        let key = tenant_key.mint(&[ChunkId::random()], KEY_NODES[0]).remove(0);
        let object =
            ObjectName { tenant: TENANT, bucket: "b".into(), key: format!("{number:020}") };
        let owner = Owner { object, write: WriteId { node: ME, start: Start(1), sequence: 1 } };
        let record = keyfall_crypto::seal(&key, GroupId(number % GROUPS), owner, &plaintext);
        store.admit(record, Admission::Write { epoch: GroupEpoch(1) }).await.expect("a write");
    }
}

#[tokio::main]
async fn main() -> Result<(), Box<dyn Error>> {
    let args: Vec<_> = std::env::args().skip(1).collect();
    let [dir, copies, chunk_bytes, rest @ ..] = &args[..] else {
        return Err("usage: sweep_speed DIR COPIES CHUNK_BYTES [WRITERS]".into());
    };
    let (copies, chunk_bytes): (u32, usize) = (copies.parse()?, chunk_bytes.parse()?);
    let writers: u32 = rest.first().map_or(Ok(64), |writers| writers.parse())?;
    let disk = Arc::new(RealDisk::new(Path::new(dir))?);
    let newest = disk.list()?.iter().filter_map(|n| Some(SegmentName::parse(n)?.key.version)).max();
    let (member, control) = Member::fake(ME, view(newest.map_or(1, |version| version.0 + 1)));
    let began = Instant::now();
    let store = Store::open(disk, member.clone()).await?;
    println!(
        "start: {:.2?} for {} copies, peak {}",
        began.elapsed(),
        stored(&store).0,
        peak_memory()
    );
    if newest.is_none() {
        let fill = async {
            let writer = |_| tokio::spawn(write(store.clone(), copies / writers, chunk_bytes));
            futures::future::join_all((0..writers).map(writer)).await;
            stored(&store)
        };
        measure("fill", fill).await;
        return Ok(());
    }
    let network = Network::new(0);
    for node in KEY_NODES {
        FakeKeyService::serve(&network.join(node, Role::Key), member.clone());
    }
    let keys = KeyClient::new(network.join(ME, Role::Storage), member.clone());
    let custodian_keys = CustodianKeys::new(network.join(ME, Role::Custodian), member.clone());
    let opener = Opener::new(store.clone(), keys, custodian_keys, member);
    let _custodian = Custodian::start(opener);
    let sweep = async {
        while control.clean_reports().is_empty() {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
        stored(&store)
    };
    measure("sweep", sweep).await;
    Ok(())
}
