//! An order is sent to several voters, and one copy may sit out a partition. When it does arrive, it
//! must not undo a later order: drain a node that was resumed, or schedule a cancelled destruction.

use imbl::Vector;
use keyfall_types::to_marked;
use serde::{Deserialize, Serialize};

use super::Command;

/// Far more than operators give while a connection can stay stuck.
const REMEMBERED: usize = 4096;

/// The latest orders that were carried out, of the kinds that another order can undo.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Obeyed(Vector<OrderDigest>);

/// Covers what was ordered too, since a client may use one idempotency key for different orders.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct OrderDigest([u8; 16]);

impl OrderDigest {
    pub fn of(command: &Command) -> Option<Self> {
        let bytes = match command {
            // Each copy has its own salt.
            Command::AddAccessKey { access_key, .. } => to_marked(access_key),
            Command::ScheduleRotation { .. }
            | Command::Steer { .. }
            | Command::Destroy { .. }
            | Command::ChangeNode { .. } => to_marked(command),
            _ => return None,
        };
        let hash = blake3::hash(&bytes);
        hash.as_bytes().first_chunk().copied().map(Self)
    }
}

impl Obeyed {
    pub fn contains(&self, order: OrderDigest) -> bool {
        self.0.contains(&order)
    }

    pub fn remember(&mut self, order: OrderDigest) {
        self.0.push_back(order);
        if self.0.len() > REMEMBERED {
            self.0.pop_front();
        }
    }
}
