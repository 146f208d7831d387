//! A key node that has left the cluster erases its keys and its root key.

use std::collections::BTreeSet;
use std::io;
use std::time::Duration;

use futures::future::join_all;
use keyfall_proto::control::ControlError;
use keyfall_proto::keys::MustEraseKeys;
use keyfall_types::NodeId;
use tokio::time::sleep;

use crate::ring::KeyRing;

const ASK_TIMEOUT: Duration = Duration::from_secs(2);
const ASK_EVERY: Duration = Duration::from_millis(500);
/// For a leader to be found. A node that is told to wait waits for as long as that lasts.
const TRIES: usize = 10;
/// Few starts take this long.
const SUSPECT_AFTER: Duration = Duration::from_secs(5);

impl KeyRing {
    /// For a node that is starting. If it is evicted just after it has registered, it gets no view and
    /// asks for no lease, so nothing else would tell it.
    pub async fn wait_until_it_has_left(&self, configured: &[NodeId]) {
        loop {
            sleep(SUSPECT_AFTER).await;
            let voters = self.roster().voters.iter().chain(configured).copied().collect();
            if matches!(self.ask_control(&voters, false).await, Some(Ok(true) | Err(_))) {
                return;
            }
        }
    }

    /// For a node that control has turned away. Only control's leader can have it erase anything.
    /// Returns whether it did.
    pub async fn erase_if_it_has_left(&self, configured: &[NodeId]) -> io::Result<bool> {
        let voters = self.roster().voters.iter().chain(configured).copied().collect();
        let mut tries = 0;
        loop {
            match self.ask_control(&voters, false).await {
                Some(Ok(true)) => break,
                Some(Err(_)) => tracing::warn!("keeping the keys until the voters have them all"),
                None if tries < TRIES => tries += 1,
                Some(Ok(false)) | None => return Ok(false),
            }
            sleep(ASK_EVERY).await;
        }
        self.stop();
        // Held to the end, so that no file is written meanwhile.
        let (_alone, roots) = (self.0.upkeep.lock().await, self.0.roots.write().await);
        self.change(|state| *state = Default::default());
        let files = &self.0.files;
        files.erase(files.list().await?).await?.check()?;
        let keys = roots.clone();
        files.run(move |_| keys.erase()).await?;
        self.ask_control(&voters, true).await;
        Ok(true)
    }

    /// `None` if no leader answers.
    async fn ask_control(
        &self,
        voters: &BTreeSet<NodeId>,
        has_erased: bool,
    ) -> Option<Result<bool, ControlError>> {
        let ask = |voter: &_| self.net().call(*voter, MustEraseKeys { has_erased }, ASK_TIMEOUT);
        let calls: Vec<_> = voters.iter().map(ask).collect();
        let mut answers = join_all(calls).await.into_iter().flatten();
        answers.find(|answer| matches!(answer, Ok(_) | Err(ControlError::Blocked(_))))
    }
}
