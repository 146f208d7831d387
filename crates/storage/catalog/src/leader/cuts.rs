//! Where to cut a range, judged from samples of its requests and from its rows.

use std::collections::VecDeque;

use keyfall_objects::{Rows, Table, split_point};
use keyfall_proto::catalog::{Position, Span};

use crate::server::load::{Sample, Window};

/// A range with more requests than this a second is worth cutting in two.
const SPLIT_REQUESTS_PER_S: u64 = 300;
const WINDOWS: usize = 3;
/// The least of the load that each half must get.
const FAIR_SHARE: f64 = 0.2;
const MOST_DRIFT: f64 = 0.15;
/// The middle of a range is found to within this part of its size.
const MARKS_PER_RANGE: u64 = 1024;

/// The last few windows of requests, oldest first.
#[derive(Default)]
pub struct History(VecDeque<Window>);

impl History {
    pub fn push(&mut self, window: Window) {
        if self.0.len() == WINDOWS {
            self.0.pop_front();
        }
        self.0.push_back(window);
    }

    /// A cut that would have shared the load in every window, though chosen from the oldest alone.
    ///
    /// None exists for one hot key, nor for names that only ascend: the load has passed any cut by
    /// the next window, and splitting there would never end.
    pub fn load_cut(&self) -> Option<Position> {
        let busy = |window: &Window| window.reads + window.writes >= SPLIT_REQUESTS_PER_S;
        if self.0.len() < WINDOWS || !self.0.iter().all(busy) {
            return None;
        }
        let oldest = &self.0[0].samples;
        let cuts = oldest.iter().filter_map(|sample| split_point(&sample.position.0));
        let shares = cuts.map(|cut| (smaller_share(oldest, &cut), cut));
        let (_, cut) = shares.max_by(|a, b| a.0.total_cmp(&b.0))?;
        let fair = |window: &Window| smaller_share(&window.samples, &cut) >= FAIR_SHARE;
        // In a backlog, ascending names arrive so mixed that each window alone looks fair.
        let drift = left_share(oldest, &cut) - left_share(&self.0.back()?.samples, &cut);
        (self.0.iter().all(fair) && drift <= MOST_DRIFT).then_some(cut)
    }

    /// Where new names are being appended, if most writes lie beyond all those of a moment ago.
    pub fn tail(&self) -> Option<Position> {
        fn written(window: &Window) -> impl Iterator<Item = &Position> {
            window.samples.iter().filter(|sample| sample.write).map(|sample| &sample.position)
        }
        let (oldest, newest) = (self.0.front()?, self.0.back()?);
        let front = written(oldest).max()?;
        let beyond = written(newest).filter(|position| *position > front).count();
        let appending = beyond >= 4 && beyond * 2 > written(newest).count();
        split_point(&written(newest).max().filter(|_| appending)?.0)
    }
}

fn smaller_share(samples: &[Sample], cut: &Position) -> f64 {
    let left = left_share(samples, cut);
    left.min(1.0 - left)
}

fn left_share(samples: &[Sample], cut: &Position) -> f64 {
    let all: u64 = samples.iter().map(|sample| sample.requests).sum();
    let left: u64 = samples.iter().filter(|s| s.position < *cut).map(|s| s.requests).sum();
    left as f64 / all.max(1) as f64
}

/// How a range's bytes lie over its span.
pub struct Weights {
    pub bytes: u64,
    /// In order: a place to cut, and the bytes of some rows up to it.
    marks: Vec<(Position, u64)>,
}

impl Weights {
    pub fn of(rows: &dyn Rows, span: &Span, expected_bytes: u64) -> Self {
        let (mut bytes, mut marks) = (0, Vec::new());
        for table in Table::ALL {
            let mut unmarked = 0;
            let mut scan =
                rows.scan(table, &span.start.0, span.end.as_ref().map(|end| &end.0[..])).peekable();
            while let Some((key, value)) = scan.next() {
                unmarked += (key.len() + value.len()) as u64;
                if unmarked >= expected_bytes / MARKS_PER_RANGE || scan.peek().is_none() {
                    marks.extend(split_point(&key).map(|position| (position, unmarked)));
                    bytes += std::mem::take(&mut unmarked);
                }
            }
        }
        marks.sort();
        Self { bytes, marks }
    }

    pub fn bytes_before(&self, cut: &Position) -> u64 {
        self.marks.iter().take_while(|(position, _)| position < cut).map(|(_, bytes)| bytes).sum()
    }

    /// `None` if all the rows are one object's.
    pub fn middle(&self) -> Option<Position> {
        let first = &self.marks.first()?.0;
        let mut before = 0;
        let mut best = None;
        for (position, bytes) in &self.marks {
            if position != first && (best.is_none() || before <= self.bytes / 2) {
                best = Some(position);
            }
            before += bytes;
        }
        best.cloned()
    }
}

#[cfg(test)]
mod tests {
    use keyfall_objects::{MemoryRows, RowsMut};
    use keyfall_proto::catalog::ObjectName;
    use keyfall_types::TenantId;

    use super::*;

    fn position(number: u64) -> Position {
        ObjectName { tenant: TenantId(1), bucket: "b".into(), key: format!("{number:08}") }
            .position()
    }

    /// Three seconds of 1,000 requests each; `name` is given each request's number.
    fn history(write: bool, name: impl Fn(u64) -> u64) -> History {
        let mut history = History::default();
        for second in 0..3 {
            let mut window = Window::default();
            (0..1000)
                .for_each(|n| window.note(write, 1, || Some(position(name(second * 1000 + n)))));
            history.push(window);
        }
        history
    }

    #[test]
    fn even_load_is_cut_near_its_middle() {
        let history = history(true, |request| request * 7919 % 1000);
        assert!((position(250)..position(750)).contains(&history.load_cut().unwrap()));
        assert_eq!(history.tail(), None);
    }

    #[test]
    fn one_hot_key_is_not_cut() {
        assert_eq!(history(false, |_| 5).load_cut(), None);
    }

    #[test]
    fn ascending_names_are_cut_only_at_their_tail() {
        let history = history(true, |request| request);
        assert_eq!(history.load_cut(), None);
        assert!(history.tail().unwrap() > position(2500));
    }

    #[test]
    fn the_middle_halves_the_bytes_but_never_cuts_an_object() {
        let mut rows = MemoryRows::default();
        let weigh = |rows: &MemoryRows| Weights::of(rows, &Span::everything(), 0);
        for version in 0..50 {
            rows.put(Table::History, [&position(0).0[..], &[version]].concat(), vec![0; 100]);
        }
        assert_eq!(weigh(&rows).middle(), None);
        (1..=150).for_each(|n| rows.put(Table::Current, position(n).0.to_vec(), vec![0; 101]));
        assert_eq!(weigh(&rows).middle(), Some(position(51)));
    }
}
