//! The terms that a recovery skips when it goes on without a voter's word (rule 11).

/// A voter that is given up may have won terms, with forgotten votes, that nobody else knows of. Each
/// took an election and its syncs, so there are far fewer than this.
pub const TERMS_LEFT_TO_THE_ABSENT: u64 = 1 << 20;

/// Whether committed entries may have been lost between two that have these terms.
pub fn is_gap_in_terms(earlier: u64, later: u64) -> bool {
    later.saturating_sub(earlier) >= TERMS_LEFT_TO_THE_ABSENT
}
