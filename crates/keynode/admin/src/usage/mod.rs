//! Reads and makes the hourly sheets of [`keyfall_proto::usage`].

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
use keyfall_proto::operator::{GetClusterStatus, Names};
use keyfall_proto::quota::GetUsage;
use keyfall_proto::usage::*;
use keyfall_types::{NodeId, TenantId, Timestamp};
use tokio::time::{sleep, timeout};

pub(crate) use self::open_hours::{LoggedTraffic, OpenHours};
use crate::api::logged_traffic;

const CALL_TIMEOUT: Duration = Duration::from_secs(10);
const TICK: Duration = Duration::from_secs(30);
/// By then every gateway has stored its counts of an hour, and one that was restarting is back.
const CLOSING_DELAY: Duration = Duration::from_mins(5);
/// For all of one closing's counts of stored bytes.
const COUNTING_TIME: Duration = Duration::from_mins(30);
const COUNTS_AT_ONCE: usize = 8;
const SHEETS_PER_TICK: usize = 48;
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

    fn last_closed(&self) -> Option<Hour> {
        self.copies.iter().rfind(|(_, copies)| self.is_past(copies[0].0)).map(|(hour, _)| *hour)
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

    /// `None` if no copy reads.
    pub async fn read(&self, hour: Hour, tenant: Option<TenantId>) -> Option<Sheet> {
        for (_, node) in self.copies.get(&hour)? {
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
        let gateways = self.gateways.clone();
        let logged = logged_traffic(self.net, member, gateways, (first, running), tenant).await;
        let view = member.view();
        let asked = view.tenants.iter().filter(|(id, _)| tenant.is_none_or(|it| it == **id));
        let tenants = asked.clone().map(|(id, it)| (*id, it.is_emptied().then_some(0))).collect();
        let mut open = OpenHours { first, running, previous, logged, tenants };
        for (id, deleted) in asked.filter(|(_, it)| it.is_emptied()) {
            // Its deletion revoked its last key.
            let revoked = deleted.history.values().next_back().and_then(|it| it.revoked.as_ref());
            revoked.inspect(|act| open.note_deletion(*id, Hour::of(act.time)));
        }
        let are_all_due = self.has_skipped_a_reopened_hour();
        let mut names = Names::of(&view).tenants;
        names.retain(|id, _| {
            open.tenants.get(id) == Some(&None)
                && (are_all_due || open.needs_count(*id) || is_due(*id))
        });
        let count = |(id, tenant)| async move {
            (id, member.call_control_for(GetUsage { tenant }, patience).await.ok())
        };
        let mut counts = stream::iter(names).map(count).buffer_unordered(COUNTS_AT_ONCE);
        let counting = async {
            while let Some((id, usage)) = counts.next().await {
                open.tenants.insert(id, usage.map(|it| it.bytes));
            }
        };
        _ = timeout(patience, counting).await;
        open
    }

    async fn close_due_hours(&self) -> ControlResult<()> {
        let due = Hour::of(self.now.minus(CLOSING_DELAY));
        let is_turn = |id: TenantId| id.0 % RECOUNT_EVERY_HOURS == due.0 % RECOUNT_EVERY_HOURS;
        let open = self.open_hours(None, is_turn, COUNTING_TIME).await;
        for (hour, sheet) in open.sheets().take_while(|(hour, _)| *hour < due).take(SHEETS_PER_TICK)
        {
            self.close(hour, sheet).await?;
        }
        Ok(())
    }

    /// For an hour that passes a second time. The clocks would reach its sheet's date before it is
    /// due, and the sheet would pass for final without the new traffic.
    async fn reopen(&self, hour: Hour) -> ControlResult<()> {
        let unread = || ControlError::Unavailable("no copy of the sheet reads".into());
        let sheet = self.read(hour, None).await.ok_or_else(unread)?;
        self.store(hour, Sheet { has_gap: true, ..sheet }, date_of_reopened(hour)).await
    }

    async fn close(&self, hour: Hour, mut sheet: Sheet) -> ControlResult<()> {
        // Clocks that have gone far back must not put an hour whose log has expired in a sheet's place.
        let requests =
            |it: &Sheet| it.rows.iter().map(|it| it.1.traffic.requests.total()).sum::<u64>();
        if let Some(earlier) =
            self.read(hour, None).await.filter(|it| requests(it) > requests(&sheet))
        {
            sheet = earlier;
        }
        self.store(hour, sheet, self.now).await
    }

    async fn store(&self, hour: Hour, sheet: Sheet, date: Timestamp) -> ControlResult<()> {
        let batches = self.copies.get(&hour).map_or(0, |copies| copies[0].0.batches) + 1;
        let (id, from, lead) = (hour.sheet_id(), hour.start(), Duration::ZERO);
        let extent = Extent { id, batches, from, to: date, is_last: true, lead };
        let store = |node| self.net.call(node, StoreSheet(extent, sheet.clone()), CALL_TIMEOUT);
        let outcomes = join_all(Vec::from_iter(self.holders.iter().copied().map(store))).await;
        match outcomes.iter().filter(|it| matches!(it, Ok(Ok(())))).count() {
            MAJORITY.. => Ok(()),
            _ => Err(ControlError::Unavailable("too few storage nodes took the sheet".into())),
        }
    }
}

/// Each key voter runs this, and the one that leads control makes the sheets. Two that both believe
/// so do no harm, since a holder keeps the first sheet that it gets.
pub(crate) async fn keep_closing_hours(net: Net, member: Member, name: String) {
    let mut closed_before = None;
    loop {
        sleep(TICK).await;
        let due = Hour::of(member.common_clock().minus(CLOSING_DELAY));
        // A restored control may lack tenants until it has heard the disks.
        if closed_before == Some(due) || member.view().restoration.awaits_disks {
            continue;
        }
        closed_before = None;
        let round = async {
            let sheets = Sheets::list(&net, &member).await?;
            let is_behind = sheets.first_open() < due;
            if !is_behind && !sheets.was_closed_early(due) {
                closed_before = Some(due);
            } else if member.call_control(GetClusterStatus).await?.leader == name {
                match is_behind {
                    true => sheets.close_due_hours().await?,
                    false => sheets.reopen(due).await?,
                }
            }
            ControlResult::Ok(())
        };
        if let Err(error) = round.await {
            tracing::info!(%error, "cannot sum up the last hour's usage yet; will try again");
        }
    }
}
