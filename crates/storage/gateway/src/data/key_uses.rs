//! Tells control which access keys are in use.

use std::collections::BTreeMap;
use std::sync::Arc;

use keyfall_member::Member;
use keyfall_proto::operator::{NOTE_KEY_USE_EVERY, NoteKeyUses};
use keyfall_types::FormatVersion;
use parking_lot::RwLock;
use tokio::time::{Duration, Instant, sleep};

/// The uses of this long go in one call.
const GATHER_FOR: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(crate) struct KeyUses(Arc<RwLock<Uses>>);

#[derive(Default)]
struct Uses {
    /// When each key's use was last taken for news.
    noted: BTreeMap<String, Instant>,
    unreported: Vec<String>,
}

impl KeyUses {
    pub fn note(&self, member: &Member, id: &str) {
        let is_fresh = |at: &Instant| at.elapsed() < NOTE_KEY_USE_EVERY;
        if self.0.read().noted.get(id).is_some_and(is_fresh)
            || member.view().format < FormatVersion::V5
        {
            return;
        }
        let mut uses = self.0.write();
        uses.noted.insert(id.into(), Instant::now());
        uses.unreported.push(id.into());
        if uses.unreported.len() == 1 {
            let (uses, member) = (self.0.clone(), member.clone());
            tokio::spawn(async move {
                sleep(GATHER_FOR).await;
                let ids = std::mem::take(&mut uses.write().unreported);
                let has_failed = member.call_control(NoteKeyUses(ids.clone())).await.is_err();
                // After a failure, a key's next use is news again.
                uses.write()
                    .noted
                    .retain(|id, at| is_fresh(at) && !(has_failed && ids.contains(id)));
            });
        }
    }
}
