//! Which of a view's groups have copies on this disk. The index knows only their origins.

use keyfall_proto::view::ClusterView;
use keyfall_types::GroupId;

use crate::store::Store;

impl Store {
    /// Together they have every copy, so an origin that the view lacks is listed too (rule 15).
    pub fn groups_in(&self, view: &ClusterView) -> Vec<GroupId> {
        let (mut found, mut rest) = (Vec::new(), self.groups());
        while let Some(id) = rest.pop() {
            match id.halves().filter(|_| view.has_split(id)) {
                Some(halves) => rest.extend(halves.into_iter().filter(|half| self.has_any(*half))),
                None => found.push(id),
            }
        }
        found.sort_unstable();
        found
    }
}
