//! Entries that only two voters have. A test that ends in `_without_the_fault` lacks the one fault.

use super::*;

async fn repair_while_a_voter_is_down(third_is_behind: bool) {
    let mut rig = Rig::new().await;
    if third_is_behind {
        rig.network.isolate(IDS[2]);
    }
    let (name, _) = rig.ten_entries().await;
    rig.network.crash(IDS[0]);
    rig.network.heal();
    // In the second entry. The eight after it are sound.
    let first = rig.disks[1].files()[&name][0] as usize + 40;
    rig.disks[1].flip_bit(&name, first + 30, 1);
    rig.restart(1, MemoryDisk::crash).await;
    sleep(A_WHILE).await;
    let report = rig.ask(1, VerifyAudit { heads: Vec::new(), repair: true }).await;
    if !report.problems.is_empty() {
        return;
    }
    // The damaged disk is called repaired, so another may be lost.
    assert_eq!(report.repaired.len(), 1);
    rig.restart(0, |_| empty_disk()).await;
    sleep(A_WHILE * 30).await;
    let (listed, problems) = (rig.list(0, Some(TENANT), 100).await.len(), rig.problems(&[]).await);
    assert!(listed == 9 || !problems.is_empty(), "{listed} of 9 releases, and no problem");
}

#[tokio::test(start_paused = true)]
async fn a_repair_does_not_replace_a_damaged_chain_with_a_shorter_one() {
    repair_while_a_voter_is_down(true).await;
}

#[tokio::test(start_paused = true)]
async fn a_repair_does_not_replace_a_damaged_chain_with_a_shorter_one_without_the_fault() {
    repair_while_a_voter_is_down(false).await;
}

async fn lose_two_of_five(pause: Duration) {
    let ids = [1, 2, 3, 4, 5].map(NodeId);
    let network = Network::new(1);
    network.set_delay(Duration::from_millis(1), Duration::from_millis(2));
    let start = async |id| {
        let (member, _) = Member::fake(id, FakeKeyService::view(&ids, TENANT, 2));
        Audit::start(network.join(id, Role::Key), member, Arc::new(empty_disk()), None)
            .await
            .unwrap()
    };
    let audits = futures::future::join_all(ids.map(&start)).await;
    sleep(A_WHILE * 5).await;
    let chunks = vec![ChunkId::random()];
    let release = Release { tenant: TENANT, version: KeyVersion(1), chunks };
    audits[0].record_releases(NodeId(9), Purpose::Read, vec![release]).await.unwrap();
    sleep(pause).await;
    ids[..2].iter().for_each(|id| network.crash(*id));
    let _fresh = [start(ids[0]).await, start(ids[1]).await];
    sleep(A_WHILE * 30).await;
    let net = network.join(ids[2], Role::Key);
    let verify = VerifyAudit { heads: Vec::new(), repair: false };
    let problems = net.call(ids[2], verify, A_WHILE * 60).await.unwrap().unwrap().problems;
    let list = ListAudit { tenant: Some(TENANT), cursor: Default::default(), limit: 10 };
    let lines = net.call(ids[2], list, A_WHILE * 60).await.unwrap().unwrap().lines;
    assert_eq!((lines.len(), problems.len()), (1, 0));
}

#[tokio::test(start_paused = true)]
async fn a_release_outlasts_the_loss_of_a_minority_of_five_voters() {
    lose_two_of_five(Duration::ZERO).await;
    lose_two_of_five(Duration::from_millis(150)).await;
}

#[tokio::test(start_paused = true)]
async fn a_release_outlasts_the_loss_of_a_minority_of_five_voters_without_the_fault() {
    lose_two_of_five(A_WHILE).await;
}

/// As control's leader does: record the destruction, then ask for the certificate's heads.
async fn heads_after_an_entry(second_holder_crashes: bool) {
    let rig = Rig::new().await;
    rig.network.cut(IDS[0], IDS[2]);
    rig.release(0, TENANT, 1).await.unwrap();
    rig.network.heal();
    if second_holder_crashes {
        rig.network.crash(IDS[1]);
    }
    let heads = rig.ask(0, AuditHeads).await;
    let head = heads.iter().find(|head| head.chain.starts_with("n1-")).unwrap();
    assert_eq!(head.entries, 2, "the start and the release");
}

