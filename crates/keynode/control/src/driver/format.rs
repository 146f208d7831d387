//! Learning which release each node runs, and raising the cluster's format when all can read it.

use std::collections::BTreeMap;
use std::time::Duration;

use keyfall_proto::control::{ControlError, ControlResult};
use keyfall_proto::view::Membership;
use keyfall_types::{FormatVersion, NodeId, Start};
use tokio::time::timeout;

use super::service::Service;
use crate::state::{Command, RaiseFormat, State};

const MIGRATION_WAIT: Duration = Duration::from_secs(1);

impl Service {
    pub fn note_release(&self, node: NodeId, start: Start, reads: FormatVersion) {
        if reads >= FormatVersion::NEWEST {
            self.upgraded.send_if_modified(|upgraded| {
                let is_news = upgraded.get(&node) < Some(&start);
                is_news && upgraded.insert(node, start) != Some(start)
            });
        }
    }

    /// Holds a registration back until a migrated cluster's format has risen.
    pub async fn await_migration(&self, node: NodeId, reads: FormatVersion) -> ControlResult<()> {
        // No start has this number, so it counts for `leave_migrated_format` alone.
        self.note_release(node, Start(0), reads);
        self.read().await?;
        let risen = self.replica.wait_until(|state| state.format() >= FormatVersion::OLDEST);
        timeout(MIGRATION_WAIT, risen).await.map_err(|_| {
            let why = "the cluster's format is too old to serve; migrate and start most key voters";
            ControlError::Unavailable(why.into())
        })
    }

    /// Raises a format that this release does not run straight to the newest, once most key voters
    /// have been migrated. It waits for no other node, since each is checked when it registers.
    pub async fn leave_migrated_format(&self) -> ControlResult<()> {
        if self.replica.with(State::format) >= FormatVersion::OLDEST {
            return Ok(());
        }
        let (voters, mut upgraded) = (self.group()?.status().voters, self.upgraded.subscribe());
        let has_majority = |upgraded: &BTreeMap<NodeId, Start>| {
            voters.iter().filter(|it| upgraded.contains_key(&it.node)).count() * 2 > voters.len()
        };
        _ = upgraded.wait_for(has_majority).await;
        let state = self.read().await?;
        let nodes = state.view.nodes.iter();
        let members = nodes.filter(|(_, node)| node.membership != Membership::Evicted);
        let readers = members.map(|(id, node)| (*id, node.start)).collect();
        self.commit(Command::RaiseFormat(RaiseFormat { to: FormatVersion::NEWEST, readers })).await
    }

    pub async fn raise_format(&self) -> ControlResult<()> {
        let mut upgraded = self.upgraded.subscribe();
        let readers = upgraded.borrow_and_update().clone();
        let raise = RaiseFormat { to: FormatVersion::NEWEST, readers };
        if self.replica.with(|state| state.format() >= raise.to) {
            return std::future::pending().await;
        }
        tokio::select! {
            biased;
            () = self.replica.wait_until(|state| state.may_raise_format(&raise)) => {}
            _ = upgraded.changed() => return Ok(()),
        }
        self.commit(Command::RaiseFormat(raise)).await
    }
}
