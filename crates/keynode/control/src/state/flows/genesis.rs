//! The first command: the founding nodes, their groups and the catalog's first ranges.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use keyfall_proto::catalog::{Position, RangeDescriptor, Span};
use keyfall_proto::control::ControlResult;
use keyfall_proto::lease::ClusterId;
use keyfall_proto::settings::Genesis;
use keyfall_proto::view::{Code, NodeKind, count_nodes};
use keyfall_types::RangeId;

use crate::planner;
use crate::state::{State, check_name, invalid};

const SHORTEST_LEASE: Duration = Duration::from_millis(200);
const FEWEST_FIRST_RANGES: usize = 4;
const MOST_FIRST_RANGES: usize = 32;

pub fn check_genesis(genesis: &Genesis) -> ControlResult<()> {
    let count =
        |kind| count_nodes(genesis.nodes.iter().filter(|it| it.kind == kind).map(|it| it.id));
    let seats = Code::Copies.seats();
    if count(NodeKind::KeyVoter) == 0 || count(NodeKind::Storage) < seats {
        return invalid(format!(
            "a cluster needs a voting key node and {seats} storage nodes; add them to `genesis`"
        ));
    }
    if genesis.settings.lease < SHORTEST_LEASE {
        return invalid(format!("set `lease` to {SHORTEST_LEASE:?} or more"));
    }
    let (mut ids, mut names) = (BTreeSet::new(), BTreeSet::new());
    for node in &genesis.nodes {
        check_name("node", &node.name)?;
        if !ids.insert(node.id) || !names.insert(&node.name) {
            return invalid(format!("give node {:?} an id and a name of its own", node.name));
        }
    }
    Ok(())
}

impl State {
    pub(in crate::state) fn found(
        &mut self,
        cluster: ClusterId,
        genesis: &Genesis,
    ) -> ControlResult<()> {
        if self.cluster.is_some() {
            return Ok(());
        }
        check_genesis(genesis)?;
        (self.cluster, self.founded_in) = (Some(cluster), self.format());
        self.view.settings = genesis.settings.clone();
        genesis.nodes.iter().for_each(|founder| self.add_node(founder.clone()));
        if let Some(step) = planner::first_groups(self) {
            self.take_step(step);
        }
        let count =
            (self.view.staying_nodes().count() / 4).clamp(FEWEST_FIRST_RANGES, MOST_FIRST_RANGES);
        let ranges = (0..count as u64).map(|index| self.add_first_range(index, count as u64));
        self.view.first_ranges = Arc::new(ranges.collect());
        Ok(())
    }

    /// Tenant ids are random, so even cuts of their space get even shares of the tenants.
    fn add_first_range(&mut self, index: u64, count: u64) -> RangeDescriptor {
        let cut = |index: u64| Position((u64::MAX / count * index).to_be_bytes().to_vec().into());
        let span = Span {
            start: if index == 0 { Position::default() } else { cut(index) },
            end: (index + 1 < count).then(|| cut(index + 1)),
        };
        let voters = planner::place_range(
            self,
            &[],
            |node| self.placement.directory().ranges_on(node),
            |_| true,
        );
        let range = RangeDescriptor {
            id: RangeId(index + 1),
            span,
            generation: 1,
            voters,
            incarnations: Vec::new(),
        };
        self.placement.note_range(range.clone(), &[]);
        range
    }
}
