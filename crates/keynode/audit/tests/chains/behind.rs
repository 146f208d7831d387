//! A voter whose copies lack committed entries.

use super::*;

/// The first voter's disk fills after two releases, and it misses three more.
async fn with_a_full_voter() -> Rig {
    let rig = Rig::new().await;
    for turn in 0..5 {
        if turn == 2 {
            sleep(A_WHILE * 30).await;
            let disk = &rig.disks[0];
            let filler = disk.create("filler", keyfall_disk::Access::Cached).unwrap();
            disk.set_capacity(8 << 20);
            filler.allocate(disk.space().unwrap().free_bytes).unwrap();
        }
        rig.release(1, TENANT, 1).await.unwrap();
    }
    rig
}

#[tokio::test(start_paused = true)]
async fn every_page_of_a_listing_comes_from_a_voter_that_has_all_entries() {
    let rig = with_a_full_voter().await;
    for limit in [100, 1] {
        assert_eq!(rig.list(0, Some(TENANT), limit).await.len(), 5);
    }
    let newest = NewestAudit { tenant: Some(TENANT), limit: 100, filter: Default::default() };
    assert_eq!(rig.ask(0, newest).await.len(), 5);
}

#[tokio::test(start_paused = true)]
async fn a_voter_that_cannot_tell_what_it_lacks_lists_nothing() {
    let rig = Rig::new().await;
    rig.network.isolate(IDS[0]);
    rig.release(1, TENANT, 1).await.unwrap();
    let list = ListAudit { tenant: Some(TENANT), cursor: Default::default(), limit: 10 };
    assert!(rig.nodes[&0].0.call(IDS[0], list, A_WHILE * 90).await.unwrap().is_err());
}

#[tokio::test(start_paused = true)]
async fn a_voter_that_falls_behind_is_level_no_more_until_it_has_caught_up() {
    let rig = with_a_full_voter().await;
    let level = rig.nodes[&0].1.level_with();
    sleep(A_WHILE * 30).await;
    assert!(level.borrow().is_empty());
    rig.disks[0].set_capacity(1 << 30);
    sleep(A_WHILE * 30).await;
    assert_eq!(level.borrow().len(), 2);
}

#[tokio::test(start_paused = true)]
async fn a_full_voter_is_not_called_damaged_and_a_repair_takes_nothing_from_it() {
    let rig = with_a_full_voter().await;
    let before = rig.disks[0].files();
    let report = rig.verify(&[], true).await;
    assert_eq!((report.problems, report.unreachable), (vec![], vec!["k1".into()]));
    assert!(rig.disks[0].files() == before);
}

/// The first voter is to leave, and is down. The third has missed its entries.
#[tokio::test(start_paused = true)]
async fn a_voter_may_not_leave_with_the_last_sound_copy() {
    for (is_flipped, restarts) in [(false, false), (true, false), (true, true)] {
        let mut rig = Rig::new().await;
        rig.network.isolate(IDS[2]);
        let (name, frames) = rig.ten_entries().await;
        rig.network.crash(IDS[0]);
        if is_flipped {
            rig.disks[1].flip_bit(&name, frames[0].len() + 30, 1);
        }
        if restarts {
            rig.restart(1, MemoryDisk::crash).await;
        }
        rig.network.heal();
        sleep(A_WHILE * 30).await;
        let report = rig.ask(2, CheckRemaining { leaving: IDS[0] }).await;
        assert_eq!(report.problems.is_empty(), !is_flipped);
        assert_eq!(report.unreachable, Vec::from_iter(restarts.then_some("k2")));
        // The damaged one may go itself, but not while the first is down.
        assert_eq!(rig.ask(2, CheckRemaining { leaving: IDS[1] }).await.unreachable, ["k1"]);
    }
}

#[tokio::test(start_paused = true)]
async fn a_voter_whose_files_are_cut_or_removed_while_it_runs_is_behind_until_it_has_them_again() {
    for is_removed in [false, true] {
        let rig = Rig::new().await;
        let (name, frames) = rig.ten_entries().await;
        let level = rig.nodes[&1].1.level_with();
        sleep(A_WHILE * 30).await;
        assert_eq!(level.borrow().len(), 2);
        rig.network.isolate(IDS[1]);
        if is_removed {
            rig.disks[1].remove(&name).unwrap();
        } else {
            rig.rewrite(1, &name, &frames[..4]);
        }
        sleep(A_WHILE * 30).await;
        assert!(level.borrow().is_empty());
        rig.network.heal();
        sleep(A_WHILE * 30).await;
        assert!(rig.disks[1].files()[&name] == frames.concat());
        assert_eq!(level.borrow().len(), 2);
        assert_eq!(rig.verify(&[], true).await.repaired.len(), 1);
    }
}

#[tokio::test(start_paused = true)]
async fn a_cut_of_entries_that_no_peer_has_keeps_a_voter_behind_until_it_restarts() {
    let mut rig = Rig::new().await;
    let (name, frames) = rig.ten_entries().await;
    sleep(A_WHILE * 30).await;
    IDS.into_iter().for_each(|id| rig.network.isolate(id));
    (0..3).for_each(|node| rig.rewrite(node, &name, &frames[..4]));
    // These two forget that they had more.
    for node in [0, 2] {
        rig.restart(node, MemoryDisk::crash).await;
    }
    rig.network.heal();
    let level = |rig: &Rig| rig.nodes[&1].1.level_with().borrow().len();
    sleep(A_WHILE * 60).await;
    assert_eq!(level(&rig), 0);
    assert!(rig.problems(&[]).await.contains(&("k2".into(), 5, ChainFault::Truncated)));

    rig.restart(1, MemoryDisk::crash).await;
    sleep(A_WHILE * 30).await;
    assert_eq!(level(&rig), 2);
}
