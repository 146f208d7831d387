//! Control goes on without the end of its log, and a storage node shows that early or late.

use keyfall_control::state::{Command, Gap, State, Without};
use keyfall_member::Memory;
use keyfall_proto::control::ControlError;
use keyfall_proto::lease::Register;
use keyfall_proto::operator::{Administer, Administration, Destruction, NodeChange};
use keyfall_proto::quota::Quota;
use keyfall_proto::settings::SettingsChange;
use keyfall_proto::view::KeyState::{Active, Destroyed, Revoked};
use keyfall_proto::view::{ClusterView, Membership, NodeKind};
use keyfall_types::{NodeId, Timestamp};

use crate::world::*;

const DATE: u64 = 1_800_000_000_000;

/// Control goes back to `earlier`, and notices a gap in its terms at this date.
fn lose_all_since(world: &mut World, earlier: &State, date: u64) {
    (world.state, world.now) = (earlier.clone(), Timestamp(date));
    world.state.enter_term(earlier.recovery.term() + (1 << 20), world.now);
    world.copy = world.state.view.clone();
}

/// What the leader does as a node with this stored view asks to start.
fn show(world: &mut World, id: u32, view: &ClusterView) {
    let known = world.state.recovery.may_have_forgotten_view_of(
        &world.state.view,
        &world.state.members,
        NodeId(id),
    );
    let is_read = known.is_some_and(|known| view.revision > known);
    if let Some(shown) = world.state.loss_shown_by(world.disks[&id], view).filter(|_| is_read) {
        world.apply(Command::ShowRevision(shown)).unwrap();
    }
    if let Some(known) = world.state.wants_memory(NodeId(id), &world.registration(id)) {
        let mut memory = Memory::of(view.clone());
        memory.view.take_if(|view| view.revision <= known);
        world.answer(id, world.state.news_in(memory));
    }
}

fn show_and_start(world: &mut World, nodes: &[u32], view: &ClusterView) {
    nodes.iter().for_each(|id| show(world, *id, view));
    nodes.iter().for_each(|id| _ = world.start(*id));
}

/// Loses `orders`, and then makes a change. Returns the lost view.
fn lose_and_build_on(world: &mut World, orders: impl FnOnce(&mut World)) -> ClusterView {
    let earlier = world.state.clone();
    orders(world);
    let lost = world.state.view.clone();
    lose_all_since(world, &earlier, DATE);
    world.add_access_key(TENANT, "SINCE").unwrap();
    lost
}

fn revoke_access_key(world: &mut World, id: &str) {
    let access_key = id.into();
    world.apply(Command::RevokeAccessKey { order: order(), tenant: TENANT, access_key }).unwrap();
}

fn administer(world: &mut World, change: Administration) {
    world.apply(Command::Administer(Administer { order: order(), change })).unwrap();
}

fn advice(world: &World) -> String {
    format!("{:?}", world.reporter().cluster_status().problems)
}

#[test]
fn a_recall_that_marks_an_evicted_voter_as_down_drops_its_standing() {
    let mut world = World::new(3);
    world.change_node(3, NodeChange::Evict).unwrap();
    let earlier = world.state.clone();
    world.add_access_key(TENANT, "LOST").unwrap();
    let lost = world.state.view.clone();
    lose_all_since(&mut world, &earlier, DATE);
    assert!(world.state.members[&NodeId(3)].standing.is_some());
    show(&mut world, 11, &lost);
    assert!(!world.state.view.is_up(NodeId(3)));
    assert_eq!(world.state.members[&NodeId(3)].standing, None);
}

#[test]
fn nodes_start_after_a_second_loss_that_takes_the_first_recall_whatever_the_date() {
    for second_date in [DATE + 5000, DATE - 5000, DATE - 86_400_000] {
        let mut world = World::new(3);
        world.add_access_key(TENANT, "OTHER").unwrap();
        let earlier = world.state.clone();
        for (key, date) in [("KEY", DATE), ("OTHER", second_date)] {
            revoke_access_key(&mut world, key);
            let lost = world.state.view.clone();
            lose_all_since(&mut world, &earlier, date);
            show_and_start(&mut world, &[11, 12, 13], &lost);
            assert!(world.state.view.revision > lost.revision);
            assert!(world.state.view.nodes[&NodeId(11)].start > lost.nodes[&NodeId(11)].start);
        }
        assert!(world.state.view.access_keys.is_empty() && !world.state.view.awaits_disks());
    }
}

#[test]
fn a_running_node_whose_view_is_ahead_after_a_gap_gets_no_lease() {
    let mut world = World::new(3);
    let earlier = world.state.clone();
    lose_all_since(&mut world, &earlier, DATE);
    let ahead = world.state.view.revision;
    lose_all_since(&mut world, &earlier, DATE - 5000);
    assert!(!world.renew_with(11, |renewal| renewal.fenced = ahead));
    assert!(world.renew_with(12, |_| {}));
}

