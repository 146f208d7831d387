//! Slows a client's large body while small requests suffer. At full speed, one such body takes all
//! of a small machine for a tenth of a second or more.
//!
//! A copy inside the store is not slowed: its client hears nothing meanwhile, and would time out.

use std::future::ready;
use std::time::Duration;

use bytes::Bytes;
use futures::{FutureExt, Stream, StreamExt};
use keyfall_member::Member;
use keyfall_proto::chunk::MAX_CHUNK_BYTES;
use s3s::S3Result;
use tokio::time::sleep;

const OVERCROWDED_P99: Duration = Duration::from_millis(40);
/// About as long as a chunk takes on a crowded node.
const REST_BETWEEN_CHUNKS: Duration = Duration::from_millis(30);

pub(crate) fn making_way(
    member: Member,
    body: impl Stream<Item = S3Result<Bytes>>,
) -> impl Stream<Item = S3Result<Bytes>> {
    let mut bytes_in_chunk = 0;
    body.then(move |piece| {
        let rests =
            bytes_in_chunk >= MAX_CHUNK_BYTES && member.foreground().p99() >= OVERCROWDED_P99;
        bytes_in_chunk = bytes_in_chunk % MAX_CHUNK_BYTES + piece.as_ref().map_or(0, Bytes::len);
        match rests {
            true => sleep(REST_BETWEEN_CHUNKS).map(|()| piece).boxed().left_future(),
            false => ready(piece).right_future(),
        }
    })
}

#[cfg(test)]
mod tests {
    use futures::stream;
    use keyfall_proto::view::ClusterView;
    use keyfall_types::NodeId;
    use tokio::time::Instant;

    use super::*;

    async fn time_for(quarter_chunks: usize, small_requests_take_ms: u64) -> Duration {
        let (member, began) = (Member::fake(NodeId(1), ClusterView::default()).0, Instant::now());
        member.foreground().record(Duration::from_millis(small_requests_take_ms));
        let pieces = stream::repeat(Bytes::from(vec![0; MAX_CHUNK_BYTES / 4])).take(quarter_chunks);
        assert_eq!(making_way(member, pieces.map(Ok)).count().await, quarter_chunks);
        began.elapsed()
    }

    #[tokio::test(start_paused = true)]
    async fn only_a_large_body_rests_and_only_beside_slow_requests() {
        assert_eq!(time_for(12, 60).await, 2 * REST_BETWEEN_CHUNKS);
        assert_eq!(time_for(4, 60).await, Duration::ZERO);
        assert_eq!(time_for(12, 20).await, Duration::ZERO);
    }
}
