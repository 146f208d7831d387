//! Decides what a lifecycle rule has due.
//!
//! A search only proposes. The range decides again as it applies each [`Expiry`], by its rows and
//! clocks of that moment.

mod search;

use std::time::Duration;

use keyfall_proto::catalog::ObjectName;
use keyfall_types::Timestamp;

pub use self::search::ExpirySearch;
use crate::{
    Aging, Birth, Clock, Expiration, Expiring, Expiry, Object, Rows, Rule, Upload, Version,
    history, uploads,
};

/// How far down a key's history one command counts newer objects.
const MOST_COUNTED_ROWS: usize = 1000;

#[derive(Clone, Copy)]
struct Calendar {
    clock: Clock,
    least_time: Timestamp,
    day: Duration,
    aging: Aging,
    doubts_imported_births: bool,
}

/// Where a version stands among its key's.
enum Place {
    Latest { is_only: bool },
    Noncurrent { successor: Birth, newer_objects: u32 },
}

impl Calendar {
    /// The wall clocks and the steady clock must agree, so that no jump brings it on early.
    fn has_come(self, when: Expiration, birth: Birth) -> bool {
        let due = when.date(birth.date, self.day);
        let has_run = |since: Option<Timestamp>, period| {
            self.clock.steady.zip(since).is_some_and(|(now, then)| now.since(then) >= period)
        };
        let surely = match (when, self.aging) {
            (Expiration::Date(_), _) => self.least_time >= due,
            // Its date came from one wall clock, which may have been behind. The further day stands
            // for the time to a midnight that is not known.
            (Expiration::Days(days), Aging::ToMidnight { upgraded_at })
                if birth.steady_time.is_none() && !birth.is_imported =>
            {
                has_run(upgraded_at, self.day * days + self.day)
            }
            (Expiration::Days(days), aging) => {
                let period =
                    if aging == Aging::WholeDays { self.day * days } else { due.since(birth.date) };
                match birth.steady_time {
                    None => self.least_time.since(birth.date) >= period,
                    then => has_run(then, period),
                }
            }
        };
        surely && self.clock.retention_now >= due
    }

    fn is_version_due(self, rule: &Rule, key: &str, version: &Version, place: &Place) -> bool {
        let has_come = |when| self.has_come(when, version.birth());
        let object = version.object.as_ref();
        let matches = match object {
            Some(object) => rule.filter.matches(key, object.size, &object.attributes.tags),
            None => rule.filter.matches(key, 0, &Vec::new()),
        };
        matches
            && match *place {
                Place::Latest { .. } if object.is_some() => rule.current.is_some_and(has_come),
                Place::Latest { is_only } => {
                    let by_age = rule.current.filter(|when| matches!(when, Expiration::Days(_)));
                    is_only && (rule.lone_markers == Some(true) || by_age.is_some_and(has_come))
                }
                Place::Noncurrent { successor, newer_objects } => {
                    rule.noncurrent.is_some_and(|rule| {
                        let is_kept = |it: &Object| {
                            newer_objects < rule.kept
                                || it.attributes.lock.protects(self.clock, false)
                        };
                        let is_over = |since| self.has_come(Expiration::Days(rule.days), since);
                        (is_over(successor)
                            || version
                                .replaced_at(self.doubts_imported_births)
                                .is_some_and(is_over))
                            && !object.is_some_and(is_kept)
                    })
                }
            }
    }

    fn is_upload_due(self, rule: &Rule, key: &str, upload: &Upload) -> bool {
        let birth =
            Birth { date: upload.started, steady_time: upload.steady_time, is_imported: false };
        let has_come = |days| self.has_come(Expiration::Days(days), birth);
        key.starts_with(&rule.filter.prefix) && rule.upload_days.is_some_and(has_come)
    }
}

pub(crate) fn is_due(rows: &dyn Rows, clock: Clock, name: &ObjectName, expiry: &Expiry) -> bool {
    let (at, rule) = (&name.position(), &expiry.rule);
    let Expiry { least_time, day, aging, .. } = *expiry;
    let doubts_imported_births = expiry.commit.doubts_imported_births;
    let calendar = Calendar { clock, least_time, day, aging, doubts_imported_births };
    let (id, modified, successor) = match expiry.target {
        Expiring::Version { id, modified, successor } => (id, modified, successor),
        Expiring::Upload(id) => {
            let upload = uploads::find(rows, at, id);
            return upload.is_ok_and(|upload| calendar.is_upload_due(rule, &name.key, &upload));
        }
    };
    let find = |id| history::find_for_command(rows, at, id, expiry.commit.knows_reimports).ok();
    let version = find(Some(id)).filter(|version| version.modified == modified);
    let (Some(version), Some(latest), Some(next)) = (version, find(None), find(successor)) else {
        return false;
    };
    let mut noncurrent = history::older_than(rows, at, latest.sequence);
    let place = match successor {
        None if version.sequence == latest.sequence => {
            Place::Latest { is_only: noncurrent.next().is_none() }
        }
        Some(_) if version.sequence < next.sequence => {
            let newer =
                noncurrent.take(MOST_COUNTED_ROWS).take_while(|it| it.sequence > version.sequence);
            let enough = rule.noncurrent.map_or(0, |rule| rule.kept as usize);
            let newer_objects = newer.filter(|it| it.object.is_some()).take(enough).count() as u32;
            Place::Noncurrent { successor: next.birth(), newer_objects }
        }
        _ => return false,
    };
    calendar.is_version_due(rule, &name.key, &version, &place)
}
