//! The network's behaviour as its users see it, over TLS on loopback and in memory.

extern crate keyfall_replay; // Seeds the tests' randomness.

mod ask;
mod hosts;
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
#[derive(Serialize, Deserialize)]
struct Renew;
#[derive(Serialize, Deserialize)]
struct Brief {
    waits: bool,
}

keyfall_net::requests! {
    Echo => Bytes, "test.echo", Foreground, [Storage, Key] {
        fn attachment(&mut self) -> Option<&mut Bytes> {
            Some(&mut self.0)
        }

        fn reply_attachment(reply: &mut Bytes) -> Option<&mut Bytes> {
            Some(reply)
        }
    };
    Bulk => (), "test.bulk", Background, [Storage];
    Brief => String, "test.brief", Foreground, [Storage], IS_BRIEF;
    Renew => (), "test.renew", Consensus, [Storage];
    Secret => keyfall_net::Peer, "test.secret", Foreground, [Custodian];
}

fn hello() -> Echo {
    Echo(Bytes::from_static(b"hello"))
}

async fn eventually(holds: impl AsyncFnMut() -> bool) {
    keyfall_testing::Polling { every_ms: 20, limit: PATIENT }.until("the condition", holds).await;
}
