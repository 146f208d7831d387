//! The kinds of background work.

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Class {
    /// A sweep that will be over in a moment, and so should not wait for a large one.
    SmallJob,
    /// Copies that some node lacks, and that cannot wait for a job.
    Rebuild,
    Sweep,
    Compaction,
    /// A survey of the catalog.
    Proof,
    Scrub,
    /// The fill of a group that can bear a further loss. It yields to jobs and to `Rebuild`.
    Move,
}

impl Class {
    pub const ALL: [Self; 7] = [
        Self::SmallJob,
        Self::Rebuild,
        Self::Sweep,
        Self::Compaction,
        Self::Proof,
        Self::Scrub,
        Self::Move,
    ];

    /// What the class gets however clients fare, while it has work. What is left over is shared in
    /// the same proportions.
    pub(crate) fn least_bytes_per_s(self) -> f64 {
        match self {
            Self::SmallJob => 48e6,
            Self::Rebuild | Self::Sweep | Self::Move => 24e6,
            Self::Compaction | Self::Proof => 12e6,
            Self::Scrub => 2e6,
        }
    }

    /// What a byte costs the cores, against a sweep's. One that crosses the network costs that in the
    /// kernel and on the threads that serve clients, where no wait for the disk shows it.
    pub(crate) fn cost_to_cores(self) -> u64 {
        if matches!(self, Self::Rebuild | Self::Move) { 4 } else { 1 }
    }

    pub fn name(self) -> &'static str {
        match self {
            Self::SmallJob => "small-job",
            Self::Rebuild => "rebuild",
            Self::Sweep => "sweep",
            Self::Compaction => "compaction",
            Self::Proof => "proof",
            Self::Scrub => "scrub",
            Self::Move => "move",
        }
    }
}
