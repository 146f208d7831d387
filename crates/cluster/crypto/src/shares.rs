//! Replicated secret sharing of a data key among the voters, who need not talk to each other.
//!
//! The key is masked with one pad for each largest minority, and that minority's members withhold
//! the pad. So every majority gives all pads, and no minority does. The pads are keyed BLAKE3 of all
//! that describes the read, so those of any other read are of no use.

use keyfall_proto::keys::{DataKey, Envelope, KeyBytes, KeyMaterial, KeyShare, ReadId, Sharers};
use keyfall_types::NodeId;
use zeroize::Zeroizing;

use crate::wrap::traceless;

/// All that a share is bound to.
#[derive(Clone, Copy)]
pub struct SharedRead<'a> {
    pub sharers: &'a Sharers,
    pub custodian: NodeId,
    pub nonce: [u8; 16],
    /// Its place in the call.
    pub index: u32,
    pub envelope: &'a Envelope,
}

impl SharedRead<'_> {
    /// Only the last part varies in length, so no two reads have the same bytes.
    fn to_bytes(self) -> Vec<u8> {
        let Envelope { tenant, version, chunk, wrapped } = self.envelope;
        let mut bytes = Vec::with_capacity(256);
        bytes.extend(self.custodian.0.to_le_bytes());
        bytes.extend(self.nonce);
        bytes.extend(self.index.to_le_bytes());
        bytes.extend(tenant.0.to_le_bytes());
        bytes.extend(version.0.to_le_bytes());
        bytes.extend(chunk.0);
        bytes.extend(wrapped.sealed);
        bytes.extend(wrapped.tag);
        for (node, incarnation, start) in &self.sharers.0 {
            bytes.extend(node.0.to_le_bytes());
            bytes.extend(incarnation.0.to_le_bytes());
            bytes.extend(start.0.to_le_bytes());
        }
        bytes
    }
}

/// Derived from a tenant key, so that it is destroyed with it.
pub(crate) struct SharingKey(KeyBytes);

impl SharingKey {
    pub fn new(material: &KeyMaterial) -> Self {
        Self(traceless(|| (&blake3::derive_key("keyfall 2027-01 key shares", &*material.0)).into()))
    }

    pub fn share(&self, key: DataKey, read: SharedRead, place: usize) -> KeyShare {
        let largest_minority = read.sharers.majority() as u32 - 1;
        let sets = 0..1u32 << read.sharers.0.len();
        let minorities = sets.filter(|set| set.count_ones() == largest_minority);
        let mut stream = Zeroizing::new(vec![0; minorities.clone().count() * 32 + 8]);
        let context = read.to_bytes();
        traceless(|| {
            blake3::Hasher::new_keyed(&self.0).update(&context).finalize_xof().fill(&mut stream);
        });
        let ((pads, id), DataKey(mut masked)) = (stream.as_chunks(), key);
        pads.iter().for_each(|pad| apply(&mut masked, pad));
        let give =
            |(minority, pad): (u32, _)| (minority >> place & 1 == 0).then(|| KeyBytes::from(pad));
        KeyShare {
            read: ReadId(id.try_into().expect("eight bytes follow the pads")),
            masked,
            pads: minorities.zip(pads).map(give).collect(),
        }
    }
}

fn apply(key: &mut [u8; 32], pad: &[u8; 32]) {
    key.iter_mut().zip(pad).for_each(|(byte, pad)| *byte ^= pad);
}

/// `None` unless these are a majority's shares for one read, and agree.
pub fn combine_shares(shares: &[&KeyShare]) -> Option<DataKey> {
    let first = shares.first()?;
    if !shares.iter().all(|share| share.read == first.read && share.masked == first.masked) {
        return None;
    }
    let mut key = first.masked.clone();
    for nth in 0..first.pads.len() {
        apply(&mut key, shares.iter().find_map(|share| share.pads.get(nth)?.as_deref())?);
    }
    Some(DataKey(key))
}

#[cfg(test)]
mod tests {
    use keyfall_types::{ChunkId, Incarnation, KeyVersion, Start, TenantId};

    use super::*;
    use crate::{TenantKey, random_material};

    fn sharers(count: u32) -> Sharers {
        Sharers((1..=count).map(|id| (NodeId(id), Incarnation::FIRST, Start(1))).collect())
    }

    fn minted() -> (TenantKey, DataKey, Envelope) {
        let cipher = TenantKey::new(TenantId(1), KeyVersion(1), &random_material());
        let minted = cipher.mint(&[ChunkId::random()], NodeId(1)).remove(0);
        (cipher, minted.key.clone(), minted.envelope(TenantId(1)))
    }

    fn read<'a>(sharers: &'a Sharers, envelope: &'a Envelope) -> SharedRead<'a> {
        SharedRead { sharers, custodian: NodeId(9), nonce: [1; 16], index: 0, envelope }
    }

    #[test]
    fn every_majority_yields_the_key_and_every_minority_lacks_a_pad() {
        let (cipher, key, envelope) = minted();
        for count in 2..=7 {
            let sharers = sharers(count);
            let share = |place| cipher.share(key.clone(), read(&sharers, &envelope), place);
            let all = Vec::from_iter((0..count as usize).map(share));
            for set in 0..1u32 << count {
                let places = (0..all.len()).filter(|place| set >> place & 1 == 1);
                // A voter that answers twice counts once.
                let some = Vec::from_iter(places.flat_map(|place| [&all[place]; 2]));
                let expected = (set.count_ones() * 2 > count).then(|| key.clone());
                assert_eq!(combine_shares(&some), expected, "{set:b} of {count}");
            }
        }
    }

    #[test]
    fn reads_that_differ_in_anything_have_no_pad_in_common() {
        let ((cipher, key, envelope), three) = (minted(), sharers(3));
        let changed = |change: fn(&mut (NodeId, Incarnation, Start))| {
            let mut sharers = three.clone();
            change(&mut sharers.0[2]);
            sharers
        };
        let other_voters = [
            sharers(4),
            changed(|it| it.0 = NodeId(4)),
            changed(|it| it.1 = Incarnation(2)),
            changed(|it| it.2 = Start(2)),
        ];
        let other_copy = cipher.mint(&[envelope.chunk], NodeId(1))[0].envelope(envelope.tenant);
        let one = read(&three, &envelope);
        let others = [
            SharedRead { custodian: NodeId(8), ..one },
            SharedRead { nonce: [2; 16], ..one },
            SharedRead { index: 1, ..one },
            SharedRead { envelope: &other_copy, ..one },
        ];
        let first = cipher.share(key.clone(), one, 0);
        for other in others.into_iter().chain(other_voters.iter().map(|it| read(it, &envelope))) {
            let second = cipher.share(key.clone(), other, 1);
            assert!(second.pads.iter().all(|pad| pad.is_none() || !first.pads.contains(pad)));
            assert_eq!(combine_shares(&[&first, &second]), None);
            let relabelled = KeyShare { pads: second.pads, ..first.clone() };
            assert_ne!(combine_shares(&[&first, &relabelled]), Some(key.clone()));
        }
    }
}
