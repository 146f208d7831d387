//! Which code and group each try of one write gets. Decisions only: no sockets and no clock.

use keyfall_net::Score;
use keyfall_proto::view::{ClusterView, Code, Group};
use keyfall_types::{ChunkId, GroupId, NodeId};

use crate::placement::choose_group;

/// After so many, the chunk gets copies, which need fewer members.
const MOST_CODED_TRIES: u32 = 3;

/// The code that the setting gives a chunk. For a smaller one, the further calls would cost more than
/// the bytes save (journal/coding.md). The thresholds are in KiB where a full chunk has 1 MiB.
pub fn code_for(view: &ClusterView, chunk_len: usize, full_len: usize) -> Code {
    match (view.write_code(), chunk_len * 1024 / full_len) {
        (code @ Code::ThreePlusThree, 64..) | (code @ Code::FourPlusTwo, 128..) => code,
        _ => Code::Copies,
    }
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
    /// likely to answer soon, or the chunk gets copies.
    pub fn next_group<'a>(
        &mut self,
        view: &'a ClusterView,
        chunk: ChunkId,
        preferred: &[GroupId],
        score: impl Fn(NodeId) -> Score,
        mut draw: impl FnMut() -> u32,
    ) -> Option<(GroupId, &'a Group)> {
        let score = |node| match score(node) {
            score if self.shunned.contains(&node) => score.max(Score::Avoided),
            score if self.nodes.contains(&node) => score.max(Score::Slow),
            score => score,
        };
        let is_prompt = |(_, group): &(_, &Group)| {
            let prompt = group.witnesses().filter(|node| score(*node) <= Score::Slow);
            prompt.count() >= group.code().safe()
        };
        let mut choose = |code| choose_group(view, code, chunk, preferred, score, &mut draw);
        let may_code = self.code != Code::Copies && self.coded_tries < MOST_CODED_TRIES;
        let coded = may_code.then(|| choose(self.code)).flatten().filter(is_prompt);
        let (id, group) = coded.or_else(|| choose(Code::Copies))?;
        self.coded_tries += u32::from(coded.is_some());
        self.nodes.extend(group.nodes());
        Some((id, group))
    }
}
