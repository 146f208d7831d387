//! The answer to a theft. The leader does the work, and this decides when each step has ended.

use std::collections::BTreeSet;
use std::sync::Arc;

use keyfall_proto::control::ControlResult;
use keyfall_proto::operator::{Incident, Order};
use keyfall_proto::view::{Act, ClusterView, Stolen, Theft, TheftStep};
use keyfall_types::{FormatVersion, NodeId};

use super::audit::About;
use super::context::Context;
use super::{access, invalid};

/// Incidents are bounded, since every node stores them with its view.
const MAX_INCIDENTS: usize = 1000;

pub(super) fn theft_mut(view: &mut ClusterView, number: u64) -> &mut Theft {
    Arc::make_mut(&mut view.thefts[&number])
}

fn next_incident(view: &ClusterView) -> u64 {
    view.thefts.get_max().map_or(1, |(last, _)| last + 1)
}

/// The entries of the tokens that may work. Format 7 overlooks those that a restore lacked.
fn tokens(view: &ClusterView) -> Vec<String> {
    let counts = |name: &str| view.format >= FormatVersion::V8 || view.admins.contains_key(name);
    view.tokens().filter(|(name, _)| counts(name)).map(|(_, entry)| entry.clone()).collect()
}

/// Call this after an operator has removed a token, so that a rotation may follow at once.
pub(super) fn note_token_removal(view: &mut ClusterView) {
    let step = TheftStep::AdminTokens;
    let ending =
        view.open_thefts().filter(|(_, it)| it.awaits(step) && has_only_own_token(view, it));
    for number in Vec::from_iter(ending.map(|(number, _)| number)) {
        count_shown_secrets(view, number);
    }
}

/// Call this before the step `admin-tokens` is done. The thief's last token may have gone in another
/// way than by a removal, as in a restore.
pub(super) fn note_end_of_stolen_tokens(view: &mut ClusterView, number: u64) {
    if view.format >= FormatVersion::V8 && !view.thefts[&number].counts_shown_secrets {
        count_shown_secrets(view, number);
    }
}

/// Every secret made so far counts as stolen, since a stolen token could show it.
fn count_shown_secrets(view: &mut ClusterView, number: u64) {
    let (version, format) = (access::leak_credential_key(view), view.format);
    let theft = theft_mut(view, number);
    theft.suspect_secrets_of(version);
    theft.counts_shown_secrets = format >= FormatVersion::V8;
}

/// Whatever was made until now counts as stolen, and so is replaced from now on.
pub(super) fn contain(view: &mut ClusterView, number: u64) {
    let (revision, version) = (view.next_revision(), access::leak_credential_key(view));
    let tokens = tokens(view);
    let theft = theft_mut(view, number);
    theft.suspect_tokens(tokens.iter());
    theft.contain(revision, version);
}

pub(super) fn note_pki_step_in_incidents(view: &mut ClusterView, step: &str) {
    for number in Vec::from_iter(view.open_thefts().map(|(number, _)| number)) {
        theft_mut(view, number).note_pki_step(step);
    }
}

/// The thefts of this disk's node, closed ones too, since the disk stays with the thief.
pub(super) fn thefts_of_node(
    view: &ClusterView,
    disk: NodeId,
) -> impl Iterator<Item = (u64, &Theft)> {
    let all = view.thefts.iter().map(|(number, it)| (*number, &**it));
    all.filter(move |(_, it)| it.missing_node() == Some(disk.node().first_disk()))
}

/// An operator says that no thief has the node any longer. Nothing else ends a theft.
pub(super) fn note_return_of_stolen(cx: &mut Context, actor: &str, disk: NodeId) {
    if cx.view.format < FormatVersion::V8 {
        return;
    }
    for number in Vec::from_iter(thefts_of_node(cx.view, disk).map(|(number, _)| number)) {
        theft_mut(cx.view, number).note_return();
        let detail = format!("incident {number}: {}", cx.view.nodes[&disk].node_name());
        cx.audit(actor, "stolen-node-back", About::Cluster, detail);
    }
}

/// Format 7 takes any end of a departure for that word, also the cluster's own.
pub(super) fn note_return_in_format_7(view: &mut ClusterView, disk: NodeId) {
    let closed = thefts_of_node(view, disk)
        .filter(|(_, it)| !it.is_open() && view.format < FormatVersion::V8);
    for number in Vec::from_iter(closed.map(|(number, _)| number)) {
        theft_mut(view, number).note_return();
    }
}

