//! Checking every copy of every chain.
//!
//! The hashes expose a change to one entry. Whoever rewrites or cuts a whole chain is exposed by
//! claims: how the chain ends according to each other voter, and to each certificate.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::future::join_all;
use futures::{StreamExt, stream};
use keyfall_disk::Queue;
use keyfall_proto::audit::{
    AuditProblem, AuditReport, ChainFault, ChainHead, HashChains, VerifyAudit,
};
use keyfall_types::NodeId;
use serde::{Deserialize, Serialize};

use crate::copy::{ChainCopy, Index, SizedFile};
use crate::entry::node_name;
use crate::library::Library;
use crate::peers::{Answer, CheckCopies, Holdings, ask, gather_tips};
use crate::recovery::Condition;
use crate::reserve::check_space;
use keyfall_evidence::chain::{Claim, Claims, Flaw, Walk};

const TIPS_TIMEOUT: Duration = Duration::from_secs(3);
/// Ends before the API gives up, so that a voter that hangs is named.
const CHECK_TIMEOUT: Duration = Duration::from_mins(9);
/// An order waits for this check, and one voter whose disk hangs must not use up all of its time.
const REMAINING_TIMEOUT: Duration = Duration::from_secs(90);
/// For a voter that has only just started.
const DOWN_PATIENCE: Duration = Duration::from_secs(10);
const CATCH_UP_PAUSE: Duration = Duration::from_secs(2);
const CHAINS_AT_ONCE: usize = 4;

/// What one voter found in its copy of one chain.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Finding {
    entries: u64,
    damage: Option<Flaw>,
    /// Claims that the copy does not bear out, by who made them.
    unmet: Vec<(Option<NodeId>, Flaw)>,
    /// How long the copy is or has been, with whatever follows any damage.
    #[serde(default, with = "keyfall_types::since_v2")]
    bytes: Option<u64>,
}

impl Finding {
    /// Whether the copy's entries are sound, but some claim says that it should have more.
    fn is_only_short(&self) -> bool {
        let is_cut = |(_, (_, fault)): &(_, Flaw)| *fault == ChainFault::Truncated;
        self.damage.is_none() && !self.unmet.is_empty() && self.unmet.iter().all(is_cut)
    }
}

/// It blocks its thread on the disk.
fn check_copy(copy: &ChainCopy, claims: Vec<Claim>) -> Finding {
    let (index, file) = copy.snapshot();
    let suspect = copy.suspect().transpose();
    let earlier = suspect.map(|file| check_file(&copy.name, &index, file, Vec::new()));
    let finding = check_file(&copy.name, &index, file, claims);
    let Some(earlier) = earlier else { return finding };
    let (damage, bytes) = (finding.damage.or(earlier.damage), finding.bytes.max(earlier.bytes));
    Finding { damage, bytes, ..finding }
}

fn check_file(
    chain: &str,
    index: &Index,
    file: std::io::Result<SizedFile>,
    claims: Vec<Claim>,
) -> Finding {
    let mut claims = Claims::new(claims);
    let (mut rebuilt, mut finding) = (Index::new(chain), Finding::default());
    finding.bytes = match &file {
        Ok((_, size)) => Some(index.tip().bytes.max(*size)),
        Err(error) => (error.kind() == std::io::ErrorKind::NotFound).then_some(index.tip().bytes),
    };
    let fault = match file {
        Err(error) if error.kind() != std::io::ErrorKind::NotFound => Some(ChainFault::Unreadable),
        Err(_) => (index.tip().entries > 0).then_some(ChainFault::Truncated),
        Ok((file, size)) => {
            let walk = Walk::new(file, rebuilt.tip(), size.max(index.tip().bytes));
            claims.follow(walk, |tip, tenant| rebuilt.push(tip, tenant))
        }
    };
    finding.entries = rebuilt.tip().entries;
    let next = finding.entries + 1;
    finding.unmet = claims.unmet(finding.entries);
    finding.damage = match fault {
        Some(fault) => Some((next, fault)),
        None if rebuilt.tip() != index.tip() => Some((finding.entries, ChainFault::Diverged)),
        None => (rebuilt != *index).then_some((1, ChainFault::BadIndex)),
    };
    finding
}

