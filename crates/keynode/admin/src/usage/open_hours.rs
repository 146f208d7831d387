//! Makes the sheets of the hours that have none yet. It has no socket and no clock.
//!
//! The catalog can only count what a tenant stores at present. So a tenant is counted just after
//! each hour in which its data may have changed, and otherwise keeps its figure.

use std::collections::{BTreeMap, BTreeSet};

use keyfall_proto::usage::{Hour, Row, Sheet, Traffic};
use keyfall_types::TenantId;

#[derive(Default)]
pub(crate) struct LoggedTraffic {
    pub tenants: BTreeMap<TenantId, BTreeMap<Hour, Traffic>>,
    /// The hours of which some traffic may be missing.
    pub gaps: BTreeSet<Hour>,
}

pub(crate) struct OpenHours {
    pub first: Hour,
    pub running: Hour,
    /// Of the hour before `first`, if it is known.
    pub previous: Option<Sheet>,
    pub logged: LoggedTraffic,
    /// What each tenant stores at present. It is `None` unless that has just been counted.
    pub tenants: BTreeMap<TenantId, Option<u64>>,
    /// Those whose count began so early in the running hour that it holds for the hour before.
    pub counted_in_time: BTreeSet<TenantId>,
}

const UNKNOWN: Row = Row { traffic: Traffic::NONE, stored_bytes: 0, is_estimate: true };

impl OpenHours {
    fn row_before(&self, tenant: TenantId) -> Row {
        self.previous.as_ref().map_or(UNKNOWN, |sheet| sheet.row(tenant))
    }

    /// The last hour in which the tenant's data may have changed.
    fn last_change(&self, tenant: TenantId) -> Option<Hour> {
        let mut hours = self.logged.tenants.get(&tenant).into_iter().flatten();
        let logged = hours.rfind(|(_, traffic)| traffic.may_change_data).map(|(hour, _)| *hour);
        logged.max(self.logged.gaps.last().copied())
    }

    /// A tenant's deletion changes its data with no request. Without this, every open hour before it
    /// would get the count of nothing.
    pub fn note_deletion(&mut self, tenant: TenantId, hour: Hour) {
        let hours = self.logged.tenants.entry(tenant).or_default();
        hours.entry(hour.min(self.running)).or_default().may_change_data = true;
    }

    pub fn needs_count(&self, tenant: TenantId) -> bool {
        self.row_before(tenant).is_estimate || self.last_change(tenant).is_some()
    }

