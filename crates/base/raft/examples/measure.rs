//! Measures proposals, reads, failover and idle cost: `cargo run --release -p keyfall-raft --example measure`.
//!
//! Each node has its own two threads, a TLS listener on loopback and a log in `$TMPDIR`.

use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Result;
use async_trait::async_trait;
use bytes::Bytes;
use futures::executor::block_on;
use futures::{StreamExt, stream};
use keyfall_disk::RealDisk;
use keyfall_net::pki::Authority;
use keyfall_net::{Net, Role};
use keyfall_raft::{
    Applied, Entry, Factory, Founding, Group, GroupKey, Host, HostConfig, Machine, RaftError,
    ReplicaId, SnapshotStream,
};
use keyfall_types::{Incarnation, NodeId};
use parking_lot::Mutex;
use tokio::runtime::Runtime;

const RUN: Duration = Duration::from_secs(3);

#[derive(Default)]
struct Stateless(Mutex<Applied>);

#[async_trait]
impl Machine for Stateless {
    fn applied(&self) -> Applied {
        self.0.lock().clone()
    }

    async fn apply(&self, entries: Vec<Entry>, applied: Applied) -> io::Result<Vec<Bytes>> {
        *self.0.lock() = applied;
        Ok(vec![Bytes::new(); entries.len()])
    }

    async fn make_durable(&self) -> io::Result<()> {
        Ok(())
    }

    async fn snapshot(&self) -> io::Result<SnapshotStream> {
        Ok(stream::empty().boxed())
    }

    async fn install(&self, applied: Applied, _: SnapshotStream) -> io::Result<()> {
        *self.0.lock() = applied;
        Ok(())
    }

    async fn erase(&self) -> io::Result<()> {
        Ok(())
    }
}

#[async_trait]
impl Factory for Stateless {
    async fn open(&self, _: GroupKey) -> io::Result<Arc<dyn Machine>> {
        Ok(Arc::new(Self::default()))
    }
}

struct Node {
    host: Host,
    net: Net,
    runtime: Runtime,
    _directory: tempfile::TempDir,
}

/// Starts `count` nodes and `groups` groups of five. Group 0 is on the first five, led by the first.
fn cluster(count: u32, groups: u32) -> Result<Vec<Node>> {
    let authority = Authority::generate()?;
    let (mut nodes, mut addresses) = (Vec::new(), Vec::new());
    for id in (0..count).map(NodeId) {
        let mut builder = tokio::runtime::Builder::new_multi_thread();
        let runtime = builder.worker_threads(2).enable_all().build()?;
        let directory = tempfile::tempdir()?;
        let (host, net) = runtime.block_on(async {
            let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await?;
            addresses.push((id, listener.local_addr()?.to_string()));
            let net = Net::listen(listener, authority.issue(id, Role::Storage)?);
            let config = HostConfig::new(
                Arc::new(RealDisk::new(directory.path())?),
                Incarnation::FIRST,
                Role::Storage,
            );
            anyhow::Ok((
                Host::open(net.clone(), config, Arc::new(Stateless::default())).await?,
                net,
            ))
        })?;
        nodes.push(Node { host, net, runtime, _directory: directory });
    }
    for node in &nodes {
        addresses.iter().for_each(|(id, address)| node.net.set_address(*id, address));
    }
    for group in 0..groups {
        let stride = [1, 7, 11, 13, 17, 19, 23][(group / count) as usize % 7];
        let ids = (0..5).map(|nth| NodeId((group + nth * stride) % count));
        let members: Vec<_> = ids.map(|id| ReplicaId::founder(id, Incarnation::FIRST)).collect();
        let (group, first_leader) = (GroupKey(group.into()), members[0].node);
        for member in &members {
            let node = &nodes[member.node.0 as usize];
            let founding = Founding { group, members: members.clone(), first_leader, parent: None };
            node.runtime.block_on(node.host.create(founding, Arc::new(Stateless::default())))?;
        }
    }
    std::thread::sleep(Duration::from_secs(1));
    Ok(nodes)
}

fn leader(nodes: &[Node]) -> (&Node, Group) {
    loop {
        for node in nodes {
            if let Some(group) = node.host.group(GroupKey(0)).filter(Group::is_leader) {
                return (node, group);
            }
        }
        std::thread::sleep(Duration::from_millis(1));
    }
}

/// Of all nodes together.
fn cpu() -> Duration {
    let time = rustix::time::clock_gettime(rustix::time::ClockId::ProcessCPUTime);
    Duration::new(time.tv_sec as u64, time.tv_nsec as u32)
}

async fn operate(group: &Group, write: bool) -> Result<(), RaftError> {
    if write {
        group.propose(Bytes::from_static(&[7; 200])).await.map(drop)
    } else {
        group.read_barrier().await
    }
}

fn closed_loop(nodes: &[Node], write: bool, callers: usize) -> Result<()> {
    let (node, group) = leader(nodes);
    let (began, cpu_before) = (Instant::now(), cpu());
    let call = |group: Group| async move {
        let mut latencies = Vec::new();
        while began.elapsed() < RUN {
            let start = Instant::now();
            operate(&group, write).await?;
            latencies.push(start.elapsed());
        }
        anyhow::Ok(latencies)
    };
    let tasks: Vec<_> = (0..callers).map(|_| node.runtime.spawn(call(group.clone()))).collect();
    let mut latencies = Vec::new();
    for task in tasks {
        latencies.extend(block_on(task)??);
    }
    latencies.sort();
    let count = latencies.len();
    println!(
        "{} x{callers}: {:.0}/s, p50 {:.1?}, p99 {:.1?}, worst {:.1?}, CPU {:.1?} each",
        if write { "propose" } else { "read" },
        count as f64 / RUN.as_secs_f64(),
        latencies[count / 2],
        latencies[count * 99 / 100],
        latencies[count - 1],
        (cpu() - cpu_before) / count as u32,
    );
    Ok(())
}

/// From the fault to the next leader's first commit.
fn failover(freeze: bool) -> Result<Duration> {
    let mut nodes = cluster(5, 1)?;
    let (old, group) = leader(&nodes);
    old.runtime.block_on(operate(&group, true))?;
    let old = nodes.remove(old.net.me().0 as usize);
    let began = Instant::now();
    if freeze {
        (0..2).for_each(|_| _ = old.runtime.spawn(async { std::thread::sleep(RUN / 2) }));
    } else {
        old.net.shutdown();
    }
    let (new, group) = leader(&nodes);
    new.runtime.block_on(operate(&group, true))?;
    Ok(began.elapsed())
}

fn main() -> Result<()> {
    let filter = tracing_subscriber::EnvFilter::from_default_env();
    tracing_subscriber::fmt().with_env_filter(filter).init();
    let nodes = cluster(5, 1)?;
    for write in [true, false] {
        for callers in [1, 16, 256] {
            closed_loop(&nodes, write, callers)?;
        }
    }
    drop(nodes);
    for (fault, freeze) in [("killed", false), ("frozen", true)] {
        let times: Vec<_> = (0..5).map(|_| failover(freeze)).collect::<Result<_>>()?;
        println!("leader {fault}: {times:.0?}");
    }
    let nodes = cluster(50, 300)?;
    std::thread::sleep(2 * RUN);
    let cpu_before = cpu();
    std::thread::sleep(RUN);
    let share = (cpu() - cpu_before).as_secs_f64() / RUN.as_secs_f64() / nodes.len() as f64;
    println!("idle with 30 replicas: {:.2}% of a core for each node", 100.0 * share);
    Ok(())
}
