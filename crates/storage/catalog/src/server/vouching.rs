//! A voter's part in a lookup that asks a majority (rule 13). It calls nobody.

use bytes::Bytes;
use keyfall_raft::{LogPosition, RaftError, Source};
use parking_lot::Mutex;

use super::{Hosted, Server};
use crate::machine::changes::{Changes, NameHash};
use crate::wire::{Answers, CommitNotice, Declined, LookUp, VoterReply};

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
    let needed = commit.map_or(0, |commit| commit.index.min(last_change.index));
    match commit {
        Some(_) => hosted.group.until_applied(needed).await,
        None => hosted.group.apply_upto(&Vec::from_iter(notices.clone().map(|it| it.commit))).await,
    }
    let reader = hosted.replica.reader().filter(|reader| !reader.shape().is_frozen())?;
    let applied = reader.applied().clone();
    if commit.is_none() && applied.position() < last_change {
        // Only a leader can tell whether that entry is committed.
        hosted.group.check_on_leader();
    }
    let led_term = commit.filter(|_| applied.index() >= needed).map(|commit| commit.term);
    let notice = notices.filter(|notice| notice.commit <= applied.position()).max();
    let source = Source { replica: hosted.group.id(), applied, led_term };
    let outcomes = super::calls::answer_queries(&reader, queries).await.ok()?;
    Some(Answers { source, notice, outcomes })
}
