//! What nodes tell control.

use std::collections::BTreeSet;

use keyfall_control::planner;
use keyfall_control::state::{Command, KeyCommand, Outcome};
use keyfall_net::pki::HostKeyId;
use keyfall_proto::catalog::{Position, RangeDescriptor, Span};
use keyfall_proto::control::{
    GroupFilled, KeyGaps, KeyReport, KmsUse, RootAtUpgrade, SurveyCounts, SurveyFinding,
    SweepTotals,
};
use keyfall_proto::lease::{CleanReport, Place, Register, Renewal, StopCleanly, TokenUse};
use keyfall_proto::settings::Founder;
use keyfall_proto::standing::{Standing, Work};
use keyfall_proto::view::NodeKind;
use keyfall_types::{Fingerprint, FormatVersion, NodeId, RangeId, Revision, Start, Timestamp};

use crate::run::Run;

const USUAL_PLACE: Place = Place { segments_depth: 1, catalog_depth: 1, site: 1 };

/// Nodes 1 to 5 vote, 6 to 9 are learners, and the rest store.
pub fn founder(id: NodeId) -> Founder {
    let node = id.node().first_disk().0;
    let kind = match node {
        ..6 => NodeKind::KeyVoter,
        6..10 => NodeKind::KeyLearner,
        _ => NodeKind::Storage,
    };
    let disk =
        if id.is_further_disk() { format!("/{}", id.disk().number()) } else { String::new() };
    let (name, zone) = (format!("node-{node}{disk}"), format!("zone-{node}"));
    Founder { id, name, kind, address: String::new(), zone }
}

impl Run {
    pub fn node_speaks(&mut self) {
        let id = self.node();
        let node = self.state.view.nodes[&id].clone();
        match self.below(24) {
            0..5 => self.renew(id, true),
            5..9 => {
                let id = self.down_node();
                self.start(id);
            }
            9 | 10 => {
                self.spare_disks.extend(self.disks.remove(&id).map(|disk| (id, disk)));
                self.start(id);
            }
            11 => {
                if let Some((id, disk)) = self.any(self.spare_disks.clone()) {
                    self.spare_disks.extend(self.disks.insert(id, disk).map(|other| (id, other)));
                    self.start(id);
                }
            }
            12 => {
                let new = self.pick([NodeId(4), NodeId(6), NodeId(19), id.node().disk(1).member()]);
                self.start(new);
            }
            13 => {
                let counter = self.disks.get(&id).map(|disk| disk.counter).unwrap_or_default();
                self.apply(Command::Stop(id, StopCleanly { start: node.start, counter }));
            }
            14 | 15 => {
                let evicted = self.state.view.nodes.keys().copied();
                let evicted = Vec::from_iter(evicted.filter(|id| self.state.view.is_evicted(*id)));
                let id = self.any(evicted).unwrap_or(id);
                self.start(id);
                let node = self.state.view.nodes[&id].clone();
                self.apply(Command::DiskErased(id, node.incarnation));
                self.apply(Command::CatalogsErased((id, node.start)));
            }
            16 => {
                let token = self.token(id);
                self.apply(Command::PinHost((id, node.start, token)));
            }
            17 => _ = self.apply(Command::Keys(KeyCommand::OtherKeysFolder(id))),
            18 => {
                let ids = self.state.view.access_keys.keys().take(2).cloned().collect();
                self.apply(Command::KeysUsed(ids));
            }
            19 | 20 => self.move_ranges(),
            21 => self.answer_surveys(),
            _ => self.fill_groups(6),
        }
    }

    fn token(&mut self, id: NodeId) -> TokenUse {
        let host = if self.one_in(12) {
            100 + self.below(3) as u8
        } else {
            id.node().first_disk().0 as u8
        };
        let join_by = self.one_in(4).then_some(Timestamp(self.now.0 / 100_000 * 100_000 + 100_000));
        TokenUse { join_by, host: Some(host.into()), host_key: Some(HostKeyId([host; 16])) }
    }

    pub fn start(&mut self, id: NodeId) {
        let Founder { name, kind, zone, .. } = founder(id);
        let address = String::from(if self.one_in(10) { "moved" } else { "" });
        let known = self.state.view.nodes.get(&id).cloned();
        let deeper = Place { segments_depth: 2, catalog_depth: 2, site: 1 };
        let odd_place = self.pick([deeper, Place { site: 2, ..USUAL_PLACE }]);
        let request = Register {
            nonce: self.below(u64::MAX),
            name: known.as_ref().map_or(name, |it| it.name.clone()),
            kind: known.as_ref().map_or(kind, |it| it.kind),
            address,
            zone,
            disk: self.disks.get(&id).copied(),
            reads: FormatVersion::NEWEST,
            follows: Some(known.map_or(Start(0), |node| node.start)),
            identity: None,
            token: if self.one_in(8) { TokenUse::default() } else { self.token(id) },
            steady: None,
            suspects_folder: self.one_in(12),
            host_proof: Default::default(),
            forgoes_folder: self.one_in(30),
            place: Some(if self.one_in(5) { odd_place } else { USUAL_PLACE }),
        };
        if self.state.wants_memory(id, &request).is_some() {
            self.tell_memory(id, request.nonce);
        }
        if self.one_in(10) {
            // The node does not hear this answer, and asks again, in this process or in its next.
            self.apply(Command::Register(id, request.clone()));
            if self.one_in(2) {
                return self.start(id);
            }
        }
        if let Some(Outcome::Registered(answer)) = self.apply(Command::Register(id, request)) {
            self.disks.insert(id, answer.disk);
            if !self.one_in(12) {
                self.renew(id, false);
            }
        }
    }

