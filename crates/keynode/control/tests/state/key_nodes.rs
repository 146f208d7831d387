//! New keys on their way, a control that has forgotten some, and the size of its backup.

use keyfall_control::report;
use keyfall_control::state::{Backup, BackupPiece, Command, FreshKey, KeyCommand, KeyOrder, State};
use keyfall_disk::Format;
use keyfall_proto::audit::ChainHead;
use keyfall_proto::control::{ControlError, KeyGaps, KeyReport};
use keyfall_proto::keys::KnownKeys;
use keyfall_proto::operator::NodeChange;
use keyfall_proto::view::KeyState::{Active, Revoked};
use keyfall_types::*;

use crate::world::*;

#[test]
fn a_key_is_not_used_if_a_key_node_changed_its_disk_or_left_while_it_spread() {
    type Change = fn(&mut World);
    let changes: [(Change, bool); 3] = [
        (|world| _ = world.start(2), true),
        (|world| _ = world.wipe(2), false),
        (|world| _ = world.change_node(2, NodeChange::Evict).unwrap(), false),
    ];
    for (change, is_used) in changes {
        let mut world = World::new(3);
        let holders = world.state.view.key_holders();
        change(&mut world);
        let fresh = FreshKey { version: KeyVersion(2), fingerprint: Fingerprint([2; 16]) };
        let tenants = vec![(TENANT, Some(fresh))];
        let rotate = Command::ChangeKeys { order: order(), change: KeyOrder::Rotate, tenants };
        let outcome = world.apply(Command::Keys(KeyCommand::WithNewKeys(holders, rotate.into())));
        assert_eq!(outcome.err(), (!is_used).then_some(ControlError::NotLeader(None)));
        assert_eq!(world.key_states().len(), 1 + usize::from(is_used));
    }
}

fn tell(state: &mut State, node: u32, known: &KnownKeys) {
    let (node, known) = (NodeId(node), [(TENANT, known.clone())].into());
    let start = state.view.nodes[&node].start;
    state
        .apply(state.clock.now(), Command::Keys(KeyCommand::KnownKeys(node, start, known)))
        .unwrap();
}

#[test]
fn a_restored_control_takes_over_what_nodes_know_in_any_order_and_only_then() {
    let mut world = World::in_format(3, u32::MAX, FormatVersion::V3);
    let (backup, mut known) = (Backup(world.state.clone()).encode(), Vec::new());
    let mut unrestored = world.state.clone();
    for _ in 0..2 {
        world.revoke();
        known.push(KnownKeys::of(&world.state.view.tenants[&TENANT]));
    }
    tell(&mut unrestored, 11, &known[1]);
    assert_eq!(unrestored.view.tenants[&TENANT].active, KeyVersion(1));

    for order in [[0, 1], [1, 0]] {
        let mut state = State::default();
        let piece = BackupPiece { is_first: true, is_last: true, bytes: backup.clone() };
        state.apply(Timestamp(1 << 40), Command::Restore(piece)).unwrap();
        for (node, which) in [11, 12].into_iter().zip(order) {
            assert!(
                !state.members.nodes_with_unheard_keys(&state.view, &state.recovery,).is_empty()
            );
            let register = Command::Register(NodeId(node), world.registration(node));
            state.apply(state.clock.now(), register).unwrap();
            tell(&mut state, node, &known[which]);
        }
        assert_eq!(state.members.nodes_with_unheard_keys(&state.view, &state.recovery,), []);
        let keys = keyfall_control::report::keys(&state, TENANT);
        assert_eq!(
            keys.iter().map(|key| key.state).collect::<Vec<_>>(),
            [Revoked, Revoked, Active]
        );
        assert!(state.jobs.contains_key(&TENANT));
    }
}

#[test]
fn certificates_that_are_issued_together_store_the_audits_heads_once() {
    let mut world = World::new(3);
    for _ in 0..50 {
        world.change_keys(order(), KeyOrder::Reprotect { again: true }).unwrap();
        world.prove();
    }
    let head =
        |chain| ChainHead { chain: format!("chain-{chain}"), entries: 1, hash: "0".repeat(64) };
    let (heads, before): (Vec<_>, _) =
        ((0..100).map(head).collect(), Backup(world.state.clone()).encode());
    world.apply(Command::Certify { serials: (1..=50).collect(), heads: heads.clone() }).unwrap();
    let after = Backup(world.state).encode();
    assert!(after.len() - before.len() < 3 * 100 * 100, "{}", after.len() - before.len());
    let state = Backup::decode(&after).unwrap().0;
    assert_eq!(keyfall_control::report::certificate(&state, 50).unwrap().audit_heads, heads);
}

