//! An operator who repeats, interrupts and reorders commands. Whichever exits 0 must have done its work.

use std::time::Duration;

use anyhow::Result;
use futures::future::join_all;
use rand::RngExt;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use tokio::time::timeout;

use crate::cluster::{KeyState, KeyVersion};
use crate::context::{Context, LOADED_TENANTS, SIDE_TENANT as TENANT};
use crate::jobs::Canaries;
use crate::report::Problem;

const COMMANDS_IN_A_ROW: usize = 8;
/// A command that waits for a paused sweep is interrupted after this long.
const LONGEST_WAIT: Duration = Duration::from_secs(4);

/// What exit code 0 says of the key versions that there were before the command.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Claim {
    AllReached(KeyState),
    RevokedAreDestroyed,
    ActiveStays,
}

const COMMANDS: [(&str, Claim); 14] = [
    ("reprotect T --yes", Claim::AllReached(KeyState::Destroyed)),
    ("reprotect T --yes", Claim::AllReached(KeyState::Destroyed)),
    ("reprotect T --again --yes", Claim::AllReached(KeyState::Destroyed)),
    ("reprotect T --no-wait --yes", Claim::AllReached(KeyState::Revoked)),
    ("reprotect T --attach", Claim::ActiveStays),
    ("reprotect T --dry-run", Claim::ActiveStays),
    ("key revoke T --yes", Claim::AllReached(KeyState::Revoked)),
    ("key rotate T", Claim::AllReached(KeyState::Retired)),
    ("key destroy T --yes", Claim::RevokedAreDestroyed),
    ("key destroy T --after 1h --yes", Claim::ActiveStays),
    ("key destroy T --cancel", Claim::ActiveStays),
    ("sweep pause T", Claim::ActiveStays),
    ("sweep resume T", Claim::ActiveStays),
    ("tenant create T", Claim::ActiveStays),
];

pub async fn fumble(context: &Context<'_>, rng: &mut SmallRng) -> Result<()> {
    let (cli, canaries) = (&context.cluster.cli, Canaries::write(context, TENANT).await?);
    // An order that got no answer may still make a version, at any time.
    let mut may_have_applied = false;
    for &(line, claim) in COMMANDS.sample(rng, COMMANDS_IN_A_ROW).collect::<Vec<_>>() {
        let (line, before) = (line.replace('T', TENANT), context.keys(TENANT).await?);
        let wait = match rng.random_bool(0.2) {
            true => Duration::from_millis(rng.random_range(0..200)),
            false => LONGEST_WAIT,
        };
        let copies = (0..rng.random_range(1..=2)).map(|_| timeout(wait, cli.run(&line)));
        let succeeded: Vec<bool> =
            join_all(copies).await.iter().map(|outcome| matches!(outcome, Ok(Ok(_)))).collect();
        context.note(format!("`{line}` succeeded: {succeeded:?}"));
        let after = context.keys(TENANT).await?;
        if succeeded.contains(&true) && !(may_have_applied && claim == Claim::ActiveStays) {
            context.tally("commands held to their word", 1);
            if let Some(key) = claim.counterexample(&before, &after) {
                context.find(Problem::FalseSuccess, format!("`{line}` exited 0, and left {key:?}"));
            }
        }
        may_have_applied |= succeeded.contains(&false) && matches!(claim, Claim::AllReached(_));
    }
    let wrong_tenant = format!("tenant delete {} --yes", LOADED_TENANTS[0]);
    if cli.run(&wrong_tenant).await.is_ok() {
        context.find(Problem::RetentionEndedEarly, format!("`{wrong_tenant}` took held versions"));
    }
    context.order(&format!("sweep resume {TENANT}")).await?;
    context.order(&format!("key revoke {TENANT} --yes")).await?;
    context.order(&format!("key destroy {TENANT} --wait --yes")).await?;
    canaries.read(context).await?;
    super::deletion::delete_a_tenant(context).await
}

impl Claim {
    fn counterexample<'a>(
        self,
        before: &[KeyVersion],
        after: &'a [KeyVersion],
    ) -> Option<&'a KeyVersion> {
        let belies = |(old, new): &(&KeyVersion, &KeyVersion)| match self {
            Self::AllReached(state) => new.state < state,
            Self::RevokedAreDestroyed => old.state == KeyState::Revoked && new.state == old.state,
            Self::ActiveStays => old.state == KeyState::Active && new.state != old.state,
        };
        before.iter().zip(after).find(belies).map(|(_, new)| new)
    }
}
