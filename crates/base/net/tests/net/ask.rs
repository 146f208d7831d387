use std::cell::Cell;

use futures::future::join_all;
use keyfall_net::memory::Network;
use keyfall_net::{Ask, Lane, Miss, Net, Role, Score};
use tokio::time::{Instant, sleep};

use super::*;

const fn ms(count: u64) -> Duration {
    Duration::from_millis(count)
}

const ASK: Ask = Ask {
    name: "test",
    lane: Lane::Foreground,
    soonest_hedge: ms(10),
    transfer: Duration::ZERO,
    resend_after: ms(700),
    retries: true,
    limit: ms(5000),
};

struct Rig {
    net: Net,
    tries: Cell<u32>,
}

impl Rig {
    fn new() -> Self {
        Self { net: Network::new(1).join(NodeId(99), Role::Storage), tries: Cell::new(0) }
    }

    /// Peer `n` answers `n`, or refuses, after its time in `peers`.
    async fn ask(&self, ask: Ask, needed: usize, peers: &[(u64, bool)]) -> (Vec<u32>, Duration) {
        let attempt = |NodeId(n), _| async move {
            self.tries.update(|tries| tries + 1);
            sleep(ms(peers[n as usize].0)).await;
            peers[n as usize].1.then_some(n).ok_or(Miss::Refused(()))
        };
        let (began, all) = (Instant::now(), || (0..peers.len() as u32).map(NodeId).collect());
        let answers = self.net.ask_several(&ask, needed, all, attempt).await;
        (answers.unwrap_or_default(), began.elapsed())
    }
}

#[tokio::test(start_paused = true)]
async fn a_slow_peer_is_hedged_and_a_refusal_moves_on_at_once_and_counts() {
    let rig = Rig::new();
    assert_eq!(rig.ask(ASK, 1, &[(500, true), (3, true)]).await, (vec![1], ms(13)));
    assert_eq!(rig.ask(ASK, 1, &[(2, false), (3, true)]).await, (vec![1], ms(5)));
    assert_eq!([0, 1].map(|n| rig.net.score(NodeId(n))), [Score::Avoided, Score::Good]);
}

#[tokio::test(start_paused = true)]
async fn several_answers_come_from_as_many_peers_and_no_more_are_asked() {
    let rig = Rig::new();
    let peers = [(1, true), (1, false), (2, true), (1, true)];
    assert_eq!(rig.ask(ASK, 2, &peers).await, (vec![0, 2], ms(3)));
    assert_eq!(rig.tries.get(), 3);
    assert_eq!(rig.ask(ASK, 2, &peers[..2]).await, (vec![], ASK.limit));
}

#[tokio::test(start_paused = true)]
async fn without_retries_each_peer_is_asked_once() {
    let rig = Rig::new();
    let once = Ask { retries: false, ..ASK };
    assert_eq!(rig.ask(once, 1, &[(1, false); 3]).await, (vec![], ms(3)));
    assert_eq!(rig.tries.get(), 3);
}

#[tokio::test(start_paused = true)]
async fn hedges_stay_within_a_tenth_when_every_peer_turns_slow() {
    let rig = Rig::new();
    for _ in 0..100 {
        join_all((0..50).map(|_| rig.ask(ASK, 1, &[(400, true); 3]))).await;
    }
    assert!((5100..=5600).contains(&rig.tries.get()), "{}", rig.tries.get());
}

#[tokio::test(start_paused = true)]
async fn retries_slow_down_when_nothing_succeeds() {
    let rig = Rig::new();
    join_all((0..100).map(|_| rig.ask(ASK, 1, &[(1, false); 3]))).await;
    // The first tries, what was saved, and three tries a second at each peer.
    assert!((230..=255).contains(&rig.tries.get()), "{}", rig.tries.get());
}

#[tokio::test(start_paused = true)]
async fn the_hedge_follows_the_slow_end_of_its_kind() {
    for (lane, tries) in [(Lane::Consensus, 3060..=3200), (Lane::Foreground, 3220..=3360)] {
        let rig = Rig::new();
        for nth in 0..3000 {
            rig.ask(Ask { lane, ..ASK }, 1, &[(nth * 37 % 100, true), (100, true)]).await;
        }
        assert!(tries.contains(&rig.tries.get()), "{}", rig.tries.get());
    }
}

#[tokio::test(start_paused = true)]
async fn a_peer_that_hangs_is_not_asked_again_before_the_others_are_asked_at_all() {
    let rig = Rig::new();
    // That spends what was saved up.
    join_all((0..50).map(|_| rig.ask(ASK, 1, &[(1, false)]))).await;
    let peers = [(60_000, true), (60_000, true), (1, true)];
    assert_eq!(rig.ask(ASK, 1, &peers).await.0, [2]);
}

#[tokio::test(start_paused = true)]
async fn background_questions_share_their_retries_until_one_succeeds() {
    let (rig, bulk) = (Rig::new(), Ask { lane: Lane::Background, ..ASK });
    join_all((0..100).map(|_| rig.ask(bulk, 1, &[(1, false); 3]))).await;
    // The first tries, twelve that were saved, and three tries a second for them all.
    assert!((122..=130).contains(&rig.tries.get()), "{}", rig.tries.get());
    let back_at = Instant::now() + ms(1000);
    let attempt =
        async |_: NodeId, _| (Instant::now() >= back_at).then_some(()).ok_or(Miss::Refused(()));
    let answers = join_all((0..100).map(|_| rig.net.ask(&bulk, || vec![NodeId(0)], attempt))).await;
    assert!(answers.iter().all(Result::is_ok) && back_at.elapsed() < ms(1000));
}

#[tokio::test(start_paused = true)]
async fn questions_that_nobody_answers_do_not_hold_up_the_retries_at_other_peers() {
    let (rig, back_at) = (Rig::new(), Instant::now() + ms(1000));
    let stuck = join_all((0..1000).map(|_| rig.ask(ASK, 1, &[(1, false); 3])));
    let attempt =
        async |_: NodeId, _| (Instant::now() >= back_at).then_some(()).ok_or(Miss::Refused(()));
    let others = join_all((0..100).map(|_| rig.net.ask(&ASK, || vec![NodeId(7)], attempt)));
    let (_, (answers, late)) = tokio::join!(stuck, async { (others.await, back_at.elapsed()) });
    assert!(answers.iter().all(Result::is_ok) && late < ms(700), "{late:?}");
}

#[tokio::test(start_paused = true)]
async fn a_peer_that_answers_no_probe_gets_no_tries_until_it_does() {
    let (network, peer, tries) = (Network::new(1), NodeId(1), Cell::new(0));
    let (net, _peer) = (network.join(NodeId(99), Role::Storage), network.join(peer, Role::Storage));
    network.isolate(peer);
    net.until_silent(peer).await;
    sleep(ms(1000)).await;
    let attempt = async |_: NodeId, _| {
        tries.update(|tries| tries + 1);
        Ok::<_, Miss<()>>(())
    };
    let (once, began) = (Ask { retries: false, ..ASK }, Instant::now());
    let unasked = net.ask(&once, || vec![peer], attempt).await;
    assert!(unasked.is_err() && began.elapsed().is_zero(), "its caller has another way");
    let asks = [ASK, Ask { lane: Lane::Consensus, ..ASK }];
    let answers = join_all(asks.iter().map(|ask| net.ask(ask, || vec![peer], attempt)));
    let (answers, ()) = tokio::join!(answers, async {
        sleep(ms(3000)).await;
        assert_eq!(tries.get(), 1, "only the consensus lane goes on");
        network.heal();
    });
    assert!(answers.iter().all(Result::is_ok));
}
