//! Rule 13's decision, watched through all of the model's faults.
//!
//! The reader is an adversary. It asks every replica and every copy of one after each step, keeps all
//! replies since the key last changed, and looks for some that let it give a wrong answer. It changes
//! nothing, so a seed runs as it would without it.

use super::*;
use crate::Applied;
use crate::core::majority::{Source, Vouch};

/// A part of the rule, taken out.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum ReadFlaw {
    JoinsASentCall,
    MarksOnlyApplied,
    SnapshotLeavesNoMark,
    NoMarkFor(Kind),
    RecoveringVouches,
    VouchesBelowFloor,
    ReadersOwnVoters,
    JointNeedsOnlyOld,
    LeaderWithoutOwnCommit,
    AnyTermConfirms,
    StartsAreIgnored,
    VotersNeedNotKnowEachOther,
    CommitIsTakenByIndex,
    AbandonedNodesAnswer,
    RelayMissesARebuild,
    FenceIsIgnored,
    FenceHoldsInLaterTerms,
}

/// What an entry means for the one key.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Kind {
    Unrelated,
    Write,
    BucketChange,
    /// As after a split, another range may write the key at once.
    FreezeToMerge,
    Split,
    VoterChange,
}

/// An answer that a replica has given.
#[derive(PartialEq)]
struct Answer {
    source: Source,
    /// The last entry that it reflects, of those that matter.
    version: Position,
    last_term: u64,
}

/// It began as `version` was committed. One that began later could use fewer replies.
#[derive(Default)]
struct Read {
    version: Position,
    vouches: Vec<(Vouch, Position)>,
    answers: Vec<Answer>,
}

/// No read that begins after a revocation may show a version which a write from before it then removes.
#[derive(Default)]
struct Revocation {
    /// These have heard of it before it returned.
    informed: BTreeSet<Node>,
    has_returned: bool,
    earlier_writes: BTreeSet<Position>,
    /// Commits of informed leaders that had none of those writes left to commit.
    fences: BTreeSet<Position>,
    oldest_shown: Option<Position>,
}

pub(super) struct Reader {
    flaw: Option<ReadFlaw>,
    seed: u64,
    random: SmallRng,
    reads: [Read; 2],
    revocation: Revocation,
    /// Reads that succeeded at a follower, and at a leader that had a write under way.
    successes: [u32; 2],
}

/// One process's replica.
struct Seen<'a> {
    node: Node,
    stored: &'a Stored,
    memory: &'a Memory,
    process: &'a Process,
}

fn position(log: &[Entry]) -> Position {
    Position { term: log.last().map_or(0, |entry| entry.term), index: log.len() as u64 }
}

impl World {
    pub(super) fn read(&mut self, group: usize) -> Verdict {
        let Some(mut reader) = self.reader.take() else { return Ok(()) };
        let verdict = reader.look(self, group);
        self.reader = Some(reader);
        verdict
    }

    fn replicas_and_copies(&self, group: usize) -> Vec<Seen<'_>> {
        let own = self.nodes().map(|node| {
            (node, &self.disks[node as usize], &self.memories[node as usize], self.process(node))
        });
        let twins =
            self.twins.iter().map(|(node, it)| (*node, &it.disk, &it.memories, &it.process));
        let seen = own.chain(twins).filter_map(|(node, disk, memories, process)| {
            let stored = disk.replicas[group].as_ref().filter(|stored| !stored.log.is_empty())?;
            Some(Seen { node, stored, memory: &memories[group], process })
        });
        seen.collect()
    }
}

impl Reader {
    fn new(seed: u64, flaw: Option<ReadFlaw>) -> Self {
        let (reads, revocation, successes) = Default::default();
        Self { flaw, seed, random: SmallRng::seed_from_u64(!seed), reads, revocation, successes }
    }

    fn has(&self, flaw: ReadFlaw) -> bool {
        self.flaw == Some(flaw)
    }

    /// Of the last entry of `log`.
    fn kind(&self, log: &[Entry]) -> Kind {
        match log {
            [.., last] if last.splits => Kind::Split,
            [.., before, last] if before.members != last.members => Kind::VoterChange,
            [.., before, last] if before.term != last.term => Kind::Unrelated,
            [_, .., last] => match (self.seed / 4 + last.term + log.len() as u64) % 6 {
                0 => Kind::Unrelated,
                2 => Kind::BucketChange,
                4 => Kind::FreezeToMerge,
                _ => Kind::Write,
            },
            _ => Kind::VoterChange,
        }
    }

    fn last_of(&self, log: &[Entry], is_wanted: impl Fn(Kind) -> bool) -> Position {
        let end = (1..=log.len()).rfind(|end| is_wanted(self.kind(&log[..*end])));
        position(&log[..end.unwrap_or(0)])
    }

