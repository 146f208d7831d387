//! Faults that take synced data. The next disk goes as soon as Keyfall calls that safe.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use clap::ValueEnum;
use keyfall_disk::Disk;
use keyfall_member::read_disk_mark;
use keyfall_proto::operator::{ListNodes, NodeChange, NodeInfo, NodeState};
use keyfall_proto::view::{ClusterView, NodeKind};
use keyfall_store::SegmentName;
use keyfall_types::NodeId;
use tokio::time::{sleep, timeout};

use super::{a_while, any_node, choose_moment};
use crate::clients::Fate;
use crate::cluster::{Cluster, Crash, Drive, Node};
use crate::oracle::{self, Copies, Note, records_in};
use crate::{one_of, operator, pick, random_ms, world};

#[derive(Clone, Copy, Debug, PartialEq, ValueEnum)]
pub enum Loss {
    EmptyDisk,
    OldDisk,
    /// It goes back by less than a lease renewal, so control may not notice.
    RecentDisk,
    /// The node starts before its disk is mounted, and then again with it.
    EmptyMount,
    /// A flipped bit in, or the loss of, any file but a segment.
    DamagedFile,
    MissingFolder,
    /// In a segment or a chain of the audit, while the node runs.
    FlippedBit,
    /// In a chunk that is on only `safe` members, while another of them is down and a job runs.
    FlippedBitInOneOfTwo,
    /// In the last frame of two of five voters' logs, while a third is cut off.
    FlippedBitsInLogs,
    /// The disk of a node that Keyfall calls drained or evicted.
    TakenDisk,
    /// Of every node. One stays dead until the operator has abandoned it, if `status` says so.
    PowerCut,
}

pub struct Losses<'a> {
    cluster: &'a Arc<Cluster>,
    key_share: f64,
    /// May add passing faults on a node that has just begun to recover.
    troubles: &'a (dyn Fn(&Arc<Node>) + Sync),
    images: BTreeMap<NodeId, Drive>,
    /// From before the latest loss. A voter must have their keys and notes again to be settled.
    before: (Arc<ClusterView>, BTreeSet<Note>),
}

impl<'a> Losses<'a> {
    pub fn new(
        cluster: &'a Arc<Cluster>,
        key_share: f64,
        troubles: &'a (dyn Fn(&Arc<Node>) + Sync),
    ) -> Self {
        Self { cluster, key_share, troubles, images: BTreeMap::new(), before: Default::default() }
    }

    pub async fn keep_injecting(mut self, kinds: &[Loss], longest_gap_ms: u64) {
        let mut is_eager = false;
        while let Some(&kind) = pick(kinds) {
            for node in self.cluster.nodes() {
                if !self.images.contains_key(&node.id) || rand::random_bool(0.2) {
                    self.images.insert(node.id, node.drive.lock().image());
                }
            }
            let node = if is_eager {
                any_node(self.cluster, self.key_share)
            } else {
                sleep(random_ms(0..=longest_gap_ms)).await;
                choose_moment(self.cluster, self.key_share).await
            };
            let is_thin = kind != Loss::FlippedBitInOneOfTwo && rand::random_bool(0.4);
            let second =
                if is_thin { thin_the_margin(self.cluster, &node, is_eager).await } else { None };
            let end_cut = async {
                if let Some(second) = second {
                    a_while().await;
                    self.cluster.network.heal();
                    second.start(self.cluster);
                }
            };
            self.before = (self.cluster.control.view(), self.cluster.notes.all());
            tokio::join!(self.inject(&node, kind), end_cut);
            is_eager = self.wait_until_settled().await && rand::random_bool(0.7);
        }
    }

    /// Returns whether there was a loss to wait for.
    async fn wait_until_settled(&self) -> bool {
        let (cluster, mut waited) = (self.cluster, false);
        let (view, notes) = &self.before;
        while !cluster.losses.lock().is_empty() {
            waited = true;
            let mut hidden = cluster.nodes();
            hidden.retain(|node| node.hides_a_loss());
            let listed = operator::ask(cluster, ListNodes).await.unwrap_or_default();
            // A voter that is down may have entries of the audit that the rest have yet to copy.
            let mut members = listed.iter().filter(|node| node.state != NodeState::Evicted);
            let voters_are_up = members.all(|node| node.kind == NodeKind::Storage || node.up);
            for info in
                listed.iter().flat_map(NodeInfo::with_disks).filter(|it| it.disks.is_empty())
            {
                let node = cluster.node(info.id);
                let is_settled = info.settled
                    && !hidden.iter().any(|node| node.id == info.id)
                    && (voters_are_up || !node.is_key_node());
                let is_safe = is_settled || info.has_left();
                if is_safe && cluster.losses.lock().remove(&node.id) {
                    cluster.trace.note("settled", node.id);
                    cluster.rolled_back.lock().take_if(|id| *id == node.id);
                    if is_settled && cluster.control.view().key_voters().any(|id| id == node.id) {
                        oracle::check_settled_keys(cluster, &node, view);
                        cluster.notes.check_settled(cluster, &node, notes);
                    }
                }
            }
            if !cluster.losses.lock().is_empty() {
                sleep(random_ms(0..=200)).await;
            }
        }
        waited
    }

