//! What a holder does unasked: it closes, expires, purges and hands over its copies.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;
use std::time::Duration;

use keyfall_disk::Format;
use keyfall_member::Member;
use keyfall_net::Net;
use keyfall_proto::access_log::{Extent, HEARTBEAT, LogSegmentId};
use keyfall_proto::usage::SHEETS;
use keyfall_proto::view::{ClusterView, Membership};
use keyfall_types::{NodeId, Revision, Start, TenantId};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep, timeout};

use crate::MAJORITY;
use crate::fetching::{Askers, Offered};
use crate::file::Entry;
use crate::holder::Holder;
use crate::placement::holders;
use crate::shares::Shares;
use crate::wire::{Offer, StoreBatches};

const TICK: Duration = Duration::from_secs(5);
const OFFER_EVERY: Duration = Duration::from_mins(10);
const EXTENTS_PER_OFFER: usize = 4096;
const CALL_TIMEOUT: Duration = Duration::from_secs(10);
/// Follows each file that is copied or rewritten, which holds that work to some tens of MB a second.
pub const PAUSE: Duration = Duration::from_millis(50);
/// After so many rounds, a damaged file no longer keeps a node from leaving or settling, and a full
/// holder holds up no eviction. A drain still waits until two holders have each file that reads.
pub const MOST_FAILED_ROUNDS: u32 = 6;
/// Between two readings of all files, which take one file in each round.
const SCRUB_PAUSE: Duration = Duration::from_hours(1);

/// The deleted tenants of which this node's files have no record.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
struct Purged(BTreeSet<TenantId>);

impl Purged {
    const FILE: &str = "purged";
}

impl Format for Purged {
    const MAGIC: [u8; 4] = *b"KFXP";
    const VERSION: u16 = 5;
}

/// When a holder had all of this node's closed copies of a gateway's segments, and those two nodes' starts.
type Level = (Instant, [Option<Start>; 2]);

/// What a round has left undone.
#[derive(Default)]
struct Shortfall {
    /// The holders that are fit and have not taken all files, each with the worst outcome of its offers.
    unserved: BTreeMap<NodeId, Offered>,
    /// This node is no holder of some file that reads, and too few holders have taken that.
    has_last_copies: bool,
}

impl Shortfall {
    fn note(&mut self, holder: NodeId, offered: Offered) {
        if offered != Offered::All {
            let worst = self.unserved.entry(holder).or_insert(offered);
            *worst = offered.min(*worst);
        }
    }
}

pub struct Upkeep {
    holder: Arc<Holder>,
    net: Net,
    member: Member,
    purged: Purged,
    shares: Shares,
    /// Since when each open copy has had its number of batches.
    unchanged: BTreeMap<(LogSegmentId, u32), Instant>,
    /// By gateway and other holder.
    level: BTreeMap<(NodeId, NodeId), Level>,
    /// The nodes that were leaving as the last round began, and the rounds that have failed since that changed.
    leaving: (Vec<NodeId>, u32),
    askers: Arc<Askers>,
    /// The last file that was read for damage, and when the next is due.
    scrub: (Option<LogSegmentId>, Instant),
}

fn leaving(view: &ClusterView) -> Vec<NodeId> {
    let nodes = view.gateways().filter(|(_, node)| node.membership == Membership::Leaving);
    nodes.map(|(id, _)| *id).collect()
}

impl Upkeep {
    pub fn new(holder: Arc<Holder>, net: Net, member: Member, askers: Arc<Askers>) -> Self {
        member.report_log_handed_over(Revision(0));
        let (purged, shares, unchanged, level, leaving) = Default::default();
        let scrub = (None, Instant::now() + SCRUB_PAUSE);
        Self { holder, net, member, purged, shares, unchanged, level, leaving, askers, scrub }
    }

    pub async fn run(mut self) {
        let (mut was_failing, mut views) = (false, self.member.watch());
        loop {
            let change = async {
                tokio::select! {
                    biased;
                    changed = views.wait_for(|view| leaving(view) != self.leaving.0) => changed.is_ok(),
                    () = self.askers.has_new.notified() => true,
                }
            };
            if timeout(TICK, change).await == Ok(false) {
                return;
            }
            let view = self.member.view();
            if leaving(&view) != self.leaving.0 {
                self.leaving = (leaving(&view), 0);
                self.level.clear();
            }
            let loaded = self.load().await;
            let outcome = self.tick(&view).await.and(loaded);
            if let Some(error) = outcome.as_ref().err().filter(|_| !was_failing) {
                tracing::warn!(%error, "cannot look after the access log; will try again");
            }
            was_failing = outcome.is_err();
        }
    }

    async fn load(&mut self) -> io::Result<()> {
        if self.holder.is_loaded() {
            return Ok(());
        }
        let load = |holder: &Holder| {
            let before = holder.entries();
            (holder.load(), holder.entries() != before)
        };
        let (outcome, has_found_any) = self.holder.in_turn(load).await;
        if has_found_any || outcome.is_ok() {
            self.purged = Purged::default();
        }
        outcome
    }

