//! The disks of one node. Each calls and is called under an id of its own, and stops by itself, but
//! they share the node's listener, certificates and connections.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::RwLock;
use serde::{Deserialize, Serialize};
use tokio::runtime::Handle;

use crate::net::Host;
use crate::{Net, RpcError};

/// The disks at the two ends of a call. The certificates name the nodes, so none can speak for another's disk.
#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Ends {
    pub from: u8,
    pub to: u8,
}

/// The latest start of each disk, by its number. Empty on a node with one disk.
pub(crate) type Disks = RwLock<BTreeMap<u8, Arc<Host>>>;

/// How a disk is joined to its node.
pub(crate) struct Attachment {
    pub node: Arc<Host>,
    /// Connections run here, since they outlive any disk.
    pub node_runtime: Handle,
    pub runtime: Handle,
}

impl Host {
    /// Whoever serves the calls to that disk of this node.
    pub fn disk(self: &Arc<Self>, number: u8) -> Result<Arc<Self>, RpcError> {
        match self.disks.read().get(&number) {
            Some(disk) if !disk.stopped.is_cancelled() => Ok(disk.clone()),
            None if number == 0 => Ok(self.clone()),
            _ => Err(RpcError::Unreachable(format!("disk {number} of node {} is down", self.id))),
        }
    }
}

impl Net {
    /// For a start of one of this node's disks, whose calls are served on `runtime` until its own
    /// [`Self::shutdown`]. Call it on the runtime that the node listens on.
    #[must_use]
    pub fn for_disk(&self, number: u8, runtime: Handle) -> Self {
        let (node, node_runtime) = (self.host.clone(), Handle::current());
        let attachment = Attachment { node, node_runtime, runtime };
        let host = Host::with(self.me().node().disk(number).member(), Some(attachment));
        self.host.disks.write().insert(number, host.clone());
        Self { host, ..self.clone() }
    }

    /// The same disk, under the identity that `other` has.
    #[must_use]
    pub fn with_identity_of(&self, other: &Self) -> Self {
        Self { host: self.host.clone(), ..other.clone() }
    }
}
