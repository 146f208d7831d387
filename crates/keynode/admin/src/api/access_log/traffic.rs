//! Sums the counts that gateways have put in their access logs.

use std::collections::{BTreeMap, BTreeSet};

use futures::{StreamExt, stream};
use keyfall_member::Member;
use keyfall_net::Net;
use keyfall_proto::access_log::{Extent, GatewayLife, Window};
use keyfall_proto::usage::{Counted, Hour, STEP_AHEAD, SumLogSegment};
use keyfall_types::{NodeId, TenantId, Timestamp};

use super::cursor::Gap;
use super::{READ_TIMEOUT, SEGMENTS_AT_ONCE, SEGMENTS_PER_PAGE, begin, next_segments};
use crate::usage::{ClockSteps, LoggedTraffic};

/// Of the hours from `first` to `last`, with every request that was answered before the call.
pub(crate) async fn logged_traffic(
    net: &Net,
    member: &Member,
    gateways: Vec<GatewayLife>,
    (first, last): (Hour, Hour),
    tenant: Option<TenantId>,
) -> LoggedTraffic {
    let (view, window) = (member.view(), Window::between(first.start(), Timestamp(u64::MAX)));
    let mut cursor = begin(net, member, gateways, window).await;
    let (mut tenants, mut gaps) = (BTreeMap::<_, BTreeMap<_, _>>::new(), Vec::new());
    let mut steps = BTreeMap::<_, ClockSteps>::new();
    loop {
        let mut segments = next_segments(net, &view, &cursor, window).await;
        let is_last = segments.len() < SEGMENTS_PER_PAGE;
        cursor.after = segments.last().map(|copies| copies[0].0.rank(cursor.in_sequence));
        segments.retain(|copies| !cursor.is_past_goal(copies[0].0.id));
        let sums = Vec::from_iter(segments.into_iter().map(|it| sum(net, it, window, tenant)));
        let mut sums = stream::iter(sums).buffered(SEGMENTS_AT_ONCE);
        while let Some(found) = sums.next().await {
            let Some((extent, counts)) = found else { continue };
            gaps.extend(cursor.cover(extent));
            let whole = Gap::new(extent.id.gateway, extent.from, extent.end());
            gaps.extend(counts.is_none().then_some(whole));
            let counts = counts.unwrap_or_default();
            steps.entry(extent.id.gateway).or_default().note(extent, &counts);
            for ((hour, tenant), traffic) in counts {
                if hour >= first && tenant != STEP_AHEAD {
                    *tenants.entry(tenant).or_default().entry(hour).or_default() += traffic;
                }
            }
        }
        if is_last {
            break;
        }
    }
    let hours_of = |Gap { from, to, .. }| {
        let from = Hour::of(view.clocks.start_of_gap(from, to)).max(first);
        (from.0..=Hour::of(to).min(last).0).map(Hour)
    };
    let mut gaps = BTreeSet::from_iter(gaps.into_iter().chain(cursor.finish()).flat_map(hours_of));
    gaps.extend(steps.values().flat_map(|it| it.doubted_hours(first, last)));
    LoggedTraffic { tenants, gaps }
}

/// From the longest copy that reads.
async fn sum(
    net: &Net,
    copies: Vec<(Extent, NodeId)>,
    window: Window,
    tenant: Option<TenantId>,
) -> Option<(Extent, Option<Vec<Counted>>)> {
    for (extent, node) in copies {
        if !window.overlaps(extent.from, extent.to) {
            return Some((extent, Some(Vec::new())));
        } else if let Ok(Ok(found)) =
            net.call(node, SumLogSegment(extent.id, tenant), READ_TIMEOUT).await
        {
            return Some(found);
        }
    }
    None
}
