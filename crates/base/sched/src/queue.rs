//! Orders waiting work so that classes get bytes in proportion to their weights. No clock and no I/O.
//!
//! This is start-time fair queueing (Goyal, Vin and Cheng, 1996). A class that was idle joins at the
//! present virtual time, so it saves nothing up.

use std::collections::BTreeMap;

use crate::Class;

/// A place in the queue: the virtual time at which it is due, and a number that breaks ties.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Ticket(u64, u64);

pub struct FairQueue<T> {
    waiting: BTreeMap<Ticket, T>,
    /// When the last that was served was due.
    now: u64,
    /// When each class's next will be.
    due: [u64; Class::ALL.len()],
    joined: u64,
}

impl<T> Default for FairQueue<T> {
    fn default() -> Self {
        Self { waiting: BTreeMap::new(), now: 0, due: Default::default(), joined: 0 }
    }
}

impl<T> FairQueue<T> {
    pub fn join(&mut self, class: Class, bytes: usize, bytes_per_s: f64, waiter: T) -> Ticket {
        let due = &mut self.due[class as usize];
        self.joined += 1;
        let ticket = Ticket(self.now.max(*due), self.joined);
        *due = ticket.0 + (bytes as f64 * 1e9 / bytes_per_s) as u64;
        self.waiting.insert(ticket, waiter);
        ticket
    }

    pub fn first(&self) -> Option<(Ticket, &T)> {
        self.waiting.first_key_value().map(|(ticket, waiter)| (*ticket, waiter))
    }

    pub fn serve(&mut self, ticket: Ticket) {
        self.now = self.now.max(ticket.0);
        self.leave(ticket);
    }

    pub fn leave(&mut self, ticket: Ticket) {
        self.waiting.remove(&ticket);
    }
}
