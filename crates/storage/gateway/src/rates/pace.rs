//! Keeps bodies to their tenant's rate of bytes.

use std::pin::Pin;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use bytes::Bytes;
use hyper::body::{Body, Frame, SizeHint};
use s3s::StdError;
use tokio::time::{Instant, Sleep, sleep};

use super::meter::Turn;
use super::{CLAIM_EVERY, Throttle};
use crate::api::Caller;

pub(crate) struct Pace {
    throttle: Throttle,
    pause: Option<Pin<Box<Sleep>>>,
    /// They have come, and are not yet charged.
    held: Bytes,
    /// They are charged, and wait for their turn.
    piece: Option<(Bytes, Turn)>,
    /// In all, so far.
    pub paused: Duration,
}

impl Pace {
    pub fn new(throttle: Throttle) -> Self {
        Self { throttle, pause: None, held: Bytes::new(), piece: None, paused: Duration::ZERO }
    }

    /// Yields the bytes of `source` as they may pass, and does not poll it meanwhile.
    pub fn poll_next<E>(
        &mut self,
        cx: &mut Context<'_>,
        source: impl FnOnce(&mut Context<'_>) -> Poll<Result<Option<Bytes>, E>>,
    ) -> Poll<Result<Option<Bytes>, E>> {
        if self.bytes_held() == 0 {
            match ready!(source(cx))? {
                Some(bytes) if !bytes.is_empty() => self.held = bytes,
                nothing => return Poll::Ready(Ok(nothing)),
            }
        }
        let &mut (_, turn) = self.piece.get_or_insert_with(|| {
            let (mut meters, now) = (self.throttle.0.lock(), Instant::now());
            let bytes = meters.bytes.piece(self.throttle.users(), now).min(self.held.len());
            (self.held.split_to(bytes), meters.bytes.charge(bytes as u64, now))
        });
        if self.held.is_empty() {
            // An empty rest would keep its buffer, and a download needs that for its next chunk.
            self.held = Bytes::new();
        }
        ready!(self.poll_turn(cx, turn));
        Poll::Ready(Ok(self.piece.take().map(|(bytes, _)| bytes)))
    }

    fn bytes_held(&self) -> u64 {
        (self.held.len() + self.piece.as_ref().map_or(0, |(bytes, _)| bytes.len())) as u64
    }

    fn poll_turn(&mut self, cx: &mut Context<'_>, turn: Turn) -> Poll<()> {
        loop {
            if let Some(pause) = &mut self.pause {
                ready!(pause.as_mut().poll(cx));
                self.pause = None;
            }
            let (mut meters, now) = (self.throttle.0.lock(), Instant::now());
            // The share or the quota may change meanwhile.
            let wait = meters.bytes.wait_for(turn, now).min(CLAIM_EVERY);
            if wait.is_zero() {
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
    caller: Caller,
}

impl PacedBody {
    pub fn wrap(body: s3s::Body, throttle: Throttle, caller: Caller) -> s3s::Body {
        s3s::Body::http_body(Self { body, pace: Pace::new(throttle), caller })
    }
}

impl Body for PacedBody {
    type Data = Bytes;
    type Error = StdError;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, StdError>>> {
        let Self { body, pace, caller } = &mut *self;
        // Under a rate one chunk can last minutes, and a key that has ended must use no more of it.
        if pace.bytes_held() > 0 {
            caller.check_key()?;
        }
        let bytes = pace.poll_next(cx, |cx| {
            let frame = Pin::new(body).poll_frame(cx);
            frame.map_ok(|frame| frame.into_data().unwrap_or_default()).map(Option::transpose)
        });
        bytes.map(Result::transpose).map_ok(Frame::data)
    }

    fn is_end_stream(&self) -> bool {
        self.pace.bytes_held() == 0 && self.body.is_end_stream()
    }

    /// Without its length, an answer that a crash cuts short passes for whole over HTTP/1.0.
    fn size_hint(&self) -> SizeHint {
        let rest = self.body.size_hint().exact();
        rest.map(|rest| SizeHint::with_exact(rest + self.pace.bytes_held())).unwrap_or_default()
    }
}

#[cfg(test)]
mod tests {
    use std::future::poll_fn;
    use std::num::NonZeroU64;

    use super::*;
    use crate::budget::PATIENCE;

    /// For a minute, bodies of each size come six times as fast as the rate allows.
    #[tokio::test(start_paused = true)]
    async fn bodies_that_outrun_the_rate_are_refused_and_do_not_pile_up() {
        for (per_s, bytes) in [(1_000_000, 20_000), (1_000_000, 400_000), (20_000, 1000)] {
            let (throttle, began) = (Throttle::new(1.0), Instant::now());
            throttle.0.lock().bytes.set_limit(NonZeroU64::new(per_s), began);
            let count = (6 * 60 * per_s / bytes) as u32;
            let download = async |nth: u32| {
                sleep(Duration::from_mins(1) * nth / count).await;
                throttle.check_bytes().ok()?;
                let mut body = Some(Bytes::from(vec![0; bytes as usize]));
                let (mut pace, users) = (Pace::new(throttle.clone()), throttle.users());
                let mut source = |_: &mut Context<'_>| Poll::Ready(Ok::<_, ()>(body.take()));
                while poll_fn(|cx| pace.poll_next(cx, &mut source)).await.unwrap().is_some() {}
                Some(users)
            };
            let users = futures::future::join_all((0..count).map(download)).await;
            let (served, most) = (users.iter().flatten().count(), users.iter().max().unwrap());
            assert!(served as u32 >= count / 6 && *most < Some(300), "{served}, {most:?} at once");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn bodies_take_short_turns_and_together_keep_the_rate() {
        let (throttle, began) = (Throttle::new(1.0), Instant::now());
        throttle.0.lock().bytes.set_limit(NonZeroU64::new(100_000), began);
        let download = async |mut pace: Pace| {
            let mut got = 0;
            while began.elapsed() < Duration::from_secs(100) {
                let asked = Instant::now();
                let chunk =
                    |_: &mut Context<'_>| Poll::Ready(Ok::<_, ()>(Some(vec![0; 1 << 20].into())));
                got += poll_fn(|cx| pace.poll_next(cx, chunk)).await.unwrap().unwrap().len();
                let of_new_request = throttle.0.lock().bytes.wait(Instant::now());
                assert!(asked.elapsed().max(of_new_request) < PATIENCE);
            }
            got
        };
        let downloads = (0..32).map(|_| download(Pace::new(throttle.clone())));
        let got = futures::future::join_all(downloads).await;
        assert!(got.iter().all(|bytes| *bytes > 300_000), "{got:?}");
        assert!((10_000_000..10_200_000).contains(&got.iter().sum::<usize>()), "{got:?}");
    }
}
