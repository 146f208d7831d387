//! The state machine and the planner, with no network and no clock.

mod catalog;
mod destruction;
mod keys;
mod nodes;
mod placement;
mod status;
mod world;
