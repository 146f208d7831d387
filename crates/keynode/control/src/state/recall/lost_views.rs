//! What control takes from a view of a lost part of its log, if it cannot take that view whole.
//!
//! That is so once control has made changes of its own, or has taken a view of another lost part. It
//! then compares the view with the [`Baseline`] that both came from.
//!
//! | In the lost part | Control |
//! |---|---|
//! | A credential was withdrawn, or a node sent away | Does the same |
//! | A node was added, or changed its disk | Notes that, so that proofs and certificates cover it |
//! | A group moved | Keeps its own members, and holds the group in doubt. The others hand their copies over |
//! | A group split | Keeps it whole, and treats each half that has moved as above |
//! | A setting, a quota or a job's pace was changed, or a key voter evicted | Names it. An order since may have been meant to replace it |

use std::collections::BTreeSet;

use imbl::{OrdMap, OrdSet};
use keyfall_proto::operator::{AbandonedNodes, Administer, Administration, Blocker, Order, quoted};
use keyfall_proto::quota::Quota;
use keyfall_proto::settings::{Settings, SettingsChange};
use keyfall_proto::view::{ClusterView, NodeKind, Steering, Tenant};
use keyfall_types::{Incarnation, NodeId, Start, TenantId};
use serde::{Deserialize, Serialize};

use crate::state::{About, CLUSTER_ACTOR, Command, Reason, State};

/// The parts of a view that show which side has changed them since.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Baseline {
    pub(super) access_keys: OrdSet<String>,
    pub(super) admins: OrdMap<String, Option<String>>,
    settings: Settings,
    nodes: OrdMap<NodeId, NodeBaseline>,
    /// Only of the tenants that have any.
    limits: OrdMap<TenantId, (Quota, Steering)>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
struct NodeBaseline {
    incarnation: Incarnation,
    start: Start,
    dismissal: Option<Dismissal>,
}

/// How a node was sent away, from the mildest order to the hardest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
enum Dismissal {
    Drained,
    Evicted,
    Abandoned,
}

/// What a lost order was about. Any later order about the same decides it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Subject {
    Settings,
    Voter(NodeId),
    Quota(TenantId),
    Pace(TenantId),
}

fn dismissal(view: &ClusterView, id: NodeId) -> Option<Dismissal> {
    match view.condition(id) {
        condition if condition.abandoned => Some(Dismissal::Abandoned),
        _ if view.is_denied_keys(id) => Some(Dismissal::Evicted),
        condition => condition.draining.then_some(Dismissal::Drained),
    }
}

fn limits(tenant: &Tenant) -> (Quota, Steering) {
    (tenant.quota, tenant.steering)
}

/// The lost part's value, if that part alone has changed it.
fn lost_change<T: PartialEq>(base: T, mine: T, theirs: T) -> Option<T> {
    (mine == base && theirs != base).then_some(theirs)
}

impl Baseline {
    pub fn of(view: &ClusterView) -> Self {
        let nodes = view.nodes.iter().map(|(&id, node)| {
            let dismissal = dismissal(view, id);
            (id, NodeBaseline { incarnation: node.incarnation, start: node.start, dismissal })
        });
        let limits = view.tenants.iter().map(|(id, tenant)| (*id, limits(tenant)));
        Self {
            access_keys: view.access_keys.keys().cloned().collect(),
            admins: view.admins.clone(),
            settings: view.settings.clone(),
            nodes: nodes.collect(),
            limits: limits.filter(|(_, limits)| *limits != Default::default()).collect(),
        }
    }
}

impl State {
    /// The access keys and the admins that `lost` has withdrawn, and control still has.
    fn withdrawn_in(&self, lost: &ClusterView) -> (Vec<String>, Vec<String>) {
        let Some(base) = self.baseline_of(lost.revision) else { return Default::default() };
        let keys = base.access_keys.iter().filter(|id| {
            self.view.access_keys.contains_key(*id) && !lost.access_keys.contains_key(*id)
        });
        let admins = base.admins.iter().filter(|(name, hash)| {
            let has_it = |view: &ClusterView| view.admins.get(*name) == Some(hash);
            hash.is_some() && has_it(&self.view) && !has_it(lost)
        });
        (keys.cloned().collect(), admins.map(|(name, _)| name.clone()).collect())
    }

    /// Whether a view that is not the newest has something that control must not miss. It can if
    /// control has lost two parts of its log, of which neither follows from the other.
    pub(super) fn adds_to_newest_view(&self, lost: &ClusterView) -> bool {
        self.baseline_of(lost.revision).is_some()
            && (self.withdrawn_in(lost) != Default::default()
                || lost.nodes.keys().any(|id| !self.nodes.contains_key(id)))
    }

