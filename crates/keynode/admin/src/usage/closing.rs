//! Closes each hour, in two steps.
//!
//! Its sheet is first stored as a draft, and becomes final once most holders have that. Whoever
//! finds a draft closes the hour with it. So one copy of a final sheet shows that no other figures
//! can follow.

use std::time::Duration;

use futures::future::join_all;
use keyfall_member::Member;
use keyfall_net::Net;
use keyfall_proto::access_log::Extent;
use keyfall_proto::control::{ControlError, ControlResult};
use keyfall_proto::operator::GetClusterStatus;
use keyfall_proto::usage::{Hour, Sheet, StoreSheet};
use keyfall_types::{TenantId, Timestamp};
use tokio::time::sleep;

use super::{CALL_TIMEOUT, CLOSING_DELAY, MAJORITY, RECOUNT_EVERY_HOURS, Sheets, date_of_reopened};

const TICK: Duration = Duration::from_secs(30);
/// For all of one closing's counts of stored bytes.
const COUNTING_TIME: Duration = Duration::from_mins(30);
const SHEETS_PER_TICK: usize = 48;

fn too_few_holders() -> ControlError {
    ControlError::Unavailable("too few storage nodes took the sheet".into())
}

impl Sheets<'_> {
    async fn close_due_hours(&self) -> ControlResult<()> {
        let due = Hour::of(self.now.minus(CLOSING_DELAY));
        let is_turn = |id: TenantId| id.0 % RECOUNT_EVERY_HOURS == due.0 % RECOUNT_EVERY_HOURS;
        let open = self.open_hours(None, is_turn, COUNTING_TIME).await;
        // Another leader may have closed some during the counts.
        let (before, mut drafts) = (Self::list(self.net, self.member).await?, Vec::new());
        let first_open = before.first_open();
        let hours = open.sheets().skip_while(|it| it.0 < first_open).take_while(|it| it.0 < due);
        for (hour, counted) in hours.take(SHEETS_PER_TICK) {
            let (sheet, draft) =
                (before.choose(hour, counted).await?, before.next(hour, before.now));
            before.store(draft, &sheet).await?;
            drafts.push((draft, sheet));
        }
        // A holder that has a newer sheet ignores this one, and does not say so.
        let after = Self::list(self.net, self.member).await?;
        for (draft, sheet) in drafts {
            let copies = after.copies.get(&Hour::of(draft.from)).ok_or_else(too_few_holders)?;
            if copies.iter().take_while(|(it, _)| *it == draft).count() < MAJORITY {
                return Err(too_few_holders());
            }
            after
                .store(Extent { batches: draft.batches + 1, is_last: true, ..draft }, &sheet)
                .await?;
        }
        Ok(())
    }

    async fn read_whole(&self, hour: Hour) -> ControlResult<Sheet> {
        let unread = || ControlError::Unavailable("no copy of the sheet reads".into());
        self.read(hour, None).await.ok_or_else(unread)
    }

    async fn choose(&self, hour: Hour, counted: Sheet) -> ControlResult<Sheet> {
        if self.has(hour) {
            // A holder that does not answer may have it as the final one.
            return self.read_whole(hour).await;
        }
        // Clocks that have gone far back must not put an hour whose log has expired in a sheet's place.
        let requests =
            |it: &Sheet| it.rows.iter().map(|it| it.1.traffic.requests.total()).sum::<u64>();
        let earlier = self.read(hour, None).await;
        Ok(earlier.filter(|it| requests(it) > requests(&counted)).unwrap_or(counted))
    }

    /// For an hour that passes a second time. The clocks would reach its sheet's date before it is
    /// due, and the sheet would pass for final without the new traffic.
    async fn reopen(&self, hour: Hour) -> ControlResult<()> {
        let sheet = Sheet { has_gap: true, ..self.read_whole(hour).await? };
        self.store(Extent { is_last: true, ..self.next(hour, date_of_reopened(hour)) }, &sheet)
            .await
    }

    /// A draft that outranks the hour's sheets. Its rank grows with time, so that it also outranks an
    /// earlier draft which only a silent holder has.
    fn next(&self, hour: Hour, date: Timestamp) -> Extent {
        let (id, from) = (hour.sheet_id(), hour.start());
        let seen = self.copies.get(&hour).map_or(0, |copies| copies[0].0.batches);
        let batches = (self.now.since(from).as_secs() as u32).max(seen + 1);
        Extent { id, batches, from, to: date, is_last: false, lead: Duration::ZERO, stamps: None }
    }

    async fn store(&self, extent: Extent, sheet: &Sheet) -> ControlResult<()> {
        let store = |node| self.net.call(node, StoreSheet(extent, sheet.clone()), CALL_TIMEOUT);
        let outcomes = join_all(Vec::from_iter(self.holders.iter().copied().map(store))).await;
        let stored = outcomes.iter().filter(|it| matches!(it, Ok(Ok(())))).count();
        if stored >= MAJORITY { Ok(()) } else { Err(too_few_holders()) }
    }
}

/// Each key voter runs this, and the one that leads control makes the sheets.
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
