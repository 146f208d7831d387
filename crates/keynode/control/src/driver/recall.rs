//! Reading a storage node's memory for a restored control, as that node asks to start.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use keyfall_disk::Format;
use keyfall_member::{Memory, ReadMemory};
use keyfall_proto::control::{ControlError, ControlResult};
use keyfall_proto::lease::Register;
use keyfall_proto::settings::Founder;
use keyfall_proto::view::NodeKind;
use keyfall_types::{NodeId, Revision};
use tokio::time::timeout;

use super::restore::pieces_of;
use super::service::Service;
use crate::planner;
use crate::state::{Command, MemoryPiece};

const READ_TIMEOUT: Duration = Duration::from_secs(10);
/// The node asks again at once, so its call is held for a while.
const HOLD_FOR: Duration = Duration::from_secs(3);
const LOOK_EVERY: Duration = Duration::from_secs(1);

impl Service {
    /// Returns once the node may register, or has waited for a while.
    pub async fn hear(self: &Arc<Self>, node: NodeId, request: &Register) -> ControlResult<()> {
        let wanted = || self.replica.with(|state| state.wants_memory(node, request));
        let is_stranger = self.replica.with(|state| state.is_of_another_cluster(request.disk));
        if request.kind == NodeKind::KeyVoter || is_stranger {
            return Ok(());
        }
        self.look_for_forgotten_view(node, request).await?;
        let may_go_on = self.replica.wait_until(|state| {
            !state.recovery.is_gathering() || state.wants_memory(node, request).is_some()
        });
        if timeout(HOLD_FOR, may_go_on).await.is_err() {
            return self.replica.with(|state| state.recovery.check_era(&state.clock, request));
        }
        if wanted().is_none() {
            return Ok(());
        }
        // A large memory may take longer than the caller waits.
        let (service, request) = (self.clone(), request.clone());
        let (tell, heard) = tokio::sync::oneshot::channel();
        self.spawn(async move { _ = tell.send(service.commit_memory(node, &request).await) });
        let heard = heard.await.unwrap_or(Err(ControlError::NotLeader(None)));
        if heard.is_err() {
            tokio::time::sleep(HOLD_FOR / 10).await;
        }
        heard
    }

    /// Control may have lost the end of its log, and the node would store a new view over its own.
    async fn look_for_forgotten_view(&self, node: NodeId, request: &Register) -> ControlResult<()> {
        let term = self.group()?.status().term;
        if self.replica.with(|state| state.may_lose_end_before(term)) {
            self.commit(Command::Nothing).await?;
        }
        let known = self.replica.with(|state| {
            state.recovery.may_have_forgotten_view_of(&state.view, &state.members, node)
        });
        let has_disk = request.kind == NodeKind::Storage && request.disk.is_some();
        let Some(known) = known.filter(|_| has_disk) else { return Ok(()) };
        self.check_leader().await?;
        let view = self.fetch_memory(node, request, known).await?.view;
        let Some((disk, view)) = request.disk.zip(view) else { return Ok(()) };
        match self.replica.with(|state| state.loss_shown_by(disk, &view)) {
            Some(shown) => self.commit(Command::ShowRevision(shown)).await,
            None => Ok(()),
        }
    }

    /// A chore.
    pub async fn remake_groups(&self) -> ControlResult<()> {
        self.replica.wait_until(|state| state.recovery.was_restored()).await;
        tokio::time::sleep(LOOK_EVERY).await;
        let stored =
            BTreeSet::from_iter(self.loads.lock().values().filter_map(|load| load.stray_group));
        let state = self.replica.state();
        match stored.into_iter().rev().find_map(|id| planner::forgotten_groups(&state, id)) {
            Some(step) => self.commit(Command::Plan(vec![step])).await,
            None => Ok(()),
        }
    }

    /// One node at a time, so that only a few have to send a view.
    async fn commit_memory(&self, node: NodeId, request: &Register) -> ControlResult<()> {
        let _turn = self.recalling.lock().await;
        let state = self.read().await?;
        let Some(known) = state.wants_memory(node, request) else { return Ok(()) };
        let memory = self.fetch_memory(node, request, known).await?;
        let bytes = self.replica.compute(move || state.news_in(memory).encode()).await;
        if let Some((disk, reading)) = request.disk.zip(request.steady) {
            self.commit(Command::ResumeClock((disk.era, reading))).await?;
        }
        for piece in pieces_of(&bytes) {
            let Register { nonce, disk, name, kind, address, zone, .. } = request.clone();
            let node = Founder { id: node, name, kind, address, zone };
            self.commit(Command::Recall(MemoryPiece { node, nonce, disk, piece })).await?;
        }
        Ok(())
    }

    async fn fetch_memory(
        &self,
        node: NodeId,
        request: &Register,
        known: Revision,
    ) -> ControlResult<Memory> {
        // It may have joined, or moved, since the backup.
        self.net.set_address(node, &request.address);
        self.read_memory(node, known).await.map_err(|why| {
            let address = &request.address;
            ControlError::Unavailable(format!(
                "it cannot read this node's disk at {address}: {why}"
            ))
        })
    }

    async fn read_memory(&self, node: NodeId, known: Revision) -> Result<Memory, String> {
        let mut bytes = Vec::new();
        loop {
            let read = ReadMemory { known, offset: bytes.len() as u64 };
            let reply = self.net.call(node, read, READ_TIMEOUT).await;
            let (piece, is_last) = reply.map_err(|error| error.to_string())??;
            bytes.extend(piece);
            if is_last {
                return Memory::decode(&bytes).map_err(|error| error.to_string());
            }
        }
    }
}