    fn version(&self, log: &[Entry]) -> Position {
        self.last_of(log, |kind| !matches!(kind, Kind::Unrelated | Kind::VoterChange))
    }

    fn vouch(&self, world: &World, seen: &Seen) -> Option<(Vouch, Position)> {
        let Seen { node, stored, memory, process } = *seen;
        let is_complete = match (self.flaw, memory.recovery) {
            (Some(ReadFlaw::RecoveringVouches), RecoveryState::Recovering)
            | (Some(ReadFlaw::VouchesBelowFloor), RecoveryState::Recovered { .. }) => true,
            (_, recovery) => recovery.may_vote_for(stored.last()),
        };
        let mut vouch = Vouch {
            replica: id(node),
            start: process.starts.own(),
            term: stored.term,
            log_end: position(&stored.log),
            starts: Vec::from_iter(
                stored.members().voters().iter().map(|it| (it.node, process.starts.of(it.node))),
            ),
        };
        let is_marked = |kind| kind != Kind::Unrelated && !self.has(ReadFlaw::NoMarkFor(kind));
        let mut last_change = self.last_of(&stored.log, is_marked);
        let applied = &stored.log[..stored.applied.min(stored.log.len())];
        match self.flaw {
            Some(ReadFlaw::MarksOnlyApplied) => last_change = self.last_of(applied, is_marked),
            Some(ReadFlaw::SnapshotLeavesNoMark)
                if world.purges_logs && last_change <= position(applied) =>
            {
                last_change = Position::default();
            }
            Some(ReadFlaw::StartsAreIgnored) => vouch.starts.clear(),
            Some(ReadFlaw::VotersNeedNotKnowEachOther) => vouch.log_end.term = u64::MAX,
            _ => {}
        }
        is_complete.then_some((vouch, last_change))
    }

