//! Reading and writing frames on a byte stream, the same for both ends.

use std::future::ready;
use std::io::{self, IoSlice};
use std::sync::{Arc, OnceLock};

use futures::FutureExt;
use futures::future::BoxFuture;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWriteExt};
use tokio::sync::{Mutex, OwnedSemaphorePermit, Semaphore, mpsc};

use super::halves::WriteHalf;
use crate::frame::{self, Frame, HEADER_BYTES, MAX_FRAME_BYTES, Payload, Wiped};

const SEND_QUEUE_BYTES: usize = 2 * MAX_FRAME_BYTES;
/// What a queued frame costs beyond its bytes, so that tiny ones are bounded too.
const FRAME_OVERHEAD_BYTES: usize = 256;
const FRAMES_PER_WRITE: usize = 64;
/// Larger frames are worth another thread, so that a chunk's copies are encrypted side by side.
const INLINE_BYTES: usize = 256 << 10;

type Queued = (Frame, OwnedSemaphorePermit);
/// Set once there is a connection. Its holder writes whole frames.
type Outgoing = Arc<OnceLock<Arc<Mutex<WriteHalf>>>>;
/// What a sender could not finish at once. It holds [`Outgoing`] until it ends.
type BegunWrite = BoxFuture<'static, io::Result<()>>;

