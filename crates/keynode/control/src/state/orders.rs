//! The table of orders, by which each takes effect once.
//!
//! An order is sent to several voters, and one copy may sit out a partition. When it does arrive, it
//! must not undo a later order, nor meet a tenant that has taken a name since. So logging an order gives
//! it a number, fixes the tenants that it means, and keeps its outcome for the repeats.

use imbl::OrdMap;
use keyfall_proto::control::{ControlError, ControlResult};
use keyfall_proto::operator::{Administer, Administration, BackupStep, Order, RecordBackup};
use keyfall_types::{FormatVersion, NodeId, Revision, TenantId};
use serde::{Deserialize, Serialize};

use super::{CLUSTER_ACTOR, Command, KeyCommand, Outcome, State, invalid};

/// The table then takes about 4 MB.
pub const ORDERS_KEPT: usize = 1 << 16;
/// A refusal may quote whatever a caller sent.
const REFUSAL_BYTES_KEPT: usize = 512;

pub(super) const KEY_REUSED: &str = "that Idempotency-Key was used for another request; nothing was \
    done, so send this one with a new key";
pub(super) const OVERTAKEN: &str = "this order was given before, and a later one about the same thing \
    has overtaken it; nothing was done, so give it anew if it still stands";
const TOO_OLD: &str = "this order is older than all that control remembers, so it may have been \
    carried out; see whether it was, and give it anew if it still stands";

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Orders {
    by_number: OrdMap<u64, OrderRecord>,
    /// By the order's id.
    numbers: OrdMap<u64, u64>,
    /// By idempotency key, the id of the one order that was carried out under it.
    keys: OrdMap<u64, u64>,
    /// An order that a key node took at this revision or before may have left the table.
    pub floor: Revision,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct OrderRecord {
    id: u64,
    key: Option<u64>,
    /// It means the tenants that had been made by this revision, under the names that they had then.
    revision: Revision,
    subject: Subject,
    /// Its parts below this one are carried out.
    next_part: u32,
    /// Why its latest part was not.
    refusal: Option<Refusal>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
enum Refusal {
    /// It was not safe yet. A repeat is judged again, unless a later order has overtaken it.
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

impl Orders {
    fn get(&self, order: &Order) -> Option<(u64, &OrderRecord)> {
        self.numbers.get(&order.id).map(|number| (*number, &self.by_number[number]))
    }

    fn check_key(&self, order: &Order) -> ControlResult<()> {
        let holder = order.key.and_then(|key| self.keys.get(&key));
        if holder.is_some_and(|id| *id != order.id) { invalid(KEY_REUSED) } else { Ok(()) }
    }

    /// Whether an order about `subject` has been logged under this number or a later one.
    pub fn any_from(&self, number: u64, subject: Subject) -> bool {
        self.by_number.range(number..).any(|(_, record)| record.subject.overlaps(subject))
    }

    /// Notes that an order which was logged as done was not safe yet for these tenants. It keeps its
    /// number, so that whatever was logged since overtakes it.
    pub fn reopen(&mut self, order: &Order, tenants: &[TenantId], is_partly_done: bool) {
        let Some(number) = self.numbers.get(&order.id) else { return };
        let record = &mut self.by_number[number];
        (record.subject, record.next_part) = (Subject::of_tenants(tenants), 0);
        record.refusal = Some(Refusal::Blocked);
        if let Some(key) = record.key.take_if(|_| !is_partly_done) {
            self.keys.remove(&key);
        }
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
fn numbered(command: &Command) -> Option<&Order> {
    match command {
        // A repeated beginning must count, since its run goes on to write keys.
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

impl State {
    pub fn would_log_refusal_of(&self, order: &Order) -> bool {
        self.format() >= FormatVersion::V6 && self.orders.get(order).is_none()
    }

    pub(super) fn log_refusal(&mut self, id: u64, why: String) -> ControlResult<()> {
        if self.orders.numbers.contains_key(&id) {
            // Another copy was logged meanwhile. The caller asks again, and hears what became of that.
            return Err(ControlError::NotLeader(None));
        }
        let (revision, refusal) = (self.view.revision, Some(Refusal::NotFound(why)));
        let subject = Subject::Nothing(());
        self.orders.log(OrderRecord { id, key: None, revision, subject, next_part: 0, refusal });
        Ok(())
    }

    /// Whether this part of the order has been carried out in format 5 or later.
    pub fn is_done(&self, order: &Order) -> bool {
        self.orders.get(order).is_some_and(|(_, record)| order.part < record.next_part)
    }

    pub fn has_obeyed(&self, command: &Command) -> bool {
        numbered(command).is_some_and(|order| self.is_done(order))
            || self.obeyed_in_format_4(command)
    }

    pub(super) fn dispatch_once(&mut self, command: Command) -> ControlResult<Outcome> {
        if self.format() < FormatVersion::V5 || self.is_from_format_4(&command) {
            return self.dispatch_as_format_4(command);
        }
        let Some(order) = numbered(&command).cloned() else { return self.dispatch_again(command) };
        self.orders.check_key(&order)?;
        if self.is_done(&order) {
            // Its success says that the key is refused now, even if that was made again meanwhile.
            return match command {
                Command::RevokeAccessKey { ref access_key, .. }
                    if self.view.access_keys.contains_key(access_key) =>
                {
                    self.check_token(&order).and_then(|()| self.dispatch(command))
                }
                _ => Ok(Outcome::Done),
            };
        }
        self.check_earlier_outcome(&order)?;
        self.check_token(&order)?;
        let subject = Subject::of(&command);
        let makes_tenants = matches!(command, Command::CreateTenants { .. });
        let revision = if makes_tenants { self.next_revision() } else { self.view.revision };
        let outcome = self.dispatch(command);
        let refusal = match &outcome {
            Ok(_) => None,
            Err(ControlError::Blocked(_)) => Some(Refusal::Blocked),
            Err(ControlError::Invalid(why)) => Some(Refusal::Invalid(shortened(why))),
            Err(ControlError::NotFound(why)) => Some(Refusal::NotFound(shortened(why))),
            // The order was not judged, and its sender tries again.
            Err(_) => return outcome,
        };
        // A request that was refused may be mended, and sent under the same key.
        let key = order.key.filter(|_| outcome.is_ok());
        let next_part = if outcome.is_ok() { order.part + 1 } else { 0 };
        self.orders.log(OrderRecord { id: order.id, key, revision, subject, next_part, refusal });
        outcome
    }

    /// For a command whose repeats count too. A backup's beginning still takes its idempotency key.
    fn dispatch_again(&mut self, command: Command) -> ControlResult<Outcome> {
        let order = match &command {
            Command::Keys(KeyCommand::Backup(RecordBackup { order, .. }))
                if order.key.is_some() && self.format() >= FormatVersion::V6 =>
            {
                order
            }
            _ => return self.dispatch(command),
        };
        let Order { id, key, .. } = *order;
        self.orders.check_key(order)?;
        let (is_new, subject) = (self.orders.get(order).is_none(), Subject::of(&command));
        let (revision, outcome) = (self.view.revision, self.dispatch(command)?);
        if is_new {
            self.orders.log(OrderRecord {
                id,
                key,
                revision,
                subject,
                next_part: 0,
                refusal: None,
            });
        }
        Ok(outcome)
    }

    /// Whether an order about the same thing was logged after the one of this number.
    fn is_overtaken(&self, number: u64, subject: Subject) -> bool {
        // An order for a node is also one for each of its disks.
        let shares_a_disk = |later: &OrderRecord| match (subject, later.subject) {
            (Subject::Node(one), Subject::Node(other)) if self.format() >= FormatVersion::V6 => {
                let others = self.members_meant_by(other);
                self.members_meant_by(one).iter().any(|disk| others.contains(disk))
            }
            _ => false,
        };
        let mut later = self.orders.by_number.range(number + 1..);
        later.any(|(_, record)| record.subject.overlaps(subject) || shares_a_disk(record))
    }

    pub fn check_earlier_outcome(&self, order: &Order) -> ControlResult<()> {
        let Some((number, record)) = self.orders.get(order) else {
            let is_too_old = order.taken_at.is_some_and(|taken| taken <= self.orders.floor);
            return if is_too_old { invalid(TOO_OLD) } else { Ok(()) };
        };
        let again = |why| {
            format!("{why} (as when this order first came; a new one needs a new Idempotency-Key)")
        };
        match &record.refusal {
            Some(Refusal::Invalid(why)) => invalid(again(why)),
            Some(Refusal::NotFound(why)) => Err(ControlError::NotFound(again(why))),
            Some(Refusal::Blocked) if self.is_overtaken(number, record.subject) => {
                invalid(OVERTAKEN)
            }
            Some(Refusal::Blocked) | None => Ok(()),
        }
    }

    /// The answer to an order that was overtaken after it had revoked the keys of only some `tenants`.
    pub fn refusal_of_the_rest(&self, order: &Order, tenants: &[TenantId]) -> Option<ControlError> {
        let (number, record) = self.orders.get(order)?;
        if record.refusal != Some(Refusal::Blocked) || !self.is_overtaken(number, record.subject) {
            return None;
        }
        let rest = self.left_out_by(order, tenants);
        let names = Vec::from_iter(rest.iter().map(|id| &self.view.tenants[id].name));
        let revoked = tenants.len() - rest.len();
        (revoked > 0).then(|| {
            ControlError::Invalid(format!(
                "this order was given before, and revoked the keys of {revoked} tenant(s), but not \
                 those of {names:?}; a later order has overtaken it, so give it anew for those \
                 alone if it still stands"
            ))
        })
    }

    /// An order may wait for minutes after the key node that took it has checked its token.
    pub(super) fn check_token(&self, Order { actor, token_hash, .. }: &Order) -> ControlResult<()> {
        let is_another =
            |now: &Option<String>| now.is_none() || token_hash.is_some() && now != token_hash;
        if actor != CLUSTER_ACTOR && self.view.admins.get(actor).is_some_and(is_another) {
            return invalid(format!("the token of {actor} was removed before this took effect"));
        }
        Ok(())
    }

    fn made_at(&self, tenant: TenantId) -> Revision {
        self.tenants[&tenant].first().created_revision
    }

    /// The tenant that `order` means by `name`. For a repeat that is the one that it meant at first,
    /// even if the name has passed to another since.
    pub fn tenant_meant(&self, order: &Order, name: &str) -> ControlResult<TenantId> {
        // The key node saw that this is the name of the token's tenant, but it may have passed since.
        if let Some(own) = order.grant().tenant.filter(|own| self.tenants.contains_key(own)) {
            return Ok(own);
        }
        let holder = self.tenant_named(name)?;
        let Some((_, record)) = self.orders.get(order) else {
            return Ok(self.tenant_meant_in_format_4(order, name).unwrap_or(holder));
        };
        let earlier = self.namesakes(name).filter(|id| self.made_at(*id) <= record.revision);
        // A restore gives several namesakes one revision.
        Ok(earlier.max_by_key(|id| (self.made_at(*id), *id == holder)).unwrap_or(holder))
    }

    /// The tenants that `order` means by "all", by name. A repeat leaves out those that were made since.
    pub fn all_tenants_meant(&self, order: &Order) -> Vec<TenantId> {
        let made_by = self.orders.get(order).map(|(_, record)| record.revision);
        let in_format_4 = made_by.is_none().then(|| self.all_meant_in_format_4(order));
        let is_meant = |id: &TenantId| {
            !self.view.tenants[id].is_emptied()
                && made_by.is_none_or(|revision| self.made_at(*id) <= revision)
                && in_format_4.as_ref().is_none_or(|is_meant| is_meant(*id))
        };
        self.tenant_names.values().copied().filter(is_meant).collect()
    }

    /// Then a repeat of the order need not replace it again.
    pub fn has_new_credential_key_since(&self, order: &Order) -> bool {
        self.orders.get(order).is_some_and(|(_, record)| self.cluster_keys.made > record.revision)
    }

    /// Splits `tenants` into parts of at most `most`. Every copy of an order puts a tenant in the
    /// same part, since that goes by its place among all tenants that were ever made.
    pub fn parts_of(&self, tenants: &[TenantId], most: usize) -> Vec<Vec<TenantId>> {
        let mut oldest_first = Vec::from_iter(self.tenants.keys().copied());
        oldest_first.sort_by_cached_key(|id| (self.made_at(*id), *id));
        let meant = std::collections::BTreeSet::from_iter(tenants);
        let part = |all: &[TenantId]| all.iter().copied().filter(|id| meant.contains(id)).collect();
        oldest_first.chunks(most).map(part).collect()
    }

    /// Refuses the repeat of an order to create tenants, if one that it made or found is gone.
    /// It would make that tenant again, or show the secret of a later one.
    pub fn check_repeated_creation(&self, order: &Order, names: &[String]) -> ControlResult<()> {
        let is_gone = |name: &&String| match self.is_done(order) {
            true => {
                self.tenant_meant(order, name).is_ok_and(|id| self.view.tenants[&id].is_emptied())
            }
            false => self.lost_tenant_of_format_4(order, name),
        };
        names.iter().find(is_gone).map_or(Ok(()), |name| {
            invalid(format!(
                "that order was carried out before, and a tenant named {name:?} has been deleted; \
                 nothing was done, so give it with a new Idempotency-Key if it still stands"
            ))
        })
    }
}
