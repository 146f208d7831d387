use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};

use futures::future::join_all;
use keyfall_net::pki::{Authority, Identity, Trust};
use keyfall_net::{Lane, MAX_FRAME_BYTES, Net, Peer, Role, RpcError};
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::{Builder, Runtime};
use tokio::sync::{Semaphore, mpsc};

use super::*;

pub async fn start(identity: Identity) -> (Net, String) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap().to_string();
    let net = Net::listen(listener, identity);
    net.handle(|_, Echo(bytes)| async { bytes });
    net.handle(|peer, Secret| async move { peer });
    (net, address)
}

struct Pair {
    ca: Authority,
    a: Net,
    b: Net,
    b_address: String,
}

async fn pair() -> Pair {
    let ca = Authority::generate().unwrap();
    let (a, _) = start(ca.issue(A, Role::Storage).unwrap()).await;
    let (b, b_address) = start(ca.issue(B, Role::Key).unwrap()).await;
    a.set_address(B, &b_address);
    Pair { ca, a, b, b_address }
}

/// Relays connections and counts them. Those numbered below `swallowed` go silent but stay open.
#[derive(Default)]
struct Relay {
    accepted: AtomicUsize,
    swallowed: tokio::sync::watch::Sender<usize>,
}

async fn relay(net: &Net, target: String) -> Arc<Relay> {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    for id in [B, B.node().disk(1).member()] {
        net.set_address(id, listener.local_addr().unwrap().to_string());
    }
    let relay = Arc::new(Relay::default());
    let shared = relay.clone();
    tokio::spawn(async move {
        while let Ok((mut near, _)) = listener.accept().await {
            let number = shared.accepted.fetch_add(1, SeqCst);
            let mut far = TcpStream::connect(&target).await.unwrap();
            let mut swallowed = shared.swallowed.subscribe();
            tokio::spawn(async move {
                tokio::select! {
                    biased;
                    _ = swallowed.wait_for(|below| number < *below) => {}
                    _ = tokio::io::copy_bidirectional(&mut near, &mut far) => return,
                }
                std::future::pending::<()>().await;
            });
        }
    });
    relay
}

#[tokio::test(flavor = "multi_thread")]
async fn concurrent_calls_share_one_connection_and_get_their_own_replies() {
    let Pair { a, b, b_address, .. } = pair().await;
    let relay = relay(&a, b_address).await;
    let body = |i: usize| Bytes::from(vec![i as u8; i * i * 7]);
    let replies = join_all((0..300).map(|i| a.call(B, Echo(body(i)), PATIENT))).await;
    assert!(replies.into_iter().enumerate().all(|(i, reply)| reply.unwrap() == body(i)));
    assert_eq!(relay.accepted.load(SeqCst), 1);
    let total: u64 = (0..300).map(|i| body(i).len() as u64).sum();
    assert!(a.bytes_sent(Lane::Foreground) > total && b.bytes_sent(Lane::Foreground) > total);
    assert_eq!(a.bytes_sent(Lane::Background), 0);
}

#[tokio::test]
async fn a_brief_call_gets_a_task_only_if_it_waits_and_then_outlasts_its_caller() {
    let Pair { a, b, .. } = pair().await;
    for server in [&a, &b] {
        let (go_on, (report, mut steps)) = (Arc::new(Semaphore::new(0)), mpsc::unbounded_channel());
        let gate = go_on.clone();
        server.handle(move |_, Brief { waits }| {
            let (gate, report) = (gate.clone(), report.clone());
            async move {
                if waits {
                    report.send("began").unwrap();
                    gate.acquire().await.unwrap().forget();
                    report.send("ended").unwrap();
                }
                format!("{:?}", tokio::task::try_id())
            }
        });
        let call = |waits| a.call(server.me(), Brief { waits }, PATIENT);
        tokio::select! {
            step = steps.recv() => assert_eq!(step, Some("began")),
            _ = call(true) => panic!("it has to wait"),
        }
        assert_eq!(call(false).await.unwrap(), call(false).await.unwrap());
        go_on.add_permits(1);
        assert_eq!(steps.recv().await, Some("ended"));
    }
}

