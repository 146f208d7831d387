//! What one key of an S3 bucket does when its requests come one at a time.

use crate::history::{Answer, Call, Condition, Seen, Tag};

/// A key's versions, the oldest first. A plain bucket keeps at most one.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct State(Vec<Version>);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Version {
    /// `None` for a delete marker.
    etag: Option<Tag>,
    /// `None` in a plain bucket, and until a reader shows the id of a version whose answer was lost.
    id: Option<Tag>,
    held: bool,
}

/// Whether this answer proves that the call changed nothing.
pub fn is_read(call: &Call, answer: &Answer) -> bool {
    matches!(call, Call::Read(..) | Call::ListVersions | Call::GetHold(_))
        || matches!(answer, Answer::NotFound | Answer::ConditionFailed | Answer::Denied)
}

impl State {
    /// The state after a call, or `None` if this state cannot give that answer. A `Failed` call is
    /// taken to have applied. `is_unclaimed` tells the ids that no acknowledged delete marker has.
    pub fn step(
        &self,
        versioned: bool,
        call: &Call,
        answer: &Answer,
        is_unclaimed: &dyn Fn(Tag) -> bool,
    ) -> Option<Self> {
        let mut next = self.clone();
        let applied = match answer {
            Answer::Done(id) => next.apply(versioned, call, *id, true),
            Answer::Failed { .. } => next.apply(versioned, call, None, false),
            _ => next.observe(call, answer, is_unclaimed),
        };
        applied.then_some(next)
    }

    fn apply(&mut self, versioned: bool, call: &Call, id: Option<Tag>, acknowledged: bool) -> bool {
        match *call {
            Call::Write { only_if: Some(condition), .. } if !self.meets(condition) => return false,
            Call::Write { etag, held, .. } if versioned => {
                self.0.push(Version { etag: Some(etag), id, held })
            }
            Call::Write { etag, .. } => {
                self.0 = vec![Version { etag: Some(etag), id: None, held: false }]
            }
            Call::Delete if !versioned => self.0.clear(),
            // Some stores make no marker where there is nothing to hide, and then give no id.
            Call::Delete if acknowledged && id.is_none() => return self.latest().is_none(),
            Call::Delete => self.0.push(Version { etag: None, id, held: false }),
            Call::DeleteVersion(id) if self.find(id).is_some_and(|version| version.held) => {
                return false;
            }
            Call::DeleteVersion(id) => self.0.retain(|version| version.id != Some(id)),
            Call::SetHold(id, on) => match self.0.iter_mut().find(|version| version.id == Some(id))
            {
                Some(version) => version.held = on,
                None => return false,
            },
            Call::GetHold(_) | Call::Read(..) | Call::ListVersions | Call::Prepare => return false,
        }
        true
    }

    fn observe(
        &mut self,
        call: &Call,
        answer: &Answer,
        is_unclaimed: &dyn Fn(Tag) -> bool,
    ) -> bool {
        match (*call, answer) {
            (Call::Write { only_if: Some(condition), .. }, Answer::ConditionFailed) => {
                !self.meets(condition)
            }
            (
                Call::Write { only_if: Some(Condition::Matches(_)), .. } | Call::Read(None, _),
                Answer::NotFound,
            ) => self.latest().is_none(),
            (
                Call::DeleteVersion(id)
                | Call::SetHold(id, _)
                | Call::GetHold(id)
                | Call::Read(Some(id), _),
                Answer::NotFound,
            ) => self.find(id).is_none(),
            (Call::DeleteVersion(id), Answer::Denied) => {
                self.find(id).is_some_and(|version| version.held)
            }
            (Call::GetHold(id), Answer::Hold(on)) => {
                self.find(id).is_some_and(|version| version.held == *on)
            }
            (Call::Read(Some(id), _), Answer::Found(seen)) => {
                self.find(id).is_some_and(|found| found.etag == seen.etag)
            }
            (Call::Read(None, _), Answer::Found(seen)) => {
                self.0.last_mut().is_some_and(|latest| latest.is(seen, is_unclaimed))
            }
            (Call::ListVersions, Answer::Versions(listed)) => {
                self.is_listed_as(listed, is_unclaimed)
            }
            _ => false,
        }
    }

    fn is_listed_as(&mut self, listed: &[Seen], is_unclaimed: &dyn Fn(Tag) -> bool) -> bool {
        listed.len() == self.0.len()
            && self.0.iter_mut().rev().zip(listed).all(|(own, seen)| own.is(seen, is_unclaimed))
    }

    /// The ETag that a plain GET would find.
    fn latest(&self) -> Option<Tag> {
        self.0.last()?.etag
    }

    fn find(&self, id: Tag) -> Option<&Version> {
        self.0.iter().find(|version| version.id == Some(id))
    }

    fn meets(&self, condition: Condition) -> bool {
        match condition {
            Condition::Absent => self.latest().is_none(),
            Condition::Matches(etag) => self.latest() == Some(etag),
        }
    }
}

impl Version {
    /// Whether a reader saw this version. If so, its id is known from now on.
    fn is(&mut self, seen: &Seen, is_unclaimed: &dyn Fn(Tag) -> bool) -> bool {
        if self.id.is_none() {
            self.id = seen.version.filter(|id| is_unclaimed(*id));
        }
        self.etag == seen.etag && (seen.version.is_none() || self.id == seen.version)
    }
}
