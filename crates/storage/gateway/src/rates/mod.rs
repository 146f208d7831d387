//! Holds a tenant to its quota's rates of requests and bytes, which are for the whole cluster.
//!
//! Each gateway enforces a share of them by itself. Twice a second it tells the tenant's *home* gateway
//! what it could use, and gets its next share. No request waits for that call. If it fails, the last
//! share stays, and the next call goes through another gateway.

mod meter;
mod pace;

use std::collections::BTreeMap;
use std::future::ready;
use std::sync::{Arc, OnceLock, Weak};
use std::time::Duration;

use keyfall_member::Member;
use keyfall_net::{Net, requests};
use keyfall_proto::view::ClusterView;
use keyfall_types::{NodeId, TenantId};
use parking_lot::Mutex;
use rand::seq::IteratorRandom;
use s3s::{S3Result, s3_error};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep};

use self::meter::{CLAIM_LASTS, Claims, Meter};
pub(crate) use self::pace::{Pace, PacedBody};
use crate::budget::PATIENCE;

const CLAIM_EVERY: Duration = Duration::from_millis(500);

/// The parts of the tenant's rates of requests and of bytes that the caller could use.
#[derive(Serialize, Deserialize)]
struct ClaimShares(TenantId, [f64; 2]);

/// Has the claim passed on to that home, which the caller cannot reach.
#[derive(Serialize, Deserialize)]
struct RelayClaim(NodeId, ClaimShares);

/// The claim of that gateway, which the caller passes on.
#[derive(Serialize, Deserialize)]
struct RelayedClaim(NodeId, ClaimShares);

requests! {
    ClaimShares => [f64; 2], "gateway.claim-shares", Foreground, [Storage];
    RelayClaim => Option<[f64; 2]>, "gateway.relay-claim", Foreground, [Storage];
    RelayedClaim => [f64; 2], "gateway.relayed-claim", Foreground, [Storage];
}

pub(crate) struct Rates {
    member: Member,
    net: OnceLock<Net>,
    /// The tenants that have a rate, and have lately used this gateway.
    throttles: Mutex<BTreeMap<TenantId, Throttle>>,
    /// Of the tenants whose home this is, and when the idle ones were last forgotten.
    claims: Mutex<(BTreeMap<TenantId, Claims>, Instant)>,
}

struct Meters {
    requests: Meter,
    bytes: Meter,
}

/// One tenant's rates at this gateway.
#[derive(Clone)]
pub(crate) struct Throttle(Arc<Mutex<Meters>>);

impl Throttle {
    fn new(share: f64) -> Self {
        let meter = || Meter::new(share, Instant::now());
        Self(Arc::new(Mutex::new(Meters { requests: meter(), bytes: meter() })))
    }

    /// Refuses a body whose first bytes would wait too long.
    pub fn check_bytes(&self) -> S3Result {
        check_wait(self.0.lock().bytes.wait(Instant::now()))
    }

    /// At least as many as the tenant has requests under way here.
    fn users(&self) -> usize {
        Arc::strong_count(&self.0)
    }
}

fn check_wait(wait: Duration) -> S3Result {
    match wait > PATIENCE {
        true => Err(s3_error!(SlowDown, "The tenant's rate of requests or bytes is used up.")),
        false => Ok(()),
    }
}

fn gateways(view: &ClusterView) -> Vec<NodeId> {
    let gateways = view.gateways().map(|(id, _)| *id);
    gateways.filter(|id| view.is_up(*id) && !view.is_denied_keys(*id)).collect()
}

impl Rates {
    pub fn new(member: Member) -> Arc<Self> {
        let claims = Mutex::new((BTreeMap::new(), Instant::now()));
        Arc::new(Self { member, net: OnceLock::new(), throttles: Mutex::default(), claims })
    }

    pub fn serve(self: Arc<Self>, net: &Net) {
        self.net.get_or_init(|| net.clone());
        let (rates, onward) = (self.clone(), net.clone());
        net.handle(move |peer, claim: ClaimShares| ready(rates.shares_of(peer.node, claim)));
        net.handle(move |_, RelayedClaim(gateway, claim)| ready(self.shares_of(gateway, claim)));
        net.handle(move |peer, RelayClaim(home, claim)| {
            let net = onward.clone();
            async move { net.call(home, RelayedClaim(peer.node, claim), CLAIM_EVERY).await.ok() }
        });
    }

