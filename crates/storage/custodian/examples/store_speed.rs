//! Times one node's store on a real disk, with the key service played in-process.
//!
//! `store_speed DIR STEP...` starts a store on `DIR` and takes the steps in turn:
//!
//! | Step | Does |
//! |---|---|
//! | `fill:COPIES:CHUNK_BYTES:FILES` | Ten tenants write copies into at least so many files |
//! | `read:FILES` | Reads copies at random from so many files |
//! | `compare` | Lists every group and looks each copy up, as two members do that differ everywhere |
//! | `thin:PERCENT` | Drops that share of the copies |
//! | `compact` | Waits until no segment is a third dead |
//! | `sweep:TENANTS` | Revokes the keys of so many tenants, and waits for the clean reports |
//! | `drop:GROUPS` | Drops so many of the thirty groups, all at once |
//!
//! Meanwhile a thread looks up a chunk every millisecond, to show how long the store's lock is held.

use std::error::Error;
use std::path::Path;
use std::sync::Arc;
use std::sync::mpsc::{RecvTimeoutError, channel};
use std::time::{Duration, Instant};

use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use keyfall_custodian::{Custodian, Opener};
use keyfall_disk::{Disk, RealDisk};
use keyfall_key_client::{CustodianKeys, FakeKeyService, KeyClient};
use keyfall_member::{FakeHandle, Member};
use keyfall_net::Role;
use keyfall_net::memory::Network;
use keyfall_proto::catalog::ObjectName;
use keyfall_proto::chunk::{Owner, WriteId};
use keyfall_proto::view::{ClusterView, Group, GroupMember, Job};
use keyfall_store::{Admission, SegmentKey, SegmentName, Store};
use keyfall_types::*;
use rand::seq::IndexedRandom;
use rustix::time::{ClockId, clock_gettime};

/// The same as the server's, so that peak memory means the same.
#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

const ME: NodeId = NodeId(1);
const KEY_NODES: [NodeId; 2] = [NodeId(10), NodeId(11)];
const TENANTS: u64 = 10;
const GROUPS: u32 = 30;
const WRITES_AT_ONCE: usize = 512;
const READS: u64 = 200_000;

type Outcome<T> = Result<T, Box<dyn Error>>;

fn tenants() -> impl Iterator<Item = TenantId> {
    (1..=TENANTS).map(TenantId)
}

fn view(active: impl Fn(TenantId) -> KeyVersion) -> ClusterView {
    let view_of = |tenant| FakeKeyService::view(&KEY_NODES, tenant, active(tenant).0);
    let mut view = view_of(TenantId(1));
    view.tenants.extend(tenants().flat_map(|tenant| view_of(tenant).tenants));
    let members = [1, 2, 3].map(|node| GroupMember { node: NodeId(node), filled: true });
    let group = Group::new(members);
    view.groups.extend((0..GROUPS).map(|id| (GroupId(id), group.clone())));
    view
}

fn memory() -> String {
    let status = std::fs::read_to_string("/proc/self/status").unwrap_or_default();
    let mib = |field| {
        let line = status.lines().find_map(|line| line.strip_prefix(field))?;
        Some(line.split_whitespace().next()?.parse::<u64>().ok()? >> 10)
    };
    format!("{} MiB, peak {}", mib("VmRSS:").unwrap_or(0), mib("VmHWM:").unwrap_or(0))
}

