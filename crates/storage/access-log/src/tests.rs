use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use keyfall_disk::MemoryDisk;
use keyfall_member::{FakeHandle, Member};
use keyfall_net::memory::Network;
use keyfall_net::{Net, Role};
use keyfall_proto::access_log::*;
use keyfall_proto::usage::*;
use keyfall_proto::view::{ClusterView, Deletion, Membership, Node, NodeKind, Tenant};
use keyfall_types::{FormatVersion, Incarnation, NodeId, Revision, Start, TenantId, Timestamp};
use tokio::time::sleep;

use crate::placement::holders;
use crate::wire::StoreBatches;
use crate::{AccessLog, Refusal};

const GATEWAY: NodeId = NodeId(1);
const ACME: TenantId = TenantId(7);
const GLOBEX: TenantId = TenantId(8);
const ALWAYS: Window = Window::between(Timestamp(0), Timestamp(u64::MAX));
const LONG: Duration = Duration::from_secs(30);

fn filter(tenant: TenantId, window: Window) -> AccessFilter {
    let (former_keys, access_key, bucket, prefix, most_bytes) = Default::default();
    AccessFilter { tenant, former_keys, window, access_key, bucket, prefix, most_bytes }
}

/// A time between the records so far and the next. They go by the wall clock, which is not paused.
fn a_while_later() -> Timestamp {
    let pause = || std::thread::sleep(Duration::from_millis(20));
    (pause(), Timestamp::now(), pause()).1
}

struct Rig {
    network: Network,
    reader: Net,
    view: ClusterView,
    nets: BTreeMap<NodeId, Net>,
    disks: BTreeMap<NodeId, MemoryDisk>,
    nodes: BTreeMap<NodeId, (AccessLog, FakeHandle)>,
}

impl Rig {
    /// Six nodes in three zones.
    async fn new() -> Self {
        let node = |id: u32| Node {
            name: format!("storage-{id}"),
            kind: NodeKind::Storage,
            address: String::new(),
            zone: format!("zone-{}", id % 3),
            incarnation: Incarnation::FIRST,
            start: Start(1),
            membership: Membership::Member,
            up: true,
        };
        let nodes = (1..=6).map(|id| (NodeId(id), node(id))).collect();
        let view = ClusterView { nodes, ..ClusterView::default() };
        let network = Network::new(1);
        let reader = network.join(NodeId(9), Role::Key);
        let mut rig = Self {
            network,
            reader,
            view,
            nets: BTreeMap::new(),
            disks: BTreeMap::new(),
            nodes: BTreeMap::new(),
        };
        for id in 1..=6 {
            rig.start(NodeId(id), MemoryDisk::new(1 << 30)).await;
        }
        rig
    }

    async fn start(&mut self, id: NodeId, disk: MemoryDisk) {
        self.nodes.remove(&id).into_iter().for_each(|_| self.network.crash(id));
        let (member, handle) = Member::fake(id, self.view.clone());
        let net = self.network.join(id, Role::Storage);
        let log = AccessLog::start(net.clone(), member, Arc::new(disk.clone())).await;
        self.nets.insert(id, net);
        self.disks.insert(id, disk);
        self.nodes.insert(id, (log, handle));
        self.change(|view| view.nodes[&id].start.0 += 1);
    }

    fn change(&mut self, change: impl FnOnce(&mut ClusterView)) {
        change(&mut self.view);
        self.view.revision = self.view.revision.next();
        self.nodes.values().for_each(|(_, handle)| handle.publish(self.view.clone()));
    }

    fn delete(&mut self, tenant: TenantId) {
        let deleted = Tenant { deletion: Some(Deletion::Emptied), ..Tenant::default() };
        self.change(|view| _ = view.tenants.insert(tenant, deleted.into()));
    }

    fn record(&self, tenant: TenantId, key: &str) {
        let recorder = &self.nodes[&GATEWAY].0.recorder;
        recorder.begin_request();
        recorder.record(tenant, AccessRecord { key: Some(key.into()), ..AccessRecord::default() });
    }

    async fn record_and_flush(&self, tenant: TenantId, key: &str) -> Extent {
        self.record(tenant, key);
        self.reader.call(GATEWAY, FlushAccessLog, LONG).await.unwrap().unwrap()
    }

