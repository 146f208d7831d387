//! The nonce of a registration that has had no answer, in memory that outlives the process.
//!
//! Control may number a start whose process dies before it hears so. To a restart proof, that gap looks
//! like a copy that ran elsewhere. With the nonce, the next process asks whether the start was this machine's.

use std::io;
use std::sync::Arc;

use keyfall_disk::{Disk, Format};
use keyfall_types::NodeId;
use serde::{Deserialize, Serialize};

#[derive(Serialize, Deserialize)]
struct Nonce(u64);

impl Format for Nonce {
    const MAGIC: [u8; 4] = *b"KFUR";
    const VERSION: u16 = 5;
}

pub(crate) struct UnansweredNote {
    memory: Option<Arc<dyn Disk>>,
    name: String,
}

impl UnansweredNote {
    pub fn new(memory: Option<Arc<dyn Disk>>, node: NodeId) -> Self {
        Self { memory, name: format!("unanswered-{}", node.0) }
    }

    pub fn read(&self) -> Option<u64> {
        self.memory.as_ref()?.load(&self.name).ok()?.map(|Nonce(nonce)| nonce)
    }

    /// Without the note, a crash at the wrong moment only costs the proof.
    pub fn write(&self, nonce: u64) {
        if let Some(Err(error)) = self.memory.as_ref().map(|it| it.save(&self.name, &Nonce(nonce)))
        {
            tracing::warn!(%error, "cannot note this registration in the restart proof");
        }
    }

    /// The start must do nothing unless this succeeds, since the next would take it for idle.
    pub fn remove(&self) -> io::Result<()> {
        let removed = self.memory.as_ref().map_or(Ok(()), |it| it.remove(&self.name));
        // Memory that can be neither read nor changed must stop no start.
        if self.read().is_some() { removed } else { Ok(()) }
    }
}
