//! Lets those who miss the same entry of a cache share one fetch, and its failure too.

use std::collections::HashMap;
use std::hash::Hash;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;
use quick_cache::Weighter;
use quick_cache::sync::Cache;
use tokio::sync::watch;
use tokio::time::{Instant, sleep_until};

/// Longer than a failover takes.
const STUCK_AFTER: Duration = Duration::from_secs(3);
/// Each waiter holds a request and its buffers, which sound entries' readers need.
const MOST_WAITERS_WHILE_STUCK: usize = 32;

const REMEMBERED_FAILURES: usize = 256;

pub struct Fetches<K, E> {
    awaited: Mutex<HashMap<K, Waiters<E>>>,
    /// With when the last waiter left. One failure can send all away, and the next must not pile up anew.
    failed: Cache<K, (Waiters<E>, Instant)>,
}

#[derive(Clone)]
struct Waiters<E> {
    since: Instant,
    count: usize,
    /// The latest, and when its fetch began.
    failure: Failure<E>,
}

type Failure<E> = Arc<watch::Sender<Option<(Instant, E)>>>;

struct Waiter<'a, K: Hash + Eq, E: Clone> {
    fetches: &'a Fetches<K, E>,
    key: &'a K,
    failure: Failure<E>,
}

impl<K: Hash + Eq, E: Clone> Default for Fetches<K, E> {
    fn default() -> Self {
        Self { awaited: Mutex::default(), failed: Cache::new(REMEMBERED_FAILURES) }
    }
}

impl<K: Hash + Eq + Clone, E: Clone> Fetches<K, E> {
    /// A fetch takes up to `limit`. One that began before this call may fail for a cause that has
    /// passed, so the caller then waits for a second. The error is `None` if no fetch has ended in time.
    pub async fn get<V: Clone>(
        &self,
        cache: &Cache<K, V, impl Weighter<K, V> + Clone>,
        key: &K,
        limit: Duration,
        fetch: impl Future<Output = Result<V, E>>,
    ) -> Result<V, Option<E>> {
        if let Some(value) = cache.get(key) {
            return Ok(value);
        }
        let came = Instant::now();
        let latest = came + limit * 2;
        let (waiter, deadline) = self.join(key, latest);
        let last_failure = || waiter.failure.borrow().as_ref().map(|(_, error)| error.clone());
        if deadline <= came {
            return Err(last_failure());
        }
        let is_fetching = AtomicBool::new(false);
        let fetch = async {
            is_fetching.store(true, Relaxed);
            let began = Instant::now();
            let tell = |error: &E| _ = waiter.failure.send_replace(Some((began, error.clone())));
            fetch.await.inspect_err(tell)
        };
        let mut failures = waiter.failure.subscribe();
        let failure = async {
            let is_fresh = |it: &Option<(Instant, E)>| it.as_ref().is_some_and(|it| it.0 >= came);
            Some(failures.wait_for(is_fresh).await.ok()?.as_ref()?.1.clone())
        };
        let has_waited_enough = async {
            sleep_until(deadline).await;
            // The others would have to begin again.
            if is_fetching.load(Relaxed) {
                sleep_until(latest).await;
            }
        };
        tokio::select! {
            biased;
            failure = failure => Err(failure),
            value = cache.get_or_insert_async(key, fetch) => value.map_err(Some),
            () = has_waited_enough => Err(last_failure()),
        }
    }

    /// Whether fetches of it have just failed, or one is taking long.
    pub fn is_stuck(&self, key: &K) -> bool {
        match self.awaited.lock().get(key) {
            Some(it) => it.failure.borrow().is_some() || it.since.elapsed() >= STUCK_AFTER,
            None => self.failed.peek(key).is_some_and(|(_, left)| left.elapsed() < STUCK_AFTER),
        }
    }

    /// Also says until when the caller may wait.
    fn join<'a>(&'a self, key: &'a K, latest: Instant) -> (Waiter<'a, K, E>, Instant) {
        let mut all = self.awaited.lock();
        let first = || match self.failed.remove(key) {
            Some((_, (waiters, left))) if left.elapsed() < STUCK_AFTER => waiters,
            _ => Waiters { since: Instant::now(), count: 0, failure: Arc::default() },
        };
        let waiters = all.entry(key.clone()).or_insert_with(first);
        waiters.count += 1;
        let is_excess = waiters.count > MOST_WAITERS_WHILE_STUCK;
        let deadline = if is_excess { waiters.since + STUCK_AFTER } else { latest };
        (Waiter { fetches: self, key, failure: waiters.failure.clone() }, deadline)
    }
}

impl<K: Hash + Eq, E: Clone> Drop for Waiter<'_, K, E> {
    fn drop(&mut self) {
        let mut all = self.fetches.awaited.lock();
        let waiters = all.get_mut(self.key).expect("it stays while any waits");
        waiters.count -= 1;
        if waiters.count == 0
            && let Some((key, waiters)) = all.remove_entry(self.key)
            && self.failure.borrow().is_some()
        {
            self.fetches.failed.insert(key, (waiters, Instant::now()));
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::future::join_all;
    use tokio::time::sleep;

    use super::*;

    const LIMIT: Duration = Duration::from_secs(20);

    /// A reader comes every 10 ms for a minute. A fetch that begins before `mended` fails after
    /// `failing`. Returns each reader's arrival, wait and success.
    async fn readers(failing: Duration, mended: Duration) -> Vec<(Duration, Duration, bool)> {
        let (fetches, cache, began) = (Fetches::default(), Cache::new(8), Instant::now());
        let read = async |nth: u32| {
            sleep(Duration::from_millis(10) * nth).await;
            let fetch = async {
                if began.elapsed() < mended {
                    sleep(failing).await;
                    return Err(());
                }
                Ok(())
            };
            let came = began.elapsed();
            let is_read = fetches.get(&cache, &0, LIMIT, fetch).await.is_ok();
            (came, began.elapsed() - came, is_read)
        };
        let readers = join_all((0..6000).map(read)).await;
        assert!(fetches.awaited.lock().is_empty());
        readers
    }

    #[tokio::test(start_paused = true)]
    async fn readers_of_what_is_lost_wait_for_two_fetches_at_most_and_do_not_pile_up() {
        for failing in [Duration::from_secs(2), LIMIT] {
            let readers = readers(failing, Duration::MAX).await;
            assert!(readers.iter().all(|(_, waited, is_read)| *waited <= failing * 2 && !is_read));
            for then in (3..60).map(Duration::from_secs) {
                let waiting = readers.iter().filter(|it| (it.0..it.0 + it.1).contains(&then));
                assert!(waiting.count() <= MOST_WAITERS_WHILE_STUCK + 1, "after {then:?}");
            }
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_short_fault_fails_only_the_reader_whose_fetch_met_it() {
        let readers = readers(Duration::from_secs(2), Duration::from_secs(1)).await;
        assert!(readers.iter().all(|(came, _, is_read)| *is_read != came.is_zero()));
    }
}
