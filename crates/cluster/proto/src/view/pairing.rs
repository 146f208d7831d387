//! The pairs of gateways that format 3 had. Nothing uses them, but views and logs have their bytes.

use std::collections::BTreeMap;
use std::sync::Arc;

use keyfall_types::{NodeId, Revision};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Pairing {
    pub since: Revision,
    pub partners: Arc<BTreeMap<NodeId, NodeId>>,
}
