//! Keeps bodies to their tenant's rate of bytes.

use std::pin::Pin;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use bytes::Bytes;
use hyper::body::{Body, Frame};
use s3s::StdError;
use tokio::time::{Instant, Sleep, sleep};

use super::{CLAIM_EVERY, Throttle};

pub(crate) struct Pace {
    throttle: Throttle,
    pause: Option<Pin<Box<Sleep>>>,
    /// They have come, and wait for their turn.
    held: Option<Bytes>,
    /// In all, so far.
    pub paused: Duration,
}

impl Pace {
    pub fn new(throttle: Throttle) -> Self {
        Self { throttle, pause: None, held: None, paused: Duration::ZERO }
    }

    /// Yields the bytes of `source` as they may pass, and does not poll it meanwhile.
    pub fn poll_next<E>(
        &mut self,
        cx: &mut Context<'_>,
        source: impl FnOnce(&mut Context<'_>) -> Poll<Result<Option<Bytes>, E>>,
    ) -> Poll<Result<Option<Bytes>, E>> {
        if self.held.is_none() {
            self.held = ready!(source(cx))?;
        }
        if let Some(bytes) = self.held.as_ref().map(Bytes::len) {
            ready!(self.poll_pass(cx, bytes));
        }
        Poll::Ready(Ok(self.held.take()))
    }

    pub fn is_holding(&self) -> bool {
        self.held.is_some()
    }

    /// Ready once these bytes may pass, and are charged.
    fn poll_pass(&mut self, cx: &mut Context<'_>, bytes: usize) -> Poll<()> {
        loop {
            if let Some(pause) = &mut self.pause {
                ready!(pause.as_mut().poll(cx));
                self.pause = None;
            }
            let (mut meters, now) = (self.throttle.0.lock(), Instant::now());
            // The share or the quota may change meanwhile.
            let wait = meters.bytes.wait(now).min(CLAIM_EVERY);
            if wait.is_zero() {
                meters.bytes.charge(bytes as u64, now);
                return Poll::Ready(());
            }
            self.paused += wait;
            self.pause = Some(Box::pin(sleep(wait)));
        }
    }
}

/// An answer's body. It waits between two reads, so that no read times out for the pause.
pub(crate) struct PacedBody {
    body: s3s::Body,
    pace: Pace,
}

impl PacedBody {
    pub fn wrap(body: s3s::Body, throttle: Throttle) -> s3s::Body {
        s3s::Body::http_body(Self { body, pace: Pace::new(throttle) })
    }
}

impl Body for PacedBody {
    type Data = Bytes;
    type Error = StdError;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, StdError>>> {
        let Self { body, pace } = &mut *self;
        let bytes = pace.poll_next(cx, |cx| {
            let frame = Pin::new(body).poll_frame(cx);
            frame.map_ok(|frame| frame.into_data().unwrap_or_default()).map(Option::transpose)
        });
        bytes.map(Result::transpose).map_ok(Frame::data)
    }

    fn is_end_stream(&self) -> bool {
        !self.pace.is_holding() && self.body.is_end_stream()
    }
}
