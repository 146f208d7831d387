//! The state machine and the planner, with no network and no clock.

mod catalog;
mod destruction;
mod disks;
mod early_surveys;
mod health;
mod heirs;
mod key_nodes;
mod keys;
mod nodes;
mod orders;
mod outages;
mod pins;
mod placement;
mod restore;
mod safety;
mod status;
mod world;
