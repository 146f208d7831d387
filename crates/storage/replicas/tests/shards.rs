//! A gateway's writes and reads of coded chunks, beside holders whose faults are scripted.

extern crate keyfall_replay; // Seeds the tests' randomness.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use keyfall_key_client::{FakeKeyService, KeyClient};
use keyfall_member::{FakeHandle, Member};
use keyfall_net::memory::Network;
use keyfall_net::{Ask, Lane, Miss, Net, Role, Score};
use keyfall_proto::catalog::ObjectName;
use keyfall_proto::chunk::{ChunkRef, Owner, WriteId};
use keyfall_proto::control::FindHolders;
use keyfall_proto::store::{PutCopy, ReadChunk, RelayChunk, StoreError};
use keyfall_proto::view::{ClusterView, Code, Group, GroupMember, Node, NodeKind, Seats};
use keyfall_replicas::{Demand, ReplicaError, Replicas};
use keyfall_types::{ChunkId, GroupId, NodeId, Start, TenantId};
use parking_lot::Mutex;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use tokio::sync::watch;
use tokio::time::{Instant, sleep};

const TENANT: TenantId = TenantId(1);
const GATEWAY: NodeId = NodeId(20);
const KEY_NODE: NodeId = NodeId(2000);
/// The first six are the seats of the coded group, in order. The last three keep copies.
const HOLDERS: u32 = 10;
/// It is in no group.
const SPARE: u32 = 6;
const CODED: [Code; 2] = [Code::ThreePlusThree, Code::FourPlusTwo];
const LARGE: usize = (256 << 10) + 1;
const NEVER: Duration = Duration::from_hours(1);

#[derive(Default)]
struct Holder {
    bodies: BTreeMap<ChunkId, Bytes>,
    delay: Duration,
    refusal: Option<StoreError>,
    reads: u32,
}

struct Rig {
    replicas: Replicas,
    gateway: Net,
    member: Member,
    control: FakeHandle,
    holders: Vec<Arc<Mutex<Holder>>>,
    network: Network,
    nets: Vec<Net>,
}

fn node(holder: u32) -> NodeId {
    NodeId(holder + 1)
}

fn group(code: Code, holders: impl Iterator<Item = u32>) -> Group {
    let members = Vec::from_iter(holders.map(|it| GroupMember { node: node(it), filled: true }));
    Group::new(Seats::new(code, &members).unwrap())
}

fn content(len: usize) -> Bytes {
    let mut content = vec![0; len];
    StdRng::seed_from_u64(len as u64).fill_bytes(&mut content);
    content.into()
}

fn serve(net: &Net) -> Arc<Mutex<Holder>> {
    let holder = Arc::<Mutex<Holder>>::default();
    let wait = async |holder: &Mutex<Holder>| {
        let delay = holder.lock().delay;
        sleep(delay).await;
        holder.lock().refusal.clone().map_or(Ok(()), Err)
    };
    let writer = holder.clone();
    net.handle(move |_, PutCopy { record, data_key, .. }| {
        let holder = writer.clone();
        async move {
            wait(&holder).await?;
            let body = keyfall_crypto::open(&data_key.unwrap(), &record).unwrap();
            holder.lock().bodies.insert(record.header.chunk.id, body);
            Ok(())
        }
    });
    let reader = holder.clone();
    net.handle(move |_, read: ReadChunk| {
        let holder = reader.clone();
        async move {
            holder.lock().reads += 1;
            wait(&holder).await?;
            holder.lock().bodies.get(&read.chunk.id).cloned().ok_or(StoreError::NotHere)
        }
    });
    holder
}