    /// From what it has applied, and from a commit that a reader has told it of.
    fn states<'a>(&self, committed: &[Entry], stored: &'a Stored) -> [&'a [Entry]; 2] {
        let applied = &stored.log[..stored.applied.min(stored.log.len())];
        let told = stored.log.get(..committed.len()).filter(|log| {
            position(log) == position(committed) || self.has(ReadFlaw::CommitIsTakenByIndex)
        });
        [applied, told.unwrap_or(applied)]
    }

    fn answer(&self, group: usize, seen: &Seen, state: &[Entry]) -> Option<Answer> {
        let mut members = (*state.last()?.members).clone();
        members.since = Some(self.last_of(state, |kind| kind == Kind::VoterChange));
        match self.flaw {
            Some(ReadFlaw::ReadersOwnVoters) => members = (*state[0].members).clone(),
            Some(ReadFlaw::JointNeedsOnlyOld) => members.configs.truncate(1),
            _ => {}
        }
        let (last, term) = (position(state), seen.stored.term);
        let is_revoked = group == PARENT && self.revocation.has_returned;
        let leads = matches!(seen.memory.role, Role::Leader { .. })
            && (last.term == term || self.has(ReadFlaw::LeaderWithoutOwnCommit))
            && !(is_revoked && self.has_earlier_write(seen.stored));
        let last_term = match self.revocation.fences.range(..=last).next_back() {
            _ if !is_revoked || self.has(ReadFlaw::FenceIsIgnored) => u64::MAX,
            Some(_) if self.has(ReadFlaw::FenceHoldsInLaterTerms) => u64::MAX,
            fence => fence.map_or(0, |fence| fence.term),
        };
        let led_term = if self.has(ReadFlaw::AnyTermConfirms) { u64::MAX } else { term };
        let applied = Applied { last: Some(last), members };
        let source =
            Source { replica: id(seen.node), applied, led_term: leads.then_some(led_term) };
        Some(Answer { source, version: self.version(state), last_term })
    }

    fn unapplied_writes<'a>(&'a self, stored: &'a Stored) -> impl Iterator<Item = Position> + 'a {
        let logs = (stored.applied + 1..=stored.log.len()).map(|end| &stored.log[..end]);
        logs.filter(|log| self.kind(log) == Kind::Write).map(position)
    }

    fn has_earlier_write(&self, stored: &Stored) -> bool {
        self.unapplied_writes(stored).any(|write| self.revocation.earlier_writes.contains(&write))
    }

    /// The revocation may return before a leader has heard of it, once that one's lease has ended.
    fn revoke(&mut self, all: &[Seen]) {
        for seen in all.iter().filter(|seen| matches!(seen.memory.role, Role::Leader { .. })) {
            let Stored { log, applied, term, .. } = seen.stored;
            let commit = position(&log[..log.len().min(*applied)]);
            if !self.revocation.has_returned && !self.revocation.informed.contains(&seen.node) {
                let writes = Vec::from_iter(self.unapplied_writes(seen.stored));
                self.revocation.earlier_writes.extend(writes);
                self.revocation
                    .informed
                    .extend(self.random.random_ratio(1, 8).then_some(seen.node));
            } else if commit.term == *term && !self.has_earlier_write(seen.stored) {
                self.revocation.fences.insert(commit);
            }
        }
        if !self.revocation.has_returned && self.random.random_ratio(1, 200) {
            self.revocation.has_returned = true;
            self.reads[PARENT] = Read::default();
        }
    }

    /// Tries some choices among the vouches, since one may discredit another.
    fn can_give(&mut self, answer: &Answer, vouches: &[(Vouch, Position)]) -> bool {
        let Answer { source, last_term, .. } = answer;
        let useful = vouches.iter().map(|(vouch, last_change)| (vouch, *last_change));
        let useful = Vec::from_iter(useful.filter(|it| source.accepts(*it, *last_term)));
        let voters = BTreeSet::from_iter(useful.iter().map(|(vouch, _)| vouch.replica));
        source.applied.members.is_quorum(&voters)
            && (0..16).any(|_| {
                let choose = |voter: &ReplicaId| {
                    let own = useful.iter().copied().filter(|(vouch, _)| vouch.replica == *voter);
                    own.choose(&mut self.random).filter(|_| self.random.random_ratio(7, 8))
                };
                source.is_current(&Vec::from_iter(voters.iter().filter_map(choose)), *last_term)
            })
    }

    fn look(&mut self, world: &World, group: usize) -> Verdict {
        let (committed, all) = (&world.committed[group], world.replicas_and_copies(group));
        if group == PARENT {
            self.revoke(&all);
        }
        let (mut read, version) = (std::mem::take(&mut self.reads[group]), self.version(committed));
        if read.version != version && !self.has(ReadFlaw::JoinsASentCall) {
            read = Read::default();
        }
        read.version = version;
        let (mut vouches, mut answers) = (Vec::new(), Vec::new());
        for seen in &all {
            let Some(vouch) = self.vouch(world, seen) else { continue };
            vouches.push(vouch);
            // Until the order reaches a reader, it may still see a write that was given up.
            let is_abandoned = world.nodes().any(|node| world.has_abandoned(node, seen.node))
                && !self.has(ReadFlaw::AbandonedNodesAnswer);
            for state in self.states(committed, seen.stored) {
                let answer = self.answer(group, seen, state).map(|answer| {
                    let shown = &state[..answer.version.index as usize];
                    (answer, is_abandoned || committed.starts_with(shown))
                });
                answers.extend(answer.filter(|answer| answers.last() != Some(answer)));
            }
        }
        self.check_rebuild(committed, &answers, &vouches)?;
        for (answer, is_committed) in &answers {
            if !self.can_give(answer, &vouches) {
                continue;
            } else if !is_committed {
                return Err("a read shows a write that is not committed");
            }
            let is_busy = vouches.iter().any(|(_, at)| Some(*at) > answer.source.applied.last);
            self.successes[0] += u32::from(answer.source.led_term.is_none());
            self.successes[1] += u32::from(answer.source.led_term.is_some() && is_busy);
            if group == PARENT && self.revocation.has_returned {
                let shown = self.revocation.oldest_shown.get_or_insert(answer.version);
                *shown = answer.version.min(*shown);
            }
        }
        vouches.retain(|vouch| !read.vouches.contains(vouch));
        answers.retain(|(answer, _)| answer.version < version && !read.answers.contains(answer));
        let has_news = !(vouches.is_empty() && answers.is_empty());
        read.vouches.extend(vouches);
        read.answers.extend(answers.into_iter().map(|(answer, _)| answer));
        if has_news && read.answers.iter().any(|answer| self.can_give(answer, &read.vouches)) {
            return Err("a read gives an old answer");
        }
        self.reads[group] = read;
        self.check_revocation(&world.committed[PARENT])
    }

    /// If most voters were given up now, and the range rebuilt from one, the rest must answer no read.
    fn check_rebuild(
        &mut self,
        committed: &[Entry],
        answers: &[(Answer, bool)],
        vouches: &[(Vouch, Position)],
    ) -> Verdict {
        let Some(last) = committed.last() else { return Ok(()) };
        let mut left = vouches.to_vec();
        for voters in &last.members.configs {
            let gone = voters.iter().sample(&mut self.random, voters.len().div_ceil(2));
            let is_known = !self.has(ReadFlaw::RelayMissesARebuild);
            left.retain(|(vouch, _)| !(is_known && gone.contains(&&vouch.replica)));
        }
        match answers.iter().any(|(answer, _)| self.can_give(answer, &left)) {
            true => Err("a range answers beside the one that was rebuilt from it"),
            false => Ok(()),
        }
    }

    fn check_revocation(&self, committed: &[Entry]) -> Verdict {
        let Some(shown) = self.revocation.oldest_shown else { return Ok(()) };
        let mut later = self.revocation.earlier_writes.iter().filter(|write| **write > shown);
        match later.any(|write| committed.get(..write.index as usize).map(position) == Some(*write))
        {
            true => Err("a version that was read after a revocation is missing from its list"),
            false => Ok(()),
        }
    }
}

