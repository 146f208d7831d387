//! Names to socket addresses, without waiting for a slow nameserver twice.

use std::collections::HashMap;
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::timeout;

/// After this, the last known addresses are used, and the lookup ends in the background.
const LOOKUP_WAIT: Duration = Duration::from_millis(100);

#[derive(Clone, Default)]
pub(crate) struct Resolver(Arc<Mutex<HashMap<Arc<str>, Vec<SocketAddr>>>>);

impl Resolver {
    pub async fn resolve(&self, address: Arc<str>) -> io::Result<Vec<SocketAddr>> {
        let name = address.clone();
        self.resolve_by(
            address,
            async move { Ok(tokio::net::lookup_host(&*name).await?.collect()) },
        )
        .await
    }

    async fn resolve_by(
        &self,
        address: Arc<str>,
        lookup: impl Future<Output = io::Result<Vec<SocketAddr>>> + Send + 'static,
    ) -> io::Result<Vec<SocketAddr>> {
        let (last, known) = (self.0.lock().get(&address).cloned(), self.0.clone());
        let lookup = tokio::spawn(async move {
            lookup.await.inspect(|found| _ = known.lock().insert(address, found.clone()))
        });
        let Some(last) = last else { return lookup.await? };
        Ok(async { timeout(LOOKUP_WAIT, lookup).await?? }.await.unwrap_or(last))
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::{Instant, sleep};

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_slow_or_failing_lookup_gives_the_last_known_address() {
        let resolver = Resolver::default();
        let resolve = async |port: Option<u16>| {
            let lookup = async move {
                sleep(Duration::from_secs(5)).await;
                Ok(vec![SocketAddr::from(([127, 0, 0, 1], port.ok_or(io::ErrorKind::Other)?))])
            };
            let began = Instant::now();
            let found = resolver.resolve_by("peer:1".into(), lookup).await.unwrap();
            let took = began.elapsed();
            sleep(Duration::from_secs(6)).await;
            (found[0].port(), took <= LOOKUP_WAIT)
        };
        assert_eq!(resolve(Some(1)).await, (1, false));
        assert_eq!(resolve(Some(2)).await, (1, true));
        assert_eq!(resolve(None).await, (2, true));
    }
}