/// The first flaw of a copy that has no peer to be compared with. Blocks.
pub(crate) fn check_against(copy: &ChainCopy, heads: &[ChainHead]) -> Option<Flaw> {
    let heads = heads.iter().filter(|head| head.chain == copy.name);
    let claim =
        |head: &ChainHead| Claim { entries: head.entries, hash: head.hash.clone(), by: None };
    let finding = check_copy(copy, heads.map(claim).collect());
    finding.damage.or(finding.unmet.first().map(|(_, flaw)| *flaw))
}

/// Which voters' copies of one chain are at fault. Where copies differ, a majority is believed.
fn judge(findings: &BTreeMap<NodeId, Finding>, voters: usize) -> BTreeMap<NodeId, Flaw> {
    let mut disputes: BTreeMap<NodeId, BTreeMap<NodeId, Flaw>> = BTreeMap::new();
    for (&node, finding) in findings {
        for &(by, flaw) in &finding.unmet {
            if let (Some(other), (_, ChainFault::Diverged)) = (by, flaw) {
                disputes.entry(node).or_default().insert(other, flaw);
                disputes.entry(other).or_default().insert(node, flaw);
            }
        }
    }
    disputes.retain(|_, against| findings.len().saturating_sub(against.len()) <= voters / 2);
    let verdict = |(node, finding): (&NodeId, &Finding)| {
        let believed = |by: &Option<NodeId>| by.is_none_or(|by| !disputes.contains_key(&by));
        let unmet = finding.unmet.iter().find(|(by, _)| believed(by)).map(|(_, flaw)| *flaw);
        let outvoted = disputes.get(node).and_then(|against| against.values().next().copied());
        Some((*node, finding.damage.or(unmet).or(outvoted)?))
    };
    findings.iter().filter_map(verdict).collect()
}

/// Whether the sound copies have every committed entry that a faulty one may hold: they are a
/// majority, or one is at least as long.
fn is_covered(faulty: &Finding, sound: &[&Finding], voters: usize) -> bool {
    sound.len() > voters / 2 || is_within(faulty, sound)
}

fn is_within(faulty: &Finding, sound: &[&Finding]) -> bool {
    faulty.bytes.is_some() && sound.iter().any(|other| other.bytes >= faulty.bytes)
}

/// The outcome of one check by several voters.
#[derive(Default)]
struct Round {
    report: AuditReport,
    /// The names of all that read their copies. The report counts only those whose copies are complete.
    readers: Vec<String>,
    /// For each voter, the chains of which another has a sound copy and it does not.
    replaceable: BTreeMap<NodeId, Vec<String>>,
    /// The chains that most of these voters do not have, soundly and as far as any copy goes.
    at_risk: BTreeSet<String>,
    /// Some copy is worse than short.
    has_damage: bool,
}

