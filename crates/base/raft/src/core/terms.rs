//! The terms that a recovery skips when it goes on without a voter's word (rule 11).

use keyfall_types::Timestamp;

/// A voter that is given up may have won terms, with forgotten votes, that nobody else knows of. Each
/// took an election and its syncs, so there are far fewer than this.
pub const TERMS_LEFT_TO_THE_ABSENT: u64 = 1 << 20;

/// So many that the date passes a gap in a quarter of a second.
const TERMS_PER_MS: u64 = 1 << 12;

/// The term to adopt after a gap, if `heard` is the highest that any voter has named.
///
/// An earlier gap may have been forgotten too, and have begun at the same term. The date puts this one
/// above it. If terms are ahead of the date, it still keeps the two apart.
pub fn term_after_gap(heard: u64, now: Timestamp) -> u64 {
    let counted = heard + TERMS_LEFT_TO_THE_ABSENT + now.0 % (TERMS_LEFT_TO_THE_ABSENT / 8);
    counted.max(now.0.saturating_mul(TERMS_PER_MS).min(u64::MAX / 2))
}

/// Whether committed entries may have been lost between two that have these terms.
pub fn is_gap_in_terms(earlier: u64, later: u64) -> bool {
    later.saturating_sub(earlier) >= TERMS_LEFT_TO_THE_ABSENT
}

#[cfg(test)]
mod tests {
    use super::*;

    const NOW: Timestamp = Timestamp(1_800_000_000_000);
    const SECONDS_LATER: Timestamp = Timestamp(NOW.0 + 2000);

    #[test]
    fn a_gap_ends_above_a_forgotten_one_that_every_voter_has_widened() {
        let forgotten = (0..5).fold(2, |heard, _| term_after_gap(heard, NOW));
        assert!(is_gap_in_terms(forgotten, term_after_gap(2, SECONDS_LATER)));
    }

    #[test]
    fn two_gaps_from_a_term_that_is_ahead_of_the_date_end_apart() {
        let heard = term_after_gap(2, Timestamp(NOW.0 * 2));
        let [first, second] = [NOW, SECONDS_LATER].map(|now| term_after_gap(heard, now));
        assert!(is_gap_in_terms(heard, first.min(second)) && first.abs_diff(second) >= 2000);
    }

    #[test]
    #[should_panic = "open bug: returning-voter-undoes-writes"]
    fn a_gap_outranks_a_forgotten_one_though_the_clocks_went_back() {
        let date = Timestamp(1 << 40);
        let [forgotten, later] =
            [date, Timestamp(date.0 - 600_000)].map(|now| term_after_gap(2, now));
        assert!(later > forgotten, "open bug: returning-voter-undoes-writes");
    }
}
