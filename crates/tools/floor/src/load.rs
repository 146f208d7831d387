//! A run: the node on one thread, and its client on another.

use std::net::{Ipv4Addr, SocketAddr};
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use anyhow::{Context, Result, ensure};
use clap::ValueEnum;
use parking_lot::Mutex;
use tokio::net::TcpListener;
use tokio::runtime::Builder;
use tokio::time::{Instant, sleep, sleep_until};

use crate::design::{Call, Design, MAX_OBJECT_BYTES, MIN_MACHINES};
use crate::disk::{Disk, FILE_BYTES};
use crate::node::Node;
use crate::results::{Results, Second, Ticks};
use crate::wire::Link;

/// Of all designs together. More would be a load of its own, and would swell the result file.
pub const MAX_REQUESTS_PER_S: f64 = 60.0;
/// A request that has no answer this long after the run's end never gets one.
const GRACE: Duration = Duration::from_secs(3);
/// The node serves on for machines whose clocks are behind.
const LINGER: Duration = Duration::from_secs(1);
const LOMAX_SCALE_BYTES: f64 = 135_000.0;

#[derive(clap::Args)]
pub struct Args {
    /// HOST:PORT of every machine, in the same order on each; at least seven
    #[arg(long, required = true, value_delimiter = ',')]
    hosts: Vec<String>,
    /// This machine's place in --hosts, from 0
    #[arg(long)]
    machine: usize,
    /// A folder on the disk that Keyfall uses, for 544 MiB of files
    #[arg(long)]
    data: PathBuf,
    /// The common start, in seconds since 1970
    #[arg(long)]
    start_at: u32,
    /// How long the run lasts
    #[arg(long, value_parser = clap::value_parser!(u32).range(1..=86_400))]
    seconds: u32,
    /// The designs to measure [default: all]
    #[arg(long, value_delimiter = ',')]
    designs: Vec<Design>,
    /// Requests a second of each design, from this machine
    #[arg(long, default_value_t = 2.0)]
    rate: f64,
    /// The result file
    #[arg(long)]
    out: PathBuf,
}

pub fn run(args: &Args) -> Result<()> {
    let designs = if args.designs.is_empty() { Design::value_variants() } else { &args.designs };
    let rate = args.rate * designs.len() as f64;
    ensure!(args.hosts.len() >= MIN_MACHINES, "--hosts needs at least {MIN_MACHINES} machines");
    ensure!(
        rate > 0.0 && rate <= MAX_REQUESTS_PER_S,
        "--rate times the number of designs must be above 0, and at most {MAX_REQUESTS_PER_S}"
    );
    let host = args.hosts.get(args.machine).context("--machine is past the end of --hosts")?;
    let listen = listen_address(host)?;
    start_instant(args.start_at)?;

    let server = Builder::new_current_thread().enable_all().build()?;
    let listener = server
        .block_on(TcpListener::bind(listen))
        .with_context(|| format!("cannot listen on {listen}"))?;
    let node = Node::new(args.machine, &args.hosts, Disk::open(&args.data, FILE_BYTES)?);
    let start = start_instant(args.start_at)?;
    std::thread::spawn(move || {
        if let Err(error) = server.block_on(node.serve(listener)) {
            eprintln!("the node has stopped: {error}");
        }
    });

    Builder::new_current_thread().enable_all().build()?.block_on(async {
        let ip = if listen.ip().is_loopback() { listen.ip() } else { Ipv4Addr::LOCALHOST.into() };
        let link = Link::connect(&SocketAddr::new(ip, listen.port()).to_string()).await;
        let request = |design, size| {
            let link = link.clone();
            async move { link.call(Call::Request(design), size).await }
        };
        let (seconds, ticks) = tokio::join!(
            send_requests(designs, rate, start, args.seconds, request),
            sample_ticks(start, args.seconds)
        );
        let (machine, machines) = (args.machine, args.hosts.len());
        let start_s = args.start_at.into();
        Results { machine, machines, start_s, seconds, ticks: ticks? }.save(&args.out)?;
        sleep(LINGER).await;
        Ok(())
    })
}

/// A run on one machine stays off the network.
fn listen_address(host: &str) -> Result<SocketAddr> {
    let port = host.rsplit_once(':').and_then(|(_, port)| port.parse().ok());
    let port = port.with_context(|| format!("{host} is not HOST:PORT"))?;
    Ok(match host.parse::<SocketAddr>() {
        Ok(address) if address.ip().is_loopback() => address,
        _ if host.starts_with("localhost:") => (Ipv4Addr::LOCALHOST, port).into(),
        _ => (Ipv4Addr::UNSPECIFIED, port).into(),
    })
}

