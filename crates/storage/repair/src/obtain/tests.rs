//! A coded group on real stores, with control played by hand.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use keyfall_catalog::Catalog;
use keyfall_crypto::{Encoded, open, seal_in_place, seal_shards};
use keyfall_custodian::Opener;
use keyfall_disk::MemoryDisk;
use keyfall_key_client::{CustodianKeys, FakeKeyService, KeyClient};
use keyfall_member::{FakeHandle, Member};
use keyfall_net::memory::Network;
use keyfall_net::{Net, Role};
use keyfall_proto::catalog::ObjectName;
use keyfall_proto::chunk::{Owner, WriteId};
use keyfall_proto::control::GroupFilled;
use keyfall_proto::keys::{Bulk, DataKey, KeyError, Keys, Purpose, Unwrap};
use keyfall_proto::view::{Code, GroupMember, Membership, Move, Node, NodeKind, Seats};
use keyfall_proto::write_off::{Unsearched, WrittenOff};
use keyfall_store::Store;
use keyfall_types::{KeyVersion, Start, TenantId};
use parking_lot::Mutex;

use super::*;
use crate::wire::{DescribeCopies, FetchCopies};

const KEY_NODE: NodeId = NodeId(100);
const TENANT: TenantId = TenantId(7);
const CODED: [Code; 2] = [Code::ThreePlusThree, Code::FourPlusTwo];
/// Nodes 0 to 5 begin in the seats of those numbers.
const SPARE: u32 = 6;

struct Running {
    repair: Repair,
    control: FakeHandle,
    disk: MemoryDisk,
}

struct Rig {
    code: Code,
    id: GroupId,
    view: ClusterView,
    network: Network,
    nodes: BTreeMap<NodeId, Running>,
    key_node: (Net, FakeHandle, FakeKeyService),
    /// Whether the last fill was reported as in doubt.
    in_doubt: Arc<Mutex<Option<bool>>>,
}

fn node(number: u32) -> NodeId {
    NodeId(number + 1)
}

fn key_of(record: &Record) -> DataKey {
    let tenant_key = FakeKeyService::tenant_key(TENANT, record.header.key_version);
    tenant_key.unwrap(record.header.chunk.id, &record.header.wrapped_key).unwrap()
}

/// What the holder of a leaked key can do.
fn resealed(record: &Record, change: impl FnOnce(&mut Record, &mut Vec<u8>)) -> Record {
    let (mut record, key) = (record.clone(), key_of(record));
    let mut body = open(&key, &record).unwrap().to_vec();
    change(&mut record, &mut body);
    body.extend([0; keyfall_crypto::TAG_BYTES]);
    seal_in_place(&key, &record.header, &mut body);
    Record { ciphertext: body.into(), ..record }
}

impl Rig {
    async fn new(code: Code) -> Self {
        let (id, mut view) = (code.group_ids().start, FakeKeyService::view(&[KEY_NODE], TENANT, 1));
        let storage = Node { kind: NodeKind::Storage, ..view.nodes[&KEY_NODE].clone() };
        view.nodes.extend((0..8).map(|it| (node(it), storage.clone())));
        let members = [0, 1, 2, 3, 4, 5].map(|it| GroupMember { node: node(it), filled: true });
        view.groups.insert(id, Group::new(Seats::new(code, &members).unwrap()));
        let (network, (member, control)) = (Network::new(0), Member::fake(KEY_NODE, view.clone()));
        let (net, in_doubt) = (network.join(KEY_NODE, Role::Key), Arc::<Mutex<_>>::default());
        let (keys, reported) = (FakeKeyService::serve(&net, member), in_doubt.clone());
        net.handle(move |_, filled: GroupFilled| {
            *reported.lock() = Some(filled.in_doubt);
            async { Ok(()) }
        });
        let (nodes, key_node) = (BTreeMap::new(), (net, control, keys));
        let mut rig = Self { code, id, view, network, nodes, key_node, in_doubt };
        for number in 0..8 {
            rig.start(number, MemoryDisk::new(16 << 20)).await;
        }
        rig
    }

    /// The node counts as having compared its group since this start.
    async fn start(&mut self, number: u32, disk: MemoryDisk) {
        let net = self.network.join(node(number), Role::Storage);
        let (member, control) = Member::fake_calling(net.clone(), KEY_NODE, self.view.clone());
        let store = Store::open(Arc::new(disk.clone()), member.clone()).await.unwrap();
        store.serve(&net, |_, _| ());
        let keys = KeyClient::new(net.clone(), member.clone());
        let custodian = self.network.join(node(number), Role::Custodian);
        let opener = Opener::new(
            store.clone(),
            keys,
            CustodianKeys::new(custodian, member.clone()),
            member.clone(),
        );
        let catalog = Catalog::new(net.clone(), member.clone());
        let repair = Repair::new(net.clone(), member, store, opener, catalog);
        // There is no catalog, so nothing is ever condemned.
        net.handle(|_, _: DescribeCopies| async { Vec::new() });
        repair.recovered.lock().insert(self.id);
        self.nodes.insert(node(number), Running { repair, control, disk });
    }

    fn repair(&self, number: u32) -> &Repair {
        &self.nodes[&node(number)].repair
    }

