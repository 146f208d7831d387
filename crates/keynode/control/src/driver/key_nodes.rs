//! Making new keys, and serving the calls about signatures, backups, archives and forgotten keys.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use keyfall_disk::Format;
use keyfall_net::Peer;
use keyfall_proto::control::{ControlError, ControlResult};
use keyfall_proto::keys::{
    AllowUnlistedReads, KeyHolder, MayHaveForgottenKeys, MustEraseKeys, OtherKeysFolder,
    PrepareKeys, ReportKnownKeys,
};
use keyfall_proto::operator::{
    ArchiveAudit, Changes, CheckCurrent, FindKey, ListArchived, ListBackups, Order,
    ReadControlState, RecordBackup, SignCertificate, StatePiece,
};
use keyfall_types::{Fingerprint, KeyVersion, Revision, TenantId};
use tokio::time::{sleep, timeout};

use super::service::Service;
use crate::report;
use crate::state::{Backup, Command, KeyCommand, State};

const PREPARE_TIMEOUT: Duration = Duration::from_secs(90);
const CATCH_UP_WAIT: Duration = Duration::from_secs(5);
/// The longest path. Each chain's entry in the audit repeats it.
const MAX_PLACE_BYTES: usize = 4096;
const PIECE_BYTES: usize = 4 << 20;
const KEEP_COPY_FOR: Duration = Duration::from_mins(2);
/// Only for a repeat of the last call. Voters may each take a copy every second.
const KEEP_READ_COPY_FOR: Duration = Duration::from_secs(5);

/// Keys that a majority of voters holds, and that nothing uses yet.
pub(super) struct Prepared {
    pub fingerprints: Vec<Fingerprint>,
    holders: Vec<KeyHolder>,
}

impl super::Control {
    /// Returns a look at this node's own replica, which asks no other node.
    pub fn changes(&self) -> impl Fn() -> Changes + use<> {
        let service = self.service.subscribe();
        move || service.borrow().replica.state().changes()
    }
}

impl Service {
    pub fn serve_key_nodes(self: &Arc<Self>) {
        self.handle(Self::read_state);
        self.handle(Self::learn_keys);
        self.handle(Self::must_erase_keys);
        self.handle(|service, peer, MayHaveForgottenKeys| async move {
            let state = service.read().await?;
            Ok(state.recovery.has_gone_back_without(&state.members, peer.node))
        });
        self.handle_relayed(|service, peer, OtherKeysFolder| async move {
            service.commit(Command::Keys(KeyCommand::OtherKeysFolder(peer.node))).await
        });
        self.handle_relayed(|service, _, AllowUnlistedReads(tenant, version)| async move {
            service.check_leader().await?;
            service.replica.with(|state| state.keys.check_unlisted_reads(&state.view))?;
            service.commit(Command::Keys(KeyCommand::UnlistedReads((tenant, version)))).await
        });
        self.handle(|service, _, SignCertificate { serial }| async move {
            let is_issued = |state: &State| {
                state
                    .evidence
                    .destructions()
                    .get(&serial)
                    .is_some_and(|facts| facts.issued.is_some())
            };
            timeout(CATCH_UP_WAIT, service.replica.wait_until(is_issued)).await.ok()?;
            let contents = report::certificate(&service.replica.state(), serial)?;
            Some(keyfall_evidence::certificate::signature(&contents, &service.net.identity()?))
        });
        self.handle(|service, _, record: RecordBackup| async move {
            service.commit_keys(KeyCommand::Backup(record)).await
        });
        self.handle(|service, _, order: ArchiveAudit| async move {
            if order.place.len() > MAX_PLACE_BYTES {
                let why = format!("an archive's place may have {MAX_PLACE_BYTES} bytes at most");
                return Err(ControlError::Invalid(why));
            }
            service.commit_keys(KeyCommand::ArchiveAudit(order)).await
        });
        self.handle(|service, _, ListBackups| async move {
            let state = service.read().await?;
            Ok(state.backups.backup_infos(&state.keys))
        });
        self.handle(|service, _, ListArchived| async move {
            Ok(service.read().await?.view.archived_chains.values().cloned().collect())
        });
        self.handle(
            |service, _, CheckCurrent| async move { service.read().await?.check_current() },
        );
        self.handle(|service, _, FindKey { fingerprint }| async move {
            report::find_key(&service.read().await?, fingerprint)
        });
    }

    async fn commit_keys(&self, command: KeyCommand) -> ControlResult<()> {
        self.commit(Command::Keys(command)).await
    }

