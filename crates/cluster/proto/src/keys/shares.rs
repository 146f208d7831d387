//! A read under a revoked key in one round trip: each voter audits it, and gives a share of the key.

use keyfall_net::requests;
use keyfall_types::{Incarnation, NodeId, Start};
use serde::{Deserialize, Serialize};

use crate::keys::{KeyBytes, KeyError, Keys, Unwrap};
use crate::view::ClusterView;

/// A share has 20 pads with seven voters, and would have 70 with nine.
const MOST_SHARERS: usize = 7;

/// The processes of the voters, of which any majority's shares make a key.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Sharers(pub Vec<(NodeId, Incarnation, Start)>);

impl Sharers {
    /// `None` if keys are not shared. A sole voter's audit needs a second disk, which has no vote.
    pub fn of(view: &ClusterView) -> Option<Self> {
        let process = |id| (id, view.nodes[&id].incarnation, view.nodes[&id].start);
        let voters = Vec::from_iter(view.key_voters().map(process));
        let shares = (2..=MOST_SHARERS).contains(&voters.len());
        shares.then_some(Self(voters))
    }

    pub fn majority(&self) -> usize {
        self.0.len() / 2 + 1
    }

    pub fn place_of(&self, node: NodeId) -> Option<usize> {
        self.0.iter().position(|(id, ..)| *id == node)
    }
}

/// For clients' reads only. A voter answers once its own disk has synced the audit's entries.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ShareKeys {
    pub unwrap: Unwrap,
    /// Drawn for each question, and the same for every voter that is asked.
    pub nonce: [u8; 16],
    /// Always false. It keeps the layout of format 6.
    pub is_first: bool,
}

/// How many keys a custodian has combined from shares since it last said. It tells one voter that
/// has answered, so the voters' metrics add up.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CountCombinedKeys(pub u64);

/// Every voter derives the same for one read. Only shares with one id combine.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReadId(pub [u8; 8]);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct KeyShare {
    pub read: ReadId,
    /// The data key under every pad.
    pub masked: KeyBytes,
    /// `None` for each that this voter withholds.
    pub pads: Vec<Option<KeyBytes>>,
}

pub type SharesReply = Result<Keys<Result<KeyShare, KeyError>>, KeyError>;

requests! {
    ShareKeys => SharesReply, "keys.share", Foreground, [Custodian];
    CountCombinedKeys => (), "keys.count-combined", Foreground, [Custodian];
}
