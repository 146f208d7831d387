//! Reads the hourly sheets of [`keyfall_proto::usage`], and works out the hours that have none.

mod clock_steps;
mod closing;
mod open_hours;

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

use futures::future::join_all;
use futures::{StreamExt, stream};
use keyfall_member::Member;
use keyfall_net::Net;
use keyfall_proto::access_log::{Extent, GatewayLife, GetLogBounds, NO_TENANT};
use keyfall_proto::control::{ControlError, ControlResult};
use keyfall_proto::operator::Names;
use keyfall_proto::quota::GetUsage;
use keyfall_proto::usage::*;
use keyfall_types::{NodeId, TenantId, Timestamp};
use tokio::time::timeout;

pub(crate) use self::clock_steps::ClockSteps;
pub(crate) use self::closing::keep_closing_hours;
pub(crate) use self::open_hours::{LoggedTraffic, OpenHours};
use crate::api::logged_traffic;

const CALL_TIMEOUT: Duration = Duration::from_secs(10);
/// By then every gateway has stored its counts of an hour, and one that was restarting is back.
const CLOSING_DELAY: Duration = Duration::from_mins(5);
/// A count that begins later after an hour does not tell what was stored in it.
const LATEST_COUNT: Duration = Duration::from_mins(10);
const COUNTS_AT_ONCE: usize = 8;
/// Each tenant is counted this often even if it seems idle, since a change may commit late.
const RECOUNT_EVERY_HOURS: u64 = 24;
/// How far back the first sheet of a cluster may lie.
const FIRST_REACH: Duration = Duration::from_hours(7 * 24);
/// Of the three holders.
const MAJORITY: usize = 2;

/// The clocks do not come to this date while the hour's figures are kept.
fn date_of_reopened(hour: Hour) -> Timestamp {
    hour.start().plus(SHEETS_KEPT)
}

/// The sheets that the storage nodes had at one moment.
pub(crate) struct Sheets<'a> {
    net: &'a Net,
    member: &'a Member,
    pub now: Timestamp,
    /// The newest version first.
    copies: BTreeMap<Hour, Vec<(Extent, NodeId)>>,
    holders: Vec<NodeId>,
    gateways: Vec<GatewayLife>,
}

impl<'a> Sheets<'a> {
    /// Fails unless most holders answer, since any sheet could otherwise be missed.
    pub async fn list(net: &'a Net, member: &'a Member) -> ControlResult<Self> {
        let gateways = member.call_control(GetLogBounds(NO_TENANT)).await?.gateways;
        let view = member.view();
        let up = view.gateways().filter(|(id, node)| node.up && !view.is_evicted(**id));
        let nodes = Vec::from_iter(up.map(|(id, _)| *id));
        let calls = Vec::from_iter(nodes.iter().map(|id| net.call(*id, ListSheets, CALL_TIMEOUT)));
        let (mut copies, mut holders) = (BTreeMap::<_, Vec<_>>::new(), Vec::new());
        for (node, listed) in nodes.into_iter().zip(join_all(calls).await) {
            let Ok(Ok(HeldSheets { is_holder, extents })) = listed else { continue };
            holders.extend(is_holder.then_some(node));
            extents
                .into_iter()
                .for_each(|it| copies.entry(Hour::of(it.from)).or_default().push((it, node)));
        }
        if holders.len() < MAJORITY {
            let why = "two of the three storage nodes that keep the hourly figures must answer; \
                       start, upgrade or evict those that `keyfall status` names";
            return Err(ControlError::Unavailable(why.into()));
        }
        copies
            .values_mut()
            .for_each(|it| it.sort_by_key(|(it, node)| (Reverse(it.batches), *node)));
        Ok(Self { net, member, now: member.common_clock(), copies, holders, gateways })
    }

    /// A sheet that is dated in the future was made while the clocks were ahead, so it is made again.
    fn is_past(&self, sheet: Extent) -> bool {
        sheet.to <= self.now.plus(CLOSING_DELAY / 2)
    }

    /// The hour's newest sheet, unless that is from the future.
    fn newest(&self, hour: Hour) -> Option<Extent> {
        self.copies.get(&hour).map(|copies| copies[0].0).filter(|it| self.is_past(*it))
    }

    /// Whether a draft or a final sheet has the hour's figures.
    pub fn has(&self, hour: Hour) -> bool {
        self.newest(hour).is_some()
    }

    fn last_closed(&self) -> Option<Hour> {
        self.copies.keys().copied().rfind(|hour| self.newest(*hour).is_some_and(|it| it.is_last))
    }

