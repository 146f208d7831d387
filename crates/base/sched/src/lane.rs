//! Decides whose work goes next, where jobs share a few places. It has no clock and no I/O.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use keyfall_types::Timestamp;
use parking_lot::Mutex;
use tokio::sync::watch;

/// One turn in this many goes round the other orders, so that urgent jobs starve none.
const TURNS_PER_CYCLE: u64 = 8;
/// Overtaking makes a lane at most this many times as wide.
const MOST_ABREAST: usize = 3;

/// Jobs of one rank take their turns as one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Rank {
    /// An urgent job has one.
    pub deadline: Option<Timestamp>,
    /// It stands for the order that began the job.
    pub order: u64,
    /// A routine job yields to every other.
    pub is_routine: bool,
}

impl Rank {
    fn goes_before(self, other: Self) -> bool {
        self.deadline.is_some() && (other.deadline.is_none() || self < other)
            || other.is_routine && !self.is_routine
    }
}

/// How an urgent job gets ahead in a lane.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub enum Way {
    /// It gets the next free place.
    #[default]
    GoesNext,
    /// It gets further places at once. This suits places that are held for long.
    Overtakes,
    /// While it has a place, others get only their least share. This suits places that share one disk.
    HoldsOthersBack,
}

/// A number of places. Urgent jobs get them first, the earliest deadline first. Other orders take
/// equal turns, and routine jobs come last. Clones share everything.
#[derive(Clone)]
pub struct Lane(Arc<Mutex<Queue>>);

/// A place in the queue, and then in the lane, until it is dropped.
pub struct Place {
    lane: Lane,
    rank: Rank,
    ticket: u64,
    is_served: watch::Receiver<bool>,
}

/// It counts as served, but takes up no place.
#[derive(Clone, Copy)]
struct Hold {
    rank: Rank,
    is_total: bool,
}

#[derive(Default)]
struct Queue {
    places: usize,
    way: Way,
    /// By ticket.
    served: BTreeMap<u64, Rank>,
    holds: BTreeMap<u64, Hold>,
    waiting: BTreeMap<(Rank, u64), watch::Sender<bool>>,
    /// Each rank that waits is here once. The first has gone longest without a turn.
    round: VecDeque<Rank>,
    tickets: u64,
    turns: u64,
}

impl Queue {
    fn first_ticket_of(&self, rank: Rank) -> Option<u64> {
        self.waiting.range((rank, 0)..=(rank, u64::MAX)).next().map(|((_, ticket), _)| *ticket)
    }

    fn working(&self) -> impl Iterator<Item = Rank> + Clone {
        self.served.values().copied().chain(self.holds.values().map(|hold| hold.rank))
    }

    fn is_shut_out(&self, rank: Rank) -> bool {
        let mut total = self.holds.values().filter(|hold| hold.is_total);
        total.clone().next().is_some() && total.all(|hold| hold.rank.goes_before(rank))
    }

    fn next_rank(&self) -> Option<Rank> {
        let earliest = Rank { deadline: Some(Timestamp(0)), ..Rank::default() };
        let waiting = self.waiting.range((earliest, 0)..).next().map(|((rank, _), _)| *rank);
        let plain = self.round.iter().copied().find(|rank| !rank.is_routine);
        if self.served.len() >= self.places {
            return waiting.or(plain).filter(|rank| self.may_overtake(*rank));
        }
        let working = self.working().filter(|_| self.way == Way::HoldsOthersBack);
        let urgent = working.clone().filter(|rank| rank.deadline.is_some()).chain(waiting).min();
        let other = self
            .round
            .iter()
            .copied()
            .find(|rank| Some(*rank) != urgent && !self.is_shut_out(*rank));
        if self.turns % TURNS_PER_CYCLE == TURNS_PER_CYCLE - 1 {
            other.or(urgent)
        } else {
            urgent.or(plain).or(working.clone().find(|rank| !rank.is_routine)).or(other)
        }
    }

    fn may_overtake(&self, rank: Rank) -> bool {
        let ahead = self.served.values().filter(|other| !rank.goes_before(**other));
        self.way == Way::Overtakes
            && ahead.count() < self.places
            && self.served.len() < self.places * MOST_ABREAST
    }