async fn wait_until(is_done: impl Fn() -> bool) {
    while !is_done() {
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
}

async fn write(store: Store, key: SegmentKey, files: u64, copies_each: u64, chunk_bytes: usize) {
    let (tenant_key, plaintext) =
        (FakeKeyService::tenant_key(key.tenant, key.version), vec![7; chunk_bytes]);
    let write_one = |_| {
        let data_key = tenant_key.mint(&[ChunkId::random()], KEY_NODES[0]).remove(0);
        let object = ObjectName { tenant: key.tenant, bucket: "b".into(), key: "k".into() };
        let owner = Owner { object, write: WriteId { node: ME, start: Start(1), sequence: 1 } };
        let group = GroupId(rand::random_range(0..GROUPS));
        let record = keyfall_crypto::seal(&data_key, group, owner, &plaintext);
        store.admit(record, Admission::Write { epoch: GroupEpoch(1) })
    };
    let at_once = WRITES_AT_ONCE.min((8 << 20) / chunk_bytes.max(1));
    for _ in 0..files {
        let writes =
            stream::iter(0..copies_each).map(Ok).try_for_each_concurrent(at_once, write_one);
        writes.await.expect("a write");
        store.seal(key);
    }
}

struct Node {
    store: Store,
    member: Member,
    control: FakeHandle,
}

impl Node {
    fn copies(&self) -> u64 {
        self.store.segment_infos().iter().map(|segment| segment.live_copies).sum()
    }

    fn active(&self, tenant: TenantId) -> KeyVersion {
        self.member.view().tenants[&tenant].active
    }

    fn custodian(&self) -> Custodian {
        let (network, member) = (Network::new(0), || self.member.clone());
        for node in KEY_NODES {
            FakeKeyService::serve(&network.join(node, Role::Key), member());
        }
        let keys = KeyClient::new(network.join(ME, Role::Storage), member());
        let custodian_keys = CustodianKeys::new(network.join(ME, Role::Custodian), member());
        Custodian::start(Opener::new(self.store.clone(), keys, custodian_keys, member()))
    }

    async fn fill(&self, copies: u64, chunk_bytes: usize, files: u64) -> Outcome<()> {
        let writer = |tenant| {
            let key = SegmentKey { tenant, version: self.active(tenant) };
            tokio::spawn(write(
                self.store.clone(),
                key,
                files / TENANTS,
                copies / files,
                chunk_bytes,
            ))
        };
        Ok(try_join_all(tenants().map(writer)).await.map(drop)?)
    }

    async fn read(&self, files: usize) -> Outcome<()> {
        let mut copies = Vec::new();
        for segment in self.store.segment_infos().into_iter().take(files) {
            copies.extend(self.store.listing(segment.name).await?.copies.into_iter().take(4));
        }
        let began = Instant::now();
        for _ in 0..READS {
            let copy = copies.choose(&mut rand::rng()).ok_or("the store is empty")?;
            self.store.read(copy.group, copy.entry.chunk).await?;
        }
        println!("a read takes {:.1?}", began.elapsed() / READS as u32);
        Ok(())
    }

    fn compare(&self) {
        for group in self.store.groups() {
            std::hint::black_box(self.store.summary(group));
            let mut listed = (0..=u8::MAX).flat_map(|slice| self.store.entries(group, slice));
            assert!(listed.all(|entry| self.store.has(group, entry.chunk)));
        }
    }

    async fn thin(&self, percent: u32) {
        for group in self.store.groups() {
            let picked = self.store.all_entries(group).filter(|_| rand::random_ratio(percent, 100));
            self.store.drop_copies(&Vec::from_iter(picked.map(|entry| (group, entry.chunk)))).await;
        }
    }

    async fn compact(&self) {
        let _custodian = self.custodian();
        let infos = || self.store.segment_infos();
        wait_until(|| infos().iter().all(|it| it.dead_copies * 2 <= it.live_copies + 64)).await;
    }

    async fn sweep(&self, count: u64) {
        let mut view =
            view(|tenant| KeyVersion(self.active(tenant).0 + u32::from(tenant.0 <= count)));
        for tenant in tenants().take(count as usize) {
            let job = Job::new(JobId(rand::random()), Timestamp(u64::MAX));
            Arc::make_mut(&mut view.tenants[&tenant]).job = Some(job);
        }
        let before = self.control.clean_reports();
        let reported =
            || self.control.clean_reports().iter().filter(|it| !before.contains(it)).count();
        self.control.set_view(view).await.expect("the fence is stored");
        let _custodian = self.custodian();
        wait_until(|| reported() as u64 >= count.min(TENANTS)).await;
    }

    async fn drop_groups(&self, count: usize) -> Outcome<()> {
        let drops = self.store.groups().into_iter().take(count).map(|group| {
            let store = self.store.clone();
            tokio::spawn(async move { store.drop_group(group).await })
        });
        Ok(try_join_all(drops).await.map(drop)?)
    }

    async fn take(&self, step: &str) -> Outcome<()> {
        match Vec::from_iter(step.split(':'))[..] {
            ["fill", copies, bytes, files] => {
                self.fill(copies.parse()?, bytes.parse()?, files.parse()?).await?;
            }
            ["read", files] => self.read(files.parse()?).await?,
            ["compare"] => self.compare(),
            ["thin", percent] => self.thin(percent.parse()?).await,
            ["compact"] => self.compact().await,
            ["sweep", tenants] => self.sweep(tenants.parse()?).await,
            ["drop", groups] => self.drop_groups(groups.parse()?).await?,
            _ => return Err(format!("{step} is no step; see the top of {}", file!()).into()),
        }
        Ok(())
    }

    async fn measure(&self, step: &str) -> Outcome<()> {
        let (store, (stop, stopped)) = (self.store.clone(), channel::<()>());
        let probe = std::thread::spawn(move || {
            let mut waits = vec![Duration::ZERO];
            while stopped.recv_timeout(Duration::from_millis(1)) == Err(RecvTimeoutError::Timeout) {
                let began = Instant::now();
                store.has(GroupId(GROUPS - 1), ChunkId::random());
                waits.push(began.elapsed());
            }
            waits.sort_unstable();
            [990, 999, 1000].map(|thousandths| waits[(waits.len() - 1) * thousandths / 1000])
        });
        let cpu = || Duration::try_from(clock_gettime(ClockId::ProcessCPUTime));
        let (began, cpu_before) = (Instant::now(), cpu()?);
        self.take(step).await?;
        let (took, cpu) = (began.elapsed(), cpu()?.saturating_sub(cpu_before));
        drop(stop);
        let waits = probe.join().expect("the probe");
        println!(
            "{step}: {took:.1?}, CPU {cpu:.1?}, {} copies, {}; a lookup's p99, p99.9 and worst: {waits:.1?}",
            self.copies(),
            memory()
        );
        Ok(())
    }
}

#[tokio::main]
async fn main() -> Outcome<()> {
    let mut args = std::env::args().skip(1);
    let dir = args.next().ok_or("usage: store_speed DIR STEP...")?;
    let disk = Arc::new(RealDisk::new(Path::new(&dir))?);
    let keys =
        Vec::from_iter(disk.list()?.iter().filter_map(|it| Some(SegmentName::parse(it)?.key)));
    let newest = |tenant| keys.iter().filter(|it| it.tenant == tenant).map(|it| it.version).max();
    let (member, control) = Member::fake(ME, view(|it| newest(it).unwrap_or(KeyVersion::FIRST)));
    let began = Instant::now();
    let node = Node { store: Store::open(disk, member.clone()).await?, member, control };
    let (took, files) = (began.elapsed(), node.store.segments().len());
    println!("start: {took:.1?}, {} copies in {files} files, {}", node.copies(), memory());
    for step in args {
        node.measure(&step).await?;
    }
    Ok(())
}
