//! A storage node's calls to the key service: batched, hedged, pooled and cached.

mod batcher;
mod cache;
mod client;
mod custodian;
#[cfg(feature = "fake")]
mod fake;
mod pools;
mod router;
mod shares;
mod signer;

pub use client::KeyClient;
pub use custodian::CustodianKeys;
#[cfg(feature = "fake")]
pub use fake::FakeKeyService;
pub use signer::{Signer, SigningKey};
