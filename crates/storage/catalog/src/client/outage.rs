//! Whether a range has stopped answering one kind of this gateway's requests.
//!
//! Requests for such a range are refused at once, so that they take no places from other ranges' and
//! store no chunks in vain. The overdue request stays open, and so finds the end of the outage.

use std::sync::{Arc, Weak};

use tokio::time::Instant;

#[derive(Default)]
pub struct Outage {
    answered: Option<Instant>,
    /// The overdue request holds the other end.
    overdue: Weak<()>,
}

impl Outage {
    pub fn handle_answer(&mut self, now: Instant) {
        *self = Self { answered: Some(now), overdue: Weak::new() };
    }

    /// The outage lasts at most while the result is kept.
    pub fn handle_overdue(&mut self, began: Instant) -> Arc<()> {
        let open = self.overdue.upgrade().unwrap_or_default();
        if self.answered <= Some(began) {
            self.overdue = Arc::downgrade(&open);
        }
        open
    }

    pub fn lasts(&self) -> bool {
        self.overdue.strong_count() > 0
    }
}
