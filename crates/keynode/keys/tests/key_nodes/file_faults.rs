//! Faults that meet a key file on its way. A test that ends in `_without_the_fault` lacks the one fault.

use super::*;

async fn restart_all(rig: &mut Rig, disk: impl Fn(&MemoryDisk) -> MemoryDisk) {
    IDS.into_iter().for_each(|id| rig.network.crash(id));
    for node in 0..3 {
        rig.restart(node, &disk).await;
    }
    sleep(A_WHILE).await;
}

async fn rotate_roots_and_restart(failed_syncs: u32) {
    let mut rig = Rig::new().await;
    let key = rig.mint(0, 1).await.unwrap().remove(0);
    for node in 0..3 {
        rig.key_disks[node].fail_syncs(failed_syncs);
        let rotated = rig.call(Role::Key, node, RotateRootKey).await.unwrap();
        assert_eq!(rotated.is_ok(), failed_syncs == 0);
    }
    // The disks are well again, and each node finishes its rotation unasked.
    sleep(Duration::from_mins(10)).await;
    restart_all(&mut rig, MemoryDisk::crash).await;
    assert_eq!(rig.unwrap(0, &key).await, Ok(*key.key.0));
}

#[tokio::test(start_paused = true)]
async fn a_failed_sync_in_a_root_rotation_loses_no_key() {
    rotate_roots_and_restart(1).await;
}

#[tokio::test(start_paused = true)]
async fn a_failed_sync_in_a_root_rotation_loses_no_key_without_the_fault() {
    rotate_roots_and_restart(0).await;
}

/// The third node is cut off while version 2 is made, and the second then loses its disk.
async fn start_unable_to_read(rotates: bool) {
    let mut rig = Rig::new().await;
    rig.network.isolate(IDS[2]);
    rig.add_version(false).await;
    let key = rig.mint(0, 1).await.unwrap().remove(0);
    rig.network.crash(IDS[1]);
    // Without a roster, the start reads nothing but key files.
    rig.key_disks[0].remove("keys/roster").unwrap();
    rig.network.crash(IDS[0]);
    rig.nodes[&0].0.stop();
    // The audit needs a disk that it can read.
    rig.audit_disks[0] = empty_disk();
    rig.restart_with_fault(0, MemoryDisk::crash, |disk| disk.fail_reads(true)).await;
    rig.key_disks[0].fail_reads(false);
    rig.restart(1, |_| empty_disk()).await;
    rig.network.heal();
    // Several checks of the files, each of which opens the one of version 2.
    sleep(Duration::from_mins(10)).await;
    assert_eq!(rig.versions_on(0), [1, 2]);
    if rotates {
        rig.call(Role::Key, 0, RotateRootKey).await.unwrap().unwrap();
    }
    restart_all(&mut rig, MemoryDisk::crash).await;
    assert_eq!(rig.unwrap(0, &key).await, Ok(*key.key.0));
}

#[tokio::test(start_paused = true)]
async fn a_root_rotation_keeps_a_sound_file_that_the_start_could_not_read() {
    start_unable_to_read(true).await;
}

#[tokio::test(start_paused = true)]
async fn a_root_rotation_keeps_a_sound_file_that_the_start_could_not_read_without_the_fault() {
    start_unable_to_read(false).await;
}

async fn erase_and_restart_on_an_old_view(is_full: bool) {
    let mut rig = Rig::new().await;
    rig.add_version(true).await;
    let checkpoint = rig.view.clone();
    rig.network.crash(IDS[2]);
    rig.nodes.remove(&2).unwrap().0.stop();
    if is_full {
        rig.key_disks[0].set_capacity(0);
    }
    rig.publish(|tenant| _ = tenant.live_keys.remove(&V1)).await;
    sleep(A_WHILE).await;
    rig.key_disks[0].set_capacity(1 << 30);
    sleep(Duration::from_mins(10)).await;
    assert_eq!(rig.nodes[&0].1.key_report().unwrap().erased, rig.view.revision);
    assert_eq!(rig.versions_on(0), [2]);
    // Control has no leader, so each replica shows its checkpoint.
    rig.view = checkpoint;
    IDS.into_iter().for_each(|id| rig.network.crash(id));
    rig.restart(2, MemoryDisk::crash).await;
    rig.restart(0, MemoryDisk::crash).await;
    sleep(A_WHILE).await;
    assert_eq!(rig.versions_on(0), [2]);
}