    /// Has the key service make these keys, and store them on a majority of voters (rule 5).
    pub(super) async fn prepare(
        &self,
        versions: Vec<(TenantId, KeyVersion)>,
    ) -> ControlResult<Prepared> {
        if !versions.is_empty() {
            // Each such node renews its lease, or loses it.
            let heard = self.replica.wait_until(|state| {
                !state.recovery.expects_word_on_lost_end(&state.view, &state.members)
            });
            _ = timeout(self.replica.with(|state| state.view.longest_lease()), heard).await;
        }
        let state = self.replica.state();
        let holders = state.view.key_holders();
        if versions.is_empty() {
            return Ok(Prepared { fingerprints: Vec::new(), holders });
        }
        state.check_current()?;
        let unheard = state.members.nodes_with_unheard_keys(&state.view, &state.recovery);
        let follows_others =
            |(tenant, _): &(TenantId, _)| state.keys.tenants().contains_key(tenant);
        if !unheard.is_empty() && versions.iter().any(follows_others) {
            return Err(ControlError::Blocked(self.reporter().unheard_keys(&unheard)));
        }
        if versions.iter().any(follows_others) {
            state.recovery.check_key_numbers(&state.view, &state.members)?;
        }
        let asked = PrepareKeys { versions, holders: holders.clone() };
        let why = match self.ask_own_node(asked, PREPARE_TIMEOUT).await {
            Ok(fingerprints) => return Ok(Prepared { fingerprints, holders }),
            Err(why) => why,
        };
        self.check_leader().await?;
        Err(ControlError::Unavailable(format!("cannot store the new keys: {why}")))
    }

    /// Commits a command that brings prepared keys into use.
    pub(super) async fn commit_with(&self, keys: &Prepared, command: Command) -> ControlResult<()> {
        self.commit_keys(KeyCommand::WithNewKeys(keys.holders.clone(), Box::new(command))).await
    }

    /// A chore.
    pub async fn make_cluster_keys(&self) -> ControlResult<()> {
        self.replica
            .wait_until(|state| state.keys.due_cluster_key(&state.view, &state.recovery).is_some())
            .await;
        // The first tenant would make a first credential key too.
        let _turn = self.making_keys.lock().await;
        self.make_cluster_key(
            self.replica.with(|state| state.keys.due_cluster_key(&state.view, &state.recovery)),
        )
        .await
    }

    /// When every tenant's key is revoked, a key node may have been read.
    pub(super) async fn replace_credential_key(&self, order: &Order) -> ControlResult<()> {
        // The chore may be replacing it.
        let _turn = self.making_keys.lock().await;
        let state = self.replica.state();
        let is_due = state.view.is_credential_key_leaked()
            || !state.orders.has_new_credential_key_since(&state.keys, order);
        let next = state.view.next_credential_key().filter(|_| is_due);
        self.make_cluster_key(next).await
    }

    async fn make_cluster_key(&self, name: Option<(TenantId, KeyVersion)>) -> ControlResult<()> {
        let Some(name) = name else { return Ok(()) };
        let keys = self.prepare(vec![name]).await?;
        let add = KeyCommand::AddClusterKey(name, keys.fingerprints[0]);
        self.commit_with(&keys, Command::Keys(add)).await
    }

    async fn learn_keys(
        self: Arc<Self>,
        peer: Peer,
        ReportKnownKeys { start, ahead }: ReportKnownKeys,
    ) -> ControlResult<Revision> {
        let state = self.read().await?;
        // An earlier start may have reported for a directory that stood in for this disk.
        if state.members.awaits_known_keys(&state.recovery, peer.node)
            || state.recovery.takes_reports_of_keys() && !ahead.is_empty()
        {
            for command in KeyCommand::for_known_keys(peer.node, start, ahead, state.format()) {
                self.commit_keys(command).await?;
            }
        }
        Ok(self.replica.with(|state| state.view.revision))
    }

    async fn must_erase_keys(
        self: Arc<Self>,
        peer: Peer,
        asked: MustEraseKeys,
    ) -> ControlResult<bool> {
        let state = self.read().await?;
        if !state.view.is_former_key_node(peer.node) {
            return Ok(false);
        }
        if asked.has_erased {
            if !state.members.is_last_disk(&state.view, peer.node, asked.disk) {
                return Ok(false);
            }
            let name = state.view.nodes[&peer.node].name.clone();
            let entry =
                super::orders::audit_entry(format!("key:{name}"), "keys-erased", None, name);
            self.commit(entry).await?;
            let incarnation = state.view.nodes[&peer.node].incarnation;
            self.commit(Command::DiskErased(peer.node, incarnation)).await?;
        } else if !state.may_erase_keys(peer.node) {
            return Err(ControlError::Blocked(Vec::new()));
        }
        Ok(true)
    }

    async fn read_state(
        self: Arc<Self>,
        _: Peer,
        ReadControlState { id, offset }: ReadControlState,
    ) -> ControlResult<StatePiece> {
        if offset == 0 {
            let backup = Backup(self.read().await?);
            let encoded = self.replica.compute(move || Bytes::from(backup.encode())).await;
            self.state_copies.lock().entry(id).or_insert(encoded);
            self.drop_state_copy(id, KEEP_COPY_FOR);
        }
        let copy = self.state_copies.lock().get(&id).cloned();
        let Some(copy) = copy.filter(|copy| offset <= copy.len() as u64) else {
            self.check_leader().await?;
            return Err(ControlError::Unavailable("control's leader has changed".into()));
        };
        let bytes = copy.slice(offset as usize..copy.len().min(offset as usize + PIECE_BYTES));
        if offset as usize + bytes.len() == copy.len() {
            self.drop_state_copy(id, KEEP_READ_COPY_FOR);
        }
        Ok(StatePiece { bytes, total_bytes: copy.len() as u64 })
    }

    fn drop_state_copy(self: &Arc<Self>, id: u64, after: Duration) {
        let service = self.clone();
        self.spawn(async move {
            sleep(after).await;
            service.state_copies.lock().remove(&id);
        });
    }
}
