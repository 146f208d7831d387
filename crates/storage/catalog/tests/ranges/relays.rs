//! A cluster so large that a gateway's first call to a range goes through a relay.

use std::sync::Arc;
use std::time::Duration;

use keyfall_catalog::Catalog;
use keyfall_catalog::wire::{Batch, NotRelayed, Relay, Write};
use keyfall_member::{FakeHandle, Member};
use keyfall_net::memory::Message;
use keyfall_net::{Request, Role};
use keyfall_proto::settings::Settings;
use keyfall_proto::view::ClusterView;
use keyfall_types::NodeId;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use crate::cluster::{CONTROL, Cluster, nodes};
use crate::traffic::{Traffic, newest, put};

const FIRST: u32 = 1000;
const CALLER: NodeId = NodeId(1300);
/// It is in the caller's row.
const NEIGHBOUR: NodeId = NodeId(1301);
const UNTIL_GRANTS_LAPSE: Duration = Duration::from_secs(3);

struct Crowd {
    cluster: Cluster,
    gateways: Vec<(Catalog, FakeHandle)>,
}

impl Crowd {
    async fn start() -> Self {
        let crowd = Self::empty(Settings::default()).await;
        put(&crowd.cluster.catalog, "key").await;
        crowd
    }

    async fn empty(settings: Settings) -> Self {
        let mut cluster = Cluster::in_memory(5, 5, settings).await;
        let ids = nodes(FIRST..FIRST + 600);
        cluster.change_view(|view| {
            let node = view.nodes[&NodeId(1)].clone();
            view.nodes.extend(ids.iter().map(|id| (*id, node.clone())));
        });
        let start = |id| {
            let net = cluster.network.join(id, Role::Storage);
            let (member, handle) =
                Member::fake_calling(net.clone(), CONTROL, cluster.view().clone());
            (Catalog::new(net, member), handle)
        };
        let gateways = ids.into_iter().map(start).collect();
        cluster.network.set_delay(Duration::from_millis(1), Duration::from_millis(1));
        Self { cluster, gateways }
    }

    fn gateway(&self, node: NodeId) -> &Catalog {
        &self.gateways[(node.0 - FIRST) as usize].0
    }

    fn change_view(&mut self, change: impl FnOnce(&mut ClusterView)) {
        self.cluster.change_view(change);
        self.gateways.iter().for_each(|(_, handle)| handle.publish(self.cluster.view().clone()));
    }

    /// The relays that the caller asks for one read, while messages are so late.
    async fn relays_asked(
        &self,
        lateness: impl Fn(&Message) -> Duration + Send + 'static,
    ) -> Vec<NodeId> {
        let asked = Arc::<Mutex<Vec<NodeId>>>::default();
        let noted = asked.clone();
        self.cluster.network.watch(move |message| {
            if (message.from, message.method, message.is_reply) == (CALLER, Relay::METHOD, false) {
                noted.lock().push(message.to);
            }
            lateness(&message)
        });
        newest(self.gateway(CALLER), "key").await;
        asked.lock().clone()
    }

    async fn relay(&self) -> NodeId {
        let asked = self.relays_asked(|_| Duration::ZERO).await;
        sleep(UNTIL_GRANTS_LAPSE).await;
        assert_eq!(asked.len(), 1);
        asked[0]
    }

    async fn refusal_by(&self, relay: NodeId) -> Option<NotRelayed> {
        let (view, batch) = (self.cluster.view(), Batch::Listings(Vec::new()));
        let call = Relay { range: view.first_ranges[0].clone(), revision: view.revision, batch };
        let net = self.cluster.network.join(CALLER, Role::Storage);
        net.call(relay, call, Duration::from_secs(10)).await.unwrap().result.err()
    }
}

#[tokio::test(start_paused = true)]
async fn a_silent_relay_is_passed_over_after_one_probe() {
    let crowd = Crowd::start().await;
    let relay = crowd.relay().await;
    crowd.cluster.network.isolate(relay);
    let began = Instant::now();
    assert_eq!(crowd.relays_asked(|_| Duration::ZERO).await.len(), 2);
    assert!(began.elapsed() < Duration::from_millis(420), "{:?}", began.elapsed());
}

#[tokio::test(start_paused = true)]
async fn a_relay_that_waits_for_its_range_is_not_hedged() {
    let crowd = Crowd::start().await;
    let relay = crowd.relay().await;
    let from_voters = |it: &Message| Duration::from_secs((it.from.0 <= 5 && it.to.0 > 5).into());
    assert_eq!(crowd.relays_asked(from_voters).await, [relay]);
}