    async fn extents(&self, node: NodeId) -> Vec<Extent> {
        let list = ListLogSegments { after: None, window: ALWAYS, limit: 1000, in_sequence: true };
        let extents = self.reader.call(node, list, LONG).await.unwrap_or_default();
        extents.into_iter().filter(|extent| extent.id.gateway == GATEWAY).collect()
    }

    /// The keys in the records that the node can read.
    async fn keys(&self, node: NodeId, tenant: TenantId) -> Vec<String> {
        let records = self.records(node, filter(tenant, ALWAYS)).await;
        records.into_iter().filter_map(|record| record.key).collect()
    }

    async fn records(&self, node: NodeId, filter: AccessFilter) -> Vec<AccessRecord> {
        let mut records = Vec::new();
        for extent in self.extents(node).await {
            let read =
                self.reader.call(node, ReadLogSegment(extent.id, filter.clone()), LONG).await;
            let bytes = read.unwrap().map(|(_, bytes)| bytes).unwrap_or_default();
            records.extend(AccessRecord::all_in(&bytes).map(|it| it.unwrap().0));
        }
        records
    }

    /// What a listing that begins now has.
    async fn listed_since(&self, since: Timestamp) -> Vec<AccessRecord> {
        self.reader.call(GATEWAY, FlushAccessLog, LONG).await.unwrap();
        self.records(GATEWAY, filter(ACME, Window { since, ..ALWAYS })).await
    }

    async fn nodes_with(&self, tenant: TenantId, keys: &[&str]) -> Vec<NodeId> {
        let mut found = Vec::new();
        for node in self.nodes.keys() {
            found.extend((self.keys(*node, tenant).await == keys).then_some(*node));
        }
        found
    }

    fn holders(&self) -> Vec<NodeId> {
        let mut nodes = holders(&self.view, GATEWAY, |_| true);
        nodes.sort();
        nodes
    }

    /// Closes a file with one record, and drains all three of its holders, which it returns.
    async fn drain_the_holders_of_a_file(&mut self, before: impl FnOnce(&Self)) -> Vec<NodeId> {
        self.record(ACME, "kept");
        self.nodes[&GATEWAY].0.recorder.flush(true).await;
        sleep(LONG).await;
        before(self);
        self.drain_the_holders()
    }

    fn drain_the_holders(&mut self) -> Vec<NodeId> {
        let drained = self.holders();
        self.change(|view| {
            for node in &drained {
                view.nodes[node].membership = Membership::Leaving;
                view.conditions.entry(*node).or_default().draining = true;
            }
        });
        drained
    }

    async fn with_a_closed_file() -> Self {
        let mut rig = Self::new().await;
        rig.change(|view| view.format = FormatVersion::NEWEST);
        rig.record(ACME, "kept");
        rig.nodes[&GATEWAY].0.recorder.flush(true).await;
        sleep(LONG).await;
        rig
    }

    fn lacks_log(&self, node: NodeId) -> bool {
        self.nodes[&node].1.standing().lacks_log
    }

    async fn expect_to_fetch(&self, node: NodeId) {
        sleep(LONG).await;
        assert!(!self.lacks_log(node));
        assert_eq!(self.keys(node, ACME).await, ["kept"]);
    }

    /// Fills a segment with records that do not compress, in equal parts for these tenants.
    async fn fill_a_segment(&self, tenants: &[TenantId]) {
        let mut noise = [0; 500];
        for tenant in tenants.iter().cycle().take(4200) {
            rand::fill(&mut noise);
            let text = noise.iter().flat_map(|it| [b'@' + (it >> 4), b'`' + (it & 15)]);
            self.record(*tenant, &String::from_utf8(text.collect()).unwrap());
        }
        sleep(LONG).await;
    }

    fn bytes_of_closed_files(&self, node: NodeId) -> usize {
        let files = self.disks[&node].files();
        files.iter().filter(|it| !it.0.ends_with(crate::file::OPEN)).map(|it| it.1.len()).sum()
    }

    fn has_handed_over(&self, node: NodeId) -> bool {
        self.nodes[&node].1.standing().log_handed_over_at > Some(Revision(0))
    }
}

