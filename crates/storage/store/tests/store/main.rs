//! The store on an in-memory disk that fails, and on a real one.

extern crate keyfall_replay; // Seeds the tests' randomness.

mod door;
mod faults;
mod fixture;
mod format;
mod index;
mod reload;
mod seats;
mod segments;