#[tokio::test]
async fn frames_pass_up_to_the_limit_and_are_refused_beyond_it() {
    let Pair { a, .. } = pair().await;
    let largest = Bytes::from(vec![7; MAX_FRAME_BYTES - 64]);
    assert!(a.call(B, Echo(largest.clone()), PATIENT).await.unwrap() == largest);
    let over = a.call(B, Echo(vec![7; MAX_FRAME_BYTES].into()), PATIENT).await;
    assert!(matches!(over, Err(RpcError::Malformed(_))));
}

#[tokio::test]
async fn the_role_in_the_certificate_decides_and_refusals_are_reported() {
    let Pair { ca, a, b, .. } = pair().await;
    let (report, mut reported) = mpsc::unbounded_channel();
    b.on_forbidden(move |peer, method, _| report.send((peer, method)).unwrap());
    assert_eq!(a.call(B, Secret, PATIENT).await, Err(RpcError::Forbidden));
    assert_eq!(reported.try_recv(), Ok((Peer { node: A, role: Role::Storage }, "test.secret")));
    assert_eq!(a.call(A, Secret, PATIENT).await, Err(RpcError::Forbidden));

    let custodian = a.with_identity(ca.issue(A, Role::Custodian).unwrap());
    for to in [A, B] {
        let seen = custodian.call(to, Secret, PATIENT).await;
        assert_eq!(seen, Ok(Peer { node: A, role: Role::Custodian }));
    }
    assert_eq!(a.call(B, Bulk(Bytes::new()), PATIENT).await, Err(RpcError::NotServed));
}

#[tokio::test]
async fn the_wrong_node_and_a_foreign_caller_are_refused() {
    let Pair { ca, a, b_address, .. } = pair().await;
    a.set_address(NodeId(3), &b_address);
    assert!(matches!(a.call(NodeId(3), hello(), PATIENT).await, Err(RpcError::Unreachable(_))));

    let foreign = Authority::generate().unwrap();
    let (stranger, _) = start(trusting(&foreign, A, Role::Storage, &[&foreign, &ca])).await;
    stranger.set_address(B, &b_address);
    assert!(matches!(stranger.call(B, hello(), PATIENT).await, Err(RpcError::Unreachable(_))));
}

fn trusting(issuer: &Authority, node: NodeId, role: Role, cas: &[&Authority]) -> Identity {
    let bundle: String = cas.iter().map(|ca| ca.trust().to_pem()).collect();
    let issued = issuer.issue(node, role).unwrap();
    Identity::from_pem(issued.secret_pem(), Trust::from_pem(&bundle).unwrap()).unwrap()
}

#[tokio::test]
async fn a_new_ca_takes_over_without_a_failed_call_and_shuts_out_the_old_one() {
    let Pair { ca: old, a, b, .. } = pair().await;
    let thief = a.with_identity(old.issue(A, Role::Storage).unwrap());
    thief.call(B, hello(), PATIENT).await.unwrap();
    let new = Authority::generate().unwrap();
    for (issuer, cas) in [(&old, &[&old, &new][..]), (&new, &[&old, &new]), (&new, &[&new])] {
        for net in [&a, &b] {
            net.reload(trusting(issuer, net.me(), net.role(), cas)).unwrap();
            a.call(B, hello(), PATIENT).await.unwrap();
        }
    }
    assert!(thief.call(B, hello(), PATIENT).await.is_err());
    assert!(a.reload(new.issue(B, Role::Storage).unwrap()).is_err());
}

#[tokio::test]
async fn a_handler_finishes_after_its_caller_has_gone() {
    let Pair { a, b, .. } = pair().await;
    let (step, mut steps) = mpsc::unbounded_channel();
    let gate = Arc::new(Semaphore::new(0));
    let handler_gate = gate.clone();
    b.handle(move |_, Bulk(_)| {
        let (step, gate) = (step.clone(), handler_gate.clone());
        async move {
            step.send("started").unwrap();
            drop(gate.acquire().await);
            step.send("finished").unwrap();
        }
    });
    tokio::select! {
        _ = a.call(B, Bulk(Bytes::new()), PATIENT) => panic!("the gate is shut"),
        step = steps.recv() => assert_eq!(step, Some("started")),
    }
    a.shutdown();
    gate.add_permits(1);
    assert_eq!(steps.recv().await, Some("finished"));
}

