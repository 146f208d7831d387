//! What the simulation needs beyond an operator's calls.

use keyfall_proto::control::ControlResult;
use keyfall_raft::Machine;

use super::Control;
use crate::state::{Command, Outcome, State};

impl Control {
    /// This replica's state, and its place in the log.
    pub fn applied_state(&self) -> (u64, State) {
        let replica = &self.service.borrow().replica;
        (replica.applied().index(), replica.state())
    }

    pub async fn propose(&self, command: Command) -> ControlResult<Outcome> {
        let service = self.service.borrow().clone();
        service.propose(command).await
    }
}
