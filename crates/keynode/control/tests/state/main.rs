//! The state machine and the planner, with no network and no clock.

mod catalog;
mod client_waits;
mod destruction;
mod disks;
mod early_surveys;
mod events;
mod finish_line;
mod growth;
mod growth_model;
mod health;
mod heirs;
mod job_model;
mod key_nodes;
mod keys;
mod limping;
mod nodes;
mod orders;
mod outages;
mod pins;
mod placement;
mod restore;
mod safety;
mod several_disks;
mod status;
mod timelines;
mod world;
