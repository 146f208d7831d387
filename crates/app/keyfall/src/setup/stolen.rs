//! The nodes that a thief has. The cluster's folder issues them no certificate and no token, since a host
//! that was taken over may still answer the operator's delivery.
//!
//! The folder keeps its own list, because `keyfall node token` and `keyfall pki renew` work without control.

use std::collections::BTreeSet;

use anyhow::{Result, ensure};
use keyfall_node::read_toml;
use keyfall_proto::operator::IncidentReport;
use keyfall_types::NodeId;
use serde::{Deserialize, Serialize};

use super::bundle::write_toml;
use super::{ClusterDir, NodeEntry};

const FILE: &str = "stolen.toml";

#[derive(Default, PartialEq, Serialize, Deserialize)]
struct Stolen {
    nodes: BTreeSet<NodeId>,
}

impl ClusterDir {
    fn stolen(&self) -> Result<Stolen> {
        let path = self.path().join(FILE);
        Ok(if path.try_exists()? { read_toml(&path)? } else { Stolen::default() })
    }

    pub fn stolen_nodes(&self) -> Result<BTreeSet<NodeId>> {
        Ok(self.stolen()?.nodes)
    }

    /// Takes control's word on the nodes that its incidents name. Any other stays listed, since a
    /// restore may have lost its incident.
    pub fn note_stolen_nodes(&self, incidents: &[IncidentReport]) -> Result<()> {
        let known = self.stolen()?;
        let is_named = |id: &&NodeId| {
            let mut nodes = self.inventory.nodes.iter().filter(|node| node.id == **id);
            nodes.any(|node| incidents.iter().any(|it| it.name == node.name))
        };
        let unnamed = known.nodes.iter().filter(|id| !is_named(id)).copied();
        let nodes = unnamed.chain(incidents.iter().filter_map(|it| it.missing_node)).collect();
        let stolen = Stolen { nodes };
        if stolen == known { Ok(()) } else { write_toml(&self.path().join(FILE), &stolen) }
    }

    pub(super) fn refuse_stolen(&self, node: &NodeEntry) -> Result<()> {
        ensure!(
            !self.stolen_nodes()?.contains(&node.id),
            "{} is reported as stolen, so it gets no new files; if you have it back and have resumed \
             it, run `keyfall pki renew` first",
            node.name
        );
        Ok(())
    }
}
