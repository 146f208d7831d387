//! Until a restored control has read the disks, it cannot know which key nodes have left, or which
//! join tokens are spent. So it has to do only with the hosts on which the backup was restored (rule 14).
//!
//! The restorer's token gives each of those hosts the same signing key. With that a host vouches for
//! its own host key, and then forgets it.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use keyfall_disk::{Disk, Format, Queue};
use keyfall_net::pki::{HostKey, HostKeyId, HostProof};
use keyfall_net::{Net, requests};
use keyfall_proto::control::{ControlError, ControlResult};
use keyfall_proto::lease::Register;
use keyfall_proto::view::NodeKind;
use keyfall_types::{NodeId, Revision, Start};
use serde::{Deserialize, Serialize};

use super::restore::Staged;
use super::service::Service;
use crate::state::Progress;

pub(super) const SECRET: &str = "control.restorer";
const VOUCHER: &str = "control.restored";
const ASK_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Serialize, Deserialize)]
struct Secret(u64);

impl Format for Secret {
    const MAGIC: [u8; 4] = *b"KFRT";
    const VERSION: u16 = 1;
}

/// Call it before [`super::stage_restore`]. The token's hash, which other files have, does not give this.
pub fn stage_restorer(disk: &dyn Disk, token: &str) -> io::Result<()> {
    let derived = blake3::derive_key("keyfall restorer 1", token.as_bytes());
    disk.save(SECRET, &Secret(u64::from_le_bytes(*derived.first_chunk().expect("it has 32 bytes"))))
}

/// The restorer's word that a backup was restored on this host.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Voucher {
    host_key: Option<HostKeyId>,
    backup: Progress,
    signature: HostProof,
}

impl Format for Voucher {
    const MAGIC: [u8; 4] = *b"KFRW";
    const VERSION: u16 = 1;
}

fn statement(node: NodeId, host_key: Option<HostKeyId>) -> Vec<u8> {
    [&b"restored"[..], &node.0.to_le_bytes(), &host_key.map_or([0; 16], |it| it.0)].concat()
}

impl Voucher {
    /// Makes this host's voucher if it has a staged backup, and otherwise loads the one that it made.
    pub async fn load(
        net: &Net,
        disk: &Arc<dyn Disk>,
        staged: Option<&Staged>,
    ) -> io::Result<Option<Self>> {
        let host_key = net.identity().and_then(|identity| identity.shown().host_key);
        let (me, folder, backup) = (net.me(), disk.clone(), staged.map(Staged::progress));
        let load = move || {
            // Without a voucher the node only joins later, so a damaged one must not stop it.
            let Some(backup) = backup else { return Ok(folder.load(VOUCHER).unwrap_or_default()) };
            let Some(Secret(secret)) = folder.load(SECRET)? else { return Ok(None) };
            let signature = HostKey::of_host(secret).prove(&statement(me, host_key));
            let voucher = Self { host_key, backup, signature };
            folder.save(VOUCHER, &voucher).map(|()| Some(voucher))
        };
        disk.run(Queue::Writes, load).await
    }

    fn restorer(&self, node: NodeId) -> Option<HostKeyId> {
        self.signature.signer_of(&statement(node, self.host_key))
    }
}

#[derive(Serialize, Deserialize)]
struct ShowVoucher;

#[derive(Serialize, Deserialize)]
pub(super) struct Restored {
    voucher: Voucher,
    /// The voucher is of this restore, and not of an earlier one.
    is_staged: bool,
    /// The era of the node's control, and the revision of the backup that this was restored from.
    control: Option<(Start, Revision)>,
}

requests! {
    ShowVoucher => Option<Restored>, "control.voucher", Consensus, [Key], OPEN_TO_ANY_HOST;
}

/// Whether these hosts' control was restored after `mine` was made, and from an older backup.
pub(super) fn passes_over(hosts: &[Restored], mine: Progress) -> bool {
    let is_older = |(era, backup): (Start, Revision)| mine.era < era && backup < mine.revision;
    hosts.iter().all(|it| it.voucher.backup < mine)
        && hosts.iter().any(|it| it.control.is_some_and(is_older))
}

impl Service {
    pub(super) fn serve_voucher(self: &Arc<Self>) {
        self.handle(|service, _, ShowVoucher| async move {
            let control = service
                .replica
                .with(|state| Some(state.progress().era).zip(state.recovery.restored_revision()));
            let is_staged = service.staged.is_some();
            service.voucher.clone().map(|voucher| Restored { voucher, is_staged, control })
        });
    }

    /// `None` unless the node shows that the same token has restored it as this one.
    pub(super) async fn ask_if_restored(&self, node: NodeId) -> Option<Restored> {
        let restorer = self.voucher.as_ref()?.restorer(self.net.me())?;
        let answer = self.net.call(node, ShowVoucher, ASK_TIMEOUT).await.ok()??;
        (answer.voucher.restorer(node) == Some(restorer)).then_some(answer)
    }

    /// Lets only restored hosts start as key nodes, while a disk may yet say that another has left.
    pub(super) async fn check_restored(&self, id: NodeId, request: &Register) -> ControlResult<()> {
        let (state, host_key) = (self.replica.state(), request.token.host_key);
        let known = state.view.nodes.get(&id);
        let has_started_there = known.is_some_and(|it| it.start > state.progress().era)
            && state.view.pins.get(&id).is_some_and(|pin| pin.host_key == host_key);
        let is_early = self.voucher.is_some()
            && state.recovery.admits_only_restored_hosts(&state.view)
            && !has_started_there;
        let is_unconfirmed = state.view.unconfirmed_key_nodes().any(|it| it == id);
        if request.kind == NodeKind::Storage || !(is_early || is_unconfirmed) {
            return Ok(());
        }
        // A caller must not be able to change the address of a voter that control knows.
        if known.is_none() {
            self.net.set_address(id, &request.address);
        }
        match self.ask_if_restored(id).await {
            Some(it) if it.is_staged && it.voucher.host_key == host_key => Ok(()),
            _ => {
                // The node asks again at once.
                tokio::time::sleep(ASK_TIMEOUT).await;
                let once = match is_early {
                    true => "the storage nodes have been heard",
                    false => "an operator has resumed it",
                };
                Err(ControlError::Unavailable(format!(
                    "it was restored, but not on this host with the same admin token, so this node \
                     joins once {once}; see `keyfall status`"
                )))
            }
        }
    }
}
