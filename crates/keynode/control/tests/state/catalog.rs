use keyfall_control::state::Command;
use keyfall_proto::catalog::{RangeDescriptor, Span};
use keyfall_types::{NodeId, RangeId, TenantId};

use crate::world::World;

#[test]
fn the_directory_follows_a_split_in_any_order_and_never_has_a_gap() {
    for order in [[0, 1, 2], [1, 0, 2], [1, 2, 0], [0, 2, 1]] {
        let mut world = World::new(6);
        let parent = world.ranges().remove(0);
        let cut = Span::of_tenant(TenantId(99)).start;
        let half = |id, span| RangeDescriptor {
            id,
            span,
            generation: 2,
            voters: vec![NodeId(16)],
            incarnations: Vec::new(),
        };
        let left = half(parent.id, Span { end: Some(cut.clone()), ..parent.span.clone() });
        let right = half(RangeId(77), Span { start: cut, ..parent.span.clone() });
        let reports = [left, right, parent];
        for index in order {
            world.apply(Command::Ranges(vec![reports[index].clone()])).unwrap();
            let ranges = world.ranges();
            assert!(
                ranges
                    .windows(2)
                    .all(|pair| pair[0].span.end.as_ref() == Some(&pair[1].span.start))
            );
            for node in (11..17).map(NodeId) {
                let listed = ranges.iter().filter(|range| range.voters.contains(&node)).count();
                assert_eq!(world.state.directory.ranges_on(node) as usize, listed);
            }
        }
        assert_eq!(world.ranges()[..2], reports[..2]);
    }
}
