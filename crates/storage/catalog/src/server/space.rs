//! Keeps metadata from filling the disks. A range takes no new data while most of its voters are short
//! of space, and a voter that is short alone falls behind until it has space again.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use keyfall_disk::{Balance, Ballast, Class, Disk, Queue};
use keyfall_objects::{Command, Growth, growth};
use keyfall_proto::standing::Work;
use keyfall_raft::ReplicaId;
use keyfall_types::{NodeId, RangeId};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use super::{FOLDER, Hosted, Server};
use crate::disk::LocalReplicas;
use crate::wire::{Declined, ShortOfSpace, SpaceLevel, Submission, decode};

const MEASURE_EVERY: Duration = Duration::from_millis(250);
const TELL_TIMEOUT: Duration = Duration::from_millis(500);
/// A node that has stopped complaining for this long has space again.
const BELIEVED_FOR: Duration = Duration::from_secs(2);
const SEGMENTS: &str = "segments";

#[derive(Default)]
pub struct Spaces {
    /// The nodes that are short of space, this one too, and when each last said so.
    short: Mutex<BTreeMap<NodeId, (SpaceLevel, Instant)>>,
    /// The ranges whose entries this node refuses.
    pub paused: Arc<Mutex<BTreeSet<RangeId>>>,
}

fn level_of_disk(balance: Balance) -> SpaceLevel {
    if !balance.allows(Class::Deferrable, 0) {
        SpaceLevel::Critical
    } else if !balance.allows(Class::Metadata, 0) {
        SpaceLevel::Low
    } else {
        SpaceLevel::Enough
    }
}

/// The volumes that the catalog writes to, and that the store neither tends nor reports on.
pub struct OwnVolumes {
    folders: Vec<Arc<dyn Disk>>,
    /// Of the rows' volume.
    ballast: Option<Arc<Ballast>>,
}

impl OwnVolumes {
    /// Blocks.
    pub fn open(data_dir: &Arc<dyn Disk>) -> io::Result<Self> {
        let is_apart = !data_dir.share_a_volume(FOLDER, SEGMENTS);
        let rows = is_apart.then(|| data_dir.folder(FOLDER)).transpose()?;
        let ballast = rows.as_ref().map(Ballast::open).transpose()?;
        let is_alone = [FOLDER, SEGMENTS].iter().all(|it| !data_dir.share_a_volume("", it));
        let folders = rows.into_iter().chain(is_alone.then(|| data_dir.clone())).collect();
        Ok(Self { folders, ballast })
    }

    pub fn tend(self, server: &Arc<Server>) {
        if let Some(ballast) = self.ballast {
            server.spawn(async move { ballast.keep(|_| ()).await });
        }
        if !self.folders.is_empty() {
            server.spawn(report_if_full(server.clone(), self.folders));
        }
    }
}

async fn report_if_full(server: Arc<Server>, folders: Vec<Arc<dyn Disk>>) {
    let lack = |folder: Arc<dyn Disk>| {
        let is_full = || folder.balance().is_ok_and(|it| level_of_disk(it) > SpaceLevel::Enough);
        match folder.lacks_inodes() {
            Ok(true) => Some(format!("{} has run out of inodes", folder.path().display())),
            _ => is_full().then(|| format!("{} is full", folder.path().display())),
        }
    };
    loop {
        let folders = folders.clone();
        let cause =
            server.data_dir.run(Queue::Reads, move || folders.into_iter().find_map(lack)).await;
        server.member.report_trouble(Work::CatalogSpace, cause);
        sleep(MEASURE_EVERY).await;
    }
}

impl Spaces {
    fn of(&self, node: NodeId) -> SpaceLevel {
        let told = self.short.lock().get(&node).copied();
        told.filter(|(_, at)| at.elapsed() < BELIEVED_FOR)
            .map_or(SpaceLevel::Enough, |(level, _)| level)
    }

    fn note(&self, node: NodeId, level: SpaceLevel) {
        let mut short = self.short.lock();
        short.retain(|id, (_, at)| *id != node && at.elapsed() < BELIEVED_FOR);
        short.extend((level != SpaceLevel::Enough).then(|| (node, (level, Instant::now()))));
    }
}

/// The best level that a majority of a range's voters has. One that is down, is denied names or awaits
/// a snapshot is of no use.
fn level_of_range(server: &Server, hosted: &Hosted) -> SpaceLevel {
    if server.spaces.short.lock().is_empty() {
        return SpaceLevel::Enough;
    }
    // A leader cannot pause its own log.
    if server.spaces.of(server.net.me()) == SpaceLevel::Critical && heir(server, hosted).is_none() {
        return SpaceLevel::Critical;
    }
    let (view, voters) = (server.member.view(), hosted.group.status().voters);
    let useful = voters.iter().filter(|it| {
        view.is_up(it.node) && !view.is_denied_names(it.node) && !hosted.group.awaits_snapshot(**it)
    });
    let mut levels: Vec<_> = useful.map(|voter| server.spaces.of(voter.node)).collect();
    levels.sort();
    levels.get(voters.len() / 2).or(levels.last()).copied().unwrap_or_default()
}

