//! Moments to aim at: a call, a reply, or a change to a folder. The nemesis knows no kind by name.
//!
//! Races hide around the steps that are seldom taken. So a step is the likelier to be announced, the
//! longer ago its kind was last seen, and heartbeats draw no more faults than a snapshot does.

use std::collections::HashMap;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::time::Duration;

use keyfall_net::memory::Message;
use keyfall_types::NodeId;
use parking_lot::Mutex;
use tokio::sync::watch;

use super::defects::BadLinks;
use crate::world;

/// A kind that has not been seen for this long is as rare as any.
const RARE_AFTER: Duration = Duration::from_secs(8);
const SHARE_OF_RARE_STEPS: f64 = 0.1;

#[derive(Clone, Debug)]
pub struct Moment {
    pub kind: String,
    pub nodes: [NodeId; 2],
}

/// Makes some kinds of message late, while the rest pass.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Lag {
    /// Only those to or from this node.
    pub node: Option<NodeId>,
    /// It chooses the kinds, one in `one_in`.
    pub salt: u64,
    pub one_in: u64,
    pub by: Duration,
}

#[derive(Default)]
pub struct Moments {
    last_seen: Mutex<HashMap<u64, Duration>>,
    /// By the node that answered, and the hash of the method.
    last_replies: Mutex<HashMap<(NodeId, u64), Duration>>,
    announced: watch::Sender<Option<Moment>>,
    pub lags: Mutex<Vec<Lag>>,
    pub(super) bad_links: Mutex<Vec<BadLinks>>,
}

fn hash(value: impl Hash) -> u64 {
    let mut hasher = DefaultHasher::new();
    value.hash(&mut hasher);
    hasher.finish()
}

impl Moments {
    pub fn note(&self, kind: (&str, &str), nodes: [NodeId; 2]) {
        let now = world::elapsed();
        let last = self.last_seen.lock().insert(hash(kind), now);
        let rarity = last.map_or(1.0, |last| (now - last).div_duration_f64(RARE_AFTER).min(1.0));
        if rand::random_bool(rarity * SHARE_OF_RARE_STEPS) {
            let kind = format!("{} {}", kind.0, kind.1);
            self.announced.send_replace(Some(Moment { kind, nodes }));
        }
    }

    /// Returns by how much the message is late.
    pub(super) fn note_message(&self, message: Message) -> Duration {
        let kind = (if message.is_reply { "reply" } else { "call" }, message.method);
        let nodes = [message.from, message.to];
        self.note(kind, nodes);
        if message.is_reply {
            self.last_replies.lock().insert((message.from, hash(message.method)), world::elapsed());
        }
        let hits = |lag: &&Lag| {
            lag.node.is_none_or(|node| nodes.contains(&node))
                && hash((lag.salt, kind)).is_multiple_of(lag.one_in)
        };
        let (lags, bad_links) = (self.lags.lock(), self.bad_links.lock());
        let by_links = bad_links.iter().map(|links| links.lateness(&message));
        lags.iter().filter(hits).map(|lag| lag.by).chain(by_links).sum()
    }

    pub fn has_answered_since(&self, node: NodeId, method: &str, since: Duration) -> bool {
        self.last_replies.lock().get(&(node, hash(method))).is_some_and(|last| *last >= since)
    }

    pub async fn next(&self) -> Moment {
        let mut announced = self.announced.subscribe();
        announced.changed().await.expect("the sender is here");
        announced.borrow().clone().expect("one was announced")
    }
}
