//! What a range remembers about each gateway: the replies to commits that may still be retried
//! (rule 9), and the floor below which no write may commit (rule 7).
//!
//! It lives in memory, and gives what has changed as rows for the disk:
//!
//! | Key | Value |
//! |---|---|
//! | `node (4)` | [`Progress`] |
//! | `node (4), sequence (8)` | The reply to that commit of the node's latest start |

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use imbl::OrdMap;
use keyfall_proto::chunk::WriteId;
use keyfall_types::{NodeId, Start};

use crate::wire::{Progress, decode, encode};

/// Rows to put, or to delete where the value is `None`.
pub type Changes = BTreeMap<Vec<u8>, Option<Bytes>>;

#[derive(Clone, Debug, Default, PartialEq)]
struct Account {
    progress: Progress,
    replies: BTreeMap<u64, Bytes>,
}

/// A clone is cheap.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Ledger {
    accounts: OrdMap<NodeId, Arc<Account>>,
    /// The accounts that have changed, as the disk has them. Most replies never get there.
    written: OrdMap<NodeId, Arc<Account>>,
}

#[derive(Debug, PartialEq)]
pub enum Seen {
    Never,
    Replied(Bytes),
    /// Its sender has finished with it, so it may or may not have been applied.
    Forgotten,
}

pub fn progress_key(node: NodeId) -> Vec<u8> {
    node.0.to_be_bytes().to_vec()
}

fn reply_key(node: NodeId, sequence: u64) -> Vec<u8> {
    [&node.0.to_be_bytes()[..], &sequence.to_be_bytes()].concat()
}

impl Ledger {
    /// `None` if a row is malformed.
    pub fn from_rows(rows: impl IntoIterator<Item = (Bytes, Bytes)>) -> Option<Self> {
        let mut ledger = Self::default();
        for (key, value) in rows {
            let (node, rest) = key.split_first_chunk()?;
            let account = ledger.accounts.entry(NodeId(u32::from_be_bytes(*node))).or_default();
            let account = Arc::make_mut(account);
            if rest.is_empty() {
                account.progress = decode(&value).ok()?;
            } else {
                account.replies.insert(u64::from_be_bytes(rest.try_into().ok()?), value);
            }
        }
        Some(ledger)
    }

    pub fn rows(&self) -> impl Iterator<Item = (Vec<u8>, Bytes)> + '_ {
        self.accounts.iter().flat_map(|(&node, account)| {
            let replies = account.replies.iter();
            std::iter::once((progress_key(node), encode(&account.progress)))
                .chain(replies.map(move |(&at, reply)| (reply_key(node, at), reply.clone())))
        })
    }

    /// A copy for the other half of a split, with every row still to be written.
    #[must_use]
    pub fn duplicate(&self) -> Self {
        let written = self.accounts.keys().map(|node| (*node, Arc::<Account>::default())).collect();
        Self { accounts: self.accounts.clone(), written }
    }

    /// Takes in the ledger of a range that merges into this one.
    pub fn absorb(&mut self, other: Self) {
        for (node, account) in other.accounts {
            let Account { progress, replies } = Arc::unwrap_or_clone(account);
            let start = progress.start;
            self.advance(node, progress);
            let mine = self.change(node);
            let floor = (mine.progress.start, mine.progress.commit_floor);
            mine.replies.extend(replies.into_iter().filter(|(at, _)| (start, *at) >= floor));
        }
    }

    pub fn take_changes(&mut self) -> Changes {
        let mut changes = Changes::new();
        for (node, written) in std::mem::take(&mut self.written) {
            let Account { progress, replies } = &*self.accounts[&node];
            changes.extend(written.replies.keys().map(|at| (reply_key(node, *at), None)));
            changes.extend(replies.iter().map(|(at, r)| (reply_key(node, *at), Some(r.clone()))));
            changes.insert(progress_key(node), Some(encode(progress)));
        }
        changes
    }

    fn change(&mut self, node: NodeId) -> &mut Account {
        let account = self.accounts.entry(node).or_default();
        self.written.entry(node).or_insert_with(|| account.clone());
        Arc::make_mut(account)
    }

    /// Raises `node`'s floors, which never fall, and forgets the replies below them.
    pub fn advance(&mut self, node: NodeId, told: Progress) {
        let Account { progress, replies } = self.change(node);
        match told.start.cmp(&progress.start) {
            std::cmp::Ordering::Less => {}
            std::cmp::Ordering::Greater => (*progress, *replies) = (told, BTreeMap::new()),
            std::cmp::Ordering::Equal => {
                progress.merge(told);
                replies.extract_if(..progress.commit_floor, |_, _| true).for_each(drop);
            }
        }
    }

    /// Call [`Self::advance`] with the sender's progress first.
    pub fn seen(&self, node: NodeId, start: Start, sequence: u64) -> Seen {
        let Some(Account { progress, replies }) = self.accounts.get(&node).map(Arc::as_ref) else {
            return Seen::Never;
        };
        if (start, sequence) < (progress.start, progress.commit_floor) {
            return Seen::Forgotten;
        }
        replies.get(&sequence).cloned().map_or(Seen::Never, Seen::Replied)
    }

    pub fn remember(&mut self, node: NodeId, sequence: u64, reply: Bytes) {
        self.change(node).replies.insert(sequence, reply);
    }

    pub fn is_closed(&self, write: WriteId) -> bool {
        let account = self.accounts.get(&write.node);
        account.is_some_and(|account| account.progress.has_closed(write))
    }
}
