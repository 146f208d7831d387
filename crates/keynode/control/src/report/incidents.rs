//! How far the answer to each theft has come, and what the operator must do for each step.

use std::collections::BTreeSet;
use std::sync::Arc;

use keyfall_proto::operator::{
    Blocker, IncidentReport, NodeChange, StepReport, StepState, StolenKind, quoted,
};
use keyfall_proto::view::{Membership, Stolen, Theft, TheftStep};
use keyfall_types::TenantId;

use super::Reporter;
use super::credentials::{KeysAtRisk, first_few};
use crate::state::Without;

type Standing = (StepState, String);

const NAMES_STAY_EXPOSED: &str = "OBJECT NAMES STAY EXPOSED. Keyfall cannot replace sealing keys.";

/// What holds once the step is done.
fn result_of(theft: &Theft, step: TheftStep) -> &'static str {
    match step {
        TheftStep::ShutOut if matches!(theft.stolen(), Stolen::StorageNode(_)) => {
            "The node is evicted, and gets no new key or data. Until then its identity could read and \
             write any object, and fetch the data keys of its own copies. Add a node in its place."
        }
        TheftStep::ShutOut => {
            "The node is evicted, and gets no new key. Add a key node in its place. If its host had a \
             backup key, report that too, with --backup. Withdraw its credentials for any KMS."
        }
        TheftStep::BackupKey if theft.backup_keys.is_none() => {
            "No voter keeps a backup that may be under the stolen key. Control does not know that key, and \
             may not refuse it, so never use it again. Make backups by hand in a new folder with a new \
             key, and `keyfall backup forget` the old ones."
        }
        TheftStep::BackupKey => {
            "No voter keeps a backup that may be under the stolen key. That key is refused from now on: make \
             backups by hand in a new folder with a new key, and `keyfall backup forget` the old ones."
        }
        TheftStep::TenantKeys => {
            "Every tenant's key is replaced and destroyed. The stolen keys still open the disks that the \
             certificates list as outstanding, and any copy of a disk from before. `keyfall evidence \
             export` saves the certificates."
        }
        TheftStep::DataKeys => {
            "No copy in the cluster is under a data key that the node could fetch. Those keys still \
             open the stolen disks, and any copy of a disk from before."
        }
        TheftStep::AdminTokens => {
            "No admin token that the node may have been sent still works, nor any that the thief added \
             with one. `keyfall audit list` shows what else they ordered."
        }
        TheftStep::Ca => {
            "No member trusts the CA of the stolen identity. Give the new ca.pem to everybody who \
             has the old one. Auditors also need the file from `keyfall pki attest`."
        }
        TheftStep::AccessKeys => "No access key whose secret the thief may have still works.",
        TheftStep::Webhook => "No webhook has a secret that the thief can work out.",
        TheftStep::S3Ca | TheftStep::SealingKeys => "",
    }
}

/// What remains if the step is waived.
fn risk_of(step: TheftStep) -> &'static str {
    match step {
        TheftStep::ShutOut => {
            "Until it is evicted, the node may serve, and gets the new keys and secrets too. It \
             counts as stolen until `keyfall node resume` says that no thief has it: its word proves \
             nothing, and the cluster's folder issues it no certificate. If a thief may have had it \
             since this waiver, report it again, which opens a new incident."
        }
        TheftStep::DataKeys => {
            "The thief may have data keys that still open copies in the cluster."
        }
        TheftStep::BackupKey => {
            "A voter whose backup may be under the stolen key cannot keep it current."
        }
        TheftStep::TenantKeys => "The thief may have keys that still open tenants' data.",
        TheftStep::AdminTokens => {
            "Whoever was in the node while it ran may have admin tokens that still work."
        }
        TheftStep::S3Ca => {
            "The thief can pose as the node to any S3 client that trusts the old CA."
        }
        TheftStep::Ca => "The stolen identity may still be accepted.",
        TheftStep::AccessKeys => {
            "The thief may have S3 secrets that still work. They are at risk until they are replaced, \
             or kept with `keyfall access-key waive`."
        }
        TheftStep::Webhook => "The thief can forge the webhook's events.",
        TheftStep::SealingKeys => NAMES_STAY_EXPOSED,
    }
}