/// Whether an open incident keeps the node out, so that no order may let it back.
pub(super) fn is_kept_out_as_stolen(view: &ClusterView, disk: NodeId) -> bool {
    thefts_of_node(view, disk).any(|(_, it)| it.is_open() && !it.is_left_uncontained())
}

/// Whether the node's word on its disk counts for nothing, since a thief may say anything.
pub(super) fn is_word_void(view: &ClusterView, disk: NodeId) -> bool {
    view.format >= FormatVersion::V8 && view.is_with_thief(disk)
}

/// The open incident that answers a report of this theft. After a waiver of the first step the stolen
/// thing has gone on getting secrets, which that incident does not replace.
pub(super) fn answer_to(view: &ClusterView, stolen: &Stolen) -> Option<u64> {
    let answers = |it: &Theft| {
        it.stolen() == stolen && !(it.is_left_uncontained() && view.format >= FormatVersion::V8)
    };
    view.open_thefts().find(|(_, it)| answers(it)).map(|(number, _)| number)
}

/// Takes the reason and the time from a further report of the same theft.
pub(super) fn amend_incident(cx: &mut Context, order: &Order, number: u64) {
    let theft = &cx.view.thefts[&number];
    let is_news = |it: &&Incident| {
        let known = theft.cause();
        it.reason.is_some() && it.reason != known.reason
            || it.leaked_at.is_some() && it.leaked_at != known.leaked_at
    };
    let news = order.incident.as_deref().filter(is_news);
    let Some(mut later) = news.filter(|_| cx.view.format >= FormatVersion::V8).cloned() else {
        return;
    };
    // Jobs that have begun keep their time, so the incident must not show another.
    let have_jobs_begun = theft.is_contained() && theft.steps().contains(&TheftStep::TenantKeys);
    cx.audit(&order.actor, "repeat-incident", About::Cluster, format!("incident {number}{later}"));
    later.leaked_at.take_if(|_| have_jobs_begun);
    theft_mut(cx.view, number).amend(&later);
}

/// Call this whenever a theft of format 7 may have come into the view.
pub(super) fn bring_thefts_to_format(view: &mut ClusterView) {
    if view.format >= FormatVersion::V8 {
        for (number, mut theft) in view.thefts.clone() {
            Arc::make_mut(&mut theft).enter_format_8();
            if theft != view.thefts[&number] {
                view.thefts.insert(number, theft);
            }
        }
    }
}

/// Merges a theft that a disk remembers. If control has used its number for another theft, it gets
/// a new one.
pub(super) fn recall_theft(view: &mut ClusterView, number: u64, theirs: &Arc<Theft>) {
    for (known, mine) in view.thefts.clone() {
        let mut merged = Theft::clone(&mine);
        if merged.merge(theirs) {
            if merged != *mine {
                view.thefts.insert(known, Arc::new(merged));
            }
            return;
        }
    }
    view.thefts.insert(number.max(next_incident(view)), theirs.clone());
    bring_thefts_to_format(view);
}

/// `backups` has the places of the backups that exist now.
pub(super) fn add_incident(
    cx: &mut Context,
    order: &Order,
    stolen: Stolen,
    backups: BTreeSet<String>,
) -> ControlResult<()> {
    if cx.view.thefts.len() >= MAX_INCIDENTS {
        let is_needed = |it: &Theft| {
            it.is_open() || cx.view.format >= FormatVersion::V8 && it.missing_node().is_some()
        };
        let closed = cx.view.thefts.iter().find(|(_, it)| !is_needed(it)).map(|it| *it.0);
        let Some(oldest) = closed else { return invalid("too many incidents are open") };
        cx.view.thefts.remove(&oldest);
    }
    let number = next_incident(cx.view);
    let cause = order.incident.as_ref().map(ToString::to_string).unwrap_or_default();
    let detail = format!("incident {number}: {} is stolen{cause}", cx.view.name_of_stolen(&stolen));
    cx.audit(&order.actor, "open-incident", About::Cluster, detail);
    let opened = Act { incident: order.incident.clone(), ..cx.clock.act(order) };
    let mut theft = Theft::new(stolen, opened, backups);
    if cx.view.format >= FormatVersion::V8 {
        theft.enter_format_8();
    }
    theft.suspect_tokens(tokens(cx.view).iter());
    cx.view.thefts.insert(number, Arc::new(theft));
    Ok(())
}

/// Whether the thief is shut out and has no token left. A stolen token can add others, so only a
/// sole one is known to be the operator's.
pub(super) fn has_only_own_token(view: &ClusterView, theft: &Theft) -> bool {
    let tokens = tokens(view);
    theft.is_contained() && tokens.len() <= 1 && !tokens.iter().any(|it| theft.may_have_token(it))
}
