//! Which failures are tried again, which are named, and which end the import.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use anyhow::{Result, bail};
use keyfall_s3_client::{Client, Entry, Error};
use tokio::time::sleep;

use crate::{Import, Problem};

/// The pauses come to about a minute, which outlasts a failover or a restart.
const TRIES: u32 = 16;
const FIRST_PAUSE: Duration = Duration::from_millis(25);
const LONGEST_PAUSE: Duration = Duration::from_secs(8);
/// So many in a row mean that a store is down, and not that some of its objects are damaged.
const MOST_GIVEN_UP: usize = 32;

#[derive(Debug, thiserror::Error)]
pub(crate) enum Failure {
    #[error("the source: {0}")]
    Source(Error),
    #[error("Keyfall: {0}")]
    Target(Error),
    #[error("{0}")]
    NotCarried(String),
}

impl Failure {
    pub fn not_carried(why: impl Into<String>) -> Self {
        Self::NotCarried(why.into())
    }

    pub fn may_pass(&self) -> bool {
        let is_passing = |error: &Error| match error.status() {
            Some(status) => {
                matches!(status, 408 | 429 | 500 | 502..) || error.code() == "RequestTimeout"
            }
            None => !matches!(error, Error::Invalid(_) | Error::BadAnswer(_)),
        };
        match self {
            Self::Source(error) => is_passing(error),
            // After these, an earlier try or another import may have done the work.
            Self::Target(error) => {
                is_passing(error)
                    || matches!(
                        error.code(),
                        "PreconditionFailed"
                            | "OperationAborted"
                            | "NoSuchUpload"
                            | "IncompleteBody"
                    )
            }
            Self::NotCarried(_) => false,
        }
    }

    fn is_for_all(&self) -> bool {
        match self {
            Self::Source(error) => matches!(error.code(), "InvalidAccessKeyId" | "ExpiredToken"),
            Self::Target(error) => {
                matches!(error.code(), "InvalidAccessKeyId" | "QuotaExceeded" | "AccessDenied")
            }
            Self::NotCarried(_) => false,
        }
    }
}

impl Import {
    /// Each try goes to another of Keyfall's nodes.
    pub(crate) async fn patiently<T, F>(&self, attempt: impl Fn(Client) -> F) -> Result<T, Failure>
    where
        F: Future<Output = Result<T, Failure>>,
    {
        let (first, mut tries) = (self.next_target.fetch_add(1, Relaxed), 0);
        loop {
            let target = self.targets[(first + tries as usize) % self.targets.len()].clone();
            match attempt(target).await {
                Err(failure) if failure.may_pass() && tries + 1 < TRIES => {}
                outcome => return outcome.inspect(|_| self.given_up.store(0, Relaxed)),
            }
            sleep((FIRST_PAUSE * (1 << tries)).min(LONGEST_PAUSE)).await;
            tries += 1;
        }
    }

    /// Names a failure of a bucket, or of a version in it.
    pub(crate) fn note<T>(
        &self,
        (bucket, version): (&str, Option<&Entry>),
        outcome: Result<T, Failure>,
    ) -> Result<Option<T>> {
        let failure = match outcome {
            Ok(value) => return Ok(Some(value)),
            Err(failure) => failure,
        };
        if failure.is_for_all()
            || failure.may_pass() && self.given_up.fetch_add(1, Relaxed) >= MOST_GIVEN_UP
        {
            bail!(failure);
        }
        self.counts.lock().problems += 1;
        (self.on_problem)(Problem {
            bucket: bucket.into(),
            key: version.map(|version| version.key.clone()),
            version_id: version.map(|version| crate::history::id_of(version).into()),
            problem: failure.to_string(),
        });
        Ok(None)
    }
}
