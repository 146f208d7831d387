//! The nodes that a thief has. The cluster's folder issues them no certificate and no token, since a host
//! that was taken over may still answer the operator's delivery.
//!
//! The folder keeps its own list, because `keyfall node token` and `keyfall pki renew` work without control.

use std::collections::BTreeSet;

use anyhow::{Result, ensure};
use keyfall_node::read_toml;
use keyfall_proto::operator::{IncidentReport, StepState};
use keyfall_proto::view::TheftStep;
use keyfall_types::{NodeId, Timestamp};
use serde::{Deserialize, Serialize};

use super::bundle::write_toml;
use super::{ClusterDir, NodeEntry};
use crate::exit;

const FILE: &str = "stolen.toml";

#[derive(Default, PartialEq, Serialize, Deserialize)]
struct Stolen {
    nodes: BTreeSet<NodeId>,
    /// When the newest incident was opened that control knew of as the CA for S3 was last replaced.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    s3_ca_answers: Option<Timestamp>,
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
        let stolen = Stolen { nodes, s3_ca_answers: known.s3_ca_answers };
        if stolen == known { Ok(()) } else { write_toml(&self.path().join(FILE), &stolen) }
    }

    /// Call this once the CA for S3 is replaced.
    pub(super) fn note_new_s3_ca(&self, incidents: &[IncidentReport]) -> Result<()> {
        let Some(newest) = incidents.iter().map(|it| it.opened_at).max() else { return Ok(()) };
        self.note_stolen_nodes(incidents)?;
        write_toml(
            &self.path().join(FILE),
            &Stolen { s3_ca_answers: Some(newest), ..self.stolen()? },
        )
    }

    /// A renewal has the new CA vouch for the CA for S3, in public, so that cannot be taken back.
    pub(super) fn refuse_stolen_s3_certificate(&self, incidents: &[IncidentReport]) -> Result<()> {
        let answered = self.stolen()?.s3_ca_answers;
        let is_unanswered = |it: &&IncidentReport| {
            Some(it.opened_at) > answered
                && it
                    .steps
                    .iter()
                    .any(|it| it.name == TheftStep::S3Ca && it.state != StepState::Waived)
        };
        match incidents.iter().find(is_unanswered) {
            Some(IncidentReport { number, name, .. }) if self.has_s3_authority()? => {
                Err(exit::not_safe_yet(format!(
                    "the new CA would vouch for the stolen S3 certificate of {name}; first run `keyfall \
                     pki new-s3-ca`, or waive the step s3-ca of incident {number}"
                )))
            }
            _ => Ok(()),
        }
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
