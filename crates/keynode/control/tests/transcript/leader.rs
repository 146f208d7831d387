//! What control's leader proposes by itself.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use keyfall_control::planner::{self, Ages};
use keyfall_control::state::{
    Command, DeletionStep, JobSample, KeyCommand, NextPairing, Notice, RaiseFormat, Step,
};
use keyfall_proto::audit::OperatorAction;
use keyfall_proto::control::NodeLoad;
use keyfall_proto::keys::{CREDENTIAL_KEY, UNUSED_KEY};
use keyfall_proto::limping::{Limp, Symptom};
use keyfall_proto::operator::{ReportDelivery, Sample, VoterList};
use keyfall_proto::view::{ClockStep, Code, Excuse, Move};
use keyfall_types::{ChunkId, FormatVersion, GroupId, JobId, NodeId, Revision};

use crate::run::Run;

struct Waited(Duration);

impl Ages for Waited {
    fn silence(&self, _: NodeId) -> Duration {
        self.0
    }

    fn move_stall(&self, _: GroupId) -> Duration {
        Duration::ZERO
    }
}

impl Run {
    pub fn leader_acts(&mut self) {
        let (view, id, tenant) = (self.state.view.clone(), self.node(), self.tenant());
        let job = view.tenants.get(&tenant).and_then(|it| it.job).map_or(JobId(1), |it| it.id);
        let time = Duration::from_secs(self.below(3) * 400);
        let step = ClockStep::between(self.now.plus(time), self.now);
        let command = match self.below(30) {
            0..3 => Command::Expire(vec![(id, self.state.members[&id].renewals)]),
            3 | 4 => return self.plan(),
            5 => return self.finish_moves(),
            6..10 => Command::Plan(Vec::from_iter(self.odd_step(id))),
            10 => Command::Fenced { tenants: vec![tenant], revision: view.revision },
            11 => Command::Advance(vec![tenant]),
            12 | 13 => self.certify(),
            14 => Command::Recorded(self.state.progress().actions.saturating_sub(self.below(3))),
            15 => {
                let end = self.any(view.surveys.keys().copied()).map(Command::EndCount);
                end.filter(|_| self.one_in(2)).unwrap_or(Command::Count(tenant))
            }
            16 => Command::SurveyEarly((tenant, self.pick([Revision(0), view.revision]))),
            17 => {
                let sample = Sample { until: self.now, read_p99_us: Some(9), ..Sample::default() };
                Command::Samples(vec![JobSample { tenant, job, sample }])
            }
            18 | 19 if !view.tenants.is_empty() => {
                let (accepted, failure) = (self.maybe(2), self.maybe("refused".into()));
                let found = [(ChunkId([self.below(3) as u8; 16]), id)].into();
                Command::Notices(vec![self.pick([
                    Notice::Blocked(tenant, job, Vec::new()),
                    Notice::Unblocked(tenant),
                    Notice::Overdue(tenant),
                    Notice::Delivery(ReportDelivery { accepted, failure }),
                    Notice::ChunksFound(found),
                ])])
            }
            20 | 21 => self.pick([
                Command::ClockLead(time),
                Command::ClockLag(time),
                Command::LeadOfRules(time),
                step.map_or(Command::Nothing, Command::ClockStep),
            ]),
            22 => Command::EndOverlaps(view.access_keys.keys().cloned().collect()),
            23 | 24 => {
                let steps = view.thefts.iter().flat_map(|(number, theft)| {
                    theft.open_steps().map(|step| Command::FinishStep((*number, step)))
                });
                return steps.take(9).for_each(|step| _ = self.apply(step));
            }
            25 => {
                let next = (CREDENTIAL_KEY.0, view.credential_version().next());
                let name = self.pick([CREDENTIAL_KEY, UNUSED_KEY, next, next]);
                Command::Keys(KeyCommand::AddClusterKey(name, self.fingerprint()))
            }
            26 | 27 => {
                let deleted = view.tenants.iter().find(|(_, it)| it.deletion.is_some());
                let (id, order) = deleted.map_or((tenant, None), |it| (*it.0, it.1.deletion_order));
                let cleared = DeletionStep::Cleared((id, order.unwrap_or(0)));
                let steps = [cleared, DeletionStep::Emptied(id), DeletionStep::Cancel(id)];
                Command::DeleteTenant(self.pick(steps))
            }
            28 if self.one_in(4) && view.format < FormatVersion::NEWEST => {
                let readers = view.nodes.iter().filter(|(id, _)| !view.is_evicted(**id));
                let readers = readers.map(|(id, node)| (*id, node.start)).collect();
                let to = self.pick([FormatVersion(view.format.0 + 1), FormatVersion::NEWEST]);
                Command::RaiseFormat(RaiseFormat { to, readers })
            }
            _ => {
                let (actor, action, detail) = Default::default();
                let (time, tenant, version) = (self.now, Some(tenant), None);
                let list =
                    VoterList { voters: view.key_voters().collect(), signatures: Vec::new() };
                self.pick([
                    Command::Nothing,
                    Command::Audit(OperatorAction { time, actor, action, tenant, version, detail }),
                    Command::Keys(KeyCommand::ListVoters(list)),
                ])
            }
        };
        self.apply(command);
    }

