//! A connection is not closed while its request runs, so lesser tokens get only a part of the port.

use std::collections::BTreeMap;

use parking_lot::Mutex;

use super::bodies::{ApiError, ErrorCode, Role};
use crate::listener::MAX_CONNECTIONS;

/// `keyfall exposure` has this many requests at once.
const FOR_ONE: usize = MAX_CONNECTIONS / 2;
const FOR_ALL: usize = MAX_CONNECTIONS * 3 / 4;
/// Past that, a responder may still have a few, so that viewers cannot hold up a revocation.
const FEW: usize = 4;
const WITH_RESERVE: usize = MAX_CONNECTIONS * 7 / 8;

/// How many requests are running, by the name of each token that is no admin's.
#[derive(Default)]
pub(crate) struct Places(Mutex<BTreeMap<String, usize>>);

pub(super) struct Place<'a>(&'a Places, String);

impl Places {
    pub(super) fn take(&self, holder: &str, role: Role) -> Result<Place<'_>, ApiError> {
        let mut taken = self.0.lock();
        let own = taken.get(holder).copied().unwrap_or_default();
        let most = if role == Role::Responder && own < FEW { WITH_RESERVE } else { FOR_ALL };
        if own >= FOR_ONE || taken.values().sum::<usize>() >= most {
            let why = "too many requests of viewers and responders are running; try again";
            return Err(ApiError::new(ErrorCode::Unavailable, why));
        }
        *taken.entry(holder.into()).or_default() += 1;
        Ok(Place(self, holder.into()))
    }
}

impl Drop for Place<'_> {
    fn drop(&mut self) {
        let mut taken = self.0.0.lock();
        taken.entry(self.1.clone()).and_modify(|count| *count -= 1);
        taken.retain(|_, count| *count > 0);
    }
}
