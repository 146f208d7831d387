//! Whether everything is safe without a disk or a node.

use keyfall_control::state::{Command, Gap, RaiseFormat, Without};
use keyfall_proto::catalog::{RangeDescriptor, Span};
use keyfall_proto::control::{ControlError, GroupFilled, KeyReport};
use keyfall_proto::operator::{Administer, Administration, NodeChange, NodeState, Order};
use keyfall_proto::standing::Standing;
use keyfall_proto::view::Membership;
use keyfall_types::{FormatVersion, GroupId, Incarnation, NodeId, RangeId, TenantId};

use crate::world::{KEY_NODES, World};

fn gaps(world: &World) -> Vec<Gap> {
    world.state.gaps(Without::AnyDisk)
}

#[test]
fn a_node_is_settled_only_once_both_halves_of_a_split_have_its_new_disk() {
    let mut world = World::new(3);
    assert_eq!(gaps(&world), []);
    let parent = world.ranges().remove(0);
    world.wipe(11);
    world.refill(11);
    let report = |world: &mut World, range: RangeDescriptor, generation, disk| {
        let disk_of = |node: &NodeId| Incarnation(if node.0 == 11 { disk } else { 1 });
        let incarnations = range.voters.iter().map(disk_of).collect();
        let range = RangeDescriptor { generation, incarnations, ..range };
        world.apply(Command::Ranges(vec![range])).unwrap();
    };
    world.ranges().into_iter().skip(1).for_each(|range| report(&mut world, range, 2, 2));
    let cut = Span::of_tenant(TenantId(99)).start;
    let half = |id, span| RangeDescriptor { id, span, ..parent.clone() };
    let left = half(parent.id, Span { end: Some(cut.clone()), ..parent.span.clone() });
    let right = half(RangeId(77), Span { start: cut, ..parent.span.clone() });
    for (range, generation, disk) in [(&left, 2, 1), (&left, 3, 2), (&right, 2, 1)] {
        report(&mut world, range.clone(), generation, disk);
        assert_eq!(gaps(&world), [Gap::RangesToMove(NodeId(11))]);
    }
    report(&mut world, right, 3, 2);
    assert_eq!(gaps(&world), []);
    world.stand(12, Standing { replicas_waiting: true, ..Standing::default() });
    assert_eq!(gaps(&world), [Gap::CannotVote(NodeId(12))]);
}

#[test]
fn a_leader_with_a_lower_generation_adds_what_is_unknown_and_undoes_nothing() {
    let mut world = World::new(3);
    let range = world.ranges().remove(0);
    let unknown = vec![Gap::RangesToMove(range.voters[2])];
    for (generation, disks, lacking) in
        [(8, [1, 1, 0], unknown), (7, [0, 1, 1], vec![]), (6, [9, 9, 9], vec![])]
    {
        let incarnations = disks.map(Incarnation).into();
        let report = RangeDescriptor { generation, incarnations, ..range.clone() };
        world.apply(Command::Ranges(vec![report])).unwrap();
        assert_eq!((gaps(&world), world.ranges()[0].generation), (lacking, 8));
    }
}

#[test]
fn a_voter_is_not_settled_or_relied_on_before_it_has_copied_the_audit() {
    let mut world = World::new(3);
    world.wipe(3);
    let (held, audit_level_with) = (world.state.view.revision, [NodeId(1)].into());
    world.renew(3, Vec::new(), Some(KeyReport { held, audit_level_with, ..KeyReport::default() }));
    assert_eq!(gaps(&world), [Gap::AuditBehind(NodeId(3))]);
    assert!(matches!(world.change_node(2, NodeChange::Evict), Err(ControlError::Blocked(_))));
    world.report_keys(&KEY_NODES);
    assert_eq!(gaps(&world), []);
    world.change_node(2, NodeChange::Evict).unwrap();
}

#[test]
fn the_keys_that_a_voter_held_lapse_with_its_start_and_with_its_own_word() {
    let mut world = World::new(3);
    world.start(3);
    assert!(gaps(&world).contains(&Gap::KeyNotHeld(NodeId(3))));
    world.report_keys(&KEY_NODES);
    let rotten = KeyReport { audit_level_with: KEY_NODES.map(NodeId).into(), ..Default::default() };
    world.renew(3, Vec::new(), Some(rotten));
    assert_eq!(gaps(&world), [Gap::KeyNotHeld(NodeId(3))]);
    assert!(!world.state.is_safe(Without::Member(NodeId(2))));
}

