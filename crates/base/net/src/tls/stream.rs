//! Reading and writing frames on a byte stream, the same for both ends.

use std::io::{self, IoSlice};
use std::sync::Arc;

use bytes::Bytes;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc};

use crate::frame::{self, Frame, HEADER_BYTES, MAX_FRAME_BYTES};

const SEND_QUEUE_BYTES: usize = 2 * MAX_FRAME_BYTES;
/// What a queued frame costs beyond its bytes, so that tiny ones are bounded too.
const FRAME_OVERHEAD_BYTES: usize = 256;
const FRAMES_PER_WRITE: usize = 64;

type Queued = (Frame, OwnedSemaphorePermit);

/// Returns the next frame's call id and payload.
pub(super) async fn read_frame(from: &mut (impl AsyncRead + Unpin)) -> io::Result<(u64, Bytes)> {
    let mut header = [0; HEADER_BYTES];
    from.read_exact(&mut header).await?;
    let (length, id) = frame::parse_header(&header);
    if length > MAX_FRAME_BYTES {
        return Err(io::Error::other(format!("a frame of {length} bytes is over the limit")));
    }
    let mut payload = Vec::with_capacity(length);
    let mut rest = from.take(length as u64);
    while payload.len() < length {
        if rest.read_buf(&mut payload).await? == 0 {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
    }
    Ok((id, payload.into()))
}

/// Frames on their way to a socket, bounded in bytes.
#[derive(Clone)]
pub(super) struct SendQueue {
    queue: mpsc::UnboundedSender<Queued>,
    capacity: Arc<Semaphore>,
}

/// The end of an [`SendQueue`] that writes.
pub(super) struct Writer(mpsc::UnboundedReceiver<Queued>);

impl SendQueue {
    pub fn new() -> (Self, Writer) {
        let (queue, queued) = mpsc::unbounded_channel();
        (Self { queue, capacity: Arc::new(Semaphore::new(SEND_QUEUE_BYTES)) }, Writer(queued))
    }

    /// Waits for space in the queue. The frame is dropped if the connection has ended.
    pub async fn send(&self, frame: Frame) {
        let cost = (frame.len() + FRAME_OVERHEAD_BYTES) as u32;
        if let Ok(permit) = self.capacity.clone().acquire_many_owned(cost).await {
            let _ = self.queue.send((frame, permit));
        }
    }

    /// Waits until no earlier frame is waiting for space.
    pub async fn has_capacity(&self) {
        let _ = self.capacity.acquire().await;
    }
}

impl Writer {
    /// Writes whatever has queued up in one go, leaving out frames that are no longer `wanted`.
    pub async fn run(
        &mut self,
        to: &mut (impl AsyncWrite + Unpin),
        wanted: impl Fn(&Frame) -> bool,
    ) -> io::Result<()> {
        let mut batch = Vec::new();
        while self.0.recv_many(&mut batch, FRAMES_PER_WRITE).await > 0 {
            let frames = batch.iter().map(|(frame, _)| frame).filter(|frame| wanted(frame));
            let mut slices: Vec<_> = frames.flat_map(Frame::parts).map(IoSlice::new).collect();
            let mut unwritten = &mut slices[..];
            while !unwritten.is_empty() {
                match to.write_vectored(unwritten).await? {
                    0 => return Err(io::ErrorKind::WriteZero.into()),
                    written => IoSlice::advance_slices(&mut unwritten, written),
                }
            }
            to.flush().await?;
            batch.clear();
        }
        Ok(())
    }
}