impl Library {
    pub async fn check_copies(&self, asked: CheckCopies) -> Answer<BTreeMap<String, Finding>> {
        let CheckCopies { mut claims, replace } = asked;
        for chain in &replace {
            let _alone = self.fetching.lock().await;
            self.with_copy(chain, Queue::Writes, ChainCopy::set_aside).await?;
        }
        self.fetch_missing().await;
        for chain in claims.keys() {
            self.copy(chain)?;
        }
        let last_claim = |(chain, claims): (&String, &Vec<Claim>)| {
            (chain.clone(), claims.iter().map(|claim| claim.entries).max().unwrap_or(0))
        };
        let claimed: BTreeMap<_, _> = claims.iter().map(last_claim).collect();
        let check = |copy: std::sync::Arc<ChainCopy>| {
            let claims = claims.remove(&copy.name).unwrap_or_default();
            let (disk, job) =
                (self.disk.clone(), move || (copy.name.clone(), check_copy(&copy, claims)));
            async move { disk.run(Queue::Background, job).await }
        };
        let checks: Vec<_> = self.copies().into_iter().map(check).collect();
        let mut findings: BTreeMap<_, _> =
            stream::iter(checks).buffered(CHAINS_AT_ONCE).collect().await;
        // A chain may have been archived, and so erased, since the claims were made.
        let view = self.member.view();
        findings.retain(|chain, finding| {
            let entries = finding.entries.max(claimed.get(chain).copied().unwrap_or(0));
            !view.has_archived(chain, entries)
        });
        // What a full disk could not take is no damage, and its copies cannot be compared yet.
        let mut faulty = findings.values().filter(|it| it.damage.is_some() || !it.unmet.is_empty());
        if faulty.clone().next().is_some() && faulty.all(Finding::is_only_short) {
            let disk = self.disk.clone();
            let checked = self.disk.run(Queue::Reads, move || check_space(&*disk));
            checked.await.map_err(|error| error.to_string())?;
        }
        Ok(findings)
    }

    pub async fn hash_chains(
        &self,
        HashChains { heads }: HashChains,
    ) -> BTreeMap<ChainHead, String> {
        let mut hashes = BTreeMap::new();
        for head in heads {
            let entries = head.entries;
            let hash =
                self.with_copy(&head.chain, Queue::Background, move |copy| copy.sha256(entries));
            hashes.extend(hash.await.ok().map(|hash| (head, hash)));
        }
        hashes
    }

    /// Certificates are left out: entries that every voter has lost must not keep one from leaving.
    pub async fn check_remaining(&self, leaving: NodeId) -> AuditReport {
        let voters: Vec<_> = self.member.view().key_voters().filter(|id| *id != leaving).collect();
        let Round { mut report, at_risk, .. } =
            self.round(&voters, &[], BTreeMap::new(), REMAINING_TIMEOUT).await;
        report.problems.retain(|problem| at_risk.contains(&problem.chain));
        if report.checked.len() > voters.len() / 2 {
            report.unreachable.clear();
        }
        report
    }

    pub async fn verify(&self, asked: VerifyAudit) -> AuditReport {
        let heads = &asked.heads;
        let round = |replace| async move {
            let voters: Vec<_> = self.member.view().key_voters().collect();
            self.round(&voters, heads, replace, CHECK_TIMEOUT).await
        };
        let mut first = round(BTreeMap::new()).await;
        // A copy is short for a moment if it could not fetch, as from a voter that is just leaving.
        if !first.report.problems.is_empty() && !first.has_damage {
            tokio::time::sleep(CATCH_UP_PAUSE).await;
            first = round(BTreeMap::new()).await;
        }
        if !asked.repair || first.replaceable.is_empty() {
            return first.report;
        }
        let Round { mut report, readers, .. } = round(first.replaceable).await;
        let is_gone = |old: &AuditProblem| {
            readers.contains(&old.node)
                && !report
                    .problems
                    .iter()
                    .any(|new| (&new.node, &new.chain) == (&old.node, &old.chain))
        };
        report.repaired = first.report.problems.into_iter().filter(is_gone).collect();
        report
    }

    /// A voter whose disk hangs loses its lease, but still answers from memory how its chains end.
    async fn until_down(&self, node: NodeId) {
        tokio::time::sleep(DOWN_PATIENCE).await;
        let mut views = self.member.watch();
        if views.wait_for(|view| view.nodes.get(&node).is_some_and(|it| !it.up)).await.is_err() {
            std::future::pending().await
        }
    }

