//! Forgets the removed versions that no kept list of exposed objects has.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::time::Duration;

use keyfall_objects::exposed;
use keyfall_proto::catalog::Span;
use keyfall_proto::exposure::Exposure;
use keyfall_types::{JobId, TenantId};
use tokio::time::sleep;

use crate::jittered;
use crate::machine::RangeOrder;
use crate::server::{Hosted, Server};
use crate::wire::Declined;

const PERIOD: Duration = Duration::from_mins(1);

pub async fn forget_outdated(server: &Server, hosted: &Hosted) -> Infallible {
    let mut done_for = BTreeMap::new();
    loop {
        sleep(jittered(PERIOD)).await;
        if let Err(error) = forget_once(server, hosted, &mut done_for).await {
            tracing::debug!(range = %hosted.replica.id(), %error, "older exposure lists must wait");
        }
    }
}

async fn forget_once(
    server: &Server,
    hosted: &Hosted,
    done_for: &mut BTreeMap<TenantId, JobId>,
) -> Result<(), Declined> {
    let (view, reader) =
        (server.member.view(), hosted.replica.reader().ok_or(Declined::NoReplica)?);
    let mut rest = Some(reader.span().clone());
    while let Some(span) = rest.take() {
        let within = span.clone();
        let Some(tenant) =
            reader.scan_in_background(move |rows| exposed::next_tenant(rows, &within)).await?
        else {
            break;
        };
        let whole = Span::of_tenant(tenant);
        rest = whole.end.clone().and_then(|start| span.intersect(&Span { start, end: None }));
        let oldest = view.exposure_to_note(tenant).map(Exposure::oldest_kept);
        let Some(oldest) = oldest.filter(|job| done_for.get(&tenant) != Some(job)) else {
            continue;
        };
        let mut unread = span.intersect(&whole);
        while let Some(span) = unread {
            let end = span.end.clone();
            let (keys, next) = reader
                .scan_in_background(move |rows| exposed::outdated(rows, &span, oldest))
                .await?;
            if !keys.is_empty() {
                hosted.commit(&RangeOrder::ForgetExposed((oldest, keys))).await?;
            }
            unread = next.map(|start| Span { start, end });
        }
        done_for.insert(tenant, oldest);
    }
    Ok(())
}
