//! An access key's secret, and the key that was last derived from it. They are forgotten together.

use keyfall_proto::keys::Secret;
use parking_lot::Mutex;
use zeroize::Zeroizing;

/// Whoever knows an access key's id chooses the scope, so a long one is not kept.
const LONGEST_KEPT_SCOPE: usize = 96;

pub type SigningKey = Zeroizing<[u8; 32]>;

pub struct Signer {
    secret: Secret,
    latest: Mutex<Option<(String, SigningKey)>>,
}

impl Signer {
    pub fn new(secret: Secret) -> Self {
        Self { secret, latest: Mutex::default() }
    }

    /// `derive` gets the secret. A client keeps its scope for a day, so `derive` seldom runs.
    pub fn key_for(&self, scope: &str, derive: impl FnOnce(&str) -> SigningKey) -> SigningKey {
        if let Some((_, key)) = self.latest.lock().as_ref().filter(|(kept, _)| kept == scope) {
            return key.clone();
        }
        let key = derive(&self.secret.0);
        if scope.len() <= LONGEST_KEPT_SCOPE {
            *self.latest.lock() = Some((scope.to_owned(), key.clone()));
        }
        key
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_key_serves_only_its_own_scope_and_a_long_scope_is_not_kept() {
        let (signer, long) = (Signer::new(Secret("secret".into())), "x".repeat(1000));
        let mut derived = 0;
        let keys = ["a", "a", "b", &long, &long, "b", "a"].map(|scope| {
            signer.key_for(scope, |_| {
                derived += 1;
                [derived; 32].into()
            })[0]
        });
        assert_eq!(keys, [1, 1, 2, 3, 4, 2, 5]);
    }
}
