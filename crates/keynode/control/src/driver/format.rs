//! Learning which release each node runs, and raising the cluster's format when all can read it.

use keyfall_proto::control::ControlResult;
use keyfall_proto::view::Membership;
use keyfall_types::{FormatVersion, NodeId, Start};

use super::service::Service;
use crate::state::{Command, RaiseFormat};

impl Service {
    pub fn note_release(&self, node: NodeId, start: Start, reads: FormatVersion) {
        if reads >= FormatVersion::NEWEST {
            self.upgraded.send_if_modified(|upgraded| {
                let is_news = upgraded.get(&node) < Some(&start);
                is_news && upgraded.insert(node, start) != Some(start)
            });
        }
    }

    /// A migrated cluster's log ends in a format that no node runs, so there is nobody to wait for.
    pub async fn leave_migrated_format(&self) -> ControlResult<()> {
        let state = self.read().await?;
        if state.format() >= FormatVersion::OLDEST {
            return Ok(());
        }
        let nodes = state.view.nodes.iter();
        let members = nodes.filter(|(_, node)| node.membership != Membership::Evicted);
        let readers = members.map(|(id, node)| (*id, node.start)).collect();
        self.commit(Command::RaiseFormat(RaiseFormat { to: FormatVersion::OLDEST, readers })).await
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
