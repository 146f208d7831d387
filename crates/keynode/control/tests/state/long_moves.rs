//! A move ends once it stalls, and begins only if it fits.

use std::time::Duration;

use keyfall_control::planner::{Loads, Stalls};
use keyfall_proto::control::{FillProgress, NodeLoad};
use keyfall_proto::operator::NodeChange;
use keyfall_types::{GroupId, NodeId};

use crate::world::World;

const LOOK: Duration = Duration::from_mins(25);

struct Watch {
    world: World,
    group: GroupId,
    stalls: Stalls,
}

impl Watch {
    fn new() -> Self {
        let mut world = World::new(5);
        world.start(16);
        world.plan();
        let mut groups = world.state.view.groups.iter();
        let group = *groups.find(|(_, group)| group.moving.is_some()).unwrap().0;
        Self { world, group, stalls: Stalls::default() }
    }

    /// The target reports its copies, and for how many looks it has stalled. Returns whether the
    /// move goes on.
    fn look(&mut self, report: Option<(u64, u32)>) -> bool {
        let view = &self.world.state.view;
        let epoch = view.groups[&self.group].epoch;
        let fill = |(copies, looks)| FillProgress { epoch, copies, stalled_for: LOOK * looks };
        let fills = report.map(|it| (self.group, fill(it))).into_iter().collect();
        let loads = Loads::from([(NodeId(16), NodeLoad { fills, ..NodeLoad::default() }.into())]);
        self.stalls = self.stalls.after(LOOK, view, &loads);
        self.world.waited = self.stalls.of(self.group);
        self.world.plan();
        self.world.state.view.groups[&self.group].epoch == epoch
    }
}

#[test]
fn a_move_goes_on_for_as_long_as_copies_arrive() {
    let mut watch = Watch::new();
    assert!((1..100).all(|copies| watch.look(Some((copies, 0)))));
    // Its target restarts.
    assert!(watch.look(None) && (1..100).all(|copies| watch.look(Some((copies, 0)))));
    assert_eq!([1, 2, 3].map(|looks| watch.look(Some((99, looks)))), [true, true, false]);
}

#[test]
fn a_stalled_move_ends_though_control_keeps_changing_its_leader() {
    let mut watch = Watch::new();
    let goes_on = [0, 1, 2, 3].map(|looks| {
        watch.stalls = Stalls::default();
        watch.look(Some((7, looks)))
    });
    assert_eq!(goes_on, [true, true, true, false]);
}

#[test]
fn a_move_ends_if_its_target_keeps_restarting_or_reports_no_fills() {
    for report in [Some((0, 0)), None] {
        let mut watch = Watch::new();
        assert!(watch.look(Some((7, 0))));
        assert_eq!([(); 3].map(|()| watch.look(report)), [true, true, false]);
    }
}

#[test]
fn a_rebuild_starts_only_the_moves_that_fit_and_the_rest_once_there_is_space() {
    let mut world = World::new(6);
    let held = |world: &World, id| world.state.view.groups_kept_on(NodeId(id)).count() as u64;
    let most = (11..17).map(|id| held(&world, id)).max().unwrap() + 2;
    world.disk_bytes = most + most / 20;
    world.kill(11);
    world.change_node(11, NodeChange::Evict).unwrap();
    assert!(world.finish_group_moves() > 0);
    assert!((12..17).all(|id| held(&world, id) <= most) && held(&world, 11) > 0);
    world.disk_bytes *= 2;
    world.finish_group_moves();
    assert_eq!(held(&world, 11), 0);
}

#[test]
fn a_new_node_gets_no_more_groups_than_it_has_space_for() {
    let mut world = World::new(5);
    world.disk_bytes = 3;
    world.start(16);
    assert_eq!(world.finish_group_moves(), 3);
}
