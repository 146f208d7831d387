//! A storage node's calls to the key service: batched, hedged, pooled and cached.

mod batcher;
mod cache;
mod client;
mod custodian;
mod fake;
mod pools;
mod router;

pub use client::KeyClient;
pub use custodian::CustodianKeys;
pub use fake::FakeKeyService;
