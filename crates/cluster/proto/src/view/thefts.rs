//! The theft of a node or a backup, and how far the answer to it has come.
//!
//! It is in the view, so that it outlasts a restore. Everything in it only ever moves forward,
//! except that the steps which replace secrets begin again once further secrets count as stolen.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use keyfall_types::{KeyVersion, NodeId, Revision, Timestamp};
use serde::{Deserialize, Serialize};

use super::Act;
use crate::audit::CLUSTER_ACTOR;
use crate::operator::Incident;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Stolen {
    KeyNode(NodeId),
    /// With all its disks.
    StorageNode(NodeId),
    /// The backup at this place, and its key.
    Backup(String),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum TheftStep {
    ShutOut,
    BackupKey,
    TenantKeys,
    AdminTokens,
    S3Ca,
    Ca,
    AccessKeys,
    Webhook,
    SealingKeys,
    /// Only an incident that was open in format 8 has it.
    DataKeys,
}

impl fmt::Display for TheftStep {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.serialize(f)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StepEnd {
    pub act: Act,
    /// Why it was left undone.
    pub waiver: Option<String>,
}

/// The moment from which new secrets are out of the thief's reach.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct Containment {
    revision: Revision,
    credential_version: KeyVersion,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
enum CaStage {
    Stolen,
    NewOneMade,
    OldOneDropped,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Theft {
    stolen: Stolen,
    opened: Act,
    ended: BTreeMap<TheftStep, StepEnd>,
    containment: Option<Containment>,
    ca: CaStage,
    /// How the hashes begin of the admin tokens that a stolen key node may have been sent.
    tokens: BTreeSet<String>,
    /// The backups that were known when one was reported as stolen.
    backups: BTreeSet<String>,
    #[serde(default, with = "keyfall_types::since_v8")]
    pub backup_keys: Option<super::StolenBackupKeys>,
    /// An operator has said that the node is back.
    has_returned: bool,
    /// In format 7 a waiver also said that the thief never had what its step replaces.
    #[serde(default, with = "keyfall_types::since_v8")]
    outlasts_waivers: bool,
    #[serde(default, with = "keyfall_types::since_v8")]
    counts_data_keys: bool,
    /// The reason and the time of the theft, if later reports have added to the first.
    #[serde(default, with = "keyfall_types::since_v8")]
    amended: Option<Incident>,
    /// The thief's last token is gone, and the secrets that it could show count as stolen.
    #[serde(default, with = "keyfall_types::since_v8")]
    pub counts_shown_secrets: bool,
}

fn token_mark(entry: &str) -> String {
    entry.chars().take(16).collect()
}

impl Stolen {
    pub fn node(&self) -> Option<NodeId> {
        match self {
            Self::KeyNode(id) | Self::StorageNode(id) => Some(*id),
            Self::Backup(_) => None,
        }
    }
}

impl Theft {
    pub fn new(stolen: Stolen, opened: Act, mut backups: BTreeSet<String>) -> Self {
        backups.retain(|_| stolen.node().is_none());
        let (ended, tokens, has_returned, outlasts_waivers, counts_data_keys) = Default::default();
        Self {
            stolen,
            opened,
            ended,
            containment: None,
            ca: CaStage::Stolen,
            backup_keys: None,
            tokens,
            backups,
            has_returned,
            outlasts_waivers,
            counts_data_keys,
            amended: None,
            counts_shown_secrets: false,
        }
    }

    /// Takes up the rules of format 8. An incident that has closed gets no further step.
    pub fn enter_format_8(&mut self) {
        self.counts_data_keys |= self.is_open();
        self.outlasts_waivers = true;
    }

    /// Whether a waiver in format 7 has said that the thief never had what the step replaces.
    fn is_denied(&self, step: TheftStep) -> bool {
        !self.outlasts_waivers && self.is_waived(step)
    }

    pub fn stolen(&self) -> &Stolen {
        &self.stolen
    }

    /// The node that the thief still has, as far as anybody has said.
    pub fn missing_node(&self) -> Option<NodeId> {
        self.stolen.node().filter(|_| !self.has_returned && !self.is_denied(TheftStep::ShutOut))
    }

    pub fn note_return(&mut self) {
        self.has_returned = true;
    }

    pub fn opened(&self) -> &Act {
        &self.opened
    }

    pub fn cause(&self) -> Incident {
        self.amended.as_ref().or(self.opened.incident.as_deref()).cloned().unwrap_or_default()
    }

    /// Takes the earlier time from a later report, and its reason if there was none.
    pub fn amend(&mut self, later: &Incident) {
        let known = self.cause();
        let is_earlier =
            later.leaked_at.is_some_and(|time| known.leaked_at.is_none_or(|it| time < it));
        let dated = if is_earlier { later } else { &known };
        let reason = known.reason.clone().or_else(|| later.reason.clone());
        let cause = Incident { reason, ..dated.clone() };
        if cause != known {
            self.amended = Some(cause);
        }
    }

    /// In the safe order. The first contains the theft, and no secret is replaced before it has ended.
    pub fn steps(&self) -> &'static [TheftStep] {
        use TheftStep::*;
        match self.stolen {
            Stolen::KeyNode(_) => {
                &[ShutOut, TenantKeys, AdminTokens, Ca, AccessKeys, Webhook, SealingKeys]
            }
            // It gets no tenant's key, but it can ask for any S3 secret, and its copies' data keys.
            Stolen::StorageNode(_) if self.counts_data_keys => {
                &[ShutOut, DataKeys, S3Ca, Ca, AccessKeys, SealingKeys]
            }
            Stolen::StorageNode(_) => &[ShutOut, S3Ca, Ca, AccessKeys, SealingKeys],
            Stolen::Backup(_) => &[BackupKey, TenantKeys, AccessKeys, Webhook, SealingKeys],
        }
    }

    pub fn end_of(&self, step: TheftStep) -> Option<&StepEnd> {
        self.ended.get(&step)
    }

    pub fn is_waived(&self, step: TheftStep) -> bool {
        self.end_of(step).is_some_and(|end| end.waiver.is_some())
    }

    /// Whether the first step was waived, so that the thief may have got later secrets too.
    pub fn is_left_uncontained(&self) -> bool {
        self.is_waived(self.steps()[0])
    }

    /// Whether the cluster may have a step to finish, or a stolen key that no routine job may take.
    pub fn needs_watching(&self) -> bool {
        self.is_open() || self.outlasts_waivers && self.is_waived(TheftStep::TenantKeys)
    }

    pub fn open_steps(&self) -> impl Iterator<Item = TheftStep> {
        self.steps().iter().copied().filter(|step| !self.ended.contains_key(step))
    }

    pub fn awaits(&self, step: TheftStep) -> bool {
        self.open_steps().any(|open| open == step)
    }

    pub fn is_open(&self) -> bool {
        self.open_steps().next().is_some()
    }

    pub fn closed_at(&self) -> Option<Timestamp> {
        self.ended.values().map(|end| end.act.time).max().filter(|_| !self.is_open())
    }

    pub fn end(&mut self, step: TheftStep, end: StepEnd) {
        self.ended.insert(step, end);
    }

    pub fn contain(&mut self, revision: Revision, credential_version: KeyVersion) {
        self.containment.get_or_insert(Containment { revision, credential_version });
    }

    pub fn is_contained(&self) -> bool {
        self.containment.is_some()
    }

    /// Whether the thief may have a key that was made at this revision.
    pub fn may_have_key_from(&self, made: Revision) -> bool {
        self.containment.is_none_or(|it| made <= it.revision)
    }

    /// The same for a secret that derives from this version of the credential key.
    pub fn may_have_secrets_of(&self, version: KeyVersion) -> bool {
        self.containment.is_none_or(|it| version <= it.credential_version)
    }

    /// The thief may have been shown the secrets that derive from this version too.
    pub fn suspect_secrets_of(&mut self, version: KeyVersion) {
        if let Some(it) = self.containment.as_mut().filter(|it| it.credential_version < version) {
            it.credential_version = version;
            self.ended.retain(|step, end| {
                // The cluster's own waiver only says that some of the earlier secrets were kept.
                let is_own = self.outlasts_waivers && end.act.actor == CLUSTER_ACTOR;
                end.waiver.is_some() && !is_own
                    || !matches!(step, TheftStep::AccessKeys | TheftStep::Webhook)
            });
        }
    }

    pub fn suspect_tokens<'a>(&mut self, entries: impl Iterator<Item = &'a String>) {
        if self.steps().contains(&TheftStep::AdminTokens) {
            self.tokens.extend(entries.map(|entry| token_mark(entry)));
        }
    }

    pub fn may_have_token(&self, entry: &str) -> bool {
        !self.is_denied(TheftStep::AdminTokens) && self.tokens.contains(&token_mark(entry))
    }

    /// Any known one may be it, if the operator gave a place that control did not know.
    pub fn may_be_stolen_backup(&self, place: &str) -> bool {
        matches!(&self.stolen, Stolen::Backup(stolen)
            if stolen == place || self.may_open_backup(place) && !self.may_open_backup(stolen))
    }

    pub fn may_open_backup(&self, place: &str) -> bool {
        self.backups.contains(place)
    }

    /// A new CA counts only once the node is shut out, since a renewal before that covers the node too.
    pub fn note_pki_step(&mut self, step: &str) {
        match (step, self.ca) {
            ("new-ca", CaStage::Stolen) if self.is_contained() => self.ca = CaStage::NewOneMade,
            ("drop-old-ca", CaStage::NewOneMade) => self.ca = CaStage::OldOneDropped,
            _ => {}
        }
    }

    pub fn has_new_ca(&self) -> bool {
        self.ca >= CaStage::NewOneMade
    }

    pub fn has_dropped_old_ca(&self) -> bool {
        self.ca == CaStage::OldOneDropped
    }

    /// Adds what a disk remembers. Returns false if that is of another theft.
    pub fn merge(&mut self, other: &Self) -> bool {
        let is_same = (&self.stolen, &self.opened) == (&other.stolen, &other.opened);
        if is_same {
            let mut other = other.clone();
            self.outlasts_waivers |= other.outlasts_waivers;
            self.counts_data_keys |= other.counts_data_keys;
            for it in [self.containment, other.containment].into_iter().flatten() {
                self.suspect_secrets_of(it.credential_version);
                other.suspect_secrets_of(it.credential_version);
            }
            for (step, end) in other.ended {
                // An operator may have waived a step that was done, once a restore had undone it.
                if self.end_of(step).is_none_or(|it| it.waiver.is_none() && end.waiver.is_some()) {
                    self.end(step, end);
                }
            }
            self.containment = self.containment.max(other.containment);
            self.ca = self.ca.max(other.ca);
            other.amended.inspect(|cause| self.amend(cause));
            self.counts_shown_secrets |= other.counts_shown_secrets;
            self.has_returned |= other.has_returned;
            self.tokens.extend(other.tokens);
        }
        is_same
    }
}