    fn group(&self) -> &Group {
        &self.view.groups[&self.id]
    }

    async fn change_view(&mut self, change: impl FnOnce(&mut ClusterView)) {
        change(&mut self.view);
        self.view.revision.0 += 1;
        self.key_node.1.publish(self.view.clone());
        for running in self.nodes.values() {
            running.control.set_view(self.view.clone()).await.unwrap();
        }
    }

    async fn change_group(&mut self, change: impl FnOnce(&mut Group)) {
        let id = self.id;
        self.change_view(|view| {
            view.groups[&id].epoch.0 += 1;
            change(&mut view.groups[&id]);
        })
        .await;
    }

    async fn set_up(&mut self, numbers: &[u32], up: bool) {
        self.change_view(|view| numbers.iter().for_each(|it| view.nodes[&node(*it)].up = up)).await;
    }

    fn shards(&self, number: u8, len: usize, version: u32) -> Vec<Record> {
        let tenant_key = FakeKeyService::tenant_key(TENANT, KeyVersion(version));
        let key = tenant_key.mint(&[ChunkId([number; 16])], KEY_NODE).remove(0);
        let object = ObjectName { tenant: TENANT, bucket: "b".into(), key: "k".into() };
        let owner =
            Owner { object, write: WriteId { node: node(0), start: Start(1), sequence: 1 } };
        let content = Vec::from_iter((0..len).map(|at| (at * at / 7) as u8 ^ number));
        seal_shards(&key, self.id, owner, &Encoded::new(self.code, &content))
    }

    /// As from a gateway that had a bit flip in the first parity shard, before it hashed that.
    fn shards_with_wrong_parity(&self) -> Vec<Record> {
        let (sound, needed) = (self.shards(1, 1000, 1), self.code.needed());
        let mut bodies =
            Vec::from_iter(sound.iter().map(|it| open(&key_of(it), it).unwrap().to_vec()));
        bodies.iter_mut().for_each(|body| body.truncate(body.len() - 192));
        bodies[needed][0] ^= 1;
        let list = Vec::from_iter(bodies.iter().flat_map(|body| keyfall_crypto::digest(body).0));
        let hashed =
            [&[needed as u8, 6 - needed as u8][..], &1000_u32.to_le_bytes(), &list].concat();
        Vec::from_iter(sound.iter().zip(bodies).map(|(record, shard)| {
            resealed(record, |record, body| {
                record.header.chunk.digest.0 =
                    blake3::derive_key("keyfall 2027-01 shard list", &hashed);
                *body = [shard, list.clone()].concat();
            })
        }))
    }

    async fn put(&self, records: &[Record]) {
        for record in records {
            let holder = self.group().members[record.header.shard.number()].node;
            let store = &self.nodes[&holder].repair.store;
            store.admit(record.clone(), Admission::Repair).await.unwrap();
        }
    }

    async fn write(&self, number: u8, len: usize) -> Vec<Record> {
        let shards = self.shards(number, len, 1);
        self.put(&shards).await;
        shards
    }

    async fn held(&self, number: u32, like: &Record) -> Option<Record> {
        self.repair(number).store.read(self.id, like.header.chunk.id).await.ok()
    }

    async fn lose(&self, number: u32, like: &Record) {
        self.repair(number).store.drop_copies(&[(self.id, like.header.chunk.id)]).await;
    }

    /// Returns whether the fill was in doubt, and makes the node a witness.
    async fn fill(&mut self, number: u32) -> Result<bool, RepairError> {
        self.repair(number).fill(self.id, self.group(), None).await?;
        let seat = self.group().shard_of(node(number)).unwrap().number();
        let member = GroupMember { node: node(number), filled: true };
        self.change_group(|group| (group.members[seat], group.moving) = (member, None)).await;
        Ok(self.in_doubt.lock().take().unwrap())
    }

    async fn move_seat(&mut self, from: u32, to: u32) -> Result<bool, RepairError> {
        self.change_group(|it| it.moving = Some(Move { from: node(from), to: node(to) })).await;
        self.fill(to).await
    }

    async fn replace_disk(&mut self, seat: u32) -> Result<bool, RepairError> {
        self.change_group(|group| group.members[seat as usize].filled = false).await;
        self.start(seat, MemoryDisk::new(16 << 20)).await;
        self.fill(seat).await
    }

    async fn hand_over(&self, number: u32) -> Result<(), RepairError> {
        self.repair(number).hand_over(self.id, self.group()).await
    }

    async fn mend(&self, number: u32, like: &Record) {
        self.repair(number).mend_for_survey(vec![like.header.chunk]).await.unwrap();
    }
}

/// As in Ozone 6514, whose rebuilds forgot small blocks, and in MinIO 13803, which padded wrongly.
#[tokio::test(start_paused = true)]
async fn each_disk_is_replaced_twice_and_gets_back_its_very_shards_of_every_size() {
    for code in CODED {
        let (mut rig, mut chunks) = (Rig::new(code).await, Vec::new());
        for (number, len) in
            [0, 1, 63, 64, 65, 191, 192, 193, 255, 256, 257, 5000].into_iter().enumerate()
        {
            chunks.push(rig.write(number as u8 * 20, len).await);
        }
        for seat in (0..6).chain(0..6) {
            assert!(!rig.replace_disk(seat).await.unwrap());
            for shards in &chunks {
                assert_eq!(rig.held(seat, &shards[0]).await.as_ref(), Some(&shards[seat as usize]));
            }
        }
    }
}