    async fn inject(&self, node: &Arc<Node>, kind: Loss) -> Option<()> {
        let cluster = self.cluster;
        if kind == Loss::FlippedBit && node.is_key_node() {
            return flip_bit_in_audit(cluster, node).await;
        } else if kind == Loss::FlippedBit {
            return flip_bit(cluster, node);
        } else if kind == Loss::FlippedBitInOneOfTwo {
            return flip_one_of_two(cluster).await;
        } else if kind == Loss::FlippedBitsInLogs {
            return flip_last_frames(cluster).await;
        } else if kind == Loss::TakenDisk {
            return take_disks_that_have_left(cluster).await;
        } else if kind == Loss::PowerCut {
            has_no_last_copy(cluster, node).then_some(())?;
            return super::power_cut::cut_power(cluster, node).await;
        }
        voters_allow(cluster, node).await?;
        let recent = node.drive.lock().repaired();
        if kind == Loss::RecentDisk {
            sleep(random_ms(0..=one_of([30, 300]))).await;
        }
        has_no_last_copy(cluster, node).then_some(())?;
        let (event, drive) = match kind {
            Loss::OldDisk => (
                "old-disk",
                self.images.get(&node.id).filter(|old| is_behind(cluster, node, old))?.clone(),
            ),
            Loss::RecentDisk => {
                *cluster.rolled_back.lock() = Some(node.id);
                ("recent-disk", recent)
            }
            Loss::DamagedFile => ("damaged-file", damage_file(cluster, node)?),
            Loss::MissingFolder => ("missing-folder", lose_folder(cluster, node)?),
            Loss::EmptyMount => ("empty-mount", Drive::default()),
            _ => ("empty-disk", Drive::default()),
        };
        cluster.trace.note(event, node.id);
        let real = swap_drive(cluster, node, drive.repaired());
        if kind == Loss::EmptyMount {
            node.start(cluster);
            a_while().await;
            if rand::random_bool(0.3) {
                self.wait_until_settled().await;
            }
            voters_allow(cluster, node).await?;
            has_no_last_copy(cluster, node).then_some(())?;
            cluster.trace.note("mounted", node.id);
            swap_drive(cluster, node, real.repaired());
        }
        if rand::random() {
            a_while().await;
        }
        node.start(cluster);
        (self.troubles)(node);
        if rand::random_bool(0.3) {
            // A peer, while it may be the node's source.
            sleep(random_ms(0..=300)).await;
            (self.troubles)(&any_node(cluster, f64::from(node.is_key_node())));
        }
        Some(())
    }
}

fn swap_drive(cluster: &Cluster, node: &Node, drive: Drive) -> Drive {
    match rand::random() {
        true => node.swap_drive(cluster, drive),
        false => node.swap_drive_and_keep_proof(cluster, drive),
    }
}

async fn voters_allow(cluster: &Cluster, node: &Node) -> Option<()> {
    if node.is_key_node() && cluster.key_nodes().len() > cluster.founding_key_nodes() {
        // Until a new voter votes, one disk may be half of the voters.
        let nodes = operator::ask(cluster, ListNodes).await.ok()?;
        let mut voters =
            nodes.iter().filter(|n| n.kind != NodeKind::Storage && n.state != NodeState::Evicted);
        (voters.all(|voter| voter.settled) && nodes.len() == cluster.nodes().len()).then_some(())?;
    }
    Some(())
}