    pub(super) fn merge_lost_view(&mut self, lost: &ClusterView, source: &str) {
        let Some(base) = self.baseline_of(lost.revision).cloned() else { return };
        let (access_keys, admins) = self.withdrawn_in(lost);
        let order = Order { actor: CLUSTER_ACTOR.into(), ..Order::default() };
        for id in access_keys {
            _ = self.revoke_access_key(&order, self.view.access_keys[&id].tenant, &id);
        }
        admins.iter().for_each(|name| self.withdraw_admin(name, source));
        for (&id, theirs) in &lost.nodes {
            if self.nodes.contains_key(&id) {
                let first = NodeBaseline { incarnation: Incarnation::FIRST, ..Default::default() };
                self.merge_lost_node(id, lost, base.nodes.get(&id).copied().unwrap_or(first));
            } else {
                self.add_later_node(id, theirs);
                self.take_whole_node(id, lost);
                let detail = format!("{}, {source}", theirs.name);
                self.audit(CLUSTER_ACTOR, "node-join", About::Cluster, detail);
            }
        }
        self.doubt_lost_moves(lost);
        self.name_lost_settings(&base.settings, &lost.settings);
        self.name_lost_limits(&base, lost);
    }

    fn merge_lost_node(&mut self, id: NodeId, lost: &ClusterView, base: NodeBaseline) {
        let mine = self.view.nodes[&id].clone();
        if lost.nodes[&id].incarnation != base.incarnation {
            self.nodes[&id].disk_replaced = Some(self.next_revision());
        }
        // One that has started since has told control better.
        let has_started = mine.start != base.start;
        if !has_started {
            self.take_pin(id, lost.pins.get(&id));
        }
        let known = base.dismissal.max(dismissal(&self.view, id));
        let Some(order) = dismissal(lost, id).filter(|theirs| Some(*theirs) > known) else {
            return;
        };
        match mine.kind {
            _ if self.view.is_evicted(id) => self.nodes[&id].stays_out = true,
            // It may be one of the majority that control runs on.
            NodeKind::KeyVoter => {
                let name = quoted(&mine.name);
                let advice = format!(
                    "{name} was evicted. Run `keyfall node evict {name}`, or to keep it, \
                     `keyfall node resume {name}`."
                );
                self.name_lost_order(Subject::Voter(id), advice);
            }
            NodeKind::KeyLearner => self.evict(CLUSTER_ACTOR, id),
            NodeKind::Storage if order == Dismissal::Abandoned && !has_started => {
                let order = AbandonedNodes { nodes: vec![id], is_in_effect: true };
                _ = self.abandon(CLUSTER_ACTOR, &order);
            }
            // Control's own groups may count on it, so it leaves only after their moves and a survey.
            NodeKind::Storage => {
                let (action, reason) = match order {
                    Dismissal::Drained => ("drain", Reason::Drain),
                    _ => ("evict", Reason::Evict),
                };
                self.audit(CLUSTER_ACTOR, action, About::Cluster, mine.name);
                self.nodes[&id].stays_out = true;
                self.begin_departure(CLUSTER_ACTOR, id, reason);
            }
        }
    }

    /// A chunk that was written to other members may be on one of control's, or on none.
    fn doubt_lost_moves(&mut self, lost: &ClusterView) {
        let moved = lost.groups.iter().filter(|(id, theirs)| {
            let mut mine = self.view.groups_overlapping(**id).peekable();
            mine.peek().is_none() || mine.any(|(_, mine)| mine.members != theirs.members)
        });
        let moved = BTreeSet::from_iter(moved.map(|(id, _)| *id));
        for (id, mut group) in self.note_later_cohorts(lost) {
            (group.epoch.0, group.moving) = (group.epoch.0.max(self.least_start.0), None);
            self.view.groups.insert(id, group);
        }
        self.void_surveys();
        if !moved.is_empty() {
            let detail = format!("{} group(s) had other members, and are surveyed.", moved.len());
            self.audit(CLUSTER_ACTOR, "lost-order", About::Cluster, detail);
            self.doubt_groups(moved);
        }
    }