    /// Whether the hour has a sheet from the future that has yet to be [reopened](Self::reopen).
    fn was_closed_early(&self, hour: Hour) -> bool {
        let newest = self.copies.get(&hour).map(|copies| copies[0].0);
        newest.is_some_and(|it| !self.is_past(it) && it.to != date_of_reopened(hour))
    }

    /// The clocks went back into a closed hour, and then past it. What changed meanwhile is in no
    /// later sheet, until each tenant's daily count.
    fn has_skipped_a_reopened_hour(&self) -> bool {
        let first_open = self.first_open();
        let last_day = Hour(first_open.0.saturating_sub(RECOUNT_EVERY_HOURS))..first_open;
        self.copies.range(last_day).any(|(hour, copies)| copies[0].0.to == date_of_reopened(*hour))
    }

    fn founded(&self) -> Hour {
        let joined = self.gateways.iter().map(|life| life.joined.unwrap_or_default().1);
        Hour::of(joined.fold(self.now, Timestamp::min))
    }

    pub fn first_open(&self) -> Hour {
        match self.last_closed() {
            Some(last) => last.next().max(Hour::of(self.now.minus(SHEETS_KEPT))),
            None => self.founded().max(Hour::of(self.now.minus(FIRST_REACH))),
        }
    }

    /// The earliest hour that has figures.
    pub fn first(&self) -> Hour {
        self.copies.keys().take(1).copied().fold(self.first_open(), Hour::min)
    }

    /// `None` if no copy of the newest sheet reads. A final sheet has its draft's date and figures.
    pub async fn read(&self, hour: Hour, tenant: Option<TenantId>) -> Option<Sheet> {
        let copies = self.copies.get(&hour)?;
        for (_, node) in copies.iter().filter(|(it, _)| it.to == copies[0].0.to) {
            if let Ok(Ok(sheet)) = self.net.call(*node, ReadSheet(hour, tenant), CALL_TIMEOUT).await
            {
                return Some(sheet);
            }
        }
        None
    }

    /// Counts those tenants that need it or that `is_due` picks, for `patience` at most.
    pub async fn open_hours(
        &self,
        tenant: Option<TenantId>,
        is_due: impl Fn(TenantId) -> bool,
        patience: Duration,
    ) -> OpenHours {
        let (first, running, member) = (self.first_open(), Hour::of(self.now), self.member);
        let previous = match first <= self.founded() {
            true => Some(Sheet::default()),
            false => self.read(Hour(first.0 - 1), tenant).await,
        };
        let view = member.view();
        let asked = view.tenants.iter().filter(|(id, _)| tenant.is_none_or(|it| it == **id));
        let tenants = asked.clone().map(|(id, it)| (*id, it.is_emptied().then_some(0))).collect();
        let read_log = async |open: &mut OpenHours| {
            let (gateways, hours) = (self.gateways.clone(), (first, running));
            open.logged = logged_traffic(self.net, member, gateways, hours, tenant).await;
            for (id, deleted) in asked.clone().filter(|(_, it)| it.is_emptied()) {
                // Its deletion revoked its last key.
                let revoked =
                    deleted.history.values().next_back().and_then(|it| it.revoked.as_ref());
                revoked.inspect(|act| open.note_deletion(*id, Hour::of(act.time)));
            }
        };
        let (logged, counted_in_time) = Default::default();
        let mut open = OpenHours { first, running, previous, logged, tenants, counted_in_time };
        read_log(&mut open).await;
        let are_all_due = self.has_skipped_a_reopened_hour();
        let mut names = Names::of(&view).tenants;
        names.retain(|id, _| {
            open.tenants.get(id) == Some(&None)
                && (are_all_due || open.needs_count(*id) || is_due(*id))
        });
        let count = |(id, tenant)| async move {
            let is_in_time = member.common_clock() <= running.start().plus(LATEST_COUNT);
            (id, is_in_time, member.call_control_for(GetUsage { tenant }, patience).await.ok())
        };
        let mut counts = stream::iter(names).map(count).buffer_unordered(COUNTS_AT_ONCE);
        let mut is_any_late = false;
        let counting = async {
            while let Some((id, is_in_time, usage)) = counts.next().await {
                open.tenants.insert(id, usage.map(|it| it.bytes));
                open.counted_in_time.extend(is_in_time.then_some(id));
                is_any_late |= !is_in_time;
            }
        };
        _ = timeout(patience, counting).await;
        // A late count holds for earlier hours only if nothing had changed by its end.
        if is_any_late && first < running {
            read_log(&mut open).await;
        }
        open
    }
}
