//! Every order of events in a small model of rule 13, over the real rules for permits and pairs.
//! Its leaders and gateways are those of format 3, whose permits the present rules must honour.
//!
//! Raft is taken as correct: `log` has the entries that can no longer be lost. A leader learns of that
//! late or never, and leads in its own eyes until it is told. No step has a deadline, so a lost message
//! and a frozen node are both steps that are not taken.

use std::collections::{HashSet, VecDeque};
use std::sync::Arc;

use keyfall_catalog::machine::{Permit, Range, RangeOrder, Shape};
use keyfall_proto::catalog::{RangeDescriptor, Span};
use keyfall_proto::view::Pairing;
use keyfall_types::{Incarnation, NodeId, RangeId, Revision};

const GATEWAY: u8 = 0;
const PARTNERS: [u8; 2] = [1, 2];
const OTHERS: [u8; 3] = [3, 4, 5];
const CHILDS_VERSION: u8 = 9;

/// A part of the rule, taken out.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Flaw {
    WritesUnderForeignPermit,
    ReadsUnderForeignPermit,
    LatePermitCounts,
    LooksBeforeOwnCommit,
    AnswersDuringSplit,
    AnswersDuringRenewal,
    AnswersInAnyPairing,
    PairsNotAwaited,
    PartnerNotAsked,
    LeaderInPairTrusted,
    OldViewAfterRestart,
}

#[derive(Clone, Copy)]
struct Bounds {
    terms: usize,
    pairings: usize,
    entries: usize,
    pair_may_lead: bool,
    flaw: Option<Flaw>,
}

#[derive(Clone, Copy, Debug, Hash, PartialEq, Eq)]
enum Entry {
    Put,
    Split,
    /// The term in which it was ordered, and the pairing.
    Permit(u8, Option<u8>),
}

#[derive(Clone, Debug, Default, Hash, PartialEq, Eq)]
struct Leader {
    node: u8,
    is_deposed: bool,
    /// The log's length with its own entries, and as far as it has applied.
    end: u8,
    applied: u8,
    has_own_commit: bool,
    has_silenced: bool,
    in_force: Option<u8>,
}

impl Leader {
    fn depose(&mut self) {
        *self = Self {
            node: self.node,
            has_silenced: self.has_silenced,
            is_deposed: true,
            ..Self::default()
        };
    }
}

#[derive(Clone, Debug, Default, Hash, PartialEq, Eq)]
struct World {
    /// With their terms, which are places in `leaders`.
    log: Vec<(u8, Entry)>,
    leaders: Vec<Leader>,
    /// The gateway's partner in each pairing.
    partners: Vec<u8>,
    /// The pairings of the gateway and its partners, and the latest that they have acknowledged.
    views: [u8; 3],
    acknowledged: [u8; 3],
    /// The newest version that a client may have been shown.
    shown: u8,
}

/// Takes one possible change of the world.
type Step<'a> = dyn FnMut(&dyn Fn(&mut World)) + 'a;

/// What a prefix of the log makes.
struct Applied {
    shape: Shape,
    version: u8,
    is_split: bool,
}

impl Bounds {
    fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    fn apply(&self, world: &World, upto: u8) -> Applied {
        let (span, voters, incarnations) = (Span::everything(), Vec::new(), Vec::new());
        let range = RangeDescriptor { id: RangeId(1), span, generation: 1, voters, incarnations };
        let mut at = Applied { shape: Range::new(range).shape, version: 0, is_split: false };
        for &(term, entry) in &world.log[..upto.into()] {
            let Entry::Permit(ordered_in, pairing) = entry else {
                let change = RangeOrder::Weighed { excess_bytes: 0 };
                if at.shape.admits(term.into(), &change) || self.has(Flaw::WritesUnderForeignPermit)
                {
                    at.version += u8::from(entry == Entry::Put);
                    at.is_split |= entry == Entry::Split;
                }
                continue;
            };
            let leader = NodeId(world.leaders[usize::from(term)].node.into());
            let permit = pairing.map(|since| Permit {
                leader,
                incarnation: Incarnation::FIRST,
                term: ordered_in.into(),
                pairing: Revision(since.into()),
            });
            let order = RangeOrder::Permit((ordered_in.into(), permit));
            if at.shape.admits(term.into(), &order) || self.has(Flaw::LatePermitCounts) {
                at.shape.permit = permit;
            }
        }
        at
    }

