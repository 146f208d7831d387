//! A cluster whose nodes do only what a test tells them. Key nodes are 1 to 3, storage from 11.

use std::collections::BTreeMap;
use std::time::Duration;

use keyfall_control::planner::{self, Ages};
use keyfall_control::report::Reporter;
use keyfall_control::state::{
    Backup, BackupPiece, Command, DeletionStep, FreshKey, KeyOrder, MemoryPiece, NewTenant,
    Outcome, State,
};
use keyfall_disk::Format;
use keyfall_member::Memory;
use keyfall_proto::catalog::{RangeDescriptor, Span};
use keyfall_proto::control::{
    ControlResult, GroupFilled, KeyReport, NodeLoad, SurveyCounts, SurveyFinding, SweepTotals,
};
use keyfall_proto::lease::{CleanReport, ClusterId, DiskMark, Register, Registered, Renewal};
use keyfall_proto::operator::{
    Administer, Administration, Destruction, NodeChange, NodeInfo, Order,
};
use keyfall_proto::settings::{Founder, Genesis, SettingsChange};
use keyfall_proto::standing::Standing;
use keyfall_proto::view::{ClusterView, Code, KeyState, Membership, NodeKind, Rights, ViewUpdate};
use keyfall_types::*;

pub const TENANT: TenantId = TenantId(7);
pub const KEY_NODES: [u32; 3] = [1, 2, 3];

pub struct World {
    pub state: State,
    pub now: Timestamp,
    pub disks: BTreeMap<u32, DiskMark>,
    /// How long every node that is down has been silent, and every move has stalled.
    pub waited: Duration,
    /// What each node says with its renewals, if it has anything to say.
    pub standings: BTreeMap<u32, Standing>,
    /// Of a storage node's disk, on which each group takes one byte.
    pub disk_bytes: u64,
    /// What each deputy says with its load.
    pub shares: BTreeMap<NodeId, keyfall_proto::control::ShareReport>,
    zones: u32,
    /// Kept by deltas alone, and compared after every command.
    pub copy: ClusterView,
}

impl Ages for World {
    fn silence(&self, _: NodeId) -> Duration {
        self.waited
    }

    fn move_stall(&self, _: GroupId) -> Duration {
        self.waited
    }
}

impl World {
    /// Every node is up and in a zone of its own, and `TENANT` exists.
    pub fn new(storage: u32) -> Self {
        Self::in_zones(storage, u32::MAX)
    }

    pub fn in_zones(storage: u32, zones: u32) -> Self {
        Self::in_format(storage, zones, FormatVersion::NEWEST)
    }

    pub fn in_format(storage: u32, zones: u32, format: FormatVersion) -> Self {
        let (state, disks, waited, standings, copy) = Default::default();
        let mut world = Self {
            state,
            now: Timestamp(1000),
            disks,
            waited,
            standings,
            disk_bytes: 1 << 20,
            shares: BTreeMap::new(),
            zones,
            copy,
        };
        let ids = || KEY_NODES.into_iter().chain(11..11 + storage);
        let genesis =
            Genesis { nodes: ids().map(|id| world.founder(id)).collect(), ..Genesis::default() };
        world.state.view.format = format;
        world.apply(Command::Found { cluster: ClusterId(1), genesis }).unwrap();
        ids().for_each(|id| _ = world.start(id));
        let (name, access_key) = ("acme".into(), "KEY".into());
        let tenants = vec![NewTenant {
            id: TENANT,
            name,
            fingerprint: Fingerprint::default(),
            access_key,
            salt: [0; 16],
        }];
        world
            .apply(Command::CreateTenants { order: order(), credential_key: None, tenants })
            .unwrap();
        world.report_keys(&KEY_NODES);
        world
    }

    fn founder(&self, id: u32) -> Founder {
        let kind = if id < 10 { NodeKind::KeyVoter } else { NodeKind::Storage };
        let (id, node) = (NodeId(id), NodeId(id).node().first_disk().0);
        let (name, zone) = (format!("node-{node}"), format!("zone-{}", node % self.zones));
        let name =
            if id.is_further_disk() { format!("{name}/{}", id.disk().number()) } else { name };
        Founder { id, name, kind, address: String::new(), zone }
    }

