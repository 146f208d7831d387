//! What the clients were told, and what follows from that alone. It asks no node.

use std::collections::BTreeMap;
use std::hash::{DefaultHasher, Hash, Hasher};

use bytes::Bytes;
use keyfall_proto::catalog::ObjectName;
use keyfall_s3_client::Meta;
use keyfall_types::TenantId;
use parking_lot::{Mutex, MutexGuard};

use crate::cluster::{CHUNK_BYTES, LOCKED_BUCKET};

/// Names the plaintext of one chunk. No two are alike.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Piece(u64);

impl Piece {
    pub fn of(plaintext: &[u8]) -> Self {
        let mut hasher = DefaultHasher::new();
        plaintext.hash(&mut hasher);
        Self(hasher.finish())
    }

    pub fn all_of(body: &[u8]) -> Vec<Self> {
        body.chunks(CHUNK_BYTES).map(Self::of).collect()
    }
}

/// Counts the beginnings and ends of requests.
pub type Moment = u64;

/// A PUT or a DELETE of an object's newest version.
pub struct Change {
    /// `None` for a DELETE.
    pub body: Option<Bytes>,
    pub pieces: Vec<Piece>,
    began: Moment,
    /// When a client first knew that it had been applied.
    applied_by: Option<Moment>,
    /// It can never be applied.
    is_refused: bool,
    /// What the first answer said of the version. The rest is only for a bucket with versions.
    pub meta: Option<Meta>,
    /// It was stored under a hold that nobody has tried to lift.
    pub is_held: bool,
    pub may_be_deleted: bool,
    pub is_deleted: bool,
}

impl Change {
    fn new(body: Option<Bytes>, began: Moment) -> Self {
        let pieces = Piece::all_of(body.as_deref().unwrap_or_default());
        let (applied_by, is_refused, meta, is_held, may_be_deleted, is_deleted) =
            Default::default();
        Self {
            body,
            pieces,
            began,
            applied_by,
            is_refused,
            meta,
            is_held,
            may_be_deleted,
            is_deleted,
        }
    }
}

/// The object had this body at some moment in between.
struct Sighting {
    body: Option<Bytes>,
    from: Moment,
    to: Moment,
}

pub struct Object {
    /// The first stands for the time before the object existed.
    pub changes: Vec<Change>,
    sightings: Vec<Sighting>,
}

impl Default for Object {
    fn default() -> Self {
        let first = Change { applied_by: Some(0), ..Change::new(None, 0) };
        Self { changes: vec![first], sightings: Vec::new() }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fate {
    Live,
    Garbage,
    Unknown,
}

impl Object {
    /// Whether a client had seen something newer before `moment`.
    fn is_replaced(&self, change: &Change, moment: Moment) -> bool {
        let is_newer = |seen: &Sighting| change.applied_by.is_some_and(|by| by < seen.from);
        self.sightings
            .iter()
            .any(|seen| seen.body != change.body && is_newer(seen) && seen.to < moment)
    }

    fn fate(&self, change: &Change, has_versions: bool) -> Fate {
        let could_replace = |other: &Change| {
            !std::ptr::eq(other, change)
                && !other.is_refused
                && !self.is_replaced(other, Moment::MAX)
        };
        let (is_gone, may_be_gone) = match has_versions {
            true => (change.is_deleted, change.may_be_deleted && !change.is_held),
            false => {
                (self.is_replaced(change, Moment::MAX), self.changes.iter().any(could_replace))
            }
        };
        match change.applied_by {
            _ if is_gone || change.is_refused => Fate::Garbage,
            Some(_) if !may_be_gone => Fate::Live,
            _ => Fate::Unknown,
        }
    }
}

#[derive(Default)]
pub struct History(Mutex<Inner>);

#[derive(Default)]
pub struct Inner {
    now: Moment,
    pub objects: BTreeMap<ObjectName, Object>,
}

/// An object, and the place of a change among its changes.
pub type ChangeId = (ObjectName, usize);

impl History {
    pub fn lock(&self) -> MutexGuard<'_, Inner> {
        self.0.lock()
    }
}

impl Inner {
    pub fn tick(&mut self) -> Moment {
        self.now += 1;
        self.now
    }

    pub fn change(&mut self, (name, index): &ChangeId) -> &mut Change {
        &mut self.objects.get_mut(name).expect("it was begun").changes[*index]
    }

    pub fn begin(&mut self, name: &ObjectName, body: Option<Bytes>) -> ChangeId {
        let change = Change::new(body, self.tick());
        let changes = &mut self.objects.entry(name.clone()).or_default().changes;
        changes.push(change);
        (name.clone(), changes.len() - 1)
    }

    pub fn refused(&mut self, id: &ChangeId) {
        self.change(id).is_refused = true;
    }