    /// Whether control would answer `EndPairing`, if nodes had acknowledged this much.
    fn has_ended(&self, world: &World, permit: Permit, acknowledged: [u8; 3]) -> bool {
        let pair =
            (NodeId(GATEWAY.into()), NodeId(world.partners[permit.pairing.0 as usize].into()));
        let pairing = Pairing { since: permit.pairing, partners: Arc::new([pair].into()) };
        let (reached, ended) =
            (|node: NodeId| Revision(acknowledged[node.0 as usize].into()), permit.pairing.next());
        ended.0 < world.partners.len() as u64
            && (self.has(Flaw::PairsNotAwaited)
                || pairing.holdout(Some(permit.leader), reached, ended).is_none())
    }

    fn leader_steps(&self, world: &World, term: usize, step: &mut Step) {
        let (leader, own) = (&world.leaders[term], term as u8);
        let at = self.apply(world, leader.applied);
        if !leader.has_own_commit {
            step(&|w| {
                (w.leaders[term].has_own_commit, w.leaders[term].applied) = (true, leader.end)
            });
        } else if leader.applied < leader.end {
            step(&|w| {
                let Leader { applied, end, in_force, .. } = &mut w.leaders[term];
                *applied += 1;
                if let (_, Entry::Permit(ordered_in, pairing)) = w.log[usize::from(*applied - 1)]
                    && ordered_in == own
                    && w.log[(*applied).into()..(*end).into()]
                        .iter()
                        .all(|(_, entry)| *entry == Entry::Put)
                {
                    *in_force = pairing;
                }
            });
        }
        if !leader.has_silenced && (leader.has_own_commit || self.has(Flaw::LooksBeforeOwnCommit)) {
            let foreign = at.shape.foreign_permit(own.into());
            if foreign.is_none_or(|permit| self.has_ended(world, permit, world.acknowledged)) {
                step(&|w| w.leaders[term].has_silenced = true);
            }
            if foreign.is_some_and(|permit| world.leaders[permit.term as usize].is_deposed) {
                step(&|w| w.leaders[term].has_silenced = true);
            }
        }
        // A deposed leader's entry is lost, or as good as one from before the election.
        if term + 1 == world.leaders.len()
            && leader.has_own_commit
            && world.log.len() < self.entries
        {
            // It may have been ordered in an earlier term of the same node.
            let ordered = (0..=own).filter(|earlier| {
                let earlier = &world.leaders[usize::from(*earlier)];
                earlier.node == leader.node && earlier.has_silenced
            });
            // The last leader is never replaced, so its own answers do not matter.
            let known = if term + 1 < self.terms { world.partners.len() as u8 } else { 0 };
            let pairings = || (0..known).map(Some).chain([None]);
            let permits =
                ordered.flat_map(|term| pairings().map(move |at| Entry::Permit(term, at)));
            let is_first = world.log.iter().all(|(_, entry)| matches!(entry, Entry::Permit(..)));
            for entry in [Entry::Put, Entry::Split].into_iter().filter(|_| is_first).chain(permits)
            {
                let suspends = match entry {
                    Entry::Put => false,
                    Entry::Split => !self.has(Flaw::AnswersDuringSplit),
                    Entry::Permit(..) => !self.has(Flaw::AnswersDuringRenewal),
                };
                if world.log.last() == Some(&(own, entry)) {
                    continue;
                }
                step(&|w| {
                    w.log.push((own, entry));
                    w.leaders[term].end += 1;
                    w.leaders[term].in_force.take_if(|_| suspends);
                });
            }
        }
    }

    fn successors(&self, world: &World) -> Vec<World> {
        let mut next = Vec::new();
        let step = &mut |change: &dyn Fn(&mut World)| {
            let mut world = world.clone();
            change(&mut world);
            next.push(world);
        };
        for (term, leader) in world.leaders.iter().enumerate() {
            if !leader.is_deposed {
                self.leader_steps(world, term, step);
            }
            if term + 1 < world.leaders.len() {
                step(&|w| w.leaders[term].depose());
            }
        }
        // The other nodes are alike, so they are used in order.
        let terms = world.leaders.len();
        let pair = [GATEWAY, PARTNERS[0]].into_iter().filter(|_| self.pair_may_lead && terms == 0);
        for node in OTHERS.into_iter().take(terms + 1).chain(pair).filter(|_| terms < self.terms) {
            if world.leaders.iter().all(|old| old.node != node || old.is_deposed) {
                step(&|w| {
                    w.leaders.push(Leader { node, end: w.log.len() as u8, ..Leader::default() })
                });
            } else if world.leaders[terms - 1].node == node {
                step(&|w| {
                    w.leaders[terms - 1].depose();
                    w.leaders.push(Leader { node, end: w.log.len() as u8, ..Leader::default() });
                });
            }
        }
        for partner in PARTNERS.into_iter().filter(|_| world.partners.len() < self.pairings) {
            step(&|w| w.partners.push(partner));
        }
        for node in (0..3).filter(|node| *node < 2 || world.partners.contains(&PARTNERS[1])) {
            if usize::from(world.views[node]) + 1 < world.partners.len() {
                step(&|w| {
                    w.views[node] += 1;
                    w.acknowledged[node] = w.acknowledged[node].max(w.views[node]);
                });
            }
            if self.has(Flaw::OldViewAfterRestart) {
                step(&|w| w.views[node] = 0);
            }
        }
        next.iter_mut().for_each(|world| self.show(world));
        next
    }

