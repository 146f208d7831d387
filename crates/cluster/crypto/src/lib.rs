//! Every use of a cipher: a root key seals tenant keys, which wrap data keys, which seal chunks.

mod public;
mod record;
mod sealing;
mod shares;
mod wrap;

pub use public::{Envelope, PublicKey};
pub use record::{
    OpenError, TAG_BYTES, digest, header_for, open, open_in_place, open_into, rekeyed, seal,
    seal_in_place,
};
pub use sealing::SealingKey;
pub use shares::{SharedRead, combine_shares};
pub use wrap::{
    RootKey, SealedKey, TenantKey, derive_secret, fingerprint, node_sealing_key, random_material,
};