fn replacing_credential_key() -> Standing {
    (StepState::Running, "The cluster is replacing the key from which secrets derive.".into())
}

impl Reporter {
    pub fn incidents(&self) -> Vec<IncidentReport> {
        self.state.view.thefts.iter().map(|(number, theft)| self.incident(*number, theft)).collect()
    }

    pub(super) fn open_incidents(&self) -> Vec<Blocker> {
        let problem = |(number, theft): (&u64, &Arc<Theft>)| {
            let left = self.state.steps_left(theft);
            let steps = Vec::from_iter(left.iter().map(|step| step.to_string())).join(", ");
            let advice = format!(
                "Incident {number}, the theft of {}, has steps that are neither done nor waived: {steps}. \
                 `keyfall incident show {number}` says what to do.",
                self.state.view.name_of_stolen(theft.stolen())
            );
            (!left.is_empty()).then(|| Blocker::new("incident-open", advice))
        };
        self.state.view.thefts.iter().filter_map(problem).collect()
    }

    pub fn incident(&self, number: u64, theft: &Theft) -> IncidentReport {
        let left = self.state.steps_left(theft);
        let step = |&step: &TheftStep| {
            let end = theft.end_of(step).filter(|_| !left.contains(&step));
            let (state, advice) = match end.map(|end| &end.waiver) {
                Some(Some(reason)) => {
                    (StepState::Waived, format!("{} The reason given: {reason}", risk_of(step)))
                }
                Some(None) if theft.is_left_uncontained() => (
                    StepState::Done,
                    format!(
                        "{} That holds only if the thief has got nothing since {} was waived.",
                        result_of(theft, step),
                        theft.steps()[0]
                    ),
                ),
                Some(None) => (StepState::Done, result_of(theft, step).into()),
                None if !theft.awaits(step) && step != TheftStep::Webhook => (
                    StepState::Waiting,
                    "A restore has brought back stolen keys that were destroyed. They are still revoked. \
                     `keyfall status` says what their destruction needs."
                        .into(),
                ),
                None => self.standing_of(theft, step),
            };
            let (ended_at, ended_by) = end.map(|end| (end.act.time, end.act.actor.clone())).unzip();
            StepReport { name: step, state, advice, ended_at, ended_by }
        };
        let (opened, cause) = (theft.opened(), theft.cause());
        let is_fenced =
            |id: &TenantId| self.state.jobs.get(id).is_none_or(|job| job.fenced_at.is_some());
        IncidentReport {
            number,
            stolen: match theft.stolen() {
                Stolen::KeyNode(_) => StolenKind::KeyNode,
                Stolen::StorageNode(_) => StolenKind::StorageNode,
                Stolen::Backup(_) => StolenKind::Backup,
            },
            name: self.state.view.name_of_stolen(theft.stolen()).into(),
            opened_at: opened.time,
            opened_by: opened.actor.clone(),
            reason: cause.reason,
            leaked_at: cause.leaked_at,
            contained: theft.is_contained()
                && (!theft.awaits(TheftStep::TenantKeys)
                    || self.state.keys.tenants_to_reprotect(&self.state.view, theft).is_empty()
                        && self
                            .state
                            .keys
                            .tenants_with_stolen_keys(&self.state.view, theft)
                            .iter()
                            .all(is_fenced)),
            closed: left.is_empty(),
            closed_at: theft.closed_at().filter(|_| left.is_empty()),
            steps: theft.steps().iter().map(step).collect(),
            missing_node: theft.missing_node(),
        }
    }

    /// Whether the leader may record the step as done.
    pub fn is_step_done(&self, theft: &Theft, step: TheftStep) -> bool {
        self.state.is_step_met(theft, step)
            && (step != TheftStep::Ca || self.nodes_with_old_ca().is_empty())
    }

    /// A member that is down may start with its old files, so it counts too.
    fn nodes_with_old_ca(&self) -> BTreeSet<&str> {
        let view = &self.state.view;
        let is_current = |id| {
            let cas = self.loads.get(id).and_then(|load| load.trusted_cas.as_ref());
            cas.is_some_and(|it| Some(&it.bundle) == view.ca_bundle.as_ref() && it.count == 1)
        };
        let members = view.nodes.iter().filter(|(id, _)| !view.is_denied_keys(**id));
        members
            .filter(|(id, _)| !id.is_further_disk() && !is_current(*id))
            .map(|(_, it)| it.node_name())
            .collect()
    }