#[tokio::test(start_paused = true)]
async fn a_key_that_was_erased_from_a_full_disk_is_not_fetched_again() {
    erase_and_restart_on_an_old_view(true).await;
}

#[tokio::test(start_paused = true)]
async fn a_key_that_was_erased_from_a_full_disk_is_not_fetched_again_without_the_fault() {
    erase_and_restart_on_an_old_view(false).await;
}

#[tokio::test(start_paused = true)]
async fn the_old_root_key_stays_while_a_file_under_it_cannot_be_read() {
    let mut rig = Rig::new().await;
    let key = rig.mint(0, 1).await.unwrap().remove(0);
    rig.network.isolate(IDS[0]);
    rig.key_disks[0].remove("keys/roster").unwrap();
    rig.audit_disks[0] = empty_disk();
    rig.restart_with_fault(0, MemoryDisk::crash, |disk| disk.fail_reads(true)).await;
    let refusal = rig.call(Role::Key, 0, RotateRootKey).await.unwrap().unwrap_err();
    assert!(refusal.to_string().contains("key file"), "{refusal}");
    assert_eq!(rig.root_key_count(0), 2);
    rig.key_disks[0].fail_reads(false);
    sleep(Duration::from_mins(10)).await;
    assert_eq!((rig.root_key_count(0), rig.versions_on(0)), (1, vec![1]));
    rig.network.heal();
    assert_eq!(rig.unwrap(0, &key).await, Ok(*key.key.0));
}

#[tokio::test(start_paused = true)]
async fn a_start_syncs_the_root_key_and_the_files_that_it_finds() {
    for seed in 0..16 {
        let mut rig = Rig::new().await;
        rig.network.isolate(IDS[0]);
        rig.root_disks[0] = unsynced(&rig.root_disks[0]);
        rig.restart(0, unsynced).await;
        sleep(A_WHILE).await;
        rig.root_disks[0] = rig.root_disks[0].power_loss(seed);
        rig.key_disks[0] = rig.key_disks[0].power_loss(seed);
        assert_eq!(rig.versions_on(0), [1], "seed {seed}");
    }
}