#[test]
fn missing_copies_are_counted_and_unsettle_their_node() {
    let mut world = World::new(3);
    let copies_missing = [(GroupId(1), 300), (GroupId(2), 29)].into();
    world.stand(12, Standing { copies_missing, ..Standing::default() });
    assert_eq!(world.reporter().cluster_status().groups_degraded, 2);
    let node = world.info(12);
    assert_eq!((node.settled, node.copies_missing), (false, 329));
    world.stand(12, Standing::default());
    assert!(world.info(12).settled && world.state.view.degraded_groups().next().is_none());
}

#[test]
fn what_a_node_has_shown_of_its_copies_lapses_with_its_start() {
    let mut world = World::new(3);
    world.apply(Command::Register(NodeId(11), world.registration(11))).unwrap();
    assert_eq!(gaps(&world), [Gap::CopiesMissing(NodeId(11)), Gap::CannotVote(NodeId(11))]);
}

#[test]
fn a_drain_that_would_crowd_a_zone_is_refused_unless_the_node_is_lost() {
    // Nodes 11 and 14 share a zone.
    let mut world = World::in_zones(4, 3);
    assert!(matches!(world.change_node(13, NodeChange::Drain), Err(ControlError::Blocked(_))));
    assert_eq!(world.reporter().departure_blockers(NodeId(13))[0].kind, "too-few-zones");
    assert!(world.state.is_safe(Without::Member(NodeId(14))));
    world.kill(13);
    world.change_node(13, NodeChange::Evict).unwrap();
}

/// Its ranges would outlast either a zone or two failed nodes, and no longer both.
#[test]
fn a_drain_that_would_leave_zones_of_3_1_and_1_is_refused() {
    // The zones have 11, 14 and 17; 12 and 15; and 13 and 16.
    let mut world = World::in_zones(7, 3);
    world.change_node(16, NodeChange::Drain).unwrap();
    world.finish_group_moves();
    assert!(matches!(world.change_node(15, NodeChange::Drain), Err(ControlError::Blocked(_))));
    assert!(world.reporter().departure_blockers(NodeId(15))[0].advice.contains("five voters"));
    world.change_node(17, NodeChange::Drain).unwrap();
}

/// Finishes the moves off node 11, the last of them in doubt. Returns that group.
fn move_off_in_doubt(world: &mut World) -> GroupId {
    loop {
        world.plan();
        let groups = world.state.view.groups.clone();
        for (group, step) in groups.iter().filter_map(|(id, group)| Some((*id, group.moving?))) {
            let in_doubt = world.state.view.groups_kept_on(NodeId(11)).count() == 1;
            let (epoch, incarnation) = (groups[&group].epoch, Incarnation::FIRST);
            let filled = GroupFilled { group, epoch, incarnation, in_doubt };
            world.apply(Command::GroupFilled(step.to, filled)).unwrap();
            if in_doubt {
                return group;
            }
        }
    }
}

#[test]
fn an_eviction_surveys_every_group_that_the_node_has_ever_left() {
    let at_once = |_: &mut World| {};
    let after_a_resume = |world: &mut World| {
        world.change_node(11, NodeChange::Resume).unwrap();
        world.change_node(11, NodeChange::Evict).unwrap();
    };
    for interrupt in [at_once as fn(&mut World), after_a_resume] {
        let mut world = World::new(6);
        let had: Vec<_> = world.state.view.groups_kept_on(NodeId(11)).map(|(id, _)| id).collect();
        world.kill(11);
        world.change_node(11, NodeChange::Evict).unwrap();
        move_off_in_doubt(&mut world);
        interrupt(&mut world);
        let [Gap::Unverified(survey), ..] = world.state.gaps(Without::Disk(NodeId(11)))[..] else {
            panic!("no survey runs");
        };
        assert!(world.state.view.surveys[&survey].groups.iter().flatten().eq(&had));
    }
}

#[test]
fn a_group_that_moved_in_doubt_is_not_settled_until_its_chunks_are_confirmed() {
    let mut world = World::new(6);
    world.change_node(11, NodeChange::Drain).unwrap();
    let group = move_off_in_doubt(&mut world);
    world.change_node(11, NodeChange::Resume).unwrap();
    let members: Vec<_> = world.state.view.groups[&group].nodes().collect();
    assert!(members.iter().all(|node| !world.info(node.0).settled));
    world.pass_surveys();
    assert_eq!(gaps(&world), []);
}

