//! The shards that one read has, and how many more to ask for. Decisions only: no sockets and no clock.

use bytes::Bytes;
use keyfall_crypto::{BadShard, Decoder};
use keyfall_proto::chunk::ChunkRef;
use keyfall_proto::view::{Code, Group};
use keyfall_types::NodeId;

pub struct Gather {
    decoder: Decoder,
    /// The holders of data shards that have been asked, and have yet to answer.
    awaited_data: Vec<NodeId>,
    content: Option<Bytes>,
}

impl Gather {
    pub fn new(chunk: &ChunkRef) -> Self {
        Self {
            decoder: Decoder::new(*chunk, Code::of_group(chunk.group)),
            awaited_data: Vec::new(),
            content: None,
        }
    }

    pub fn note_asked(&mut self, node: NodeId, group: Option<&Group>) {
        let shard = group.and_then(|group| group.shard_of(node));
        self.awaited_data.extend(shard.filter(|shard| shard.is_data()).map(|_| node));
    }

    pub fn note_answered(&mut self, node: NodeId) {
        self.awaited_data.retain(|other| *other != node);
    }

    pub fn add(&mut self, body: Bytes) -> Result<(), BadShard> {
        self.decoder.add_unnamed(body)
    }

    /// Whether it could decode now, but need not once the answers that are on their way have come.
    pub fn awaits_data(&self) -> bool {
        self.has_enough() && (1..=self.awaited_data.len()).contains(&self.decoder.lacking_data())
    }

    /// Even then the shards may not decode, if their writer computed its parity wrongly.
    pub fn has_enough(&self) -> bool {
        self.decoder.lacking() == 0
    }

    /// How many calls to keep under way. Zero once it has the content.
    pub fn calls_wanted(&mut self, has_spare: bool) -> usize {
        self.content = self.decoder.decode().ok();
        match self.content {
            Some(_) => 0,
            None => self.decoder.lacking().max(1) + usize::from(has_spare),
        }
    }

    pub fn take_content(&mut self) -> Option<Bytes> {
        self.content.take()
    }
}
