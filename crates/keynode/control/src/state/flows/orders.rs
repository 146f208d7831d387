//! Runs each order once, however many copies of it the log holds.

use keyfall_proto::control::ControlResult;
use keyfall_proto::operator::RecordBackup;
use keyfall_types::FormatVersion;

use crate::state::orders::{Subject, numbered};
use crate::state::{Command, KeyCommand, Outcome, State, access};

impl State {
    pub(in crate::state) fn dispatch_once(&mut self, command: Command) -> ControlResult<Outcome> {
        if self.format() < FormatVersion::V5 || self.orders.is_from_format_4(&self.view, &command) {
            return self.dispatch_as_format_4(command);
        }
        let Some(order) = numbered(&command).cloned() else { return self.dispatch_again(command) };
        self.orders.check_key(&order)?;
        if self.orders.is_done(&order) {
            // Success must mean that the access key is refused now, even if it was made again
            // meanwhile.
            return match command {
                Command::RevokeAccessKey { ref access_key, .. }
                    if self.view.access_keys.contains_key(access_key) =>
                {
                    access::check_token(&self.view, &order).and_then(|()| self.dispatch(command))
                }
                _ => Ok(Outcome::Done),
            };
        }
        self.orders.check_earlier_outcome(&self.view, &order)?;
        access::check_token(&self.view, &order)?;
        let subject = Subject::of(&command);
        let makes_tenants = matches!(command, Command::CreateTenants { .. });
        let revision = if makes_tenants { self.view.next_revision() } else { self.view.revision };
        let outcome = self.dispatch(command);
        self.orders.log_outcome(&order, subject, revision, &outcome);
        outcome
    }

    /// Runs a command whose repeats apply too. A backup's beginning still takes its idempotency
    /// key.
    fn dispatch_again(&mut self, command: Command) -> ControlResult<Outcome> {
        let order = match &command {
            Command::Keys(KeyCommand::Backup(RecordBackup { order, .. }))
                if order.key.is_some() && self.format() >= FormatVersion::V6 =>
            {
                order.clone()
            }
            _ => return self.dispatch(command),
        };
        self.orders.check_key(&order)?;
        let (subject, revision) = (Subject::of(&command), self.view.revision);
        let outcome = self.dispatch(command)?;
        self.orders.log_beginning(&order, subject, revision);
        Ok(outcome)
    }

    fn dispatch_as_format_4(&mut self, command: Command) -> ControlResult<Outcome> {
        let Some(ticket) = self.orders.admit_as_format_4(&self.view, &command)? else {
            return Ok(Outcome::Done);
        };
        let outcome = self.dispatch(command);
        self.orders.remember_as_format_4(&self.view, ticket, outcome.is_ok());
        outcome
    }
}