#[tokio::test(flavor = "multi_thread")]
async fn rule_12_a_full_lane_refuses_more_and_does_not_hold_up_another() {
    let Pair { a, b, .. } = pair().await;
    b.handle(|_, Bulk(_)| std::future::pending());
    let body = Bytes::from(vec![0; 16 << 20]);
    let calls = (0..17).map(|_| Box::pin(a.call(B, Bulk(body.clone()), PATIENT)));
    let (first_to_end, _, _still_waiting) = futures::future::select_all(calls).await;
    assert_eq!(first_to_end, Err(RpcError::Overloaded));
    a.call(B, hello(), PATIENT).await.unwrap();
}

#[tokio::test]
async fn a_stopped_peer_is_silent_until_it_returns() {
    let Pair { ca, a, b, .. } = pair().await;
    a.call(B, hello(), PATIENT).await.unwrap();
    assert!(!a.is_silent(B));
    b.shutdown();
    eventually(async || matches!(a.call(B, hello(), PATIENT).await, Err(RpcError::Unreachable(_))))
        .await;
    assert!(a.is_silent(B));
    let (_b, address) = start(ca.issue(B, Role::Key).unwrap()).await;
    a.set_address(B, address);
    eventually(async || !a.is_silent(B)).await;
}

#[tokio::test]
async fn a_silent_connection_is_replaced() {
    let Pair { a, b_address, .. } = pair().await;
    let relay = relay(&a, b_address).await;
    a.call(B, hello(), PATIENT).await.unwrap();
    relay.swallowed.send_replace(1);
    assert_eq!(a.call(B, hello(), PATIENT).await, Err(RpcError::Broken));
    a.call(B, hello(), PATIENT).await.unwrap();
}

#[tokio::test]
async fn a_long_poll_is_not_taken_for_a_silent_connection() {
    let Pair { a, b, .. } = pair().await;
    b.handle(|_, Bulk(_)| tokio::time::sleep(Duration::from_secs(8)));
    assert_eq!(a.call(B, Bulk(Bytes::new()), PATIENT).await, Ok(()));
}

#[tokio::test(flavor = "multi_thread")]
async fn leases_and_key_nodes_are_served_while_the_load_fills_its_threads() {
    let ca = Authority::generate().unwrap();
    let mut builder = tokio::runtime::Builder::new_multi_thread();
    let load = builder.worker_threads(1).enable_all().build().unwrap();
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap().to_string();
    let identity = ca.issue(B, Role::Key).unwrap();
    let voter = Net::listen_apart(listener, identity, Some(load.handle().clone()));
    let (storage, _) = start(ca.issue(A, Role::Storage).unwrap()).await;
    let (other_voter, _) = start(ca.issue(NodeId(3), Role::Key).unwrap()).await;
    storage.set_address(B, &address);
    other_voter.set_address(B, &address);

    let home = tokio::runtime::Handle::current().id();
    let (entered, mut has_entered) = mpsc::channel(1);
    let (release, released) = std::sync::mpsc::channel::<()>();
    let released = std::sync::Mutex::new(released);
    voter.handle(|_, Renew| async {});
    voter.handle(|_, Echo(bytes)| async { bytes });
    voter.handle(move |_, Bulk(_)| {
        entered.try_send(tokio::runtime::Handle::current().id()).unwrap();
        // Holds the thread, as an endless queue of calls would.
        _ = released.lock().unwrap().recv();
        async {}
    });
    let renew_and_vote = async || {
        storage.call(B, Renew, PATIENT).await.unwrap();
        other_voter.call(B, hello(), PATIENT).await.unwrap();
    };
    renew_and_vote().await;
    let (stuck, ()) = tokio::join!(storage.call(B, Bulk(Bytes::new()), PATIENT), async {
        assert_ne!(has_entered.recv().await, Some(home));
        renew_and_vote().await;
        drop(release);
    });
    stuck.unwrap();

    voter.shutdown();
    eventually(async || storage.call(B, Renew, PATIENT).await.is_err()).await;
    load.shutdown_background();
}

