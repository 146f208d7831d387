//! Walks the keys that a bucket's rules cover, a page at a time.

use std::time::Duration;

use keyfall_proto::catalog::{ObjectName, Position, Span};
use keyfall_types::Timestamp;

use super::{Calendar, Place};
use crate::rows::{decode, name_of, scan_span};
use crate::{
    Aging, BucketName, Clock, Commit, Expiring, Expiry, Lifecycle, Rows, Rule, Table, Version,
    history, uploads,
};

/// One pass over a bucket's part of a range.
pub struct ExpirySearch {
    day: Duration,
    epoch: u64,
    /// What is left. The last goes first.
    walks: Vec<Walk>,
}

/// The versions or the uploads under a prefix, with the rules for that prefix and longer ones.
struct Walk {
    span: Span,
    is_of_uploads: bool,
    rules: Vec<Rule>,
    above: Option<Above>,
}

/// What stays of the newer versions of the key that is being walked.
struct Above {
    key: String,
    nearest: Version,
    noncurrent_objects: u32,
}

type Due = Vec<(ObjectName, Expiring, Rule)>;

impl ExpirySearch {
    pub fn new(bucket: &BucketName, bounds: &Span, lifecycle: Lifecycle) -> Self {
        let Lifecycle { mut rules, day, epoch } = lifecycle;
        rules.sort_by(|a, b| a.filter.prefix.cmp(&b.filter.prefix));
        let mut walks = Vec::<Walk>::new();
        for is_of_uploads in [true, false] {
            let has_action = |rule: &Rule| match is_of_uploads {
                true => rule.upload_days.is_some(),
                false => {
                    rule.current.is_some()
                        || rule.noncurrent.is_some()
                        || rule.lone_markers == Some(true)
                }
            };
            for rule in rules.iter().filter(|rule| rule.is_enabled && has_action(rule)) {
                let prefix = &rule.filter.prefix;
                let covers = |walk: &&mut Walk| {
                    walk.is_of_uploads == is_of_uploads
                        && prefix.starts_with(&walk.rules[0].filter.prefix)
                };
                if let Some(walk) = walks.last_mut().filter(covers) {
                    walk.rules.push(rule.clone());
                } else if let Some(span) = bucket.span(prefix).intersect(bounds) {
                    walks.push(Walk {
                        span,
                        is_of_uploads,
                        rules: vec![rule.clone()],
                        above: None,
                    });
                }
            }
        }
        Self { day, epoch, walks }
    }

    pub fn is_done(&self) -> bool {
        self.walks.is_empty()
    }

    /// What is due among the next `most_rows`. Each expiry has a blank commit.
    pub fn next_page(
        &mut self,
        rows: &dyn Rows,
        clock: Clock,
        least_time: Timestamp,
        upgraded_at: Option<Timestamp>,
        most_rows: usize,
    ) -> Vec<(ObjectName, Expiry)> {
        let (day, epoch) = (self.day, self.epoch);
        let Some(mut walk) = self.walks.pop() else { return Vec::new() };
        let aging = Aging::ToMidnight { upgraded_at };
        let calendar = Calendar { clock, least_time, day, aging };
        let (due, next) = match walk.is_of_uploads {
            true => walk.uploads(rows, calendar, most_rows),
            false => walk.versions(rows, calendar, most_rows),
        };
        if let Some(next) = next {
            walk.span.start = next;
            self.walks.push(walk);
        }
        let expiry = |target, rule| Expiry {
            target,
            rule,
            day,
            epoch,
            least_time,
            commit: Commit::default(),
            aging,
        };
        due.into_iter().map(|(name, target, rule)| (name, expiry(target, rule))).collect()
    }
}

impl Walk {
    fn uploads(
        &self,
        rows: &dyn Rows,
        calendar: Calendar,
        most_rows: usize,
    ) -> (Due, Option<Position>) {
        let mut scan = scan_span(rows, Table::Uploads, &self.span);
        let due = scan.by_ref().take(most_rows).filter_map(|(key, row)| {
            let ((name, id), upload) = (name_of(&key), decode(&row));
            let rule =
                self.rules.iter().find(|it| calendar.is_upload_due(it, &name.key, &upload))?;
            Some((name, Expiring::Upload(uploads::id_of(id)), rule.clone()))
        });
        (due.collect(), scan.next().map(|(key, _)| Position(key)))
    }

    fn versions(
        &mut self,
        rows: &dyn Rows,
        calendar: Calendar,
        most_rows: usize,
    ) -> (Due, Option<Position>) {
        let [current, older] =
            [Table::Current, Table::History].map(|table| scan_span(rows, table, &self.span));
        let (mut scan, mut due) = (history::merged(current, older).peekable(), Vec::new());
        for _ in 0..most_rows {
            let Some((key, row)) = scan.next() else { break };
            let (name, version) = (name_of(&key).0, decode::<Version>(&row));
            let above = self.above.take().filter(|above| above.key == name.key);
            let place = match &above {
                Some(above) => Place::Noncurrent {
                    successor: &above.nearest,
                    newer_objects: above.noncurrent_objects,
                },
                None => Place::Latest {
                    is_only: scan
                        .peek()
                        .is_none_or(|(next, _)| !next.starts_with(&name.position().0)),
                },
            };
            let rule = self
                .rules
                .iter()
                .find(|it| calendar.is_version_due(it, &name.key, &version, &place));
            let successor = above.as_ref().map(|above| above.nearest.id);
            let target =
                Expiring::Version { id: version.id, modified: version.modified, successor };
            due.extend(rule.map(|rule| (name.clone(), target, rule.clone())));
            self.above = Some(match above {
                // A version that goes cannot vouch for the age of those below it.
                Some(above) if rule.is_some() => above,
                Some(above) => {
                    let noncurrent_objects =
                        above.noncurrent_objects + u32::from(version.object.is_some());
                    Above { key: name.key, nearest: version, noncurrent_objects }
                }
                None => Above { key: name.key, nearest: version, noncurrent_objects: 0 },
            });
        }
        (due, scan.next().map(|(key, _)| Position(key)))
    }
}
