//! Whole hosts, with real files, over the in-memory network and a paused clock.

extern crate keyfall_replay; // Seeds the tests' randomness.

mod absences;
mod calls;
mod chaos;
mod cluster;
mod copies;
mod journal;
mod leadership;
mod log;
mod membership;
mod proof;
mod restart;
mod splits;