/// One peer misses some writes, and then another may go. What the node has may then be the only
/// copy within reach. Returns the second.
async fn thin_the_margin(cluster: &Cluster, node: &Node, at_once: bool) -> Option<Arc<Node>> {
    let mut peers = cluster.nodes();
    peers.retain(|peer| peer.is_key_node() == node.is_key_node() && peer.id != node.id);
    let [first, second] = [(); 2].map(|()| peers.swap_remove(rand::random_range(0..peers.len())));
    cluster.trace.note("thin-margin", (first.id, second.id));
    cluster.network.isolate(first.id);
    if !at_once {
        sleep(random_ms(100..=1500)).await;
    }
    cluster.network.heal();
    match rand::random_range(0..3) {
        0 => return None,
        1 => cluster.network.isolate(second.id),
        _ => second.crash(cluster, Crash::random()),
    }
    Some(second)
}

/// The operator then repairs the audit until every voter's copy is sound. That must drop no entry.
async fn flip_bit_in_audit(cluster: &Cluster, node: &Node) -> Option<()> {
    let voters = || cluster.control.view().key_voters().collect::<Vec<_>>();
    let files = node.drive.lock().whole();
    let others = voters().into_iter().filter(|id| *id != node.id).map(|id| cluster.node(id));
    let others: Vec<_> =
        others.map(|other| other.drive.lock().whole().synced_image().shared_files()).collect();
    // In bytes that another voter has too, and mostly in those that a third lacks.
    let (is_thin, chains) = (rand::random_bool(0.7), files.shared_files());
    let spans = chains.iter().filter(|(path, _)| path.ends_with(".chain")).map(|(path, bytes)| {
        let lengths =
            || others.iter().map(|files| files.get(path).map_or(0, |theirs| theirs.len()));
        (path, lengths().min().unwrap_or(0), lengths().max().unwrap_or(0).min(bytes.len()))
    });
    let thin =
        spans.clone().filter_map(|(path, all, some)| Some((path, pick(all..some.min(all + 200))?)));
    let any = spans.filter_map(|(path, _, some)| Some((path, pick(0..some)?)));
    let (path, offset) = pick(thin).filter(|_| is_thin).or_else(|| pick(any))?;
    cluster.trace.note("damaged-file", (node.id, path, offset));
    cluster.swaps.lock().push(node.id);
    files.flip_bit(path, offset, rand::random_range(0..8));
    let at_flip = cluster.notes.on(cluster, voters());
    // An attempt that got no answer may still be running.
    let mut began = world::elapsed();
    loop {
        let before: BTreeMap<_, _> =
            voters().into_iter().map(|id| (id, cluster.notes.on(cluster, [id]))).collect();
        let report = operator::repair_audit(cluster).await;
        // Whatever the answer. A voter that fell silent as the repair's source still has its copy.
        let dropped = &at_flip - &cluster.notes.on(cluster, voters());
        assert!(dropped.is_empty(), "since a flipped bit, no voter has {dropped:?}");
        if let Some(report) = report.as_ref().ok().filter(|report| report.problems.is_empty()) {
            let is_checked = |id: &NodeId| report.checked.contains(&cluster.node(*id).name());
            // One that is down, frozen or cut off throughout is no source, and makes up for nothing.
            let took_part = |id| cluster.moments.has_answered_since(id, "audit.check", began);
            // If all that were checked have been evicted since, they left their entries to the others.
            let are_all_evicted = !voters().iter().any(is_checked);
            let is_source = |id: &NodeId| are_all_evicted || is_checked(id) || took_part(*id);
            let sources = voters().into_iter().filter(is_source);
            let checked = before.iter().filter(|(id, _)| is_checked(id));
            let had: BTreeSet<_> = checked.flat_map(|(_, notes)| notes.clone()).collect();
            let dropped = &had - &cluster.notes.on(cluster, sources);
            assert!(dropped.is_empty(), "a repair of the audit dropped {dropped:?}");
            if report.unreachable.is_empty() {
                return Some(());
            }
        }
        sleep(random_ms(0..=500)).await;
        if report.is_ok() {
            began = world::elapsed();
        }
    }
}

/// Only a drive that is at least a renewal behind gives itself away (rule 11).
fn is_behind(cluster: &Cluster, node: &Node, old: &Drive) -> bool {
    let state = cluster.state();
    let Some(record) = state.members.get(&node.id).filter(|record| record.renewals > 0) else {
        return false;
    };
    let known = (state.view.nodes[&node.id].incarnation, record.counter);
    let mark = read_disk_mark(&old.image().whole()).expect("an image has no faults");
    mark.is_none_or(|mark| (mark.incarnation, mark.counter) < known)
}

