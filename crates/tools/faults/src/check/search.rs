//! The search for an order of one key's requests that explains their answers: Wing and Gong's
//! algorithm with Lowe's cache. A request whose answer was lost may apply at any later time, or never.

use std::collections::{HashMap, HashSet};

use super::model::{State, is_read};
use crate::history::{Answer, Call, Event, Tag};

/// Bounds the time and memory for one key.
const MAX_POSITIONS: usize = 400_000;

#[derive(Debug)]
pub enum Verdict<'a> {
    Linearizable,
    /// The longest order that works ends in `state`, and cannot go on with `event`.
    Broken {
        event: &'a Event,
        state: State,
    },
    Undecided,
}

#[derive(Clone, PartialEq, Eq, Hash)]
struct Set(Vec<u64>);

impl Set {
    fn new(capacity: usize) -> Self {
        Self(vec![0; capacity.div_ceil(64)])
    }

    fn has(&self, index: usize) -> bool {
        self.0[index / 64] & (1 << (index % 64)) != 0
    }

    fn with(&self, index: usize) -> Self {
        let mut set = self.clone();
        set.0[index / 64] |= 1 << (index % 64);
        set
    }

    fn first_missing(&self) -> usize {
        let full_words = self.0.iter().take_while(|word| **word == u64::MAX).count();
        full_words * 64 + self.0.get(full_words).map_or(0, |word| word.trailing_ones() as usize)
    }

    fn is_subset_of(&self, other: &Self) -> bool {
        self.0.iter().zip(&other.0).all(|(own, other)| own & !other == 0)
    }
}

/// Part of an order: the requests placed so far, and the state after them.
struct Position {
    answered: Set,
    lost: Set,
    state: State,
}

struct Search<'a> {
    /// Both in the order of sending.
    answered: Vec<&'a Event>,
    lost: Vec<&'a Event>,
    acknowledged_markers: HashSet<Tag>,
    clock_error_us: u64,
}

/// Checks the events of one key, which must be in the order of sending.
pub fn linearize(events: &[Event], clock_error_us: u64) -> Verdict<'_> {
    let search = Search::new(events, clock_error_us);
    let (answered, lost) = (Set::new(search.answered.len()), Set::new(search.lost.len()));
    let mut stack = vec![Position { answered, lost, state: State::default() }];
    let mut visited: HashMap<(Set, State), Vec<Set>> = HashMap::new();
    let mut furthest: Option<(&Event, State)> = None;
    let mut positions = 0;
    while let Some(position) = stack.pop() {
        // Having used fewer of the lost requests can only leave more ways to go on.
        let earlier =
            visited.entry((position.answered.clone(), position.state.clone())).or_default();
        if earlier.iter().any(|lost| lost.is_subset_of(&position.lost)) {
            continue;
        }
        earlier.push(position.lost.clone());
        positions += 1;
        if positions > MAX_POSITIONS {
            return Verdict::Undecided;
        }
        let ready = search.ready(&position);
        let Some(&most_urgent) = ready.last() else { return Verdict::Linearizable };
        let event = search.answered[most_urgent];
        if furthest.as_ref().is_none_or(|(known, _)| known.answered_us() < event.answered_us()) {
            furthest = Some((event, position.state.clone()));
        }
        search.extend(&position, &ready, search.deadline_us(event), &mut stack);
    }
    furthest.map_or(Verdict::Undecided, |(event, state)| Verdict::Broken { event, state })
}

impl<'a> Search<'a> {
    fn new(events: &'a [Event], clock_error_us: u64) -> Self {
        let has_answer =
            |event: &&Event| !matches!(event.answer, Answer::Failed { .. } | Answer::Wrong(_));
        let answered: Vec<_> =
            events.iter().filter(|event| event.call != Call::Prepare).filter(has_answer).collect();
        let marker = |event: &&Event| match (event.call, &event.answer) {
            (Call::Delete, Answer::Done(id)) => *id,
            _ => None,
        };
        let acknowledged_markers = answered.iter().filter_map(marker).collect();
        let mut search = Self { answered, lost: Vec::new(), acknowledged_markers, clock_error_us };
        search.lost = events.iter().filter(|event| search.may_matter(event)).collect();
        search
    }

    /// A lost write that nobody saw can explain nothing but a condition that failed.
    fn may_matter(&self, event: &Event) -> bool {
        match (event.call, &event.answer) {
            (Call::Write { etag, .. }, Answer::Failed { may_apply: true, .. }) => {
                self.answered.iter().any(|other| match &other.answer {
                    Answer::Found(seen) => seen.etag == Some(etag),
                    Answer::Versions(listed) => listed.iter().any(|seen| seen.etag == Some(etag)),
                    Answer::ConditionFailed => self.deadline_us(other) >= event.sent_us,
                    _ => false,
                })
            }
            (
                Call::Delete | Call::DeleteVersion(_) | Call::SetHold(..),
                Answer::Failed { may_apply, .. },
            ) => *may_apply,
            _ => false,
        }
    }

    /// Whatever was sent after this time came after the event.
    fn deadline_us(&self, event: &Event) -> u64 {
        event.answered_us() + self.clock_error_us
    }

    /// The answered requests that may come next, with the one that was answered first at the end.
    fn ready(&self, position: &Position) -> Vec<usize> {
        let (mut ready, mut deadline_us) = (Vec::new(), u64::MAX);
        for (index, event) in
            self.answered.iter().enumerate().skip(position.answered.first_missing())
        {
            if event.sent_us > deadline_us {
                break;
            }
            if !position.answered.has(index) {
                deadline_us = deadline_us.min(self.deadline_us(event));
                ready.push(index);
            }
        }
        ready.sort_by_key(|&index| std::cmp::Reverse(self.answered[index].answered_us()));
        ready
    }

    /// Pushes the positions that can follow, the likeliest last.
    fn extend(
        &self,
        position: &Position,
        ready: &[usize],
        deadline_us: u64,
        stack: &mut Vec<Position>,
    ) {
        let is_unclaimed = |id| !self.acknowledged_markers.contains(&id);
        let step = |event: &Event| {
            position.state.step(event.key.versioned, &event.call, &event.answer, &is_unclaimed)
        };
        let mut next = Vec::new();
        for &index in ready {
            let event = self.answered[index];
            let Some(state) = step(event) else { continue };
            let is_harmless = is_read(&event.call, &event.answer) && state == position.state;
            let successor = Position {
                answered: position.answered.with(index),
                lost: position.lost.clone(),
                state,
            };
            if is_harmless {
                // Placing a read as soon as it fits rules out no order, so nothing else need be tried.
                return stack.push(successor);
            }
            next.push(successor);
        }
        for (index, event) in
            self.lost.iter().enumerate().take_while(|(_, event)| event.sent_us <= deadline_us)
        {
            if let Some(state) = (!position.lost.has(index)).then(|| step(event)).flatten() {
                stack.push(Position {
                    answered: position.answered.clone(),
                    lost: position.lost.with(index),
                    state,
                });
            }
        }
        stack.extend(next);
    }
}
