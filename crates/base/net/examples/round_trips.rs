//! What a call costs on loopback, with both ends in this process: `round_trips [BYTES] [PAUSE_MS]`.
//!
//! With a pause, each call finds both ends asleep, as most do on a node with many peers.

use std::time::{Duration, Instant};

use bytes::Bytes;
use keyfall_net::pki::Authority;
use keyfall_net::{Net, Role};
use keyfall_types::NodeId;
use serde::{Deserialize, Serialize};
use tokio::runtime::{Builder, Runtime};

const CALLS: u32 = 2000;

#[derive(Serialize, Deserialize)]
struct Put(Bytes);

keyfall_net::requests! { Put => (), "example.put", Foreground, [Storage]; }

fn node(ca: &Authority, id: u32) -> (Runtime, Net, String) {
    let runtime = Builder::new_multi_thread().worker_threads(2).enable_all().build().unwrap();
    let (net, address) = runtime.block_on(async {
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap().to_string();
        (Net::listen(listener, ca.issue(NodeId(id), Role::Storage).unwrap()), address)
    });
    (runtime, net, address)
}

fn cpu_time() -> Duration {
    rustix::time::clock_gettime(rustix::time::ClockId::ProcessCPUTime).try_into().unwrap()
}

fn main() {
    let argument = |n, default| std::env::args().nth(n).map_or(default, |a| a.parse().unwrap());
    let (body, pause) = (Bytes::from(vec![7; argument(1, 128)]), argument(2, 0) as u64);
    let ca = Authority::generate().unwrap();
    let ((runtime, client, _), (_serving, server, address)) = (node(&ca, 1), node(&ca, 2));
    server.handle(|_, Put(_)| async {});
    client.set_address(server.me(), address);

    let calls = runtime.spawn(async move {
        let (cpu_before, mut times) = (cpu_time(), Vec::new());
        for _ in 0..CALLS {
            let started = Instant::now();
            client.call(server.me(), Put(body.clone()), Duration::from_secs(10)).await.unwrap();
            times.push(started.elapsed());
            if pause > 0 {
                tokio::time::sleep(Duration::from_millis(pause)).await;
            }
        }
        times.sort();
        println!(
            "median {:.0?}, CPU {:.0?} a call",
            times[times.len() / 2],
            (cpu_time() - cpu_before) / CALLS
        );
    });
    runtime.block_on(calls).unwrap();
}
