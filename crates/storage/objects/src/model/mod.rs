//! The types that the rest of the node sees: what is stored, and what may be asked of it.

mod bucket;
mod command;
mod cors;
mod lifecycle;
mod lock;
mod object;
mod query;
mod reply;

pub use bucket::*;
pub use command::*;
pub use cors::*;
pub use lifecycle::*;
pub use lock::*;
pub use object::*;
pub use query::*;
pub use reply::*;
