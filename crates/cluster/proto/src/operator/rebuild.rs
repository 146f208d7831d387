//! Rebuilding catalog ranges that have lost most of their voters' disks.

use keyfall_net::requests;
use keyfall_types::{Incarnation, NodeId, RangeId};
use serde::{Deserialize, Serialize};

use super::Order;
use crate::catalog::{Position, RangeDescriptor};
use crate::control::ControlResult;

const TENANTS_SHOWN: usize = 10;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RebuildRanges {
    pub order: Order,
    pub dry_run: bool,
}

/// A range without a majority. It may lose the writes that `rebuilt_from` had not received.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LostRange {
    /// `tenant/bucket/key` of its first name, or `None` if it begins between two tenants.
    pub from: Option<String>,
    /// The same for the first name after it.
    pub to: Option<String>,
    /// The node with its most advanced replica. `None` if no replica is left.
    pub rebuilt_from: Option<String>,
    /// The nodes whose earlier disks are given up.
    pub lost_disks: Vec<String>,
    /// Those that may have objects in it.
    #[serde(default, with = "keyfall_types::since_v3")]
    pub tenants: Vec<String>,
    /// `rebuilt_from` has logged a merge, and not applied it.
    #[serde(default, with = "keyfall_types::since_v7")]
    pub undoes_merge: bool,
}

impl std::fmt::Display for LostRange {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let shown = self.tenants.iter().take(TENANTS_SHOWN).map(|name| format!("{name:?}"));
        match &Vec::from_iter(shown)[..] {
            [] => write!(f, "a range of no known tenant")?,
            [name] => write!(f, "objects of the tenant {name}")?,
            names => write!(f, "objects of the tenants {}", names.join(", "))?,
        }
        if self.tenants.len() > TENANTS_SHOWN {
            write!(f, " and {} more", self.tenants.len() - TENANTS_SHOWN)?;
        }
        self.from.iter().try_for_each(|from| write!(f, ", from {from:?}"))?;
        self.to.iter().try_for_each(|to| write!(f, ", before {to:?}"))?;
        write!(f, ", without the earlier disks of {}: ", self.lost_disks.join(", "))?;
        match &self.rebuilt_from {
            Some(node) => {
                write!(f, "writes, deletes and locks that {node} had not received are lost")?;
                if self.undoes_merge {
                    write!(
                        f,
                        ". It has logged a merge with the next range and not applied it, so ALL changes to \
                         that range since the merge are lost too"
                    )?;
                }
                Ok(())
            }
            None => write!(f, "no replica is left, so only one of those disks can bring them back"),
        }
    }
}

/// From control to a storage node.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListReplicas;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReplicaReport {
    pub range: RangeDescriptor,
    /// The latest in its log.
    pub voters: Vec<(NodeId, Incarnation)>,
    /// The term and index of its last entry.
    pub log_end: (u64, u64),
    /// The same voters as one set, or during a change as the old and the new. Empty before format 6.
    #[serde(default, with = "keyfall_types::since_v6")]
    pub voter_sets: Vec<Vec<(NodeId, Incarnation)>>,
    /// Its log has a merge that it has not applied. Only the answer to [`ListReplicas`] says so.
    #[serde(default, with = "keyfall_types::since_v7")]
    pub has_unapplied_merge: bool,
    /// Those of `voters` that say that they have left the range, by a change that this log lacks.
    #[serde(default, with = "keyfall_types::since_v8")]
    pub departed: Vec<NodeId>,
}

impl ReplicaReport {
    /// The range needs a majority of each.
    pub fn sets(&self) -> &[Vec<(NodeId, Incarnation)>] {
        if self.voter_sets.is_empty() {
            std::slice::from_ref(&self.voters)
        } else {
            &self.voter_sets
        }
    }
}

/// From control: this node's replica becomes the range's only voter. Replies with why it could not.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RebuildReplica {
    pub range: RangeId,
    /// It missed a split, and another range has what lies from here on.
    pub cut_at: Option<Position>,
    /// The highest generation that anyone may know for its span.
    pub generation: u64,
}

requests! {
    RebuildRanges => ControlResult<Vec<LostRange>>, "operator.rebuild-ranges", Background, [Key];
    ListReplicas => Option<Vec<ReplicaReport>>, "catalog.replicas", Foreground, [Key];
    RebuildReplica => Option<Result<(), String>>, "catalog.rebuild", Foreground, [Key];
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_lost_range_names_the_merge_that_its_rebuild_undoes() {
        for undoes_merge in [false, true] {
            let ((from, to, lost_disks, tenants), rebuilt_from) =
                (Default::default(), Some("s".into()));
            let range = LostRange { from, to, rebuilt_from, lost_disks, tenants, undoes_merge };
            assert_eq!(range.to_string().contains("merge"), undoes_merge);
        }
    }

    #[test]
    fn a_lost_range_names_its_tenants_in_words() {
        let shown = |names: &[&str]| {
            let (from, to, rebuilt_from, lost_disks) = Default::default();
            let tenants = names.iter().map(ToString::to_string).collect();
            LostRange { from, to, rebuilt_from, lost_disks, tenants, undoes_merge: false }
                .to_string()
        };
        assert!(shown(&[]).starts_with("a range of no known tenant, without"));
        assert!(shown(&["acme"]).starts_with("objects of the tenant \"acme\", without"));
        assert!(shown(&["a", "b"]).starts_with("objects of the tenants \"a\", \"b\", without"));
    }
}