    /// Whether control would refuse to evict the stolen node now.
    pub fn needs_stolen_node(&self, theft: &Theft) -> bool {
        self.state.view.stolen_disks(theft).into_iter().any(|id| {
            self.state.view.nodes[&id].membership == Membership::Member
                && !self.state.is_safe(Without::Member(id))
        })
    }

    fn standing_of(&self, theft: &Theft, step: TheftStep) -> Standing {
        let waiting = |advice: String| (StepState::Waiting, advice);
        match step {
            _ if self.is_step_done(theft, step) => (StepState::Running, "It is about to end.".into()),
            TheftStep::ShutOut => self.shut_out_standing(theft),
            TheftStep::BackupKey => waiting(format!(
                "Voters keep backups that may be under the stolen key, so those get no new key: {}. \
                 Make a new key with `keyfall backup public-key`. Give each voter that and a new `dir` in \
                 `[backup]`, and restart it. Once the new backups are current, erase the old folders, which \
                 the stolen key still opens, and run `keyfall backup forget PLACE` for each.{}",
                self.state.backups.backups_under_stolen_key(&self.state.view, theft).join(", "),
                match theft.backup_keys {
                    Some(_) => "",
                    None => " If none is under the stolen key, waive this step.",
                }
            )),
            TheftStep::SealingKeys => waiting(format!(
                "{NAMES_STAY_EXPOSED} The thief can read objects' names, metadata, tags and digests, and \
                 the access log, from {}. Contents are not under those keys. Guard those disks, tell the \
                 tenants, and then run `keyfall incident waive sealing-keys --reason TEXT`.",
                match theft.stolen() {
                    Stolen::StorageNode(_) => "the stolen node's disks, and from any copy of them",
                    _ => "any storage node's disk, for ever, also those of objects that are written later",
                }
            )),
            _ if !theft.is_contained() => waiting(format!(
                "It waits for the step {}, until which the thief would get the new secrets too.",
                theft.steps()[0]
            )),
            TheftStep::TenantKeys => self.tenant_keys_standing(theft),
            TheftStep::DataKeys => self.data_keys_standing(theft),
            TheftStep::AdminTokens => waiting(format!(
                "Whoever was in the node while it ran has seen the tokens that it was sent, and an admin's \
                 can add tokens and show any new S3 secret. Take the node's address out of `endpoints` in every \
                 admin config. Make one new admin token with `keyfall admin-token add`, and `keyfall admin-token \
                 remove` all others. There are {}. Add further ones once this step is done. The node's files \
                 have only hashes, so if only those were taken, waive this step.",
                first_few(self.state.view.token_names().collect())
            )),
            TheftStep::S3Ca => waiting(
                "The node's S3 certificate lets the thief pose as it to S3 clients. Before the step ca, run \
                 `keyfall pki new-s3-ca --dir D`, and have clients trust the new s3-ca.pem too. After that \
                 step, have them drop the old one. If you use `s3.certificate`, have its issuer revoke it. The \
                 cluster cannot see what clients trust, so then waive this step. Do that at once if S3 has no TLS."
                    .into(),
            ),
            TheftStep::Ca => waiting(self.ca_advice(theft)),
            TheftStep::AccessKeys => self.access_keys_standing(),
            TheftStep::Webhook if self.state.view.is_credential_key_leaked() => replacing_credential_key(),
            TheftStep::Webhook => waiting(
                "The thief can work out the webhook's secret, and may have its address. Run `keyfall webhook \
                 set URL` again, and give the receiver the new secret."
                    .into(),
            ),
        }
    }