#[tokio::test(start_paused = true)]
async fn an_erased_key_is_in_no_file_and_in_no_freed_block_after_a_power_cut() {
    for seed in 0..16 {
        let mut rig = Rig::new().await;
        let (name, before) = (first_key_file(&rig.key_disks[0]), rig.key_disks[0].files());
        rig.add_version(true).await;
        // The power may fail after any step, so the erasure's sync must come before its unlink.
        let disk = rig.key_disks[0].clone();
        disk.stop_after(seed);
        rig.publish(|tenant| _ = tenant.live_keys.remove(&V1)).await;
        sleep(A_WHILE).await;
        let has_erased = rig.nodes[&0].1.key_report().unwrap().erased == rig.view.revision;
        let was_unlinked = !disk.files().contains_key(&name);
        for cut in 0..8 {
            let left = disk.image().power_loss(cut).files().remove(&name);
            assert!(!has_erased || left.is_none(), "seed {seed}");
            assert!(!was_unlinked || left.as_ref() != Some(&before[&name]), "seed {seed}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_node_whose_file_rots_on_a_full_disk_takes_its_report_back() {
    let rig = Rig::new().await;
    rig.key_disks[0].remove(&first_key_file(&rig.key_disks[0])).unwrap();
    rig.key_disks[0].set_capacity(0);
    sleep(Duration::from_mins(3)).await;
    assert!(!rig.nodes[&0].1.key_report().unwrap().holds(TENANT, V1, rig.view.revision));
    rig.key_disks[0].set_capacity(1 << 30);
    sleep(Duration::from_mins(3)).await;
    assert!(rig.nodes[&0].1.key_report().unwrap().holds_all(rig.view.revision));
}

#[tokio::test(start_paused = true)]
async fn a_key_is_kept_though_control_gives_its_number_to_another() {
    let mut rig = Rig::new().await;
    rig.prepare((TENANT, V1.next())).await.unwrap();
    rig.add_version(true).await;
    assert_eq!(rig.versions_on(0), [1, 2, 2]);
}

#[tokio::test(start_paused = true)]
async fn a_new_key_and_an_erasure_wait_for_no_rotation_of_the_root_key() {
    let mut rig = Rig::new().await;
    let versions = (100..2100).map(|tenant| (TenantId(tenant), V1)).collect();
    let many = PrepareKeys { versions, holders: rig.view.key_holders() };
    rig.call(Role::Key, 0, many).await.unwrap().unwrap();
    sleep(A_WHILE).await;
    rig.network.crash(IDS[2]);
    // From here on, each of this disk's jobs takes 10 ms.
    let disk = rig.key_disks[0].clone();
    disk.hold_jobs();
    tokio::spawn(async move {
        loop {
            sleep(Duration::from_millis(10)).await;
            disk.run_held_jobs();
        }
    });
    let net = rig.network.join(IDS[0], Role::Key);
    let rotation = tokio::spawn(async move { net.call(IDS[0], RotateRootKey, A_WHILE * 60).await });
    sleep(Duration::from_millis(50)).await;
    let fingerprint = rig.prepare((TENANT, V1.next())).await.unwrap();
    rig.publish(|tenant| activate(tenant, fingerprint, true)).await;
    rig.publish(|tenant| _ = tenant.live_keys.remove(&V1)).await;
    while rig.nodes[&0].1.key_report().unwrap().erased < rig.view.revision {
        sleep(Duration::from_millis(1)).await;
    }
    assert!(!rotation.is_finished());
    assert_eq!(rotation.await.unwrap().unwrap().unwrap().key_files, 2001);
}

#[tokio::test]
async fn a_file_that_cannot_be_erased_holds_up_no_other_tenant() {
    let (dir, other) = (tempfile::tempdir().unwrap(), TenantId(6));
    let data = Arc::new(keyfall_disk::RealDisk::new(dir.path()).unwrap());
    let root = RootKeyFile::on(Arc::new(empty_disk()), "root.key");
    root.create().unwrap();
    let net = Network::new(1).join(IDS[0], Role::Key);
    let ring = KeyRing::open(net.clone(), volumes_on(data.clone()), root).await.unwrap();
    let mut view = FakeKeyService::view(&IDS[..1], TENANT, 0);
    let (member, handle) = Member::fake(IDS[0], view.clone());
    let audit = Audit::start(net.clone(), member.clone(), data, None).await.unwrap();
    KeyService::start(net.clone(), member, ring, audit);
    // A link that leads to itself cannot be opened, even by root.
    let stuck = format!("{:016x}-1-{}-{}.key", other.0, Fingerprint([1; 16]), "00".repeat(8));
    std::os::unix::fs::symlink(&stuck, dir.path().join("keys").join(&stuck)).unwrap();
    let versions = vec![(TENANT, V1), (TENANT, V1.next()), (other, V1.next())];
    let asked = PrepareKeys { versions, holders: view.key_holders() };
    let fingerprints = net.call(IDS[0], asked, A_WHILE).await.unwrap().unwrap();
    for (id, fingerprint) in [TENANT, other].into_iter().zip(&fingerprints[1..]) {
        let mut tenant = Tenant { active: V1, ..(*view.tenants[&TENANT]).clone() };
        tenant.live_keys.clear();
        activate(&mut tenant, *fingerprint, true);
        view.tenants.insert(id, Arc::new(tenant));
    }
    view.revision = view.revision.next();
    handle.set_view(view.clone()).await.unwrap();
    let is_done = |report: &keyfall_proto::control::KeyReport| {
        report.holds(TENANT, V1.next(), view.revision) && report.has_erased(TENANT, view.revision)
    };
    let done = async {
        while !handle.key_report().as_ref().is_some_and(is_done) {
            sleep(Duration::from_millis(5)).await;
        }
    };
    tokio::time::timeout(Duration::from_mins(1), done).await.unwrap();
    assert!(!handle.key_report().unwrap().has_erased(other, view.revision));
}

/// The same files, in the page cache alone.
fn unsynced(disk: &MemoryDisk) -> MemoryDisk {
    let copy = empty_disk();
    copy.folder("keys").unwrap();
    for (name, bytes) in disk.files() {
        copy.create(&name, Access::Cached).unwrap().write_at(&bytes, 0).unwrap();
    }
    copy
}

#[tokio::test(start_paused = true)]
async fn an_unlink_whose_sync_failed_is_not_reported_until_it_is_synced() {
    // One of these failures meets the sync of the folder, after the file has gone.
    // The later ones meet the stamps, which sync the folder too.
    for (jobs, failures) in (0..16).flat_map(|jobs| (1..=4).map(move |failures| (jobs, failures))) {
        let mut rig = Rig::new().await;
        rig.add_version(true).await;
        let (disk, name) = (rig.key_disks[0].clone(), first_key_file(&rig.key_disks[0]));
        disk.hold_jobs();
        rig.publish(|tenant| _ = tenant.live_keys.remove(&V1)).await;
        for _ in 0..jobs {
            sleep(Duration::from_millis(1)).await;
            disk.run_held_jobs();
        }
        disk.fail_syncs(failures);
        disk.release_jobs();
        sleep(A_WHILE).await;
        assert_eq!(rig.nodes[&0].1.key_report().unwrap().erased, rig.view.revision);
        assert!(!disk.synced_image().files().contains_key(&name), "after {jobs} jobs");
    }
}

#[tokio::test(start_paused = true)]
async fn a_root_key_volume_that_hangs_does_not_hold_up_a_leavers_erasure() {
    let rig = Rig::new().await;
    let leader = rig.network.join(NodeId(4), Role::Key);
    leader.handle(move |_, _: MustEraseKeys| std::future::ready(Ok(true)));
    rig.root_disks[0].hold_jobs();
    let erase = rig.nodes[&0].0.erase_if_it_has_left(&[NodeId(4)], None, Box::new(drop));
    let erased = tokio::time::timeout(Duration::from_mins(1), erase).await;
    let cause = erased.expect("it still waits").unwrap().unwrap().root_key.unwrap_err();
    assert!(cause.to_string().contains("does not answer"), "{cause}");
    assert!(rig.versions_on(0).is_empty());
}

#[tokio::test(start_paused = true)]
async fn a_node_erases_itself_for_good_and_only_on_the_leaders_word() {
    use keyfall_proto::control::ControlError;
    let refusals = [Ok(false), Err(ControlError::NotLeader(None))];
    let cases = refusals.map(|answer| (answer, u64::MAX));
    for (answer, steps) in cases.into_iter().chain((0..6).map(|steps| (Ok(true), steps))) {
        let rig = Rig::new().await;
        let (has_left, before) = (answer == Ok(true), rig.root_disks[0].files());
        let leader = rig.network.join(NodeId(4), Role::Key);
        leader.handle(move |_, _: MustEraseKeys| std::future::ready(answer.clone()));
        rig.root_disks[0].stop_after(steps);
        let erased = rig.nodes[&0].0.erase_if_it_has_left(&[NodeId(4)], None, Box::new(drop)).await;
        let has_key = |name: &String| name.ends_with(".key");
        assert_eq!(rig.key_disks[0].synced_image().files().keys().any(has_key), !has_left);
        let (seen, synced) = (rig.root_disks[0].files(), rig.root_disks[0].synced_image().files());
        assert_eq!(matches!(erased, Ok(None)), !has_left);
        assert!(has_left || synced == before);
        assert!(!seen.is_empty() || synced != before, "unlinked before it was overwritten");
        assert!(
            !matches!(erased, Ok(Some(keyfall_keys::Erased { root_key: Ok(()), .. })))
                || synced.is_empty()
        );
    }
}

#[tokio::test(start_paused = true)]
async fn each_storage_node_gets_its_own_sealing_key_from_any_key_node_with_no_lease() {
    let mut rig = Rig::new().await;
    let fingerprint = rig.prepare(CREDENTIAL_KEY).await.unwrap();
    rig.view.credential_key = Some(fingerprint);
    rig.publish(|_| {}).await;
    rig.restart(2, |_| empty_disk()).await;
    sleep(A_WHILE).await;
    rig.nodes[&2].1.set_lease(false);
    let key = async |caller, node: usize| {
        let net = rig.network.join(NodeId(caller), Role::Storage);
        net.call(IDS[node], NodeSealingKey { fingerprint }, A_WHILE).await.unwrap().unwrap().0
    };
    assert_eq!(key(8, 0).await, key(8, 2).await);
    assert_ne!(key(8, 0).await, key(9, 0).await);
}

#[tokio::test(start_paused = true)]
async fn a_start_serves_keys_without_a_sync_for_each_and_reports_them_only_after_one() {
    let mut rig = Rig::new().await;
    let key = rig.mint(0, 1).await.unwrap().remove(0);
    rig.restart(0, unsynced).await;
    // Nothing has run since the start returned.
    rig.key_disks[0].hold_jobs();
    assert!(rig.key_disks[0].synced_image().files().keys().all(|it| !it.starts_with("keys/")));
    assert_eq!(rig.unwrap(0, &key).await, Ok(*key.key.0));
    sleep(A_WHILE).await;
    assert!(rig.nodes[&0].0.may_vote());
    let report = rig.nodes[&0].1.key_report().unwrap();
    assert_eq!((report.held, report.gaps), (Revision(0), None));
    rig.key_disks[0].release_jobs();
    sleep(A_WHILE).await;
    assert!(rig.nodes[&0].1.key_report().unwrap().holds_all(rig.view.revision));
}

#[tokio::test(start_paused = true)]
async fn more_lost_keys_than_one_call_names_take_no_vote_and_hide_no_other_key() {
    let mut rig = Rig::new().await;
    let (mut lost, first) = ((*rig.view.tenants[&TENANT]).clone(), TenantId(1));
    let key = LiveKey { fingerprint: Fingerprint([1; 16]), revoked: false };
    lost.active = KeyVersion(20_001);
    lost.live_keys = (1..=lost.active.0).map(|version| (KeyVersion(version), key)).collect();
    rig.view.tenants.insert(first, Arc::new(lost));
    rig.publish(|_| {}).await;
    rig.restart(2, |_| empty_disk()).await;
    sleep(A_WHILE).await;
    assert!(rig.nodes.values().all(|(ring, _)| ring.may_vote()));
    assert_eq!(rig.versions_on(2), [1]);
}

#[tokio::test(start_paused = true)]
async fn a_start_that_cannot_read_its_roster_fails_and_changes_nothing() {
    let rig = Rig::new().await;
    let disk = rig.key_disks[0].image();
    let volumes = volumes_on(Arc::new(disk.clone()));
    disk.fail_reads(true);
    let net = rig.network.join(NodeId(4), Role::Key);
    assert!(KeyRing::open(net, volumes, rig.root_key_file(0)).await.is_err());
    assert_eq!(disk.files(), rig.key_disks[0].files());
}

#[tokio::test(start_paused = true)]
async fn a_disk_that_has_not_registered_does_not_count_toward_a_new_key() {
    let rig = Rig::new().await;
    IDS[1..].iter().for_each(|id| rig.network.crash(*id));
    let net = rig.network.join(IDS[1], Role::Key);
    let _stand_in =
        KeyRing::open(net, volumes_on(Arc::new(empty_disk())), rig.root_key_file(1)).await.unwrap();
    assert!(rig.prepare((TENANT, V1.next())).await.is_err());
}

#[tokio::test(start_paused = true)]
async fn a_start_does_not_wait_for_more_key_files_than_its_disk_reads_in_seconds() {
    let mut rig = Rig::new().await;
    let key = rig.mint(0, 1).await.unwrap().remove(0);
    let versions = (100..10_100).map(|tenant| (TenantId(tenant), V1)).collect();
    let many = PrepareKeys { versions, holders: rig.view.key_holders() };
    rig.call(Role::Key, 0, many).await.unwrap().unwrap();
    sleep(A_WHILE).await;
    rig.network.crash(IDS[1]);
    let slowed = |disk: &MemoryDisk| {
        let disk = disk.crash();
        let driven = disk.clone();
        disk.hold_jobs();
        tokio::spawn(async move {
            loop {
                sleep(Duration::from_millis(500)).await;
                driven.run_held_jobs();
            }
        });
        disk
    };
    let began = tokio::time::Instant::now();
    rig.restart(0, slowed).await;
    assert!(rig.nodes[&0].0.may_vote());
    assert_eq!(rig.unwrap(0, &key).await, Ok(*key.key.0));
    assert!(began.elapsed() < Duration::from_secs(10), "{:?}", began.elapsed());
    assert_eq!(rig.nodes[&0].1.key_report().unwrap().held, Revision(0));
    sleep(Duration::from_mins(1)).await;
    assert!(rig.nodes[&0].1.key_report().unwrap().holds_all(rig.view.revision));
}

#[tokio::test(start_paused = true)]
async fn a_node_whose_key_files_hang_says_so_until_they_go_on() {
    let mut rig = Rig::new().await;
    rig.key_disks[2].hold_jobs();
    rig.add_version(true).await;
    sleep(Duration::from_secs(30)).await;
    assert!(rig.nodes[&2].0.trouble().is_some());
    rig.key_disks[2].release_jobs();
    sleep(A_WHILE).await;
    assert_eq!(rig.nodes[&2].0.trouble(), None);
}

#[tokio::test(start_paused = true)]
async fn a_rotation_erases_no_file_whose_successor_failed_to_sync() {
    let mut rig = Rig::new().await;
    let before = rig.versions_on(0);
    rig.key_disks[0].fail_syncs(1);
    assert!(rig.call(Role::Key, 0, RotateRootKey).await.unwrap().is_err());
    rig.key_disks[0] = rig.key_disks[0].synced_image();
    assert_eq!(
        Vec::from_iter(rig.versions_on(0).into_iter().filter(|version| *version > 0)),
        before
    );
}

#[tokio::test(start_paused = true)]
async fn a_running_node_vouches_for_no_key_while_its_root_key_file_is_damaged_or_gone() {
    let mut rig = Rig::new().await;
    let key = rig.mint(0, 1).await.unwrap().remove(0);
    rig.root_disks[0].flip_bit("root.key", 30, 0);
    rig.root_disks[1].remove("root.key").unwrap();
    sleep(Duration::from_mins(2)).await;
    rig.add_version(false).await;
    let holds =
        |rig: &Rig, node| rig.nodes[&node].1.key_report().unwrap().holds_all(rig.view.revision);
    assert_eq!([0, 1, 2].map(|node| holds(&rig, node)), [false, false, true]);
    for node in [0, 1] {
        assert!(rig.nodes[&node].0.trouble().unwrap().contains("root key file"));
        rig.call(Role::Key, node, RotateRootKey).await.unwrap().unwrap();
        sleep(A_WHILE).await;
        assert!(holds(&rig, node) && rig.nodes[&node].0.trouble().is_none());
    }
    rig.key_disks[2] = empty_disk();
    restart_all(&mut rig, MemoryDisk::crash).await;
    assert_eq!(rig.unwrap(0, &key).await, Ok(*key.key.0));
}

#[tokio::test(start_paused = true)]
async fn a_node_without_its_root_key_file_lets_no_key_pass_for_lost() {
    let rig = Rig::new().await;
    rig.root_disks[0].remove("root.key").unwrap();
    sleep(Duration::from_mins(2)).await;
    let report = rig.nodes[&0].1.key_report().unwrap();
    assert!(!report.holds(TENANT, V1, rig.view.revision) && !report.lacks(TENANT, V1));
}

#[tokio::test(start_paused = true)]
async fn root_key_volumes_that_hang_are_named_and_hold_up_no_new_key_or_erasure() {
    let mut rig = Rig::new().await;
    let rotations = [0, 1].map(|node| {
        rig.root_disks[node].hold_jobs();
        let net = rig.network.join(NodeId(7 + node as u32), Role::Key);
        tokio::spawn(
            async move { net.call(IDS[node], RotateRootKey, Duration::from_mins(9)).await },
        )
    });
    rig.root_disks[2].hold_jobs();
    sleep(A_WHILE).await;
    rig.destroy_first_version().await;
    sleep(Duration::from_mins(2)).await;
    for node in 0..3 {
        assert_eq!(rig.versions_on(node), [2]);
        assert!(rig.nodes[&node].0.trouble().unwrap().contains("root key file"));
    }

    rig.root_disks.iter().for_each(MemoryDisk::release_jobs);
    for rotation in rotations {
        rotation.await.unwrap().unwrap().unwrap();
    }
    sleep(A_WHILE).await;
    assert!(rig.nodes.values().all(|(ring, _)| ring.trouble().is_none()));
    let key = rig.mint(0, 1).await.unwrap().remove(0);
    rig.key_disks[2] = empty_disk();
    restart_all(&mut rig, MemoryDisk::crash).await;
    assert_eq!(rig.unwrap(0, &key).await, Ok(*key.key.0));
}
