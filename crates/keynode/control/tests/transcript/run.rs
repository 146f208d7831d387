//! One seeded run: it applies commands as a replica does, and notes what each did.

use std::collections::BTreeMap;
use std::fmt::Debug;
use std::time::Duration;

use keyfall_control::report::{self, Reporter};
use keyfall_control::state::{Backup, Command, KeyCommand, Outcome, State};
use keyfall_disk::Format;
use keyfall_proto::keys::CREDENTIAL_KEY;
use keyfall_proto::lease::{ClusterId, DiskMark};
use keyfall_proto::settings::Genesis;
use keyfall_proto::view::ClusterView;
use keyfall_types::{FormatVersion, NodeId, TenantId, Timestamp, to_marked};
use rand::rngs::StdRng;
use rand::seq::IteratorRandom;
use rand::{RngExt, SeedableRng};

use crate::nodes::founder;
use crate::thief::Thieves;

pub struct Run {
    pub state: State,
    pub rng: StdRng,
    pub now: Timestamp,
    pub term: u64,
    /// The disk that each node has now.
    pub disks: BTreeMap<NodeId, DiskMark>,
    /// Disks that were taken out or copied, and may come back.
    pub spare_disks: Vec<(NodeId, DiskMark)>,
    /// The views that disks had stored when control last went back.
    pub lost_views: Vec<ClusterView>,
    pub earlier_states: Vec<State>,
    pub earlier_orders: Vec<Command>,
    /// For each command: its kind, its fate, and a hash of the reply and the encoded state.
    pub transcript: Vec<String>,
    pub thieves: Option<Thieves>,
}

impl Run {
    pub fn on(state: State, now: Timestamp, seed: u64) -> Self {
        let (disks, spare_disks, lost_views, earlier_states, earlier_orders, transcript) =
            Default::default();
        Self {
            term: state.recovery.term().max(1),
            state,
            rng: StdRng::seed_from_u64(seed),
            now,
            disks,
            spare_disks,
            lost_views,
            earlier_states,
            earlier_orders,
            transcript,
            thieves: None,
        }
    }

    pub fn found(format: FormatVersion, seed: u64) -> Self {
        let mut run = Self::on(State::default(), Timestamp(1 << 40), seed * 100 + format.0 as u64);
        run.state.view.format = format;
        let ids = Vec::from_iter((1..=3).chain(11..15 + run.below(4) as u32).map(NodeId));
        let nodes = ids.iter().copied().map(founder).collect();
        let genesis = Genesis { nodes, ..Genesis::default() };
        run.apply(Command::Found { cluster: ClusterId(1), genesis });
        ids.into_iter().for_each(|id| run.start(id));
        if run.one_in(2) {
            run.earlier_states.push(run.state.clone());
            let key = KeyCommand::AddClusterKey(CREDENTIAL_KEY, run.fingerprint());
            run.apply(Command::Keys(key));
        }
        run.create_tenants();
        run
    }

    pub fn step(&mut self) {
        let longest_ms = if self.one_in(30) { 2_000_000 } else { 900 };
        let passed = Duration::from_millis(self.below(longest_ms));
        self.now = self.now.plus(passed);
        match self.below(100) {
            0..25 => self.node_speaks(),
            25..60 => self.operator_orders(),
            60..88 => self.leader_acts(),
            88..92 => self.finish_jobs(),
            _ => self.disaster_or_recovery(),
        }
        if self.one_in(10) {
            self.note_reports();
        }
    }

    /// Skips a command that the cluster's format cannot hold, as a leader would.
    pub fn apply(&mut self, command: Command) -> Option<Outcome> {
        let logged = || postcard::from_bytes(&postcard::to_stdvec(&command)?);
        let command: Command = self.state.format().coding(logged).ok()?;
        if self.state.format() >= FormatVersion::V2 {
            self.state.clock.run_until(self.now);
        }
        self.state.enter_term(self.term, self.now);
        let snapshot = self.one_in(8).then(|| Backup(self.state.clone()).encode());
        let before = self.state.clone();
        let reply = self.state.apply(self.now, command.clone());
        if let Some(thieves) = &mut self.thieves {
            thieves.watch(&before, reply.is_ok().then_some(&command), &self.state);
        }
        if let Some(snapshot) = snapshot {
            let Backup(mut replica) = Backup::decode(&snapshot).unwrap();
            assert_eq!(to_marked(&replica.apply(self.now, command.clone())), to_marked(&reply));
            assert!(replica == self.state, "a snapshot lost something that {command:?} needs");
        }
        self.state.recovery.note_term(&self.state.view, self.term);
        let hash = blake3::hash(&[to_marked(&reply), Backup(self.state.clone()).encode()].concat());
        let fate = if reply.is_ok() { "accepted" } else { "refused" };
        self.transcript.push(format!("{} {fate} {hash}", kind_of(&command)));
        reply.ok()
    }