/// Takes out the commits for which there is no space. For each commit, says whether it was kept.
pub async fn keep_what_fits(
    server: &Server,
    hosted: &Hosted,
    submissions: &mut [Submission],
) -> Result<Option<Vec<bool>>, Declined> {
    let level = level_of_range(server, hosted);
    if level == SpaceLevel::Enough || !hosted.group.is_leader() {
        return Ok(None);
    }
    let reader = hosted.replica.reader().ok_or(Declined::NoReplica)?;
    let commits = submissions.iter().flat_map(|one| &one.commits);
    let commands: Vec<Option<Command>> = commits.map(|one| decode(&one.command).ok()).collect();
    let bounds = reader.span().clone();
    let judged = reader.scan(move |rows| {
        let fits = |command: &Command| match growth(rows, &bounds, command) {
            Growth::None => true,
            Growth::DeleteMarker => level < SpaceLevel::Critical,
            Growth::Data => !bounds.contains(&command.position()),
        };
        commands.iter().map(|command| command.as_ref().is_none_or(fits)).collect::<Vec<_>>()
    });
    let kept = judged.await?;
    let mut verdicts = kept.iter();
    submissions.iter_mut().for_each(|one| one.commits.retain(|_| verdicts.next() == Some(&true)));
    Ok(Some(kept))
}

/// Notes that `node` is short of space, and returns the ranges led here that can do without it.
pub fn ranges_that_do_without(server: &Server, node: NodeId, level: SpaceLevel) -> Vec<RangeId> {
    server.spaces.note(node, level);
    let led = server.all_hosted().into_iter().filter(|hosted| hosted.group.is_leader());
    let can_do_without = |hosted: &Arc<Hosted>| {
        let voters = hosted.group.status().voters;
        let keeping_up = voters.iter().filter(|voter| keeps_up(server, hosted, **voter));
        level == SpaceLevel::Critical && keeping_up.count() > voters.len() / 2
    };
    led.filter(can_do_without).map(|hosted| hosted.replica.id()).collect()
}

pub fn is_too_full_to_follow(server: &Server, node: NodeId) -> bool {
    server.spaces.of(node) == SpaceLevel::Critical
}

pub fn can_take_entries(server: &Server, node: NodeId) -> bool {
    !is_too_full_to_follow(server, node)
        && server.member.view().is_up(node)
        && !server.net.is_silent(node)
}

/// On the leader: whether this voter can help to commit the range's next entry.
fn keeps_up(server: &Server, hosted: &Hosted, voter: ReplicaId) -> bool {
    can_take_entries(server, voter.node)
        && !server.member.view().is_denied_names(voter.node)
        && !hosted.group.awaits_snapshot(voter)
}

pub async fn watch(server: Arc<Server>, replicas: Arc<LocalReplicas>) {
    loop {
        let folder = replicas.folder().clone();
        let measure = move || folder.balance().map_or(SpaceLevel::Enough, level_of_disk);
        let level = server.data_dir.run(Queue::Reads, measure).await;
        let led_here = ranges_that_do_without(&server, server.net.me(), level);
        let paused = if level == SpaceLevel::Enough {
            BTreeSet::new()
        } else {
            tell_leaders(&server, level).await
        };
        *server.spaces.paused.lock() = paused;
        join_all(led_here.into_iter().map(|range| hand_over(&server, range))).await;
        sleep(MEASURE_EVERY).await;
    }
}

async fn tell_leaders(server: &Server, level: SpaceLevel) -> BTreeSet<RangeId> {
    let hosted = server.all_hosted().into_iter();
    let mut leaders: BTreeSet<_> =
        hosted.filter_map(|one| Some(one.group.status().leader?.node)).collect();
    leaders.remove(&server.net.me());
    let told =
        leaders.into_iter().map(|node| server.net.call(node, ShortOfSpace(level), TELL_TIMEOUT));
    join_all(told).await.into_iter().flatten().flatten().collect()
}

async fn hand_over(server: &Server, range: RangeId) -> Option<()> {
    let hosted = server.hosted(range)?;
    hosted.group.transfer_leadership(heir(server, &hosted)?.node).await.ok()
}

/// Who can lead in place of a full leader. A barred voter is left behind, so it never would.
fn heir(server: &Server, hosted: &Hosted) -> Option<ReplicaId> {
    let (view, mut voters) = (server.member.view(), hosted.group.status().voters.into_iter());
    voters.find(|voter| keeps_up(server, hosted, *voter) && !view.condition(voter.node).barred)
}
