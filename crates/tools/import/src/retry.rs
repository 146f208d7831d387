//! Which failures are tried again, which are named, and which end the import.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use anyhow::{Result, bail};
use futures::TryFutureExt;
use keyfall_s3_client::{Client, Entry, Error};
use tokio::time::sleep;

use crate::{Import, Problem};

/// The pauses come to about a minute, which outlasts a failover or a restart.
const TRIES: u32 = 16;
/// A try that runs out of time counts as so many, since it has taken half a minute or more.
const TRIES_PER_TIMEOUT: u32 = 4;
const REPEATS_OF_FIRST_CONNECTION: usize = 4;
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
    /// An earlier try or another import may have done the work, so the key is listed again.
    #[error("Keyfall: {0}")]
    Outdated(Error),
    /// It has had all of its tries, so the task that it is a step of does not repeat it.
    #[error(transparent)]
    GivenUp(Box<Self>),
}

/// A proxy says so while it has no route. A store names what it lacks, except in the answer to a HEAD.
pub(crate) fn is_bare_404(error: &Error) -> bool {
    error.status() == Some(404) && error.code().is_empty()
}

impl Failure {
    pub fn not_carried(why: impl Into<String>) -> Self {
        Self::NotCarried(why.into())
    }

    /// For Keyfall's refusal to change a setting, or a version's tags or locks.
    pub fn changed_by_client(what: &str) -> Self {
        Self::NotCarried(format!(
            "a client has changed its {what} in Keyfall, or the bucket was opened during this run"
        ))
    }

    pub fn may_pass(&self) -> bool {
        let is_passing = |error: &Error| match error.status() {
            Some(status) => {
                matches!(status, 408 | 429 | 500 | 502..) || error.code() == "RequestTimeout"
            }
            None => !matches!(error, Error::Invalid(_) | Error::BadAnswer(_)),
        };
        match self {
            // The profile may have other keys, or be about to get them.
            Self::Source(error) => {
                is_passing(error) || is_bare_404(error) || self.has_expired_keys()
            }
            Self::Target(error) => {
                is_passing(error) || matches!(error.code(), "OperationAborted" | "IncompleteBody")
            }
            Self::Outdated(_) => true,
            Self::NotCarried(_) | Self::GivenUp(_) => false,
        }
    }

    /// For a failure that a step of a copy has handed up to its key.
    pub fn for_key(self) -> Self {
        match self {
            Self::Target(error)
                if matches!(error.code(), "PreconditionFailed" | "NoSuchUpload") =>
            {
                Self::Outdated(error)
            }
            other => other,
        }
    }

    fn has_expired_keys(&self) -> bool {
        matches!(self, Self::Source(error) if error.code() == "ExpiredToken")
    }

    fn is_timeout(&self) -> bool {
        let (Self::Source(error) | Self::Target(error)) = self else { return false };
        matches!(error, Error::TimedOut(_) | Error::Stalled(_))
    }

    fn is_for_all(&self) -> bool {
        match self {
            Self::Source(error) => error.code() == "InvalidAccessKeyId" || self.has_expired_keys(),
            Self::Target(error) => {
                matches!(error.code(), "InvalidAccessKeyId" | "QuotaExceeded" | "AccessDenied")
            }
            Self::GivenUp(failure) => failure.is_for_all(),
            Self::NotCarried(_) | Self::Outdated(_) => false,
        }
    }
}

/// Tries while the failure may pass. `attempt` gets the try's number, from 0.
pub(crate) async fn repeat<T, F>(
    progress: impl Fn() -> u64,
    attempt: impl Fn(usize) -> F,
) -> Result<T, Failure>
where
    F: Future<Output = Result<T, Failure>>,
{
    let (mut turn, mut tries) = (0, 0);
    loop {
        let before = progress();
        let failure = match attempt(turn).await {
            Err(failure) if failure.may_pass() => failure,
            outcome => return outcome,
        };
        let cost = if failure.is_timeout() { TRIES_PER_TIMEOUT } else { 1 };
        tries = if progress() == before { tries + cost } else { 1 };
        if tries >= TRIES {
            return Err(Failure::GivenUp(failure.into()));
        }
        sleep((FIRST_PAUSE * (1 << (tries - 1))).min(LONGEST_PAUSE)).await;
        turn += 1;
    }
}

impl Import {
    /// A source that has never been reached most likely has a wrong address or certificate, so the
    /// operator soon hears of it.
    pub(crate) async fn source_buckets(&self) -> Result<Vec<String>, Failure> {
        let unreached = AtomicUsize::new(0);
        let list = |_| async {
            self.source.bucket_names().await.map_err(|error| {
                let is_last = matches!(error, Error::Unreachable { .. })
                    && unreached.fetch_add(1, Relaxed) >= REPEATS_OF_FIRST_CONNECTION;
                let failure = Failure::Source(error);
                if is_last { Failure::GivenUp(failure.into()) } else { failure }
            })
        };
        self.patiently(list).await
    }

    /// Each try goes to another of Keyfall's nodes.
    pub(crate) async fn patiently<T, F>(&self, attempt: impl Fn(Client) -> F) -> Result<T, Failure>
    where
        F: Future<Output = Result<T, Failure>>,
    {
        self.while_progressing(|| 0, attempt).await
    }

    /// Like [`Self::patiently`], but the tries begin anew whenever `progress` has changed.
    pub(crate) async fn while_progressing<T, F>(
        &self,
        progress: impl Fn() -> u64,
        attempt: impl Fn(Client) -> F,
    ) -> Result<T, Failure>
    where
        F: Future<Output = Result<T, Failure>>,
    {
        let first = self.next_target.fetch_add(1, Relaxed);
        let attempt = |nth: usize| {
            let target = self.targets[(first + nth) % self.targets.len()].clone();
            attempt(target).inspect_err(|failure| {
                self.keys_have_expired.fetch_or(failure.has_expired_keys(), Relaxed);
            })
        };
        repeat(progress, attempt).await.inspect(|_| self.given_up.store(0, Relaxed))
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
            || matches!(failure, Failure::GivenUp(_))
                && self.given_up.fetch_add(1, Relaxed) >= MOST_GIVEN_UP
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
