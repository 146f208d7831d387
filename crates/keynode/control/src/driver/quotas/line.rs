//! The order of the counts that are due. The two causes take turns, so neither waits for all of the other.

use std::collections::{BTreeMap, VecDeque};

use keyfall_types::TenantId;

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Cause {
    /// The tenant writes or deletes, so a late count lets it pass its quota, or refuses it falsely.
    Activity,
    /// A first count, or one that has lapsed.
    Routine,
}

/// A queue for each cause.
#[derive(Default)]
pub(super) struct Line {
    queues: [VecDeque<TenantId>; 2],
    turn: usize,
}

impl Line {
    /// Those that are still due for the same cause keep their places.
    pub fn renew(&mut self, mut due: BTreeMap<TenantId, Cause>) {
        for cause in [Cause::Activity, Cause::Routine] {
            let keeps_place = |id: &_| due.get(id) == Some(&cause) && due.remove(id).is_some();
            self.queues[cause as usize].retain(keeps_place);
        }
        due.into_iter().for_each(|(id, cause)| self.queues[cause as usize].push_back(id));
    }

    pub fn next(&mut self) -> Option<TenantId> {
        (0..self.queues.len()).find_map(|_| {
            self.turn = (self.turn + 1) % self.queues.len();
            self.queues[self.turn].pop_front()
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_active_tenant_waits_for_one_routine_count_and_a_routine_one_keeps_its_place() {
        let mut due = BTreeMap::from_iter((0..1000).map(|id| (TenantId(id), Cause::Routine)));
        let mut line = Line::default();
        line.renew(due.clone());
        assert_eq!(line.next(), Some(TenantId(0)));
        due.extend([998, 999].map(|id| (TenantId(id), Cause::Activity)));
        line.renew(due);
        let order = Vec::from_iter(std::iter::from_fn(|| line.next()).map(|id| id.0));
        assert_eq!((&order[..4], order.len(), order[999]), (&[998, 1, 999, 2][..], 1000, 0));
    }
}
