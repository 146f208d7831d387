//! What a tenant stores in each range, so that its quota can be judged while one gives no count.

use keyfall_proto::catalog::Span;
use keyfall_proto::quota::{Activity, Usage};

/// Its parts are in the order of their spans, which do not overlap.
#[derive(Default)]
pub struct Tally {
    parts: Vec<Part>,
    /// Since every range last gave a count.
    has_deleted: bool,
}

struct Part {
    span: Span,
    usage: Usage,
    /// It has missed a count. A range that gives none is taken to commit nothing either.
    is_silent: bool,
    /// Less all that the tenant freed anywhere after this was counted, and before it fell silent.
    least: Usage,
}

impl Tally {
    /// `found` is in order. A span that overlaps the one before it would count rows twice.
    pub fn note_count(&mut self, found: impl IntoIterator<Item = (Span, Usage)>) {
        let part = |(span, usage)| Part { span, usage, is_silent: false, least: usage };
        let mut fresh: Vec<_> = found.into_iter().map(part).collect();
        fresh.dedup_by(|next, last| next.span.intersect(&last.span).is_some());
        self.parts.retain_mut(|old| {
            old.is_silent = true;
            let is_before =
                |it: &Part| it.span.end.as_ref().is_some_and(|end| *end <= old.span.start);
            let next = fresh.get(fresh.partition_point(is_before));
            next.is_none_or(|next| next.span.intersect(&old.span).is_none())
        });
        self.parts.append(&mut fresh);
        self.parts.sort_by(|a, b| a.span.start.cmp(&b.span.start));
    }

    pub fn note_whole_count(&mut self, found: impl IntoIterator<Item = (Span, Usage)>) {
        *self = Self::default();
        self.note_count(found);
    }

    pub fn note_activity(&mut self, activity: Activity) {
        self.has_deleted |= activity.has_deleted;
        for part in self.parts.iter_mut().filter(|part| !part.is_silent) {
            part.least = part.least.saturating_sub(activity.most_freed().unwrap_or(part.least));
        }
    }

    /// Leaves out what may have been deleted, so that nobody is refused for it.
    pub fn least(&self) -> Usage {
        self.parts.iter().map(|part| part.least).sum()
    }

    /// What a tenant at its quota is judged by. If some of `whole` was never counted, only a delete
    /// casts doubt on the refusal, and then nobody is refused for what cannot be shown.
    pub fn most(&self, whole: &Span) -> Option<Usage> {
        let starts = self.parts.iter().map(|part| Some(&part.span.start));
        let ends = self.parts.iter().map(|part| part.span.end.as_ref());
        let is_covered =
            starts.chain([whole.end.as_ref()]).eq([Some(&whole.start)].into_iter().chain(ends));
        (is_covered || self.has_deleted).then(|| self.parts.iter().map(|part| part.usage).sum())
    }
}
