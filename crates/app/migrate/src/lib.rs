//! Converts what old formats stored in a way that no other crate reads.

mod rows;

pub use self::rows::seal_rows;
