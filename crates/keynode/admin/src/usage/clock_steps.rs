//! Finds the hours whose traffic a gateway may have counted under other hours. It has no socket and
//! no clock.
//!
//! A gateway notes a step ahead, and a step back shows in the dates of its segments. A step ahead
//! across a reboot looks like downtime, until a step back comes before or after it.

use std::collections::BTreeSet;

use keyfall_proto::access_log::Extent;
use keyfall_proto::usage::{Counted, Hour, STEP_AHEAD};
use keyfall_proto::view::LEAST_CORRECTION;
use keyfall_types::Timestamp;

/// Of one gateway.
#[derive(Default)]
pub(crate) struct ClockSteps {
    last: Option<Extent>,
    /// The first and the last hour of each stretch that may lack traffic.
    doubted: Vec<(Hour, Hour)>,
    /// From each start's end to the next start.
    downtimes: Vec<(Timestamp, Timestamp)>,
    /// The latest hour with a count, since the clock last went back.
    last_counted: Hour,
    /// The highest date from which the clock went back, until it is there again.
    left_at: Option<Timestamp>,
}

impl ClockSteps {
    /// Takes the gateway's next segment.
    pub fn note(&mut self, extent: Extent, counts: &[Counted]) {
        let (steps, counts): (Vec<_>, Vec<_>) =
            counts.iter().map(|(place, _)| *place).partition(|(_, tenant)| *tenant == STEP_AHEAD);
        self.last_counted = counts.iter().map(|it| it.0).fold(self.last_counted, Hour::max);
        match self.last.replace(extent) {
            Some(last) if last.to.since(extent.from) >= LEAST_CORRECTION => {
                self.note_step_back(last.to, extent.from);
            }
            Some(last) if last.id.start != extent.id.start => {
                self.note_downtime(last.to, extent.from)
            }
            _ => {}
        }
        self.left_at.take_if(|left_at| *left_at <= extent.from);
        let end = Hour::of(extent.to);
        self.doubted.extend(steps.iter().map(|(hour, _)| (end.min(*hour), end)));
    }

    fn note_step_back(&mut self, from: Timestamp, to: Timestamp) {
        let hour = Hour::of(to);
        // The later hours will pass again.
        self.doubted.retain(|(first, _)| *first <= hour);
        self.doubted.iter_mut().for_each(|(_, last)| *last = hour.min(*last));
        if std::mem::take(&mut self.last_counted) > hour {
            let went_ahead = self.downtimes.iter().find(|(_, end)| *end > to);
            self.doubted.push((went_ahead.map_or(hour, |it| Hour::of(it.0.min(to))), hour));
        }
        self.downtimes.retain(|(_, end)| *end <= to);
        self.left_at = self.left_at.max(Some(from));
    }

    fn note_downtime(&mut self, from: Timestamp, to: Timestamp) {
        self.downtimes.push((from, to));
        if let Some(left_at) = self.left_at.filter(|it| from < *it && *it <= to) {
            self.doubted.push((Hour::of(left_at), Hour::of(to)));
        }
    }

    pub fn doubted_hours(&self, first: Hour, last: Hour) -> BTreeSet<Hour> {
        let within = |&(from, to): &(Hour, Hour)| from.max(first).0..=to.min(last).0;
        self.doubted.iter().flat_map(within).map(Hour).collect()
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use keyfall_proto::access_log::LogSegmentId;
    use keyfall_proto::usage::Traffic;
    use keyfall_types::{NodeId, Start, TenantId};

    use super::*;

    /// A gateway that serves a request every ten minutes, from half past 100 o'clock.
    struct Gateway {
        steps: ClockSteps,
        id: LogSegmentId,
        true_minute: u64,
        offset: i64,
        /// The true hours of the requests that were counted under others.
        short: BTreeSet<Hour>,
    }

    impl Gateway {
        fn new() -> Self {
            let id = LogSegmentId { gateway: NodeId(1), start: Start(1), number: 0 };
            let (steps, offset, short) = Default::default();
            Self { steps, id, true_minute: 100 * 60 + 30, offset, short }
        }

        fn now(&self) -> Timestamp {
            Timestamp(self.true_minute.strict_add_signed(self.offset) * 60_000)
        }

        fn end_segment(&mut self, from: Timestamp, tenant: TenantId) {
            let (id, to, lead) = (self.id, self.now(), Duration::ZERO);
            let extent = Extent { id, batches: 1, from, to, is_last: false, lead, stamps: None };
            self.steps.note(extent, &[((Hour::of(from), tenant), Traffic::NONE)]);
            self.id.number += 1;
        }

        fn serve(&mut self, requests: u32) {
            for _ in 0..requests {
                let (from, hour) = (self.now(), Hour(self.true_minute / 60));
                self.short.extend((Hour::of(from) != hour).then_some(hour));
                self.true_minute += 10;
                self.end_segment(from, TenantId(1));
            }
        }

        fn set_clock(&mut self, offset: i64, while_down: bool) {
            let (from, is_ahead) = (self.now(), offset > self.offset);
            self.offset = offset;
            if while_down {
                self.id = LogSegmentId { start: self.id.start.next(), number: 0, ..self.id };
            } else if is_ahead {
                self.end_segment(from, STEP_AHEAD);
            }
        }

        fn doubted(&self) -> BTreeSet<Hour> {
            self.steps.doubted_hours(Hour(100), Hour(self.true_minute / 60))
        }
    }

    #[test]
    fn a_spell_of_wrong_clocks_is_doubted_wherever_it_lay_and_the_hours_after_it_are_not() {
        for (offset, requests) in
            [(-4320, 1), (-4320, 20), (4320, 1), (4320, 20), (-40, 1), (40, 1)]
        {
            for downs in [[false, false], [false, true], [true, false], [true, true]] {
                let mut gateway = Gateway::new();
                gateway.serve(6);
                gateway.set_clock(offset, downs[0]);
                gateway.serve(requests);
                gateway.set_clock(0, downs[1]);
                let end = Hour::of(gateway.now());
                gateway.serve(1000);
                let (short, doubted) = (&gateway.short, gateway.doubted());
                assert!(!short.is_empty() && short.is_subset(&doubted), "{offset} {downs:?}");
                assert!(doubted.last() <= Some(&end), "{offset} {downs:?}");
            }
        }
    }

    #[test]
    fn downtime_alone_is_not_doubted() {
        let mut gateway = Gateway::new();
        gateway.serve(6);
        gateway.true_minute += 500;
        gateway.set_clock(0, true);
        gateway.serve(6);
        assert!(gateway.doubted().is_empty());
    }
}