#[tokio::test(start_paused = true)]
async fn records_are_sealed_in_three_zones_within_seconds_and_outlast_a_power_cut() {
    let mut rig = Rig::new().await;
    for key in ["patient-1", "patient-2"] {
        rig.record(ACME, key);
        rig.record(GLOBEX, "invoice");
        sleep(Duration::from_secs(3)).await;
    }
    let nodes = rig.holders();
    assert_eq!(nodes.iter().map(|id| 1 << (id.0 % 3)).sum::<u32>(), 0b111);
    let images = rig.disks.iter().map(|(id, disk)| (*id, disk.synced_image())).collect::<Vec<_>>();
    for (id, image) in images {
        assert!(!image.files().values().any(|bytes| bytes.windows(7).any(|it| it == b"patient")));
        rig.start(id, image).await;
    }
    assert_eq!(rig.nodes_with(ACME, &["patient-1", "patient-2"]).await, nodes);
}

#[tokio::test(start_paused = true)]
async fn another_node_stands_in_for_a_holder_that_is_down_and_later_hands_back() {
    let mut rig = Rig::new().await;
    let absent = rig.holders()[1];
    rig.record_and_flush(ACME, "before").await;
    rig.network.isolate(absent);
    rig.change(|view| view.nodes[&absent].up = false);
    rig.record(ACME, "during");
    rig.nodes[&GATEWAY].0.stop().await;
    sleep(LONG).await;
    assert_eq!(rig.nodes_with(ACME, &["before", "during"]).await.len(), 3);
    rig.network.heal();
    rig.change(|view| view.nodes[&absent].up = true);
    sleep(LONG).await;
    assert_eq!(rig.nodes_with(ACME, &["before", "during"]).await, rig.holders());
}

#[tokio::test(start_paused = true)]
async fn the_log_outlives_all_of_its_first_holders_one_after_the_other() {
    let mut rig = Rig::new().await;
    rig.record_and_flush(ACME, "kept").await;
    rig.nodes[&GATEWAY].0.recorder.flush(true).await;
    let first = rig.holders();
    rig.start(first[1], MemoryDisk::new(1 << 30)).await;
    sleep(LONG).await;
    assert_eq!(rig.nodes_with(ACME, &["kept"]).await, first);
    for node in first {
        rig.change(|view| view.nodes[&node].membership = Membership::Evicted);
        sleep(LONG).await;
        assert_eq!(rig.nodes_with(ACME, &["kept"]).await, rig.holders());
        assert_eq!(rig.disks[&node].files().len(), 0, "an evicted node erases its copies");
    }
}