#[test]
fn rule_15_both_halves_of_a_group_in_doubt_are_in_doubt() {
    let mut world = World::new(6);
    world.change_node(11, NodeChange::Drain).unwrap();
    move_off_in_doubt(&mut world);
    let before = gaps(&world);
    assert!(before.iter().any(|gap| matches!(gap, Gap::InDoubt(..))));
    crate::growth::split_all(&mut world);
    assert_eq!(gaps(&world), before);
}

#[test]
fn a_node_is_drained_only_once_its_disk_is_empty_and_then_is_not_outstanding() {
    let mut world = World::new(5);
    let too_early = Some(world.state.view.revision);
    world.change_node(11, NodeChange::Drain).unwrap();
    world.finish_departures();
    world.stand(11, Standing { empty_at: too_early, ..Standing::default() });
    let node = world.info(11);
    assert_eq!((node.state, &*node.blockers[0].kind), (NodeState::Draining, "erasing"));
    let empty_at = Some(world.state.view.revision);
    world.stand(11, Standing { empty_at, ..Standing::default() });
    assert_eq!(world.info(11).state, NodeState::Drained);
    world.kill(11);
    assert_eq!(world.state.view.nodes[&NodeId(11)].membership, Membership::Evicted);
    assert_eq!(world.info(11).state, NodeState::Drained);
    assert_eq!(world.state.audit.unrecorded().last().unwrap().action, "drained");
    world.reprotect();
    world.prove();
    assert_eq!(world.state.evidence.destructions()[&1].evicted, []);
}

#[test]
fn an_ordered_eviction_bars_the_node_at_once_and_nodes_must_acknowledge_that() {
    let mut world = World::new(5);
    world.change_node(11, NodeChange::Evict).unwrap();
    assert!(world.state.view.condition(NodeId(11)).barred);
    assert_eq!(world.state.fence_revision, world.state.view.revision);
    world.change_node(11, NodeChange::Resume).unwrap();
    assert!(!world.state.view.condition(NodeId(11)).barred);
}

#[test]
fn a_drain_does_not_take_back_an_eviction() {
    let mut world = World::new(5);
    world.change_node(11, NodeChange::Evict).unwrap();
    assert!(matches!(world.change_node(11, NodeChange::Drain), Err(ControlError::Invalid(_))));
    assert!(world.state.view.is_denied_keys(NodeId(11)));
    world.finish_departures();
    assert_eq!(world.membership(11), Membership::Evicted);
}

#[test]
fn an_evicted_node_that_the_format_has_left_behind_must_start_again_to_rejoin() {
    for is_ordered in [true, false] {
        let (mut world, id) = (World::in_format(5, u32::MAX, FormatVersion::V3), NodeId(11));
        world.change_node(11, NodeChange::Evict).unwrap();
        world.finish_departures();
        let erased = Command::DiskErased(id, world.start(11).disk.incarnation);
        if is_ordered {
            world.apply(erased.clone()).unwrap();
        } else {
            // As after an eviction for silence, only its erasure is awaited.
            world.change_node(11, NodeChange::Resume).unwrap();
        }
        let others = world.state.view.nodes.iter().filter(|(other, _)| **other != id);
        let readers = others.map(|(other, node)| (*other, node.start)).collect();
        world.apply(Command::RaiseFormat(RaiseFormat { to: FormatVersion::V4, readers })).unwrap();
        assert!(world.change_node(11, NodeChange::Resume).is_err());
        assert!(world.apply(erased).is_err());
        assert!(!world.renew(11, Vec::new(), None));
        assert_eq!(world.membership(11), Membership::Evicted);

        let incarnation = world.start(11).disk.incarnation;
        world.apply(Command::DiskErased(id, incarnation)).unwrap();
        world.change_node(11, NodeChange::Resume).unwrap();
        assert_eq!(world.membership(11), Membership::Member);
    }
}

#[test]
fn an_order_that_arrives_after_the_removal_of_its_token_is_refused() {
    let mut world = World::new(5);
    let set = |by: &str, name: &str, token_hash| {
        let change = Administration::SetAdmin { name: name.into(), token_hash };
        Command::Administer(Administer { order: Order::by(by), change })
    };
    let removal = set("dana", "dana", None);
    world.apply(removal.clone()).unwrap();
    assert!(world.apply(set("dana", "extra", Some("hash".into()))).is_err());
    assert!(!world.state.view.admins.contains_key("extra"));
    world.apply(removal).unwrap();
    world.apply(set("olga", "extra", Some("hash".into()))).unwrap();
}

