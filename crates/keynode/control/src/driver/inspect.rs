//! What the simulation needs beyond an operator's calls.

use keyfall_proto::control::ControlResult;
use keyfall_raft::Machine;

use super::Control;
use crate::state::{Command, Outcome, State};

impl Control {
    /// Gives this replica's state, and its place in the log, whenever it is called.
    pub fn state_reader(&self) -> impl Fn() -> (u64, State) + Send + Sync + use<> {
        let service = self.service.subscribe();
        move || {
            let replica = &service.borrow().replica;
            (replica.applied().index(), replica.state())
        }
    }

    pub async fn propose(&self, command: Command) -> ControlResult<Outcome> {
        let service = self.service.borrow().clone();
        service.propose(command).await
    }
}
