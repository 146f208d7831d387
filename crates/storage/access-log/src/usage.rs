//! A holder's part in the figures to bill by: it sums gateways' counts, and keeps the hourly sheets.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use keyfall_member::Member;
use keyfall_net::Net;
use keyfall_proto::access_log::{Extent, LogSegmentId};
use keyfall_proto::usage::*;
use keyfall_types::{TenantId, from_marked, take_marked, to_marked};

use crate::holder::Holder;
use crate::placement::holders;
use crate::wire::{Sections, StoreBatches};

/// Adds a batch's counts to its sections. A batch with records always gets the section, since a
/// segment without it passes for that of a release which counts nothing. Returns the bytes added.
pub fn append(sections: &mut Sections, counts: BTreeMap<(Hour, TenantId), Traffic>) -> usize {
    if sections.is_empty() && counts.is_empty() {
        return 0;
    }
    let section = sections.entry(USAGE_SECTION).or_default();
    counts.into_iter().for_each(|row: Counted| section.extend(to_marked(&row)));
    section.len()
}

pub fn serve(holder: &Arc<Holder>, net: &Net, member: Member) {
    let own = holder.clone();
    net.handle(move |_, SumLogSegment(id, tenant)| {
        own.reading(move |holder, in_turn| sum(holder, id, tenant, in_turn))
    });
    let own = holder.clone();
    net.handle(move |_, ReadSheet(hour, tenant)| {
        own.reading(move |holder, in_turn| {
            let (_, sections) = holder.read(hour.sheet_id(), |_| true, in_turn)?;
            let bytes = sections.get(&USAGE_SECTION).ok_or_else(crate::file::damaged)?;
            let mut sheet: Sheet = from_marked(bytes).map_err(io::Error::other)?;
            sheet.rows.retain(|(id, _)| tenant.is_none_or(|wanted| wanted == *id));
            Ok(sheet)
        })
    });
    let own = holder.clone();
    net.handle(move |_, StoreSheet(extent, sheet)| {
        let stored = own.in_turn(move |holder| {
            holder.store(StoreBatches::new(extent, 0, [(USAGE_SECTION, to_marked(&sheet))].into()))
        });
        async { stored.await.map(drop).map_err(|error| error.to_string()) }
    });
    let own = holder.clone();
    net.handle(move |_, ListSheets| {
        let extents = own.entries().into_iter().map(|entry| entry.extent);
        let extents = extents.take_while(|it| it.id.gateway == SHEETS).collect();
        let is_holder = holders(&member.view(), SHEETS, |_| true).contains(&member.me());
        let held = own.is_loaded().then_some(HeldSheets { is_holder, extents });
        std::future::ready(held.ok_or_else(|| "it cannot read all of its access log".to_owned()))
    });
}

fn sum(
    holder: &Holder,
    id: LogSegmentId,
    tenant: Option<TenantId>,
    in_turn: bool,
) -> io::Result<(Extent, Option<Vec<Counted>>)> {
    let has_records = Cell::new(false);
    let wanted = |section| {
        has_records.set(has_records.get() || section != USAGE_SECTION);
        section == USAGE_SECTION
    };
    let (extent, sections) = holder.read(id, wanted, in_turn)?;
    let Some(mut rest) = sections.get(&USAGE_SECTION).map(Vec::as_slice) else {
        return Ok((extent, (!has_records.get()).then(Vec::new)));
    };
    let mut sums = BTreeMap::<_, Traffic>::new();
    while !rest.is_empty() {
        let ((place, traffic), after) = take_marked::<Counted>(rest).map_err(io::Error::other)?;
        if tenant.is_none_or(|wanted| [wanted, STEP_AHEAD].contains(&place.1)) {
            *sums.entry(place).or_default() += traffic;
        }
        rest = after;
    }
    Ok((extent, Some(sums.into_iter().collect())))
}