    async fn tick(&mut self, view: &ClusterView) -> io::Result<()> {
        let (entries, askers) = (self.holder.entries(), self.askers.waiting());
        let at_best = if self.holder.is_loaded() { Offered::All } else { Offered::AllThatRead };
        if entries.is_empty() {
            self.end_round(view, true);
            self.askers.end_round(view, &askers, |_| at_best);
            return Ok(());
        } else if self.member.is_evicted() {
            // The other holders have replaced this node since it began to leave.
            let erase = move |holder: &Holder| {
                entries.iter().try_for_each(|it| holder.remove(it.extent.id))
            };
            return self.holder.in_turn(erase).await;
        }
        let expired = self.expire().await;
        let closed = self.close_finished(view, &entries).await;
        let purged = self.purge(view).await;
        let mut shortfall = Shortfall::default();
        let handed_over = self.hand_over(view, &mut shortfall).await;
        if !(shortfall.has_last_copies && view.condition(self.member.me()).draining) {
            let has_served_all = shortfall.unserved.is_empty();
            self.end_round(view, handed_over.is_ok() && has_served_all && closed.is_ok());
        }
        for asker in askers.iter().copied().filter(|it| view.is_fit(*it)) {
            shortfall.note(asker, self.offer_open_copies(view, asker).await);
        }
        let offered = |node| shortfall.unserved.get(&node).copied().unwrap_or(at_best);
        self.askers.end_round(view, &askers, offered);
        self.scrub_a_file(&entries).await;
        handed_over.and(expired).and(closed).and(purged)
    }

    async fn expire(&mut self) -> io::Result<()> {
        let most_bytes = self.holder.in_turn(Holder::most_bytes).await?;
        let is_thinning = self.shares.thin(&self.holder, most_bytes).await;
        let most_bytes = if is_thinning { u64::MAX } else { most_bytes };
        self.holder.in_turn(move |holder| holder.expire(most_bytes)).await
    }

    /// A file that does not read counts as lacking, so another holder sends it again.
    async fn scrub_a_file(&mut self, entries: &[Entry]) {
        let ((last, due), now) = (self.scrub, Instant::now());
        if now < due {
            return;
        }
        let mut closed = entries.iter().filter(|it| !it.is_open).map(|it| it.extent.id);
        let next = closed.find(|id| Some(*id) > last);
        self.scrub = (next, if next.is_some() { now } else { now + SCRUB_PAUSE });
        if let Some(id) = next {
            _ = self.holder.in_turn(move |holder| holder.read(id, |_| true, true).map(drop)).await;
        }
    }

    fn end_round(&mut self, view: &ClusterView, has_succeeded: bool) {
        let (nodes, failed_rounds) = &mut self.leaving;
        *failed_rounds += u32::from(!has_succeeded);
        if !nodes.is_empty() && (has_succeeded || *failed_rounds >= MOST_FAILED_ROUNDS) {
            self.member.report_log_handed_over(view.revision);
        }
    }

    /// A copy that is closed too soon is only sent again.
    async fn close_finished(&mut self, view: &ClusterView, entries: &[Entry]) -> io::Result<()> {
        let (earlier, mut outcome) = (std::mem::take(&mut self.unchanged), Ok(()));
        for (place, entry) in entries.iter().enumerate().filter(|(_, entry)| entry.is_open) {
            let Extent { id, batches, is_last, .. } = entry.extent;
            let since = earlier.get(&(id, batches)).copied().unwrap_or_else(Instant::now);
            self.unchanged.insert((id, batches), since);
            let has_next =
                entries.get(place + 1).is_some_and(|it| it.extent.id.gateway == id.gateway);
            let has_ended = is_last
                || !view.is_up(id.gateway)
                || since.elapsed() > HEARTBEAT * 3
                // It gets no more batches, and only closed files are handed over.
                || view.condition(self.member.me()).draining;
            if has_next || has_ended {
                outcome = outcome.and(self.holder.in_turn(move |holder| holder.close(id)).await);
                // Only this node may have its last batch.
                self.level.retain(|(gateway, _), _| !has_ended || *gateway != id.gateway);
            }
        }
        outcome
    }

