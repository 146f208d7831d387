//! The cluster's format version, which rises once every member can read it.
//!
//! A running cluster's format is at least [`FormatVersion::OLDEST`]. But a log may still hold entries
//! from before, and each must do what it did then. Only that is why the state machine asks for earlier formats.

use std::collections::BTreeMap;

use keyfall_proto::view::Membership;
use keyfall_types::{FormatVersion, NodeId, Revision, Start};
use serde::{Deserialize, Serialize};

use crate::state::audit::About;
use crate::state::context::cx;
use crate::state::{CLUSTER_ACTOR, State, incidents, recovery};

/// Raises the format to `to`. `readers` has the start of each node that runs a release which reads
/// it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RaiseFormat {
    pub to: FormatVersion,
    pub readers: BTreeMap<NodeId, Start>,
}

impl State {
    /// Gives each tenant's one list to its job or certificate, as the format rises to 5. Such a
    /// list has no hash.
    fn keep_lists_of_format_4(&mut self) {
        for id in self.keys.tenants().clone().keys().copied() {
            let Some(list) = self.keys.newest_list(&self.view, id, None) else { continue };
            if self.jobs.get(&id).is_some_and(|job| job.id == list.exposure.job) {
                self.jobs.attach_list_to_proof(id, list);
            } else {
                self.evidence.attach_list(id, list);
            }
        }
    }

    /// New fields and variants may be stored and sent from this version on.
    pub fn format(&self) -> FormatVersion {
        self.view.format
    }

    /// Only from format 5 does a cluster note the format that it was founded in.
    pub fn may_have_run_old_formats(&self) -> bool {
        self.founded_in < FormatVersion::V5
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

    pub(in crate::state) fn raise_format(&mut self, raise: &RaiseFormat) {
        if self.may_raise_format(raise) {
            self.audit(CLUSTER_ACTOR, "format-raise", About::Cluster, format!("to {}", raise.to));
            if raise.to >= FormatVersion::V4 {
                self.members.close_starts_except(&self.view, &raise.readers);
            }
            self.enter_format(raise.to);
        }
    }

    /// Fills in what each later format adds. An upgrade and a restore both raise the format by this alone.
    pub(super) fn enter_format(&mut self, to: FormatVersion) {
        let before = std::mem::replace(&mut self.view.format, to);
        let reaches = |format| before < format && format <= to;
        if reaches(FormatVersion::V4) {
            self.keys.time_open_destructions(&self.view, &self.clock, &self.jobs);
            self.begin_marking_late_uploads();
        }
        if reaches(FormatVersion::V5) {
            // From format 5 the view has a place for these facts.
            self.view
                .nodes
                .clone()
                .keys()
                .for_each(|id| self.members.note_rights(cx!(self), &self.recovery, *id));
            self.keys
                .tenants()
                .clone()
                .keys()
                .for_each(|id| self.keys.publish_history(&mut self.view, &self.backups, *id));
            self.keep_lists_of_format_4();
            let serials = Vec::from_iter(self.evidence.destructions().keys().copied());
            self.evidence.await_key_nodes(cx!(self), serials);
        }
        if reaches(FormatVersion::V6) {
            self.view.nodes.clone().keys().for_each(|id| self.members.publish_exit(cx!(self), *id));
            for &id in self.keys.tenants().clone().keys() {
                self.evidence.share_newest_list(&self.view, &self.keys, &self.jobs, id);
                for serial in self.evidence.serials_of(id).to_vec() {
                    self.keys.publish_destruction(
                        &mut self.view,
                        &self.evidence.destructions()[&serial],
                    );
                }
            }
            self.recovery.note_resumption_of_format_4(cx!(self));
            self.backups.publish_backup_places(&mut self.view);
            if self.recovery.was_restored() {
                recovery::note_forgotten_disks(
                    &mut self.view,
                    Revision(self.recovery.least_start().0),
                );
            }
        }
        if reaches(FormatVersion::V7) {
            self.backups.note_keepers_of_backups();
        }
        if reaches(FormatVersion::V8) {
            incidents::bring_thefts_to_format(&mut self.view);
            self.evidence.note_theft(cx!(self));
            for &id in self.view.nodes.clone().keys() {
                self.members.publish_record(cx!(self), id);
                self.members.publish_exit(cx!(self), id);
            }
        }
    }
}
