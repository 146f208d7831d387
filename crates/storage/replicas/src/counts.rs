//! How often a chunk that was to be coded got copies instead, for `status` and the metrics.

use keyfall_member::Member;
use keyfall_proto::view::Code;
use prometheus_client::metrics::counter::Counter;

pub struct Counts {
    member: Member,
    coded: Counter,
    fell_back: Counter,
}

impl Counts {
    pub fn new(member: Member) -> Self {
        let (coded, fell_back) = (Counter::default(), Counter::default());
        let mut registry = member.metrics().lock();
        registry.register(
            "chunks_coded",
            "Chunks that this gateway wrote as shards",
            coded.clone(),
        );
        let help = "Chunks that got copies, since no coded group answered in time";
        registry.register("chunks_fell_back", help, fell_back.clone());
        drop(registry);
        Self { member, coded, fell_back }
    }

    pub fn note_written(&self, wanted: Code, got: Code) {
        if wanted == Code::Copies {
            return;
        }
        let counter = if got == wanted { &self.coded } else { &self.fell_back };
        counter.inc();
        self.member.update_load(|load| {
            (load.chunks_coded, load.chunks_fell_back) = (self.coded.get(), self.fell_back.get());
        });
    }
}