    fn shares_of(&self, gateway: NodeId, ClaimShares(tenant, wanted): ClaimShares) -> [f64; 2] {
        let (now, mut claims) = (Instant::now(), self.claims.lock());
        let (tenants, forgot_at) = &mut *claims;
        if now > *forgot_at + CLAIM_LASTS {
            *forgot_at = now;
            tenants.retain(|_, claims| claims.forget_old(now));
        }
        tenants.entry(tenant).or_default().note(gateway, wanted, now)
    }

    /// Waits briefly for the request's turn, or gives `SlowDown`. `None` if the tenant has no rate.
    pub async fn admit(
        self: &Arc<Self>,
        tenant: TenantId,
        moves_bytes: bool,
    ) -> S3Result<Option<Throttle>> {
        if !self.member.view().tenants.get(&tenant).is_some_and(|it| it.quota.limits_rates()) {
            return Ok(None);
        }
        let throttle =
            self.throttles.lock().entry(tenant).or_insert_with(|| self.begin(tenant)).clone();
        let wait = {
            let (mut meters, now) = (throttle.0.lock(), Instant::now());
            self.follow_quota(tenant, &mut meters, now);
            let wait = meters.requests.wait(now);
            check_wait(wait)?;
            if moves_bytes {
                check_wait(meters.bytes.wait(now))?;
            }
            meters.requests.charge(1, now);
            wait
        };
        if !wait.is_zero() {
            sleep(wait).await;
        }
        Ok(Some(throttle))
    }

    fn follow_quota(&self, tenant: TenantId, meters: &mut Meters, now: Instant) {
        let quota = self.member.view().tenants.get(&tenant).map(|it| it.quota).unwrap_or_default();
        meters.requests.set_limit(quota.requests_per_s, now);
        meters.bytes.set_limit(quota.bytes_per_s, now);
    }

    fn begin(self: &Arc<Self>, tenant: TenantId) -> Throttle {
        let even_share = 1.0 / gateways(&self.member.view()).len().max(1) as f64;
        let throttle = Throttle::new(even_share);
        tokio::spawn(keep_claiming(Arc::downgrade(self), tenant, throttle.clone()));
        throttle
    }

    /// Calls through `relay`, if there is one. A failure changes it for the next call.
    async fn claim(
        &self,
        tenant: TenantId,
        throttle: &Throttle,
        relay: &mut Option<NodeId>,
    ) -> Option<()> {
        let wanted = {
            let (mut meters, now) = (throttle.0.lock(), Instant::now());
            self.follow_quota(tenant, &mut meters, now);
            [meters.requests.claim(now), meters.bytes.claim(now)]
        };
        let gateways = gateways(&self.member.view());
        let home = gateways[tenant.0.checked_rem(gateways.len() as u64)? as usize];
        let (net, claim) = (self.net.get()?, ClaimShares(tenant, wanted));
        let shares = match *relay {
            None => net.call(home, claim, CLAIM_EVERY).await.ok(),
            Some(relay) => {
                net.call(relay, RelayClaim(home, claim), CLAIM_EVERY).await.ok().flatten()
            }
        };
        if shares.is_none() && relay.take().is_none() {
            let others = gateways.into_iter().filter(|id| ![home, self.member.me()].contains(id));
            *relay = others.choose(&mut rand::rng());
        }
        let [requests, bytes] = shares?;
        let (mut meters, now) = (throttle.0.lock(), Instant::now());
        meters.requests.set_share(requests, now);
        meters.bytes.set_share(bytes, now);
        Some(())
    }

    fn forget_if_idle(&self, tenant: TenantId, throttle: &Throttle) -> bool {
        let (mut all, meters) = (self.throttles.lock(), throttle.0.lock());
        // The map has one handle, and the caller another.
        let is_idle = Arc::strong_count(&throttle.0) == 2
            && meters.requests.is_idle()
            && meters.bytes.is_idle();
        is_idle && all.remove(&tenant).is_some()
    }
}

async fn keep_claiming(rates: Weak<Rates>, tenant: TenantId, throttle: Throttle) {
    let mut relay = None;
    while let Some(rates) = rates.upgrade() {
        tokio::join!(rates.claim(tenant, &throttle, &mut relay), sleep(CLAIM_EVERY));
        if rates.forget_if_idle(tenant, &throttle) {
            return;
        }
    }
}
