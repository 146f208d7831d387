//! When a voter updates its backup.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use keyfall_keys::KeyName;
use keyfall_proto::operator::Changes;
use keyfall_types::Backoff;

use super::AuditPass;

/// For what is no order, such as audited reads, and to notice a folder that has gone.
const UPDATE_EVERY: Duration = Duration::from_mins(10);
const READ_AUDIT_EVERY: Duration = Duration::from_hours(24);
const RETRY: Backoff = Backoff::between(Duration::from_secs(1), Duration::from_secs(15));
/// Unless a key is new, a voter rests this many times as long as its last update took.
const REST_FACTOR: u32 = 4;
const LONGEST_REST: Duration = Duration::from_secs(30);

pub(super) struct Schedule {
    /// What control had when the last good update began, and when that ended.
    copied: Option<(Changes, Instant)>,
    /// The same, if the last update lacked only lost keys. Those may come back at any time.
    copied_in_part: Option<Changes>,
    rests_until: Instant,
    audit_read_at: Option<Instant>,
    /// Those of the last update, if it was good.
    pub checked_keys: Vec<KeyName>,
    keys_read_at: Instant,
    retry: Backoff,
    /// In a row.
    pub failures: u32,
}

impl Schedule {
    pub fn new(now: Instant) -> Self {
        Self {
            copied: None,
            copied_in_part: None,
            rests_until: now,
            audit_read_at: None,
            checked_keys: Vec::new(),
            keys_read_at: now,
            retry: RETRY,
            failures: 0,
        }
    }

    pub fn due(&self, changes: Changes, now: Instant) -> Option<AuditPass> {
        let is_rested = now >= self.rests_until;
        let has_new_key = self.copied_in_part.is_some_and(|it| it.newest_key != changes.newest_key);
        let is_due = self.copied.map_or(is_rested || has_new_key, |(copied, at)| {
            changes.newest_key != copied.newest_key
                || is_rested && changes != copied
                || now >= at + UPDATE_EVERY
        });
        // Damage may be why it fails.
        let every = if self.failures > 0 { UPDATE_EVERY } else { READ_AUDIT_EVERY };
        let is_read = self.audit_read_at.is_some_and(|at| now < at + every);
        is_due.then_some(if is_read { AuditPass::NewEntries } else { AuditPass::Whole })
    }

    /// The keys whose files the next update need not read. To read thousands would hold up a new one.
    pub fn take_checked_keys(&mut self, now: Instant) -> BTreeSet<KeyName> {
        if now >= self.keys_read_at + UPDATE_EVERY {
            (self.checked_keys, self.keys_read_at) = (Vec::new(), now);
        }
        self.checked_keys.drain(..).collect()
    }

    /// The update got as far as the audit, whatever it found there.
    pub fn note_pass(&mut self, pass: AuditPass, now: Instant) {
        if pass == AuditPass::Whole {
            self.audit_read_at = Some(now);
        }
    }

    pub fn note_success(&mut self, changes: Changes, began: Instant, now: Instant) {
        self.rests_until = now + LONGEST_REST.min((now - began) * REST_FACTOR);
        (self.copied, self.retry, self.failures) = (Some((changes, now)), RETRY, 0);
    }

    pub fn note_failure(&mut self, now: Instant) {
        self.rests_until = now + self.retry.next_pause();
        (self.copied, self.failures) = (None, self.failures.saturating_add(1));
        self.copied_in_part = None;
    }

    pub fn note_lost_keys(&mut self, changes: Changes, now: Instant) {
        self.note_failure(now);
        (self.copied_in_part, self.failures) = (Some(changes), 0);
    }
}

#[cfg(test)]
mod tests {
    use keyfall_types::{Fingerprint, KeyVersion, Revision, TenantId};

    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    /// The first update has just ended, and took a second.
    fn updated() -> (Schedule, Changes, Instant) {
        let (began, changes) = (Instant::now(), Changes::default());
        let (mut schedule, now) = (Schedule::new(began), began + SECOND);
        assert_eq!(schedule.due(changes, began), Some(AuditPass::Whole));
        schedule.note_pass(AuditPass::Whole, now);
        schedule.note_success(changes, began, now);
        (schedule, changes, now)
    }

    #[test]
    fn a_new_key_is_copied_at_once_and_other_orders_after_a_rest() {
        let (schedule, changes, now) = updated();
        let key = Changes { newest_key: Revision(7), ..changes };
        assert_eq!(schedule.due(key, now), Some(AuditPass::NewEntries));
        let order = Changes { actions: 1, ..changes };
        assert_eq!(schedule.due(order, now + 3 * SECOND), None);
        assert_eq!(schedule.due(order, now + 4 * SECOND), Some(AuditPass::NewEntries));
    }

    #[test]
    fn beside_a_lost_key_a_new_one_is_copied_at_once_and_the_lost_one_is_retried() {
        let (mut schedule, changes, now) = updated();
        (0..100).for_each(|_| schedule.note_lost_keys(changes, now));
        assert_eq!(schedule.due(changes, now), None);
        assert!(schedule.due(Changes { newest_key: Revision(7), ..changes }, now).is_some());
        assert!(schedule.due(changes, now + 30 * SECOND).is_some());
    }

    #[test]
    fn an_idle_voter_still_updates_and_reads_the_whole_audit_daily() {
        let (schedule, changes, now) = updated();
        assert_eq!(schedule.due(changes, now + UPDATE_EVERY - SECOND), None);
        assert_eq!(schedule.due(changes, now + UPDATE_EVERY), Some(AuditPass::NewEntries));
        assert_eq!(schedule.due(changes, now + READ_AUDIT_EVERY), Some(AuditPass::Whole));
    }

    #[test]
    fn key_files_are_read_again_after_a_failure_and_from_time_to_time() {
        let (mut schedule, _, now) = updated();
        let key = KeyName {
            tenant: TenantId(1),
            version: KeyVersion(1),
            fingerprint: Fingerprint::UNKNOWN,
        };
        schedule.checked_keys = vec![key];
        assert_eq!(schedule.take_checked_keys(now), [key].into());
        assert!(schedule.take_checked_keys(now).is_empty());
        schedule.checked_keys = vec![key];
        assert!(schedule.take_checked_keys(now + UPDATE_EVERY).is_empty());
    }

    #[test]
    fn a_failure_is_retried_unasked_and_in_time_with_the_whole_audit() {
        let (mut schedule, changes, now) = updated();
        (0..100).for_each(|_| schedule.note_failure(now));
        assert_eq!(schedule.due(changes, now), None);
        assert_eq!(schedule.due(changes, now + 30 * SECOND), Some(AuditPass::NewEntries));
        assert_eq!(schedule.due(changes, now + UPDATE_EVERY), Some(AuditPass::Whole));
    }
}
