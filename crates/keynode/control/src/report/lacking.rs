//! What to tell the operator of a chunk that has too few good copies.

use std::collections::BTreeMap;

use keyfall_proto::control::LackingChunk;
use keyfall_proto::operator::{Blocker, abandon_command};
use keyfall_proto::write_off::Found;
use keyfall_types::{ChunkId, NodeId};

use super::Reporter;

/// Why a member may yet supply a chunk. A later one leaves more hope.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Hope {
    Unreadable,
    NoAnswer,
    /// Or one of enough shards.
    Copy,
}

impl Hope {
    /// From what each member has found of one chunk. Shards leave hope only if they suffice to read it.
    pub fn of_all(answers: &[(NodeId, Option<Found>)]) -> Vec<(NodeId, Self)> {
        let shards = answers.iter().filter_map(|(_, found)| match found {
            Some(Found::Shard(shard)) => Some(*shard),
            _ => None,
        });
        let hope = |found: Option<Found>| match found {
            None => Some(Self::NoAnswer),
            Some(Found::NoCopy) => None,
            Some(Found::Unreadable) => Some(Self::Unreadable),
            Some(Found::Copy) => Some(Self::Copy),
            Some(Found::Shard(it)) => {
                it.code().is_readable_from(shards.clone()).then_some(Self::Copy)
            }
        };
        answers.iter().filter_map(|(node, found)| Some((*node, hope(*found)?))).collect()
    }
}

/// For each chunk that was searched for, the members that have not shown that they lack it.
pub type Searches = BTreeMap<ChunkId, Vec<(NodeId, Hope)>>;

pub(super) fn on_object_of(chunk: &LackingChunk, blocker: Blocker) -> Blocker {
    Blocker { object: Some(format!("{}/{}", chunk.object.bucket, chunk.object.key)), ..blocker }
}

impl Reporter {
    /// `handing_over` is a node whose copies a restored control may not have known of.
    pub(super) fn lacking(&self, chunk: &LackingChunk, handing_over: Option<&str>) -> Blocker {
        let blocker = if chunk.good_copies > 0 {
            let advice = "Part of this object has too few good copies. Repair adds them by itself; \
                          start any node that is down, and mend any that limps (see `keyfall node list`).";
            Blocker::new("too-few-copies", advice)
        } else if let Some(name) = handing_over {
            let advice = "Control was restored, and this node has yet to hand copies over to their \
                          groups. Part of this object may be among them, so delete nothing. If this \
                          lasts, start any node that is down, and see this node's log.";
            Blocker::new("too-few-copies", advice).on(name)
        } else if self.state.recovery.has_unverified_live_key(&self.state.view, chunk.object.tenant)
        {
            let advice = "Part of this object cannot be read. Control was restored, and may have the \
                          wrong key for it. Start any node that is down or was given up, or stop one \
                          voter and run `keyfall backup restore` there with a later backup, without \
                          --control. Only if neither can bring the key, delete the version that fails \
                          to download.";
            Blocker::new("key-in-doubt", advice)
        } else {
            self.outcome_of_search(chunk.chunk)
        };
        on_object_of(chunk, blocker)
    }

    fn outcome_of_search(&self, chunk: ChunkId) -> Blocker {
        let Some(hopes) = self.searches.get(&chunk) else {
            let advice = "No copy of part of this object has been confirmed, and the nodes are \
                          searching their disks for one. Delete nothing.";
            return Blocker::new("too-few-copies", advice);
        };
        match hopes.iter().max_by_key(|(_, hope)| *hope) {
            Some(&(node, Hope::Copy)) => {
                let advice = "This node has a sound copy of part of this object, which other nodes \
                              have not reached. Delete nothing. If this lasts, mend the network \
                              between the storage nodes, and see this node's log.";
                self.on_node(node, "copy-out-of-reach", advice)
            }
            Some(&(node, Hope::NoAnswer)) => {
                let silent = hopes.iter().filter(|(_, hope)| *hope == Hope::NoAnswer);
                let names = Vec::from_iter(silent.map(|(id, _)| self.name(*id)));
                let advice = format!(
                    "Part of this object may be only on nodes that do not answer ({}). Delete \
                     nothing. Start them, or mend their links. If they are gone for good, run `{}`.",
                    names.join(", "),
                    abandon_command(names)
                );
                self.on_node(node, "copy-out-of-reach", advice)
            }
            Some(&(node, Hope::Unreadable)) => {
                let advice = "Part of this object may be only in a file that this node cannot \
                              read. Mend its disk. Only if that cannot be done, delete the version \
                              that fails to download.";
                self.on_node(node, "copy-out-of-reach", advice)
            }
            None => {
                let advice = "Every node has searched its disk, and none has a good copy of part of \
                              this object, nor do they have enough shards of it. Start any node that was given up, or one on the disk or \
                              directory that it ran on before. If none has it, delete the version \
                              that fails to download, by its version id and after lifting any hold. \
                              This clears once `delete_grace` has passed, ten minutes by default. If \
                              the version must stay, an admin can run `keyfall key write-off` for \
                              the tenant.";
                Blocker::new("no-good-copy", advice)
            }
        }
    }
}
