//! One machine's server: the gateway of its own client, and a peer of the other gateways.

use std::collections::BTreeMap;
use std::hint::black_box;
use std::sync::Arc;

use anyhow::Result;
use futures::StreamExt;
use futures::future::BoxFuture;
use md5::{Digest, Md5};
use parking_lot::Mutex;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::OnceCell;
use tokio::time::Instant;

use crate::design::{Call, Design, LOG_AS_LEADER, Round, SMALL_BYTES};
use crate::disk::Disk;
use crate::hedge::{Patience, gather};
use crate::payload::{cipher_pass, object};
use crate::wire::{self, Header, Link};

const CONNECTS_AT_ONCE: usize = 8;

pub struct Node {
    me: usize,
    peers: Vec<(String, OnceCell<Arc<Link>>)>,
    disk: Disk,
    patience: Mutex<BTreeMap<Call, Patience>>,
}

impl Node {
    pub fn new(me: usize, hosts: &[String], disk: Disk) -> Arc<Self> {
        let peers = hosts.iter().map(|host| (host.clone(), OnceCell::new())).collect();
        Arc::new(Self { me, peers, disk, patience: Mutex::default() })
    }

    pub async fn serve(self: Arc<Self>, listener: TcpListener) -> Result<()> {
        // No measured request should pay for a connection. Each machine begins with another peer.
        let (node, peers) = (self.clone(), (self.me + 1..self.peers.len()).chain(0..self.me));
        let greet = move |peer| node.clone().call(peer, Call::Echo, 0);
        tokio::spawn(futures::stream::iter(peers).for_each_concurrent(CONNECTS_AT_ONCE, greet));
        loop {
            tokio::spawn(self.clone().answer_all(listener.accept().await?.0));
        }
    }

    async fn answer_all(self: Arc<Self>, stream: TcpStream) -> Result<()> {
        let (sender, mut receiver) = wire::split(stream)?;
        let sender = Arc::new(sender);
        loop {
            let mut header: Header = receiver.receive().await?;
            let (node, sender) = (self.clone(), sender.clone());
            tokio::spawn(async move {
                node.perform(header.call, header.size).await;
                header.is_answer = true;
                sender.send(header).await
            });
        }
    }

    /// Never returns if the disk fails, so that the call stays unanswered.
    async fn perform(self: &Arc<Self>, call: Call, size: u32) {
        let outcome = match call {
            Call::Request(design) => return self.act_as_gateway(design, size).await,
            Call::Commit => return self.run_round(&LOG_AS_LEADER, 0).await,
            Call::Echo => return,
            Call::Read => self.disk.read(size).await,
            Call::Store => self.disk.segment.append(size).await,
            Call::Log => self.disk.log.append(SMALL_BYTES).await,
        };
        if let Err(error) = outcome {
            eprintln!("a call to {call:?} stays unanswered: {error}");
            std::future::pending().await
        }
    }

    async fn act_as_gateway(self: &Arc<Self>, design: Design, size: u32) {
        if design.is_write() {
            // A write needs its ETag, and is sealed once for all of its copies.
            black_box(Md5::digest(object(size)));
            cipher_pass(&mut object(size).to_vec());
        }
        for round in design.rounds() {
            self.run_round(round, size.div_ceil(round.parts)).await;
        }
        if design != Design::Echo {
            black_box(blake3::hash(object(size)));
        }
    }

    async fn run_round(self: &Arc<Self>, round: &Round, size: u32) {
        let patience = *self.patience.lock().entry(round.call).or_default();
        // Each call is a task, so that those which the round does not wait for still do their work.
        let start = |peer| tokio::spawn(self.clone().call(peer, round.call, size));
        gather(round, patience, round.draw(self.me, self.peers.len()).into_iter().map(start)).await;
    }

    fn call(self: Arc<Self>, peer: usize, call: Call, size: u32) -> BoxFuture<'static, ()> {
        Box::pin(async move {
            if peer == self.me {
                return self.perform(call, size).await;
            }
            let (address, link) = &self.peers[peer];
            let link = link.get_or_init(|| Link::connect(address)).await;
            let began = Instant::now();
            link.call(call, size).await;
            self.patience.lock().entry(call).or_default().observe(began.elapsed());
        })
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use clap::ValueEnum;

    use super::*;
    use crate::design::{MAX_OBJECT_BYTES, MIN_MACHINES};
    use crate::disk::tests::folder;

    /// Returns a client of machine 0. Machines from number `serving` on never answer.
    async fn cluster(dir: &std::path::Path, serving: usize) -> (Arc<Link>, Vec<TcpListener>) {
        let mut listeners = Vec::new();
        for _ in 0..MIN_MACHINES {
            listeners.push(TcpListener::bind("127.0.0.1:0").await.unwrap());
        }
        let hosts = Vec::from_iter(listeners.iter().map(|l| l.local_addr().unwrap().to_string()));
        for (me, listener) in listeners.drain(..serving).enumerate() {
            let disk = Disk::open(&dir.join(me.to_string()), 4 << 20).unwrap();
            tokio::spawn(Node::new(me, &hosts, disk).serve(listener));
        }
        (Link::connect(&hosts[0]).await, listeners)
    }

    #[tokio::test]
    async fn every_design_answers_for_the_smallest_and_largest_object() {
        let dir = folder();
        let (client, _) = cluster(dir.path(), MIN_MACHINES).await;
        for &design in Design::value_variants() {
            for size in [1, MAX_OBJECT_BYTES] {
                let answer = client.call(Call::Request(design), size);
                tokio::time::timeout(Duration::from_secs(300), answer).await.expect("no answer");
            }
        }
    }

    #[tokio::test]
    async fn a_write_stores_all_of_its_copies_or_shards_and_one_at_its_gateway() {
        for (design, count, bytes) in [(Design::Put, 3, 64 << 10), (Design::CodedPut, 6, 16 << 10)]
        {
            let dir = folder();
            let (client, _) = cluster(dir.path(), MIN_MACHINES).await;
            client.call(Call::Request(design), 64 << 10).await;
            let length = |machine| {
                dir.path().join(format!("{machine}/floor-segment")).metadata().unwrap().len()
            };
            while (0..MIN_MACHINES).map(length).sum::<u64>() < count * bytes {
                tokio::time::sleep(Duration::from_millis(5)).await;
            }
            assert_eq!(length(0), bytes);
            assert!((0..MIN_MACHINES).all(|machine| [0, bytes].contains(&length(machine))));
        }
    }

    #[tokio::test]
    async fn designs_without_a_leader_outlast_a_silent_machine() {
        let dir = folder();
        let (client, _silent) = cluster(dir.path(), MIN_MACHINES - 1).await;
        for design in [Design::Get, Design::CodedGet, Design::PutDirect].repeat(5) {
            let answer = client.call(Call::Request(design), 1000);
            tokio::time::timeout(Duration::from_secs(300), answer).await.expect("no answer");
        }
    }
}