    fn serve(&mut self) {
        while let Some(rank) = self.next_rank()
            && let Some(ticket) = self.first_ticket_of(rank)
            && let Some(waiter) = self.waiting.remove(&(rank, ticket))
        {
            self.turns += 1;
            self.served.insert(ticket, rank);
            self.round.retain(|other| *other != rank);
            self.round.extend(self.first_ticket_of(rank).map(|_| rank));
            waiter.send_replace(true);
        }
    }
}

impl Lane {
    pub fn new(places: usize) -> Self {
        Self::with_way(places, Way::GoesNext)
    }

    pub fn with_way(places: usize, way: Way) -> Self {
        Self(Arc::new(Queue { places, way, ..Queue::default() }.into()))
    }

    /// A worker joins for its next piece before it drops its last place. Otherwise that place would
    /// go to a job that is less urgent.
    pub fn join(&self, rank: Rank) -> Place {
        let (mut queue, (waiter, is_served)) = (self.0.lock(), watch::channel(false));
        queue.tickets += 1;
        let ticket = queue.tickets;
        if queue.first_ticket_of(rank).is_none() {
            queue.round.push_back(rank);
        }
        queue.waiting.insert((rank, ticket), waiter);
        queue.serve();
        Place { lane: self.clone(), rank, ticket, is_served }
    }

    /// Others fare as if `rank` had a place, also between its pieces of work.
    pub fn hold_others_back(&self, rank: Rank) -> Place {
        self.hold(Hold { rank, is_total: false })
    }

    /// The same, but less urgent jobs do not even get their least share. So it must be brief.
    pub fn shut_others_out(&self, rank: Rank) -> Place {
        self.hold(Hold { rank, is_total: true })
    }

    fn hold(&self, hold: Hold) -> Place {
        let mut queue = self.0.lock();
        queue.tickets += 1;
        let ticket = queue.tickets;
        queue.holds.insert(ticket, hold);
        Place { lane: self.clone(), rank: hold.rank, ticket, is_served: watch::channel(true).1 }
    }

    /// Whether a job that goes before `rank` has a place.
    pub fn serves_more_urgent(&self, rank: Rank) -> bool {
        self.0.lock().working().any(|other| other.goes_before(rank))
    }
}