#[tokio::test(start_paused = true)]
async fn a_drain_waits_until_two_of_the_new_holders_have_the_files() {
    for is_known_to_be_sick in [false, true] {
        let mut rig = Rig::new().await;
        let drained = rig.drain_the_holders_of_a_file(|_| {}).await;
        let heirs = rig.holders();
        for node in &heirs[1..] {
            rig.network.isolate(*node);
            rig.change(|it| it.conditions.entry(*node).or_default().sick = is_known_to_be_sick);
        }
        sleep(Duration::from_mins(30)).await;
        assert!(!drained.iter().any(|node| rig.has_handed_over(*node)));

        rig.change(|view| view.conditions.entry(drained[0]).or_default().draining = false);
        sleep(Duration::from_mins(30)).await;
        assert!(rig.has_handed_over(drained[0]), "an eviction goes on");

        rig.network.heal();
        rig.network.isolate(heirs[2]);
        rig.change(|view| view.conditions.entry(heirs[1]).or_default().sick = false);
        sleep(Duration::from_mins(30)).await;
        assert!(drained.iter().all(|node| rig.has_handed_over(*node)));
        for node in &heirs[..2] {
            assert_eq!(rig.keys(*node, ACME).await, ["kept"]);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_drain_waits_for_a_file_that_was_still_open() {
    let mut rig = Rig::new().await;
    rig.record(ACME, "kept");
    sleep(LONG).await;
    let drained = rig.drain_the_holders();
    let heirs = rig.holders();
    heirs.iter().for_each(|node| rig.network.isolate(*node));
    sleep(LONG * 2).await;
    assert!(!drained.iter().any(|node| rig.has_handed_over(*node)));

    rig.network.heal();
    sleep(LONG * 2).await;
    assert!(drained.iter().all(|node| rig.has_handed_over(*node)));
    assert_eq!(rig.keys(heirs[0], ACME).await, ["kept"]);
}

#[tokio::test(start_paused = true)]
async fn a_drain_does_not_wait_for_a_file_that_no_holder_can_read() {
    let mut rig = Rig::new().await;
    let damage = |rig: &Rig| {
        for disk in rig.holders().iter().map(|node| &rig.disks[node]) {
            let (name, bytes) = disk.files().into_iter().find(|it| it.0.contains("/1-")).unwrap();
            disk.flip_bit(&name, bytes.len() - 20, 0);
        }
    };
    let drained = rig.drain_the_holders_of_a_file(damage).await;
    sleep(LONG * 2).await;
    assert!(drained.iter().all(|node| rig.has_handed_over(*node)));
}

#[tokio::test(start_paused = true)]
async fn a_damaged_copy_gives_an_error_and_is_replaced() {
    let rig = Rig::new().await;
    rig.record(ACME, "kept");
    rig.nodes[&GATEWAY].0.recorder.flush(true).await;
    sleep(LONG).await;
    let node = rig.holders()[1];
    let (name, bytes) =
        rig.disks[&node].files().into_iter().find(|it| it.0.contains("/1-")).unwrap();
    // The tenant's records come before the section of usage, which takes 21 bytes when it is empty.
    rig.disks[&node].flip_bit(&name, bytes.len() - 21 - 20, 0);
    assert_eq!(rig.keys(node, ACME).await.len(), 0);
    sleep(Duration::from_mins(11)).await;
    assert_eq!(rig.keys(node, ACME).await, ["kept"]);
}

#[tokio::test(start_paused = true)]
async fn a_damaged_copy_that_nobody_reads_is_replaced() {
    let rig = Rig::new().await;
    rig.record(ACME, "kept");
    rig.nodes[&GATEWAY].0.recorder.flush(true).await;
    sleep(LONG).await;
    let node = rig.holders()[1];
    let (name, bytes) =
        rig.disks[&node].files().into_iter().find(|it| it.0.contains("/1-")).unwrap();
    rig.disks[&node].flip_bit(&name, bytes.len() - 20, 0);
    sleep(Duration::from_mins(75)).await;
    assert_eq!(rig.keys(node, ACME).await, ["kept"]);
}

#[tokio::test(start_paused = true)]
async fn a_holder_says_that_it_has_offered_its_files_only_once_the_asker_has_them() {
    let mut rig = Rig::new().await;
    rig.record(ACME, "kept");
    rig.nodes[&GATEWAY].0.recorder.flush(true).await;
    sleep(LONG).await;
    let node = rig.holders()[1];
    rig.start(node, MemoryDisk::new(1 << 30)).await;
    let asked = crate::wire::HasOffered(rig.view.revision);
    while !rig.nets[&node].call(GATEWAY, asked.clone(), LONG).await.unwrap() {
        sleep(Duration::from_millis(1)).await;
    }
    assert_eq!(rig.keys(node, ACME).await, ["kept"]);
}

#[tokio::test(start_paused = true)]
async fn a_new_disk_lacks_its_files_until_a_silent_holder_has_offered_them() {
    let mut rig = Rig::with_a_closed_file().await;
    let holders = rig.holders();
    let node = holders[1];
    [holders[0], holders[2]].into_iter().for_each(|other| rig.network.cut(node, other));
    rig.start(node, MemoryDisk::new(1 << 30)).await;
    sleep(LONG * 10).await;
    assert!(rig.keys(node, ACME).await.is_empty(), "not set up");
    assert!(rig.lacks_log(node));

    rig.network.heal();
    rig.expect_to_fetch(node).await;
}

#[tokio::test(start_paused = true)]
async fn a_new_disk_lacks_its_files_for_as_long_as_it_cannot_store_them() {
    let mut rig = Rig::with_a_closed_file().await;
    let node = rig.holders()[1];
    rig.start(node, MemoryDisk::new(0)).await;
    sleep(LONG * 10).await;
    assert!(rig.lacks_log(node));
}

#[tokio::test(start_paused = true)]
async fn a_new_disk_asks_the_holders_that_were_down_once_they_are_back() {
    let mut rig = Rig::with_a_closed_file().await;
    let [first, node, last] = rig.holders().try_into().unwrap();
    for other in [first, last] {
        rig.network.cut(node, other);
        rig.change(|view| view.nodes[&other].up = false);
    }
    rig.start(node, MemoryDisk::new(1 << 30)).await;
    sleep(LONG).await;
    assert!(!rig.lacks_log(node), "a node that is down holds up no other");

    rig.change(|view| view.nodes[&last].up = true);
    sleep(LONG).await;
    assert!(rig.lacks_log(node));
    rig.network.heal();
    rig.expect_to_fetch(node).await;
}

#[tokio::test(start_paused = true)]
async fn a_new_disk_does_not_wait_for_a_copy_that_its_holder_cannot_read() {
    let mut rig = Rig::with_a_closed_file().await;
    let node = rig.holders()[1];
    for disk in rig.holders().iter().map(|node| &rig.disks[node]) {
        let (name, bytes) = disk.files().into_iter().find(|it| it.0.contains("/1-")).unwrap();
        disk.flip_bit(&name, bytes.len() - 20, 0);
    }
    rig.start(node, MemoryDisk::new(1 << 30)).await;
    sleep(LONG * 2).await;
    assert!(!rig.lacks_log(node));
}

#[tokio::test(start_paused = true)]
async fn a_deleted_tenants_records_go_and_the_others_stay() {
    let mut rig = Rig::new().await;
    rig.record(GLOBEX, "stays");
    rig.record_and_flush(ACME, "goes").await;
    rig.delete(ACME);
    sleep(LONG).await;
    assert_eq!(rig.nodes_with(ACME, &[]).await.len(), 6);
    rig.record_and_flush(GLOBEX, "later").await;
    assert_eq!(rig.nodes_with(ACME, &[]).await.len(), 6);
    assert_eq!(rig.nodes_with(GLOBEX, &["stays", "later"]).await, rig.holders());
}

#[tokio::test(start_paused = true)]
async fn records_that_do_not_fit_in_memory_leave_time_uncovered() {
    let rig = Rig::new().await;
    (0..30_000).for_each(|_| rig.record(ACME, &"x".repeat(1000)));
    sleep(LONG).await;
    let extents = rig.extents(GATEWAY).await;
    assert!(rig.keys(GATEWAY, ACME).await.len() < 30_000);
    assert!(extents.len() == 2 && extents[0].to < extents[1].from, "{extents:?}");
}

#[tokio::test(start_paused = true)]
async fn the_oldest_segments_go_at_the_size_limit_and_are_not_sent_again() {
    let mut rig = Rig::new().await;
    rig.change(|view| view.settings.access_log_bytes.0 = 10 << 20);
    let noise = || String::from_iter((0..1000).map(|_| rand::random_range('!'..='~')));
    for _ in 0..4 {
        // One tenant's flood would be thinned instead.
        (0..4200).for_each(|nth| rig.record(TenantId(1 + nth % 40), &noise()));
        sleep(LONG).await;
    }
    sleep(Duration::from_mins(11)).await;
    for node in rig.holders() {
        let extents = rig.extents(node).await;
        assert_eq!(Vec::from_iter(extents.iter().map(|it| it.id.number)), [2, 3, 4]);
        assert!(extents.windows(2).all(|pair| pair[1].from <= pair[0].to));
    }
}

#[tokio::test(start_paused = true)]
async fn a_tenants_flood_displaces_only_its_own_oldest_records() {
    let mut rig = Rig::new().await;
    rig.change(|view| view.format = FormatVersion::NEWEST);
    rig.change(|view| view.settings.access_log_bytes.0 = 10 << 20);
    rig.record(ACME, "kept");
    let modest = TenantId(9);
    rig.fill_a_segment(&[GLOBEX, modest]).await;
    for _ in 0..2 {
        rig.fill_a_segment(&[GLOBEX]).await;
    }
    sleep(Duration::from_mins(11)).await;
    for node in rig.holders() {
        assert!(rig.bytes_of_closed_files(node) <= 10 << 20);
        assert_eq!(rig.keys(node, ACME).await, ["kept"]);
        assert_eq!(rig.keys(node, modest).await.len(), 2100);
        let records = rig.records(node, filter(GLOBEX, ALWAYS)).await;
        let (notes, kept) = records.split_at(records.len() - 4200);
        let dropped = rig.extents(node).await.into_iter().take(2);
        assert_eq!(
            Vec::from_iter(notes.iter().map(|it| (it.status, it.continues, it.time))),
            Vec::from_iter(dropped.map(|it| (DISPLACED, Some(it.from), it.to)))
        );
        assert!(kept.iter().all(|it| it.key.is_some()));
    }
}

#[tokio::test(start_paused = true)]
async fn whole_files_go_if_no_tenant_takes_much_of_the_log() {
    let mut rig = Rig::new().await;
    rig.change(|view| view.format = FormatVersion::NEWEST);
    rig.change(|view| view.settings.access_log_bytes.0 = 6 << 20);
    for _ in 0..2 {
        rig.fill_a_segment(&Vec::from_iter((1..=40).map(TenantId))).await;
    }
    for node in rig.holders() {
        assert_eq!(rig.extents(node).await[0].id.number, 1);
        assert_eq!(rig.keys(node, ACME).await.len(), 105);
    }
}

#[tokio::test(start_paused = true)]
async fn a_flood_of_refusals_displaces_no_record_and_is_noted_for_those_whom_it_concerns() {
    for (kind, owner, told) in [
        (Refusal::Unsigned, NO_TENANT, [false, false, true]),
        (Refusal::Unverified, GLOBEX, [true, true, true]),
        (Refusal::OverRate, GLOBEX, [false, true, false]),
    ] {
        let mut rig = Rig::new().await;
        rig.change(|view| view.settings.access_log_bytes.0 = 1 << 20);
        rig.record_and_flush(ACME, "kept").await;
        let recorder = &rig.nodes[&GATEWAY].0.recorder;
        for _ in 0..4200 {
            let key = Some(String::from_iter((0..1000).map(|_| rand::random_range('!'..='~'))));
            recorder.begin_request();
            recorder.record_refusal(owner, AccessRecord { key, ..AccessRecord::default() }, kind);
        }
        sleep(LONG).await;
        assert_eq!(rig.keys(GATEWAY, ACME).await, ["kept"]);
        assert!(!rig.keys(GATEWAY, owner).await.is_empty(), "the first have their records");
        for (tenant, is_told) in [ACME, GLOBEX, NO_TENANT].into_iter().zip(told) {
            let narrow = AccessFilter { prefix: Some("none".into()), ..filter(tenant, ALWAYS) };
            let records = rig.records(GATEWAY, narrow).await;
            assert_eq!(records.iter().any(|it| it.status == OMITTED), is_told, "{kind:?}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_stream_does_not_end_cleanly_while_a_request_runs() {
    let rig = Rig::new().await;
    rig.nodes[&GATEWAY].0.recorder.begin_request();
    rig.nodes[&GATEWAY].0.stop().await;
    assert!(!rig.extents(GATEWAY).await[0].is_last);
}

#[tokio::test(start_paused = true)]
async fn readers_add_nothing_to_the_log_of_an_idle_gateway() {
    let rig = Rig::new().await;
    let extent = rig.record_and_flush(ACME, "only").await;
    assert_eq!(rig.reader.call(GATEWAY, FlushAccessLog, LONG).await.unwrap(), Some(extent));
    assert_eq!(rig.extents(GATEWAY).await, [extent]);
}

#[tokio::test(start_paused = true)]
async fn a_download_is_listed_once_since_any_time_before_its_end() {
    let rig = Rig::new().await;
    let recorder = &rig.nodes[&GATEWAY].0.recorder;
    recorder.begin_request();
    let download = recorder.record_download(ACME, AccessRecord::default());
    let early = a_while_later();
    assert_eq!(rig.listed_since(early).await.len(), 1, "it still runs");
    let late = a_while_later();
    drop(download);
    for (since, count) in [(Timestamp(0), 1), (early, 1), (late, 1), (a_while_later(), 0)] {
        assert_eq!(rig.listed_since(since).await.len(), count, "{since}");
    }
    let moment = filter(ACME, Window::between(late, late));
    assert_eq!(rig.records(GATEWAY, moment).await.len(), 1, "it ran through that window");
}

#[tokio::test(start_paused = true)]
async fn a_holder_sends_no_more_than_was_asked_for() {
    let rig = Rig::new().await;
    let id = rig.record_and_flush(ACME, &"x".repeat(1000)).await.id;
    for (most_bytes, refusal) in [(1000, Some(TOO_MUCH)), (2000, None)] {
        let filter = AccessFilter { most_bytes: Some(most_bytes), ..filter(ACME, ALWAYS) };
        let read = rig.reader.call(GATEWAY, ReadLogSegment(id, filter), LONG).await.unwrap();
        assert_eq!(read.err().as_deref(), refusal);
    }
}

#[tokio::test(start_paused = true)]
async fn a_file_that_a_start_could_not_read_is_later_listed_and_purged() {
    let mut rig = Rig::new().await;
    rig.record(GLOBEX, "stays");
    rig.record_and_flush(ACME, "goes").await;
    let node = rig.holders()[1];
    // No other node can send it the file again.
    rig.nodes.retain(|id, _| *id == node);
    let disk = rig.disks[&node].synced_image();
    disk.fail_reads(true);
    rig.start(node, disk).await;
    rig.delete(ACME);
    sleep(LONG).await;
    assert_eq!(rig.extents(node).await, []);
    rig.disks[&node].end_failures();
    sleep(LONG * 10).await;
    assert_eq!(rig.keys(node, GLOBEX).await, ["stays"]);
    assert_eq!(rig.keys(node, ACME).await.len(), 0);
}

#[test]
fn a_closed_files_name_has_the_lead_of_its_gateways_clock_only_if_there_is_one() {
    for (name, lead_ms) in [("1-2-3-4-50-60-0-700", 0), ("1-2-3-4-50-60-0-700-25000", 25_000)] {
        let entry = crate::file::Entry::of_closed(name).unwrap();
        assert_eq!((entry.extent.lead.as_millis(), entry.bytes), (lead_ms, 700));
        assert_eq!(entry.name(), name);
    }
}

#[tokio::test(start_paused = true)]
async fn counts_of_usage_outlast_their_tenant_and_a_release_without_them_is_told_apart() {
    let mut rig = Rig::new().await;
    let sent = Traffic { bytes_out: 5, ..Traffic::NONE };
    for tenant in [ACME, ACME, GLOBEX] {
        rig.nodes[&GATEWAY].0.recorder.count(tenant, sent);
        rig.reader.call(GATEWAY, FlushAccessLog, LONG).await.unwrap();
    }
    let extent = rig.record_and_flush(ACME, "purged").await;
    rig.delete(ACME);
    sleep(LONG).await;
    for node in rig.holders() {
        assert!(rig.keys(node, ACME).await.is_empty());
        let sum = rig.reader.call(node, SumLogSegment(extent.id, Some(ACME)), LONG).await;
        let counts = sum.unwrap().unwrap().1.unwrap();
        assert_eq!(counts.iter().map(|(_, it)| it.bytes_out).sum::<u64>(), 10);
    }

    let id = LogSegmentId { gateway: NodeId(2), start: Start(1), number: 0 };
    let uncounted = StoreBatches::new(Extent { id, ..extent }, 0, [(GLOBEX, vec![])].into());
    rig.nets[&NodeId(2)].call(GATEWAY, uncounted, LONG).await.unwrap().unwrap();
    let sum = rig.reader.call(GATEWAY, SumLogSegment(id, None), LONG).await;
    assert_eq!(sum.unwrap().unwrap().1, None);
}

#[tokio::test(start_paused = true)]
async fn a_sheet_reaches_its_holders_and_stays_for_13_months_however_full_the_log_is() {
    let mut rig = Rig::new().await;
    rig.change(|view| view.settings.access_log_bytes.0 = 1);
    let sheet = Sheet { has_gap: false, rows: vec![(ACME, Row::default())] };
    let [expired, kept] = [402, 397].map(|days| {
        let to = Timestamp::now().minus(Duration::from_hours(days * 24));
        let (id, from) = (Hour::of(to).sheet_id(), Hour::of(to).start());
        Extent { id, batches: 1, from, to, is_last: true, lead: Duration::ZERO, stamps: None }
    });
    let mut due = holders(&rig.view, SHEETS, |_| true);
    let other = *rig.nodes.keys().find(|node| !due.contains(node)).unwrap();
    for extent in [expired, kept] {
        rig.reader.call(other, StoreSheet(extent, sheet.clone()), LONG).await.unwrap().unwrap();
    }
    rig.delete(ACME);
    sleep(Duration::from_mins(11)).await;

    let mut found = Vec::new();
    for node in rig.nodes.keys().copied() {
        let held = rig.reader.call(node, ListSheets, LONG).await.unwrap().unwrap();
        assert_eq!(held.extents, Vec::from_iter(held.is_holder.then_some(kept)));
        let read = rig.reader.call(node, ReadSheet(Hour::of(kept.from), None), LONG).await;
        found.extend((read.unwrap().as_ref() == Ok(&sheet)).then_some(node));
    }
    due.sort();
    assert_eq!(found, due);
}
