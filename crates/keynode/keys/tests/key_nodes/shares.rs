//! Reads under a revoked key, whose data key comes in shares.

use keyfall_crypto::combine_shares;
use keyfall_key_client::CustodianKeys;
use tokio::time::Instant;

use super::*;

const CUSTODIAN: NodeId = NodeId(9);
const LEG: Duration = Duration::from_millis(2);

/// With a key under a revoked version.
async fn revoked() -> (Rig, MintedKey) {
    let mut rig = Rig::new().await;
    let key = rig.mint(0, 1).await.unwrap().remove(0);
    rig.add_version(true).await;
    rig.network.set_delay(LEG, LEG);
    (rig, key)
}

impl Rig {
    async fn share(&self, node: usize, key: &MintedKey, nonce: u8) -> Result<KeyShare, KeyError> {
        let asked = ShareKeys {
            unwrap: self.unwrap_of(std::slice::from_ref(key)),
            nonce: [nonce; 16],
            is_first: false,
        };
        self.call(Role::Custodian, node, asked).await.unwrap()?.keys.remove(0)
    }

    fn custodian(&self) -> CustodianKeys {
        let (member, _) = Member::fake(CUSTODIAN, self.view.clone());
        CustodianKeys::new(self.network.join(CUSTODIAN, Role::Custodian), member)
    }

    async fn audited_reads(&self) -> u64 {
        self.audit("custodian-unwrap").await.iter().map(|line| line.count).sum()
    }
}

/// Returns the simulated time that it took.
async fn read(custodian: &CustodianKeys, key: &MintedKey) -> Duration {
    let began = Instant::now();
    assert_eq!(custodian.unwrap_for_read(key.envelope(TENANT)).await.as_ref(), Ok(&key.key));
    began.elapsed()
}

#[tokio::test(start_paused = true)]
async fn a_read_takes_one_round_trip_whichever_voter_stalls_and_is_listed_once() {
    let (rig, key) = revoked().await;
    let custodian = rig.custodian();
    assert_eq!(read(&custodian, &key).await, LEG * 2);
    for (id, disk) in IDS.iter().zip(&rig.audit_disks) {
        disk.hold_jobs();
        assert_eq!(read(&custodian, &key).await, LEG * 2);
        disk.release_jobs();
        rig.network.cut(*id, CUSTODIAN);
        assert_eq!(read(&custodian, &key).await, LEG * 2);
        rig.network.heal();
        sleep(A_WHILE).await;
    }
    assert_eq!(rig.audited_reads().await, 7);
}

#[tokio::test(start_paused = true)]
async fn no_read_waits_for_an_earlier_one_and_each_of_a_burst_is_listed() {
    let (rig, key) = revoked().await;
    let custodian = rig.custodian();
    let later = async {
        sleep(LEG).await;
        read(&custodian, &key).await
    };
    assert_eq!(tokio::join!(read(&custodian, &key), later), (LEG * 2, LEG * 2));
    futures::future::join_all((0..1000).map(|_| read(&custodian, &key))).await;
    assert_eq!(rig.audited_reads().await, 1002);
}

#[tokio::test(start_paused = true)]
async fn voters_that_answer_slowly_get_fewer_calls() {
    let (rig, key) = revoked().await;
    rig.network.set_delay(LEG * 8, LEG * 8);
    let net = rig.network.join(CUSTODIAN, Role::Custodian);
    let custodian = CustodianKeys::new(net.clone(), Member::fake(CUSTODIAN, rig.view.clone()).0);
    let read_at = async |nth| {
        sleep(Duration::from_millis(5) * nth).await;
        read(&custodian, &key).await
    };
    futures::future::join_all((0..200).map(read_at)).await;
    let questions = net.calls_sent()["keys.share"] / IDS.len() as u64;
    assert!(questions < 40, "{questions}");
}

#[tokio::test(start_paused = true)]
async fn no_share_leaves_before_its_entry_is_synced() {
    let (rig, key) = revoked().await;
    rig.audit_disks[1..].iter().for_each(MemoryDisk::hold_jobs);
    let only = rig.share(0, &key, 1).await.unwrap();
    let files = rig.audit_disks[0].synced_image().files();
    assert!(files.values().any(|bytes| bytes.windows(16).any(|it| it == key.chunk.0)));
    assert_eq!(combine_shares(&[&only]), None);
    assert!(matches!(rig.share(1, &key, 1).await, Err(KeyError::Unavailable(_))));
    assert!(rig.custodian().unwrap_for_read(key.envelope(TENANT)).await.is_err());
}

