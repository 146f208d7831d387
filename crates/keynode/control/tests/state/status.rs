use std::sync::Arc;
use std::time::Duration;

use keyfall_control::report::Reporter;
use keyfall_control::state::Command;
use keyfall_proto::catalog::ObjectName;
use keyfall_proto::control::{LackingChunk, NodeLoad, SweepProgress};
use keyfall_proto::operator::{Phase, Steer, TenantStatus};
use keyfall_types::{ChunkId, NodeId};

use crate::world::{KEY_NODES, TENANT, World, order};

/// Ten seconds into the job, with each node's rate and progress.
fn status(world: &World, sweeps: Vec<(u32, u64, SweepProgress)>) -> TenantStatus {
    let loads = sweeps.into_iter().map(|(node, sweep_bytes_per_s, progress)| {
        let load =
            NodeLoad { sweep_bytes_per_s, sweeps: vec![(TENANT, progress)], ..NodeLoad::default() };
        (NodeId(node), Arc::new(load))
    });
    let (state, now) = (world.state.clone(), world.now.plus(Duration::from_secs(10)));
    let (silences, voters) = Default::default();
    Reporter { state, now, leader: NodeId(1), loads: loads.collect(), silences, voters }
        .tenant_status(TENANT)
}

fn left(bytes_left: u64) -> SweepProgress {
    SweepProgress { bytes_left, bytes_done: 500, ..SweepProgress::default() }
}

fn sweeping() -> World {
    let mut world = World::new(3);
    world.revoke();
    world.report_keys(&KEY_NODES);
    world.report_clean(&[11]);
    world
}

#[test]
fn the_slowest_node_sets_the_time_left_and_the_warning() {
    let world = sweeping();
    let early = status(&world, vec![(11, 9, left(9)), (12, 100, left(1000)), (13, 0, left(1000))]);
    assert_eq!((early.phase, early.nodes_clean, early.bytes_left), (Phase::Sweeping, 1, 2000));
    assert_eq!((&*early.nodes[0].node, early.seconds_left), ("node-13", Some(20)));
    assert!(!early.deadline_at_risk);
    assert!(status(&world, vec![(12, 1, left(1 << 20)), (13, 100, left(1))]).deadline_at_risk);
}

#[test]
fn rule_3_blockers_name_the_object_and_the_command_that_helps() {
    let mut world = sweeping();
    world.kill(13);
    world
        .apply(Command::Steer { order: order(), tenants: vec![TENANT], steer: Steer::Pause })
        .unwrap();
    let object = ObjectName { tenant: TENANT, bucket: "photos".into(), key: "cat".into() };
    let stuck = vec![LackingChunk { chunk: ChunkId::default(), object, good_copies: 0 }];
    let blockers = status(&world, vec![(12, 0, SweepProgress { stuck, ..left(1) })]).blockers;
    let kinds: Vec<_> = blockers.iter().map(|blocker| &blocker.kind).collect();
    assert_eq!(kinds, ["no-good-copy", "node-down", "paused"]);
    assert_eq!(blockers[0].object.as_deref(), Some("photos/cat"));
    assert!(blockers[1].advice.contains("`keyfall node evict node-13`"));
    assert!(blockers[2].advice.contains("`keyfall sweep resume acme`"));
}

#[test]
fn a_pause_is_named_before_a_key_that_is_still_on_its_way() {
    let mut world = World::new(3);
    let pause = Command::Steer { order: order(), tenants: vec![TENANT], steer: Steer::Pause };
    world.apply(pause).unwrap();
    world.revoke();
    let blockers = status(&world, Vec::new()).blockers;
    let mut kinds: Vec<_> = blockers.iter().map(|blocker| &blocker.kind).collect();
    kinds.dedup();
    assert_eq!(kinds, ["paused", "key-not-spread"]);
}