/// Returns the next frame's call id and payload.
pub(super) async fn read_frame(from: &mut (impl AsyncRead + Unpin)) -> io::Result<(u64, Payload)> {
    let mut header = [0; HEADER_BYTES];
    from.read_exact(&mut header).await?;
    let (length, id) = frame::parse_header(&header);
    if length > MAX_FRAME_BYTES {
        return Err(io::Error::other(format!("a frame of {length} bytes is over the limit")));
    }
    let mut payload = Wiped(Vec::with_capacity(length));
    let mut rest = from.take(length as u64);
    while payload.0.len() < length {
        if rest.read_buf(&mut payload.0).await? == 0 {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
    }
    Ok((id, Payload(std::mem::take(&mut payload.0).into())))
}

/// Frames on their way to a socket, bounded in bytes.
#[derive(Clone)]
pub(super) struct SendQueue(Arc<Sending>);

struct Sending {
    queue: mpsc::UnboundedSender<Queued>,
    begun: mpsc::UnboundedSender<BegunWrite>,
    capacity: Arc<Semaphore>,
    outgoing: Outgoing,
}

/// The end of a [`SendQueue`] that writes whatever had to wait.
pub(super) struct Writer {
    queued: mpsc::UnboundedReceiver<Queued>,
    begun: mpsc::UnboundedReceiver<BegunWrite>,
    outgoing: Outgoing,
}

impl SendQueue {
    pub fn new() -> (Self, Writer) {
        let ((queue, queued), outgoing) = (mpsc::unbounded_channel(), Outgoing::default());
        let (begun, to_finish) = mpsc::unbounded_channel();
        let writer = Writer { queued, begun: to_finish, outgoing: outgoing.clone() };
        let capacity = Arc::new(Semaphore::new(SEND_QUEUE_BYTES));
        (Self(Arc::new(Sending { queue, begun, capacity, outgoing })), writer)
    }

    /// Waits for space in the queue. The frame is dropped if the connection has ended.
    ///
    /// A frame with none before it leaves from the caller's thread. Waking the connection's task
    /// would often wake another thread too, which costs more than the write.
    pub async fn send(&self, frame: Frame) {
        let Sending { queue, begun, capacity, outgoing } = &*self.0;
        let cost = frame.len() + FRAME_OVERHEAD_BYTES;
        let Ok(permit) = capacity.clone().acquire_many_owned(cost as u32).await else { return };
        if frame.len() <= INLINE_BYTES
            && capacity.available_permits() + cost == SEND_QUEUE_BYTES
            && let Some(mut to) = outgoing.get().and_then(|to| to.clone().try_lock_owned().ok())
        {
            let mut write = Box::pin(async move {
                let _permit = permit;
                write_frames(&mut to, [&frame]).await
            });
            match (&mut write).now_or_never() {
                Some(Ok(())) => {}
                Some(failed) => _ = begun.send(Box::pin(ready(failed))),
                None => _ = begun.send(write),
            }
        } else {
            _ = queue.send((frame, permit));
        }
    }

    /// Waits until no earlier frame is waiting for space.
    pub async fn has_capacity(&self) {
        let _ = self.0.capacity.acquire().await;
    }
}

impl Writer {
    /// Writes whatever has queued up in one go, leaving out frames that are no longer `wanted`.
    pub async fn run(mut self, to: WriteHalf, wanted: impl Fn(&Frame) -> bool) -> io::Result<()> {
        let to = self.outgoing.get_or_init(|| Arc::new(Mutex::new(to)));
        let finish_begun = async {
            while let Some(write) = self.begun.recv().await {
                write.await?;
            }
            Ok(())
        };
        let write_queued = async {
            let mut batch = Vec::new();
            while self.queued.recv_many(&mut batch, FRAMES_PER_WRITE).await > 0 {
                let mut to = to.lock().await;
                batch.retain(|(frame, _)| wanted(frame));
                let frames = Vec::from_iter(batch.iter().map(|(frame, _)| frame));
                write_frames(&mut to, frames).await?;
                batch.clear();
            }
            Ok(())
        };
        tokio::select! {
            biased;
            ended = finish_begun => ended,
            ended = write_queued => ended,
        }
    }
}

async fn write_frames(
    to: &mut WriteHalf,
    frames: impl IntoIterator<Item = &Frame>,
) -> io::Result<()> {
    let mut slices: Vec<_> = frames.into_iter().flat_map(Frame::parts).map(IoSlice::new).collect();
    let mut unwritten = &mut slices[..];
    while !unwritten.is_empty() {
        match to.write_vectored(unwritten).await? {
            0 => return Err(io::ErrorKind::WriteZero.into()),
            written => IoSlice::advance_slices(&mut unwritten, written),
        }
    }
    to.flush().await
}

#[cfg(test)]
mod tests {
    use std::alloc::{GlobalAlloc, Layout, System};
    use std::cell::Cell;

    use super::super::halves::split;
    use super::*;
    use crate::RpcError;

    fn frame(id: u64, bytes: usize) -> Frame {
        Frame::refusal(RpcError::Malformed("x".repeat(bytes))).with_id(id)
    }

    /// No other block of these tests has this size.
    const WATCHED_BYTES: usize = 67_891;

    thread_local! {
        static FIRST_BYTE_FREED: Cell<Option<u8>> = const { Cell::new(None) };
    }

    struct Watching;

    #[global_allocator]
    static ALLOCATOR: Watching = Watching;

    // SAFETY: every block is the system's. A watched one is read while its owner, who wrote it, has it.
    #[expect(unsafe_code, reason = "an allocator has no safe interface")]
    unsafe impl GlobalAlloc for Watching {
        unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
            unsafe { System.alloc(layout) }
        }

        unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
            if layout.size() == WATCHED_BYTES {
                FIRST_BYTE_FREED.set(Some(unsafe { block.read() }));
            }
            unsafe { System.dealloc(block, layout) }
        }
    }

    #[tokio::test]
    async fn a_payload_is_wiped_though_nobody_takes_it_or_it_is_cut_short() {
        let length = (WATCHED_BYTES as u32).to_le_bytes();
        let sent = [&length[..], &[0; 8], &vec![7; WATCHED_BYTES]].concat();
        for cut in [0, 1] {
            FIRST_BYTE_FREED.set(None);
            assert_eq!(read_frame(&mut &sent[..sent.len() - cut]).await.is_ok(), cut == 0);
            assert_eq!(FIRST_BYTE_FREED.get(), Some(0));
        }
    }

    #[tokio::test]
    async fn a_lone_frame_leaves_without_the_writer() {
        let (near, mut far) = tokio::io::duplex(1000);
        let ((_open, to), (queue, writer)) = (split(near), SendQueue::new());
        let mut writing = Box::pin(writer.run(to, |_| true));
        assert!((&mut writing).now_or_never().is_none());
        queue.send(frame(1, 10)).await;
        assert_eq!(read_frame(&mut far).now_or_never().unwrap().unwrap().0, 1);
        drop(far);
        queue.send(frame(2, 10)).await;
        assert!(writing.await.is_err());
    }

    #[tokio::test(flavor = "multi_thread", worker_threads = 4)]
    async fn frames_that_meet_a_full_socket_stay_whole_and_in_order() {
        const SENDERS: u64 = 3;
        const FRAMES: u64 = 3000;
        let numbered = |id| frame(id, id as usize % 300);
        let (near, far) = tokio::io::duplex(100);
        let ((mut echoes, to), (queue, writer)) = (split(near), SendQueue::new());
        tokio::spawn(writer.run(to, |_| true));
        tokio::spawn(async {
            let (mut from, mut back) = tokio::io::split(far);
            tokio::io::copy(&mut from, &mut back).await
        });
        // Each has two frames under way at most, so the queue is often empty.
        let windows = Arc::new([(); SENDERS as usize].map(|()| Semaphore::new(2)));
        for sender in 0..SENDERS {
            let (queue, windows) = (queue.clone(), windows.clone());
            tokio::spawn(async move {
                for id in (sender..FRAMES).step_by(SENDERS as usize) {
                    windows[sender as usize].acquire().await.unwrap().forget();
                    queue.send(numbered(id)).await;
                }
            });
        }
        let mut next = Vec::from_iter(0..SENDERS);
        for _ in 0..FRAMES {
            let (id, payload) = read_frame(&mut echoes).await.unwrap();
            let sender = (id % SENDERS) as usize;
            assert_eq!(std::mem::replace(&mut next[sender], id + SENDERS), id);
            assert_eq!(payload.0, numbered(id).parts().next().unwrap()[HEADER_BYTES..]);
            windows[sender].add_permits(1);
        }
    }
}
