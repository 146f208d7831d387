//! Holds a tenant to its quota's rates of requests and bytes, which are for the whole cluster.
//!
//! Each gateway enforces a share of them by itself. Twice a second it tells the tenant's *home* gateway
//! what it could use, and gets its next share. No request waits for that call, and if it fails, the
//! last share stays.

mod meter;
mod pace;

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock, Weak};
use std::time::Duration;

use keyfall_member::Member;
use keyfall_net::{Net, requests};
use keyfall_proto::view::ClusterView;
use keyfall_types::{NodeId, TenantId};
use parking_lot::Mutex;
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

requests! {
    ClaimShares => [f64; 2], "gateway.claim-shares", Foreground, [Storage];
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
        net.handle(move |peer, ClaimShares(tenant, wanted)| {
            let (now, mut claims) = (Instant::now(), self.claims.lock());
            let (tenants, forgot_at) = &mut *claims;
            if now > *forgot_at + CLAIM_LASTS {
                *forgot_at = now;
                tenants.retain(|_, claims| claims.forget_old(now));
            }
            std::future::ready(tenants.entry(tenant).or_default().note(peer.node, wanted, now))
        });
    }

    /// Waits briefly for the request's turn, or gives `SlowDown`. `None` if the tenant has no rate.
    pub async fn admit(self: &Arc<Self>, tenant: TenantId) -> S3Result<Option<Throttle>> {
        if !self.member.view().tenants.get(&tenant).is_some_and(|it| it.quota.limits_rates()) {
            return Ok(None);
        }
        let throttle =
            self.throttles.lock().entry(tenant).or_insert_with(|| self.begin(tenant)).clone();
        let wait = {
            let (mut meters, now) = (throttle.0.lock(), Instant::now());
            self.follow_quota(tenant, &mut meters, now);
            let wait = meters.requests.wait(now);
            if wait.max(meters.bytes.wait(now)) > PATIENCE {
                return Err(s3_error!(
                    SlowDown,
                    "The tenant's rate of requests or bytes is used up."
                ));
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
        let meter = || Meter::new(even_share, Instant::now());
        let throttle = Throttle(Arc::new(Mutex::new(Meters { requests: meter(), bytes: meter() })));
        tokio::spawn(keep_claiming(Arc::downgrade(self), tenant, throttle.clone()));
        throttle
    }

    async fn claim(&self, tenant: TenantId, throttle: &Throttle) -> Option<()> {
        let wanted = {
            let (mut meters, now) = (throttle.0.lock(), Instant::now());
            self.follow_quota(tenant, &mut meters, now);
            [meters.requests.claim(now), meters.bytes.claim(now)]
        };
        let gateways = gateways(&self.member.view());
        let home = gateways[tenant.0.checked_rem(gateways.len() as u64)? as usize];
        let call = self.net.get()?.call(home, ClaimShares(tenant, wanted), CLAIM_EVERY);
        let [requests, bytes] = call.await.ok()?;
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
    while let Some(rates) = rates.upgrade() {
        tokio::join!(rates.claim(tenant, &throttle), sleep(CLAIM_EVERY));
        if rates.forget_if_idle(tenant, &throttle) {
            return;
        }
    }
}
