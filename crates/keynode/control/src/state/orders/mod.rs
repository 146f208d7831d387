//! The table of orders, by which each takes effect once.
//!
//! An order is sent to several voters, and one copy may sit out a partition. When it does arrive, it
//! must not undo a later order, nor meet a tenant that has taken a name since. So logging an order gives
//! it a number, fixes the tenants that it means, and keeps its outcome for the repeats.

mod format_4;
mod tenants;

use std::mem::take;

use imbl::OrdMap;
use keyfall_proto::control::{ControlError, ControlResult};
use keyfall_proto::operator::{Administer, Administration, BackupStep, Order, RecordBackup};
use keyfall_proto::view::ClusterView;
use keyfall_types::{FormatVersion, NodeId, Revision, TenantId};
use serde::{Deserialize, Serialize};

pub(super) use self::format_4::{KeysUsed, Obeyed};
use super::stored::Stored;
use super::{CLUSTER_ACTOR, Command, KeyCommand, Keys, Outcome, invalid};

/// With so many orders, the table takes about 4 MB.
pub const ORDERS_KEPT: usize = 1 << 16;
/// A refusal is cut to this length, since it may quote whatever a caller sent.
const REFUSAL_BYTES_KEPT: usize = 512;
pub(super) const KEY_REUSED: &str = "that Idempotency-Key was used for another request; nothing was \
    done, so send this one with a new key";
pub(super) const OVERTAKEN: &str = "this order was given before, and a later one about the same thing \
    has overtaken it; nothing was done, so give it anew if it still stands";
const TOO_OLD: &str = "this order is older than all that control remembers, so it may have been \
    carried out; see whether it was, and give it anew if it still stands";

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Table {
    by_number: OrdMap<u64, OrderRecord>,
    /// By the order's id.
    numbers: OrdMap<u64, u64>,
    /// By idempotency key, the id of the one order that was carried out under it.
    keys: OrdMap<u64, u64>,
    /// An order that a key node took at this revision or before may have left the table.
    pub floor: Revision,
}

#[derive(Clone, Debug, Default, PartialEq)]
pub struct Orders {
    table: Table,
    /// This field and the next two serve only the rules of format 4.
    obeyed: Obeyed,
    keys_used: KeysUsed,
    /// The ids of the latest orders about each tenant that has had any, oldest first.
    by_tenant: OrdMap<TenantId, Vec<u64>>,
}

impl Orders {
    pub(super) fn load(stored: &mut Stored) -> Self {
        Self {
            table: take(&mut stored.orders),
            obeyed: take(&mut stored.obeyed),
            keys_used: take(&mut stored.keys_used),
            by_tenant: take(&mut stored.tenants.orders),
        }
    }

