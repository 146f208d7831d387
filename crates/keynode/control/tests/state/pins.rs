//! Which host may start a node, and what the view tells other nodes of it.

use keyfall_control::state::{Backup, BackupPiece, Command, RaiseFormat};
use keyfall_disk::Format;
use keyfall_net::pki::{HostKeyId, Shown};
use keyfall_proto::lease::{Register, TokenUse};
use keyfall_types::{FormatVersion, NodeId, Start, Timestamp, encoded_bytes};

use crate::world::World;

const NODE: NodeId = NodeId(11);

/// The token with `deadline`, after `keyfall join` on `host`.
fn token(deadline: u64, host: u8) -> TokenUse {
    let (join_by, host_key) = (Some(Timestamp(deadline)), Some(HostKeyId([host; 16])));
    TokenUse { join_by, host: Some(host.into()), host_key }
}

fn starts(world: &mut World, token: TokenUse, now: u64) -> bool {
    world.now = Timestamp(now);
    world.apply(Command::Register(NODE, Register { token, ..world.registration(NODE.0) })).is_ok()
}

fn shows(world: &mut World, token: TokenUse) -> bool {
    let start = world.state.view.nodes[&NODE].start;
    world.apply(Command::PinHost((NODE, start, token))).is_ok()
}

fn peers_admit(world: &World, TokenUse { join_by, host_key, .. }: TokenUse) -> bool {
    let pin = world.state.view.pins.get(&NODE);
    pin.is_none_or(|pin| pin.admits(Shown { join_by, host_key }, world.now))
}

fn world() -> World {
    World::in_format(3, 3, FormatVersion::V5)
}

#[test]
fn a_new_token_moves_a_node_and_spends_the_earlier_ones() {
    let mut world = world();
    assert!(starts(&mut world, token(9000, 1), 1500));
    assert!(peers_admit(&world, token(9000, 1)) && !peers_admit(&world, token(9000, 2)));
    assert!(!starts(&mut world, token(9000, 2), 1600));

    assert!(peers_admit(&world, token(2000, 2)) && starts(&mut world, token(2000, 2), 1700));
    assert!(!peers_admit(&world, token(9000, 1)), "the host that it has left");
    assert!(starts(&mut world, token(2000, 2), 50_000) && peers_admit(&world, token(2000, 2)));
}

#[test]
fn a_node_from_a_copied_folder_is_renewed_by_an_expired_token_only_on_its_own_host() {
    let mut world = world();
    assert!(starts(&mut world, TokenUse { join_by: None, host: None, ..token(0, 1) }, 1500));
    assert!(!starts(&mut world, token(2000, 2), 3000) && !peers_admit(&world, token(2000, 2)));
    assert!(starts(&mut world, token(2000, 1), 3000));
}

#[test]
fn a_host_that_has_lost_only_its_key_is_pinned_anew() {
    let mut world = world();
    assert!(starts(&mut world, token(2000, 1), 1500));
    let with_new_key = TokenUse { host: Some(1), ..token(2000, 2) };
    assert!(starts(&mut world, with_new_key, 3000) && peers_admit(&world, with_new_key));
    assert!(!peers_admit(&world, token(2000, 1)));
}

#[test]
fn a_running_node_spends_a_delivered_token_and_no_other_host_takes_its_pin() {
    let mut world = world();
    assert!(starts(&mut world, token(2000, 1), 1500));
    assert!(!shows(&mut world, token(3000, 2)));
    assert!(shows(&mut world, token(3000, 1)));
    assert!(!peers_admit(&world, token(3000, 2)) && !starts(&mut world, token(3000, 2), 1600));
}

#[test]
fn a_node_that_started_in_the_earlier_format_is_pinned_as_it_runs() {
    let mut world = World::in_format(3, 3, FormatVersion::V4);
    assert!(starts(&mut world, token(2000, 1), 1500) && world.state.view.pins.is_empty());
    let readers = world.state.view.nodes.iter().map(|(id, node)| (*id, node.start)).collect();
    world.apply(Command::RaiseFormat(RaiseFormat { to: FormatVersion::V5, readers })).unwrap();
    assert!(!shows(&mut world, token(2000, 2)), "another host was first");
    assert!(shows(&mut world, token(2000, 1)) && !peers_admit(&world, token(2000, 2)));
}

#[test]
fn a_restored_control_refuses_the_tokens_of_its_backup_but_not_later_ones() {
    let mut world = world();
    assert!(starts(&mut world, token(2000, 1), 1500));
    world.restore(&world.state.clone());
    assert!(!peers_admit(&world, token(2000, 3)) && !starts(&mut world, token(2000, 3), 9000));
    assert!(peers_admit(&world, token(3000, 2)) && starts(&mut world, token(3000, 2), 9000));
    assert!(!peers_admit(&world, token(3000, 3)) && !peers_admit(&world, token(4000, 3)));
}

