//! Ends an earlier leader's permit to answer reads alone, once that can mislead nobody (rule 13).

use std::convert::Infallible;
use std::time::Duration;

use keyfall_proto::control::EndPairing;
use keyfall_raft::RaftError;
use tokio::time::sleep;

use crate::machine::{Permit, RangeOrder};
use crate::server::{Hosted, Server};
use crate::wire::{AwaitDeposed, Declined};

/// After a handover the last leader answers well within this, which spares the cluster a new pairing.
const ASK_CONTROL_AFTER: Duration = Duration::from_millis(100);
pub const DEPOSAL_TIMEOUT: Duration = Duration::from_secs(1);
const PAUSE_AFTER_FAILURE: Duration = Duration::from_millis(50);

pub async fn end_any(server: &Server, hosted: &Hosted) -> Infallible {
    while let Err(error) = try_to_end(server, hosted).await {
        tracing::debug!(range = %hosted.replica.id(), %error, "a permit may still stand");
        sleep(PAUSE_AFTER_FAILURE).await;
    }
    hosted.permit_ended.send_replace(());
    std::future::pending().await
}

async fn try_to_end(server: &Server, hosted: &Hosted) -> Result<(), Declined> {
    let term = hosted.group.unconfirmed_barrier().await?;
    match hosted.replica.header().ok_or(Declined::NoReplica)?.shape.permit {
        None => return Ok(()),
        Some(later) if later.term > term => Err(RaftError::NotLeader { leader: None })?,
        Some(earlier) if earlier.term < term => silence(server, hosted, earlier).await?,
        Some(_) => {}
    }
    hosted.propose(&RangeOrder::Permit((term, None))).await.map(drop)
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
