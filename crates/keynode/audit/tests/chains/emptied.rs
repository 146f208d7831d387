//! A voter that may have lost entries which it acknowledged.

use keyfall_member::FakeHandle;
use keyfall_proto::view::Condition;

use super::*;

struct Voter {
    disk: MemoryDisk,
    memory: MemoryDisk,
    process: Option<(Net, Audit, FakeHandle)>,
}

/// Numbers the starts and spreads the view, as control does.
struct Voters {
    network: Network,
    view: ClusterView,
    all: Vec<Voter>,
    /// The second voter's disk before the releases.
    old_disk: MemoryDisk,
}

fn id(voter: usize) -> NodeId {
    NodeId(voter as u32 + 1)
}

impl Voters {
    /// Only the first majority has three releases. All of it is down, and the others run.
    async fn after_releases(count: usize) -> Self {
        let view = FakeKeyService::view(&Vec::from_iter((0..count).map(id)), TENANT, 2);
        let voter = |_| Voter { disk: empty_disk(), memory: empty_disk(), process: None };
        let mut voters = Self {
            network: Network::new(1),
            view,
            all: (0..count).map(voter).collect(),
            old_disk: empty_disk(),
        };
        voters.start(0..count).await;
        voters.old_disk = voters.all[1].disk.synced_image();
        let majority = count / 2 + 1;
        (majority..count).for_each(|voter| voters.kill(voter));
        for _ in 0..3 {
            release(voters.audit(0)).await.unwrap();
        }
        (0..majority).for_each(|voter| voters.kill(voter));
        voters.start(majority..count).await;
        voters
    }

    async fn three() -> Self {
        Self::after_releases(3).await
    }

    fn change_view(&mut self, change: impl FnOnce(&mut ClusterView)) {
        change(&mut self.view);
        self.view.revision = self.view.revision.next();
        let running = self.all.iter().filter_map(|voter| voter.process.as_ref());
        running.for_each(|(_, _, control)| control.publish(self.view.clone()));
    }

    async fn start(&mut self, voters: impl IntoIterator<Item = usize>) {
        for voter in voters {
            self.change_view(|view| {
                let node = &mut view.nodes[&id(voter)];
                (node.start, node.up) = (node.start.next(), true);
            });
            let (member, control) = Member::fake(id(voter), self.view.clone());
            let (net, it) = (self.network.join(id(voter), Role::Key), &mut self.all[voter]);
            let (disk, memory) = (Arc::new(it.disk.clone()), Arc::new(it.memory.clone()));
            let audit = Audit::start(net.clone(), member, disk, Some(memory)).await.unwrap();
            it.process = Some((net, audit, control));
        }
        sleep(A_WHILE * 30).await;
    }

    fn kill(&mut self, voter: usize) {
        self.network.crash(id(voter));
        let it = &mut self.all[voter];
        *it = Voter { disk: it.disk.crash(), memory: it.memory.crash(), process: None };
        self.change_view(|view| view.nodes[&id(voter)].up = false);
    }

    fn empty_folder(&self, voter: usize) {
        self.all[voter].disk.remove_tree("audit").unwrap();
    }

    fn abandon(&mut self, voter: usize) {
        let condition = Condition { abandoned: true, ..Condition::default() };
        self.change_view(|view| drop(view.conditions.insert(id(voter), condition)));
    }

    fn audit(&self, voter: usize) -> Audit {
        self.all[voter].process.as_ref().unwrap().1.clone()
    }

    async fn ask<R: Request>(&self, voter: usize, request: R) -> R::Reply {
        let net = &self.all[voter].process.as_ref().unwrap().0;
        net.call(id(voter), request, Duration::from_mins(2)).await.unwrap()
    }

    async fn listed(&self, voter: usize) -> Option<usize> {
        let list = ListAudit { tenant: Some(TENANT), cursor: Default::default(), limit: 10 };
        let lines = self.ask(voter, list).await.ok()?.lines;
        Some(lines.iter().filter(|line| line.action != AUDIT_GAP).count())
    }

    async fn shows_gap(&self, voter: usize) -> bool {
        let list = ListAudit { tenant: Some(TENANT), cursor: Default::default(), limit: 10 };
        self.ask(voter, list).await.unwrap().lines.iter().any(|line| line.action == AUDIT_GAP)
    }