const VOTER: NodeId = NodeId(3);

fn voter_starts(world: &mut World, token: TokenUse) -> bool {
    let request = Register { token, ..world.registration(VOTER.0) };
    world.apply(Command::Register(VOTER, request)).is_ok()
}

/// The voter started with `token` at `pinned_at`, and has not started since the restore.
fn restored_world(format: FormatVersion, token: TokenUse, pinned_at: u64, now: u64) -> World {
    let mut world = World::in_format(3, 3, format);
    world.now = Timestamp(pinned_at);
    assert!(voter_starts(&mut world, token));
    let bytes = Backup(std::mem::take(&mut world.state)).encode();
    (world.copy, world.now) = (Default::default(), Timestamp(now));
    world.apply(Command::Restore(BackupPiece { is_first: true, is_last: true, bytes })).unwrap();
    world.disks.remove(&VOTER.0);
    world
}

#[test]
fn a_restored_control_refuses_a_voters_spent_token_before_and_after_that_voter_starts() {
    let (spent, copy) = (token(1 << 41, 1), token(1 << 41, 2));
    let with_new_key = TokenUse { host: Some(1), ..token(1 << 41, 3) };
    let from_the_folder = TokenUse { join_by: None, host: None, ..token(0, 3) };
    let (new, used_since_the_backup) = (token(1 << 42, 3), token(9000, 3));
    for real in [spent, with_new_key, from_the_folder, new, used_since_the_backup] {
        let mut world = restored_world(FormatVersion::V6, spent, 1500, 1 << 40);
        let assert_is_refused = |world: &mut World| {
            let shown = Shown { join_by: copy.join_by, host_key: copy.host_key };
            assert!(!voter_starts(world, copy), "{real:?}");
            assert!(!world.state.view.pins[&VOTER].admits(shown, world.now), "{real:?}");
        };
        assert_is_refused(&mut world);
        assert!(voter_starts(&mut world, real), "{real:?}");
        assert_is_refused(&mut world);
    }
}

#[test]
fn a_clock_that_was_ahead_before_a_restore_keeps_no_voter_from_a_new_host() {
    let mut world = restored_world(FormatVersion::V6, token(1 << 43, 1), 1 << 42, 1 << 40);
    assert!(voter_starts(&mut world, token(1 << 41, 2)));
}

#[test]
fn a_restore_that_was_logged_in_format_5_drops_the_voters_pins_as_it_did_then() {
    let world = restored_world(FormatVersion::V5, token(1 << 41, 1), 1500, 1 << 40);
    assert!(!world.state.view.pins.contains_key(&VOTER));
}

#[test]
fn a_host_that_a_node_left_after_the_backup_stays_out_after_a_restore() {
    let (mut world, deadline) = (world(), 1 << 41);
    assert!(starts(&mut world, token(deadline, 1), 1500));
    let backup = world.state.clone();
    assert!(starts(&mut world, token(deadline + 1, 2), 1600));
    let mut only_pins = backup.view.clone();
    only_pins.pins = world.state.view.pins.clone();
    assert!(only_pins.is_news_to(NodeId(12), &backup.view), "disks store a pin");
    let last = keyfall_member::Memory::of(world.state.view.clone());
    world.lose_control(&backup);
    (11..14).for_each(|id| world.answer(id, last.clone()));
    for _ in 0..2 {
        for refused in [token(deadline, 1), token(deadline + 1, 3)] {
            assert!(!peers_admit(&world, refused) && !starts(&mut world, refused, 1 << 40));
        }
        assert!(starts(&mut world, token(deadline + 1, 2), 1 << 40));
    }
}

#[test]
fn the_token_of_a_founder_that_never_starts_expires() {
    let mut world = world();
    world.state.view.nodes[&NodeId(12)].start = Start(0);
    world.copy = world.state.view.clone();
    assert!(starts(&mut world, token(2000, 1), 1500));
    let shown = Shown { join_by: Some(Timestamp(2000)), host_key: None };
    let pin = &world.state.view.pins[&NodeId(12)];
    assert!(pin.admits(shown, Timestamp(2000)) && !pin.admits(shown, Timestamp(2001)));
}

#[test]
fn a_pin_is_small_and_a_restart_does_not_change_it() {
    let (mut world, now) = (world(), 1_800_000_000_000);
    assert!(starts(&mut world, token(now + 1, 1), now));
    let pins = world.state.view.pins.clone();
    assert!(encoded_bytes(&pins) <= 36, "{}", encoded_bytes(&pins));
    assert!(starts(&mut world, token(now + 1, 1), now + 9000));
    assert!(world.state.view.pins.ptr_eq(&pins));
}
