//! Times the state machine and the planner while every tenant is re-protected at once.
//!
//! `cargo run --release -p keyfall-control --example reports -- NODES TENANTS`

use std::time::{Duration, Instant};

use keyfall_control::planner::{self, Ages};
use keyfall_control::state::{Command, FreshKey, KeyOrder, NewTenant, State};
use keyfall_proto::catalog::Span;
use keyfall_proto::control::{KeyReport, SurveyFinding};
use keyfall_proto::lease::{CleanReport, ClusterId, Renewal};
use keyfall_proto::operator::Order;
use keyfall_proto::settings::{Founder, Genesis};
use keyfall_proto::view::NodeKind;
use keyfall_types::*;

const KEY_NODES: u32 = 3;

struct Calm;

impl Ages for Calm {
    fn silence(&self, _: NodeId) -> Duration {
        Duration::ZERO
    }

    fn move_stall(&self, _: GroupId) -> Duration {
        Duration::ZERO
    }
}

fn time(state: &mut State, what: &str, commands: impl IntoIterator<Item = Command>) {
    let (mut total, mut longest) = (Duration::ZERO, Duration::ZERO);
    for command in commands {
        let began = Instant::now();
        state.apply(Timestamp::now(), command).expect("every command is valid");
        (total, longest) = (total + began.elapsed(), longest.max(began.elapsed()));
    }
    println!("{what:<16} {total:>10.1?} in all, {longest:>10.1?} for the longest command");
}

fn founder(id: u32) -> Founder {
    let kind = if id <= KEY_NODES { NodeKind::KeyVoter } else { NodeKind::Storage };
    let (name, zone) = (id.to_string(), (id % 20).to_string());
    Founder { id: NodeId(id), name, kind, address: String::new(), zone }
}

fn renewal(node: u32, clean: Vec<CleanReport>) -> Command {
    let keys = KeyReport { held: Revision(u64::MAX), erased: Revision(0), ..KeyReport::default() };
    let keys = (node <= KEY_NODES).then_some(keys);
    Command::Renew(vec![(
        NodeId(node),
        Renewal { counter: DiskCounter(1), clean, keys, ..Renewal::default() },
    )])
}

fn new_tenant(id: TenantId) -> NewTenant {
    let (fingerprint, salt) = Default::default();
    NewTenant { id, name: id.to_string(), fingerprint, access_key: id.to_string(), salt }
}

fn main() {
    let mut numbers = std::env::args().skip(1).map(|text| text.parse().expect("give two numbers"));
    let nodes = 1..=KEY_NODES + numbers.next().unwrap_or(1000);
    let ids: Vec<_> = (1..=numbers.next().unwrap_or(3000)).map(|id| TenantId(id.into())).collect();
    let state = &mut State::default();

    let genesis = Genesis { nodes: nodes.clone().map(founder).collect(), ..Genesis::default() };
    time(state, "founding", [Command::Found { cluster: ClusterId(1), genesis }]);
    time(state, "renewals", nodes.clone().map(|node| renewal(node, Vec::new())));
    let began = Instant::now();
    println!(
        "a plan of {} steps took {:.1?}",
        planner::plan(state, &Calm, &Default::default()).len(),
        began.elapsed()
    );

    let (order, tenants) = (Order::by("me"), ids.iter().copied().map(new_tenant).collect());
    time(state, "tenants", [Command::CreateTenants { order, credential_key: None, tenants }]);
    let fresh = Some(FreshKey { version: KeyVersion(2), fingerprint: Fingerprint::default() });
    let (order, tenants) = (Order::by("me"), ids.iter().map(|id| (*id, fresh)).collect());
    let change = KeyOrder::Reprotect { again: false };
    time(state, "revocation", [Command::ChangeKeys { order, change, tenants }]);

    let (fenced, totals) = (state.view.revision, Default::default());
    let clean = |id: &TenantId| CleanReport {
        tenant: *id,
        versions: [KeyVersion(1)].into(),
        fenced,
        totals,
    };
    let rounds = ids
        .chunks(40)
        .flat_map(|ids| nodes.clone().skip(KEY_NODES as usize).map(move |n| (n, ids)));
    time(
        state,
        "disk reports",
        rounds.map(|(node, ids)| renewal(node, ids.iter().map(clean).collect())),
    );
    let began = Instant::now();
    let bytes = keyfall_types::to_marked(state).len();
    println!("a checkpoint of {} MB took {:.1?}", bytes / 1_000_000, began.elapsed());

    let findings = state.view.surveys.clone().into_iter().map(|(survey, _)| {
        let (span, counts, lacking) = (Span::everything(), Default::default(), Vec::new());
        Command::Findings(vec![SurveyFinding {
            survey,
            range: RangeId(1),
            span,
            counts,
            lacking,
            exposed: None,
            excused: None,
            record_bytes: 0,
        }])
    });
    time(state, "destructions", findings);
    println!("{} tenants have had a key destroyed", state.evidence.destructions().len());
}