fn start_disk(node: &Net, number: u8) -> Net {
    let disk = node.for_disk(number, tokio::runtime::Handle::current());
    disk.handle(move |peer, Echo(_)| async move { format!("{} {number}", peer.node).into() });
    disk
}

#[tokio::test(flavor = "multi_thread")]
async fn disks_share_one_connection_and_stop_one_by_one() {
    let Pair { a, b, b_address, .. } = pair().await;
    let (caller, served) = (start_disk(&a, 3), [0, 1].map(|number| start_disk(&b, number)));
    let relay = relay(&caller, b_address).await;
    let call = |to| caller.call(to, hello(), PATIENT);
    assert_eq!(call(B).await.unwrap(), "3000001 0");
    assert_eq!(call(B.node().disk(1).member()).await.unwrap(), "3000001 1");
    assert_eq!(call(start_disk(&a, 2).me()).await.unwrap(), "3000001 2");

    let stopping = served[0].clone();
    served[0].handle(move |_, Echo(_)| {
        stopping.shutdown();
        std::future::pending()
    });
    assert_eq!(call(B).await, Err(RpcError::Broken));
    assert!(matches!(call(B).await, Err(RpcError::Unreachable(_))) && caller.is_silent(B));
    assert!(
        call(B.node().disk(1).member()).await.is_ok()
            && !caller.is_silent(B.node().disk(1).member())
    );
    start_disk(&b, 0);
    assert!(call(B).await.is_ok());
    assert_eq!(relay.accepted.load(SeqCst), 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_call_that_reaches_a_stopped_disk_may_drop_the_last_of_its_threads() {
    // Tokio catches a panic in such a drop.
    static ENDED: AtomicUsize = AtomicUsize::new(0);
    struct Threads(Option<Runtime>);
    impl Drop for Threads {
        fn drop(&mut self) {
            self.0.take().unwrap().shutdown_background();
            ENDED.fetch_add(1, SeqCst);
        }
    }
    let runtime = || Builder::new_current_thread().build().unwrap();
    let (node, closed) = (pair().await.a, runtime());
    let disk = node.for_disk(0, closed.handle().clone());
    disk.handle(move |_, Echo(bytes)| {
        let threads = Threads(Some(runtime()));
        async move {
            drop(threads);
            bytes
        }
    });
    closed.shutdown_background();
    assert_eq!(start_disk(&node, 1).call(A, hello(), PATIENT).await, Err(RpcError::Broken));
    assert_eq!(ENDED.load(SeqCst), 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_disk_that_hangs_leaves_the_connection_to_the_others() {
    let Pair { a, b, b_address, .. } = pair().await;
    relay(&a, b_address).await;
    start_disk(&b, 0).handle(|_, Echo(_)| std::future::pending());
    start_disk(&b, 1);
    let large = Bytes::from(vec![0; MAX_FRAME_BYTES / 2]);
    let call = |to, limit| a.call(to, Echo(large.clone()), limit);
    let is_refused =
        async || call(B, Duration::from_millis(100)).await == Err(RpcError::Overloaded);
    eventually(is_refused).await;
    assert!(call(B.node().disk(1).member(), PATIENT).await.is_ok());
}

#[tokio::test(flavor = "multi_thread")]
async fn the_calls_of_a_disk_that_started_later_do_not_seem_to_have_expired() {
    let Pair { a, b: _b, b_address, .. } = pair().await;
    let limit = Duration::from_secs(2);
    tokio::time::sleep(limit * 3 / 2).await;
    let later = start_disk(&a, 1);
    later.set_address(B, b_address);
    a.call(B, hello(), PATIENT).await.unwrap();
    later.call(B, hello(), limit).await.unwrap();
}