#[test]
fn a_key_that_every_voter_lacks_unsettles_none_but_lets_no_key_be_destroyed_or_erased() {
    let mut world = World::new(3);
    world.reprotect();
    let lack_the_new_key = |world: &mut World, id| {
        let (revision, lacking) =
            (world.state.view.revision, [(TENANT, [KeyVersion(2)].into())].into());
        let gaps = Some(KeyGaps {
            revision,
            lacking,
            unerased: None,
            unidentified: Vec::new(),
            committed: Vec::new(),
        });
        let report = KeyReport {
            gaps,
            audit_level_with: KEY_NODES.map(NodeId).into(),
            ..Default::default()
        };
        assert!(world.renew(id, Vec::new(), Some(report)));
    };
    world.report_keys(&[3]);
    [1, 2].into_iter().for_each(|id| lack_the_new_key(&mut world, id));
    world.kill(3);
    assert!(!world.info(1).settled, "the voter that is down has the key");
    world.start(3);
    lack_the_new_key(&mut world, 3);
    assert_eq!(KEY_NODES.map(|id| world.info(id).settled), [true; 3]);

    world.report_clean(&world.live_storage());
    world.pass_surveys();
    assert_eq!(world.key_states(), [Revoked, Active]);
    world.change_node(3, NodeChange::Evict).unwrap();
    assert!(!world.state.may_erase_keys(NodeId(3)));
    world.report_keys(&[1, 2]);
    assert!(world.state.may_erase_keys(NodeId(3)));
}

#[test]
fn a_key_node_that_has_left_is_named_only_until_it_has_erased_its_keys() {
    for (has_erased, named) in [(false, &["node-3"][..]), (true, &[])] {
        let mut world = World::new(3);
        world.report_keys(&KEY_NODES);
        world.change_node(3, NodeChange::Evict).unwrap();
        if has_erased {
            let incarnation = world.state.view.nodes[&NodeId(3)].incarnation;
            world.apply(Command::DiskErased(NodeId(3), incarnation)).unwrap();
        }
        world.reprotect();
        world.report_keys(&[1, 2]);
        world.report_clean(&[11, 12, 13]);
        world.pass_surveys();
        world.report_keys(&[1, 2]);
        world.apply(Command::Certify { serials: vec![1], heads: Vec::new() }).unwrap();
        let outstanding = report::certificate(&world.state, 1).unwrap().disks_outstanding;
        assert_eq!(outstanding.iter().map(|disk| &*disk.node).collect::<Vec<_>>(), named);
    }
}

#[test]
fn a_credential_key_that_a_cut_off_leader_may_have_made_in_vain_is_replaced_once() {
    let replace = |world: &mut World, name, byte| {
        let add = KeyCommand::AddClusterKey(name, keyfall_types::Fingerprint([byte; 16]));
        world.apply(Command::Keys(add)).unwrap();
    };
    let mut world = World::new(3);
    world.state.view.credential_key = Some(Default::default());
    world.copy.credential_key = Some(Default::default());
    let (committed, second) = (world.state.view.clone(), world.state.view.next_credential_key());
    replace(&mut world, second.unwrap(), 2);
    let mut backup = world.state.clone();
    backup.recovery.distrust_changes_since(&backup.view, &committed);
    world.lose_control(&backup);
    assert_eq!(
        world.state.keys.due_cluster_key(&world.state.view, &world.state.recovery,),
        None,
        "nothing else has it replaced"
    );
    backup.recovery.distrust_credential_key_since(&backup.view, &committed);
    world.lose_control(&backup);
    let third = world
        .state
        .keys
        .due_cluster_key(&world.state.view, &world.state.recovery)
        .expect("the unverified key stays in use");
    replace(&mut world, third, 3);
    assert_eq!(world.state.keys.due_cluster_key(&world.state.view, &world.state.recovery,), None);
}

