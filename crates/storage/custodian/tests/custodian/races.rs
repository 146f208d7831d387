//! A swap against everything else that can happen to its copies, at each of its disk jobs.

use std::time::Duration;

use keyfall_store::Admission;
use tokio::time::sleep;

use crate::fixture::*;

/// Lets the node's background work get as far as its `jobs`th round of disk jobs, runs `rival` to
/// its end there, and lets the work go on. Returns false if the work was over before that.
async fn interrupt(node: &Node, jobs: u32, rival: impl Future<Output = ()>) -> bool {
    let mut was_busy = true;
    for _ in 0..jobs {
        sleep(Duration::from_millis(20)).await;
        was_busy = node.disk.run_held_jobs() > 0;
    }
    sleep(Duration::from_millis(20)).await;
    let held = node.disk.take_held_jobs();
    let release = async {
        sleep(Duration::from_millis(100)).await;
        held.into_iter().for_each(|job| job());
    };
    tokio::join!(rival, release);
    was_busy
}

/// A node whose sweep has just been let go, with its disk jobs held.
async fn about_to_sweep() -> (Node, Vec<Chunk>) {
    let node = Node::new().await;
    let chunks = node.fill(30, 20_000).await;
    node.set_view(steered(2, true, None)).await;
    node.disk.hold_jobs();
    node.control.publish(view(2));
    (node, chunks)
}

#[tokio::test(start_paused = true)]
async fn rule_2_a_swap_does_not_bring_back_a_dropped_copy() {
    for jobs in 0.. {
        let (node, chunks) = about_to_sweep().await;
        let dropped = [(GROUP, chunks[0].id)];
        let was_busy = interrupt(&node, jobs, node.store.drop_copies(&dropped)).await;
        node.swept(2).await;
        sleep(Duration::from_secs(2)).await;
        assert!(!node.store.has(GROUP, chunks[0].id), "after {jobs} jobs");
        let node = Node::start(node.disk.crash(), view(2)).await;
        assert!(!node.store.has(GROUP, chunks[0].id), "after {jobs} jobs and a restart");
        node.assert_holds(&chunks[1..]).await;
        if !was_busy {
            return assert!(jobs > 4);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn rule_2_a_swap_does_not_undo_a_repair() {
    for jobs in 0.. {
        let (node, chunks) = about_to_sweep().await;
        let repaired = chunks[1].sealed(2);
        let repair = async { node.store.admit(repaired.clone(), Admission::Repair).await.unwrap() };
        let was_busy = interrupt(&node, jobs, repair).await;
        node.swept(2).await;
        assert!(node.store.read(GROUP, chunks[1].id).await == Ok(repaired), "after {jobs} jobs");
        node.assert_holds(&chunks).await;
        if !was_busy {
            return assert!(jobs > 4);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn rule_2_a_second_revocation_may_overtake_the_first_at_any_step() {
    for jobs in 0.. {
        let (node, chunks) = about_to_sweep().await;
        let was_busy = interrupt(&node, jobs, node.set_view(view(3))).await;
        node.swept(3).await;
        Node::start(node.disk.power_loss(jobs.into()), view(3)).await.assert_holds(&chunks).await;
        if !was_busy {
            return assert!(jobs > 4);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn rule_1_compaction_that_a_revocation_overtakes_leaves_nothing_under_the_old_key() {
    for jobs in 0.. {
        let node = Node::new().await;
        let chunks = node.fill(60, 20_000).await;
        let (kept, dropped): (Vec<_>, Vec<_>) = chunks.into_iter().partition(|c| c.id.0[0] < 100);
        node.store.drop_copies(&dropped.iter().map(|c| (GROUP, c.id)).collect::<Vec<_>>()).await;
        sleep(Duration::from_millis(1990)).await;
        node.disk.hold_jobs();
        let was_busy = interrupt(&node, jobs, node.set_view(view(2))).await;
        node.swept(2).await;
        sleep(Duration::from_secs(9)).await;
        assert_only_under(&node.disk, 2);
        Node::start(node.disk.power_loss(jobs.into()), view(2)).await.assert_holds(&kept).await;
        if !was_busy {
            return assert!(jobs > 4);
        }
    }
}
