//! Frees dead space, merges small segments, hides the names in old ones and sorts those of a hard disk,
//! through the same rewriter as the sweep.

use std::io;
use std::time::Duration;

use futures::{StreamExt, stream};
use keyfall_disk::Queue;
use keyfall_sched::{Class, Next, Task};
use keyfall_types::Backoff;
use tokio::time::sleep;

use crate::plan::{self, Fullness, Step};
use crate::rewriter::{RewriteError, Rewriter};
use crate::steering::Steered;

const LOOK_EVERY: Duration = Duration::from_secs(2);
const PLAN_HOLDS_FOR: Duration = Duration::from_mins(1);
/// Its least share grows with its backlog, so that dead space levels off on a busy node too.
const CATCH_UP_IN: Duration = Duration::from_mins(10);
/// So that one step's sync and unlink overlap another's copying.
const STEPS_AT_ONCE: usize = 2;

pub struct Compaction(pub Rewriter);

impl Task for Compaction {
    const NAME: &'static str = "compact";
    const CLASS: Class = Class::Compaction;
    const RETRY: Backoff = Backoff::between(LOOK_EVERY, LOOK_EVERY);
    type Error = RewriteError;

    async fn step(&mut self) -> Result<Next, RewriteError> {
        let Self(rewriter) = &*self;
        let (store, member) = (&rewriter.opener.store, &rewriter.opener.member);
        rewriter.buffers.shrink();
        let (job_store, view) = (store.clone(), member.view());
        // With tens of thousands of keys this takes too long for a thread that serves clients.
        let plan = store.disk().run(Queue::Background, move || {
            let (mut segments, is_fenced) = (job_store.segment_infos(), job_store.fenced());
            let (spare_bytes, part_bytes) = job_store.measure_space()?;
            let stored_bytes = segments.iter().map(|s| s.file_bytes).sum();
            let fullness = Fullness { stored_bytes, spare_bytes, part_bytes };
            segments.retain(|s| !s.name.is_foreign(&view));
            let segment_bytes = job_store.segment_bytes();
            // Nothing may rewrite these for a long time: their job is paused, or a copy is damaged.
            let mut stranded = plan::to_punch(&segments, segment_bytes, fullness);
            stranded
                .retain(|s| is_fenced(s.name.key) || !job_store.damaged_in(s.name.id).is_empty());
            segments.retain(|s| !is_fenced(s.name.key));
            let hiding = plan::hiding(&segments, segment_bytes);
            let sorts = job_store.scheduler().is_hard_disk() && spare_bytes > segment_bytes;
            let mixed = if sorts { plan::to_sort(&segments, segment_bytes) } else { Vec::new() };
            let plan = plan::compaction(segments, segment_bytes, fullness);
            io::Result::Ok((stranded, plan, hiding, mixed))
        });
        let (stranded, plan, hiding, mixed) = plan.await?;
        for claim in stranded.iter().filter_map(|segment| store.claim(segment.name.id)) {
            claim.punch_holes().await;
        }
        let due_bytes: u64 = plan.steps.iter().flatten().map(|s| s.live_bytes).sum();
        member.scheduler().set_need(Self::CLASS, due_bytes as f64 / CATCH_UP_IN.as_secs_f64());
        // Hiding and sorting come last and claim no share, since they may have a whole disk to rewrite.
        plan.seal.into_iter().chain(hiding.seal).for_each(|key| store.seal(key));
        let steps = plan.steps.into_iter().chain(hiding.steps).map(|step| (step, Self::CLASS));
        // Nothing waits for a sort, so it yields to jobs and rebuilds as a scrub does.
        let steps = steps.chain(mixed.into_iter().map(|step| (step, Class::Scrub)));
        let steps = stream::iter(Vec::from_iter(steps)).take_until(sleep(PLAN_HOLDS_FOR));
        let outcomes = steps.map(|(step, class)| compact(rewriter, step, class));
        let outcomes = outcomes.buffer_unordered(STEPS_AT_ONCE);
        outcomes.collect::<Vec<_>>().await.into_iter().collect::<Result<(), _>>()?;
        Ok(Next::Wait)
    }

    async fn wait(&mut self) {
        sleep(LOOK_EVERY).await;
    }
}

async fn compact(rewriter: &Rewriter, step: Step, class: Class) -> Result<(), RewriteError> {
    let mut sources = Vec::new();
    for segment in &step {
        // A damaged copy would keep its segment anyway, until repair has replaced it.
        let (store, id) = (&rewriter.opener.store, segment.name.id);
        match store.claim(id).filter(|_| store.damaged_in(id).is_empty()) {
            Some(claim) if !claim.unlink_if_empty().await? => {
                sources.push(rewriter.source(claim).await?);
            }
            _ => {}
        }
    }
    rewriter.rewrite(sources, step[0].name.key, class, &Steered::default()).await
}
