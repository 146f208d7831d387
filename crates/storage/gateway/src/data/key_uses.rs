//! Tells control which access keys are in use.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};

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
        if self.0.read().noted.get(id).is_some_and(is_fresh)
            || member.view().format < FormatVersion::V5
        {
            return;
        }
        let mut uses = self.0.write();
        uses.noted.insert(id.into(), Instant::now());
        uses.unreported.push(id.into());
        if uses.unreported.len() == 1 {
            tokio::spawn(report(Arc::downgrade(&self.0), member.clone()));
        }
    }
}

/// Runs until control knows every use, since a key's next one may be a day away.
async fn report(uses: Weak<RwLock<Uses>>, member: Member) {
    loop {
        sleep(GATHER_FOR).await;
        let Some(uses) = uses.upgrade() else { return };
        let ids = uses.read().unreported.clone();
        let count = ids.len();
        if member.call_control(NoteKeyUses(ids)).await.is_ok() {
            let mut uses = uses.write();
            uses.noted.retain(|_, at| is_fresh(at));
            uses.unreported.drain(..count);
            if uses.unreported.is_empty() {
                return;
            }
        }
    }
}

fn is_fresh(noted: &Instant) -> bool {
    noted.elapsed() < NOTE_KEY_USE_EVERY
}