    pub fn acknowledged(&mut self, id: &ChangeId, meta: Meta) {
        let (to, change) = (self.tick(), self.change(id));
        change.applied_by.get_or_insert(to);
        change.meta.get_or_insert(meta);
        let sighting = Sighting { body: change.body.clone(), from: change.began, to };
        self.objects.entry(id.0.clone()).or_default().sightings.push(sighting);
    }

    /// P1 and P2: some change gave the object this body, and no client knew of a newer one when the
    /// read began.
    pub fn check_read(&mut self, name: &ObjectName, began: Moment, body: Option<Bytes>) {
        let (to, object) = (self.tick(), self.objects.entry(name.clone()).or_default());
        let is_cause = |change: &Change| change.body == body && !change.is_refused;
        assert!(object.changes.iter().any(is_cause), "P1: {name:?} has bytes that nobody stored");
        if name.bucket == LOCKED_BUCKET {
            return;
        }
        let mut causes = object.changes.iter().enumerate().filter(|(_, change)| is_cause(change));
        let Some((index, _)) = causes.find(|(_, change)| !object.is_replaced(change, began)) else {
            let what = if body.is_some() { "went back to older bytes" } else { "is gone" };
            panic!("P1, P2: {name:?} {what}");
        };
        let (mut from, change) = (began, &mut object.changes[index]);
        if body.is_some() {
            change.applied_by.get_or_insert(to);
            from = from.max(change.began);
        }
        object.sightings.push(Sighting { body, from, to });
    }

    /// As `pieces`, just after every object has been read: a plain one has what that read gave. A
    /// write that got no answer may still change that, so it takes another read to be sure.
    pub fn pieces_as_last_read(&self) -> impl Iterator<Item = (Piece, Fate)> {
        self.objects.iter().flat_map(|(name, object)| {
            let last = object.sightings.last().and_then(|seen| seen.body.as_ref());
            object.changes.iter().flat_map(move |change| {
                let fate = match change.body.as_ref() == last {
                    _ if name.bucket == LOCKED_BUCKET => object.fate(change, true),
                    true => Fate::Live,
                    false => Fate::Garbage,
                };
                change.pieces.iter().map(move |piece| (*piece, fate))
            })
        })
    }

    pub fn fate_of(&self, (name, index): &ChangeId) -> Fate {
        let object = &self.objects[name];
        object.fate(&object.changes[*index], name.bucket == LOCKED_BUCKET)
    }

    /// Every piece that a client has sent.
    pub fn pieces(&self) -> impl Iterator<Item = (TenantId, Piece, Fate)> {
        self.objects.iter().flat_map(|(name, object)| {
            object.changes.iter().flat_map(move |change| {
                let fate = object.fate(change, name.bucket == LOCKED_BUCKET);
                change.pieces.iter().map(move |piece| (name.tenant, *piece, fate))
            })
        })
    }

    pub fn describe(&self, piece: Piece) -> Option<String> {
        self.objects.iter().find_map(|(name, object)| {
            let change = object.changes.iter().find(|change| change.pieces.contains(&piece))?;
            let Change { began, applied_by, is_refused, .. } = change;
            Some(format!(
                "{name:?}, begun at {began}, applied by {applied_by:?}, refused: {is_refused}"
            ))
        })
    }

    /// The acknowledged versions in buckets that keep them.
    pub fn versions(&self) -> impl Iterator<Item = ChangeId> {
        let locked = self.objects.iter().filter(|(name, _)| name.bucket == LOCKED_BUCKET);
        locked.flat_map(|(name, object)| {
            let changes = object.changes.iter().enumerate();
            let stored =
                changes.filter(|(_, change)| change.body.is_some() && change.meta.is_some());
            stored.map(|(index, _)| (name.clone(), index))
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Two PUTs that overlap, and reads that each begin after the last has ended.
    fn read_in_turn(bodies: &[Option<&'static str>]) {
        let name = ObjectName { tenant: TenantId(1), bucket: "plain".into(), key: "0".into() };
        let mut history = Inner::default();
        let puts = ["a", "b"].map(|body| history.begin(&name, Some(body.into())));
        history.acknowledged(&puts[0], Meta::default());
        for body in bodies {
            let began = history.tick();
            history.check_read(&name, began, body.map(Bytes::from));
        }
    }

    #[test]
    fn a_put_with_no_answer_may_apply_late() {
        read_in_turn(&[Some("a"), Some("a"), Some("b")]);
    }

    #[test]
    #[should_panic(expected = "went back")]
    fn no_body_comes_back() {
        read_in_turn(&[Some("a"), Some("b"), Some("a")]);
    }

    #[test]
    #[should_panic(expected = "is gone")]
    fn an_acknowledged_put_stays() {
        read_in_turn(&[None]);
    }
}
