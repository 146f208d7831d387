//! Ends a request's body with its access key, since a body uses its tenant's quota, rate and buffers.

use std::pin::Pin;
use std::task::Context;
use std::time::Duration;

use s3s::S3Result;
use tokio::time::{Instant, Sleep, sleep};

use crate::api::Caller;

/// For a body whose client sends nothing.
const CHECK_EVERY: Duration = Duration::from_millis(250);

pub(super) struct KeyWatch {
    caller: Box<Caller>,
    next_check: Pin<Box<Sleep>>,
}

impl KeyWatch {
    pub fn new(caller: Caller) -> Self {
        Self { caller: caller.into(), next_check: Box::pin(sleep(CHECK_EVERY)) }
    }

    /// Fails if the key has ended. Otherwise it has the task woken for the next check.
    pub fn check(&mut self, cx: &mut Context<'_>) -> S3Result {
        while self.next_check.as_mut().poll(cx).is_ready() {
            self.next_check.as_mut().reset(Instant::now() + CHECK_EVERY);
        }
        self.caller.check_key()
    }
}
