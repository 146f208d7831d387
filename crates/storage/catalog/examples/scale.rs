//! What the catalog of one node costs at a given size: listing, lookups, commits, a survey, memory.
//!
//! `cargo run --release -p keyfall-catalog --example scale -- OBJECTS [DIR]`
//!
//! A `DIR` that an earlier run has filled is used as it is.
//! The node is the only voter and calls itself, so there is no network and no store in the figures.

use std::future::ready;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::{StreamExt, stream};
use keyfall_catalog::{Catalog, Ranges};
use keyfall_key_client::FakeKeyService;
use keyfall_member::Member;
use keyfall_net::memory::Network;
use keyfall_net::{Net, Role};
use keyfall_objects::*;
use keyfall_proto::catalog::{RangeDescriptor, Span};
use keyfall_proto::chunk::ChunkRef;
use keyfall_proto::control::{PlaceRange, ReportRanges, ReportSurveys};
use keyfall_proto::exposure::Exposure;
use keyfall_proto::store::ConfirmCopies;
use keyfall_proto::view::{ClusterView, Group, GroupMember, Membership, Node, NodeKind, Survey};
use keyfall_types::*;
use tokio::sync::watch;

#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

const NODE: NodeId = NodeId(1);
const CONTROL: NodeId = NodeId(2);
const TENANT: TenantId = TenantId(1);
/// Long enough for threads to fall asleep between requests, as at a real node's rates.
const PAUSE: Duration = Duration::from_millis(2);

#[tokio::main(worker_threads = 2)]
async fn main() {
    // On a worker, as a node's requests are.
    tokio::spawn(run()).await.unwrap();
}

async fn run() {
    let objects = std::env::args().nth(1).and_then(|count| count.parse().ok());
    let objects: u64 = objects.expect("give the number of objects");
    let scratch = tempfile::tempdir().unwrap();
    let dir = std::env::args().nth(2).map_or(scratch.path().into(), PathBuf::from);
    let to_write = if dir.join("catalog").try_exists().unwrap() { 0 } else { objects };
    let (network, mut view) = (Network::new(1), first_view());
    // Later than any earlier run's.
    view.nodes[&NODE].start = Start(Timestamp::now().0);
    let mut surveyed = serve_control(&network.join(CONTROL, Role::Key));
    let net = network.join(NODE, Role::Storage);
    net.handle(|_, call: ConfirmCopies| ready(Ok(vec![true; call.chunks.len()])));
    let (member, control) = Member::fake_calling(net.clone(), CONTROL, view.clone());
    let ranges = Ranges::start(
        net.clone(),
        member.clone(),
        Arc::new(keyfall_disk::RealDisk::new(dir.as_ref()).unwrap()),
        None,
    )
    .await
    .unwrap();
    let catalog = &Catalog::new(net, member);
    let state = BucketState { epoch: 1, phase: Phase::Open, config: BucketConfig::default() };
    let open = Command::Install { bucket: bucket(), at: bucket().span("").start, state };
    catalog.write(open).await.unwrap().unwrap();

    let fill = stream::iter(0..to_write).for_each_concurrent(1024, |number| put(catalog, number));
    measure("object written, 1,024 at once", objects, fill).await;
    tokio::time::sleep(Duration::from_secs(3)).await;
    let any = || rand::random_range(0..objects);
    measure("page of 1,000", 500, repeat(500, || list(catalog, any()))).await;
    measure("pause alone", 1000, repeat(1000, || ready(()))).await;
    measure("lookup", 1000, repeat(1000, || get(catalog, any()))).await;
    measure("commit", 1000, repeat(1000, || put(catalog, any() + objects))).await;

    let span = Span::of_tenant(TENANT);
    let survey = Survey::new(span, 1, false);
    let everything = Exposure { job: JobId(1), through: KeyVersion(1), ..Exposure::default() };
    view.tenants = FakeKeyService::view(&[], TENANT, 2).tenants;
    let kinds =
        [("chunk surveyed", None), ("chunk surveyed and counted as exposed", Some(everything))];
    for (nth, (what, exposure)) in (1..).zip(kinds) {
        Arc::make_mut(&mut view.tenants[&TENANT]).exposure = exposure;
        view.surveys.clear();
        view.surveys.insert(SurveyId(nth), Arc::new(survey.clone()));
        view.revision = view.revision.next();
        control.publish(view.clone());
        let done =
            async { _ = surveyed.wait_for(|chunks| *chunks >= nth * objects).await.unwrap() };
        measure(what, objects, done).await;
    }
    println!("{} ranges", ranges.hosted().len());
    ranges.stop().await;
}