    async fn round(
        &self,
        voters: &[NodeId],
        heads: &[ChainHead],
        replace: BTreeMap<NodeId, Vec<String>>,
        limit: Duration,
    ) -> Round {
        let view = self.member.view();
        let tips = gather_tips(&self.net, voters.to_vec(), TIPS_TIMEOUT).await;
        let mut claims: BTreeMap<String, Vec<Claim>> = BTreeMap::new();
        let mut claim = |chain: &String, entries, hash, by| {
            claims.entry(chain.clone()).or_default().push(Claim { entries, hash, by });
        };
        for head in heads.iter().filter(|head| !view.has_archived(&head.chain, head.entries)) {
            claim(&head.chain, head.entries, head.hash.clone(), None);
        }
        for (node, Holdings { tips, .. }) in &tips {
            let kept = |chain| !replace.get(node).is_some_and(|chains| chains.contains(chain));
            for (chain, tip) in tips.iter().filter(|(chain, _)| kept(*chain)) {
                claim(chain, tip.entries, tip.hash.to_string(), Some(*node));
            }
        }
        let check = |&node: &NodeId| {
            let replace = replace.get(&node).cloned().unwrap_or_default();
            let asked =
                ask(&self.net, node, CheckCopies { claims: claims.clone(), replace }, limit);
            async move {
                tokio::select! {
                    biased;
                    answer = asked => (node, answer),
                    () = self.until_down(node) => (node, Err("it is down".into())),
                }
            }
        };
        let checks: Vec<_> = tips.keys().map(check).collect();
        let mut checked = BTreeSet::new();
        let mut by_chain: BTreeMap<String, BTreeMap<NodeId, Finding>> = BTreeMap::new();
        for (node, answer) in join_all(checks).await {
            let Ok(findings) =
                answer.inspect_err(|cause| tracing::warn!(cause, "audit not checked"))
            else {
                continue;
            };
            checked.insert(node);
            for (chain, finding) in findings {
                by_chain.entry(chain).or_default().insert(node, finding);
            }
        }

        let name = |node: &NodeId| node_name(&view, *node);
        // Only now, since a check begins with fetching.
        let mut counted = gather_tips(&self.net, checked.clone(), TIPS_TIMEOUT).await;
        counted.retain(|_, held| held.condition == Condition::Complete);
        let mut round = Round { readers: checked.iter().map(name).collect(), ..Round::default() };
        let report = &mut round.report;
        report.checked = counted.keys().map(name).collect();
        report.unreachable =
            voters.iter().filter(|node| !counted.contains_key(node)).map(name).collect();
        for (chain, findings) in by_chain {
            report.chains += 1;
            let entries = findings.values().map(|finding| finding.entries).max().unwrap_or(0);
            report.entries += entries;
            let faulty = judge(&findings, voters.len());
            let sound = findings.iter().filter(|(node, _)| !faulty.contains_key(node));
            let complete = sound.clone().filter(|(node, _)| counted.contains_key(node));
            let complete: Vec<_> = complete.map(|(_, finding)| finding).collect();
            let sound: Vec<_> = sound.map(|(_, finding)| finding).collect();
            let is_safe = checked.len() - faulty.len() > voters.len() / 2
                && faulty.keys().all(|node| is_within(&findings[node], &sound));
            if !is_safe && !view.has_archived(&chain, entries) {
                round.at_risk.insert(chain.clone());
            }
            for (node, &(entry, fault)) in &faulty {
                report.problems.push(AuditProblem {
                    node: name(node),
                    chain: chain.clone(),
                    entry,
                    fault,
                });
                let finding = &findings[node];
                round.has_damage |= !finding.is_only_short();
                // If every voter has been read, no other has more to give.
                let believed = if checked.len() == voters.len() { &sound } else { &complete };
                let may_replace =
                    is_within(finding, &sound) || is_covered(finding, believed, voters.len());
                if !finding.is_only_short() && may_replace {
                    round.replaceable.entry(*node).or_default().push(chain.clone());
                }
            }
        }
        round
    }
}
