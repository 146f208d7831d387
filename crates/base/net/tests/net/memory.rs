use keyfall_net::memory::Network;
use keyfall_net::{Net, Role, RpcError, Score};
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep};

use super::*;

const fn ms(count: u64) -> Duration {
    Duration::from_millis(count)
}

fn echoing(network: &Network, node: NodeId) -> Net {
    let net = network.join(node, Role::Storage);
    net.handle(|_, Echo(bytes)| async { bytes });
    net
}

#[tokio::test(start_paused = true)]
async fn a_one_way_cut_loses_the_reply_after_the_handler_ran() {
    let network = Network::new(1);
    let (a, b) = (echoing(&network, A), echoing(&network, B));
    let (ran, mut runs) = mpsc::unbounded_channel();
    b.handle(move |_, Bulk(_)| {
        ran.send(()).unwrap();
        async {}
    });
    network.cut_one_way(B, A);
    assert_eq!(a.call(B, Bulk(Bytes::new()), ms(50)).await, Err(RpcError::Timeout));
    assert!(runs.try_recv().is_ok() && a.is_silent(B));
    network.heal();
    eventually(async || !a.is_silent(B)).await;
}

#[tokio::test(start_paused = true)]
async fn a_crash_breaks_calls_and_disables_the_old_handle() {
    let network = Network::new(1);
    let (a, b) = (echoing(&network, A), echoing(&network, B));
    b.handle(|_, Bulk(_)| std::future::pending());
    let crash = async {
        sleep(ms(5)).await;
        network.crash(B);
    };
    let (reply, ()) = tokio::join!(a.call(B, Bulk(Bytes::new()), PATIENT), crash);
    assert_eq!(reply, Err(RpcError::Broken));
    assert!(matches!(a.call(B, hello(), PATIENT).await, Err(RpcError::Unreachable(_))));
    let _restarted = echoing(&network, B);
    a.call(B, hello(), PATIENT).await.unwrap();
    assert!(b.call(A, hello(), PATIENT).await.is_err());
}

#[tokio::test(start_paused = true)]
async fn silence_makes_a_peer_suspect_but_a_long_poll_does_not() {
    for cut in [false, true] {
        let network = Network::new(1);
        let (a, b) = (echoing(&network, A), echoing(&network, B));
        b.handle(|_, Bulk(_)| std::future::pending());
        if cut {
            network.cut(A, B);
        }
        tokio::select! {
            _ = a.call(B, Bulk(Bytes::new()), PATIENT) => panic!("nothing answers"),
            () = sleep(ms(1500)) => assert_eq!(a.is_silent(B), cut),
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_peer_is_slow_only_beside_quicker_ones() {
    let (network, slow) = (Network::new(1), NodeId(9));
    let (a, _b, _slow) = (echoing(&network, A), echoing(&network, B), echoing(&network, slow));
    network.set_delay(ms(10), ms(10));
    network.delay_one_way(slow, A, ms(300));
    for peer in [[B; 20].as_slice(), &[slow]].concat().repeat(20) {
        a.call(peer, hello(), PATIENT).await.unwrap();
    }
    assert_eq!([a.score(B), a.score(slow)], [Score::Good, Score::Slow]);
}

#[tokio::test(start_paused = true)]
async fn peers_rank_by_score_then_this_node_then_zone() {
    let net = Network::new(1).join(NodeId(1), keyfall_net::Role::Storage);
    [1, 3, 5, 6].iter().for_each(|id| net.set_in_own_zone(NodeId(*id), true));
    net.mark(NodeId(6), Score::Limping);
    let mut nodes = [6, 2, 5, 3, 1];
    nodes.sort_by_key(|id| net.rank(NodeId(*id)));
    assert_eq!(nodes, [1, 5, 3, 2, 6]);
}

#[tokio::test(start_paused = true)]
async fn a_seed_replays() {
    let history = async |seed| {
        let network = Network::new(seed);
        let (a, _b) = (echoing(&network, A), echoing(&network, B));
        network.set_delay(ms(1), ms(30));
        network.set_loss(0.2);
        let start = Instant::now();
        let call = async || (a.call(B, hello(), ms(100)).await.is_ok(), start.elapsed());
        futures::future::join_all((0..50).map(|_| call())).await
    };
    assert_eq!(history(7).await, history(7).await);
    assert_ne!(history(7).await, history(8).await);
}