    /// As through the log, so a command loses the fields that the cluster's format lacks.
    pub fn apply(&mut self, command: Command) -> ControlResult<Outcome> {
        let logged = || postcard::from_bytes(&postcard::to_stdvec(&command)?);
        let command = self.state.format().coding(logged).unwrap();
        let before = self.state.view.clone();
        let outcome = self.state.apply(self.now, command);
        let update = match before.revision {
            Revision(0) => ViewUpdate::Whole(self.state.view.clone()),
            _ => ViewUpdate::Delta(self.state.view.delta_since(&before)),
        };
        if before.revision != self.state.view.revision {
            self.copy = self.copy.updated(&update).unwrap();
        }
        assert!(self.copy == self.state.view, "the view changed without its revision or its delta");
        if self.state.jobs.contains_key(&TENANT) && !self.state.jobs.proven_jobs().contains(&TENANT)
        {
            let has_reason = self
                .state
                .jobs
                .unreported(&self.state.view, &self.state.jobs[&TENANT])
                .next()
                .is_some()
                || !self.reporter().destruction_blockers(TENANT).is_empty();
            assert!(has_reason, "a job waits, and names no blocker");
        }
        outcome
    }

    pub fn registration(&self, id: u32) -> Register {
        let Founder { name, kind, address, zone, .. } = self.founder(id);
        Register {
            steady: None,
            suspects_folder: false,
            forgoes_folder: false,
            place: self.standings.get(&id).and_then(|standing| standing.place),
            nonce: rand::random(),
            name,
            kind,
            address,
            zone,
            disk: self.disks.get(&id).copied(),
            follows: Some(
                self.state.view.nodes.get(&NodeId(id)).map_or(Start(0), |node| node.start),
            ),
            reads: FormatVersion::NEWEST,
            identity: None,
            host_proof: Default::default(),
            token: Default::default(),
        }
    }

    /// Registers with whatever `disks` holds for the node, and renews.
    pub fn start(&mut self, id: u32) -> Registered {
        let outcome = self.apply(Command::Register(NodeId(id), self.registration(id)));
        let Ok(Outcome::Registered(registered)) = outcome else { panic!("{outcome:?}") };
        self.disks.insert(id, registered.disk);
        assert!(self.renew(id, Vec::new(), None));
        registered
    }

    /// Loses control, and the storage nodes are found to remember nothing. None has started yet.
    pub fn restore(&mut self, backup: &State) {
        self.lose_control(backup);
        if self.state.view.awaits_disks() {
            backup.view.storage_members().for_each(|(id, _)| self.answer(id.0, Memory::default()));
        }
    }

    /// Control has read this from the disk that `disks` holds for the node.
    pub fn answer(&mut self, id: u32, memory: Memory) {
        let piece = BackupPiece { is_first: true, is_last: true, bytes: memory.encode() };
        let (node, nonce, disk) = (self.founder(id), rand::random(), self.disks.get(&id).copied());
        self.apply(Command::Recall(MemoryPiece { node, nonce, disk, piece })).unwrap();
    }

    pub fn add_access_key(&mut self, tenant: TenantId, id: &str) -> ControlResult<Outcome> {
        let (access_key, rights) =
            (id.into(), Rights { write: true, release_locks: false, terms: None });
        self.apply(Command::AddAccessKey {
            order: order(),
            tenant,
            access_key,
            rights,
            salt: [1; 16],
        })
    }

    /// Up to the job that destroys its keys.
    pub fn delete_tenant(&mut self, id: TenantId) {
        let order = order();
        let cleared = DeletionStep::Cleared((id, order.id));
        for step in [DeletionStep::Begin(order, id), cleared, DeletionStep::Emptied(id)] {
            _ = self.apply(Command::DeleteTenant(step));
        }
    }

    pub fn lose_control(&mut self, backup: &State) {
        self.lose_control_at(backup, Timestamp(1 << 40));
    }

    /// Every voter has lost its disk, and is restored.
    pub fn lose_control_at(&mut self, backup: &State, now: Timestamp) {
        self.restore_voters(backup, now, &KEY_NODES);
    }

    /// Every voter has lost its disk, and only these start again.
    pub fn restore_voters(&mut self, backup: &State, now: Timestamp, voters: &[u32]) {
        (self.state, self.copy, self.now) = (State::default(), Default::default(), now);
        let bytes = Backup(backup.clone()).encode();
        self.apply(Command::Restore(BackupPiece { is_first: true, is_last: true, bytes })).unwrap();
        voters.iter().for_each(|id| _ = self.wipe(*id));
    }

    /// The planner then makes the code's groups, if the cluster is large enough.
    pub fn set_code(&mut self, code: Code) {
        let change = SettingsChange { code: Some(code), ..SettingsChange::default() };
        let change = Administration::Settings(change);
        self.apply(Command::Administer(Administer { order: order(), change })).unwrap();
        self.plan();
    }

    pub fn raise_to_newest_format(&mut self) {
        let readers = self.state.view.nodes.iter().map(|(id, node)| (*id, node.start)).collect();
        let raise = keyfall_control::state::RaiseFormat { to: FormatVersion::NEWEST, readers };
        self.apply(Command::RaiseFormat(raise)).unwrap();
        assert_eq!(self.state.format(), FormatVersion::NEWEST);
    }

