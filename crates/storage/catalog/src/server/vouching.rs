//! A voter's part in a lookup that asks a majority (rule 13). It calls nobody.

use bytes::Bytes;
use keyfall_raft::{LogPosition, RaftError, Source};
use parking_lot::Mutex;

use super::{Hosted, Server};
use crate::machine::changes::{Changes, NameHash};
use crate::wire::{Answers, CommitNotice, Declined, LookUp, VoterReply};

const BRIEF_NAMES: usize = 16;

#[derive(Default)]
pub struct Vouching {
    changes: Mutex<Changes>,
    notices: Mutex<Notices>,
}

/// What readers have told a follower.
#[derive(Clone, Copy, Default)]
struct Notices {
    newest: Option<CommitNotice>,
    /// The newest is often of an entry that is still on its way here.
    in_log: Option<CommitNotice>,
}

impl Hosted {
    /// The leader's own, or else the newest that readers have brought.
    pub(super) fn notice(&self, server: &Server) -> Option<CommitNotice> {
        if !self.group.is_leader() {
            return self.vouching.notices.lock().newest;
        }
        // In this order, so that the commit has all that the fence waited for.
        let (fenced, commit) = (server.member.fenced(), self.group.commit_if_leading()?);
        let (range, rebuilds) = (self.replica.id(), self.group.id().rebuilds());
        Some(CommitNotice { range, rebuilds, commit, fenced })
    }

    fn take_notice(&self, notice: CommitNotice) {
        if (notice.range, notice.rebuilds) != (self.replica.id(), self.group.id().rebuilds()) {
            return;
        }
        let (term, index) = self.group.log_end();
        let Notices { newest, in_log } = &mut *self.vouching.notices.lock();
        let known = [*in_log, *newest, Some(notice)].into_iter().flatten();
        *in_log = known.filter(|known| known.commit <= LogPosition { term, index }).max();
        *newest = Some(notice).max(*newest);
    }

    fn last_changes(&self, names: &[NameHash]) -> Vec<LogPosition> {
        let mut changes = self.vouching.changes.lock();
        let tail = self.group.log_after(changes.seen);
        changes.note(tail);
        names.iter().map(|name| changes.last_of(*name)).collect()
    }
}

pub async fn look_up(hosted: &Hosted, call: LookUp) -> Result<VoterReply, Declined> {
    let LookUp { names, queries, merged, notice, .. } = call;
    if names.len() > BRIEF_NAMES {
        // The rest takes a task of its own, or the connection's other calls would wait for it.
        tokio::task::yield_now().await;
    }
    let first = || crate::wire::decode::<keyfall_objects::Query>(queries.first()?).ok();
    hosted.meter.note_reads(names.len() + merged as usize, || Some(first()?.position()));
    notice.into_iter().for_each(|notice| hosted.take_notice(notice));
    let vouch = hosted.group.vouch().ok_or(RaftError::Busy)?;
    let commit = hosted.group.commit_if_leading();
    let last_changes = hosted.last_changes(&names);
    let answers = match last_changes.iter().max().filter(|_| !queries.is_empty()) {
        Some(last_change) => answer(hosted, &queries, commit, *last_change).await,
        None => None,
    };
    Ok(VoterReply { vouch, last_changes, answers })
}

/// `commit` is that of a leader. A replica whose rows cannot be read still vouches by its log.
async fn answer(
    hosted: &Hosted,
    queries: &[Bytes],
    commit: Option<LogPosition>,
    last_change: LogPosition,
) -> Option<Answers> {
    let Notices { newest, in_log } = *hosted.vouching.notices.lock();
    let notices = [newest, in_log].into_iter().flatten();
    match commit {
        Some(commit) => hosted.group.until_applied(commit.min(last_change).index).await,
        None => hosted.group.apply_upto(&Vec::from_iter(notices.clone().map(|it| it.commit))).await,
    }
    let reader = hosted.replica.reader().filter(|reader| !reader.shape().is_frozen())?;
    let applied = reader.applied().clone();
    if commit.is_none() && applied.position() < last_change {
        // Only a leader can tell whether that entry is committed.
        hosted.group.check_on_leader();
    }
    let led_term = commit.and_then(|commit| led_term(commit, last_change, applied.position()));
    let notice = notices.filter(|notice| notice.commit <= applied.position()).max();
    let source = Source { replica: hosted.group.id(), applied, led_term };
    let outcomes = super::calls::answer_queries(&reader, queries).await.ok()?;
    Some(Answers { source, notice, outcomes })
}

/// The leader's term, if it has applied every commit that could change the answer. Indexes would not
/// tell: `last_change` may be a dropped entry, in whose place came changes with higher ones.
fn led_term(commit: LogPosition, last_change: LogPosition, applied: LogPosition) -> Option<u64> {
    (applied >= commit.min(last_change)).then_some(commit.term)
}

#[cfg(test)]
mod tests {
    use keyfall_raft::LogTail;

    use super::*;

    #[test]
    fn a_dropped_entry_does_not_hide_a_later_change_from_a_leader_that_applies_late() {
        let at = |term, index| LogPosition { term, index };
        let mut changes = Changes::default();
        // The leader of term 3 replaces the entry of term 2 with three of term 1.
        for end in [at(2, 5), at(1, 7)] {
            changes.note(LogTail { left_out: end, entries: Vec::new(), end });
        }
        let (commit, last_change) = (at(4, 9), changes.last_of(NameHash::of(&Default::default())));
        assert_eq!(led_term(commit, last_change, at(1, 6)), None);
        assert_eq!(led_term(commit, last_change, at(3, 8)), Some(4));
        assert_eq!(led_term(commit, at(4, 10), commit), Some(4), "that change is not committed");
    }
}
