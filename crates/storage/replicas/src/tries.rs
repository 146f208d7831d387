//! Which code and group each try of one write gets. Decisions only: no sockets and no clock.

use keyfall_net::Score;
use keyfall_proto::view::{ClusterView, Code, Group};
use keyfall_types::{ChunkId, GroupId, NodeId};

use crate::placement::choose_group;

/// After so many, the chunk gets copies, which need fewer members.
const MOST_CODED_TRIES: u32 = 3;

/// The code that the setting gives a chunk. For a smaller one, the further calls would cost more than
/// the bytes save. 3+3 is a default, so it must not raise p99 beside a job either
/// (journal/hundred-and-fifty-machines-with-a-code.md). The thresholds are in KiB where a full chunk has 1 MiB.
pub fn code_for(view: &ClusterView, chunk_len: usize, full_len: usize) -> Code {
    match (view.write_code(), chunk_len * 1024 / full_len) {
        (code @ Code::ThreePlusThree, 256..) | (code @ Code::FourPlusTwo, 128..) => code,
        _ => Code::Copies,
    }
}

/// Where one try goes.
pub struct Try<'a> {
    pub id: GroupId,
    pub group: &'a Group,
    /// The members of poor repute that the write cannot do without. It hardly waits for them.
    pub on_trial: Vec<NodeId>,
}

pub struct Tries {
    code: Code,
    coded_tries: u32,
    nodes: Vec<NodeId>,
    /// These failed a try, or were late for it.
    shunned: Vec<NodeId>,
}

impl Tries {
    pub fn new(code: Code) -> Self {
        Self { code, coded_tries: 0, nodes: Vec::new(), shunned: Vec::new() }
    }

    pub fn shun(&mut self, nodes: impl IntoIterator<Item = NodeId>) {
        self.shunned.extend(nodes);
    }

    /// Avoids the nodes of earlier tries if it can. A coded group must have `safe` members that are
    /// likely to answer soon. If none has, half of them may be on trial. Otherwise the chunk gets copies.
    pub fn next_group<'a>(
        &mut self,
        view: &'a ClusterView,
        chunk: ChunkId,
        preferred: &[GroupId],
        score: impl Fn(NodeId) -> Score,
        is_due_a_trial: impl Fn(NodeId) -> bool,
        mut draw: impl FnMut() -> u32,
    ) -> Option<Try<'a>> {
        let score = |node| match score(node) {
            score if self.shunned.contains(&node) => score.max(Score::Avoided),
            score if self.nodes.contains(&node) => score.max(Score::Slow),
            score => score,
        };
        let score_in_trial = |node| match score(node) {
            prompt @ (Score::Good | Score::Slow) => prompt,
            Score::Silent => Score::Silent,
            _ if self.shunned.contains(&node) || !is_due_a_trial(node) => Score::Silent,
            _ => Score::Avoided,
        };
        let mut choose_coded = |score: &dyn Fn(NodeId) -> Score, worst| {
            let (id, group) = choose_group(view, self.code, chunk, preferred, score, &mut draw)?;
            let able = Vec::from_iter(group.witnesses().filter(|node| score(*node) <= worst));
            let on_trial =
                Vec::from_iter(able.iter().copied().filter(|it| score(*it) > Score::Slow));
            (able.len() >= self.code.safe() && on_trial.len() <= self.code.seats() / 2)
                .then_some(Try { id, group, on_trial })
        };
        let may_code = self.code != Code::Copies && self.coded_tries < MOST_CODED_TRIES;
        let coded = may_code.then(|| {
            choose_coded(&score, Score::Slow)
                .or_else(|| choose_coded(&score_in_trial, Score::Avoided))
        });
        let next = coded.flatten().or_else(|| {
            let (id, group) = choose_group(view, Code::Copies, chunk, preferred, score, draw)?;
            Some(Try { id, group, on_trial: Vec::new() })
        })?;
        self.coded_tries += u32::from(next.group.code() != Code::Copies);
        self.nodes.extend(next.group.nodes());
        Some(next)
    }
}