fn start_instant(start_at: u32) -> Result<Instant> {
    let wait =
        (UNIX_EPOCH + Duration::from_secs(start_at.into())).duration_since(SystemTime::now());
    Ok(Instant::now() + wait.ok().context("--start-at has passed; give a later one")?)
}

/// Starts requests at Poisson times, and times each from when it was due, so that a backlog counts.
async fn send_requests<F: Future<Output = ()> + Send + 'static>(
    designs: &[Design],
    rate: f64,
    start: Instant,
    length_s: u32,
    request: impl Fn(Design, u32) -> F,
) -> Vec<Second> {
    let seconds = Arc::new(Mutex::new(vec![Second::new(); length_s as usize]));
    let gap_s = || -(1.0 - rand::random::<f64>()).ln() / rate;
    let times_s = std::iter::successors(Some(gap_s()), |at_s| Some(at_s + gap_s()));
    for at_s in times_s.take_while(|&at_s| at_s < length_s.into()) {
        let due = start + Duration::from_secs_f64(at_s);
        sleep_until(due).await;
        let design = designs[rand::random_range(0..designs.len())];
        seconds.lock()[at_s as usize].entry(design).or_default().errors += 1;
        let (answer, seconds) = (request(design, draw_size()), seconds.clone());
        tokio::spawn(async move {
            answer.await;
            let mut seconds = seconds.lock();
            let tally = seconds[at_s as usize].entry(design).or_default();
            tally.errors -= 1;
            tally.latency.record(due.elapsed());
        });
    }
    sleep_until(start + Duration::from_secs(length_s.into())).await;
    sleep(GRACE).await;
    seconds.lock().clone()
}

/// The load tool's mix of sizes, as far as its percentiles count it.
fn draw_size() -> u32 {
    let share_counted = 1.0 - (1.0 + f64::from(MAX_OBJECT_BYTES) / LOMAX_SCALE_BYTES).powi(-2);
    let quantile = rand::random_range(0.0..share_counted);
    ((LOMAX_SCALE_BYTES * ((1.0 - quantile).sqrt().recip() - 1.0)) as u32).max(1)
}

/// Returns the ticks that each second took.
async fn sample_ticks(start: Instant, length_s: u32) -> Result<Vec<Ticks>> {
    let mut totals = Vec::new();
    for second in 0..=length_s {
        sleep_until(start + Duration::from_secs(second.into())).await;
        let stat = std::fs::read_to_string("/proc/stat").context("cannot read /proc/stat")?;
        let columns = stat.split_whitespace().skip(1).map_while(|word| word.parse().ok());
        let [user, nice, system, _, _, irq, soft_irq, stolen, ..] =
            Vec::<u64>::from_iter(columns)[..]
        else {
            anyhow::bail!("/proc/stat has too few columns");
        };
        totals.push(Ticks { busy: user + nice + system + irq + soft_irq, stolen });
    }
    let spent = totals.iter().zip(&totals[1..]).map(|(before, after)| Ticks {
        busy: after.busy.saturating_sub(before.busy),
        stolen: after.stolen.saturating_sub(before.stolen),
    });
    Ok(spent.collect())
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::results::Tally;

    #[tokio::test(start_paused = true)]
    async fn requests_go_on_beside_unanswered_ones_which_count_as_endless() {
        let request = |design, _| async move {
            match design {
                Design::Get => sleep(Duration::from_secs(2)).await,
                _ => std::future::pending().await,
            }
        };
        let designs = [Design::Get, Design::Put];
        let seconds = send_requests(&designs, 40.0, Instant::now(), 100, request).await;
        let [gets, puts] =
            designs.map(|design| Tally::sum(seconds.iter().filter_map(|s| s.get(&design))));
        assert!((1500..2500).contains(&gets.count()) && (1500..2500).contains(&puts.count()));
        assert!((2000.0..2100.0).contains(&gets.quantile_ms(1.0)));
        assert_eq!(puts.quantile_ms(0.01), f64::INFINITY);
    }

    #[test]
    fn sizes_have_the_reference_median_and_stay_within_the_limit() {
        let mut sizes = Vec::from_iter((0..100_000).map(|_| draw_size()));
        sizes.sort();
        assert!((51_000..59_000).contains(&sizes[50_000]));
        assert!(sizes[0] > 0 && (900_000..=MAX_OBJECT_BYTES).contains(&sizes[99_999]));
    }
}
