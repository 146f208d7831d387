//! Keeping the ring in step with the roster: erasing what is dead, fetching what is missing, and
//! reporting both. One tenant's trouble holds up no other's.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;
use std::time::Duration;

use keyfall_proto::control::{KeyGaps, KeyReport};
use keyfall_types::{Backoff, Revision, TenantId};
use tokio::time::timeout;

use crate::files::Failures;
use crate::ring::KeyRing;
use crate::roster::{KeyName, Roster};

const RETRY: Backoff = Backoff::between(Duration::from_millis(200), Duration::from_secs(2));
pub(crate) const STALL: Duration = Duration::from_secs(30);
const LOOK_EVERY: Duration = Duration::from_mins(1);

/// The tenants of whom a destroyed key's file is left. `None` if that is not known.
type Unerased = Option<BTreeSet<TenantId>>;

impl KeyRing {
    pub(crate) async fn keep_tending(self, mut saved: Arc<Roster>) {
        let mut retry = RETRY;
        loop {
            let roster = self.roster();
            let erased = self.watched(self.erase_dead(&roster, &mut saved)).await;
            let tenants =
                |failed: &Failures| failed.0.iter().map(|(file, _)| file.key.tenant).collect();
            let unerased = erased.as_ref().ok().map(tenants);
            let mut outcome = erased.and_then(Failures::check);
            if !self.missing().is_empty() {
                self.report(&roster, &unerased);
                outcome = outcome.and(self.watched(self.fetch_missing()).await);
            }
            let trouble = outcome.err().map(|error| error.to_string());
            if trouble != *self.0.trouble.borrow() {
                self.0.trouble.send_replace(trouble);
            }
            let pause = if self.report(&roster, &unerased) {
                retry = RETRY;
                LOOK_EVERY
            } else {
                retry.next_pause()
            };
            _ = timeout(pause, self.0.changed.notified()).await;
        }
    }

    /// A file that hangs gives no error, and no job may wait for it.
    async fn watched<T>(&self, step: impl Future<Output = T>) -> T {
        let mut step = std::pin::pin!(step);
        if let Ok(done) = timeout(STALL, &mut step).await {
            return done;
        }
        self.0
            .trouble
            .send_replace(Some(format!("storing or erasing key files has taken over {STALL:?}")));
        step.await
    }

    /// An erasure is for good only once the roster is saved: after a restart on an older view, the
    /// node would fetch the key again.
    async fn erase_dead(
        &self,
        roster: &Arc<Roster>,
        saved: &mut Arc<Roster>,
    ) -> io::Result<Failures> {
        let files = &self.0.files;
        drop(self.0.roots.write().await);
        self.change(|state| {
            state.forget_dead_keys();
            state.filed.retain(|name, _| !roster.is_dead(name));
        });
        let mut dead = files.list().await?;
        dead.retain(|file| roster.is_dead(&file.key));
        let mut saving = Ok(());
        if !Arc::ptr_eq(roster, saved) {
            saving = files.save_roster(roster.clone()).await.inspect(|()| *saved = roster.clone());
        }
        // A full disk must not keep a destroyed key alive, so erase even if that failed.
        let failures = files.erase(dead).await?;
        // An earlier try may have unlinked a file without syncing that.
        files.run(|disk| disk.sync_dir()).await?;
        saving.map(|()| failures)
    }

    /// True if nothing is left to do.
    fn report(&self, roster: &Roster, unerased: &Unerased) -> bool {
        let state = self.0.state.read();
        if !state.has_synced_files {
            return false;
        }
        let mut lacking = BTreeMap::<_, BTreeSet<_>>::new();
        for name in roster.live_keys().filter(|name| !state.filed.contains_key(name)) {
            lacking.entry(name.tenant).or_default().insert(name.version);
        }
        let at = |is_so: bool| if is_so { roster.revision } else { Revision::default() };
        let (holds, has_erased) =
            (lacking.is_empty(), unerased.as_ref().is_some_and(BTreeSet::is_empty));
        let files = |is_wanted: fn(&Roster, &KeyName) -> bool| {
            let names = state.filed.keys().filter(|name| is_wanted(roster, name));
            Vec::from_iter(names.map(|it| (it.tenant, it.version, it.fingerprint)))
        };
        let (unidentified, committed) = (files(Roster::is_unidentified), files(Roster::verifies));
        let has_gaps = !holds || !has_erased || !committed.is_empty();
        let gaps = KeyGaps {
            revision: roster.revision,
            lacking,
            unerased: unerased.clone(),
            unidentified,
            committed,
        };
        let report = KeyReport {
            held: at(holds),
            erased: at(has_erased),
            // Without its root key the node has not looked in vain, and no key may pass for lost.
            gaps: (has_gaps && state.root_trouble.is_none()).then_some(gaps),
            root_at_upgrade: self.0.root_at_upgrade,
            kms_use: Some(self.0.kms_use),
            ..KeyReport::default()
        };
        self.0.report.send_if_modified(|old| std::mem::replace(old, report.clone()) != report);
        holds && has_erased
    }
}
