//! The whole answer to the theft of a node or a backup.

use keyfall_net::requests;
use keyfall_types::{NodeId, Timestamp};
use serde::{Deserialize, Serialize};

use crate::control::ControlResult;
use crate::view::TheftStep;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum StolenKind {
    KeyNode,
    StorageNode,
    Backup,
}

/// Replies with the new incident, or with the one that already answers that theft.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct OpenIncident {
    pub order: super::Order,
    pub kind: StolenKind,
    /// A node's name, or a backup's place.
    pub name: String,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct StepWaiver {
    pub incident: u64,
    pub steps: Vec<TheftStep>,
    pub reason: String,
}

/// Oldest first.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListIncidents;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct IncidentReport {
    pub number: u64,
    pub stolen: StolenKind,
    pub name: String,
    pub opened_at: Timestamp,
    pub opened_by: String,
    pub reason: Option<String>,
    pub leaked_at: Option<Timestamp>,
    /// The thief gets no new secret, and no new data goes under a key that the thief has.
    pub contained: bool,
    pub closed: bool,
    pub closed_at: Option<Timestamp>,
    pub steps: Vec<StepReport>,
    /// The stolen node's id, until an operator says that it is back.
    pub missing_node: Option<NodeId>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StepReport {
    pub name: TheftStep,
    pub state: StepState,
    pub advice: String,
    pub ended_at: Option<Timestamp>,
    pub ended_by: Option<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum StepState {
    Done,
    /// The cluster will finish it by itself.
    Running,
    /// For the operator, or for an earlier step.
    Waiting,
    Waived,
}

requests! {
    OpenIncident => ControlResult<IncidentReport>, "operator.open-incident", Background, [Key];
    ListIncidents => ControlResult<Vec<IncidentReport>>, "operator.incidents", Background, [Key];
}
