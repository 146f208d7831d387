//! Fetching control's whole state, for a backup.

use std::time::Duration;

use keyfall_proto::control::ControlResult;
use keyfall_proto::operator::{Order, ReadControlState};

use crate::Member;

/// The leader encodes all of the state before it sends the first piece.
const LONGEST_CALL: Duration = Duration::from_mins(2);

impl Member {
    pub async fn read_control_state(&self) -> ControlResult<Vec<u8>> {
        let (id, mut state) = (Order::by("").id, Vec::new());
        loop {
            let read = ReadControlState { id, offset: state.len() as u64 };
            let piece = self.call_control_for(read, LONGEST_CALL).await?;
            state.extend_from_slice(&piece.bytes);
            if state.len() as u64 >= piece.total_bytes {
                return Ok(state);
            }
        }
    }
}
