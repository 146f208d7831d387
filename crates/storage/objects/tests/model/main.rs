//! The object model, on ranges in memory that split at will.

mod buckets;
mod contents;
mod exposed;
mod formats;
mod imports;
mod lifecycle;
mod locks;
mod ranges;
mod versions;
