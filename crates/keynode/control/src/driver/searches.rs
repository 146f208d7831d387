//! The leader has every member search its disk for the chunks that are reported to have no good copy.
//!
//! Such a report only says what one node could reach. Nothing is called lost on its word.
//! The search goes on for chunks that are written off, since a disk may turn up.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::future::join_all;
use keyfall_proto::control::{ControlResult, LackingChunk};
use keyfall_proto::write_off::SearchForCopies;
use keyfall_types::{ChunkId, Incarnation, NodeId};
use tokio::time::sleep;

use super::service::Service;
use crate::report::{Hope, Searches};
use crate::state::{Command, Notice, State};

const SEARCH_TIMEOUT: Duration = Duration::from_secs(4);
/// A node may have to read a damaged record of each within that time.
pub const MOST_CHUNKS_PER_SEARCH: usize = 64;
const PAUSE: Duration = Duration::from_secs(1);

pub struct Search {
    /// Those that answered.
    pub disks: BTreeMap<NodeId, Incarnation>,
    pub hopes: Searches,
}

impl Service {
    pub async fn search_for_lacking_chunks(&self) -> ControlResult<()> {
        sleep(PAUSE).await;
        let reported = self.reported_lost(&self.replica.state());
        let chunks: BTreeSet<_> = reported.iter().map(|it| it.chunk).collect();
        self.searches.lock().retain(|chunk, _| chunks.contains(chunk));
        for batch in Vec::from_iter(chunks).chunks(MOST_CHUNKS_PER_SEARCH) {
            let search = self.search_disks(&self.replica.state(), batch).await;
            self.searches.lock().extend(search.hopes);
            sleep(PAUSE).await;
        }
        Ok(())
    }

    pub async fn search_for_written_off_chunks(&self) -> ControlResult<()> {
        sleep(PAUSE).await;
        let view = self.replica.state().view;
        for batch in Vec::from_iter(view.written_off_chunks()).chunks(MOST_CHUNKS_PER_SEARCH) {
            let search = self.ask_members(&self.replica.state(), batch).await;
            let found = BTreeMap::from_iter(search.hopes.iter().filter_map(|(chunk, hopes)| {
                Some((*chunk, hopes.iter().find(|(_, hope)| *hope == Hope::Copy)?.0))
            }));
            if found.is_empty() {
                sleep(PAUSE).await;
            } else {
                self.commit(Command::Notices(vec![Notice::ChunksFound(found)])).await?;
            }
        }
        Ok(())
    }

    /// By a survey, or by a sweep that is stuck on a damaged record.
    pub fn reported_lost(&self, state: &State) -> Vec<LackingChunk> {
        let loads = self.loads.lock().clone();
        let stuck =
            loads.values().flat_map(|load| &load.sweeps).flat_map(|(_, sweep)| &sweep.stuck);
        let lacking = state.surveys.values().flat_map(|survey| survey.lacking());
        stuck.chain(lacking).filter(|it| it.good_copies == 0).cloned().collect()
    }

    pub async fn search_disks(&self, state: &State, chunks: &[ChunkId]) -> Search {
        // A former member may hand a copy over between two answers. The second round finds that.
        let first = self.ask_members(state, chunks).await;
        if first.hopes.values().all(|hopes| !hopes.is_empty()) {
            return first;
        }
        let mut second = self.ask_members(state, chunks).await;
        second.hopes.extend(first.hopes.into_iter().filter(|(_, hopes)| !hopes.is_empty()));
        second
    }

    async fn ask_members(&self, state: &State, chunks: &[ChunkId]) -> Search {
        let request = SearchForCopies(chunks.to_vec());
        let nodes = Vec::from_iter(state.members.nodes_to_search(&state.view).map(|(id, _)| id));
        let calls = nodes.iter().map(|id| self.net.call(*id, request.clone(), SEARCH_TIMEOUT));
        let answers = join_all(Vec::from_iter(calls)).await;
        let answers = answers.into_iter().map(|it| it.ok().filter(|it| it.1.len() == chunks.len()));
        let answers = Vec::from_iter(nodes.into_iter().zip(answers));
        let disks = answers.iter().filter_map(|(id, answer)| Some((*id, answer.as_ref()?.0)));
        let hopes = chunks.iter().enumerate().map(|(nth, chunk)| {
            let found =
                answers.iter().map(|(id, it)| (*id, it.as_ref().map(|(_, found)| found[nth])));
            (*chunk, Hope::of_all(&Vec::from_iter(found)))
        });
        Search { disks: disks.collect(), hopes: hopes.collect() }
    }
}
