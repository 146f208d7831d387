//! What a command does when it concerns several machines. Each function here calls them in turn.
//!
//! The order of the calls is part of the log's meaning, since it decides the order of the audit's
//! entries and which ids the surveys get.

mod administration;
mod departures;
mod format;
mod genesis;
mod groups;
mod incidents;
mod jobs;
mod key_orders;
mod later_keys;
mod later_view;
mod orders;
mod recall;
mod restore;
mod starts;
mod tenants;
mod write_offs;

pub use self::format::RaiseFormat;
pub use self::genesis::check_genesis;
pub use self::restore::{Backup, Progress};
