//! Keeping room on the voters' disks for what an answer to a leak needs.

use keyfall_proto::audit::is_nearly_full;
use keyfall_proto::control::{ControlError, ControlResult, NodeLoad};
use keyfall_proto::operator::Blocker;
use keyfall_types::NodeId;

use super::service::Service;
use crate::allowance::Author;

impl Service {
    /// Whether every majority of the voters that are up has one that `is_short`.
    fn lacks_room(&self, is_short: fn(&NodeLoad) -> bool) -> bool {
        let view = self.replica.state().view;
        let loads = self.loads.lock();
        let is_short = |id: NodeId| loads.get(&id).is_some_and(|it| is_short(it));
        let with_room = view.key_voters().filter(|id| view.is_up(*id) && !is_short(*id)).count();
        view.key_voters().any(is_short) && with_room * 2 <= view.key_voters().count()
    }

    pub fn voters_use_their_reserve(&self) -> bool {
        self.lacks_room(|load| load.stored_bytes > 0 && load.free_bytes == 0)
    }

    pub fn voters_are_nearly_full(&self) -> bool {
        self.lacks_room(|load| is_nearly_full(load.stored_bytes, load.free_bytes))
    }

    /// Call this before an entry that `author` could cause again and again.
    pub async fn admit_entry(&self, author: Author) -> ControlResult<()> {
        self.check_leader().await?;
        let grows = !self.voters_use_their_reserve();
        if self.allowances.lock().take(author, self.opened_at.elapsed(), grows) {
            return Ok(());
        }
        let advice = "This tenant or token has added too many audit entries. Try again in a second. \
                      If the key voters' disks are full, first free some space, or run `keyfall \
                      audit archive`.";
        Err(ControlError::Blocked(vec![Blocker::new("too-many-entries", advice)]))
    }
}