/// As in RustFS 4222, where healing needed one shard more than a read.
#[tokio::test(start_paused = true)]
async fn rule_3_any_needed_shards_mend_each_other_seat() {
    for code in CODED {
        let rig = Rig::new(code).await;
        for set in (0..64_u8).filter(|set| usize::try_from(set.count_ones()) == Ok(code.needed())) {
            let shards = rig.write(set, 1000).await;
            let lost = || (0..6).filter(|seat| set >> seat & 1 == 0);
            for seat in lost() {
                for other in lost() {
                    rig.lose(other, &shards[0]).await;
                }
                rig.mend(seat, &shards[0]).await;
                assert_eq!(rig.held(seat, &shards[0]).await.as_ref(), Some(&shards[seat as usize]));
            }
        }
    }
}

/// As in HDFS-16776, where a drain beside a rebuild gave a target the wrong shard.
#[tokio::test(start_paused = true)]
async fn a_drain_copies_from_its_seat_alone_and_a_rebuild_beside_it_gets_its_own_shard() {
    for code in CODED {
        let mut rig = Rig::new(code).await;
        let shards = rig.write(1, 1000).await;
        rig.change_group(|group| group.members[2].filled = false).await;
        rig.start(2, MemoryDisk::new(16 << 20)).await;
        let sources = Arc::<Mutex<BTreeSet<_>>>::default();
        let seen = sources.clone();
        rig.network.watch(move |sent| {
            let is_fetch = sent.method == "repair.fetch" && !sent.is_reply && sent.from == node(6);
            seen.lock().extend(is_fetch.then_some(sent.to));
            Duration::ZERO
        });
        rig.change_group(|it| it.moving = Some(Move { from: node(4), to: node(6) })).await;
        let fill = |number| rig.repair(number).fill(rig.id, rig.group(), None);
        tokio::try_join!(fill(6), fill(2)).unwrap();
        assert_eq!(*sources.lock(), [node(4)].into());
        assert_eq!(rig.held(6, &shards[0]).await.as_ref(), Some(&shards[4]));
        assert_eq!(rig.held(2, &shards[0]).await.as_ref(), Some(&shards[2]));
    }
}

/// As in Ceph 17920, where recovery tried no further shard, and in SeaweedFS 7832 and 6445.
#[tokio::test(start_paused = true)]
async fn rule_3_a_rebuild_passes_over_a_source_that_fails_or_is_forged() {
    type Forgery = fn(&mut Record, &mut Vec<u8>);
    let forgeries: [Forgery; 4] = [
        |_, body| body[..64].fill(0),
        |_, body| *body.last_mut().unwrap() ^= 1,
        |record, _| record.header.chunk.digest.0[0] ^= 1,
        |record, _| record.header.owner.object.key = "another".into(),
    ];
    for (code, bad) in CODED.into_iter().flat_map(|code| (1..6).map(move |bad| (code, bad))) {
        let rig = Rig::new(code).await;
        let mut all = Vec::from_iter((0..6).map(|number| rig.shards(number, 1000, 1)));
        for (shards, forgery) in all.iter_mut().zip(forgeries) {
            shards[bad] = resealed(&shards[bad], forgery);
        }
        let others = open(&key_of(&all[4][0]), &all[4][0]).unwrap().to_vec();
        all[4][bad] = resealed(&all[4][bad], |_, body| *body = others);
        for (number, shards) in all.iter().enumerate() {
            rig.put(&shards[1..]).await;
            if number == 5 {
                rig.repair(bad as u32).net.handle(|_, _: FetchCopies| async {
                    vec![Err(StoreError::Io("a bad sector".into()))].into()
                });
            }
            rig.mend(0, &shards[0]).await;
            assert_eq!(
                rig.held(0, &shards[0]).await.as_ref(),
                Some(&shards[0]),
                "{code} {bad} {number}"
            );
        }
    }
}