    /// In order of time, up to the running hour.
    pub fn sheets(&self) -> impl Iterator<Item = (Hour, Sheet)> + '_ {
        let begin = |(&id, &count)| (id, count, self.last_change(id), self.row_before(id));
        let mut tenants = Vec::from_iter(self.tenants.iter().map(begin));
        (self.first.0..=self.running.0).map(Hour).map(move |hour| {
            let (has_gap, mut rows) = (self.logged.gaps.contains(&hour), Vec::new());
            for (id, count, last_change, row) in &mut tenants {
                let traffic = self.logged.tenants.get(id).and_then(|hours| hours.get(&hour));
                let traffic = traffic.copied().unwrap_or_default();
                let has_changed = has_gap || traffic.may_change_data;
                let (stored_bytes, is_estimate) = match *count {
                    Some(count) if *last_change <= Some(hour) => (count, false),
                    _ if !has_changed => (row.stored_bytes, row.is_estimate),
                    Some(count) if hour == self.running => (count, false),
                    Some(count)
                        if hour.next() == self.running && self.counted_in_time.contains(id) =>
                    {
                        (count, false)
                    }
                    _ => (count.unwrap_or(u64::MAX).min(row.stored_bytes), true),
                };
                *row = Row { traffic, stored_bytes, is_estimate };
                rows.extend((*row != Row::default()).then_some((*id, *row)));
            }
            (hour, Sheet { has_gap, rows })
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const ACME: TenantId = TenantId(7);

    /// The hours 1 to 4, of which the last is running. The tenant stored 100 bytes before them.
    fn hours(writes: &[u64], gaps: &[u64], count: Option<u64>) -> OpenHours {
        let write = Traffic { may_change_data: true, ..Traffic::NONE };
        let tenants = [(ACME, writes.iter().map(|hour| (Hour(*hour), write)).collect())].into();
        let rows = vec![(ACME, Row { stored_bytes: 100, ..Row::default() })];
        OpenHours {
            first: Hour(1),
            running: Hour(4),
            previous: Some(Sheet { has_gap: false, rows }),
            logged: LoggedTraffic { tenants, gaps: gaps.iter().copied().map(Hour).collect() },
            tenants: [(ACME, count)].into(),
            counted_in_time: [ACME].into(),
        }
    }

    /// An estimate is negative.
    fn stored(hours: &OpenHours) -> Vec<i64> {
        let rows = hours.sheets().map(|(_, sheet)| sheet.row(ACME));
        rows.map(|row| row.stored_bytes as i64 * if row.is_estimate { -1 } else { 1 }).collect()
    }

    #[test]
    fn a_tenant_that_changes_nothing_keeps_its_figure_with_no_count() {
        let idle = hours(&[], &[], None);
        assert!(!idle.needs_count(ACME));
        assert_eq!(stored(&idle), [100; 4]);
    }

    #[test]
    fn a_count_holds_from_the_last_change_on_and_for_the_hour_that_has_just_ended() {
        assert!(hours(&[2], &[], None).needs_count(ACME));
        assert_eq!(stored(&hours(&[2], &[], Some(500))), [100, 500, 500, 500]);
        assert_eq!(stored(&hours(&[4], &[], Some(500))), [100, 100, 100, 500]);
        assert_eq!(stored(&hours(&[3, 4], &[], Some(500))), [100, 100, 500, 500]);
    }

    #[test]
    fn an_hour_with_no_count_of_its_own_is_an_estimate_in_the_tenants_favour() {
        assert_eq!(stored(&hours(&[1, 3], &[], Some(500))), [-100, -100, 500, 500]);
        assert_eq!(stored(&hours(&[1, 3], &[], Some(20))), [-20, -20, 20, 20]);
        assert_eq!(stored(&hours(&[3], &[], None)), [100, 100, -100, -100]);
    }

    #[test]
    fn a_late_count_holds_only_if_nothing_has_changed_since_the_hour() {
        let late = |writes| OpenHours { counted_in_time: [].into(), ..hours(writes, &[], Some(0)) };
        let is_estimate = |it: OpenHours| it.sheets().nth(2).unwrap().1.row(ACME).is_estimate;
        assert_eq!([late(&[3]), late(&[3, 4])].map(is_estimate), [false, true]);
    }

    #[test]
    fn a_gap_may_hide_a_change() {
        let crashed = hours(&[], &[2], Some(500));
        assert!(crashed.needs_count(ACME));
        assert_eq!(stored(&crashed), [100, 500, 500, 500]);
        let gaps = Vec::from_iter(crashed.sheets().map(|(_, sheet)| sheet.has_gap));
        assert_eq!(gaps, [false, true, false, false]);
    }

    #[test]
    fn a_deleted_tenant_keeps_its_figure_until_its_deletion() {
        for (hour, expected) in [(0, [0; 4]), (3, [100, 100, 0, 0]), (9, [100, 100, 100, 0])] {
            let mut deleted = hours(&[], &[], Some(0));
            deleted.note_deletion(ACME, Hour(hour));
            assert_eq!(stored(&deleted), expected);
        }
    }

    #[test]
    fn a_lost_sheet_makes_no_figure_up() {
        let lost = OpenHours { previous: None, ..hours(&[], &[], None) };
        assert!(lost.needs_count(ACME));
        assert!(lost.sheets().all(|(_, sheet)| sheet.row(ACME).is_estimate));
    }
}