/// Keyfall cannot know of a flipped bit that nobody has read yet.
fn has_no_last_copy(cluster: &Cluster, node: &Node) -> bool {
    let (copies, view, rotted) =
        (Copies::of(cluster), cluster.control.view(), cluster.rotted.lock());
    let history = cluster.history.lock();
    let wanted = history.pieces().filter(|(.., fate)| *fate != Fate::Garbage);
    wanted
        .flat_map(|(_, piece, _)| copies.chunks_of(piece))
        .filter(|chunk| rotted.contains(&chunk.id))
        .all(|chunk| {
            let others = view.group_of(&chunk).unwrap().witnesses().filter(|id| *id != node.id);
            copies.can_give(cluster, others, &chunk)
        })
}

async fn take_disks_that_have_left(cluster: &Arc<Cluster>) -> Option<()> {
    let before = cluster.control.view();
    let nodes = operator::ask(cluster, ListNodes).await.ok()?;
    let gone =
        nodes.iter().find(|node| matches!(node.state, NodeState::Drained | NodeState::Evicted))?;
    // Unless it has joined again meanwhile.
    (before.nodes.get(&gone.id) == cluster.control.view().nodes.get(&gone.id)).then_some(())?;
    let node = cluster.node(gone.id);
    (!cluster.losses.lock().contains(&node.id)).then_some(())?;
    cluster.trace.note("taken-disk", node.id);
    swap_drive(cluster, &node, Drive::default());
    node.start(cluster);
    Some(())
}

fn crashed_drive(cluster: &Cluster, node: &Node) -> Drive {
    node.crash(cluster, Crash::PowerLoss);
    node.drive.lock().repaired()
}

fn damage_file(cluster: &Cluster, node: &Node) -> Option<Drive> {
    let drive = crashed_drive(cluster, node);
    let files = drive.whole();
    let is_other =
        |path: &str| SegmentName::parse(path.rsplit('/').next().unwrap_or(path)).is_none();
    let mut found = files.shared_files();
    found.retain(|path, bytes| is_other(path) && !bytes.is_empty());
    // Each folder is as likely as another, however many files it has.
    let folder_of = |path: &str| path.rsplit_once('/').map_or("", |(folder, _)| folder).to_owned();
    let folder = pick(found.keys().map(|path| folder_of(path)).collect::<BTreeSet<_>>());
    let found = pick(found.into_iter().filter(|(path, _)| Some(folder_of(path)) == folder));
    let Some((path, bytes)) = found else { return Some(drive) };
    // Logs end in zeroes, and their last entries matter most.
    let used = bytes.iter().rposition(|byte| *byte != 0).unwrap_or(0) + 1;
    let offset = rand::random_range(used.saturating_sub(one_of([100, 300, used]))..used);
    let is_removed = rand::random_bool(0.25);
    tracing::info!(path, offset, is_removed, "damaging a file");
    if is_removed {
        files.remove(&path).ok()?;
        files.at(&folder_of(&path)).sync_dir().ok()?;
    } else {
        files.flip_bit(&path, offset, rand::random_range(0..8));
    }
    Some(drive)
}

fn lose_folder(cluster: &Cluster, node: &Node) -> Option<Drive> {
    let drive = crashed_drive(cluster, node);
    let mut parent: Arc<dyn Disk> = Arc::new(drive.whole());
    while let Some(name) = pick(parent.folders().ok()?) {
        let folder = parent.folder(&name).ok()?;
        if folder.folders().ok()?.is_empty() || rand::random_bool(0.3) {
            tracing::info!(path = %folder.path().display(), "removing a folder");
            parent.remove_folder(&name).ok()?;
            break;
        }
        parent = folder;
    }
    Some(drive)
}

/// Anywhere in a segment, but in a chunk only once, and only if the other members can give it.
pub(super) fn flip_bit(cluster: &Cluster, node: &Node) -> Option<()> {
    let (files, view) = (node.drive.lock().files.clone(), cluster.control.view());
    let segments = files.shared_files().into_iter().filter(|(_, bytes)| !bytes.is_empty());
    let (segment, bytes) =
        pick(segments.filter_map(|(name, bytes)| Some((SegmentName::parse(&name)?, bytes))))?;
    let records = records_in(&files.image(), segment);
    let aimed = pick(&records).filter(|_| rand::random()).map(|(bytes, _)| bytes.clone());
    let offset = rand::random_range(aimed.unwrap_or(0..bytes.len())).min(bytes.len() - 1);
    if let Some((_, header)) = records.iter().find(|(bytes, _)| bytes.contains(&offset)) {
        let copies = Copies::of(cluster);
        let piece = copies.piece_in(header.chunk.id);
        // The head hides the digest, which a good copy gives.
        let chunks = copies.chunks_of(piece?);
        let chunk = chunks.into_iter().find(|chunk| chunk.id == header.chunk.id)?;
        let others = view.group_of(&chunk).unwrap().witnesses().filter(|id| *id != node.id);
        let is_redundant = copies.can_give(cluster, others, &chunk);
        let is_garbage = cluster
            .history
            .lock()
            .pieces()
            .any(|(_, p, fate)| Some(p) == piece && fate == Fate::Garbage);
        ((is_redundant || is_garbage) && cluster.rotted.lock().insert(chunk.id)).then_some(())?;
        cluster.trace.note("rot", (chunk.id, copies.holders(&chunk).count()));
    }
    cluster.trace.note("flipped-bit", (node.id, segment, offset));
    node.flip_bit(&segment.file_name(), offset);
    Some(())
}

