//! Takes the permit to answer reads alone, once its last holder can mislead nobody (rule 13).

use std::convert::Infallible;
use std::time::Duration;

use keyfall_proto::control::EndPairing;
use keyfall_raft::RaftError;
use tokio::sync::{Mutex, MutexGuard, watch};
use tokio::time::sleep;

use crate::machine::{Permit, RangeOrder};
use crate::server::{Hosted, Server};
use crate::wire::{AwaitDeposed, Declined};

/// After a handover the last leader answers well within this, which spares the cluster a new pairing.
const ASK_CONTROL_AFTER: Duration = Duration::from_millis(100);
pub const DEPOSAL_TIMEOUT: Duration = Duration::from_secs(1);
const PAUSE_AFTER_FAILURE: Duration = Duration::from_millis(50);

/// The permit that this process may use. One that it only finds in the log gives it no right.
#[derive(Default)]
pub struct HeldPermit {
    in_force: watch::Sender<Option<Permit>>,
    ordering: Mutex<()>,
}

impl HeldPermit {
    pub fn get(&self) -> Option<Permit> {
        *self.in_force.borrow()
    }

    /// Also wakes when the log's permit has been replaced by none.
    pub fn watch(&self) -> watch::Receiver<Option<Permit>> {
        self.in_force.subscribe()
    }

    /// The next permit is behind all that is proposed while the guard lives, however that ends.
    pub async fn suspend(&self) -> MutexGuard<'_, ()> {
        let ordering = self.ordering.lock().await;
        self.in_force.send_replace(None);
        ordering
    }
}

pub async fn keep(server: &Server, hosted: &Hosted) -> Infallible {
    let (mut views, mut held) = (server.member.watch(), hosted.permit.watch());
    loop {
        let pairing = server.member.view().pairing.since;
        match renew(server, hosted).await {
            Ok(permit) => tokio::select! {
                _ = views.wait_for(|view| view.pairing.since != pairing) => {}
                _ = held.wait_for(|now| *now != permit) => {}
            },
            Err(error) => {
                tracing::debug!(range = %hosted.replica.id(), %error, "no permit yet");
                sleep(PAUSE_AFTER_FAILURE).await;
            }
        }
    }
}

async fn renew(server: &Server, hosted: &Hosted) -> Result<Option<Permit>, Declined> {
    let term = hosted.group.unconfirmed_barrier().await?;
    let logged = hosted.replica.header().ok_or(Declined::NoReplica)?.shape.permit;
    match logged {
        Some(later) if later.term > term => Err(RaftError::NotLeader { leader: None })?,
        Some(earlier) if earlier.term < term => silence(server, hosted, earlier).await?,
        _ => {}
    }
    let pairing = &server.member.view().pairing;
    let permit = Permit {
        leader: server.net.me(),
        incarnation: server.member.incarnation(),
        term,
        pairing: pairing.since,
    };
    let wanted = Some(permit).filter(|_| !pairing.partners.is_empty());
    if (logged, hosted.permit.get()) != (wanted, wanted) {
        // A successor will look only at the last permit.
        let _ordering = hosted.permit.suspend().await;
        hosted.propose(&RangeOrder::Permit((term, wanted))).await?;
        hosted.permit.in_force.send_replace(wanted);
    }
    Ok(wanted)
}

/// Returns once the permit's holder gives no lone answer, or no gateway takes one. No timeout stands in.
async fn silence(server: &Server, hosted: &Hosted, permit: Permit) -> Result<(), Declined> {
    let (range, Permit { leader, pairing, .. }) = (hosted.replica.id(), permit);
    let by_control = async {
        sleep(ASK_CONTROL_AFTER).await;
        server.member.call_control(EndPairing { since: pairing, leader }).await
    };
    let by_holder = async {
        while server.net.call(leader, AwaitDeposed { range, permit }, DEPOSAL_TIMEOUT).await
            != Ok(true)
        {
            sleep(ASK_CONTROL_AFTER).await;
        }
    };
    tokio::select! {
        () = by_holder => Ok(()),
        ended = by_control => ended.map_err(|why| {
            tracing::warn!(%range, %why, "the range waits until its last leader can answer no read");
            RaftError::Busy.into()
        }),
    }
}
