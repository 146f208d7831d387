//! S3's object model as a deterministic state machine over ordered rows.
//!
//! The catalog hosts it: each range [`apply`]s committed [`Command`]s and answers [`Query`]s
//! within its bounds. Nothing here reads a clock, draws a random number or does I/O.
//!
//! Rows and commands outlive a release, so they change only as `keyfall_types::format` says.
//! `tests/model/formats.rs` pins both.

mod buckets;
mod client_changes;
mod expiry;
pub mod exposed;
pub mod extents;
mod growth;
mod history;
mod listing;
#[cfg(feature = "memory")]
mod memory;
mod model;
mod reads;
mod reconciling;
mod rows;
mod settings;
mod uploads;
mod writes;

pub use buckets::{
    buckets_with_lifecycle, finish_merge, has_versions, prepare_split, unfinished_buckets,
};
pub use expiry::ExpirySearch;
pub use growth::{Growth, growth};
#[cfg(feature = "memory")]
pub use memory::MemoryRows;
pub use model::*;
pub use rows::{Rows, RowsMut, Scan, Table, split_point};
pub use writes::check_write;

use keyfall_proto::catalog::Span;
use keyfall_types::Revision;

/// Applies a committed command whose position lies in `bounds`. A refusal changes no row.
/// `surveyed` is the revision of the latest survey that the range has begun.
pub fn apply(
    rows: &mut dyn RowsMut,
    bounds: &Span,
    clock: Clock,
    surveyed: Revision,
    command: Command,
) -> Reply {
    match command {
        Command::Home(bucket, change) => buckets::change_home(rows, clock, &bucket, change),
        Command::Install { bucket, state, .. } => {
            Ok(buckets::install(rows, bounds, clock, &bucket, &state).into())
        }
        Command::Object(name, mut change) => {
            let state = buckets::state_for_write(rows, bounds, &name, &mut change)?;
            let reply =
                writes::Writer::new(rows, clock, surveyed, &state.config, &name).apply(change);
            reply.map_err(|refusal| buckets::unless_announced(refusal, &state))
        }
        Command::Discard(name, written) => {
            extents::discard(rows, &name.position(), written, clock.release_time());
            Ok(().into())
        }
    }
}

/// Answers a query whose position lies in `bounds`.
pub fn query(rows: &dyn Rows, bounds: &Span, query: Query) -> Reply {
    match query {
        Query::Home(bucket) => Ok(buckets::home(rows, &bucket)?.into()),
        Query::Lifecycle(bucket) => Ok(settings::get::<Lifecycle>(rows, &bucket)?.into()),
        Query::Cors(bucket) => Ok(settings::get::<Vec<CorsRule>>(rows, &bucket)?.into()),
        Query::BucketStates(span) => Ok(reconciling::states(rows, bounds, &span).into()),
        Query::Buckets { tenant, from, limit } => {
            Ok(listing::buckets(rows, bounds, tenant, &from, limit).into())
        }
        Query::Exposed((tenant, exposure, from, clock)) => {
            Ok(exposed::page(rows, bounds, tenant, &exposure, from, clock).into())
        }
        Query::List(listing) => Ok(listing::page(rows, bounds, &listing)?.into()),
        Query::Version { name, version, bytes } => {
            let config = buckets::config_for_read(rows, bounds, &name)?;
            Ok(reads::version(rows, &config, &name.position(), version, bytes)?.into())
        }
        Query::Chunks(name, piece) => Ok(reads::chunks(rows, &name.position(), piece)?.into()),
        Query::Upload { name, upload, after_part, limit } => {
            buckets::config_for_read(rows, bounds, &name)?;
            Ok(uploads::read(rows, &name.position(), upload, after_part, limit)?.into())
        }
    }
}
