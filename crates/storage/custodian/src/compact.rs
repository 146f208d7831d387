//! Frees dead space and merges small segments, through the same rewriter as the sweep.

use std::time::Duration;

use futures::{StreamExt, stream};
use keyfall_sched::Class;
use keyfall_store::Amount;
use tokio::time::sleep;

use crate::plan::{self, Step};
use crate::rewriter::{Overseer, RewriteError, Rewriter};

const LOOK_EVERY: Duration = Duration::from_secs(2);
const PLAN_HOLDS_FOR: Duration = Duration::from_mins(1);
/// Its least share grows with its backlog, so that dead space levels off on a busy node too.
const CATCH_UP_IN: Duration = Duration::from_mins(10);
/// So that one step's sync and unlink overlap another's copying.
const STEPS_AT_ONCE: usize = 2;

/// Compaction answers to the scheduler alone.
struct Unwatched;

impl Overseer for Unwatched {
    fn class(&self) -> Class {
        Class::Compaction
    }

    async fn before_block(&self, _: usize) -> Result<(), RewriteError> {
        Ok(())
    }

    fn after_block(&self, _: Amount) {}
}

pub async fn keep_compacting(rewriter: Rewriter) {
    let store = &rewriter.store;
    loop {
        sleep(LOOK_EVERY).await;
        rewriter.buffers.shrink();
        let member = &rewriter.opener.member;
        member.wait_for_lease().await;
        let view = member.view();
        let (mut segments, is_fenced) = (store.segment_infos(), store.fenced());
        segments.retain(|segment| !is_fenced(segment.name.key) && !segment.name.is_foreign(&view));
        let plan = plan::compaction(segments, store.segment_bytes());
        let due_bytes: u64 = plan.steps.iter().flatten().map(|s| s.live_bytes).sum();
        store.scheduler().set_need(Class::Compaction, due_bytes as f64 / CATCH_UP_IN.as_secs_f64());
        plan.seal.into_iter().for_each(|key| store.seal(key));
        let steps = stream::iter(plan.steps)
            .take_until(sleep(PLAN_HOLDS_FOR))
            .map(|step| compact(&rewriter, step));
        let failures = steps.buffer_unordered(STEPS_AT_ONCE).filter_map(async |done| done.err());
        if let Some(error) = failures.collect::<Vec<_>>().await.first() {
            tracing::warn!(%error, "cannot compact; trying again soon");
        }
    }
}

async fn compact(rewriter: &Rewriter, step: Step) -> Result<(), RewriteError> {
    let mut sources = Vec::new();
    for segment in &step {
        // A damaged copy would keep its segment anyway, until repair has replaced it.
        match rewriter.store.claim(segment.name.id).filter(|claim| claim.damaged().is_empty()) {
            Some(claim) if !claim.unlink_if_empty().await? => {
                sources.push(rewriter.source(claim).await?);
            }
            _ => {}
        }
    }
    rewriter.rewrite(sources, step[0].name.key, &Unwatched).await
}