async fn flip_one_of_two(cluster: &Arc<Cluster>) -> Option<()> {
    cluster.network.isolate(any_node(cluster, 0.0).id);
    sleep(random_ms(300..=1500)).await;
    let (copies, view) = (Copies::of(cluster), cluster.control.view());
    // Half the time one of a write that is still open.
    let fate = one_of([Fate::Live, Fate::Unknown]);
    let wanted: Vec<_> = cluster.history.lock().pieces().filter(|piece| piece.2 == fate).collect();
    let of_two = wanted.into_iter().filter_map(|(tenant, piece, _)| {
        let chunk = *copies.chunks_of(piece).first()?;
        let group = view.group_of(&chunk).unwrap();
        let mut keepers: Vec<_> =
            group.witnesses().filter(|id| copies.is_kept(cluster, *id, &chunk)).collect();
        (keepers.len() == group.code().safe()).then_some(())?;
        let rotten = keepers.remove(pick(0..keepers.len())?);
        let holder = pick(keepers)?;
        Some((tenant, chunk, cluster.node(rotten), cluster.node(holder)))
    });
    let found = pick(of_two);
    cluster.network.heal();
    let (tenant, chunk, rotten, holder) = found?;
    cluster.rotted.lock().insert(chunk.id).then_some(())?;
    cluster.trace.note("rot-one-of-two", (chunk.id, rotten.id, holder.id));
    let files = rotten.drive.lock().files.clone();
    for segment in files.shared_files().into_keys().filter_map(|name| SegmentName::parse(&name)) {
        for (bytes, _) in
            records_in(&files.image(), segment).into_iter().filter(|at| at.1.chunk.id == chunk.id)
        {
            rotten.flip_bit(&segment.file_name(), rand::random_range(bytes));
        }
    }
    holder.crash(cluster, Crash::random());
    let orders = async {
        if rand::random() {
            _ = operator::change_node(cluster, holder.id, NodeChange::Evict).await;
        }
        _ = operator::reprotect(cluster, tenant).await;
        loop {
            take_disks_that_have_left(cluster).await;
            sleep(random_ms(0..=1000)).await;
        }
    };
    _ = timeout(random_ms(2000..=15_000), orders).await;
    holder.start(cluster);
    Some(())
}

async fn flip_last_frames(cluster: &Arc<Cluster>) -> Option<()> {
    let mut nodes = Some(cluster.gateways()).filter(|nodes| nodes.len() >= 5)?;
    for node in &nodes {
        let hosted = node.started()?.node.storage()?.ranges.hosted();
        hosted.iter().all(|(_, status)| status.voters.len() == 5).then_some(())?;
    }
    cluster.rotted.lock().is_empty().then_some(())?;
    let [cut_off, flipped @ ..] =
        [(); 3].map(|()| nodes.swap_remove(rand::random_range(0..nodes.len())));
    cluster.trace.note("flipped-logs", flipped.each_ref().map(|node| node.id));
    cluster.network.isolate(cut_off.id);
    for node in &flipped {
        let drive = crashed_drive(cluster, node);
        let mut files = drive.whole().shared_files().into_iter();
        if let Some((path, bytes)) =
            files.rfind(|(path, _)| path.contains("/raft/") && path.ends_with(".log"))
        {
            let last = bytes.iter().rposition(|byte| *byte != 0).filter(|last| *last > 100);
            last.inspect(|last| drive.whole().flip_bit(&path, *last, 0));
        }
        swap_drive(cluster, node, drive);
        node.start(cluster);
    }
    a_while().await;
    cluster.network.heal();
    Some(())
}
