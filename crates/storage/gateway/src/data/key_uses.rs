//! Tells control which access keys are in use.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Weak};

use keyfall_member::Member;
use keyfall_proto::operator::NoteKeyUses;
use parking_lot::RwLock;
use tokio::time::{Duration, Instant, sleep};

/// After a call, the uses of this long go in the next.
const GATHER_FOR: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(crate) struct KeyUses(Arc<RwLock<Uses>>);

#[derive(Default)]
struct Uses {
    /// When each key's use was last taken for news, and for how long that stands.
    noted: BTreeMap<String, (Instant, Duration)>,
    unreported: BTreeSet<String>,
    is_reporting: bool,
}

impl KeyUses {
    pub fn note(&self, member: &Member, id: &str) {
        // The first use after a rotation is news, since the interval has changed.
        let every = member.view().note_use_every(id);
        if self.0.read().noted.get(id).is_some_and(|note| note.1 == every && is_fresh(note)) {
            return;
        }
        let mut uses = self.0.write();
        uses.noted.insert(id.into(), (Instant::now(), every));
        uses.unreported.insert(id.into());
        if !std::mem::replace(&mut uses.is_reporting, true) {
            tokio::spawn(keep_reporting(Arc::downgrade(&self.0), member.clone()));
        }
    }

    /// Makes one attempt to tell control of the uses that it lacks.
    pub async fn report(&self, member: &Member) {
        let ids = self.0.read().unreported.clone();
        let note = NoteKeyUses(ids.iter().cloned().collect());
        if !ids.is_empty() && member.call_control(note).await.is_ok() {
            let mut uses = self.0.write();
            uses.noted.retain(|_, at| is_fresh(at));
            uses.unreported.retain(|id| !ids.contains(id));
        }
    }
}

/// Runs until control knows every use, since a key's next one may be a day away.
async fn keep_reporting(uses: Weak<RwLock<Uses>>, member: Member) {
    let if_any_is_left = |uses: Arc<RwLock<Uses>>| {
        let mut locked = uses.write();
        locked.is_reporting = !locked.unreported.is_empty();
        locked.is_reporting.then(|| KeyUses(uses.clone()))
    };
    while let Some(uses) = uses.upgrade().and_then(if_any_is_left) {
        uses.report(&member).await;
        drop(uses);
        sleep(GATHER_FOR).await;
    }
}

fn is_fresh((noted, every): &(Instant, Duration)) -> bool {
    noted.elapsed() < *every
}