    pub fn wipe(&mut self, id: u32) -> Registered {
        self.disks.remove(&id);
        self.start(id)
    }

    pub fn renew(&mut self, id: u32, clean: Vec<CleanReport>, keys: Option<KeyReport>) -> bool {
        // The leader notes a fence by itself, and mostly before any disk is clean.
        if !clean.is_empty() {
            let tenants = clean.iter().map(|report| report.tenant).collect();
            _ = self.apply(Command::Fenced { tenants, revision: self.state.view.revision });
        }
        self.renew_with(id, |renewal| (renewal.clean, renewal.keys) = (clean, keys))
    }

    /// The node has stored the present view.
    pub fn renewal(&mut self, id: u32) -> (NodeId, Renewal) {
        let disk = self.disks.get_mut(&id).unwrap();
        disk.counter = disk.counter.next();
        let (start, counter) = (self.state.view.nodes[&NodeId(id)].start, disk.counter);
        let standing = Some(self.standings.get(&id).cloned().unwrap_or_default());
        let (fenced, stored_view) = (self.state.view.revision, self.state.view.revision);
        (
            NodeId(id),
            Renewal { start, counter, standing, fenced, stored_view, ..Renewal::default() },
        )
    }

    pub fn renew_with(&mut self, id: u32, change: impl FnOnce(&mut Renewal)) -> bool {
        let (_, mut renewal) = self.renewal(id);
        change(&mut renewal);
        let outcome = self.apply(Command::Renew(vec![(NodeId(id), renewal)]));
        matches!(outcome, Ok(Outcome::Renewed { granted, .. }) if granted == [true])
    }

    pub fn stand(&mut self, id: u32, standing: Standing) {
        self.standings.insert(id, standing);
        assert!(self.renew(id, Vec::new(), None));
    }

    /// Control runs on for this long.
    pub fn pass(&mut self, time: Duration) {
        self.now = self.now.plus(time);
        self.state.clock.run_until(Timestamp(0).plus(self.state.clock.uptime() + time));
    }

    pub fn reporter(&self) -> Reporter {
        let (state, (loads, waits, silences, searches)) = (self.state.clone(), Default::default());
        let voters = state.view.key_voters().map(|id| (id, state.view.nodes[&id].incarnation));
        let voters = voters.collect();
        Reporter {
            reliefs: Default::default(),
            state,
            now: self.now,
            leader: NodeId(1),
            reader: None,
            loads,
            waits,
            silences,
            searches,
            voters,
        }
    }

    pub fn info(&self, id: u32) -> NodeInfo {
        let nodes = self.reporter().nodes();
        let disks = nodes.iter().flat_map(|node| &node.disks);
        nodes.iter().chain(disks).find(|node| node.id == NodeId(id)).unwrap().clone()
    }

    pub fn membership(&self, id: u32) -> Membership {
        self.state.view.nodes[&NodeId(id)].membership
    }

    pub fn refill(&mut self, id: u32) {
        let groups: Vec<_> = self.state.view.groups_kept_on(NodeId(id)).map(|(id, _)| id).collect();
        groups.into_iter().for_each(|group| _ = self.fill(group, NodeId(id)).unwrap());
    }

    pub fn kill(&mut self, id: u32) {
        let renewals = self.state.members[&NodeId(id)].renewals;
        self.apply(Command::Expire(vec![(NodeId(id), renewals)])).unwrap();
    }

    pub fn live_storage(&self) -> Vec<u32> {
        self.state.view.storage_members().filter(|(_, node)| node.up).map(|(id, _)| id.0).collect()
    }

    pub fn change_keys(&mut self, order: Order, change: KeyOrder) -> ControlResult<Outcome> {
        let version = self.state.keys.version_to_prepare(
            &self.state.view,
            &self.state.clock,
            &order,
            &change,
            TENANT,
        )?;
        let fresh =
            version.map(|version| FreshKey { version, fingerprint: Fingerprint::default() });
        self.apply(Command::ChangeKeys { order, change, tenants: vec![(TENANT, fresh)] })
    }

    pub fn revoke(&mut self) {
        self.change_keys(order(), KeyOrder::Revoke(Vec::new())).unwrap();
    }

    pub fn reprotect(&mut self) {
        self.change_keys(order(), KeyOrder::Reprotect { again: false }).unwrap();
    }

    pub fn destroy(&mut self, when: Destruction) -> ControlResult<Outcome> {
        self.apply(Command::Destroy { order: order(), tenant: TENANT, versions: Vec::new(), when })
    }

    pub fn change_node(&mut self, id: u32, change: NodeChange) -> ControlResult<Outcome> {
        self.apply(Command::ChangeNode { order: order(), node: NodeId(id), change })
    }

    pub fn key_states(&self) -> Vec<KeyState> {
        keyfall_control::report::keys(&self.state, TENANT).iter().map(|key| key.state).collect()
    }

