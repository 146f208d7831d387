//! The nodes that a thief has. The cluster's folder issues them no certificate and no token, since a host
//! that was taken over may still answer the operator's delivery.
//!
//! The folder keeps its own list, because `keyfall node token` and `keyfall pki renew` work without control.

use std::collections::BTreeSet;

use anyhow::{Result, ensure};
use keyfall_net::pki::Authority;
use keyfall_node::{S3_FILE, read_toml};
use keyfall_proto::operator::{IncidentReport, StepState};
use keyfall_proto::view::TheftStep;
use keyfall_types::NodeId;
use serde::{Deserialize, Serialize};

use super::bundle::{IDENTITY_DIR, write_toml};
use super::{ClusterDir, NodeEntry};
use crate::exit;

const FILE: &str = "stolen.toml";

#[derive(Default, Serialize, Deserialize)]
struct Stolen {
    nodes: BTreeSet<NodeId>,
    /// Those whose step `s3-ca` is not waived. The file of 0.4.0 does not say, so all of `nodes` count.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    s3_certificates: Option<BTreeSet<NodeId>>,
}

impl Stolen {
    fn s3_certificates(&self) -> &BTreeSet<NodeId> {
        self.s3_certificates.as_ref().unwrap_or(&self.nodes)
    }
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
        let unnamed =
            |ids: &BTreeSet<_>| Vec::from_iter(ids.iter().filter(|id| !is_named(id)).copied());
        let missing = incidents.iter().filter_map(|it| it.missing_node);
        let unwaived = incidents.iter().filter(|it| {
            it.steps.iter().any(|it| it.name == TheftStep::S3Ca && it.state != StepState::Waived)
        });
        let unwaived = unwaived
            .filter_map(|it| it.missing_node.or_else(|| Some(self.inventory.find(&it.name)?.id)));
        let stolen = Stolen {
            nodes: missing.chain(unnamed(&known.nodes)).collect(),
            s3_certificates: Some(unwaived.chain(unnamed(known.s3_certificates())).collect()),
        };
        if stolen.nodes == known.nodes && stolen.s3_certificates() == known.s3_certificates() {
            return Ok(());
        }
        write_toml(&self.path().join(FILE), &stolen)
    }

    /// With each S3 certificate, the nodes' CA vouches for the CA for S3. It does so in public, so that
    /// cannot be taken back. The folder keeps a stolen node's last files, which show who issued them.
    pub(super) fn refuse_to_vouch_for_stolen(&self, authority: &Authority) -> Result<()> {
        if !self.has_s3_authority()? || !self.is_replacing_ca(authority)? {
            return Ok(());
        }
        let stolen = self.stolen()?;
        let nodes = self.inventory.nodes.iter();
        for node in nodes.filter(|node| stolen.s3_certificates().contains(&node.id)) {
            let chain = self.node_dir(&node.name).join(IDENTITY_DIR).join(S3_FILE);
            if chain.try_exists()?
                && self.s3_authority()?.has_issued_for_s3(&keyfall_disk::read_text(&chain)?)?
            {
                return Err(exit::not_safe_yet(format!(
                    "the new CA would vouch for the stolen S3 certificate of {}; first run `keyfall \
                     pki new-s3-ca`, or waive its incident's step s3-ca and run `keyfall pki renew`",
                    node.name
                )));
            }
        }
        Ok(())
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