fn run(seed: u64, flaw: Option<ReadFlaw>) -> Result<[u32; 2], &'static str> {
    let mut world = World::new(seed, None);
    if world.are_key_voters {
        // They never vouch.
        return Ok([0; 2]);
    }
    world.reader = Some(Reader::new(seed, flaw));
    world.suffer_faults()?;
    Ok(world.reader.expect("it was put back").successes)
}

#[test]
fn rule_13_the_model_gives_no_wrong_answer() {
    let outcomes = Vec::from_iter(seeds(4_000).map(|seed| (seed, run(seed, None))));
    let failed = outcomes.iter().filter_map(|(seed, outcome)| Some((*seed, outcome.err()?)));
    assert_eq!(Vec::from_iter(failed.take(20)), []);
    for kind in 0..2 {
        let read = outcomes.iter().filter(|(_, outcome)| outcome.is_ok_and(|it| it[kind] > 0));
        assert!(read.count() >= outcomes.len() / 4, "too few reads succeed to show anything");
    }
}

/// Seeds seldom get this far with no restart, which would tell the newcomer of the copy.
#[test]
fn a_voter_must_know_the_present_voters() {
    let replace_voters_beside_a_copy = |seed, flaw| {
        let mut world = World::new(seed, None);
        world.reader = (!world.are_key_voters).then(|| Reader::new(seed, flaw));
        world.finish(PARENT)?;
        world.start_copy(1);
        world.finish(PARENT)?;
        for proposal in [[Proposal::Change; 4], [Proposal::Write; 4]].concat() {
            world.nodes().for_each(|node| world.propose(node, PARENT, proposal));
            world.catch_up()?;
        }
        Verdict::Ok(())
    };
    let fails = |flaw| (0..100).any(|seed| replace_voters_beside_a_copy(seed * 4, flaw).is_err());
    assert!(fails(Some(ReadFlaw::VotersNeedNotKnowEachOther)), "no seed shows the flaw");
    assert!(!fails(None));
}

macro_rules! the_reader_finds {
    ($($test:ident: $flaw:expr,)*) => {$(
        #[test]
        fn $test() {
            use ReadFlaw::*;
            let found = seeds(20_000).find_map(|seed| Some((seed, run(seed, Some($flaw)).err()?)));
            let (seed, failure) = found.expect("no seed shows the flaw");
            assert!(run(seed, None).is_ok(), "seed {seed} fails without the flaw too");
            println!("{}: seed {seed}: {failure}", stringify!($flaw));
        }
    )*};
}

the_reader_finds! {
    a_read_must_not_join_a_call_that_has_left: JoinsASentCall,
    unapplied_entries_must_count: MarksOnlyApplied,
    entries_behind_a_snapshot_must_count: SnapshotLeavesNoMark,
    a_bucket_change_must_count: NoMarkFor(Kind::BucketChange),
    a_merge_must_count: NoMarkFor(Kind::FreezeToMerge),
    a_split_must_count: NoMarkFor(Kind::Split),
    a_change_of_voters_must_count: NoMarkFor(Kind::VoterChange),
    a_recovering_voter_must_not_vouch: RecoveringVouches,
    a_voter_below_its_floor_must_not_vouch: VouchesBelowFloor,
    the_voters_must_be_those_of_the_answer: ReadersOwnVoters,
    both_sets_of_voters_must_vouch: JointNeedsOnlyOld,
    a_leader_must_have_committed: LeaderWithoutOwnCommit,
    a_later_term_must_not_confirm_a_leader: AnyTermConfirms,
    a_replaced_start_must_not_count: StartsAreIgnored,
    a_commit_must_name_its_term: CommitIsTakenByIndex,
    abandoned_nodes_must_not_answer: AbandonedNodesAnswer,
    a_relay_must_know_who_was_given_up: RelayMissesARebuild,
    a_revocation_must_wait_for_a_leaders_fence: FenceIsIgnored,
    a_fence_must_end_with_its_term: FenceHoldsInLaterTerms,
}
