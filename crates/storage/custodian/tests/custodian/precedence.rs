//! What yields to a job: moves, and for a moment larger jobs.

use std::sync::Arc;
use std::time::Duration;

use keyfall_disk::MemoryDisk;
use keyfall_proto::view::{ClusterView, Job};
use keyfall_sched::Class;
use keyfall_types::{JobId, TenantId, Timestamp};
use tokio::time::{Instant, sleep, timeout};

use crate::fixture::*;

const SECOND: Duration = Duration::from_secs(1);

/// With too many copies for a small job.
async fn node_with_large_tenant() -> Node {
    let node = Node::start(MemoryDisk::new(64 << 20), view(1)).await;
    node.fill(4200, 100).await;
    node
}

/// Adds tenants with no data, whose jobs have one order.
fn with_order(mut others: ClusterView, order: u64, tenants: u64, is_routine: bool) -> ClusterView {
    for id in (1..=tenants).map(|number| order * 1000 + number) {
        let mut tenant = view(2).tenants[&TENANT].clone();
        let job =
            Job { order: Some(order), is_routine, ..Job::new(JobId(id), Timestamp(u64::MAX)) };
        Arc::make_mut(&mut tenant).job = Some(job);
        others.tenants.insert(TenantId(id), tenant);
    }
    others
}

/// The disk then stands still until its jobs are released.
async fn revoke_and_stop_at_first_output(node: &Node, revoked: ClusterView) {
    node.network.set_delay(SECOND / 10, SECOND / 9);
    node.set_view(revoked).await;
    node.disk.hold_jobs();
    while node.store.segments_of(TENANT).iter().all(|it| it.name.key.version.0 == 1) {
        node.disk.run_held_jobs();
        sleep(Duration::from_millis(10)).await;
    }
}

/// Large turns soon use up what a job's blocks have earned for moves.
async fn do_moves_yield(node: &Node) -> bool {
    let turns = async {
        for _ in 0..4 {
            node.store.scheduler().turn(Class::Move, 4 << 20).await;
        }
    };
    timeout(SECOND, turns).await.is_err()
}

#[tokio::test(start_paused = true)]
async fn moves_yield_to_a_sweep_unless_it_is_routine_or_under_a_limit() {
    for (is_routine, limit, yields) in
        [(false, None, true), (true, None, false), (false, Some(1 << 30), false)]
    {
        let node = node_with_large_tenant().await;
        let mut revoked = steered(2, false, limit);
        Arc::make_mut(&mut revoked.tenants[&TENANT]).job.as_mut().unwrap().is_routine = is_routine;
        revoke_and_stop_at_first_output(&node, revoked).await;
        assert_eq!(do_moves_yield(&node).await, yields, "routine: {is_routine}, limit: {limit:?}");
        node.disk.release_jobs();
        node.swept(2).await;
        assert!(!do_moves_yield(&node).await);
    }
}

#[tokio::test(start_paused = true)]
async fn after_its_head_start_a_small_job_holds_moves_back_only_for_an_output_of_some_size() {
    for (copy_bytes, yields) in [(100, false), (100_000, true)] {
        let node = Node::start(MemoryDisk::new(1 << 30), view(1)).await;
        node.fill(40, copy_bytes).await;
        revoke_and_stop_at_first_output(&node, view(2)).await;
        sleep(5 * SECOND).await;
        assert_eq!(do_moves_yield(&node).await, yields, "copies of {copy_bytes} bytes");
        node.disk.release_jobs();
        node.swept(2).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_move_that_yields_gets_its_first_copies_before_its_call_times_out() {
    let node = Node::new().await;
    let chunks = node.fill(200, 100).await;
    // Backwards, so that each is a read of its own.
    let copies = Vec::from_iter(chunks.iter().rev().map(|chunk| (GROUP, chunk.id)));
    let (_job, began) = (node.store.scheduler().go_before_moves(), Instant::now());
    let first = node.opener.export_as(Class::Move, copies.clone()).await.records;
    assert!(!first.is_empty() && began.elapsed() < 6 * SECOND, "{:?}", began.elapsed());
    let all = node.opener.export(copies).await.records;
    assert_eq!((all.len(), &all[..first.len()]), (200, &first[..]));
}

#[tokio::test(start_paused = true)]
async fn only_a_small_order_holds_a_large_job_back_and_only_for_a_moment() {
    for (tenants, is_routine, holds) in [(1, false, true), (1, true, false), (100, false, false)] {
        let node = node_with_large_tenant().await;
        node.set_view(with_order(view(2), 1, tenants, is_routine)).await;
        sleep(SECOND).await;
        assert_eq!((!node.is_clean(TENANT, 2), do_moves_yield(&node).await), (holds, holds));
        sleep(4 * SECOND).await;
        assert!(node.is_clean(TENANT, 2) && !do_moves_yield(&node).await);
    }
}

#[tokio::test(start_paused = true)]
async fn the_end_of_a_small_job_lets_the_others_go_on_at_once() {
    let node = node_with_large_tenant().await;
    node.set_view(with_order(view(2), 1, 1, false)).await;
    sleep(SECOND).await;
    assert!(!node.is_clean(TENANT, 2));
    node.set_view(view(2)).await;
    sleep(SECOND / 2).await;
    assert!(node.is_clean(TENANT, 2));
}

#[tokio::test(start_paused = true)]
async fn a_stream_of_small_orders_leaves_other_work_half_of_the_time() {
    let (node, mut seconds_free) = (Node::new().await, 0);
    for order in 1..=100 {
        node.set_view(with_order(view(1), order, 1, false)).await;
        sleep(SECOND / 100).await;
        if !do_moves_yield(&node).await {
            seconds_free += 1;
            sleep(SECOND).await;
        }
    }
    assert!((45..55).contains(&seconds_free), "{seconds_free}");
}

#[tokio::test(start_paused = true)]
async fn a_job_whose_head_start_ends_in_a_rewrite_does_not_hold_itself_back() {
    let node = Node::new().await;
    node.fill(3, 100).await;
    revoke_and_stop_at_first_output(&node, view(2)).await;
    sleep(10 * SECOND).await;
    node.disk.release_jobs();
    node.swept(2).await;
}