/// As in Hadoop 5643, where a report of one bad shard cost another.
#[tokio::test(start_paused = true)]
async fn rule_3_a_damaged_shard_is_replaced_and_is_lost_only_with_too_few_others() {
    for code in CODED {
        let rig = Rig::new(code).await;
        let (shards, repair) = (rig.write(1, 1000).await, rig.repair(5));
        let chunk = shards[0].header.chunk.id;
        let damage = || {
            let place = repair.store.entry(rig.id, chunk).unwrap().place();
            repair.store.mark_unopenable(rig.id, chunk, place);
        };
        damage();
        rig.mend(5, &shards[0]).await;
        for seat in 0..6 {
            assert_eq!(rig.held(seat, &shards[0]).await.as_ref(), Some(&shards[seat as usize]));
        }
        damage();
        for left in (0..5).rev() {
            rig.lose(left, &shards[0]).await;
            let is_lost = (left as usize) < code.needed();
            let lost = Vec::from_iter(is_lost.then_some((chunk, keyfall_store::Unmended::Lost)));
            assert_eq!(repair.unmended_among(rig.id, &[chunk]).await, lost, "{code} {left}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn rule_1_a_rebuilt_shard_takes_the_newest_key_and_never_a_revoked_one() {
    for code in CODED {
        let mut rig = Rig::new(code).await;
        let (old, mut mixed) = (rig.write(1, 1000).await, rig.shards(2, 1000, 1));
        let set_keys = |is_revoked| {
            move |view: &mut ClusterView| {
                view.tenants = FakeKeyService::view(&[], TENANT, 2).tenants;
                let keys = &mut Arc::make_mut(&mut view.tenants[&TENANT]).live_keys;
                keys.get_mut(&KeyVersion(1)).unwrap().revoked = is_revoked;
            }
        };
        rig.change_view(set_keys(false)).await;
        mixed[2] = rig.shards(2, 1000, 2).remove(2);
        rig.put(&mixed[..code.needed()]).await;
        rig.mend(5, &mixed[0]).await;
        rig.change_view(set_keys(true)).await;
        rig.lose(5, &old[0]).await;
        rig.mend(5, &old[0]).await;
        for shards in [old, mixed] {
            let rebuilt = rig.held(5, &shards[0]).await.unwrap();
            assert_eq!(rebuilt.header.key_version, KeyVersion(2));
            assert_eq!(open(&key_of(&rebuilt), &rebuilt), open(&key_of(&shards[5]), &shards[5]));
        }
        assert_eq!(rig.key_node.2.custodian_unwraps(Purpose::Repair), code.needed() as u64);
    }
}

#[tokio::test(start_paused = true)]
async fn rule_10_a_half_written_chunk_leaves_no_fill_in_doubt_but_an_unreadable_one_does() {
    for code in CODED {
        let mut rig = Rig::new(code).await;
        let half = rig.shards(1, 1000, 1);
        rig.put(&half[1..code.needed()]).await;
        assert!(!rig.move_seat(0, 6).await.unwrap());
        assert!(rig.repair(6).catch_up(rig.id, rig.group()).await.unwrap());
        assert_eq!(
            rig.held(1, &half[0]).await.as_ref(),
            Some(&half[1]),
            "it was not to be deleted"
        );

        let last = &half[code.needed()];
        rig.put(&[resealed(last, |_, body| body[0] ^= 1)]).await;
        assert!(rig.move_seat(6, 7).await.unwrap());
        assert!(!rig.repair(7).catch_up(rig.id, rig.group()).await.unwrap());
    }
}

/// As in RustFS 5869, whose healing reported success too soon, and in MinIO 14053.
#[tokio::test(start_paused = true)]
async fn rule_10_a_fill_needs_a_majority_and_then_has_every_acknowledged_chunk() {
    for code in CODED {
        let mut rig = Rig::new(code).await;
        let shards = rig.shards(1, 1000, 1);
        rig.put(&shards[..code.safe()]).await;
        rig.set_up(&[0, 1, 2], false).await;
        rig.change_group(|group| group.members[0].filled = false).await;
        rig.start(0, MemoryDisk::new(16 << 20)).await;
        assert!(matches!(rig.fill(0).await, Err(RepairError::TooFewWitnesses)));
        rig.set_up(&[0, 2], true).await;
        assert!(!rig.fill(0).await.unwrap());
        assert_eq!(rig.held(0, &shards[0]).await.as_ref(), Some(&shards[0]));
    }
}

/// As in SeaweedFS 9490, where the source went before its shards were safe.
#[tokio::test(start_paused = true)]
async fn rule_10_a_former_member_drops_its_shard_only_once_safe_witnesses_have_synced_theirs() {
    for (code, is_evicted) in CODED.into_iter().flat_map(|code| [(code, false), (code, true)]) {
        let mut rig = Rig::new(code).await;
        let shards = rig.write(1, 1000).await;
        rig.move_seat(0, SPARE).await.unwrap();
        rig.lose(SPARE, &shards[0]).await;
        if is_evicted {
            rig.change_view(|view| view.nodes[&node(0)].membership = Membership::Evicted).await;
        }
        let down = Vec::from_iter(1..=(code.seats() - code.safe()) as u32 + 1);
        rig.set_up(&down, false).await;
        assert!(rig.hand_over(0).await.is_err() && rig.held(0, &shards[0]).await.is_some());
        rig.set_up(&down[..1], true).await;
        rig.hand_over(0).await.unwrap();
        assert_eq!(rig.held(0, &shards[0]).await, None);
        let disk = rig.nodes[&node(SPARE)].disk.power_loss(1);
        rig.start(SPARE, disk).await;
        assert_eq!(rig.held(SPARE, &shards[0]).await.as_ref(), Some(&shards[0]));
    }
}

#[tokio::test(start_paused = true)]
async fn rule_10_a_former_member_keeps_a_shard_that_the_members_cannot_make_safe() {
    for (code, is_evicted) in CODED.into_iter().flat_map(|code| [(code, false), (code, true)]) {
        let mut rig = Rig::new(code).await;
        let shards = rig.shards(1, 1000, 1);
        rig.put(&shards[..code.needed() - 1]).await;
        rig.move_seat(0, SPARE).await.unwrap();
        if is_evicted {
            rig.change_view(|view| view.nodes[&node(0)].membership = Membership::Evicted).await;
        }
        assert!(rig.hand_over(0).await.is_err() && rig.held(0, &shards[0]).await.is_some());
    }
}

/// As in HDFS-14699 and MinIO 10773.
#[tokio::test(start_paused = true)]
async fn rule_10_a_node_that_returns_to_another_seat_gets_that_seats_shard() {
    for code in CODED {
        let mut rig = Rig::new(code).await;
        let shards = rig.write(1, 1000).await;
        rig.move_seat(0, SPARE).await.unwrap();
        assert!(!rig.move_seat(3, 0).await.unwrap());
        assert_eq!(rig.held(0, &shards[0]).await.as_ref(), Some(&shards[3]));
    }
}

#[tokio::test(start_paused = true)]
async fn rule_10_a_returned_node_keeps_its_old_shard_while_the_chunk_needs_it() {
    for code in CODED {
        let mut rig = Rig::new(code).await;
        let shards = rig.write(1, 1000).await;
        rig.move_seat(0, SPARE).await.unwrap();
        for holder in (code.needed() as u32..6).chain([SPARE]) {
            rig.lose(holder, &shards[0]).await;
        }
        rig.change_group(|it| it.moving = Some(Move { from: node(1), to: node(0) })).await;
        rig.mend(0, &shards[0]).await;
        assert_eq!(rig.held(0, &shards[0]).await.as_ref(), Some(&shards[0]));
        // Its old shard is one of the few from which the others get theirs.
        rig.fill(0).await.unwrap();
        for _ in 0..2 {
            for member in [SPARE, 2, 3, 4, 5, 0] {
                rig.mend(member, &shards[0]).await;
            }
            rig.hand_over(1).await.ok();
        }
        for (member, shard) in [SPARE, 0, 2, 3, 4, 5].into_iter().zip(&shards) {
            assert_eq!(rig.held(member, shard).await.as_ref(), Some(shard), "{code} {member}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn rule_10_a_witness_with_another_seats_shard_lets_no_former_member_drop() {
    let mut rig = Rig::new(Code::FourPlusTwo).await;
    let shards = rig.write(1, 1000).await;
    rig.move_seat(0, SPARE).await.unwrap();
    // Node 0 cannot learn that the chunk can do without its old shard, so it keeps that.
    let silent = [SPARE, 1, 2].map(|it| rig.repair(it).clone());
    for repair in &silent {
        repair.net.handle(|_, _: ConfirmCopies| async { Err(StoreError::Busy) });
    }
    rig.change_group(|group| group.members[3].node = node(0)).await;
    assert_eq!(rig.held(0, &shards[0]).await.as_ref(), Some(&shards[0]));
    assert!(matches!(rig.hand_over(3).await, Err(RepairError::NotTaken(_))));
    silent.iter().for_each(|repair| repair.store.serve(&repair.net, |_, _| ()));
    rig.hand_over(3).await.unwrap();
    assert_eq!(rig.held(0, &shards[0]).await.as_ref(), Some(&shards[3]));
}

#[tokio::test(start_paused = true)]
async fn what_is_left_of_a_written_off_chunk_moves_to_its_seat_and_holds_up_no_departure() {
    for (is_evicted, was_searched) in [(false, true), (true, true), (true, false)] {
        let mut rig = Rig::new(Code::ThreePlusThree).await;
        let shards = rig.shards(1, 1000, 1);
        rig.put(&shards[..2]).await;
        rig.move_seat(0, SPARE).await.unwrap();
        rig.lose(SPARE, &shards[0]).await;
        let unsearched = Vec::from_iter((!was_searched).then_some((node(0), Unsearched::Evicted)));
        let chunks = [shards[0].header.chunk.id].into();
        let order =
            WrittenOff { chunks, ordered: Default::default(), unsearched, searched: [].into() };
        rig.change_view(|view| {
            Arc::make_mut(&mut view.tenants[&TENANT]).written_off.push(order);
            if is_evicted {
                view.nodes[&node(0)].membership = Membership::Evicted;
            }
        })
        .await;
        rig.set_up(&[SPARE], false).await;
        assert!(rig.hand_over(0).await.is_err());
        rig.set_up(&[SPARE], true).await;
        assert_eq!(rig.hand_over(0).await.is_ok(), was_searched);
        assert_eq!(rig.held(0, &shards[0]).await.is_none(), was_searched);
        assert_eq!(rig.held(SPARE, &shards[0]).await.as_ref(), Some(&shards[0]));
    }
}

/// As in SeaweedFS 9490.
#[tokio::test(start_paused = true)]
async fn rule_10_a_power_cut_at_any_step_of_a_hand_over_finds_the_shard_kept_or_synced() {
    let mut rig = Rig::new(Code::FourPlusTwo).await;
    let shards = rig.write(1, 1000).await;
    let member = GroupMember { node: node(SPARE), filled: true };
    rig.change_group(|group| group.members[0] = member).await;
    let disk = rig.nodes[&node(SPARE)].disk.clone();
    disk.hold_jobs();
    let (repair, id, group) = (rig.repair(0).clone(), rig.id, rig.group().clone());
    let handing = tokio::spawn(async move { repair.hand_over(id, &group).await.unwrap() });
    let is_kept = || rig.repair(0).store.has(id, shards[0].header.chunk.id);
    while !handing.is_finished() {
        disk.run_held_jobs();
        tokio::time::sleep(Duration::from_millis(100)).await;
        for seed in 0..10 {
            let left = keyfall_store::all_records(&disk.image().power_loss(seed), None).unwrap();
            assert!(is_kept() || left.iter().any(|it| it.ciphertext == shards[0].ciphertext));
        }
    }
    assert!(!is_kept());
}

#[tokio::test(start_paused = true)]
async fn a_rebuild_on_a_disk_that_hangs_gives_up_its_keys_at_a_revocation() {
    let rig = Rig::new(Code::ThreePlusThree).await;
    let (shards, target) = (rig.shards(1, 1000, 1), &rig.nodes[&node(5)]);
    target.disk.hold_jobs();
    let sources = [&shards[..3]];
    let mut rebuild = std::pin::pin!(target.repair.opener.rebuild(
        shards[5].header.shard,
        &sources,
        keyfall_sched::Class::Rebuild
    ));
    assert!(tokio::time::timeout(Duration::from_mins(1), &mut rebuild).await.is_err());
    let tenants = FakeKeyService::view(&[], TENANT, 2).tenants;
    target.control.publish(ClusterView { tenants, ..rig.view.clone() });
    let ended = tokio::time::timeout(Duration::from_secs(1), rebuild).await;
    assert!(matches!(ended, Ok(Err(StoreError::Key(_)))));
}

#[tokio::test(start_paused = true)]
async fn rule_11_a_restarted_member_recovers_only_once_it_has_heard_every_witness() {
    for code in CODED {
        let mut rig = Rig::new(code).await;
        let shards = rig.shards(1, 1000, 1);
        rig.put(&shards[..code.safe()]).await;
        // Two disks go back, and then the chunk needs the member that is down.
        for seat in [0, 1] {
            rig.lose(seat, &shards[0]).await;
            rig.repair(seat).recovered.lock().clear();
        }
        rig.set_up(&[2], false).await;
        assert!(!rig.repair(0).catch_up(rig.id, rig.group()).await.unwrap(), "{code}");
        assert!(!rig.repair(0).has_recovered(rig.id));
        rig.set_up(&[2], true).await;
        assert!(rig.repair(0).catch_up(rig.id, rig.group()).await.unwrap());
        assert_eq!(rig.held(0, &shards[0]).await.as_ref(), Some(&shards[0]));
    }
}

#[tokio::test(start_paused = true)]
async fn a_record_that_a_peer_cannot_give_holds_up_no_other_of_its_fetch() {
    let mut rig = Rig::new(Code::ThreePlusThree).await;
    let own = [1, 2, 3].map(|number| rig.shards(number, 1000, 1).remove(0));
    rig.change_group(|it| it.moving = Some(Move { from: node(0), to: node(SPARE) })).await;
    let answers = vec![Ok(own[0].clone()), Err(StoreError::Busy), Ok(own[2].clone())];
    rig.repair(0).net.handle(move |_, _: FetchCopies| std::future::ready(answers.clone().into()));
    let wanted = own.each_ref().map(|record| Content::from(record.header.chunk));
    let copied = rig.repair(SPARE).copy_from(node(0), rig.id, &wanted, Admission::Repair).await;
    assert!(matches!(copied, Err(RepairError::Store(StoreError::Busy))));
    for record in [&own[0], &own[2]] {
        assert_eq!(rig.held(SPARE, record).await.as_ref(), Some(record));
    }
}

#[tokio::test(start_paused = true)]
async fn under_a_lost_key_a_new_member_reads_the_other_shards_once_and_again_when_it_is_back() {
    for code in CODED {
        let mut rig = Rig::new(code).await;
        let (shards, revision) = (rig.write(1, 1000).await, rig.view.revision);
        let lost = move |unwrap: Unwrap| {
            let keys = unwrap.envelopes.iter().map(|_| Err(KeyError::Lost(()))).collect();
            std::future::ready(Ok(Keys { keys, revision }))
        };
        rig.key_node.0.handle(move |_, unwrap: Unwrap| lost(unwrap));
        rig.key_node.0.handle(move |_, Bulk(unwrap): Bulk<Unwrap>| lost(unwrap));
        assert!(rig.replace_disk(0).await.unwrap(), "the fill is in doubt");
        let repair = rig.repair(0);
        let fetches = || repair.net.calls_sent()["repair.fetch"];
        let in_the_fill = fetches();
        for _ in 0..5 {
            tokio::time::sleep(Duration::from_secs(3)).await;
            assert!(!repair.catch_up(rig.id, rig.group()).await.unwrap());
        }
        assert_eq!(fetches(), in_the_fill, "{code}");

        FakeKeyService::serve(&rig.key_node.0, repair.member.clone());
        tokio::time::sleep(Duration::from_secs(3)).await;
        assert!(repair.catch_up(rig.id, rig.group()).await.unwrap());
        assert_eq!(rig.held(0, &shards[0]).await.as_ref(), Some(&shards[0]));
    }
}

/// As in Hadoop 2585 and HDFS-15759, which stored wrong rebuilds as good. Parity that is listed but
/// wrong makes a sound decoder give what a faulty one would.
#[tokio::test(start_paused = true)]
async fn rule_3_a_shard_that_decodes_wrongly_is_not_stored() {
    let rig = Rig::new(Code::ThreePlusThree).await;
    let shards = rig.shards_with_wrong_parity();
    rig.put(&shards[1..4]).await;
    rig.mend(0, &shards[0]).await;
    assert_eq!(rig.held(0, &shards[0]).await, None);
    rig.put(&shards[4..5]).await;
    rig.mend(0, &shards[0]).await;
    assert_eq!(rig.held(0, &shards[0]).await.as_ref(), Some(&shards[0]));
}

#[tokio::test(start_paused = true)]
#[should_panic = "open bug: miscomputed-shard"]
async fn a_seat_whose_shard_was_computed_wrongly_gets_one_again_after_a_lost_disk() {
    let mut rig = Rig::new(Code::FourPlusTwo).await;
    let shards = rig.shards_with_wrong_parity();
    rig.put(&shards).await;
    rig.replace_disk(0).await.unwrap();
    assert_eq!(rig.held(0, &shards[0]).await.as_ref(), Some(&shards[0]));
    rig.replace_disk(4).await.unwrap();
    rig.mend(4, &shards[0]).await;
    assert!(rig.held(4, &shards[0]).await.is_some(), "open bug: miscomputed-shard");
}

#[tokio::test(start_paused = true)]
async fn rule_10_a_refill_waits_while_no_key_node_gives_the_key_to_decode_with() {
    for code in CODED {
        let mut rig = Rig::new(code).await;
        let shards = rig.write(1, 1000).await;
        let away = || std::future::ready(Err(KeyError::unavailable("it is starting")));
        rig.key_node.0.handle(move |_, _: Unwrap| away());
        rig.key_node.0.handle(move |_, _: Bulk<Unwrap>| away());
        let filled = rig.replace_disk(0).await;
        assert!(matches!(filled, Err(RepairError::Awaited(_, Awaited::Key))), "{filled:?}");

        FakeKeyService::serve(&rig.key_node.0, rig.repair(0).member.clone());
        assert!(!rig.fill(0).await.unwrap());
        assert_eq!(rig.held(0, &shards[0]).await.as_ref(), Some(&shards[0]));
    }
}

/// Two members list too few shards to show that the write was acknowledged.
#[tokio::test(start_paused = true)]
async fn rule_11_a_refill_beside_a_rollback_waits_for_a_member_that_is_down_or_else_abandoned() {
    for is_abandoned in [false, true] {
        let mut rig = Rig::new(Code::ThreePlusThree).await;
        let shards = rig.shards(1, 1000, 1);
        rig.put(&shards[..5]).await;
        rig.start(1, MemoryDisk::new(16 << 20)).await;
        rig.repair(1).recovered.lock().clear();
        rig.set_up(&[2], false).await;
        let filled = rig.replace_disk(0).await;
        assert!(matches!(filled, Err(RepairError::Awaited(..))), "{filled:?}");

        match is_abandoned {
            true => {
                rig.change_view(|view| view.conditions.entry(node(2)).or_default().abandoned = true)
                    .await
            }
            false => rig.set_up(&[2], true).await,
        }
        assert_eq!(rig.fill(0).await.unwrap(), is_abandoned);
        assert_eq!(rig.held(0, &shards[0]).await.is_none(), is_abandoned);
    }
}

#[tokio::test(start_paused = true)]
#[should_panic = "open bug: shards-in-other-seats"]
async fn members_that_all_hold_other_seats_shards_get_their_own() {
    let mut rig = Rig::new(Code::ThreePlusThree).await;
    let shards = rig.write(1, 1000).await;
    rig.change_group(|group| group.members.rotate_left(1)).await;
    for number in (0..6).cycle().take(18) {
        rig.mend(number, &shards[0]).await;
    }
    let has_its_own = |number| rig.repair(number).store.has(rig.id, shards[0].header.chunk.id);
    assert!((0..6).all(has_its_own), "open bug: shards-in-other-seats");
}

#[tokio::test(start_paused = true)]
async fn a_move_to_a_returning_node_outlasts_witnesses_that_cannot_confirm_for_now() {
    let mut rig = Rig::new(Code::FourPlusTwo).await;
    let shards = rig.write(1, 1000).await;
    rig.move_seat(0, SPARE).await.unwrap();
    let silent = [SPARE, 1, 2].map(|it| rig.repair(it).clone());
    for repair in &silent {
        repair.net.handle(|_, _: ConfirmCopies| async { Err(StoreError::Busy) });
    }
    let began = tokio::time::Instant::now();
    assert!(rig.move_seat(3, 0).await.is_err());
    tokio::time::sleep(Move::PATIENCE * 2).await;
    let overdue = rig.repair(0).fill(rig.id, rig.group(), Some(began)).await;
    assert!(matches!(overdue, Err(RepairError::Awaited(_, Awaited::Confirmation(_)))));

    silent.iter().for_each(|repair| repair.store.serve(&repair.net, |_, _| ()));
    assert!(!rig.fill(0).await.unwrap());
    assert_eq!(rig.held(0, &shards[0]).await.as_ref(), Some(&shards[3]));
}

/// Node 0 is on its way back into seat 1, and the chunk needs the shard that it has of seat 0.
async fn return_with_a_needed_shard(code: Code) -> (Rig, Vec<Record>) {
    let mut rig = Rig::new(code).await;
    let shards = rig.shards(1, 1000, 1);
    rig.put(&shards[..code.needed()]).await;
    rig.change_group(|group| {
        group.members[0].node = node(SPARE);
        group.moving = Some(Move { from: node(1), to: node(0) });
    })
    .await;
    (rig, shards)
}

#[tokio::test(start_paused = true)]
async fn rule_10_a_returned_node_keeps_a_needed_shard_that_it_fails_to_read() {
    for code in CODED {
        let (rig, shards) = return_with_a_needed_shard(code).await;
        let disk = &rig.nodes[&node(0)].disk;
        disk.fail_reads(true);
        rig.repair(0).store.check(rig.id, shards[0].header.chunk.id).await.unwrap_err();
        rig.mend(0, &shards[0]).await;
        disk.fail_reads(false);
        assert_eq!(rig.held(0, &shards[0]).await.as_ref(), Some(&shards[0]), "{code}");
    }
}

/// Starts node 0 again. Its disk fails every read from then on.
async fn start_with_unread_segments(rig: &mut Rig) -> MemoryDisk {
    let disk = rig.nodes[&node(0)].disk.crash();
    disk.hold_jobs();
    let fail_the_segments = async {
        // One job reads the fences, and the next the drops.
        for _ in 0..3 {
            disk.run_held_jobs();
            tokio::time::sleep(Duration::from_millis(1)).await;
        }
        disk.fail_reads(true);
        disk.release_jobs();
    };
    tokio::join!(biased; fail_the_segments, rig.start(0, disk.clone()));
    let store = &rig.repair(0).store;
    assert!(store.has_unread_segments() && !store.has_any(rig.id));
    disk
}

#[tokio::test(start_paused = true)]
async fn rule_10_a_returned_node_keeps_a_needed_shard_that_is_in_an_unread_segment() {
    for code in CODED {
        let (mut rig, shards) = return_with_a_needed_shard(code).await;
        let disk = start_with_unread_segments(&mut rig).await;
        rig.mend(0, &shards[0]).await;
        disk.fail_reads(false);
        tokio::time::sleep(Duration::from_mins(1)).await;
        assert_eq!(rig.held(0, &shards[0]).await.as_ref(), Some(&shards[0]), "{code}");
    }
}

#[tokio::test(start_paused = true)]
async fn rule_10_a_reload_trades_a_second_seats_shard_only_if_the_chunk_can_do_without_it() {
    for (code, is_needed) in CODED.into_iter().flat_map(|code| [(code, true), (code, false)]) {
        let mut rig = Rig::new(code).await;
        let shards = rig.write(1, 1000).await;
        let disk = start_with_unread_segments(&mut rig).await;
        // It takes seat 1, and is then on its way back to seat 0, whose shard it cannot read.
        rig.change_group(|it| (it.members[0].node, it.members[1].node) = (node(SPARE), node(0)))
            .await;
        rig.repair(0).store.admit(shards[1].clone(), Admission::Repair).await.unwrap();
        rig.repair(SPARE).store.admit(shards[0].clone(), Admission::Repair).await.unwrap();
        rig.lose(1, &shards[0]).await;
        rig.change_group(|group| {
            group.members[1].node = node(1);
            group.moving = Some(Move { from: node(SPARE), to: node(0) });
        })
        .await;
        for seat in (code.needed() as u32..6).filter(|_| is_needed) {
            rig.lose(seat, &shards[0]).await;
        }

        disk.fail_reads(false);
        _ = tokio::time::timeout(Duration::from_mins(1), rig.repair(0).settle_trades()).await;

        let kept = &shards[usize::from(is_needed)];
        assert_eq!(rig.held(0, &shards[0]).await.as_ref(), Some(kept), "{code}");
        assert_eq!(rig.repair(0).store.has_unread_segments(), is_needed);
    }
}

#[tokio::test(start_paused = true)]
async fn rule_10_a_former_member_keeps_a_shard_that_it_fails_to_read_until_the_chunk_is_safe() {
    for code in CODED {
        let mut rig = Rig::new(code).await;
        let shards = rig.write(1, 1000).await;
        rig.move_seat(0, SPARE).await.unwrap();
        let (store, chunk) = (rig.repair(0).store.clone(), shards[0].header.chunk.id);
        rig.nodes[&node(0)].disk.fail_reads(true);
        store.check(rig.id, chunk).await.unwrap_err();
        let down = Vec::from_iter(1..=(code.seats() - code.needed()) as u32);
        rig.set_up(&down, false).await;
        assert!(rig.hand_over(0).await.is_err() && store.entry(rig.id, chunk).is_some(), "{code}");
        rig.set_up(&down, true).await;
        rig.hand_over(0).await.unwrap();
        assert_eq!(store.entry(rig.id, chunk), None);
    }
}