#[tokio::test(start_paused = true)]
async fn the_heads_cover_every_committed_entry() {
    heads_after_an_entry(true).await;
}

#[tokio::test(start_paused = true)]
async fn the_heads_cover_every_committed_entry_without_the_fault() {
    heads_after_an_entry(false).await;
}

#[tokio::test(start_paused = true)]
async fn two_of_five_voters_do_not_commit() {
    let (ids, network) = ([1, 2, 3, 4, 5].map(NodeId), Network::new(1));
    let start = async |id| {
        let (member, _) = Member::fake(id, FakeKeyService::view(&ids, TENANT, 2));
        Audit::start(network.join(id, Role::Key), member, Arc::new(empty_disk()), None)
            .await
            .unwrap()
    };
    let (audit, _second) = (start(ids[0]).await, start(ids[1]).await);
    assert!(audit.record_actions(Vec::new()).await.is_err());
    let _third = start(ids[2]).await;
    audit.record_actions(Vec::new()).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn reads_go_on_past_a_damaged_copy_which_stays_as_evidence() {
    for damaged in 0..2 {
        let rig = Rig::new().await;
        let (name, frames) = rig.ten_entries().await;
        rig.network.crash(IDS[2]);
        let mut bytes = frames.concat();
        bytes.pop();
        rig.rewrite(damaged, &name, std::slice::from_ref(&bytes));
        rig.release(0, TENANT, 77).await.unwrap();
        sleep(A_WHILE * 30).await;
        assert!(rig.disks[damaged].files().values().any(|kept| *kept == bytes));
        let lines = rig.list(1, None, 100).await;
        assert!(lines.iter().any(|line| line.count == 77));
        assert!(lines.iter().any(|line| line.detail.contains("is damaged")));
        assert_eq!(rig.problems(&[]).await.len(), 1);
        assert_eq!(rig.verify(&[], true).await.problems, []);
    }
}

#[tokio::test(start_paused = true)]
async fn a_copy_that_a_start_finds_damaged_is_fetched_again_and_still_named() {
    let mut rig = Rig::new().await;
    let (name, frames) = rig.ten_entries().await;
    let mut damaged = frames.clone();
    damaged[3][30] ^= 1;
    rig.rewrite(2, &name, &damaged);
    for _ in 0..2 {
        rig.restart(2, MemoryDisk::crash).await;
        sleep(A_WHILE * 30).await;
        assert_eq!(rig.nodes[&2].1.level_with().borrow().len(), 2);
        assert_eq!(rig.disks[2].files()[&name], frames.concat());
        assert!(matches!(rig.problems(&[]).await[..], [(_, 4, ChainFault::Altered)]));
    }
    assert_eq!(rig.verify(&[], true).await.repaired.len(), 1);
    assert_eq!(rig.problems(&[]).await, []);
    assert!(rig.disks[2].synced_image().files().values().any(|kept| *kept == damaged.concat()));
}

#[tokio::test(start_paused = true)]
async fn a_new_disk_is_level_with_a_voter_only_once_it_has_its_entries() {
    let mut rig = Rig::new().await;
    let (name, frames) = rig.ten_entries().await;
    rig.network.cut(IDS[2], IDS[0]);
    rig.disks[1].hold_jobs();
    rig.restart(2, |_| empty_disk()).await;
    sleep(A_WHILE * 30).await;
    let level = rig.nodes[&2].1.level_with();
    assert!(level.borrow().is_empty());
    rig.disks[1].release_jobs();
    sleep(A_WHILE * 30).await;
    assert_eq!(*level.borrow(), [IDS[1]].into());
    assert_eq!(rig.disks[2].synced_image().files()[&name], frames.concat());
}

#[tokio::test(start_paused = true)]
async fn a_new_disk_is_not_level_with_a_voter_that_could_not_read_its_entries() {
    let mut rig = Rig::new().await;
    let (name, frames) = rig.ten_entries().await;
    rig.network.cut(IDS[2], IDS[0]);
    rig.disks[1].fail_reads(true);
    rig.restart(1, MemoryDisk::crash).await;
    rig.restart(2, |_| empty_disk()).await;
    sleep(A_WHILE * 30).await;
    let level = rig.nodes[&2].1.level_with();
    assert!(level.borrow().is_empty());
    rig.disks[1].fail_reads(false);
    sleep(A_WHILE * 60).await;
    assert_eq!(*level.borrow(), [IDS[1]].into());
    assert_eq!(rig.disks[2].synced_image().files()[&name], frames.concat());
}

async fn reserve_on(disk: &keyfall_disk::MemoryDisk) -> keyfall_audit::Reserve {
    keyfall_audit::Reserve::open(&(Arc::new(disk.clone()) as _)).await.unwrap()
}

#[tokio::test(start_paused = true)]
async fn a_full_disk_gives_the_audit_a_reserve_and_the_audit_leaves_space_for_the_rest() {
    const CAPACITY: u64 = 8 << 20;
    let rig = Rig::new().await;
    let mut reserves = Vec::new();
    for disk in &rig.disks {
        disk.set_capacity(CAPACITY);
        reserves.push(reserve_on(disk).await.keep(drop));
        sleep(A_WHILE).await;
        let filler = disk.create("filler", keyfall_disk::Access::Cached).unwrap();
        filler.allocate(disk.space().unwrap().free_bytes).unwrap();
    }
    sleep(A_WHILE).await;
    let mut released = 0;
    while rig.release(0, TENANT, 1000).await.is_ok() {
        released += 1000;
    }
    assert!(released > 20_000, "{released}");
    for disk in &rig.disks {
        assert!(disk.space().unwrap().free_bytes > CAPACITY / 100);
        disk.remove("filler").unwrap();
    }
    rig.release(0, TENANT, 1).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_folder_on_its_own_volume_has_a_reserve_and_is_reported_as_it_fills() {
    for name in ["audit", "control", "keys"] {
        let disk = empty_disk();
        let folder = disk.folder(name).unwrap();
        disk.at(name).set_capacity(8 << 20);
        let (report, free_bytes) = tokio::sync::watch::channel(0);
        let _kept = reserve_on(&disk).await.keep(move |it| _ = report.send_replace(it.free_bytes));
        sleep(A_WHILE).await;
        assert!(*free_bytes.borrow() > 0);
        let filler = folder.create("filler", keyfall_disk::Access::Cached).unwrap();
        filler.allocate(folder.space().unwrap().free_bytes).unwrap();
        sleep(A_WHILE).await;
        assert_eq!(*free_bytes.borrow(), 0);
        assert!(folder.balance().unwrap().allows(keyfall_disk::Class::Audit, 100_000));
    }
}

#[tokio::test(start_paused = true)]
async fn a_start_makes_a_hollow_ballast_afresh() {
    let disk = empty_disk();
    disk.set_capacity(8 << 20);
    let _first = reserve_on(&disk).await.keep(drop);
    sleep(A_WHILE).await;
    let disk = disk.crash();
    let free_bytes = || disk.space().unwrap().free_bytes;
    let before = free_bytes();
    let ballast = disk.open("ballast", keyfall_disk::Access::Cached).unwrap();
    ballast.punch_hole(0..ballast.size().unwrap()).unwrap();
    assert!(free_bytes() > before);
    let hollow = free_bytes();
    let reserve = reserve_on(&disk).await;
    assert_eq!(free_bytes(), hollow, "the disk may yet turn out to be another's");
    let _second = reserve.keep(drop);
    sleep(A_WHILE).await;
    assert_eq!(free_bytes(), before);
}

#[tokio::test(start_paused = true)]
async fn a_start_syncs_the_entries_that_it_finds_and_a_repair_the_evidence() {
    let mut rig = Rig::new().await;
    let (name, mut frames) = rig.ten_entries().await;
    rig.network.isolate(IDS[2]);
    rig.restart(2, |_| {
        let disk = empty_disk();
        disk.folder("audit").unwrap();
        let file = disk.create(&name, keyfall_disk::Access::Cached).unwrap();
        file.write_at(&frames.concat(), 0).unwrap();
        disk
    })
    .await;
    assert_eq!(rig.disks[2].synced_image().files()[&name], frames.concat());
    rig.network.heal();
    frames[3][30] ^= 1;
    rig.rewrite(1, &name, &frames);
    rig.verify(&[], true).await;
    assert!(rig.disks[1].synced_image().files().values().any(|bytes| *bytes == frames.concat()));
}

#[tokio::test(start_paused = true)]
async fn a_read_that_fails_at_a_start_is_tried_again() {
    let mut rig = Rig::new().await;
    let (name, frames) = rig.ten_entries().await;
    rig.disks[2].fail_reads(true);
    rig.restart(2, MemoryDisk::crash).await;
    sleep(A_WHILE).await;
    rig.disks[2].fail_reads(false);
    sleep(A_WHILE * 30).await;
    assert_eq!(rig.nodes[&2].1.level_with().borrow().len(), 2);
    assert_eq!(rig.disks[2].files()[&name], frames.concat());
    assert_eq!(rig.problems(&[]).await, []);
}

#[tokio::test(start_paused = true)]
async fn a_copy_that_was_set_aside_stays_so_though_no_other_can_be_stored() {
    let rig = Rig::new().await;
    let (name, mut frames) = rig.ten_entries().await;
    frames[3][30] ^= 1;
    rig.rewrite(1, &name, &frames);
    rig.disks[1].set_capacity(1000);
    rig.verify(&[], true).await;
    assert!(rig.disks[1].synced_image().files().keys().any(|name| name.contains(".damaged-")));
}

#[test]
fn chains_are_not_copied_onto_themselves() {
    let (data, large) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
    std::fs::create_dir(large.path().join("audit")).unwrap();
    std::os::unix::fs::symlink(large.path().join("audit"), data.path().join("audit")).unwrap();
    assert!(keyfall_audit::copy_chains(data.path(), large.path(), &[]).is_err());
}

#[tokio::test(start_paused = true)]
async fn a_chain_that_grows_does_not_clear_the_trouble_of_one_that_cannot() {
    let mut rig = Rig::new().await;
    rig.network.crash(IDS[2]);
    rig.disks[2] = rig.disks[2].crash();
    let (member, _control) = Member::fake(IDS[2], FakeKeyService::view(&IDS, TENANT, 2));
    let (net, disk) = (rig.network.join(IDS[2], Role::Key), Arc::new(rig.disks[2].clone()));
    let audit = Audit::start(net.clone(), member.clone(), disk, None).await.unwrap();
    rig.nodes.insert(2, (net, audit));
    sleep(A_WHILE * 30).await;

    // Only the first voter has the entry, and is cut off before it can send that again.
    rig.network.isolate(IDS[1]);
    rig.disks[2].fail_syncs(u32::MAX);
    assert!(rig.release(0, TENANT, 1).await.is_err());
    rig.network.heal();
    rig.network.isolate(IDS[0]);
    sleep(A_WHILE).await;
    rig.disks[2].end_failures();
    rig.release(1, TENANT, 1).await.unwrap();
    assert!(!member.troubles().is_empty());

    rig.network.heal();
    sleep(A_WHILE * 15).await;
    assert!(member.troubles().is_empty());
}

#[tokio::test(start_paused = true)]
async fn a_voter_that_restarts_between_two_answers_vouches_for_no_chain_that_it_cannot_read() {
    let mut outcomes = std::collections::BTreeSet::new();
    for restart_after_ms in (0..200).step_by(3) {
        let mut rig = Rig::new().await;
        let (name, frames) = rig.ten_entries().await;
        rig.network.crash(IDS[0]);
        rig.network.set_delay(Duration::from_millis(10), Duration::from_millis(10));
        rig.restart(2, |_| empty_disk()).await;
        sleep(Duration::from_millis(restart_after_ms)).await;
        rig.disks[1].fail_reads(true);
        rig.restart(1, MemoryDisk::crash).await;
        sleep(A_WHILE * 30).await;
        let is_level = rig.nodes[&2].1.level_with().borrow().contains(&IDS[1]);
        let has_chain = rig.disks[2].files().get(&name) == Some(&frames.concat());
        assert!(has_chain || !is_level, "after {restart_after_ms} ms");
        outcomes.insert(has_chain);
    }
    assert!(outcomes.contains(&false), "no restart came before the copy");
}
