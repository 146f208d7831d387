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

use imbl::{OrdMap, OrdSet};
use keyfall_proto::operator::{Administer, Administration, Blocker, quoted};
use keyfall_proto::quota::Quota;
use keyfall_proto::settings::{Settings, SettingsChange};
use keyfall_proto::view::{ClusterView, Steering, Tenant};
use keyfall_types::{Incarnation, NodeId, Start, TenantId};
use serde::{Deserialize, Serialize};

use super::Recovery;
use crate::state::audit::About;
use crate::state::context::Context;
use crate::state::{CLUSTER_ACTOR, Command, Keys, Members};

/// Names both the problem and its entry in the audit.
const REJOINED: &str = "evicted-node-rejoined";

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
pub(in crate::state) struct NodeBaseline {
    pub incarnation: Incarnation,
    pub start: Start,
    pub dismissal: Option<Dismissal>,
}

/// How a node was sent away, from the mildest order to the hardest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(in crate::state) enum Dismissal {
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
    /// An evicted key node that has joined a restored control. From format 7.
    Rejoined(NodeId),
}

pub(in crate::state) fn dismissal(view: &ClusterView, id: NodeId) -> Option<Dismissal> {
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
    /// A node that was added later counts as having had its first disk.
    pub(in crate::state) fn node(&self, id: NodeId) -> NodeBaseline {
        let first = NodeBaseline { incarnation: Incarnation::FIRST, ..Default::default() };
        self.nodes.get(&id).copied().unwrap_or(first)
    }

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

impl Recovery {
    /// The access keys and the admins that `lost` has withdrawn, and control still has.
    pub(in crate::state) fn withdrawn_in(
        &self,
        view: &ClusterView,
        lost: &ClusterView,
    ) -> (Vec<String>, Vec<String>) {
        let Some(base) = self.baseline_of(lost.revision) else { return Default::default() };
        let keys = base
            .access_keys
            .iter()
            .filter(|id| view.access_keys.contains_key(*id) && !lost.access_keys.contains_key(*id));
        let admins = base.admins.iter().filter(|(name, hash)| {
            let has_it = |it: &ClusterView| it.admins.get(*name) == Some(hash);
            hash.is_some() && has_it(view) && !has_it(lost)
        });
        (keys.cloned().collect(), admins.map(|(name, _)| name.clone()).collect())
    }

    /// Whether a view that is not the newest has something that control must not miss. It can if
    /// control has lost two parts of its log, of which neither follows from the other.
    pub(in crate::state) fn adds_to_newest_view(
        &self,
        view: &ClusterView,
        members: &Members,
        lost: &ClusterView,
    ) -> bool {
        self.baseline_of(lost.revision).is_some()
            && (self.withdrawn_in(view, lost) != Default::default()
                || lost.nodes.keys().any(|id| !members.contains_key(id)))
    }

    fn name_lost_settings(&mut self, cx: &mut Context, base: &Settings, theirs: &Settings) {
        let mine = &cx.view.settings;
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
            self.name_lost_order(cx, Subject::Settings, advice);
        }
    }

    fn name_lost_limits(&mut self, cx: &mut Context, base: &Baseline, lost: &ClusterView) {
        for (&id, theirs) in &lost.tenants {
            let Some(mine) = cx.view.tenants.get(&id).cloned() else { continue };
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
                self.name_lost_order(cx, Subject::Quota(id), advice);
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
                self.name_lost_order(cx, Subject::Pace(id), advice);
            }
        }
    }

    fn name_lost_order(&mut self, cx: &mut Context, subject: Subject, advice: String) {
        if self.recall_mut().lost_orders.insert(subject, advice.clone()).as_ref() != Some(&advice) {
            let (action, about) = match subject {
                Subject::Quota(id) | Subject::Pace(id) => ("lost-order", About::Tenant(id)),
                Subject::Settings | Subject::Voter(_) => ("lost-order", About::Cluster),
                Subject::Rejoined(_) => (REJOINED, About::Cluster),
            };
            cx.audit(CLUSTER_ACTOR, action, about, advice);
        }
    }

    /// The lost orders that this command decides, if it is obeyed.
    pub(in crate::state) fn lost_orders_decided_by(
        &self,
        view: &ClusterView,
        keys: &Keys,
        command: &Command,
    ) -> Vec<Subject> {
        match command {
            _ if self.recall.as_ref().is_none_or(|it| it.lost_orders.is_empty()) => Vec::new(),
            Command::Administer(Administer { change, .. }) => match change {
                Administration::Settings(_) => vec![Subject::Settings],
                Administration::SetQuota { tenant, .. } => {
                    Vec::from_iter(keys.tenant_named(view, tenant).map(Subject::Quota))
                }
                Administration::OpenIncident(stolen) => {
                    Vec::from_iter(stolen.node().map(Subject::Rejoined))
                }
                _ => Vec::new(),
            },
            // The cluster's own eviction does not say in whose hands the node is.
            Command::ChangeNode { order, node, .. } if order.actor == CLUSTER_ACTOR => {
                vec![Subject::Voter(*node)]
            }
            Command::ChangeNode { node, .. } => {
                vec![Subject::Voter(*node), Subject::Rejoined(*node)]
            }
            Command::Steer { tenants, .. } => tenants.iter().copied().map(Subject::Pace).collect(),
            _ => Vec::new(),
        }
    }

    pub(in crate::state) fn forget_lost_orders(&mut self, decided: Vec<Subject>) {
        decided.iter().for_each(|subject| _ = self.recall_mut().lost_orders.remove(subject));
    }

    /// The lost orders that control has not taken back, and about which no operator has decided since.
    pub fn lost_orders(&self, view: &ClusterView) -> impl Iterator<Item = Blocker> {
        let orders = self.recall.iter().flat_map(|recall| &recall.lost_orders);
        let open = orders.filter(|(subject, _)| match subject {
            Subject::Settings | Subject::Rejoined(_) => true,
            Subject::Voter(id) => dismissal(view, *id).is_none(),
            Subject::Quota(id) | Subject::Pace(id) => !view.tenants[id].is_emptied(),
        });
        let why = "Control lost an order with a key voter, and has not taken it back.";
        open.map(move |(subject, advice)| match subject {
            Subject::Rejoined(id) => Blocker::new(REJOINED, advice).on(&view.nodes[id].name),
            _ => Blocker::new("order-lost", format!("{why} {advice}")),
        })
    }

    /// Names the changes of settings and limits that only the lost part of the log has.
    pub(in crate::state) fn name_lost_orders(
        &mut self,
        cx: &mut Context,
        base: &Baseline,
        lost: &ClusterView,
    ) {
        self.name_lost_settings(cx, &base.settings, &lost.settings);
        self.name_lost_limits(cx, base, lost);
    }

    pub(in crate::state) fn name_lost_eviction(&mut self, cx: &mut Context, id: NodeId) {
        let name = quoted(&cx.view.nodes[&id].name);
        let advice = format!(
            "{name} was evicted. Run `keyfall node evict {name}`, or to keep it, \
                     `keyfall node resume {name}`."
        );
        self.name_lost_order(cx, Subject::Voter(id), advice);
    }

    /// Only an operator knows whether that node is in the wrong hands, so control asks.
    pub(in crate::state) fn name_rejoined_node(&mut self, cx: &mut Context, id: NodeId) {
        let name = quoted(&cx.view.nodes[&id].name);
        let advice = format!(
            "{name} was evicted after the backup, and joined the restored control. It may have got \
             keys that were made after its eviction. If it may be in the wrong hands, run \
             `keyfall incident open --key-node {name}`. Otherwise confirm its eviction with \
             `keyfall node evict {name}`."
        );
        self.name_lost_order(cx, Subject::Rejoined(id), advice);
    }
}
