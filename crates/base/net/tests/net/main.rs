//! The network's behaviour as its users see it, over TLS on loopback and in memory.

mod memory;
mod pki;
mod tls;

use std::time::Duration;

use bytes::Bytes;
use keyfall_types::NodeId;
use serde::{Deserialize, Serialize};

const A: NodeId = NodeId(1);
const B: NodeId = NodeId(2);
const PATIENT: Duration = Duration::from_secs(30);

#[derive(Serialize, Deserialize)]
struct Echo(Bytes);
#[derive(Serialize, Deserialize)]
struct Bulk(Bytes);
#[derive(Serialize, Deserialize)]
struct Secret;

keyfall_net::requests! {
    Echo => Bytes, "test.echo", Foreground, [Storage, Key];
    Bulk => (), "test.bulk", Background, [Storage];
    Secret => keyfall_net::Peer, "test.secret", Foreground, [Custodian];
}

fn hello() -> Echo {
    Echo(Bytes::from_static(b"hello"))
}

async fn eventually(mut holds: impl AsyncFnMut() -> bool) {
    let wait = async {
        while !holds().await {
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
    };
    tokio::time::timeout(PATIENT, wait).await.expect("the condition never held");
}
