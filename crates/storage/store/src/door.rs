//! The one door (rule 1). Nothing is written to a segment, and the index gains or moves no entry,
//! without a [`Pass`].

use std::collections::BTreeMap;
use std::pin::pin;
use std::sync::Arc;

use keyfall_member::Member;
use keyfall_proto::store::StoreError;
use keyfall_proto::view::{ClusterView, ShardId};
use keyfall_types::{GroupEpoch, GroupId};
use parking_lot::Mutex;
use tokio::sync::Notify;

use crate::fence::Fences;
use crate::format::SegmentKey;

/// Records that may wait for the disk at once. Past this, senders are told that the node is busy.
const MAX_WAITING_BYTES: usize = 128 << 20;

/// Why a record comes from outside.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Admission {
    /// A client's write. The group must be open, at this epoch (rule 10).
    Write { epoch: GroupEpoch },
    /// A peer's copy. The group must be held on this node, but may be closed.
    Repair,
    /// The same, for a copy that is damaged or that a survey misses. It may use the headroom.
    Mend,
}

#[derive(Clone, Copy, Debug)]
pub struct Entrant {
    pub key: SegmentKey,
    /// With the chunk's narrowest group, which no split changes. `None` for a rewrite of copies
    /// that are here already.
    pub from_outside: Option<(GroupId, ShardId, Admission)>,
    pub bytes: usize,
}

pub struct Door {
    member: Member,
    inside: Mutex<Inside>,
    left: Notify,
}

struct Inside {
    fences: Arc<Fences>,
    entrants: BTreeMap<u64, Entrant>,
    next_serial: u64,
    waiting_bytes: usize,
}

/// Held until the entrant's write and its change to the index have finished or failed.
pub struct Pass {
    door: Arc<Door>,
    serial: u64,
}

fn is_fenced(fences: &Fences, view: &ClusterView, key: SegmentKey) -> bool {
    fences.covers(key) || view.tenants.get(&key.tenant).is_some_and(|t| t.is_fenced(key.version))
}

impl Door {
    pub fn new(member: Member, fences: Arc<Fences>) -> Arc<Self> {
        let inside = Inside { fences, entrants: BTreeMap::new(), next_serial: 0, waiting_bytes: 0 };
        Arc::new(Self { member, inside: Mutex::new(inside), left: Notify::new() })
    }

    pub fn enter(self: &Arc<Self>, entrant: Entrant) -> Result<Pass, StoreError> {
        // The view is read under the lock: whoever drains after a change of view either sees this
        // entrant, or this entrant sees the change.
        let mut inside = self.inside.lock();
        let view = self.member.view();
        if is_fenced(&inside.fences, &view, entrant.key) {
            return Err(StoreError::Fenced(view.revision));
        }
        // Without a lease the view may lack a fence that the operator was told holds.
        if !self.member.has_lease() {
            return Err(StoreError::NoLease);
        }
        if view.key_state(entrant.key.tenant, entrant.key.version).is_none() {
            return Err(StoreError::Invalid("its key version is unknown to this node".into()));
        }
        if let Some((group, shard, admission)) = entrant.from_outside {
            self.check_group(&view, group, shard, admission)?;
            if inside.waiting_bytes + entrant.bytes > MAX_WAITING_BYTES {
                return Err(StoreError::Busy);
            }
        }
        inside.waiting_bytes += entrant.bytes;
        inside.next_serial += 1;
        let serial = inside.next_serial;
        inside.entrants.insert(serial, entrant);
        Ok(Pass { door: self.clone(), serial })
    }

    fn check_group(
        &self,
        view: &ClusterView,
        group: GroupId,
        shard: ShardId,
        admission: Admission,
    ) -> Result<(), StoreError> {
        let me = self.member.me();
        let welcome = view.group_containing(group).filter(|(_, group)| match admission {
            Admission::Write { epoch } => {
                group.epoch == epoch && group.moving.is_none() && group.has_member(me)
            }
            Admission::Repair | Admission::Mend => group.is_held_on(me),
        });
        let (_, group) = welcome.ok_or(StoreError::GroupChanged(view.revision))?;
        if group.shard_of(me) != Some(shard) {
            return Err(StoreError::Invalid("it is not the shard of this node's seat".into()));
        }
        Ok(())
    }

    pub fn fences(&self) -> Arc<Fences> {
        self.inside.lock().fences.clone()
    }

    /// A test of keys against the fences and the view as they are now.
    pub fn fenced(&self) -> impl Fn(SegmentKey) -> bool + use<> {
        let (fences, view) = (self.fences(), self.member.view());
        move |key| is_fenced(&fences, &view, key)
    }

    /// Shuts the door on these versions, and waits for those who came in under them.
    pub async fn raise(&self, fences: Arc<Fences>) {
        self.inside.lock().fences = fences.clone();
        self.drain(|entrant| fences.covers(entrant.key)).await;
    }

    /// Waits for the group's writes from before `epoch`. The view must have reached it.
    pub async fn drain_group(&self, id: GroupId, epoch: GroupEpoch) {
        self.drain(|entrant| {
            matches!(entrant.from_outside,
                Some((group, _, Admission::Write { epoch: theirs }))
                    if id.contains(group) && theirs < epoch)
        })
        .await;
    }

    async fn drain(&self, is_awaited: impl Fn(&Entrant) -> bool) {
        loop {
            let left = pin!(self.left.notified());
            if !self.inside.lock().entrants.values().any(&is_awaited) {
                return;
            }
            left.await;
        }
    }
}

impl Drop for Pass {
    fn drop(&mut self) {
        let mut inside = self.door.inside.lock();
        let entrant = inside.entrants.remove(&self.serial).expect("a pass leaves once");
        inside.waiting_bytes -= entrant.bytes;
        drop(inside);
        self.door.left.notify_waiters();
    }
}
