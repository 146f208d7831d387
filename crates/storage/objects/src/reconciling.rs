//! What it takes to bring a bucket's home and copies together again, after a rebuild has taken some of
//! them back. The home decided every state that a copy has, so the highest epoch is the present one.

use keyfall_proto::catalog::{Position, Span};

use crate::rows::{decode, load, name_of, scan_span, store};
use crate::{
    BucketName, BucketState, Clock, Home, Lifecycle, Phase, Rows, RowsMut, StatePage, Table,
    buckets, settings,
};

const STATES_PER_PAGE: usize = 1000;

/// `span` is within one tenant, whose homes come before its buckets.
pub(crate) fn states(rows: &dyn Rows, bounds: &Span, span: &Span) -> StatePage {
    let Some(here) = span.intersect(bounds) else { return StatePage::default() };
    let homes = scan_span(rows, Table::Homes, &here).map(|(key, home)| {
        let name = name_of(&key).0;
        (key, (BucketName { tenant: name.tenant, name: name.key }, decode::<Home>(&home).state))
    });
    let copies = scan_span(rows, Table::Buckets, &here)
        .map(|(key, state)| (key.clone(), (BucketName::of(&name_of(&key).0), decode(&state))));
    let mut all = homes.chain(copies);
    let states = all.by_ref().take(STATES_PER_PAGE).map(|(_, state)| state).collect();
    let next_range = bounds.end.clone().filter(|end| span.contains(end));
    StatePage { states, next: all.next().map(|(key, _)| Position(key)).or(next_range) }
}

/// Returns the home as it then is. That of a deleted bucket has its last epoch.
pub(crate) fn adopt(
    rows: &mut dyn RowsMut,
    clock: Clock,
    bucket: &BucketName,
    mut state: BucketState,
) -> Home {
    let key = bucket.home().0.to_vec();
    let home = buckets::home(rows, bucket).unwrap_or_else(|_| {
        let epoch = load(rows, Table::FormerHomes, &key).unwrap_or(0);
        let state = BucketState { epoch, phase: Phase::Gone, ..state };
        Home {
            state,
            installed: true,
            created: clock.now,
            tags: Vec::new(),
            privacy: Default::default(),
        }
    });
    if state.epoch <= home.state.epoch {
        return home;
    }
    // Only the home had the later rules, and those that they replaced must not act again.
    if state.config.lifecycle != home.state.config.lifecycle || home.state.phase == Phase::Gone {
        settings::set(rows, bucket, &Lifecycle::default());
        state.epoch += u64::from(state.config.lifecycle.take().is_some());
    }
    let home = Home { state, installed: false, ..home };
    store(rows, Table::Homes, key, &home);
    home
}