    fn name_lost_settings(&mut self, base: &Settings, theirs: &Settings) {
        let mine = &self.view.settings;
        macro_rules! lost_changes {
            ($($field:ident),*) => {
                SettingsChange { $($field: lost_change(base.$field, mine.$field, theirs.$field)),* }
            };
        }
        let change = lost_changes!(
            evict_after,
            job_deadline,
            delete_grace,
            compare_every,
            scrub_every,
            range_split_bytes,
            access_log_keep,
            access_log_bytes,
            trust_syncs,
            code
        );
        if mine.with(&change) != *mine {
            let advice = format!(
                "Settings were changed. Run `keyfall settings set {change}`, or set the values that \
                 you want now."
            );
            self.name_lost_order(Subject::Settings, advice);
        }
    }

    fn name_lost_limits(&mut self, base: &Baseline, lost: &ClusterView) {
        for (&id, theirs) in &lost.tenants {
            let Some(mine) = self.view.tenants.get(&id).cloned() else { continue };
            let (quota, steering) = base.limits.get(&id).copied().unwrap_or_default();
            let name = quoted(&mine.name);
            if let Some(Quota { bytes, objects, requests_per_s, bytes_per_s }) =
                lost_change(quota, mine.quota, theirs.quota)
            {
                let flags = [
                    ("--bytes", bytes),
                    ("--objects", objects),
                    ("--requests-per-s", requests_per_s.map(u64::from)),
                    ("--bytes-per-s", bytes_per_s.map(u64::from)),
                ]
                .into_iter();
                let flags =
                    Vec::from_iter(flags.filter_map(|it| Some(format!("{} {}", it.0, it.1?))));
                let flags = if flags.is_empty() { "--none".into() } else { flags.join(" ") };
                let advice = format!(
                    "A quota was changed. Run `keyfall tenant quota {name} {flags}`, or set the \
                     quota that you want now."
                );
                self.name_lost_order(Subject::Quota(id), advice);
            }
            if let Some(pace) = lost_change(steering, mine.steering, theirs.steering) {
                let state = if pace.paused { "paused" } else { "running" };
                let limit = (pace.limit_bytes_per_s).map_or("no limit".into(), |limit| {
                    format!("a limit of {limit} bytes a second")
                });
                let advice = format!(
                    "The jobs of {name} were left {state}, with {limit}. Say what holds now with \
                     `keyfall sweep pause {name}`, `keyfall sweep resume {name}` or `keyfall sweep limit`."
                );
                self.name_lost_order(Subject::Pace(id), advice);
            }
        }
    }

    fn name_lost_order(&mut self, subject: Subject, advice: String) {
        if self.recall_mut().lost_orders.insert(subject, advice.clone()).as_ref() != Some(&advice) {
            let about = match subject {
                Subject::Quota(id) | Subject::Pace(id) => About::Tenant(id),
                Subject::Settings | Subject::Voter(_) => About::Cluster,
            };
            self.audit(CLUSTER_ACTOR, "lost-order", about, advice);
        }
    }

    /// The lost orders that this command decides, if it is obeyed.
    pub(in crate::state) fn lost_orders_decided_by(&self, command: &Command) -> Vec<Subject> {
        match command {
            _ if self.recall.as_ref().is_none_or(|it| it.lost_orders.is_empty()) => Vec::new(),
            Command::Administer(Administer { change, .. }) => match change {
                Administration::Settings(_) => vec![Subject::Settings],
                Administration::SetQuota { tenant, .. } => {
                    Vec::from_iter(self.tenant_named(tenant).map(Subject::Quota))
                }
                _ => Vec::new(),
            },
            Command::ChangeNode { node, .. } => vec![Subject::Voter(*node)],
            Command::Steer { tenants, .. } => tenants.iter().copied().map(Subject::Pace).collect(),
            _ => Vec::new(),
        }
    }

    pub(in crate::state) fn forget_lost_orders(&mut self, decided: Vec<Subject>) {
        decided.iter().for_each(|subject| _ = self.recall_mut().lost_orders.remove(subject));
    }

    /// The lost orders that control has not taken back, and about which no operator has decided since.
    pub fn lost_orders(&self) -> impl Iterator<Item = Blocker> + '_ {
        let orders = self.recall.iter().flat_map(|recall| &recall.lost_orders);
        let open = orders.filter(|(subject, _)| match subject {
            Subject::Settings => true,
            Subject::Voter(id) => dismissal(&self.view, *id).is_none(),
            Subject::Quota(id) | Subject::Pace(id) => !self.view.tenants[id].is_emptied(),
        });
        open.map(|(_, advice)| {
            let why = "Control lost an order with a key voter, and has not taken it back.";
            Blocker::new("order-lost", format!("{why} {advice}"))
        })
    }
}