    /// Whatever a leader may tell anyone, in a reply or a read, counts as told. A child needs nobody's leave.
    fn show(&self, world: &mut World) {
        for (term, leader) in world.leaders.iter().enumerate() {
            let at = self.apply(world, leader.applied);
            if at.is_split {
                world.shown = CHILDS_VERSION;
            } else if at.shape.foreign_permit(term as u64).is_none()
                || self.has(Flaw::ReadsUnderForeignPermit)
            {
                world.shown = world.shown.max(at.version);
            }
        }
    }

    /// For each leader that would give an old answer to a read that begins now, whether the gateway
    /// would take it. All else that may happen during a read could as well have happened before it.
    fn old_answers(&self, world: &World) -> Vec<bool> {
        let pairing = world.views[usize::from(GATEWAY)];
        let partner = world.partners[usize::from(pairing)];
        let is_intact =
            world.views[usize::from(partner)] <= pairing || self.has(Flaw::PartnerNotAsked);
        let judge = |leader: &Leader| {
            let is_in_pairing = leader.in_force? == pairing || self.has(Flaw::AnswersInAnyPairing);
            let is_third =
                ![GATEWAY, partner].contains(&leader.node) || self.has(Flaw::LeaderInPairTrusted);
            let at = self.apply(world, leader.applied);
            (!at.is_split && at.version < world.shown)
                .then_some(is_in_pairing && is_third && is_intact)
        };
        world.leaders.iter().filter_map(judge).collect()
    }

    /// How many old answers the gateway refuses, or else a state in which it takes one.
    fn search(&self) -> Result<usize, Box<World>> {
        let first = World { partners: vec![PARTNERS[0]], ..World::default() };
        let (mut seen, mut waiting, mut refused) = (HashSet::new(), VecDeque::from([first]), 0);
        while let Some(world) = waiting.pop_front() {
            let old_answers = self.old_answers(&world);
            if old_answers.contains(&true) {
                return Err(world.into());
            }
            refused += old_answers.len();
            waiting.extend(
                self.successors(&world).into_iter().filter(|next| seen.insert(next.clone())),
            );
            assert!(seen.len() < 3_000_000, "the bounds are too wide");
        }
        println!("{} states", seen.len());
        Ok(refused)
    }
}

const SMALL: Bounds = Bounds { terms: 2, pairings: 2, entries: 3, pair_may_lead: true, flaw: None };
const RENEWALS: Bounds = Bounds { entries: 4, pair_may_lead: false, ..SMALL };
const THREE_PAIRINGS: Bounds = Bounds { pairings: 3, pair_may_lead: false, ..SMALL };
const THREE_TERMS: Bounds =
    Bounds { terms: 3, pairings: 1, entries: 4, pair_may_lead: false, flaw: None };

#[test]
fn rule_13_no_order_of_events_gives_an_old_answer() {
    for bounds in [SMALL, RENEWALS, THREE_PAIRINGS, THREE_TERMS] {
        let refused = bounds.search().unwrap();
        assert!(refused > 0 || bounds.pairings == 1, "no deposed leader ever answered");
    }
}

#[test]
fn rule_13_every_part_of_the_rule_is_needed() {
    use Flaw::*;
    for flaw in [
        WritesUnderForeignPermit,
        ReadsUnderForeignPermit,
        LooksBeforeOwnCommit,
        AnswersDuringSplit,
        AnswersInAnyPairing,
        PairsNotAwaited,
        PartnerNotAsked,
        LeaderInPairTrusted,
        OldViewAfterRestart,
    ] {
        assert!(Bounds { flaw: Some(flaw), ..SMALL }.search().is_err(), "{flaw:?} does no harm");
    }
    assert!(Bounds { flaw: Some(AnswersDuringRenewal), ..RENEWALS }.search().is_err());
    assert!(Bounds { flaw: Some(LatePermitCounts), ..THREE_TERMS }.search().is_err());
}