    fn shut_out_standing(&self, theft: &Theft) -> Standing {
        let name = self.state.view.name_of_stolen(theft.stolen());
        let (evict, abandon) = (
            format!("keyfall node evict {}", quoted(name)),
            format!("keyfall node abandon {}", quoted(name)),
        );
        if !self.needs_stolen_node(theft) {
            return (
                StepState::Running,
                format!("The cluster is evicting it. If that lasts, `{evict}` says why."),
            );
        }
        let blockers =
            self.state.view.addressee(name).map(|id| self.refusal_blockers(id, NodeChange::Evict));
        let causes = String::from_iter(
            blockers.iter().flatten().map(|it| format!(" [{}] {}", it.kind, it.advice)),
        );
        let lock = match theft.stolen() {
            Stolen::StorageNode(_) => {
                " It gets no lease and no key, and other nodes refuse its requests. If you need its \
                 copies, waive this step and start it."
            }
            _ => "",
        };
        let advice = format!(
            "The cluster cannot do without {name} yet, and evicts it as soon as it can. Cut it off from the \
             network meanwhile.{lock} `{abandon} --dry-run` says what giving it up would lose.{causes}"
        );
        (StepState::Waiting, advice)
    }

    fn data_keys_standing(&self, theft: &Theft) -> Standing {
        let view = &self.state.view;
        let left = self.state.keys.tenants_with_unrevoked_stolen_keys(view, theft);
        if left.is_empty() {
            return self.tenant_keys_standing(theft);
        }
        let advice = format!(
            "The thief may have the data keys of copies of {}. Run `keyfall key rekey --all`, which puts \
             every copy under a new one. A job that began before shut-out ended does not count, so run \
             it again once such a job is done.",
            first_few(left.iter().map(|id| &*view.tenants[id].name).collect())
        );
        (StepState::Waiting, advice)
    }

    fn tenant_keys_standing(&self, theft: &Theft) -> Standing {
        let (state, left) =
            (&self.state, self.state.keys.tenants_with_stolen_keys(&self.state.view, theft));
        let progress =
            format!("{} tenant(s) have an exposed key that is not destroyed yet.", left.len());
        let obstacle = |id: &TenantId| {
            let (tenant, name) = (&state.view.tenants[id], quoted(&state.view.tenants[id].name));
            if tenant.steering.paused {
                Some(format!("The sweep of {name} is paused: run `keyfall sweep resume {name}`."))
            } else if state.backups.is_operator_awaited(&state.view, *id) {
                Some("The sweeps wait for a backup of the new keys. Run `keyfall backup create`, never with a stolen \
                      backup key, or `keyfall sweep resume --all --without-backup`.".into())
            } else {
                let is_put_off =
                    state.keys.due_versions(&state.view, &state.clock, *id, self.now).len()
                        < tenant.revoked_versions().count();
                is_put_off.then(|| format!("A destruction is put off or not ordered: run `keyfall key destroy {name} --wait`."))
            }
        };
        match left.iter().find_map(obstacle) {
            Some(advice) => (StepState::Waiting, format!("{progress} {advice}")),
            None => (
                StepState::Running,
                format!(
                    "{progress} `keyfall reprotect --all --attach` follows the jobs, and names what holds them up."
                ),
            ),
        }
    }

    fn ca_advice(&self, theft: &Theft) -> String {
        let next = if theft.has_dropped_old_ca() {
            format!(
                "Bring {} the files from `keyfall pki drop-old-ca`, and start those that are down.",
                first_few(self.nodes_with_old_ca())
            )
        } else {
            let first = if theft.has_new_ca() { "" } else { "`keyfall pki new-ca --dir D`, then " };
            format!(
                "Run {first}`keyfall pki renew --dir D --skip-down`, and then `keyfall pki drop-old-ca --dir D \
                 --skip-down`. After each, bring every node but the stolen one its files."
            )
        };
        format!("The stolen identity is valid until the CA is replaced. {next}")
    }

    fn access_keys_standing(&self) -> Standing {
        let Some(KeysAtRisk { which, next, are_all_replaced }) = self.keys_at_risk() else {
            return replacing_credential_key();
        };
        let (state, order) = match are_all_replaced {
            true => (StepState::Running, ""),
            false => (
                StepState::Waiting,
                " Do that after the steps above, and hand out the successors. A shorter overlap is safer, \
                 and `keyfall tenant suspend` shuts a tenant meanwhile.",
            ),
        };
        (state, format!("The thief may have {which}. {next}.{order}"))
    }
}