    pub(super) fn store(self, stored: &mut Stored) {
        let Self { table, obeyed, keys_used, by_tenant } = self;
        stored.orders = table;
        stored.obeyed = obeyed;
        stored.keys_used = keys_used;
        stored.tenants.orders = by_tenant;
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct OrderRecord {
    id: u64,
    key: Option<u64>,
    /// The order means the tenants that had been made by this revision, under the names that they
    /// had then.
    revision: Revision,
    subject: Subject,
    /// Its parts below this one are carried out.
    next_part: u32,
    /// Why its latest part was refused.
    refusal: Option<Refusal>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
enum Refusal {
    /// The order was not safe yet. A repeat is judged again, unless a later order has overtaken it.
    Blocked,
    Invalid(String),
    NotFound(String),
}

/// Orders about different subjects do not overtake each other.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(super) enum Subject {
    Tenant(TenantId),
    SeveralTenants,
    Node(NodeId),
    Cluster,
    Backups,
    /// What the order named did not exist.
    #[serde(with = "keyfall_types::only_v6")]
    Nothing(()),
}

impl Subject {
    pub fn of(command: &Command) -> Self {
        match command {
            Command::ChangeNode { node, .. } => Self::Node(*node),
            Command::Keys(KeyCommand::Backup(_)) => Self::Backups,
            _ => Self::of_tenants(&command.tenants()),
        }
    }

    fn of_tenants(tenants: &[TenantId]) -> Self {
        match tenants {
            [] => Self::Cluster,
            [tenant] => Self::Tenant(*tenant),
            _ => Self::SeveralTenants,
        }
    }

    fn overlaps(self, other: Self) -> bool {
        use Subject::{SeveralTenants, Tenant};
        self == other
            || matches!((self, other), (Tenant(_), SeveralTenants) | (SeveralTenants, Tenant(_)))
    }
}

impl Table {
    fn get(&self, order: &Order) -> Option<(u64, &OrderRecord)> {
        self.numbers.get(&order.id).map(|number| (*number, &self.by_number[number]))
    }

    /// Whether an order about `subject` has been logged under this number or a later one.
    pub fn any_from(&self, number: u64, subject: Subject) -> bool {
        self.by_number.range(number..).any(|(_, record)| record.subject.overlaps(subject))
    }

    /// Gives the order the next number, also if it had one for an earlier part or refusal.
    fn log(&mut self, mut record: OrderRecord) {
        let number = self.by_number.get_max().map_or(0, |(last, _)| last + 1);
        let earlier = self.numbers.insert(record.id, number);
        if let Some(first) = earlier.and_then(|number| self.by_number.remove(&number)) {
            (record.revision, record.key) = (first.revision, first.key.or(record.key));
            record.next_part = record.next_part.max(first.next_part);
        }
        self.keys.extend(record.key.map(|key| (key, record.id)));
        self.by_number.insert(number, record);
        if self.by_number.len() > ORDERS_KEPT
            && let Some((number, oldest)) = self.by_number.get_min().cloned()
        {
            self.by_number.remove(&number);
            self.numbers.remove(&oldest.id);
            oldest.key.inspect(|key| _ = self.keys.remove(key));
            self.floor = self.floor.max(oldest.revision);
        }
    }
}

fn shortened(why: &str) -> String {
    let kept = &why[..why.floor_char_boundary(REFUSAL_BYTES_KEPT)];
    if kept.len() < why.len() { format!("{kept}...") } else { why.into() }
}

/// The order that `command` is logged under, if it must apply only once.
pub(super) fn numbered(command: &Command) -> Option<&Order> {
    match command {
        // Each repeat of a backup's beginning must apply, since its run goes on to write keys.
        Command::Keys(KeyCommand::Backup(RecordBackup { order, step, .. })) => {
            (*step != BackupStep::Begin).then_some(order)
        }
        // The leader never repeats its chores, which would only crowd the table.
        Command::Administer(Administer { change: Administration::NoteUsage { .. }, .. }) => None,
        Command::ChangeKeys { order, .. } if order.actor == CLUSTER_ACTOR => None,
        _ => command.order(),
    }
}

impl Command {
    pub fn refusal(order: &Order, why: &str) -> Self {
        Self::Refuse((order.id, shortened(why)))
    }
}

impl Orders {
    pub fn would_log_refusal_of(&self, view: &ClusterView, order: &Order) -> bool {
        view.format >= FormatVersion::V6 && self.table.get(order).is_none()
    }

    pub(super) fn log_refusal(
        &mut self,
        view: &ClusterView,
        id: u64,
        why: String,
    ) -> ControlResult<()> {
        if self.table.numbers.contains_key(&id) {
            // Another copy was logged meanwhile. The caller asks again, and hears what became of that.
            return Err(ControlError::NotLeader(None));
        }
        let (revision, refusal) = (view.revision, Some(Refusal::NotFound(why)));
        let subject = Subject::Nothing(());
        self.table.log(OrderRecord { id, key: None, revision, subject, next_part: 0, refusal });
        Ok(())
    }

    /// Whether this part of the order has been carried out in format 5 or later.
    pub fn is_done(&self, order: &Order) -> bool {
        self.table.get(order).is_some_and(|(_, record)| order.part < record.next_part)
    }

    pub fn has_obeyed(&self, view: &ClusterView, command: &Command) -> bool {
        numbered(command).is_some_and(|order| self.is_done(order))
            || self.obeyed_in_format_4(view, command)
    }

    /// Whether an order about the same thing was logged after the one of this number.
    fn is_overtaken(&self, view: &ClusterView, number: u64, subject: Subject) -> bool {
        // An order for a node is also one for each of its disks.
        let shares_a_disk = |later: &OrderRecord| match (subject, later.subject) {
            (Subject::Node(one), Subject::Node(other)) if view.format >= FormatVersion::V6 => {
                let others = view.members_meant_by(other);
                view.members_meant_by(one).iter().any(|disk| others.contains(disk))
            }
            _ => false,
        };
        let mut later = self.table.by_number.range(number + 1..);
        later.any(|(_, record)| record.subject.overlaps(subject) || shares_a_disk(record))
    }

    pub fn check_earlier_outcome(&self, view: &ClusterView, order: &Order) -> ControlResult<()> {
        let Some((number, record)) = self.table.get(order) else {
            let is_too_old = order.taken_at.is_some_and(|taken| taken <= self.table.floor);
            return if is_too_old { invalid(TOO_OLD) } else { Ok(()) };
        };
        let again = |why| {
            format!("{why} (as when this order first came; a new one needs a new Idempotency-Key)")
        };
        match &record.refusal {
            Some(Refusal::Invalid(why)) => invalid(again(why)),
            Some(Refusal::NotFound(why)) => Err(ControlError::NotFound(again(why))),
            Some(Refusal::Blocked) if self.is_overtaken(view, number, record.subject) => {
                invalid(OVERTAKEN)
            }
            Some(Refusal::Blocked) | None => Ok(()),
        }
    }

    /// Whether the cluster has made a key of its own since the order was first logged. A repeat of
    /// the order then need not replace the credential key again.
    pub fn has_new_credential_key_since(&self, keys: &Keys, order: &Order) -> bool {
        self.table.get(order).is_some_and(|(_, record)| keys.newest_cluster_key() > record.revision)
    }

    /// An order that a key node took at this revision or before may have left the table.
    pub(super) fn floor(&self) -> Revision {
        self.table.floor
    }

    pub(super) fn check_key(&self, order: &Order) -> ControlResult<()> {
        let holder = order.key.and_then(|key| self.table.keys.get(&key));
        if holder.is_some_and(|id| *id != order.id) { invalid(KEY_REUSED) } else { Ok(()) }
    }

    /// Notes that an order which was logged as done was not safe yet for these tenants. It keeps its
    /// number, so that whatever was logged since overtakes it.
    pub(super) fn reopen(&mut self, order: &Order, tenants: &[TenantId], is_partly_done: bool) {
        let Some(number) = self.table.numbers.get(&order.id) else { return };
        let record = &mut self.table.by_number[number];
        (record.subject, record.next_part) = (Subject::of_tenants(tenants), 0);
        record.refusal = Some(Refusal::Blocked);
        if let Some(key) = record.key.take_if(|_| !is_partly_done) {
            self.table.keys.remove(&key);
        }
    }

    /// Keeps the outcome for the order's repeats. The order means the tenants as of `revision`.
    pub(super) fn log_outcome(
        &mut self,
        order: &Order,
        subject: Subject,
        revision: Revision,
        outcome: &ControlResult<Outcome>,
    ) {
        let refusal = match outcome {
            Ok(_) => None,
            Err(ControlError::Blocked(_)) => Some(Refusal::Blocked),
            Err(ControlError::Invalid(why)) => Some(Refusal::Invalid(shortened(why))),
            Err(ControlError::NotFound(why)) => Some(Refusal::NotFound(shortened(why))),
            // The order was not judged, and its sender tries again.
            Err(_) => return,
        };
        // A request that was refused may be mended, and sent under the same key.
        let key = order.key.filter(|_| outcome.is_ok());
        let next_part = if outcome.is_ok() { order.part + 1 } else { 0 };
        self.table.log(OrderRecord { id: order.id, key, revision, subject, next_part, refusal });
    }

    /// Binds the order's idempotency key to it, though each repeat of the order is to run again.
    pub(super) fn log_beginning(&mut self, order: &Order, subject: Subject, revision: Revision) {
        if self.table.get(order).is_none() {
            let Order { id, key, .. } = *order;
            self.table.log(OrderRecord { id, key, revision, subject, next_part: 0, refusal: None });
        }
    }
}
