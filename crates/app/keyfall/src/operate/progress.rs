//! A job's progress on standard error: a bar in a terminal, and occasional lines anywhere else.

use std::fmt::Write;
use std::time::Duration;

use anyhow::Result;
use indicatif::{ProgressBar, ProgressState, ProgressStyle};
use keyfall_proto::operator::{Blocker, TenantStatus, quoted};
use tokio::time::{Instant, sleep};

use super::{patiently, status};
use crate::client::Api;
use crate::{exit, output};

const SHORTEST_PAUSE: Duration = Duration::from_millis(20);
const LONGEST_PAUSE: Duration = Duration::from_millis(500);
const LINE_INTERVAL: Duration = Duration::from_secs(10);

pub struct ProgressDisplay {
    bar: ProgressBar,
    started: Instant,
    /// The last state that was printed as lines, and when.
    printed: Option<(String, Instant)>,
}

impl ProgressDisplay {
    pub fn new() -> Self {
        Self::with_template("{title} {wide_bar} {percent:>3}% {elapsed}\n{lines}")
    }

    pub fn without_bar() -> Self {
        Self::with_template("{title} {elapsed}\n{lines}")
    }

    fn with_template(template: &str) -> Self {
        let style = ProgressStyle::with_template(template);
        let bar = ProgressBar::new(0).with_style(style.expect("a valid template"));
        Self { bar, started: Instant::now(), printed: None }
    }

    /// `state` is what, if it changes, deserves a new line at once.
    pub fn show(&mut self, title: &str, (done, left): (u64, u64), lines: &[String], state: String) {
        if !self.bar.is_hidden() {
            // Setting a prefix or a message would draw it at once, beside the last frame's other parts.
            let text = |text: String| {
                move |_: &ProgressState, out: &mut dyn Write| _ = out.write_str(&text)
            };
            let style = self.bar.style().with_key("title", text(title.into()));
            self.bar.set_style(style.with_key("lines", text(lines.join("\n"))));
            self.bar.update(|bar| {
                bar.set_len((done + left).max(1));
                bar.set_pos(done);
            });
        } else if self
            .printed
            .as_ref()
            .is_none_or(|(was, at)| *was != state || at.elapsed() > LINE_INTERVAL)
        {
            eprintln!("{title}\n  {}", lines.join("\n  "));
            self.printed = Some((state, Instant::now()));
        }
    }

    /// Short at first, so that a small job is not kept waiting by its own progress display.
    pub async fn pause(&self) {
        sleep((self.started.elapsed() / 20).clamp(SHORTEST_PAUSE, LONGEST_PAUSE)).await;
    }
}

impl Drop for ProgressDisplay {
    fn drop(&mut self) {
        self.bar.finish_and_clear();
    }
}

fn unknown_bytes(status: &TenantStatus) -> u64 {
    let known = status.nodes_total.saturating_sub(status.nodes_unknown).max(1);
    (status.bytes_done + status.bytes_left) / u64::from(known) * u64::from(status.nodes_unknown)
}

/// That wait would never end in a script whose next step updates the backup. A deletion ends it,
/// since nothing is left to rewrite.
pub fn refuse_if_backup_is_needed(status: &TenantStatus) -> Result<()> {
    let wait = status.blockers.iter().find(|it| it.kind == Blocker::BACKUP_NEEDED);
    let Some(wait) = wait.filter(|_| status.deletion.is_none()) else {
        return Ok(());
    };
    Err(exit::not_safe_yet(output::plain(&format!(
        "[{}] {} Either way the job goes on; to follow it, run `keyfall reprotect {} --attach`",
        wait.kind,
        wait.advice,
        quoted(&status.tenant)
    ))))
}

/// Shows a tenant's job until `enough` holds.
pub async fn follow(
    api: &Api,
    tenant: &str,
    progress: &mut ProgressDisplay,
    enough: impl Fn(&TenantStatus) -> bool,
) -> Result<TenantStatus> {
    loop {
        let now = patiently(async || status::of(api, tenant).await).await?;
        if enough(&now) {
            return Ok(now);
        }
        refuse_if_backup_is_needed(&now)?;
        let obstacles: Vec<_> =
            status::obstacles(&now).map(|blocker| (&blocker.kind, &blocker.node)).collect();
        let state = format!("{:?} {obstacles:?}", now.phase);
        progress.show(
            &status::headline(&now),
            // A node that has not said how much it has left is taken to have as much as the others had.
            (now.bytes_done, now.bytes_left + unknown_bytes(&now)),
            &status::details(&now),
            state,
        );
        progress.pause().await;
    }
}
