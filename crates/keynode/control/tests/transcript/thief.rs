//! A thief for each report of a theft, beside random commands and restores.
//!
//! The thief keeps every secret that existed until the incident's first step ended. It takes from
//! control only which steps have ended, and which secrets exist. Control must never claim more than
//! the thief has lost.

use std::collections::BTreeSet;
use std::time::Duration;

use keyfall_control::state::{CLUSTER_ACTOR, Command, FreshKey, KeyCommand, KeyOrder, State, Step};
use keyfall_proto::operator::*;
use keyfall_proto::view::{Stolen, Theft, TheftStep};
use keyfall_types::{FormatVersion, KeyVersion, NodeId, TenantId};

use crate::restores::{answer, believed, restore};
use crate::run::Run;

const STEPS: usize = 300;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Finding {
    StepClaimsTooMuch,
    StolenSecretNotAtRisk,
    ClosedOverStolenDataKeys,
    WaiverChangedAFact,
    TheftForgotten,
    StolenNodeRejoined,
    CertificateOmitsTheft,
    ThiefsWordSigned,
    RoutineCertificateOfStolenKey,
    KeptKeyDestroyed,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Secret {
    /// For a storage node, the data keys that this version wraps.
    Key(TenantId, KeyVersion),
    Token(String),
    AccessKey(TenantId, String),
    Webhook(KeyVersion),
}

impl Secret {
    fn all_in(state: &State) -> BTreeSet<Self> {
        let State { view, clock, .. } = state;
        let tenants = view.tenants.iter();
        let keys = tenants.flat_map(|(id, it)| it.live_keys.keys().map(|key| Self::Key(*id, *key)));
        let working = view
            .access_keys
            .iter()
            .filter(|it| !clock.has_access_key_expired(view, it.0, clock.now()));
        let webhook = state.webhook.webhook_state().webhook;
        // A key node's file admits a token that a restored control has not taken over yet.
        let tokens = view.admins.values().flatten().chain(view.restoration.later_admins.values());
        keys.chain(tokens.cloned().map(Self::Token))
            .chain(working.map(|(id, key)| Self::AccessKey(key.tenant, id.clone())))
            .chain(webhook.map(|it| Self::Webhook(it.secret.credential_version)))
            .collect()
    }

    fn is_replaced_by(&self, step: TheftStep) -> bool {
        match self {
            Self::Key(..) => matches!(step, TheftStep::TenantKeys | TheftStep::DataKeys),
            Self::Token(_) => step == TheftStep::AdminTokens,
            Self::AccessKey(..) => step == TheftStep::AccessKeys,
            Self::Webhook(_) => step == TheftStep::Webhook,
        }
    }
}

struct Thief {
    stolen: Stolen,
    /// The incident that the report was answered with.
    incident: u64,
    /// Those that still work, unless an admin has chosen to keep them.
    secrets: BTreeSet<Secret>,
    /// What a stolen token could show. The steps count these only once `admin-tokens` is done.
    shown: BTreeSet<Secret>,
    /// Destroyed ones too.
    keys: BTreeSet<(TenantId, KeyVersion)>,
    is_back: bool,
}

fn is_waived_by_admin(theft: &Theft, step: TheftStep) -> bool {
    theft.end_of(step).is_some_and(|end| end.act.actor != CLUSTER_ACTOR)
}

fn at_risk(state: &State, at: &State) -> BTreeSet<String> {
    let by_tenant = state.access.access_keys_at_risk(&state.view, &at.clock, at.clock.now());
    by_tenant.into_values().flatten().collect()
}

impl Thief {
    fn has(&self, disk: NodeId) -> bool {
        !self.is_back && self.stolen.node() == Some(disk.node().first_disk())
    }

    fn take(&mut self, secrets: &BTreeSet<Secret>) {
        self.secrets.extend(secrets.iter().cloned());
        self.keys.extend(secrets.iter().filter_map(|it| match it {
            Secret::Key(tenant, version) => Some((*tenant, *version)),
            _ => None,
        }));
    }

    fn follow(&mut self, before: &State, after: &State, live: &BTreeSet<Secret>) {
        let theft = &after.view.thefts[&self.incident];
        if before.view.thefts.get(&self.incident).is_none_or(|it| it.awaits(it.steps()[0])) {
            self.take(live);
        }
        self.secrets.retain(|it| live.contains(it));
        self.shown.retain(|it| live.contains(it));
        if self.secrets.iter().any(|it| it.is_replaced_by(TheftStep::AdminTokens)) {
            let is_shown = |it: &&Secret| matches!(it, Secret::AccessKey(..) | Secret::Webhook(_));
            self.shown.extend(live.iter().filter(is_shown).cloned());
        }
        if theft.end_of(TheftStep::AdminTokens).is_some_and(|end| end.waiver.is_none()) {
            self.secrets.append(&mut self.shown);
        }
    }

    fn judge_steps(&self, state: &State, found: &mut BTreeSet<Finding>) {
        let theft = &state.view.thefts[&self.incident];
        let keeps = |step| self.secrets.iter().any(|it| it.is_replaced_by(step));
        for &step in theft.steps() {
            if !theft.awaits(step) && !is_waived_by_admin(theft, step) && keeps(step) {
                found.insert(Finding::StepClaimsTooMuch);
            }
        }
        let has_no_step = !theft
            .steps()
            .iter()
            .any(|it| Secret::Key(TenantId(0), KeyVersion(0)).is_replaced_by(*it));
        if !theft.is_open() && has_no_step && keeps(TheftStep::DataKeys) {
            found.insert(Finding::ClosedOverStolenDataKeys);
        }
        let listed = at_risk(state, state);
        let is_unlisted =
            |it: &Secret| matches!(it, Secret::AccessKey(_, id) if !listed.contains(id));
        if theft.is_contained() && self.secrets.iter().any(is_unlisted) {
            found.insert(Finding::StolenSecretNotAtRisk);
        }
    }

    fn judge_disks(&self, before: &State, after: &State, found: &mut BTreeSet<Finding>) {
        let disks = Vec::from_iter(after.view.nodes.keys().copied().filter(|id| self.has(*id)));
        for &disk in &disks {
            if !after.view.is_with_thief(disk) {
                found.insert(Finding::TheftForgotten);
            }
            if before.view.is_evicted(disk) && !after.view.is_evicted(disk) {
                found.insert(Finding::StolenNodeRejoined);
            }
        }
        for (serial, facts) in after.evidence.destructions() {
            let addenda = after.evidence.addenda_of(*serial);
            let new = &addenda[before.evidence.addenda_of(*serial).len()..];
            if new.iter().any(|it| self.has(it.disk.0) && it.outcome == DiskOutcome::Erased) {
                found.insert(Finding::ThiefsWordSigned);
            }
            let had = |it: &KeyVersion| self.keys.contains(&(facts.tenant, *it));
            let earlier = before.evidence.destructions().get(serial);
            if earlier.is_none()
                && !matches!(self.stolen, Stolen::StorageNode(_))
                && !after.view.tenants[&facts.tenant].is_emptied()
                && (facts.versions.iter())
                    .any(|it| had(it) && after.keys.was_revoked_by_routine(facts.tenant, *it))
            {
                found.insert(Finding::RoutineCertificateOfStolenKey);
            }
            let is_new = facts.issued.is_some() && earlier.is_none_or(|it| it.issued.is_none());
            let is_told = |id: &NodeId| {
                addenda
                    .iter()
                    .any(|it| it.disk.0 == *id && matches!(it.outcome, DiskOutcome::Stolen(_)))
            };
            // An evicted disk may have left before the key was made.
            let mut members = disks.iter().filter(|id| !after.view.is_evicted(**id));
            let mut listed = facts.evicted.iter().filter(|id| self.has(**id));
            if is_new && !(members.all(is_told) && listed.all(is_told)) {
                found.insert(Finding::CertificateOmitsTheft);
            }
        }
    }
}

#[derive(Default)]
pub struct Thieves {
    all: Vec<Thief>,
    /// The versions whose destruction an admin has cancelled.
    kept: BTreeSet<(TenantId, KeyVersion)>,
    found: BTreeSet<Finding>,
}

impl Thieves {
    /// `command` is `None` if control refused it.
    pub fn watch(&mut self, before: &State, command: Option<&Command>, after: &State) {
        let live = Secret::all_in(after);
        if let Some(command) = command.filter(|it| !before.orders.has_obeyed(&before.view, it)) {
            self.hear(before, command, after, &live);
        }
        for thief in &mut self.all {
            thief.follow(before, after, &live);
            thief.judge_steps(after, &mut self.found);
            thief.judge_disks(before, after, &mut self.found);
        }
        self.kept.retain(|(tenant, version)| {
            let order = &after.keys.tenants()[tenant].versions[version].destroy;
            if order.as_ref().is_some_and(|it| it.ordered.actor == CLUSTER_ACTOR) {
                self.found.insert(Finding::KeptKeyDestroyed);
            }
            order.is_none()
        });
    }

    /// A restore forgets which destructions were cancelled, and asks the operator again.
    fn watch_restore(&mut self, lost: &State, restored: &State) {
        let live = Secret::all_in(restored);
        self.kept.clear();
        for thief in &mut self.all {
            thief.follow(lost, restored, &live);
            thief.judge_steps(restored, &mut self.found);
        }
    }

    fn hear(&mut self, before: &State, command: &Command, after: &State, live: &BTreeSet<Secret>) {
        match command {
            Command::Administer(Administer { change, .. }) => match change {
                Administration::OpenIncident(stolen) => self.add(stolen, after, live),
                Administration::WaiveSteps(waiver) => self.judge_waiver(before, waiver, after),
                Administration::WaiveAccessKeys(_) => {
                    let (was, is) = (at_risk(before, after), at_risk(after, after));
                    let is_kept = |it: &Secret| matches!(it, Secret::AccessKey(_, id) if was.contains(id) && !is.contains(id));
                    for thief in &mut self.all {
                        thief.secrets.retain(|it| !is_kept(it));
                        thief.shown.retain(|it| !is_kept(it));
                    }
                }
                _ => {}
            },
            Command::ChangeNode { node, change: NodeChange::Resume, .. } => {
                self.all.iter_mut().for_each(|thief| thief.is_back |= thief.has(*node));
            }
            Command::Destroy { tenant, versions, when: Destruction::Cancel, .. } => {
                let revoked = after.view.tenants[tenant].revoked_versions();
                let meant = revoked.filter(|it| versions.is_empty() || versions.contains(it));
                self.kept.extend(meant.map(|version| (*tenant, version)));
            }
            _ => {}
        }
    }

    /// A report is only a repeat if the stolen thing has been kept from all later secrets.
    fn add(&mut self, stolen: &Stolen, state: &State, live: &BTreeSet<Secret>) {
        let answer = state.view.thefts.iter().rfind(|(_, it)| it.stolen() == stolen);
        let (&incident, theft) = answer.expect("a report has an incident");
        if theft.end_of(theft.steps()[0]).is_none_or(|end| end.waiver.is_some()) {
            let (secrets, shown, keys, is_back) = Default::default();
            let mut thief =
                Thief { stolen: stolen.clone(), incident, secrets, shown, keys, is_back };
            thief.take(live);
            self.all.push(thief);
        }
    }

    fn judge_waiver(&mut self, before: &State, waiver: &StepWaiver, after: &State) {
        let keeps_facts = before.view.thefts.iter().all(|(number, was)| {
            let is = &after.view.thefts[number];
            let mut tokens = after.view.admins.values().flatten();
            let is_untouched = |step: &TheftStep| is.end_of(*step) == was.end_of(*step);
            is.missing_node() == was.missing_node()
                && tokens.all(|it| is.may_have_token(it) >= was.may_have_token(it))
                && is.steps().iter().all(|step| {
                    is_untouched(step) || *number == waiver.incident && waiver.steps.contains(step)
                })
        });
        if !keeps_facts || !at_risk(before, after).is_subset(&at_risk(after, after)) {
            self.found.insert(Finding::WaiverChangedAFact);
        }
    }
}

impl Run {
    fn administer(&mut self, change: Administration) {
        let order = Order { id: self.below(u64::MAX), ..Order::by("olga") };
        self.apply(Command::Administer(Administer { order, change }));
    }

    /// What the leader does for the incidents by itself.
    fn answer_thefts(&mut self) {
        for (number, theft) in self.state.view.thefts.clone() {
            theft.open_steps().for_each(|step| _ = self.apply(Command::FinishStep((number, step))));
            let state = self.state.clone();
            let due = state.keys.tenants_to_reprotect(&state.view, &state.view.thefts[&number]);
            let tenants = Vec::from_iter(due.into_iter().map(|id| {
                let version = state.view.tenants[&id].active.next();
                (id, Some(FreshKey { version, fingerprint: self.fingerprint() }))
            }));
            if !tenants.is_empty() {
                let order = Order { id: self.below(u64::MAX), ..Order::by(CLUSTER_ACTOR) };
                let change = KeyOrder::Reprotect { again: true };
                self.apply(Command::ChangeKeys { order, change, tenants });
            }
        }
        let State { keys, view, recovery, .. } = &self.state;
        if let Some(name) = keys.due_cluster_key(view, recovery).filter(|_| !self.one_in(3)) {
            let key = KeyCommand::AddClusterKey(name, self.fingerprint());
            self.apply(Command::Keys(key));
        }
    }

    fn new_token(&mut self) -> (String, String) {
        let name = format!("token-{}", self.below(u64::MAX));
        (name.clone(), blake3::hash(name.as_bytes()).to_string())
    }

    fn add_token(&mut self) {
        let (name, entry) = self.new_token();
        self.administer(Administration::SetAdmin { name, token_hash: Some(entry) });
    }

    /// Adds a token, and removes those that the step `admin-tokens` names.
    fn replace_tokens(&mut self) {
        let named = Vec::from_iter(self.state.view.token_names().map(String::from));
        self.add_token();
        for name in named {
            self.administer(Administration::SetAdmin { name, token_hash: None });
        }
    }

    /// A key node's incident, with backups and restores between its steps.
    fn step_of_tokens(&mut self) {
        match self.below(12) {
            0 if self.state.view.open_thefts().all(|it| !it.1.awaits(TheftStep::AdminTokens)) => {
                self.administer(Administration::OpenIncident(Stolen::KeyNode(NodeId(3))));
                let (incident, steps) =
                    (self.state.view.thefts.get_max().unwrap().0, vec![TheftStep::ShutOut]);
                let waiver = StepWaiver { incident, steps, reason: "a drill".into() };
                self.administer(Administration::WaiveSteps(waiver));
            }
            1 => self.add_token(),
            2 => self.replace_tokens(),
            3 | 4 => self.earlier_states.push(self.state.clone()),
            5 | 6 => self.lose_and_restore_control(),
            7 | 8 => {
                let (order, tenants) =
                    (self.order(), self.state.view.tenants.keys().copied().collect());
                let command = self.rotate_access_keys(order, tenants);
                self.apply(command);
            }
            _ => self.answer_thefts(),
        }
    }

    /// As the manual says, with a new token. The operator may first remove the old ones from the
    /// cluster's folder, and may give up a disk.
    fn lose_and_restore_control(&mut self) {
        let earlier = self.earlier_states.pop().filter(|_| self.one_in(2));
        let mut backup = earlier.unwrap_or_else(|| self.state.clone());
        let mut disks = believed(self, &backup);
        let (name, token_hash) = self.new_token();
        backup.view.restoration.restorer = Some(token_hash.clone());
        backup.view.restoration.later_admins.insert(name.clone(), token_hash.clone());
        if self.one_in(3) {
            backup.view.admins = backup.view.admins.keys().map(|it| (it.clone(), None)).collect();
        }
        let seed = self.below(u64::MAX);
        let given_up = if self.one_in(3) { disks.pop() } else { None };
        let mut run = restore(self, &backup, seed);
        disks.iter().for_each(|id| answer(&mut run, self, *id, &self.state.view));
        if let Some(node) = given_up.filter(|id| !self.state.view.is_with_thief(*id)) {
            let (order, change) = (Order::by(&name), NodeChange::Resume);
            run.apply(Command::ChangeNode { order, node, change });
        }
        if disks.is_empty() || run.state.view.awaits_disks() {
            return;
        }
        run.administer(Administration::AdoptAdmin { name, token_hash });
        self.thieves.as_mut().unwrap().watch_restore(&self.state, &run.state);
        (self.state, self.now, self.term) = (run.state, run.now, run.term);
        self.disks.extend(run.disks);
        self.earlier_states.clear();
        disks.into_iter().for_each(|id| self.start(id));
    }

    /// The transcript's own steps too seldom take an incident to its end.
    fn step_of_incident(&mut self) {
        let view = self.state.view.clone();
        let (order, tenants) = (self.order(), Vec::from_iter(view.tenants.keys().copied()));
        let theft = self.any(&view.thefts);
        let node = theft.and_then(|(_, it)| it.stolen().node()).unwrap_or_else(|| self.node());
        match (self.below(40), theft) {
            (0, _) => {
                let id = self.node();
                let id = self.pick([id, node]).node().first_disk();
                let kind = if view.is_storage(id) { Stolen::StorageNode } else { Stolen::KeyNode };
                self.administer(Administration::OpenIncident(kind(id)));
            }
            (1..4, Some((&incident, theft))) => {
                let steps = theft.open_steps().filter(|_| self.one_in(3)).collect();
                let waiver = StepWaiver { incident, steps, reason: "a drill".into() };
                self.administer(Administration::WaiveSteps(waiver));
            }
            (4..9, _) => self.answer_thefts(),
            (9..14, _) => self.finish_jobs(),
            (14, _) => {
                let command = self.rotate_access_keys(order, tenants);
                self.apply(command);
            }
            (15 | 16, _) => {
                let command = self.change_keys(order, &tenants);
                self.apply(command);
            }
            (17, _) => {
                let (tenant, when) = (self.tenant(), Destruction::Cancel);
                self.apply(Command::Destroy { order, tenant, versions: Vec::new(), when });
            }
            (18, _) => self.replace_tokens(),
            (19, _) => {
                self.apply(Command::Expire(vec![(node, self.state.members[&node].renewals)]));
                self.apply(Command::Plan(vec![Step::EvictSilent(node)]));
                self.finish_moves();
            }
            (20, _) => {
                self.start(node);
                self.apply(Command::DiskErased(node, self.state.view.nodes[&node].incarnation));
            }
            (21..26, _) => self.node_speaks(),
            (26..33, _) => self.operator_orders(),
            (33, _) if view.format >= FormatVersion::V8 => self.step_of_tokens(),
            _ => self.leader_acts(),
        }
    }
}

fn findings_of(format: FormatVersion, seed: u64, step: fn(&mut Run)) -> BTreeSet<Finding> {
    let mut run = Run::found(format, seed);
    run.thieves = Some(Thieves::default());
    run.earlier_states.clear();
    for _ in 0..STEPS {
        run.now = run.now.plus(Duration::from_millis(500));
        step(&mut run);
    }
    run.thieves.unwrap().found
}

fn seeds() -> std::ops::Range<u64> {
    let number = |name| std::env::var(name).ok().map(|it| it.parse().unwrap());
    number("FIRST_SEED").unwrap_or(0)..number("SEEDS").unwrap_or(40)
}

fn assert_nothing_is_found(step: fn(&mut Run)) {
    let all = seeds().map(|seed| (seed, findings_of(FormatVersion::NEWEST, seed, step)));
    assert_eq!(Vec::from_iter(all.filter(|(_, found)| !found.is_empty())), []);
}

#[test]
fn whatever_was_reported_stays_stolen_until_an_order_says_otherwise() {
    assert_nothing_is_found(Run::step_of_incident);
}

#[test]
fn no_restore_hides_a_stolen_token_or_the_secrets_that_it_has_shown() {
    assert_nothing_is_found(Run::step_of_tokens);
}

/// Format 7 keeps its rules for the replay of old logs, so it shows that the thief can find a fault.
#[test]
fn the_thief_finds_each_fault_of_format_7() {
    let mut found = BTreeSet::new();
    let finds_all = (0..400).any(|seed| {
        found.append(&mut findings_of(FormatVersion::V7, seed, Run::step_of_incident));
        found.len() > Finding::KeptKeyDestroyed as usize
    });
    assert!(finds_all, "it found only {found:?}");
}
