//! Moves copies from their old data keys to fresh ones, and checks the result (rule 2).

use keyfall_crypto::{check_shard, open_in_place, open_into, rekeyed, seal_in_place};
use keyfall_key_client::{CustodianKeys, KeyClient};
use keyfall_proto::chunk::RecordHeader;
use keyfall_proto::keys::{DataKey, Envelope, KeyError, MintedKey, Purpose};
use keyfall_types::TenantId;

/// What `fetch_keys` makes.
pub const CALLS_PER_FETCH: u64 = 3;

/// Why a copy was not rewritten.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    /// It was not read whole, or did not open to its digest. It must be examined by itself.
    OldRecord,
    /// The old record may be sound. Another try, with other keys, may work.
    NewRecord,
}

/// The keys for one copy.
pub struct Rekey {
    old: DataKey,
    pub new: MintedKey,
    /// What a second key node made of `new.wrapped`.
    check: DataKey,
}

/// Keys for copies of one tenant, in order. All the new ones have one version.
pub async fn fetch_keys(
    keys: &KeyClient,
    custodian: &CustodianKeys,
    tenant: TenantId,
    envelopes: Vec<Envelope>,
    purpose: Purpose,
) -> Result<Vec<Result<Rekey, Flaw>>, KeyError> {
    fetch_each_key(keys, custodian, tenant, envelopes, purpose).await?.into_iter().collect()
}

/// Like [`fetch_keys`], but a copy whose own key is refused or lost fails no other.
pub async fn fetch_each_key(
    keys: &KeyClient,
    custodian: &CustodianKeys,
    tenant: TenantId,
    envelopes: Vec<Envelope>,
    purpose: Purpose,
) -> Result<Vec<Result<Result<Rekey, Flaw>, KeyError>>, KeyError> {
    let chunks = envelopes.iter().map(|envelope| envelope.chunk).collect();
    let fresh = async {
        let minted = keys.mint_for(tenant, chunks).await?;
        let envelopes = minted.iter().map(|key| key.envelope(tenant)).collect();
        let checks = keys.unwrap_many(envelopes, minted.first().map(|key| key.minted_by)).await?;
        Ok(minted.into_iter().zip(checks))
    };
    let (fresh, old) = tokio::try_join!(fresh, custodian.unwrap_many(envelopes, purpose))?;
    let combine = |((new, check), old)| match (old, check) {
        (Ok(old), Ok(check)) => Ok(Ok(Rekey { old, new, check })),
        (Err(KeyError::BadWrap), _) => Ok(Err(Flaw::OldRecord)),
        (_, Err(KeyError::BadWrap)) => Ok(Err(Flaw::NewRecord)),
        (Err(error), _) | (_, Err(error)) => Err(error),
    };
    Ok(fresh.zip(old).map(combine).collect())
}

impl Rekey {
    /// Turns the old ciphertext into the new, in place. Returns the new header.
    pub fn reseal(&self, header: RecordHeader, body: &mut [u8]) -> Result<RecordHeader, Flaw> {
        open_in_place(&self.old, &header, body).map_err(|_| Flaw::OldRecord)?;
        let header = rekeyed(header, &self.new);
        seal_in_place(&self.new.key, &header, body);
        Ok(header)
    }

    /// Opens the new record as a later reader would. One digest, taken here at the very end,
    /// catches both a forged old record and a bit that flipped on the way.
    pub fn check(
        &self,
        header: &RecordHeader,
        ciphertext: &[u8],
        scratch: &mut [u8],
    ) -> Result<(), Flaw> {
        let stored = (header.chunk.id, header.key_version, header.wrapped_key);
        if stored != (self.new.chunk, self.new.version, self.new.wrapped) {
            return Err(Flaw::NewRecord);
        }
        let plaintext =
            open_into(&self.check, header, ciphertext, scratch).map_err(|_| Flaw::NewRecord)?;
        check_shard(&header.chunk, header.shard, plaintext).map_err(|_| Flaw::OldRecord)
    }
}