    pub fn clean_report(&self) -> CleanReport {
        let versions = self.state.view.tenants[&TENANT].revoked_versions().collect();
        let totals = SweepTotals { bytes: 100, copies: 1, key_calls: 1 };
        CleanReport { tenant: TENANT, versions, fenced: self.state.view.revision, totals }
    }

    pub fn report_clean(&mut self, nodes: &[u32]) {
        nodes.iter().for_each(|id| assert!(self.renew(*id, vec![self.clean_report()], None)));
    }

    pub fn key_report(&self) -> KeyReport {
        KeyReport {
            held: self.state.view.revision,
            erased: self.state.view.revision,
            audit_level_with: self.state.view.key_voters().collect(),
            ..KeyReport::default()
        }
    }

    pub fn report_keys(&mut self, nodes: &[u32]) {
        let report = self.key_report();
        nodes.iter().for_each(|id| assert!(self.renew(*id, Vec::new(), Some(report.clone()))));
    }

    pub fn survey(&self) -> SurveyId {
        self.state.view.surveys.get_max().expect("a survey runs").0
    }

    pub fn pass_surveys(&mut self) {
        let findings = self.state.view.surveys.keys().map(|id| finding(*id, Span::everything()));
        self.apply(Command::Findings(findings.collect())).unwrap();
    }

    /// Gives all the evidence that the live nodes can.
    pub fn prove(&mut self) {
        self.report_keys(&KEY_NODES);
        self.report_clean(&self.live_storage());
        self.pass_surveys();
    }

    pub fn fill(&mut self, group: GroupId, node: NodeId) -> ControlResult<Outcome> {
        let epoch = self.state.view.groups[&group].epoch;
        let incarnation = self.state.view.nodes[&node].incarnation;
        self.apply(Command::GroupFilled(
            node,
            GroupFilled { group, epoch, incarnation, in_doubt: false },
        ))
    }

    pub fn loads(&self) -> planner::Loads {
        let load = |(id, _)| {
            let held = self.state.view.groups_kept_on(id).filter(|(_, group)| group.has_member(id));
            let stored_bytes = held.count() as u64;
            let free_bytes = self.disk_bytes.saturating_sub(stored_bytes);
            let shares = self.shares.get(&id).cloned().unwrap_or_default();
            (id, NodeLoad { stored_bytes, free_bytes, shares, ..NodeLoad::default() }.into())
        };
        self.state.view.storage_members().map(load).collect()
    }

    pub fn plan(&mut self) -> usize {
        let steps = planner::plan(&self.state, self, &self.loads());
        let count = steps.len();
        self.apply(Command::Plan(steps)).unwrap();
        count
    }

    /// Plans and finishes moves until there are none. Returns how many there were.
    pub fn finish_group_moves(&mut self) -> usize {
        let mut moves = 0;
        for _ in 0..1000 {
            let steps = self.plan();
            let groups = self.state.view.groups.clone();
            let moving: Vec<_> =
                groups.iter().filter_map(|(id, group)| Some((*id, group.moving?.to))).collect();
            assert!(moving.len() * 3 <= groups.len(), "most groups must stay open for writes");
            if steps + moving.len() == 0 {
                return moves;
            }
            moves += moving.len();
            moving.into_iter().for_each(|(group, node)| _ = self.fill(group, node).unwrap());
        }
        panic!("the moves never end");
    }

    pub fn ranges(&self) -> Vec<RangeDescriptor> {
        self.state.placement.directory().onward_from(&Default::default()).cloned().collect()
    }

    pub fn finish_range_moves(&mut self) {
        for _ in 0..1000 {
            let state = &self.state;
            let misplaced = self.ranges().into_iter().find_map(|range| {
                let load = |node| state.placement.directory().ranges_on(node);
                let voters =
                    planner::place_range(state, &range.voters, load, |node| state.view.is_up(node));
                let generation = range.generation + 1;
                (voters != range.voters).then_some(RangeDescriptor { voters, generation, ..range })
            });
            let Some(range) = misplaced else { return };
            self.apply(Command::Ranges(vec![range])).unwrap();
        }
        panic!("the ranges never stop moving");
    }

    pub fn finish_departures(&mut self) {
        self.finish_group_moves();
        self.finish_range_moves();
        self.pass_surveys();
    }
}

pub fn order() -> Order {
    Order::by("olga")
}

pub fn finding(survey: SurveyId, span: Span) -> SurveyFinding {
    let counts = SurveyCounts { chunks: 10, ..SurveyCounts::default() };
    SurveyFinding {
        survey,
        range: RangeId(1),
        span,
        counts,
        lacking: Vec::new(),
        exposed: None,
        excused: None,
        record_bytes: 0,
    }
}
