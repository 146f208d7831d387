//! When a leader sends entries to a barred voter.
//!
//! Such a voter keeps its vote, and falls behind. So the group outlasts the same faults as with it:
//! once the others cannot commit alone, it gets what it has missed.

/// How long the others may keep an entry waiting.
const PATIENCE_TICKS: u32 = 20;

#[derive(Default)]
pub struct Barring {
    /// The length of log that the others have yet to reach.
    goal: u64,
    waited_ticks: u32,
}

impl Barring {
    /// `others_have` says whether a quorum without the barred voters has that many entries.
    /// Returns whether those voters are needed.
    pub fn handle_tick(&mut self, log_length: u64, others_have: impl Fn(u64) -> bool) -> bool {
        if others_have(self.goal) {
            *self = Self { goal: log_length, waited_ticks: 0 };
        } else {
            self.waited_ticks = self.waited_ticks.saturating_add(1);
        }
        self.waited_ticks >= PATIENCE_TICKS
    }
}