impl Rig {
    fn new(code: Code) -> Self {
        let mut view = FakeKeyService::view(&[KEY_NODE], TENANT, 1);
        let storage = Node { kind: NodeKind::Storage, ..view.nodes[&KEY_NODE].clone() };
        view.nodes.extend((0..HOLDERS).map(node).chain([GATEWAY]).map(|id| (id, storage.clone())));
        view.settings.code = code;
        view.groups.insert(GroupId(1), group(Code::Copies, 7..HOLDERS));
        view.groups.insert(code.group_ids().start, group(code, 0..6));
        let network = Network::new(1);
        let mut nets = Vec::from_iter((0..HOLDERS).map(|it| network.join(node(it), Role::Storage)));
        let holders = nets.iter().map(serve).collect();
        let (net, key_net) =
            (network.join(GATEWAY, Role::Storage), network.join(KEY_NODE, Role::Key));
        let (member, control) = Member::fake_calling(net.clone(), KEY_NODE, view);
        FakeKeyService::serve(&key_net, member.clone());
        key_net.handle(|_, _: FindHolders| async { Ok((0..=SPARE).map(node).collect()) });
        nets.push(key_net);
        let keys = KeyClient::new(net.clone(), member.clone());
        let replicas = Replicas::new(
            net.clone(),
            member.clone(),
            keys,
            watch::channel(0).1,
            keyfall_proto::chunk::MAX_CHUNK_BYTES,
        );
        Self { replicas, gateway: net, member, control, holders, network, nets }
    }

    /// With a chunk of which each seat has its shard.
    async fn with_chunk(code: Code, content: Bytes) -> (Self, ChunkRef) {
        let rig = Self::new(code);
        let chunk = rig.write(content).await;
        assert_eq!(Code::of_group(chunk.group), code);
        sleep(Duration::from_secs(1)).await;
        (rig, chunk)
    }

    fn holder(&self, holder: u32) -> parking_lot::MutexGuard<'_, Holder> {
        self.holders[holder as usize].lock()
    }

    fn change_view(&self, change: impl FnOnce(&mut ClusterView)) {
        let mut view = ClusterView::clone(&self.member.view());
        change(&mut view);
        view.revision.0 += 1;
        self.control.publish(view);
    }

    async fn write(&self, content: Bytes) -> ChunkRef {
        let object = ObjectName { tenant: TENANT, bucket: "b".into(), key: "k".into() };
        let owner =
            Owner { object, write: WriteId { node: GATEWAY, start: Start(1), sequence: 1 } };
        self.replicas.write(&owner, content).await.unwrap().0
    }

    async fn read(&self, chunk: &ChunkRef) -> Result<Bytes, ReplicaError> {
        self.replicas.read(TENANT, chunk, Demand::Once).await
    }

    fn counts(&self) -> (u64, u64) {
        (self.control.load().chunks_coded, self.control.load().chunks_fell_back)
    }
}

#[tokio::test(start_paused = true)]
async fn a_chunk_is_coded_from_its_codes_size_on_and_a_smaller_one_is_no_fallback() {
    for (code, least) in CODED.into_iter().zip([256 << 10, 128 << 10]) {
        let rig = Rig::new(code);
        for (len, expected) in [(1, Code::Copies), (least - 1, Code::Copies), (least, code)] {
            let chunk = rig.write(content(len)).await;
            assert_eq!(Code::of_group(chunk.group), expected);
            assert!(rig.read(&chunk).await == Ok(content(len)));
        }
        assert_eq!(rig.counts(), (1, 0));
        rig.change_view(|view| view.settings.code = Code::Copies);
        assert_eq!(rig.write(content(LARGE)).await.group, GroupId(1));
    }
}

