//! Durable files.

mod small_file;

pub use small_file::{Format, FormatError, create_dir, remove, replace, sync_dir};