#[tokio::test(start_paused = true)]
async fn a_relay_that_freezes_after_it_has_answered_a_probe_is_passed_over() {
    let crowd = Crowd::start().await;
    let relay = crowd.relay().await;
    for voter in nodes(1..=5) {
        crowd.cluster.network.delay_one_way(voter, relay, Duration::from_millis(600));
    }
    let began = Instant::now();
    tokio::join!(newest(crowd.gateway(CALLER), "key"), async {
        sleep(Duration::from_millis(150)).await;
        crowd.cluster.network.isolate(relay);
    });
    assert!(began.elapsed() < Duration::from_secs(1), "{:?}", began.elapsed());
}

#[tokio::test(start_paused = true)]
async fn a_slow_commit_is_sent_once() {
    let crowd = Crowd::start().await;
    // The range's answer lets the caller send its next call directly.
    put(crowd.gateway(CALLER), "key").await;
    let sent = Arc::<Mutex<Vec<String>>>::default();
    let noted = sent.clone();
    crowd.cluster.network.watch(move |message| {
        if message.from == CALLER && !message.is_reply {
            noted.lock().push(message.method.into());
        }
        Duration::from_millis(if message.is_reply && message.method == Write::METHOD {
            600
        } else {
            0
        })
    });
    put(crowd.gateway(CALLER), "key").await;
    let sent = |method: &str| sent.lock().iter().any(|it| it == method);
    assert!(sent(Write::METHOD) && !sent(Relay::METHOD));
}

#[tokio::test(start_paused = true)]
async fn a_read_joins_no_call_that_its_relay_has_already_sent() {
    let crowd = Crowd::start().await;
    let relay = crowd.relay().await;
    for voter in nodes(1..=5) {
        crowd.cluster.network.delay_one_way(voter, relay, Duration::from_millis(200));
    }
    let began = Instant::now();
    tokio::join!(newest(crowd.gateway(CALLER), "key"), async {
        sleep(Duration::from_millis(50)).await;
        let written = put(&crowd.cluster.catalog, "key").await.version;
        assert!(began.elapsed() < Duration::from_millis(200));
        assert_eq!(newest(crowd.gateway(NEIGHBOUR), "key").await, written);
    });
    assert!(began.elapsed() > Duration::from_millis(400), "the two had different relays");
}

#[tokio::test(start_paused = true)]
async fn no_names_go_to_a_relay_that_is_down_or_barred() {
    let mut crowd = Crowd::start().await;
    let first = crowd.relay().await;
    crowd.change_view(|view| view.nodes[&first].up = false);
    let second = crowd.relay().await;
    crowd.change_view(|view| view.conditions.entry(second).or_default().barred = true);
    assert!(second != first && ![first, second].contains(&crowd.relay().await));
}

#[tokio::test(start_paused = true)]
async fn a_relay_refuses_a_caller_that_has_a_later_view_or_is_barred() {
    let mut crowd = Crowd::start().await;
    assert_eq!(crowd.refusal_by(NEIGHBOUR).await, None);
    crowd.cluster.change_view(|_| {});
    assert_eq!(crowd.refusal_by(NEIGHBOUR).await, Some(NotRelayed::Unfit));
    crowd.change_view(|view| view.conditions.entry(CALLER).or_default().barred = true);
    assert_eq!(crowd.refusal_by(NEIGHBOUR).await, Some(NotRelayed::Unfit));
}

#[tokio::test(start_paused = true)]
async fn a_gateway_that_reaches_only_relays_follows_splits_and_writes_each_version_once() {
    let crowd = Crowd::empty(Settings { range_split_bytes: 20_000, ..Settings::default() }).await;
    let network = &crowd.cluster.network;
    nodes(1..=5).into_iter().chain([CONTROL]).for_each(|node| network.cut(CALLER, node));
    network.set_stragglers(0.1, Duration::from_millis(300));
    let traffic = Traffic::start(crowd.gateway(CALLER), Duration::from_millis(50));
    sleep(Duration::from_secs(30)).await;
    traffic.finish().await;
    assert!(crowd.cluster.leaders().len() > 3);
}

#[tokio::test(start_paused = true)]
async fn a_relay_that_is_cut_off_from_its_range_sends_its_team_and_itself_to_the_next() {
    let crowd = Crowd::start().await;
    let relay = crowd.relay().await;
    nodes(1..=5).into_iter().for_each(|voter| crowd.cluster.network.cut(relay, voter));
    for gateway in [CALLER, NEIGHBOUR, relay] {
        let written = put(crowd.gateway(gateway), "key").await.version;
        let began = Instant::now();
        assert_eq!(newest(crowd.gateway(gateway), "key").await, written);
        assert!(began.elapsed() < Duration::from_secs(1), "{:?}", began.elapsed());
    }
}