#[test]
fn a_control_with_a_gap_does_not_outbid_the_one_that_was_restored_in_its_place() {
    let mut world = World::new(3);
    let earlier = world.state.clone();
    super::recall::restore_and_start(&mut world, &earlier);
    let restored = world.state.clone();
    lose_all_since(&mut world, &earlier, DATE);
    show(&mut world, 11, &restored.view);
    let start = world.apply(Command::Register(NodeId(11), world.registration(11)));
    assert!(matches!(start, Err(ControlError::NotLeader(_))), "{start:?}");
    assert!(world.state.era().unwrap().is_before(restored.era().unwrap()));
}

#[test]
fn revocations_come_back_from_two_lost_parts_of_which_neither_has_the_other() {
    for (forgets_first_gap, first) in [(false, 0), (false, 1), (true, 0), (true, 1)] {
        let mut world = World::new(3);
        world.add_access_key(TENANT, "OTHER").unwrap();
        let start = world.state.clone();
        let views = [("KEY", DATE), ("OTHER", DATE + 5000)].map(|(key, date)| {
            let earlier = if forgets_first_gap { start.clone() } else { world.state.clone() };
            revoke_access_key(&mut world, key);
            let lost = world.state.view.clone();
            lose_all_since(&mut world, &earlier, date);
            lost
        });
        show(&mut world, 11, &views[first]);
        show(&mut world, 12, &views[1 - first]);
        show(&mut world, 13, &start.view);
        assert!(world.state.view.access_keys.is_empty(), "{forgets_first_gap}, {first}");
    }
}

#[test]
fn status_advises_giving_up_only_the_node_that_a_recall_waits_for() {
    let mut world = World::new(3);
    let earlier = world.state.clone();
    world.revoke();
    let lost = world.state.view.clone();
    lose_all_since(&mut world, &earlier, DATE);
    [11, 12].into_iter().for_each(|id| show(&mut world, id, &lost));
    (11..14).for_each(|id| world.kill(id));
    let said = advice(&world);
    assert!(said.contains("`keyfall node resume node-13`"), "{said}");
    assert!(!said.contains("abandon") && !said.contains("node-11"), "{said}");
}

#[test]
fn a_late_recall_withdraws_lost_credentials_and_keeps_later_ones() {
    let mut world = World::new(3);
    let set = |hash: Option<&str>| Administration::SetAdmin {
        name: "dana".into(),
        token_hash: hash.map(String::from),
    };
    administer(&mut world, set(Some("leaked")));
    let lost = lose_and_build_on(&mut world, |world| {
        revoke_access_key(world, "KEY");
        administer(world, set(None));
        world.revoke();
    });
    show_and_start(&mut world, &[11], &lost);
    assert_eq!(Vec::from_iter(world.state.view.access_keys.keys()), ["SINCE"]);
    assert_eq!(world.state.view.admins["dana"], None);
    assert_eq!(
        (world.key_states(), world.state.view.awaits_disks()),
        (vec![Revoked, Active], false)
    );
}

#[test]
fn after_a_late_recall_a_new_key_still_waits_for_the_nodes_that_are_unheard() {
    let mut world = World::new(3);
    let mut halfway = ClusterView::default();
    let lost = lose_and_build_on(&mut world, |world| {
        world.revoke();
        halfway = world.state.view.clone();
        world.change_keys(order(), keyfall_control::state::KeyOrder::Rotate).unwrap();
    });
    show_and_start(&mut world, &[11, 12], &halfway);
    let Err(ControlError::Blocked(blockers)) =
        world.state.recovery.check_key_numbers(&world.state.view, &world.state.members)
    else {
        panic!("version 3 may go to a second key")
    };
    assert_eq!(Vec::from_iter(blockers.iter().flat_map(|it| &it.node)), ["node-13"]);
    show_and_start(&mut world, &[13], &lost);
    world.state.recovery.check_key_numbers(&world.state.view, &world.state.members).unwrap();
    assert_eq!(world.key_states().len(), 3);
}

#[test]
fn after_a_late_recall_a_proof_covers_the_nodes_and_disks_of_the_lost_part() {
    let mut world = World::new(3);
    let old_disk = world.disks[&13];
    let lost = lose_and_build_on(&mut world, |world| {
        world.start(14);
        let learner = Register { kind: NodeKind::KeyLearner, ..world.registration(4) };
        world.apply(Command::Register(NodeId(4), learner)).unwrap();
        world.wipe(13);
    });
    world.disks.insert(13, old_disk);
    show_and_start(&mut world, &[11, 12, 13], &lost);
    world.reprotect();
    world.prove();
    assert_eq!(world.state.destruction_gaps(TENANT), [Gap::DiskUnreported(NodeId(14))]);
    show_and_start(&mut world, &[14], &lost);
    world.prove();
    assert_eq!(world.key_states(), [Destroyed, Active]);
    let facts = &world.state.evidence.destructions().get_max().unwrap().1;
    assert_eq!(facts.disks_replaced, [NodeId(13)]);
    assert!(world.state.view.key_nodes().any(|(id, _)| id == NodeId(4)));
}

