//! Every use of a cipher: a root key seals tenant keys, which wrap data keys, which seal chunks.
//! Also the erasure codes, since what a record may hold decides whether its nonce is safe.

mod public;
mod record;
mod sealing;
mod shards;
mod shares;
mod wrap;

pub use public::{Envelope, PublicKey};
pub use record::{
    OpenError, TAG_BYTES, open, open_in_place, open_into, rekeyed, seal, seal_in_place,
    seal_rebuilt, seal_shards,
};
pub use sealing::SealingKey;
pub use shards::{
    BadShard, DecodeError, Decoder, Encoded, WrongAnswer, body_len, check_known_answers,
    check_shard, digest,
};
pub use shares::{SharedRead, combine_shares};
pub use wrap::{
    RootKey, SealedKey, TenantKey, derive_secret, fingerprint, node_sealing_key, random_backup_key,
    random_material,
};
