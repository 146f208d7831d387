//! Walks the keys that a bucket's rules cover, a page at a time.

use keyfall_proto::catalog::{ObjectName, Position, Span};
use keyfall_types::{Timestamp, VersionId};

use super::{Calendar, Place};
use crate::rows::{decode, name_of, scan_span};
use crate::{
    Aging, Birth, BucketName, Clock, Commit, Expiring, Expiry, Lifecycle, Rows, Rule, Table,
    Version, history, uploads,
};

/// How far one pass over a bucket's part of a range has come. It holds no rules, since those can be
/// large, and a node makes many passes at once.
pub struct ExpirySearch {
    bucket: BucketName,
    bounds: Span,
    /// `None` once it is done.
    next: Option<(Subject, Position)>,
    above: Option<Above>,
}

/// In the order of a pass.
#[derive(Clone, Copy, PartialEq, PartialOrd)]
enum Subject {
    Versions,
    Uploads,
}

/// The versions or the uploads under a prefix, with the rules for that prefix and longer ones.
struct Walk<'a> {
    subject: Subject,
    prefix: &'a str,
    rules: Vec<&'a Rule>,
}

/// What stays of the newer versions of the key that is being walked.
struct Above {
    key: String,
    nearest: (VersionId, Birth),
    noncurrent_objects: u32,
}

struct Page<'a> {
    rows: &'a dyn Rows,
    calendar: Calendar,
    rows_left: usize,
    due: Vec<(ObjectName, Expiring, &'a Rule, Option<String>)>,
}

impl Subject {
    fn is_expired_by(self, rule: &Rule) -> bool {
        match self {
            Self::Uploads => rule.upload_days.is_some(),
            Self::Versions => {
                rule.current.is_some()
                    || rule.noncurrent.is_some()
                    || rule.lone_markers == Some(true)
            }
        }
    }
}

/// In the order of a pass.
fn walks(rules: &[Rule]) -> Vec<Walk<'_>> {
    let mut rules: Vec<_> = rules.iter().filter(|rule| rule.is_enabled).collect();
    rules.sort_by_key(|rule| &rule.filter.prefix);
    let mut walks = Vec::<Walk>::new();
    for subject in [Subject::Versions, Subject::Uploads] {
        for &rule in rules.iter().filter(|rule| subject.is_expired_by(rule)) {
            let prefix = &rule.filter.prefix;
            match walks.last_mut() {
                Some(walk) if walk.subject == subject && prefix.starts_with(walk.prefix) => {
                    walk.rules.push(rule);
                }
                _ => walks.push(Walk { subject, prefix, rules: vec![rule] }),
            }
        }
    }
    walks
}

impl ExpirySearch {
    pub fn new(bucket: BucketName, bounds: Span) -> Self {
        Self { next: Some((Subject::Versions, bounds.start.clone())), bucket, bounds, above: None }
    }

    pub fn is_done(&self) -> bool {
        self.next.is_none()
    }

    /// What is due among the next `most_rows`, and for a version the id that clients see.
    /// Each expiry has a blank commit.
    pub fn next_page(
        &mut self,
        lifecycle: &Lifecycle,
        rows: &dyn Rows,
        clock: Clock,
        least_time: Timestamp,
        upgraded_at: Option<Timestamp>,
        most_rows: usize,
    ) -> Vec<(ObjectName, Expiry, Option<String>)> {
        let Some((subject, from)) = self.next.take() else { return Vec::new() };
        let (day, epoch, aging) =
            (lifecycle.day, lifecycle.epoch, Aging::ToMidnight { upgraded_at });
        let calendar = Calendar { clock, least_time, day, aging, doubts_imported_births: true };
        let mut page = Page { rows, calendar, rows_left: most_rows, due: Vec::new() };
        let rest = Span { start: from, end: self.bounds.end.clone() };
        for walk in walks(&lifecycle.rules).into_iter().filter(|walk| walk.subject >= subject) {
            let bounds = if walk.subject == subject { &rest } else { &self.bounds };
            let Some(span) = self.bucket.span(walk.prefix).intersect(bounds) else { continue };
            let rows_before = page.rows_left;
            let next = match walk.subject {
                _ if rows_before == 0 => Some(span.start),
                Subject::Versions => page.versions(&span, &walk.rules, &mut self.above),
                Subject::Uploads => page.uploads(&span, &walk.rules),
            };
            if let Some(next) = next {
                self.next = Some((walk.subject, next));
                break;
            }
            // A seek that finds nothing counts as a row.
            page.rows_left = page.rows_left.min(rows_before - 1);
        }
        let expiry = |target, rule: &Rule| Expiry {
            target,
            rule: rule.clone(),
            day,
            epoch,
            least_time,
            commit: Commit::default(),
            aging,
        };
        page.due
            .into_iter()
            .map(|(name, target, rule, id)| (name, expiry(target, rule), id))
            .collect()
    }
}

/// Both walks return where to go on, if the page ends before `span` does.
impl<'a> Page<'a> {
    fn uploads(&mut self, span: &Span, rules: &[&'a Rule]) -> Option<Position> {
        let mut scan = scan_span(self.rows, Table::Uploads, span);
        for (key, row) in scan.by_ref().take(self.rows_left) {
            self.rows_left -= 1;
            let ((name, id), upload) = (name_of(&key), decode(&row));
            let rule = rules.iter().find(|it| self.calendar.is_upload_due(it, &name.key, &upload));
            self.due
                .extend(rule.map(|rule| (name, Expiring::Upload(uploads::id_of(id)), *rule, None)));
        }
        scan.next().map(|(key, _)| Position(key))
    }

    fn versions(
        &mut self,
        span: &Span,
        rules: &[&'a Rule],
        last: &mut Option<Above>,
    ) -> Option<Position> {
        let [current, older] =
            [Table::Current, Table::History].map(|table| scan_span(self.rows, table, span));
        let mut scan = history::merged(current, older).peekable();
        while self.rows_left > 0
            && let Some((key, row)) = scan.next()
        {
            self.rows_left -= 1;
            let (name, version) = (name_of(&key).0, decode::<Version>(&row));
            let above = last.take().filter(|above| above.key == name.key);
            let place = match &above {
                Some(above) => Place::Noncurrent {
                    successor: above.nearest.1,
                    newer_objects: above.noncurrent_objects,
                },
                None => Place::Latest {
                    is_only: scan
                        .peek()
                        .is_none_or(|(next, _)| !next.starts_with(&name.position().0)),
                },
            };
            let rule = rules
                .iter()
                .find(|it| self.calendar.is_version_due(it, &name.key, &version, &place));
            let successor = above.as_ref().map(|above| above.nearest.0);
            let target =
                Expiring::Version { id: version.id, modified: version.modified, successor };
            self.due
                .extend(rule.map(|rule| (name.clone(), target, *rule, Some(version.shown_id()))));
            let nearest = (version.id, version.birth());
            *last = Some(match above {
                // A version that goes cannot vouch for the age of those below it.
                Some(above) if rule.is_some() => above,
                Some(above) => {
                    let noncurrent_objects =
                        above.noncurrent_objects + u32::from(version.object.is_some());
                    Above { key: name.key, nearest, noncurrent_objects }
                }
                None => Above { key: name.key, nearest, noncurrent_objects: 0 },
            });
        }
        scan.next().map(|(key, _)| Position(key))
    }
}