#[test]
fn no_key_is_destroyed_while_a_node_may_know_of_a_lost_order() {
    let mut world = World::new(3);
    world.revoke();
    world.prove();
    lose_and_build_on(&mut world, |_| {});
    (11..13).for_each(|id| assert!(world.renew(id, Vec::new(), None)));
    world.destroy(Destruction::Now).unwrap_err();
    assert!(world.renew(13, Vec::new(), None));
    world.destroy(Destruction::Now).unwrap();
}

#[test]
fn a_late_recall_bars_an_evicted_node_again_and_doubts_the_groups_that_left_it() {
    let mut world = World::new(4);
    let before = world.state.view.clone();
    let lost = lose_and_build_on(&mut world, |world| {
        world.change_node(14, NodeChange::Evict).unwrap();
        world.finish_departures();
    });
    show_and_start(&mut world, &[11, 12, 13], &lost);
    assert!(world.state.view.is_denied_keys(NodeId(14)));
    assert_eq!(world.membership(14), Membership::Leaving);
    let gaps = world.state.gaps(Without::AnyDisk);
    let Some(Gap::InDoubt(_, survey)) = gaps.iter().find(|gap| matches!(gap, Gap::InDoubt(..)))
    else {
        panic!("{gaps:?}")
    };
    let moved = before.groups.iter().filter(|(id, it)| it.members != lost.groups[*id].members);
    let moved = moved.map(|(id, _)| *id).collect();
    assert_eq!(world.state.view.surveys[survey].groups, Some(moved));
    world.finish_departures();
    assert_eq!(world.membership(14), Membership::Evicted);
}

#[test]
fn rule_15_a_late_recall_keeps_groups_whole_and_doubts_the_halves_that_moved() {
    let mut world = World::new(4);
    let before = world.state.view.groups.clone();
    let lost = lose_and_build_on(&mut world, |world| {
        crate::growth::split_all(world);
        world.start(15);
        world.finish_group_moves();
    });
    show_and_start(&mut world, &[11, 12, 13, 14], &lost);
    assert!(
        world.state.view.groups.keys().eq(before.keys())
            && world.state.placement.cohorts().len() == 1
    );
    let moved = lost.groups.iter().filter(|(_, half)| half.has_member(NodeId(15)));
    let moved = Some(moved.map(|(id, _)| *id).collect());
    assert!(world.state.view.surveys.values().any(|survey| survey.groups == moved));
    assert!(world.state.gaps(Without::AnyDisk).iter().any(|gap| matches!(gap, Gap::InDoubt(..))));
}

#[test]
fn a_late_recall_names_lost_settings_and_quotas_until_they_are_set_again() {
    let mut world = World::new(3);
    let size = |bytes| SettingsChange { range_split_bytes: Some(bytes), ..Default::default() };
    let quota = || Administration::SetQuota {
        tenant: "acme".into(),
        quota: Quota { bytes: Some(500), objects: None, ..Quota::default() },
    };
    let lost = lose_and_build_on(&mut world, |world| {
        let change = SettingsChange { trust_syncs: Some(true), ..size(1000) };
        administer(world, Administration::Settings(change));
        administer(world, quota());
    });
    administer(&mut world, Administration::Settings(size(2000)));
    show_and_start(&mut world, &[11, 12, 13], &lost);
    assert_eq!(world.state.view.settings.range_split_bytes, 2000);
    let steps =
        ["`keyfall settings set trust_syncs=true`", "`keyfall tenant quota acme --bytes 500`"];
    let named = |world: &World| steps.map(|step| advice(world).contains(step));
    assert_eq!(named(&world), [true, true]);
    assert_eq!(
        world.state.audit.unrecorded().iter().filter(|it| it.action == "lost-order").count(),
        2
    );
    administer(&mut world, quota());
    assert_eq!(named(&world), [true, false]);
    administer(&mut world, Administration::Settings(size(2000)));
    assert_eq!(advice(&world), "[]");
}

#[test]
fn another_clusters_disk_is_read_neither_after_a_gap_nor_after_a_restore() {
    let mut other = World::new(5);
    other.revoke();
    let changes_nothing = |is_restored| {
        let mut world = World::new(3);
        let earlier = world.state.clone();
        if is_restored {
            world.lose_control(&earlier)
        } else {
            lose_all_since(&mut world, &earlier, DATE)
        }
        let before = world.state.clone();
        world.disks.get_mut(&11).unwrap().cluster.0 += 1;
        show(&mut world, 11, &other.state.view);
        world.state == before
    };
    assert_eq!([false, true].map(changes_nothing), [true, true]);
}