#[tokio::test(start_paused = true)]
async fn a_read_outlasts_a_power_cut_of_all_and_the_loss_of_any_one_disk() {
    for (unasked, lost) in (0..3).flat_map(|unasked| (0..3).map(move |lost| (unasked, lost))) {
        let (mut rig, key) = revoked().await;
        rig.network.cut(IDS[unasked], CUSTODIAN);
        read(&rig.custodian(), &key).await;
        IDS.into_iter().for_each(|id| rig.network.crash(id));
        rig.audit_disks = rig.audit_disks.iter().map(MemoryDisk::synced_image).collect();
        rig.audit_disks[lost] = empty_disk();
        for node in 0..3 {
            rig.restart(node, MemoryDisk::crash).await;
        }
        assert_eq!(rig.audited_reads().await, 1, "{unasked} was not asked, and {lost} was lost");
    }
}

#[tokio::test(start_paused = true)]
async fn shares_combine_only_within_one_question_and_one_set_of_voters() {
    let (mut rig, key) = revoked().await;
    let first = rig.share(0, &key, 1).await.unwrap();
    // A caller need not heed the ids.
    let with = |other: KeyShare| {
        combine_shares(&[&first, &KeyShare { pads: other.pads, ..first.clone() }]).unwrap()
    };
    assert_eq!(with(rig.share(1, &key, 1).await.unwrap()), key.key);
    assert_ne!(with(rig.share(1, &key, 2).await.unwrap()), key.key);
    // The first may have come back without its entry.
    rig.view.nodes[&IDS[0]].start = Start(2);
    rig.publish(|_| {}).await;
    assert_ne!(with(rig.share(1, &key, 1).await.unwrap()), key.key);
}

#[tokio::test(start_paused = true)]
async fn a_share_is_withheld_if_the_voters_the_key_or_the_lease_change_during_its_sync() {
    type Change = fn(&mut ClusterView, &FakeHandle);
    let changes: [(Change, bool); 4] = [
        (|_, _| {}, true),
        (|view, _| view.nodes[&IDS[2]].membership = Membership::Evicted, false),
        (|view, _| _ = Arc::make_mut(&mut view.tenants[&TENANT]).live_keys.remove(&V1), false),
        (|_, member| member.set_lease(false), false),
    ];
    for (nth, (change, is_given)) in changes.into_iter().enumerate() {
        let (rig, key) = revoked().await;
        rig.audit_disks[0].hold_jobs();
        let meanwhile = async {
            sleep(LEG * 5).await;
            let mut view = ClusterView { revision: rig.view.revision.next(), ..rig.view.clone() };
            change(&mut view, &rig.nodes[&0].1);
            rig.nodes[&0].1.publish(view);
            rig.audit_disks[0].release_jobs();
        };
        assert_eq!(tokio::join!(rig.share(0, &key, 1), meanwhile).0.is_ok(), is_given, "{nth}");
    }
}

#[tokio::test(start_paused = true)]
async fn only_one_of_several_voters_shares_and_only_a_revoked_key_with_a_custodian() {
    let (mut rig, key) = revoked().await;
    let active = rig.mint(0, 1).await.unwrap().remove(0);
    assert_eq!(rig.share(0, &active, 1).await.unwrap_err(), KeyError::NotRevoked);
    let refusal = rig.custodian().unwrap_for_read(active.envelope(TENANT)).await;
    assert_eq!(refusal, Err(KeyError::NotRevoked));
    let asked = ShareKeys {
        unwrap: rig.unwrap_of(std::slice::from_ref(&key)),
        nonce: [0; 16],
        is_first: false,
    };
    assert_eq!(rig.call(Role::Storage, 0, asked).await.unwrap_err(), RpcError::Forbidden);
    rig.view.nodes[&IDS[2]].kind = NodeKind::KeyLearner;
    rig.publish(|_| {}).await;
    assert!(rig.share(2, &key, 1).await.is_err() && rig.share(0, &key, 1).await.is_ok());
    // A sole voter shares no key.
    rig.view.nodes[&IDS[1]].kind = NodeKind::KeyLearner;
    rig.publish(|_| {}).await;
    assert!(rig.share(0, &key, 1).await.is_err());
    assert_eq!(read(&rig.custodian(), &key).await, LEG * 4);
}

#[tokio::test(start_paused = true)]
async fn a_custodian_that_reaches_one_voter_still_reads() {
    let (rig, key) = revoked().await;
    IDS[1..].iter().for_each(|id| rig.network.cut(*id, CUSTODIAN));
    let custodian = rig.custodian();
    read(&custodian, &key).await;
    assert_eq!(read(&custodian, &key).await, LEG * 4);
}
