//! Telling a node's own host from another that has its join token.

use keyfall_net::pki::{Authority, HostKey, Identity, Pin, Terms};
use keyfall_net::{Net, Role, RpcError};
use keyfall_types::{Revision, Timestamp};

use super::tls::start;
use super::*;

const USED: Timestamp = Timestamp(500);

#[derive(Serialize, Deserialize)]
struct Apply;

keyfall_net::requests! { Apply => (), "test.apply", Consensus, [Storage], OPEN_TO_ANY_HOST; }

fn token(ca: &Authority, deadline: Timestamp) -> Identity {
    let terms = Terms { quorum: None, join_by: Some(deadline) };
    ca.issue_with(A, Role::Storage, &[], terms).unwrap()
}

/// Node B, which knows that A runs on the host with `key`.
async fn peer_that_pins(ca: &Authority, key: &HostKey) -> (Net, String) {
    let (b, address) = start(ca.issue(B, Role::Key).unwrap()).await;
    b.handle(|_, Apply| async {});
    let pin = Pin { host_key: Some(key.id()), used_tokens: [USED].into(), ..Pin::default() };
    b.set_pins(Revision(2), [(A, pin)]);
    b.set_pins(Revision(1), []);
    (b, address)
}

#[tokio::test]
async fn a_used_or_expired_token_is_an_identity_only_on_the_pinned_host() {
    let (ca, own) = (Authority::generate().unwrap(), HostKey::generate());
    let (b, b_address) = peer_that_pins(&ca, &own).await;
    b.confirm_pins(Timestamp(200));
    let (expired, fresh, other) = (Timestamp(100), Timestamp(300), HostKey::generate());
    for (deadline, key, is_admitted) in [
        (USED, Some(&own), true),
        (expired, Some(&own), true),
        (fresh, Some(&other), true),
        (USED, Some(&other), false),
        (USED, None, false),
        (expired, Some(&other), false),
    ] {
        let (a, a_address) = start(token(&ca, deadline).with_host_key(key.cloned())).await;
        a.set_address(B, &b_address);
        b.set_address(A, &a_address);
        let refusal = (!is_admitted).then_some(RpcError::OtherHost);
        assert_eq!(a.call(B, hello(), PATIENT).await.err(), refusal, "{deadline:?}");
        assert_eq!(b.call(A, hello(), PATIENT).await.is_ok(), is_admitted, "{deadline:?}");
        a.call(B, Apply, PATIENT).await.unwrap();
    }
}

#[tokio::test]
async fn an_open_connection_is_refused_once_its_token_has_expired_unused() {
    let ca = Authority::generate().unwrap();
    let (b, b_address) = peer_that_pins(&ca, &HostKey::generate()).await;
    let (a, _) = start(token(&ca, Timestamp(300))).await;
    a.set_address(B, &b_address);
    a.call(B, hello(), PATIENT).await.unwrap();
    b.confirm_pins(Timestamp(301));
    assert_eq!(a.call(B, hello(), PATIENT).await, Err(RpcError::OtherHost));
}

#[tokio::test]
async fn a_host_that_gains_its_key_while_it_runs_is_called_again() {
    let (ca, own) = (Authority::generate().unwrap(), HostKey::generate());
    let (b, _) = peer_that_pins(&ca, &own).await;
    let (a, a_address) = start(token(&ca, USED)).await;
    b.set_address(A, &a_address);
    assert!(matches!(b.call(A, hello(), PATIENT).await, Err(RpcError::Unreachable(_))));
    a.reload(token(&ca, USED).with_host_key(Some(own))).unwrap();
    eventually(async || b.call(A, hello(), PATIENT).await.is_ok()).await;
}
