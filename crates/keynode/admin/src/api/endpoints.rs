//! Where S3 is served.

use std::time::Duration;

use axum::Json;
use futures::future::join_all;
use keyfall_proto::import::{AskS3Listener, S3Listener};

use super::caller::Caller;
use super::error::Answer;

const MOST_NODES: usize = 32;
const TIMEOUT: Duration = Duration::from_secs(2);

/// Only each node knows its port.
pub(super) async fn list(caller: Caller) -> Answer<Vec<String>> {
    let (view, net) = (caller.member()?.view(), &caller.node.net);
    let mut nodes: Vec<_> = view.gateways().collect();
    nodes.retain(|(id, node)| node.up && !view.is_denied_keys(**id));
    nodes.sort_by_cached_key(|(id, _)| net.score(**id));
    let urls = nodes.into_iter().take(MOST_NODES).map(|(id, node)| async move {
        let S3Listener { port, has_tls } = net.call(*id, AskS3Listener, TIMEOUT).await.ok()?;
        let (host, _) = node.address.rsplit_once(':')?;
        Some(format!("{}://{host}:{port}", if has_tls { "https" } else { "http" }))
    });
    Ok(Json(join_all(urls).await.into_iter().flatten().collect()))
}