async fn repeat<F: Future<Output = ()>>(times: u32, request: impl Fn() -> F) {
    for _ in 0..times {
        request().await;
        tokio::time::sleep(PAUSE).await;
    }
}

async fn measure(what: &str, count: u64, work: impl Future<Output = ()>) {
    let cpu = || {
        let now = rustix::time::clock_gettime(rustix::time::ClockId::ProcessCPUTime);
        Duration::try_from(now).unwrap()
    };
    let (began, cpu_before) = (Instant::now(), cpu());
    work.await;
    let micros = (cpu() - cpu_before).as_secs_f64() * 1e6 / count as f64;
    let status = std::fs::read_to_string("/proc/self/status").unwrap();
    let mib = |field| {
        let line = status.lines().find(|line| line.starts_with(field)).unwrap();
        line.split_whitespace().nth(1).unwrap().parse::<u64>().unwrap() >> 10
    };
    let (took, now, peak) = (began.elapsed(), mib("VmRSS"), mib("VmHWM"));
    println!("{what}: {micros:.1} us CPU each, {took:.1?} in all, {now} MiB, peak {peak} MiB");
}

fn bucket() -> BucketName {
    BucketName { tenant: TENANT, name: "bucket".into() }
}

/// Scattered, so that the tables of every level overlap.
fn name(number: u64) -> keyfall_proto::catalog::ObjectName {
    bucket().object(format!("objects/{:016x}", number.wrapping_mul(0x9E37_79B9_7F4A_7C15)))
}

async fn put(catalog: &Catalog, number: u64) {
    let (ticket, digest) = (catalog.begin_write(), Digest(rand::random()));
    let chunks = vec![ChunkRef { id: ChunkId::random(), group: GroupId(1), digest, len: 1024 }];
    let written = Written { write: ticket.id(), chunks };
    let body = Body {
        written,
        md5: rand::random(),
        checksum: None,
        second_checksum: None,
        key_versions: Default::default(),
    };
    let (attributes, commit) = Default::default();
    let command = Command::Object(name(number), ObjectChange::Put { body, attributes, commit });
    catalog.write(command).await.unwrap().unwrap();
}

async fn get(catalog: &Catalog, number: u64) {
    let bytes = Wanted::Chunks(Selection::All);
    let query = Query::Version { name: name(number), version: None, bytes };
    catalog.read(query).await.unwrap().unwrap();
}

async fn list(catalog: &Catalog, number: u64) {
    let ((prefix, delimiter), from) = (Default::default(), name(number).position());
    let (of, after_id, limit) = (Listed::Objects, None, 1000);
    let listing = Listing { bucket: bucket(), of, prefix, delimiter, from, after_id, limit };
    catalog.read(Query::List(listing)).await.unwrap().unwrap();
}

/// Counts the chunks that surveys report.
fn serve_control(net: &Net) -> watch::Receiver<u64> {
    let (chunks, surveyed) = watch::channel(0);
    net.handle(|_, _: ReportRanges| ready(Ok(())));
    net.handle(|_, _: PlaceRange| ready(Ok(vec![NODE])));
    net.handle(move |_, ReportSurveys { findings }| {
        chunks.send_modify(|sum| *sum += findings.iter().map(|f| f.counts.chunks).sum::<u64>());
        ready(Ok(()))
    });
    surveyed
}

fn first_view() -> ClusterView {
    let (span, voters) = (Span::everything(), vec![NODE]);
    let range =
        RangeDescriptor { id: RangeId(1), span, generation: 1, voters, incarnations: Vec::new() };
    let mut view = ClusterView { first_ranges: Arc::new(vec![range]), ..Default::default() };
    let node = Node {
        name: "storage-1".into(),
        kind: NodeKind::Storage,
        address: String::new(),
        zone: String::new(),
        incarnation: Incarnation::FIRST,
        start: Start(1),
        membership: Membership::Member,
        up: true,
    };
    view.nodes.insert(NODE, node);
    let members = [GroupMember { node: NODE, filled: true }; 3];
    view.groups.insert(GroupId(1), Group::new(members));
    view
}