    /// What operators and nodes would be told now.
    pub fn note_reports(&mut self) {
        let (state, (loads, waits, silences, searches)) = (&self.state, Default::default());
        let voters = state.view.key_voters().map(|id| (id, state.view.nodes[&id].incarnation));
        let reporter = Reporter {
            state: state.clone(),
            now: self.now,
            leader: NodeId(1),
            reader: None,
            reliefs: BTreeMap::new(),
            voters: voters.collect(),
            loads,
            waits,
            silences,
            searches,
        };
        let mut hasher = blake3::Hasher::new();
        let mut add = |report: &dyn Debug| _ = hasher.update(format!("{report:?}").as_bytes());
        add(&(reporter.cluster_status(), reporter.nodes(), reporter.incidents()));
        add(&(
            reporter.tenants(),
            state.webhook.webhook_state(),
            state.backups.backup_infos(&state.keys),
            state.progress(),
        ));
        for command in self.earlier_orders.iter().rev().take(5) {
            add(&state.orders.has_obeyed(&state.view, command));
            if let Command::CreateTenants { order, .. } | Command::ChangeKeys { order, .. } =
                command
            {
                let name = String::from("tenant-1");
                add(&(
                    state.orders.all_tenants_meant(&state.view, &state.keys, order),
                    state.tenant_meant(order, &name),
                ));
                add(&state.orders.check_repeated_creation(
                    &state.view,
                    &state.keys,
                    order,
                    &[name],
                ));
            }
        }
        for &id in state.view.nodes.keys() {
            add(&(
                state.recovery.may_have_forgotten_view_of(&state.view, &state.members, id),
                state.recovery.has_gone_back_without(&state.members, id),
            ));
            add(&(state.has_outlived_its_control(id), state.members.has_witness(&state.view, id)));
            for (view, disk) in self.lost_views.iter().zip(self.disks.get(&id)) {
                add(&state.loss_shown_by(*disk, view));
            }
        }
        add(&(
            state.jobs_to_advance(self.now),
            state.keys.tenants_to_rekey(&state.view, &state.jobs, &state.backups, self.now),
        ));
        add(&(
            state.keys.due_cluster_key(&state.view, &state.recovery),
            state.may_forget(state.view.revision),
            state.era(),
        ));
        for &id in state.view.tenants.keys() {
            add(&(reporter.tenant_status(id), report::access_keys(state, id)));
            add(&(
                report::keys(state, id),
                state.log_bounds(id),
                state.evidence.exposure_list(&state.view, &state.keys, id, None),
            ));
            for summary in report::certificate_summaries(state, &[id]) {
                add(&report::certificate(state, summary.serial));
                add(&state.worded_addenda(summary.serial));
            }
        }
        self.transcript.push(format!("Reports read {}", hasher.finalize()));
    }

    pub fn below(&mut self, end: u64) -> u64 {
        self.rng.random_range(0..end)
    }

    pub fn one_in(&mut self, count: u64) -> bool {
        self.below(count) == 0
    }

    pub fn maybe<T>(&mut self, value: T) -> Option<T> {
        self.one_in(2).then_some(value)
    }

    pub fn pick<T>(&mut self, choices: impl IntoIterator<Item = T>) -> T {
        self.any(choices).unwrap()
    }

    pub fn any<T>(&mut self, choices: impl IntoIterator<Item = T>) -> Option<T> {
        Vec::from_iter(choices).into_iter().choose(&mut self.rng)
    }

    pub fn node(&mut self) -> NodeId {
        self.pick(self.state.view.nodes.clone().keys().copied())
    }

    /// Any node, if none is down.
    pub fn down_node(&mut self) -> NodeId {
        let down = self.state.view.nodes.iter().filter(|(_, node)| !node.up);
        self.any(Vec::from_iter(down.map(|(id, _)| *id))).unwrap_or_else(|| self.node())
    }

    pub fn tenant(&mut self) -> TenantId {
        self.any(self.state.view.tenants.clone().keys().copied()).unwrap_or_default()
    }
}

/// The name of the variant, and of the one inside it for a command that only wraps others.
fn kind_of(command: &Command) -> String {
    let name = |value: &dyn Debug| {
        String::from_iter(format!("{value:?}").chars().take_while(char::is_ascii_alphabetic))
    };
    let inner = match command {
        Command::Restore(_) => return "Restore".into(),
        Command::Recall(_) => return "Recall".into(),
        Command::Administer(it) => name(&it.change),
        Command::ChangeKeys { change, .. } => name(change),
        Command::ChangeNode { change, .. } => name(change),
        Command::Keys(it) => name(it),
        Command::DeleteTenant(it) => name(it),
        Command::Plan(steps) if !steps.is_empty() => name(&steps[0]),
        Command::Notices(notices) => name(&notices[0]),
        _ => return name(command),
    };
    format!("{}/{inner}", name(command))
}
