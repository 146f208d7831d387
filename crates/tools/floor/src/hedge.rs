//! Waiting for enough answers, and calling spare machines in place of late ones.

use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tokio::time::{Instant, sleep_until};

use crate::design::Round;

/// How long a caller waits before it hedges: a running estimate of its calls' 90th percentile.
#[derive(Clone, Copy)]
pub struct Patience(pub Duration);

impl Default for Patience {
    fn default() -> Self {
        Self(Duration::from_millis(10))
    }
}

impl Patience {
    /// One step up cancels nine steps down, so the estimate settles where a tenth are late.
    pub fn observe(&mut self, waited: Duration) {
        self.0 = self.0.mul_f64(if waited > self.0 { 1.09 } else { 0.99 });
    }
}

/// Returns when `round.needed` calls have ended. Taking a call from `calls` starts it.
pub async fn gather(round: &Round, patience: Patience, mut calls: impl Iterator<Item: Future>) {
    let mut open: FuturesUnordered<_> = calls.by_ref().take(round.at_once).collect();
    let (mut missing, mut spares) = (round.needed, round.candidates - round.at_once);
    let mut hedge_at = Instant::now() + patience.0;
    while missing > 0 {
        tokio::select! {
            biased;
            Some(_) = open.next() => missing -= 1,
            () = sleep_until(hedge_at), if spares > 0 => {
                open.extend(calls.by_ref().take(missing));
                spares = spares.saturating_sub(missing);
                hedge_at += patience.0;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::design::Design;

    /// Returns the milliseconds and the calls that a design's round takes, given each machine's delay.
    async fn cost(design: Design, round: usize, delays_ms: &[u64]) -> (u128, usize) {
        let (began, mut started) = (Instant::now(), 0);
        let calls = delays_ms.iter().map(|&delay| {
            started += 1;
            tokio::time::sleep(Duration::from_millis(delay))
        });
        gather(&design.rounds()[round], Patience::default(), calls).await;
        (began.elapsed().as_millis(), started)
    }

    #[tokio::test(start_paused = true)]
    async fn a_spare_is_called_only_for_each_late_machine() {
        assert_eq!(cost(Design::Get, 0, &[1, 2, 3, 1, 1]).await, (3, 3));
        assert_eq!(cost(Design::Get, 0, &[1, 900, 3, 2, 1]).await, (12, 4));
        assert_eq!(cost(Design::Get, 1, &[900, 900, 2]).await, (22, 3));
        assert_eq!(cost(Design::Echo, 0, &[900]).await, (900, 1));
    }

    #[tokio::test(start_paused = true)]
    async fn coded_designs_pass_one_slow_machine_by_at_no_cost() {
        assert_eq!(cost(Design::CodedGet, 1, &[900, 1, 2, 3, 4, 1]).await, (4, 5));
        assert_eq!(cost(Design::CodedPut, 0, &[900, 1, 2, 3, 4, 5]).await, (5, 6));
        assert_eq!(cost(Design::CodedPut, 0, &[900, 800, 2, 3, 4, 5]).await, (800, 6));
    }

    #[test]
    fn patience_settles_near_the_90th_percentile() {
        let mut patience = Patience::default();
        (0..5000).for_each(|call| patience.observe(Duration::from_millis(call * 37 % 100)));
        assert!((80..100).contains(&patience.0.as_millis()), "{:?}", patience.0);
    }
}
