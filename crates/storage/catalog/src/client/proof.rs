//! Decides whether the voters' replies to a lookup suffice (rule 13). It has no socket and no clock.

use keyfall_types::Revision;

use crate::wire::{Outcome, VoterReply};

/// An outcome for each query, if the replies prove one current. All must be later than the lookup's start.
///
/// Each query has a fence if its tenant has had a revocation. A leader that has not stored that fence may
/// still commit a delete which names no job, and a version that a read has shown would be on no list.
/// So logs alone then prove an answer only in the term of a leader that has stored it.
pub fn proven_outcomes(
    replies: &[VoterReply],
    fences: &[Option<Revision>],
) -> Option<Vec<Outcome>> {
    let decide_one = |(nth, fence): (usize, &Option<Revision>)| {
        let vouches = replies.iter().filter_map(|it| Some((&it.vouch, *it.last_changes.get(nth)?)));
        let vouches = Vec::from_iter(vouches);
        let current = replies.iter().flat_map(|reply| &reply.answers).find(|answers| {
            let notice = answers.notice.filter(|notice| Some(notice.fenced) >= *fence);
            let fenced_term = notice.map_or(0, |notice| notice.commit.term);
            answers.source.is_current(&vouches, fence.map_or(u64::MAX, |_| fenced_term))
        });
        current?.outcomes.get(nth).cloned()
    };
    fences.iter().enumerate().map(decide_one).collect()
}