impl Place {
    pub async fn served(&mut self) {
        _ = self.is_served.wait_for(|is_served| *is_served).await;
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        let mut queue = self.lane.0.lock();
        if queue.served.remove(&self.ticket).is_some() || queue.holds.remove(&self.ticket).is_some()
        {
            return queue.serve();
        }
        queue.waiting.remove(&(self.rank, self.ticket));
        if queue.first_ticket_of(self.rank).is_none() {
            queue.round.retain(|rank| *rank != self.rank);
        }
        queue.serve();
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use futures::future::join_all;
    use tokio::time::{Instant, sleep};

    use super::*;

    fn plain(order: u64) -> Rank {
        Rank { order, ..Rank::default() }
    }

    fn urgent(deadline: u64) -> Rank {
        Rank { deadline: Some(Timestamp(deadline)), ..Rank::default() }
    }

    /// Each job has so many pieces of a second. Returns the second at which each ends in one place.
    async fn ends(jobs: &[(Rank, u32)]) -> Vec<u64> {
        let (lane, began) = (&Lane::new(1), Instant::now());
        let work = async |&(rank, pieces): &(Rank, u32)| {
            let mut last = None;
            for _ in 0..pieces {
                last.insert(lane.join(rank)).served().await;
                sleep(Duration::from_secs(1)).await;
            }
            began.elapsed().as_secs()
        };
        join_all(jobs.iter().map(work)).await
    }

    #[tokio::test(start_paused = true)]
    async fn an_order_for_many_tenants_counts_once() {
        let jobs = [vec![(plain(1), 1); 400], vec![(plain(2), 10)]].concat();
        let ends = ends(&jobs).await;
        assert_eq!((ends[399], ends[400]), (410, 21));
    }

    #[tokio::test(start_paused = true)]
    async fn the_earliest_deadline_goes_first() {
        let ends = ends(&[(plain(1), 70), (urgent(9), 70), (urgent(5), 70)]).await;
        assert!(ends[2] <= 81 && ends[1] <= 155 && ends[0] == 210, "{ends:?}");
    }

    #[tokio::test(start_paused = true)]
    async fn an_urgent_job_starves_no_other() {
        let ends = ends(&[(urgent(5), 1000), (urgent(9), 3), (plain(1), 3)]).await;
        assert_eq!(ends, [1006, 40, 48]);
    }

    #[tokio::test(start_paused = true)]
    async fn routine_jobs_yield_to_any_other_and_do_not_starve() {
        let routine = |order| Rank { is_routine: true, ..plain(order) };
        let ends = ends(&[(routine(1), 70), (routine(2), 3), (plain(3), 70)]).await;
        assert!(ends[2] <= 82 && ends[1] < ends[2] && ends[0] == 143, "{ends:?}");
        let lane = Lane::with_way(1, Way::Overtakes);
        let places = [routine(1), routine(2), plain(3), plain(4)].map(|rank| lane.join(rank));
        assert_eq!(places.each_ref().map(is_served), [true, false, true, false]);
    }

    fn is_served(place: &Place) -> bool {
        *place.is_served.borrow()
    }

    #[test]
    fn an_urgent_job_overtakes_long_work_within_a_bound() {
        let lane = Lane::with_way(1, Way::Overtakes);
        let ranks = [plain(1), plain(2), urgent(9), urgent(9), urgent(5), urgent(1)];
        let places = ranks.map(|rank| lane.join(rank));
        assert_eq!(places.each_ref().map(is_served), [true, false, true, false, true, false]);
    }

    #[test]
    fn an_urgent_job_that_uses_few_places_leaves_the_others_only_their_turn() {
        let lane = Lane::with_way(4, Way::HoldsOthersBack);
        let (mut own, others) =
            (lane.join(urgent(5)), [urgent(9), plain(1)].map(|it| lane.join(it)));
        for turn in 2..TURNS_PER_CYCLE * 2 {
            let served = [turn >= TURNS_PER_CYCLE, turn == TURNS_PER_CYCLE * 2 - 1];
            assert_eq!(others.each_ref().map(is_served), served, "before turn {turn}");
            own = lane.join(urgent(5));
        }
        assert!(is_served(&own));
    }

    #[test]
    fn an_urgent_job_keeps_its_lead_between_its_pieces_and_others_keep_their_eighth() {
        let lane = Lane::with_way(4, Way::HoldsOthersBack);
        let (_hold, other) = (lane.hold_others_back(urgent(5)), lane.join(plain(1)));
        for _ in 1..TURNS_PER_CYCLE {
            assert!(!is_served(&other) && is_served(&lane.join(urgent(5))));
        }
        assert!(is_served(&other));
    }

    #[test]
    fn a_total_hold_keeps_every_turn_from_the_less_urgent_and_none_from_the_more_urgent() {
        let lane = Lane::with_way(2, Way::HoldsOthersBack);
        let (hold, other) = (lane.shut_others_out(urgent(5)), lane.join(plain(1)));
        for _ in 0..TURNS_PER_CYCLE {
            let own = [urgent(5), urgent(5)].map(|it| lane.join(it));
            assert!(own.iter().all(is_served) && !is_served(&other));
            drop(own);
            assert!(is_served(&lane.join(urgent(4))));
        }
        drop(hold);
        assert!(is_served(&other));
    }

    #[tokio::test(start_paused = true)]
    async fn a_waiter_that_gives_up_holds_up_nobody() {
        let lane = Lane::new(1);
        let [first, second, mut third] = [urgent(5), plain(2), plain(3)].map(|it| lane.join(it));
        let ranks = [urgent(4), urgent(5), urgent(6), plain(3)];
        assert_eq!(ranks.map(|it| lane.serves_more_urgent(it)), [false, false, true, true]);
        assert!(!is_served(&third));
        drop((second, first));
        third.served().await;
        assert!(lane.0.lock().round.is_empty());
    }
}