    async fn purge(&mut self, view: &ClusterView) -> io::Result<()> {
        let deleted = view.tenants.iter().filter(|(_, tenant)| tenant.is_emptied());
        let deleted = Purged(deleted.map(|(id, _)| *id).collect());
        if deleted == self.purged {
            return Ok(());
        }
        let noted = self.holder.in_turn(|holder| holder.folder()?.load(Purged::FILE)).await;
        let Purged(done) = noted.ok().flatten().unwrap_or_default();
        let doomed = Arc::new(&deleted.0 - &done);
        for entry in self.holder.entries().into_iter().filter(|_| !doomed.is_empty()) {
            let (id, doomed) = (entry.extent.id, doomed.clone());
            let purge = move |holder: &Holder| {
                let has_any = |holder: &Holder| {
                    holder
                        .read(id, |it| doomed.contains(&it), true)
                        .map(|(_, found)| !found.is_empty())
                };
                if has_any(holder).is_ok_and(|has_any| !has_any) {
                    return Ok(false);
                }
                match holder.close(id) {
                    Err(error) if error.kind() == io::ErrorKind::StorageFull => Err(error),
                    _ if has_any(holder).is_ok_and(|has_any| !has_any) => Ok(true),
                    // A damaged copy cannot be rewritten. Another holder sends it again.
                    _ => holder.remove(id).map(|()| true),
                }
            };
            if self.holder.in_turn(purge).await? {
                sleep(PAUSE).await;
            }
        }
        if self.holder.is_loaded() {
            let note = deleted.clone();
            self.holder.in_turn(move |holder| holder.folder()?.save(Purged::FILE, &note)).await?;
        }
        self.purged = deleted;
        Ok(())
    }

    /// Gives each gateway's holders what they lack. A node that is none of them then drops its copies.
    async fn hand_over(&mut self, view: &ClusterView, shortfall: &mut Shortfall) -> io::Result<()> {
        let mut outcome = Ok(());
        let mut closed = Vec::from_iter(
            self.holder.entries().iter().filter(|it| !it.is_open).map(|it| it.extent),
        );
        closed.retain(|it| it.id.gateway == SHEETS || view.nodes.contains_key(&it.id.gateway));
        self.level.retain(|_, (at, _)| at.elapsed() < OFFER_EVERY);
        let streams = Vec::from_iter(closed.chunk_by(|a, b| a.id.gateway == b.id.gateway));
        for extents in streams {
            let (gateway, me) = (extents[0].id.gateway, self.member.me());
            let wanted = holders(view, gateway, |_| true);
            let (stays, mut level, mut reached) = (wanted.contains(&me), 0, 0);
            for peer in
                Vec::from_iter(wanted.iter().copied().filter(|it| *it != me && view.is_fit(*it)))
            {
                let starts = [gateway, peer].map(|id| view.nodes.get(&id).map(|node| node.start));
                let was_level = self.level.get(&(gateway, peer)).is_some_and(|it| it.1 == starts);
                if stays && was_level {
                    continue;
                }
                let offered = self.offer(peer, extents).await;
                shortfall.note(peer, offered);
                reached += usize::from(offered != Offered::Failed);
                if offered == Offered::All {
                    self.level.insert((gateway, peer), (Instant::now(), starts));
                    level += 1;
                }
            }
            shortfall.has_last_copies |= !stays && reached < MAJORITY.min(wanted.len());
            if !stays && level == wanted.len() && level >= MAJORITY {
                let extents = extents.to_vec();
                let remove = move |holder: &Holder| {
                    extents.into_iter().try_for_each(|it| holder.remove_handed_over(it))
                };
                outcome = outcome.and(self.holder.in_turn(remove).await);
            }
        }
        outcome
    }

    /// A gateway sends its open segment anew only with its next batch, which an idle one is slow to make.
    async fn offer_open_copies(&self, view: &ClusterView, peer: NodeId) -> Offered {
        let open = self.holder.entries().into_iter().filter(|it| it.is_open).map(|it| it.extent);
        let is_due = |it: &Extent| holders(view, it.id.gateway, |_| true).contains(&peer);
        self.offer(peer, &Vec::from_iter(open.filter(is_due))).await
    }

    async fn offer(&self, peer: NodeId, extents: &[Extent]) -> Offered {
        self.try_offer(peer, extents).await.unwrap_or_else(|error| {
            tracing::debug!(%peer, %error, "cannot hand the access log over");
            Offered::Failed
        })
    }

    async fn try_offer(&self, peer: NodeId, extents: &[Extent]) -> io::Result<Offered> {
        let mut offered = Offered::All;
        for extents in extents.chunks(EXTENTS_PER_OFFER) {
            let lacking = self.net.call(peer, Offer(extents.to_vec()), CALL_TIMEOUT).await;
            for id in lacking.map_err(io::Error::other)? {
                // One damaged copy must not keep the others from the peer.
                let copy = self.holder.in_turn(move |it| it.read(id, |_| true, true)).await;
                let Ok((extent, sections)) = copy else {
                    offered = Offered::AllThatRead;
                    continue;
                };
                let stored =
                    self.net.call(peer, StoreBatches::new(extent, 0, sections), CALL_TIMEOUT).await;
                stored.map_err(io::Error::other)?.map_err(io::Error::other)?;
                sleep(PAUSE).await;
            }
        }
        Ok(offered)
    }
}
