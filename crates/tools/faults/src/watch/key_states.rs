//! A key version only moves forward through its states, and stays the same key (P3, P4).

use std::time::Duration;

use tokio_util::sync::CancellationToken;

use crate::cluster::{KeyState, KeyVersion};
use crate::context::{Context, SWEPT_TENANTS};
use crate::report::Problem;

const LOOK_EVERY: Duration = Duration::from_millis(300);

pub async fn watch(context: &Context<'_>, stop: &CancellationToken) {
    let mut seen = SWEPT_TENANTS.map(|_| Vec::new());
    for (index, tenant) in SWEPT_TENANTS.into_iter().enumerate().cycle() {
        if !super::pause(LOOK_EVERY, stop).await {
            return;
        }
        // Control may have no leader.
        let Ok(keys) = context.cluster.cli.keys(tenant).await else { continue };
        if let Some(detail) = contradiction(&seen[index], &keys) {
            context.find(Problem::KeyWentBack, format!("{tenant}: {detail}"));
        }
        seen[index] = keys;
        context.tally("key lists", 1);
    }
}

fn contradiction(earlier: &[KeyVersion], later: &[KeyVersion]) -> Option<String> {
    if later.iter().filter(|key| key.state == KeyState::Active).count() != 1 {
        return Some(format!("not exactly one version is active in {later:?}"));
    }
    earlier.iter().find_map(|old| {
        let new = later.iter().find(|new| new.version == old.version);
        let follows =
            new.is_some_and(|new| new.state >= old.state && new.fingerprint == old.fingerprint);
        (!follows).then(|| format!("{old:?} became {new:?}"))
    })
}

#[cfg(test)]
mod tests {
    use super::KeyState::{Active, Destroyed, Retired, Revoked};
    use super::*;

    fn keys(states: &[KeyState]) -> Vec<KeyVersion> {
        let key = |(&state, version)| KeyVersion { version, state, fingerprint: "same".into() };
        states.iter().zip(1..).map(key).collect()
    }

    #[test]
    fn a_key_that_goes_back_vanishes_or_changes_is_caught() {
        let earlier = keys(&[Revoked, Active]);
        assert_eq!(contradiction(&earlier, &keys(&[Destroyed, Retired, Active])), None);
        let mut replaced = earlier.clone();
        replaced[1].fingerprint = "other".into();
        for later in
            [keys(&[Retired, Active]), keys(&[Revoked, Revoked]), earlier[1..].to_vec(), replaced]
        {
            assert!(contradiction(&earlier, &later).is_some(), "{later:?}");
        }
    }
}
