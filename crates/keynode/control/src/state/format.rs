//! The cluster's format version, which rises once every member can read it.
//!
//! A running cluster's format is at least [`FormatVersion::OLDEST`]. But a log may still hold entries
//! from before, and each must do what it did then. Only that is why the state machine asks for earlier formats.

use std::collections::BTreeMap;

use keyfall_proto::control::ControlResult;
use keyfall_proto::view::Membership;
use keyfall_types::{FormatVersion, NodeId, Revision, Start};
use serde::{Deserialize, Serialize};

use super::{About, CLUSTER_ACTOR, State, invalid};

/// These starts run a release that reads `to`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RaiseFormat {
    pub to: FormatVersion,
    pub readers: BTreeMap<NodeId, Start>,
}

impl State {
    /// New fields and variants may be stored and sent from this version on.
    pub fn format(&self) -> FormatVersion {
        self.view.format
    }

    /// Only from format 5 does a cluster note the format that it was founded in.
    pub fn may_have_run_old_formats(&self) -> bool {
        self.founded_in < FormatVersion::V5
    }

    pub fn check_release(&self, reads: FormatVersion) -> ControlResult<()> {
        let format = self.format();
        if reads < format {
            return invalid(format!(
                "the cluster has format version {format}, but this release reads only {reads}; \
                 upgrade Keyfall on this node"
            ));
        }
        Ok(())
    }

    /// A founder that has never started has no release yet, and is checked when it registers.
    pub fn may_raise_format(&self, raise: &RaiseFormat) -> bool {
        raise.to > self.format()
            && self.view.nodes.iter().all(|(id, node)| {
                node.membership == Membership::Evicted
                    || node.start == Start(0)
                    || raise.readers.get(id) == Some(&node.start)
            })
    }

    pub(super) fn raise_format(&mut self, raise: &RaiseFormat) {
        if self.may_raise_format(raise) {
            self.audit(CLUSTER_ACTOR, "format-raise", About::Cluster, format!("to {}", raise.to));
            if raise.to >= FormatVersion::V4 {
                self.close_starts_except(&raise.readers);
            }
            self.enter_format(raise.to);
        }
    }

    /// Fills in what each later format adds. An upgrade and a restore both raise the format by this alone.
    pub fn enter_format(&mut self, to: FormatVersion) {
        let before = std::mem::replace(&mut self.view.format, to);
        let reaches = |format| before < format && format <= to;
        if reaches(FormatVersion::V4) {
            self.time_open_destructions();
            self.begin_marking_late_uploads();
        }
        if reaches(FormatVersion::V5) {
            // The view now has a place for these.
            self.nodes.clone().keys().for_each(|id| self.note_rights(*id));
            self.tenants.clone().keys().for_each(|id| self.publish_history(*id));
            self.keep_lists_of_format_4();
            self.await_key_nodes(self.destructions.clone().keys().copied());
        }
        if reaches(FormatVersion::V6) {
            self.nodes.clone().keys().for_each(|id| self.publish_exit(*id));
            for &id in self.tenants.clone().keys() {
                self.share_newest_list(id);
                self.publish_destructions(id, &self.tenants[&id].destructions.clone());
            }
            self.note_resumption_of_format_4();
            self.publish_backup_places();
            if self.was_restored() {
                self.note_forgotten_disks(Revision(self.least_start.0));
            }
        }
        if reaches(FormatVersion::V7) {
            self.note_keepers_of_backups();
        }
    }

    /// An evicted node does not hold the format back. It must start again, which checks its release.
    fn close_starts_except(&mut self, readers: &BTreeMap<NodeId, Start>) {
        for (id, node) in &self.view.nodes {
            if node.membership == Membership::Evicted && readers.get(id) != Some(&node.start) {
                let record = &mut self.nodes[id];
                (record.closed, record.is_outdated) = (true, true);
            }
        }
    }
}
