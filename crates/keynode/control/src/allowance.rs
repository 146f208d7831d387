//! How many audit entries a tenant's clients, or the holder of a token, may cause.
//!
//! The voters' disks must keep room for the entries of reads under revoked keys, which stop without it.

use std::collections::BTreeMap;
use std::time::Duration;

use keyfall_types::TenantId;

/// Enough to configure or import all of a large tenant's buckets at once.
const AT_ONCE: u32 = 10_000;
const ONE_MORE_EVERY: Duration = Duration::from_secs(1);

#[derive(PartialEq, Eq, PartialOrd, Ord)]
pub enum Author {
    Tenant(TenantId),
    Token(String),
}

/// What each has used, and when that was counted.
#[derive(Default)]
pub struct Allowances(BTreeMap<Author, (Duration, Duration)>);

impl Allowances {
    /// False if none is left. `now` is from any clock that only runs forward.
    pub fn take(&mut self, author: Author, now: Duration, grows: bool) -> bool {
        let (used, at) = self.0.entry(author).or_default();
        let passed = now.saturating_sub(std::mem::replace(at, now));
        if grows {
            *used = used.saturating_sub(passed);
        }
        let is_left = *used + ONE_MORE_EVERY <= ONE_MORE_EVERY * AT_ONCE;
        if is_left {
            *used += ONE_MORE_EVERY;
        }
        is_left
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_allowance_is_its_authors_alone_and_grows_only_while_there_is_room() {
        let mut allowances = Allowances::default();
        let mut taken = |id, second, grows| {
            let (author, now) = (|| Author::Tenant(TenantId(id)), Duration::from_secs(second));
            (0..20_000).filter(|_| allowances.take(author(), now, grows)).count()
        };
        assert_eq!([taken(1, 0, true), taken(2, 0, false)], [10_000; 2]);
        assert_eq!([taken(1, 60, true), taken(1, 120, false), taken(1, 125, true)], [60, 0, 5]);
        assert_eq!(taken(1, 1_000_000, true), 10_000);
    }
}
