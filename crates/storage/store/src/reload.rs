//! Brings in an unread segment: one that a start could not read or sync, or that has a second
//! record of some chunk, as after a crash between a swap and its unlink.

use std::collections::BTreeSet;
use std::io;
use std::sync::Weak;
use std::time::Duration;

use keyfall_disk::{Access, Queue};
use keyfall_types::{Backoff, ChunkId, GroupId};
use tokio::time::sleep;

use crate::bulk::ENTRIES_PER_LOCK;
use crate::format::footer::Entry;
use crate::format::{Place, SegmentId, SegmentKey, SegmentName, scan};
use crate::index::Damage;
use crate::inventory::Phase;
use crate::load::{Loaded, load_segment};
use crate::store::{Shared, Store};

const RETRY: Backoff = Backoff::between(Duration::from_millis(250), Duration::from_secs(30));

/// A record of a chunk that the index has elsewhere.
struct Contest {
    group: GroupId,
    rival: Entry,
    holder: Place,
}

impl Store {
    /// Whether the disk may have copies that the index does not know. Once false, it stays so.
    pub fn has_unread_segments(&self) -> bool {
        self.0.inventory.lock().unread().next().is_some()
    }

    pub fn unread_segments(&self) -> Vec<SegmentId> {
        self.0.inventory.lock().unread().collect()
    }

    /// The keys that the unread segments are under.
    pub fn unread_keys(&self) -> BTreeSet<SegmentKey> {
        let inventory = self.0.inventory.lock();
        inventory.unread().filter_map(|id| Some(inventory.segment(id)?.name.key)).collect()
    }

    /// Grows with each record that becomes readable: its segment was unread, or it was damaged.
    pub fn revived_copies(&self) -> u64 {
        self.0.inventory.lock().revived_copies
    }

    /// Tries again to load an unread segment. Does nothing while another call is at work on it.
    pub async fn reload(&self, id: SegmentId) -> io::Result<()> {
        self.reload_trading(id, BTreeSet::new()).await
    }

    /// The chunks of which the last reloads found two different shards, since the last call.
    pub fn take_awaited_trades(&self) -> BTreeSet<(GroupId, ChunkId)> {
        std::mem::take(&mut self.0.inventory.lock().awaited_trades)
    }

    /// The chunks in `allowed` can do without any shard here but that of this node's seat (rule 10).
    pub async fn reload_trading(
        &self,
        id: SegmentId,
        allowed: BTreeSet<ChunkId>,
    ) -> io::Result<()> {
        // Claimed within the job, so a caller that gives up leaves it unowned.
        let job = self.0.run(Queue::Reads, move |shared| {
            let Some(info) = shared.inventory.lock().claim(id, Phase::Unread) else {
                return Ok(());
            };
            let outcome = shared.take_in(info.name, &allowed);
            let phase = if outcome.is_ok() { Phase::Sealed } else { Phase::Unread };
            shared.inventory.lock().release(id, phase);
            shared.announce_any_damage();
            outcome
        });
        job.await
    }
}

/// Ends once none is left. Until then the node cannot vouch that it lacks a chunk.
pub async fn keep_reloading(shared: Weak<Shared>) {
    let mut retry = RETRY;
    loop {
        sleep(retry.next_pause()).await;
        let store = shared.upgrade().map(Store);
        let Some(store) = store.filter(Store::has_unread_segments) else { return };
        let mut failures = Vec::new();
        for segment in store.unread_segments() {
            failures.extend(store.reload(segment).await.err());
        }
        if let Some(error) = failures.first().filter(|_| retry.is_at_longest()) {
            let segments = failures.len();
            tracing::warn!(segments, %error, "segments still cannot be read; check the disk");
        }
    }
}

impl Shared {
    fn take_in(&self, name: SegmentName, allowed: &BTreeSet<ChunkId>) -> io::Result<()> {
        let loaded = match load_segment(&*self.disk, name, self.hiding(name)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Loaded::default(),
            other => other?,
        };
        self.inventory.lock().set_file_bytes(name.id, loaded.file_bytes);
        let mut contests = Vec::new();
        for slice in loaded.entries.chunks(ENTRIES_PER_LOCK) {
            let mut inventory = self.inventory.lock();
            for &(group, rival) in slice {
                match inventory.index().get(group, rival.chunk).map(|held| held.place()) {
                    _ if inventory.is_buried(rival.place()) => {}
                    None => inventory.install_reloaded(group, rival),
                    Some(holder) if holder == rival.place() => {}
                    Some(holder) => contests.push(Contest { group, rival, holder }),
                }
            }
        }
        // The copies beside a bad block may be their chunks' last, so they have not waited for it.
        loaded.refusal.map_or(Ok(()), Err)?;
        // The loser will be unlinked, so no footer's word is enough, and an error decides nothing.
        let segments: BTreeSet<_> =
            contests.iter().flat_map(|c| [c.rival.segment, c.holder.segment]).collect();
        let mut sound = BTreeSet::new();
        segments.into_iter().try_for_each(|id| self.add_sound_places(id, &mut sound))?;
        let decided = Vec::from_iter(contests.iter().map(|it| self.decide(it, &sound, allowed)));
        decided.into_iter().collect()
    }

    fn add_sound_places(&self, id: SegmentId, sound: &mut BTreeSet<Place>) -> io::Result<()> {
        let Some(info) = self.inventory.lock().segment(id) else { return Ok(()) };
        let file = match self.disk.open(&info.name.file_name(), Access::Direct) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(()),
            other => other?,
        };
        scan::for_each_record(&*file, id, self.hiding(info.name), |place, _, body| {
            sound.extend(body.map(|_| place))
        })
    }

    /// Keeps a sound record, then this seat's shard, then an unfenced one, then the newer.
    ///
    /// The chunk may need either of two different shards, so those both stay until it is `allowed`.
    fn decide(
        &self,
        contest: &Contest,
        sound: &BTreeSet<Place>,
        allowed: &BTreeSet<ChunkId>,
    ) -> io::Result<()> {
        let (&Contest { group, rival, holder }, is_fenced) = (contest, self.door.fenced());
        let (view, mut inventory) = (self.member.view(), self.inventory.lock());
        // An earlier contest may have put in another record of this segment, which was read too.
        let was_read = |place: &Place| *place == holder || place.segment == rival.segment;
        let holder = inventory.index().get(group, rival.chunk);
        let Some(holder) = holder.filter(|held| was_read(&held.place())) else {
            return Err(io::Error::other("a copy changed while its two records were compared"));
        };
        let opens = inventory.index().damage(group, rival.chunk) != Some(Damage::DoesNotOpen);
        let rank = |entry: Entry, opens: bool| {
            let (place, fits) = (entry.place(), self.fits_seat(&view, group, &entry));
            let key =
                inventory.segment(place.segment).expect("it is claimed or pointed at").name.key;
            (opens && sound.contains(&place), fits, !is_fenced(key), place)
        };
        let ranks = [rank(rival, true), rank(holder, opens)];
        let is_trade = rival.shard() != holder.shard() && ranks.iter().all(|rank| rank.0);
        if is_trade && !allowed.contains(&rival.chunk) {
            inventory.awaited_trades.insert((group, rival.chunk));
            return Err(io::Error::other("it has a second shard of a chunk that may need both"));
        }
        let (is_sound, .., winner) = ranks[0].max(ranks[1]);
        if winner == holder.place() {
            inventory.bury(rival.place());
        } else {
            inventory.install_reloaded(group, rival);
        }
        if !is_sound {
            inventory.mark(group, rival.chunk, winner, Some(Damage::ReadFailed));
        }
        Ok(())
    }
}