#[test]
fn the_first_credential_key_needs_no_tenant_from_format_5_and_is_never_displaced() {
    let name = keyfall_proto::keys::CREDENTIAL_KEY;
    for (format, due) in [(FormatVersion::V4, None), (FormatVersion::V5, Some(name))] {
        let mut world = World::in_format(3, 3, format);
        assert_eq!(
            world.state.keys.due_cluster_key(&world.state.view, &world.state.recovery,),
            due
        );
        for byte in [1, 2] {
            let add = KeyCommand::AddClusterKey(name, Fingerprint([byte; 16]));
            world.apply(Command::Keys(add)).unwrap();
            assert_eq!(world.state.view.credential_key, due.map(|_| Fingerprint([1; 16])));
            assert_eq!(
                world.state.keys.due_cluster_key(&world.state.view, &world.state.recovery,),
                None
            );
        }
    }
}

#[test]
fn a_report_of_many_forgotten_keys_fits_the_log_and_counts_only_once_it_is_whole() {
    let mut world = World::in_format(3, u32::MAX, FormatVersion::V3);
    world.restore(&world.state.clone());
    world.raise_to_newest_format();
    let (node, start) = (NodeId(11), world.start(11).start);
    let key = keyfall_proto::view::LiveKey { fingerprint: Fingerprint([7; 16]), revoked: false };
    // Long names make the bytes, since a test has no time for so many versions.
    let tenants = (100..600).map(|id| {
        let (name, active) = (format!("{id:-<10000}"), KeyVersion::FIRST);
        (TenantId(id), KnownKeys { name, active, live: [(active, key)].into() })
    });
    for command in KeyCommand::for_known_keys(node, start, tenants.collect(), FormatVersion::V6) {
        assert!(encoded_bytes(&command) < keyfall_raft::MAX_COMMAND_BYTES);
        assert!(world.state.members.awaits_known_keys(&world.state.recovery, node));
        world.apply(Command::Keys(command)).unwrap();
    }
    assert!(!world.state.members.awaits_known_keys(&world.state.recovery, node));
    assert_eq!(world.state.view.tenants.len(), 501);
}

#[test]
fn a_node_that_lacks_what_most_others_have_in_their_configs_is_named() {
    use keyfall_proto::control::{KeyReport, KmsUse, NodeLoad};

    for (configured, named) in
        [(0, vec![]), (1, vec![]), (2, vec!["node-3", "node-13"]), (3, vec![])]
    {
        let mut world = World::new(3);
        for id in 1..=3 {
            let kms_use = Some(if id <= configured { KmsUse::Wraps } else { KmsUse::None });
            assert!(world.renew(id, Vec::new(), Some(KeyReport { kms_use, ..world.key_report() })));
        }
        let mut reporter = world.reporter();
        for id in 1..=3 {
            let set = (id <= configured).then(|| "proxy_protocol_from".into());
            let load =
                NodeLoad { s3_settings: Some(set.into_iter().collect()), ..Default::default() };
            reporter.loads.insert(keyfall_types::NodeId(10 + id), load.into());
        }
        let problems = reporter.cluster_status().problems;
        let lacking =
            problems.iter().filter(|it| ["kms-missing", "s3-setting-missing"].contains(&&*it.kind));
        assert_eq!(Vec::from_iter(lacking.filter_map(|it| it.node.as_deref())), named);
    }
}

#[test]
fn nodes_that_double_a_cluster_are_named_if_they_lack_a_setting() {
    use keyfall_proto::control::NodeLoad;

    let mut reporter = World::new(6).reporter();
    for id in 1..=6 {
        let set = (id <= 3).then(|| "proxy_protocol_from".into());
        let load = NodeLoad { s3_settings: Some(set.into_iter().collect()), ..Default::default() };
        reporter.loads.insert(keyfall_types::NodeId(10 + id), load.into());
    }
    let problems = reporter.cluster_status().problems;
    let lacking = problems.iter().filter(|it| it.kind == "s3-setting-missing");
    let named = Vec::from_iter(lacking.filter_map(|it| it.node.as_deref()));
    assert_eq!(named, ["node-14", "node-15", "node-16"]);
}