    async fn assert_second_waits(&self) {
        let last = self.all.len() - 1;
        assert_eq!((self.listed(1).await, self.listed(last).await), (None, None));
        assert!(self.audit(1).awaited().borrow().contains(&id(0)));
        assert!(self.ask(last, AuditHeads).await.is_err());
        let verified = self.ask(last, VerifyAudit { heads: Vec::new(), repair: false }).await;
        let remaining = self.ask(last, CheckRemaining { leaving: id(0) }).await;
        for report in [verified, remaining] {
            assert!(report.unwrap().unreachable.contains(&"k2".into()));
        }
    }

    async fn assert_serves(&self, releases: usize) {
        assert_eq!(self.listed(1).await, Some(releases));
        self.ask(1, AuditHeads).await.unwrap();
        let report = self.ask(1, CheckRemaining { leaving: id(0) }).await.unwrap();
        assert_eq!((report.unreachable, report.problems), (vec![], vec![]));
    }
}

async fn release(audit: Audit) -> Result<(), KeyError> {
    let release = Release { tenant: TENANT, version: KeyVersion(1), chunks: Vec::new() };
    audit.record_releases(NodeId(9), Purpose::Read, vec![release]).await
}

#[tokio::test(start_paused = true)]
async fn a_voter_that_lost_entries_counts_for_nothing_until_it_has_them_again() {
    let losses: [fn(&mut Voters); 3] = [
        |voters| voters.empty_folder(1),
        |voters| voters.all[1].disk = voters.old_disk.clone(),
        |voters| voters.all[1].disk = empty_disk(),
    ];
    for count in [3, 5] {
        for (lose, reboots) in losses.into_iter().flat_map(|it| [(it, false), (it, true)]) {
            let mut voters = Voters::after_releases(count).await;
            lose(&mut voters);
            if reboots {
                voters.all[1].memory = empty_disk();
            }
            for stops_cleanly in [false, true, false] {
                voters.start([1]).await;
                voters.assert_second_waits().await;
                if stops_cleanly {
                    voters.audit(1).stop().await;
                }
                voters.kill(1);
            }
            voters.start([0, 1]).await;
            voters.kill(0);
            voters.assert_serves(3).await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_crash_or_a_clean_reboot_beside_a_dead_voter_costs_no_wait() {
    let mut voters = Voters::three().await;
    for reboots in [false, true, true, false, false] {
        voters.start([1]).await;
        voters.assert_serves(3).await;
        if reboots {
            voters.audit(1).stop().await;
            voters.all[1].memory = empty_disk();
        }
        voters.kill(1);
    }
}

#[tokio::test(start_paused = true)]
async fn an_image_of_a_clean_stop_proves_nothing_after_another_start() {
    let mut voters = Voters::three().await;
    voters.start([1]).await;
    voters.audit(1).stop().await;
    assert!(release(voters.audit(2)).await.is_err(), "a stopped voter acknowledges nothing");
    voters.kill(1);
    let image = voters.all[1].disk.synced_image();
    // A copy of the node runs on another machine.
    let memory = std::mem::replace(&mut voters.all[1].memory, empty_disk());
    voters.start([1]).await;
    voters.kill(1);
    (voters.all[1].disk, voters.all[1].memory) = (image, memory);
    voters.start([1]).await;
    voters.assert_second_waits().await;
}

#[tokio::test(start_paused = true)]
async fn an_emptied_voter_that_gets_back_all_that_its_proof_names_waits_for_nobody() {
    let mut voters = Voters::three().await;
    voters.start([1]).await;
    voters.kill(1);
    voters.empty_folder(1);
    voters.start([1]).await;
    voters.assert_serves(3).await;
}

#[tokio::test(start_paused = true)]
async fn an_order_to_abandon_or_to_skip_ends_the_wait() {
    for abandons in [true, false] {
        let mut voters = Voters::three().await;
        voters.empty_folder(1);
        voters.start([1]).await;
        if abandons {
            voters.abandon(0);
        } else {
            assert!(voters.ask(1, SkipAuditWait).await);
        }
        voters.assert_serves(0).await;
    }
}

#[tokio::test(start_paused = true)]
async fn abandoning_one_of_two_dead_holders_does_not_end_the_wait() {
    let mut voters = Voters::after_releases(5).await;
    voters.empty_folder(1);
    voters.abandon(2);
    voters.start([1]).await;
    voters.assert_second_waits().await;
}

#[tokio::test(start_paused = true)]
async fn trusting_syncs_ends_the_wait_after_a_power_cut_unless_the_folder_is_emptied() {
    for is_emptied in [false, true] {
        let mut voters = Voters::three().await;
        voters.all[1].memory = empty_disk();
        if is_emptied {
            voters.empty_folder(1);
        }
        voters.start([1]).await;
        voters.assert_second_waits().await;
        voters.change_view(|view| view.settings.trust_syncs = true);
        assert_eq!(voters.listed(1).await, (!is_emptied).then_some(3));
    }
}

#[tokio::test(start_paused = true)]
async fn entries_that_all_their_holders_have_lost_are_given_up_only_by_an_order() {
    let mut voters = Voters::three().await;
    (0..2).for_each(|voter| voters.empty_folder(voter));
    for _power_cut in 0..3 {
        voters.start(0..2).await;
        assert_eq!(voters.listed(2).await, None);
        assert!(voters.ask(2, AuditHeads).await.is_err());
        let verified = voters.ask(2, VerifyAudit { heads: Vec::new(), repair: false }).await;
        assert_eq!(verified.unwrap().unreachable, ["k1", "k2"]);
        for voter in 0..2 {
            voters.kill(voter);
            voters.all[voter].memory = empty_disk();
        }
    }
    voters.start(0..2).await;
    assert!(voters.ask(0, SkipAuditWait).await);
    sleep(A_WHILE * 30).await;
    voters.assert_serves(0).await;
    let all = ListAudit { tenant: None, cursor: Default::default(), limit: 100 };
    let mut lines = voters.ask(2, all).await.unwrap().lines;
    lines.retain(|line| line.action == "audit-loss");
    assert!(matches!(&lines[..], [it] if it.detail.starts_with("entries 2 to 4 of chain n1-")));
}

#[tokio::test(start_paused = true)]
async fn a_lost_entry_that_was_never_committed_needs_no_order() {
    let mut voters = Voters::three().await;
    voters.kill(2);
    voters.start([1]).await;
    voters.kill(1);
    voters.empty_folder(1);
    for voter in [0, 2] {
        voters.all[voter].memory = empty_disk();
    }
    voters.start(0..3).await;
    voters.assert_serves(3).await;
}

/// The author hears nothing of the restart, and its entry reaches the third voter only afterwards.
#[tokio::test(start_paused = true)]
async fn a_forgotten_acknowledgement_completes_no_majority() {
    let mut voters = Voters::after_releases(5).await;
    voters.start(0..3).await;
    (2..5).for_each(|voter| voters.network.cut(id(0), id(voter)));
    let (_net, author, _control) = voters.all[0].process.take().unwrap();
    let released = tokio::spawn(release(author));
    sleep(A_WHILE / 10).await;
    voters.network.cut(id(0), id(1));
    voters.network.cut(id(1), id(0));
    voters.kill(1);
    voters.empty_folder(1);
    _ = timeout(A_WHILE / 10, voters.start([1])).await;
    voters.network.heal();
    for voter in [1, 3, 4] {
        voters.network.isolate(id(voter));
    }
    assert!(released.await.unwrap().is_err());
}

#[tokio::test(start_paused = true)]
async fn a_tenants_listing_shows_a_gap_only_if_a_holder_was_given_up() {
    for is_given_up in [false, true] {
        let mut voters = Voters::three().await;
        voters.empty_folder(1);
        voters.start([1]).await;
        match is_given_up {
            true => voters.abandon(0),
            false => voters.start([0]).await,
        }
        // The first listing that succeeds must show it.
        while voters.listed(1).await.is_none() {
            sleep(Duration::from_millis(1)).await;
        }
        assert_eq!([voters.shows_gap(1).await, voters.shows_gap(2).await], [is_given_up; 2]);
    }
}
