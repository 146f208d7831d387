//! Asking several candidates in turn without waiting out a slow one.

use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;

/// Tries `candidates` in order, starting the next after `delay`, or at once when one fails.
///
/// The first success wins and drops the other attempts. If none succeeds, returns every error.
pub fn hedge<C, T, E, Fut>(
    candidates: impl IntoIterator<Item = C>,
    delay: Duration,
    mut attempt: impl FnMut(C) -> Fut,
) -> impl Future<Output = Result<T, Vec<E>>>
where
    Fut: Future<Output = Result<T, E>>,
{
    // Collected first, so that the future is `Send` whatever closures the iterator holds.
    let candidates: Vec<C> = candidates.into_iter().collect();
    async move {
        let mut waiting = candidates.into_iter();
        let mut running = FuturesUnordered::new();
        let mut errors = Vec::new();
        loop {
            running.extend(waiting.next().map(&mut attempt));
            let finished = if waiting.len() == 0 {
                Ok(running.next().await)
            } else {
                tokio::time::timeout(delay, running.next()).await
            };
            match finished {
                Ok(Some(Ok(value))) => return Ok(value),
                Ok(Some(Err(error))) => errors.push(error),
                Ok(None) => return Err(errors),
                Err(_slow) => {}
            }
        }
    }
}