    pub fn renew(&mut self, id: NodeId, is_troubled: bool) {
        let renewals = Vec::from_iter(self.renewal(id, is_troubled));
        self.apply(Command::Renew(renewals));
    }

    pub fn renewal(&mut self, id: NodeId, is_troubled: bool) -> Option<(NodeId, Renewal)> {
        let view = self.state.view.clone();
        let disk = self.disks.get_mut(&id)?;
        disk.counter = disk.counter.next();
        let (counter, now) = (disk.counter, Some(view.revision));
        let mut standing = Standing {
            capacity_bytes: 1 << 30,
            log_handed_over_at: now,
            no_destroyed_keys_at: now,
            empty_at: now.filter(|_| view.groups.values().all(|it| !it.is_kept_on(id))),
            segments_depth: Some(1),
            place: Some(USUAL_PLACE),
            ..Standing::default()
        };
        let mut keys = KeyReport {
            held: view.revision,
            erased: view.revision,
            audit_level_with: view.key_voters().collect(),
            overwrites_in_place: Some(true),
            ..KeyReport::default()
        };
        for _ in 0..2 * u8::from(is_troubled) {
            self.add_trouble(&mut standing, &mut keys);
        }
        let lost = self.lost_views.last().unwrap_or(&view).revision;
        let with_jobs = view.tenants.iter().filter(|(_, it)| it.job.is_some());
        let clean = with_jobs.map(|(id, tenant)| CleanReport {
            tenant: *id,
            versions: tenant.revoked_versions().collect(),
            fenced: view.revision,
            totals: SweepTotals { bytes: 100, copies: 1, key_calls: 1 },
        });
        let renewal = Renewal {
            start: view.nodes[&id].start,
            counter,
            clean: clean.filter(|_| view.is_storage(id)).collect(),
            keys: (!view.is_storage(id)).then_some(keys),
            standing: Some(standing),
            fenced: if is_troubled {
                self.pick([Revision(1), lost, view.revision, view.revision])
            } else {
                view.revision
            },
            least_time: self.maybe(self.now),
            stored_view: view.revision,
        };
        Some((id, renewal))
    }

    fn add_trouble(&mut self, standing: &mut Standing, keys: &mut KeyReport) {
        match self.below(12) {
            0 | 1 => {
                let work = self.pick([Work::Store, Work::Space, Work::Keys, Work::CatalogSpace]);
                standing.troubles.insert(work, "it fails".into());
            }
            2 => standing.catalog_only = self.one_in(3),
            3 => standing.log_handed_over_at = Some(Revision(1)),
            4 => (standing.place, standing.segments_depth) = (None, Some(self.below(3) as u32)),
            5 => (standing.capacity_bytes, standing.groups_uncompared) = (self.below(1 << 31), 1),
            6 => keys.overwrites_in_place = Some(false),
            7 => keys.kms_use = Some(self.pick([KmsUse::None, KmsUse::Wraps, KmsUse::Leaves])),
            8 => {
                let (fingerprint, is_only_proof) = (Fingerprint([1; 16]), self.one_in(2));
                keys.root_at_upgrade = Some(RootAtUpgrade { fingerprint, is_only_proof });
            }
            9 => (keys.held, keys.erased) = Default::default(),
            _ => {
                let (id, revision) = (self.tenant(), std::mem::take(&mut keys.held));
                let version = self.version_of(id);
                let file = (id, version, self.fingerprint());
                keys.gaps = Some(KeyGaps {
                    revision,
                    lacking: [(id, [version].into())].into(),
                    unerased: None,
                    unidentified: vec![file],
                    committed: Vec::from_iter(self.maybe(file)),
                });
            }
        }
    }

    pub fn fill_groups(&mut self, most: usize) {
        let groups = self.state.view.groups.clone();
        let unfilled = groups.iter().flat_map(|(id, group)| {
            let members = group.members.iter().filter(|it| !it.filled).map(|it| it.node);
            members.chain(group.moving.map(|step| step.to)).map(|node| (*id, node))
        });
        for (group, node) in unfilled.take(most) {
            let view = &self.state.view;
            let (epoch, incarnation) = (view.groups[&group].epoch, view.nodes[&node].incarnation);
            let filled = GroupFilled { group, epoch, incarnation, in_doubt: self.one_in(40) };
            self.apply(Command::GroupFilled(node, filled));
        }
    }

    pub fn move_ranges(&mut self) {
        let state = &self.state;
        let ranges = state.placement.directory().onward_from(&Position::default()).map(|range| {
            let load = |node| state.placement.directory().ranges_on(node);
            let voters = planner::place_range(state, &range.voters, load, |_| true);
            let incarnations = voters.iter().map(|id| state.view.nodes[id].incarnation).collect();
            let generation = range.generation + 1;
            RangeDescriptor { voters, incarnations, generation, ..range.clone() }
        });
        self.apply(Command::Ranges(ranges.collect()));
    }

    pub fn answer_surveys(&mut self) {
        let (surveys, mut findings) = (self.state.view.surveys.clone(), Vec::new());
        for &survey in surveys.keys() {
            let mut span = Span::everything();
            span.end = self.one_in(10).then(|| Position(vec![0x80].into()));
            let exposed_versions = (!self.one_in(5)).then_some(self.below(2));
            findings.push(SurveyFinding {
                survey,
                range: RangeId(1),
                span,
                counts: SurveyCounts { chunks: 10, exposed_versions, ..SurveyCounts::default() },
                lacking: Vec::new(),
                exposed: None,
                excused: self.maybe(BTreeSet::new()),
                record_bytes: 0,
            });
        }
        self.apply(Command::Findings(findings));
    }
}