    fn certify(&mut self) -> Command {
        let serials = self.state.evidence.uncertified().iter().copied().collect();
        Command::Certify { serials, heads: self.heads() }
    }

    fn plan(&mut self) {
        let load = || NodeLoad { free_bytes: 1 << 30, ..NodeLoad::default() }.into();
        let loads = self.state.view.storage_members().map(|(id, _)| (id, load())).collect();
        let waited = Waited(Duration::from_hours(self.below(2) * 100));
        self.apply(Command::Plan(planner::plan(&self.state, &waited, &loads)));
    }

    /// A step that the planner proposes only rarely, or only did in an earlier release.
    fn odd_step(&mut self, id: NodeId) -> Option<Step> {
        let (view, tenant) = (self.state.view.clone(), self.tenant());
        let with_deputy = view.groups.iter().find(|(_, it)| !it.deputies.is_empty());
        let (&number, group) = with_deputy.filter(|_| self.one_in(2)).or(self.any(&view.groups))?;
        let step = Move { from: self.pick(group.nodes()), to: id };
        let limp = Limp { symptom: Symptom::SlowDisk, is_sickness: self.one_in(2) };
        let nodes = BTreeSet::from_iter(self.maybe(id));
        let down = self.down_node();
        let (after, partners) = (view.pairing.since, [(down, id), (id, down)].into());
        Some(match self.below(16) {
            0 => Step::StartMove(number, group.epoch, step),
            1 => Step::AbortMove(number, group.epoch),
            2 | 3 => Step::EvictSilent(down),
            4 => self.pick([Step::SetBehind(nodes.clone()), Step::SetAhead(nodes)]),
            5 => Step::Pair(NextPairing { after, partners, forget: Vec::new() }),
            6 => Step::SetLimping(nodes.into_iter().map(|id| (id, limp)).collect()),
            7 => Step::SetRestless([(id, 1)].into()),
            8 => Step::SplitGroups(vec![number]),
            9 | 10 => Step::AppointDeputy((number, step)),
            11 => Step::ReleaseDeputy((number, group.epoch, step.from)),
            12 | 13 => {
                let code = self.pick([Code::Copies, Code::ThreePlusThree]);
                let first =
                    view.origins(code).map_or(code.group_ids().start, |it| GroupId(it.end() + 1));
                let seats = view.gateways().map(|(id, _)| *id).take(code.seats());
                let seats = Vec::from_iter(seats);
                match seats.clone().try_into() {
                    Ok(members) => Step::AddGroups { first, members: vec![members] },
                    Err(_) => Step::AddCodedGroups((first, vec![seats])),
                }
            }
            _ => Step::SurveyWithout((tenant, [(down, Excuse::AllCopies)].into())),
        })
    }

    pub fn finish_moves(&mut self) {
        for _ in 0..4 {
            self.plan();
            self.fill_groups(20);
            self.move_ranges();
        }
        self.answer_surveys();
    }

    /// Gives all the evidence that the nodes can, so that runs come as far as certificates.
    pub fn finish_jobs(&mut self) {
        let view = self.state.view.clone();
        let (up, down): (Vec<_>, Vec<_>) = view.nodes.keys().partition(|id| view.is_up(**id));
        let (excused, down): (Vec<_>, Vec<_>) = down.into_iter().partition(|id| {
            self.state.jobs.may_be_excused(
                &self.state.view,
                &self.state.recovery,
                &self.state.members,
                *id,
            )
        });
        down.into_iter().filter(|id| !view.is_evicted(*id)).for_each(|id| self.start(id));
        let tenants = Vec::from_iter(view.tenants.keys().copied());
        self.apply(Command::Fenced { tenants: tenants.clone(), revision: view.revision });
        let renewals = up.into_iter().filter_map(|id| self.renewal(id, false)).collect();
        self.apply(Command::Renew(renewals));
        let excuses = BTreeMap::from_iter(excused.into_iter().map(|id| (id, Excuse::AllCopies)));
        if !excuses.is_empty() {
            let steps = tenants.iter().map(|id| Step::SurveyWithout((*id, excuses.clone())));
            self.apply(Command::Plan(steps.collect()));
        }
        self.answer_surveys();
        if self.one_in(2) {
            let command = self.certify();
            self.apply(command);
        }
    }
}
