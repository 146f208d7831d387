//! The store on an in-memory disk that fails, and on a real one.

mod door;
mod faults;
mod fixture;
mod format;
mod index;
mod reload;
mod segments;
