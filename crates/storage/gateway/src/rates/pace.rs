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
    /// In all, so far.
    pub paused: Duration,
}

impl Pace {
    pub fn new(throttle: Throttle) -> Self {
        Self { throttle, pause: None, paused: Duration::ZERO }
    }

    /// Ready once these bytes may pass, and are charged.
    pub fn poll_pass(&mut self, cx: &mut Context<'_>, bytes: usize) -> Poll<()> {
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
    next: Option<Frame<Bytes>>,
}

impl PacedBody {
    pub fn wrap(body: s3s::Body, throttle: Throttle) -> s3s::Body {
        s3s::Body::http_body(Self { body, pace: Pace::new(throttle), next: None })
    }
}

impl Body for PacedBody {
    type Data = Bytes;
    type Error = StdError;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, StdError>>> {
        let Self { body, pace, next } = &mut *self;
        if next.is_none() {
            *next = ready!(Pin::new(body).poll_frame(cx)).transpose()?;
        }
        if let Some(bytes) = next.as_ref().and_then(Frame::data_ref) {
            ready!(pace.poll_pass(cx, bytes.len()));
        }
        Poll::Ready(next.take().map(Ok))
    }

    fn is_end_stream(&self) -> bool {
        self.next.is_none() && self.body.is_end_stream()
    }
}