#[tokio::test(start_paused = true)]
async fn rule_10_a_write_is_acknowledged_on_safe_witnesses_or_soon_gets_copies() {
    for (code, late) in CODED.into_iter().flat_map(|code| [0, 1, 2].map(|late| (code, late))) {
        for refusal in [None, Some(StoreError::DiskFull)] {
            let (rig, began) = (Rig::new(code), Instant::now());
            for holder in 0..late {
                let delay = if refusal.is_none() { NEVER } else { Duration::ZERO };
                *rig.holder(holder) =
                    Holder { delay, refusal: refusal.clone(), ..Holder::default() };
            }
            let chunk = rig.write(content(LARGE)).await;
            assert!(began.elapsed() < Duration::from_millis(150), "{code} {late} {refusal:?}");
            let fits = late as usize <= code.seats() - code.safe();
            let expected = if fits { (code, (1, 0)) } else { (Code::Copies, (0, 1)) };
            assert_eq!((Code::of_group(chunk.group), rig.counts()), expected, "{late} {refusal:?}");
            assert_eq!(rig.replicas.take_unused().len(), usize::from(!fits));
            assert!(rig.read(&chunk).await == Ok(content(LARGE)));
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_late_member_means_another_coded_group_where_there_is_one() {
    let rig = Rig::new(Code::FourPlusTwo);
    let other = GroupId(Code::FourPlusTwo.group_ids().start.0 + 1);
    rig.change_view(|view| _ = view.groups.insert(other, group(Code::FourPlusTwo, 1..7)));
    rig.holder(0).delay = NEVER;
    for _ in 0..10 {
        let began = Instant::now();
        assert_eq!(rig.write(content(LARGE)).await.group, other);
        assert!(began.elapsed() < Duration::from_millis(150));
    }
    assert!(!rig.replicas.take_unused().is_empty(), "no write met the late member");
}

#[tokio::test(start_paused = true)]
async fn members_that_are_marked_as_limping_get_their_shards_for_as_long_as_they_are_prompt() {
    for code in CODED {
        let rig = Rig::new(code);
        (0..3).for_each(|seat| rig.gateway.mark(node(seat), Score::Limping));
        let write_ten = async || {
            for _ in 0..10 {
                rig.write(content(LARGE)).await;
            }
        };
        write_ten().await;
        assert_eq!(rig.counts(), (10, 0));

        (0..2).for_each(|seat| rig.holder(seat).delay = Duration::from_millis(50));
        let began = Instant::now();
        write_ten().await;
        assert_eq!((rig.counts(), rig.replicas.take_unused().len()), ((10, 10), 1));
        assert!(began.elapsed() < Duration::from_millis(40), "{:?}", began.elapsed());

        (0..2).for_each(|seat| rig.holder(seat).delay = Duration::ZERO);
        sleep(Duration::from_secs(2)).await;
        write_ten().await;
        assert_eq!(rig.counts(), (20, 10));
    }
}

#[tokio::test(start_paused = true)]
async fn members_that_are_all_slow_are_not_late() {
    let rig = Rig::new(Code::FourPlusTwo);
    (0..6).for_each(|it| rig.holder(it).delay = Duration::from_millis(200 + 80 * u64::from(it)));
    rig.write(content(LARGE)).await;
    assert_eq!(rig.counts(), (1, 0));
}

#[tokio::test(start_paused = true)]
async fn with_a_zone_down_or_refilling_a_chunk_gets_copies_at_the_first_try() {
    for (code, is_down) in CODED.into_iter().flat_map(|code| [(code, true), (code, false)]) {
        let rig = Rig::new(code);
        rig.change_view(|view| {
            for seat in 0..2 {
                view.nodes[&node(seat)].up = !is_down;
                view.groups[&code.group_ids().start].members[seat as usize].filled = is_down;
            }
        });
        assert_eq!(rig.write(content(LARGE)).await.group, GroupId(1));
        assert_eq!((rig.counts(), rig.replicas.take_unused()), ((0, 1), Vec::new()));
    }
}

#[tokio::test(start_paused = true)]
async fn a_read_asks_the_data_seats_and_one_more_and_waits_for_no_single_one() {
    for code in CODED {
        for slow in 0..code.needed() as u32 {
            let (rig, chunk) = Rig::with_chunk(code, content(LARGE)).await;
            rig.holder(slow).delay = NEVER;
            let began = Instant::now();
            assert!(rig.read(&chunk).await == Ok(content(LARGE)));
            assert!(began.elapsed() < Duration::from_millis(5), "it waited for a hedge");
            let reads = Vec::from_iter((0..6).map(|seat| rig.holder(seat).reads));
            assert_eq!(reads[..code.needed()], vec![1; code.needed()]);
            assert_eq!(reads.iter().sum::<u32>() as usize, code.needed() + 1);
        }
    }
}

/// As in RustFS 4222, which joined sound shards in the wrong order.
#[tokio::test(start_paused = true)]
async fn any_needed_shards_give_the_chunk_and_one_fewer_makes_it_missing() {
    for code in CODED {
        let sizes = code.needed() as u32 - 1..=code.needed() as u32;
        for set in (0..64_u32).filter(|set| sizes.contains(&set.count_ones())) {
            let (rig, chunk) = Rig::with_chunk(code, content(LARGE)).await;
            (0..6).filter(|it| set >> it & 1 == 0).for_each(|it| rig.holder(it).bodies.clear());
            let is_enough = set.count_ones() == *sizes.end();
            let expected = is_enough.then(|| content(LARGE)).ok_or(ReplicaError::Missing);
            assert!(rig.read(&chunk).await == expected, "{code} {set:06b}");
        }
    }
}

/// As in SeaweedFS 7832 and 6445, RustFS 4327, MinIO 10773 and HDFS-14699.
#[tokio::test(start_paused = true)]
async fn a_zeroed_short_foreign_swapped_or_doubled_shard_gives_no_wrong_byte() {
    for (code, seat) in CODED.into_iter().flat_map(|code| (0..6).map(move |seat| (code, seat))) {
        let (rig, chunk) = Rig::with_chunk(code, content(LARGE)).await;
        let (other, next) = (rig.write(content(LARGE + 1)).await, (seat + 1) % 6);
        sleep(Duration::from_secs(1)).await;
        let body = |seat, chunk: &ChunkRef| rig.holder(seat).bodies[&chunk.id].clone();
        let (own, nexts) = (body(seat, &chunk), body(next, &chunk));
        let zeroed = [&vec![0; own.len() - 192], &own[own.len() - 192..]].concat().into();
        for bad in [zeroed, own.slice(1..), body(seat, &other), nexts.clone()] {
            rig.holder(seat).bodies.insert(chunk.id, bad);
            assert!(rig.read(&chunk).await == Ok(content(LARGE)), "{code} {seat}");
        }
        rig.holder(next).bodies.insert(chunk.id, own);
        assert!(rig.read(&chunk).await == Ok(content(LARGE)), "{code} {seat}");
    }
}

/// As in Hadoop 5526, where a shard that came after its timeout spoiled the next read.
#[tokio::test(start_paused = true)]
async fn shards_that_come_after_the_hedge_serve_their_own_read_and_no_other() {
    for code in CODED {
        let (rig, first) = Rig::with_chunk(code, content(LARGE)).await;
        let second = rig.write(content(LARGE + 1)).await;
        sleep(Duration::from_secs(1)).await;
        for late in [2, 4] {
            (0..late).for_each(|seat| rig.holder(seat).delay = Duration::from_millis(40));
            for _ in 0..5 {
                assert!(rig.read(&first).await == Ok(content(LARGE)));
                assert!(rig.read(&second).await == Ok(content(LARGE + 1)));
            }
        }
    }
}

/// As in MinIO 14053, which took disks that had not answered for empty.
#[tokio::test(start_paused = true)]
async fn a_chunk_is_not_missing_while_a_member_has_not_answered_and_a_former_one_counts() {
    for code in CODED {
        let (rig, chunk) = Rig::with_chunk(code, content(LARGE)).await;
        (code.needed() as u32..6).for_each(|seat| rig.holder(seat).bodies.clear());
        rig.holder(0).refusal = Some(StoreError::NoLease);
        assert!(matches!(rig.read(&chunk).await, Err(ReplicaError::Unavailable(_))));
        let bodies = std::mem::take(&mut *rig.holder(0)).bodies;
        rig.holder(SPARE).bodies = bodies;
        assert!(rig.read(&chunk).await == Ok(content(LARGE)));
    }
}

#[tokio::test(start_paused = true)]
async fn of_a_long_downloads_chunks_only_one_at_a_time_has_a_spare_shard() {
    let rig = Rig::new(Code::ThreePlusThree);
    let mut chunks = Vec::new();
    for _ in 0..4 {
        chunks.push(rig.write(content(1 << 20)).await);
    }
    (0..6).for_each(|seat| rig.holder(seat).delay = Duration::from_millis(1));
    let reads = futures::future::join_all(chunks.iter().map(|chunk| rig.read(chunk))).await;
    assert!(reads.into_iter().all(|read| read == Ok(content(1 << 20))));
    assert_eq!((0..6).map(|seat| rig.holder(seat).reads).sum::<u32>(), 4 * 3 + 1);
}

#[tokio::test(start_paused = true)]
async fn parity_that_its_writer_got_wrong_costs_a_further_shard_and_is_never_called_missing() {
    let (rig, mut chunk) = Rig::with_chunk(Code::ThreePlusThree, content(LARGE)).await;
    let mut shards = Vec::from_iter((0..6).map(|seat| rig.holder(seat).bodies[&chunk.id].to_vec()));
    shards.iter_mut().for_each(|shard| shard.truncate(shard.len() - 192));
    shards[3][0] ^= 1;
    let list = Vec::from_iter(shards.iter().flat_map(|shard| keyfall_crypto::digest(shard).0));
    let hashed = [&[3, 3][..], &chunk.len.to_le_bytes(), &list].concat();
    chunk.digest.0 = blake3::derive_key("keyfall 2027-01 shard list", &hashed);
    for (seat, shard) in (0..).zip(shards) {
        rig.holder(seat).bodies.insert(chunk.id, [shard, list.clone()].concat().into());
    }
    [0, 4].into_iter().for_each(|seat| rig.holder(seat).bodies.clear());
    rig.holder(5).delay = Duration::from_millis(50);
    assert!(rig.read(&chunk).await == Ok(content(LARGE)));
    rig.holder(5).bodies.clear();
    assert!(matches!(rig.read(&chunk).await, Err(ReplicaError::Unavailable(_))));
}

#[tokio::test(start_paused = true)]
async fn a_relays_answer_for_a_coded_chunk_is_taken_only_if_it_is_right() {
    const LEN: usize = 256 << 10;
    for (code, is_right) in CODED.into_iter().flat_map(|code| [(code, true), (code, false)]) {
        let rig = Rig::new(code);
        let others = || (21..120).map(NodeId);
        let storage = rig.member.view().nodes[&GATEWAY].clone();
        rig.change_view(|view| view.nodes.extend(others().map(|id| (id, storage.clone()))));
        let others = Vec::from_iter(others().map(|id| rig.network.join(id, Role::Storage)));
        let relayed = Arc::new(Mutex::new(0));
        for net in others.iter().chain(&rig.nets) {
            let relayed = relayed.clone();
            net.handle(move |_, _: RelayChunk| {
                *relayed.lock() += 1;
                let mut content = content(LEN).to_vec();
                content[LEN - 1] ^= u8::from(!is_right);
                async { Some(content.into()) }
            });
        }
        // For some chunks this gateway is its row's relay itself.
        while *relayed.lock() == 0 {
            let chunk = rig.write(content(LEN)).await;
            rig.holder(0).reads = 0;
            assert!(rig.replicas.read(TENANT, &chunk, Demand::Repeated).await == Ok(content(LEN)));
        }
        assert_eq!(rig.holder(0).reads, u32::from(!is_right));
    }
}

#[tokio::test(start_paused = true)]
async fn in_an_overload_few_late_chunks_are_written_again() {
    for len in [1, LARGE] {
        let rig = Rig::new(Code::FourPlusTwo);
        // Every member answers in the end, and some far later than the others.
        let delay_ms = |it: u32| if it < 4 { 1000 } else { 4000 };
        (0..HOLDERS).for_each(|it| rig.holder(it).delay = Duration::from_millis(delay_ms(it)));
        let write = async |nth: u32| {
            sleep(Duration::from_millis(100) * nth).await;
            rig.write(content(len)).await
        };
        // As reads would, these keep the budget full that all questions share.
        let ask = Ask {
            name: "read",
            lane: Lane::Foreground,
            soonest_hedge: NEVER,
            transfer: Duration::ZERO,
            resend_after: NEVER,
            retries: false,
            limit: NEVER,
        };
        let reads = async {
            loop {
                let answer = async |_: usize, _| Ok::<_, Miss<()>>(());
                rig.gateway.ask(&ask, || vec![0], answer).await.unwrap();
                sleep(Duration::from_millis(5)).await;
            }
        };
        tokio::select! {
            _ = futures::future::join_all((0..150).map(write)) => {}
            () = reads => {}
        }
        let again = rig.replicas.take_unused().len();
        assert!((1..=32 + 150 / 10).contains(&again), "{again} of {len} bytes");
    }
}

#[tokio::test(start_paused = true)]
async fn no_burst_of_writes_waits_for_one_slow_disk() {
    let (rig, began) = (Rig::new(Code::FourPlusTwo), Instant::now());
    rig.holder(5).delay = Duration::from_secs(4);
    futures::future::join_all((0..100).map(|_| rig.write(content(LARGE)))).await;
    assert!(began.elapsed() < Duration::from_secs(1), "{:?}", began.elapsed());
}