#[test]
fn an_order_that_arrives_after_its_admin_got_a_new_token_is_refused() {
    let mut world = World::new(5);
    let set = |order: &Order, name: &str, hash: Option<&str>| {
        let change =
            Administration::SetAdmin { name: name.into(), token_hash: hash.map(Into::into) };
        Command::Administer(Administer { order: order.clone(), change })
    };
    let with = |hash: &str, order: &Order| Order { token_hash: Some(hash.into()), ..order.clone() };
    let (done, late) = (Order::by("dana"), Order::by("dana"));
    world.apply(set(&Order::by("olga"), "dana", Some("old"))).unwrap();
    world.apply(set(&with("old", &done), "extra", Some("hash"))).unwrap();
    for (name, hash) in [("extra", None), ("dana", None), ("dana", Some("new"))] {
        world.apply(set(&Order::by("olga"), name, hash)).unwrap();
    }
    assert!(world.apply(set(&with("old", &late), "extra", Some("hash"))).is_err());
    world.apply(set(&with("new", &done), "extra", Some("hash"))).unwrap();
    assert_eq!(world.state.view.admins["extra"], None, "a repeat was obeyed again");
    world.apply(set(&with("new", &late), "extra", Some("hash"))).unwrap();
    assert!(world.state.view.admins["extra"].is_some());
}

fn not_scanned_after_a_job(mut world: World) -> Vec<String> {
    world.reprotect();
    world.prove();
    world.apply(Command::Certify { serials: vec![1], heads: Vec::new() }).unwrap();
    keyfall_control::report::certificate(&world.state, 1).unwrap().not_scanned
}

#[test]
fn an_upgraded_clusters_certificate_says_what_old_formats_may_have_left() {
    let mut world = World::in_format(3, 3, FormatVersion::V4);
    let before_the_rise = not_scanned_after_a_job(World::in_format(3, 3, FormatVersion::V4));
    assert!(before_the_rise.last().unwrap().contains("a file from before format 3 shows them"));
    let readers = world.state.view.nodes.iter().map(|(id, node)| (*id, node.start)).collect();
    world.apply(Command::RaiseFormat(RaiseFormat { to: FormatVersion::V5, readers })).unwrap();
    let (added, rest): (Vec<_>, Vec<_>) =
        not_scanned_after_a_job(world).into_iter().partition(|what| {
            what.contains("folder of keys that was replaced") || what.contains("a clone")
        });
    assert_eq!((added.len(), rest), (2, before_the_rise));
}

#[test]
fn a_new_clusters_certificate_mentions_no_old_format() {
    let not_scanned = not_scanned_after_a_job(World::new(3)).concat();
    assert!(not_scanned.contains("lost or evicted") && not_scanned.contains("storage nodes seal"));
    assert!(!not_scanned.contains("format") && !not_scanned.contains("0.1.0"), "{not_scanned}");
}

#[test]
fn a_new_clusters_certificate_implies_no_upgrade_and_no_lost_disk() {
    let not_scanned = not_scanned_after_a_job(World::new(3)).concat();
    assert!(not_scanned.contains("a clone") && !not_scanned.contains("upgrade"), "{not_scanned}");
    assert!(not_scanned.contains("If a disk was lost"), "{not_scanned}");
}

#[test]
fn the_certificate_of_a_job_that_began_in_format_1_says_what_its_counts_leave_out() {
    let mut world = World::in_format(3, 3, FormatVersion::V1);
    world.reprotect();
    let readers = world.state.view.nodes.iter().map(|(id, node)| (*id, node.start)).collect();
    let raise = keyfall_control::state::RaiseFormat { to: FormatVersion::V4, readers };
    world.apply(Command::RaiseFormat(raise)).unwrap();
    world.prove();
    world.apply(Command::Certify { serials: vec![1], heads: Vec::new() }).unwrap();
    let not_scanned = keyfall_control::report::certificate(&world.state, 1).unwrap().not_scanned;
    assert!(not_scanned.iter().any(|what| what.contains("before a restart in format 1")));
}

#[test]
fn nodes_must_acknowledge_the_eviction_of_a_key_node() {
    let mut world = World::new(3);
    world.change_node(3, NodeChange::Evict).unwrap();
    assert_eq!(world.state.fence_revision, world.state.view.revision);
}

#[test]
fn a_node_whose_catalog_has_no_space_is_not_settled() {
    let mut world = World::new(3);
    let troubles = [(keyfall_proto::standing::Work::CatalogSpace, "catalog is full".into())].into();
    assert!(world.info(12).settled);
    world.stand(12, Standing { troubles, ..Standing::default() });
    let keyfall_proto::operator::NodeInfo { settled, blockers, .. } = world.info(12);
    assert!(!settled && blockers[0].advice.contains("catalog is full"), "{blockers:?}");
}
