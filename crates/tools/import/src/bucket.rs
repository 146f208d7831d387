//! One bucket's import: what it knows of both stores, and what it has seen so far.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use keyfall_s3_client::{Client, Entry, Error, Method, Request, Response, element};

use crate::gate::Gate;
use crate::history::id_of;
use crate::listing::Store;
use crate::retry::Failure::{self, Source, Target};
use crate::seen::Seen;
use crate::{Import, settings};

/// Settings, each with the element that shows it to be on.
const VERSIONING: (&str, &str) = ("versioning", "Status");
const LOCKING: (&str, &str) = ("object-lock", "ObjectLockEnabled");
const SEALED_ETAG_DIGITS: usize = 96;

pub(crate) struct Bucket {
    pub import: Arc<Import>,
    pub name: String,
    pub gate: Gate,
    /// Keyfall had no version in it when this run began.
    pub was_empty: bool,
    pub is_versioned: bool,
    pub seen: Seen,
    has_locks: bool,
    has_problems: AtomicBool,
}

/// The bucket in one of the two stores.
#[derive(Clone, Copy)]
pub(crate) struct Side<'a> {
    pub store: &'a Client,
    /// A read's headers may be silent on tags that the version has.
    pub may_hide_tags: bool,
    pub may_hide_locks: bool,
    pub left_out: &'a [String],
    bucket: &'a str,
    /// Some stores know nothing of versions.
    names_versions: bool,
}

impl Side<'_> {
    pub fn request(self, method: Method, version: &Entry) -> Request {
        let id = self.names_versions.then(|| id_of(version));
        Request::new(method, self.bucket, &version.key).version(id)
    }

    /// The answer to a HEAD has no error code, so a GET finds out whether the keys have expired, or
    /// whether it was a proxy that found nothing.
    pub async fn head(self, request: impl Fn(Method) -> Request) -> Result<Response, Error> {
        match self.store.send(request(Method::HEAD)).await {
            Err(error) if matches!(error.status(), Some(400 | 404)) && error.code().is_empty() => {
                let again = self.store.download(request(Method::GET)).await;
                let Err(cause) = again else { return self.store.send(request(Method::HEAD)).await };
                Err(cause)
            }
            // MinIO gives an encrypted folder's ETag still sealed, but not in answer to a GET.
            Ok(mut answer) if answer.meta().etag.len() >= SEALED_ETAG_DIGITS => {
                answer.headers = self.store.download(request(Method::GET)).await?.headers;
                Ok(answer)
            }
            answer => answer,
        }
    }

    pub fn does_without(self, name: &str) -> bool {
        self.left_out.iter().any(|it| it == name)
    }
}

/// A setting that has the element, with that element's text.
async fn setting_with(
    store: &Client,
    bucket: &str,
    (kind, element): (&'static str, &str),
) -> Result<Option<(String, Response)>, Error> {
    let Some(setting) = settings::get(store, bucket, kind).await? else { return Ok(None) };
    Ok(setting.texts(element)?.pop().filter(|text| !text.is_empty()).zip(Some(setting)))
}

impl Bucket {
    /// Creates it, with the source's versioning and Object Lock. What Keyfall has set already stays,
    /// and so does an open bucket.
    pub async fn prepare(import: Arc<Import>, target: Client, name: &str) -> Result<Self, Failure> {
        let status = setting_with(&import.source, name, VERSIONING).await.map_err(Source)?;
        let locks = setting_with(&import.source, name, LOCKING).await.map_err(Source)?;
        let (is_versioned, has_locks) = (status.is_some(), locks.is_some());
        // What else the source has beside the status is named when the settings are compared.
        let status = status.map(|(status, _)| {
            let status = element("Status", &status);
            format!("<VersioningConfiguration>{status}</VersioningConfiguration>").into()
        });
        let gate = Gate::begin(&target, name, import.options.undeletes).await?;
        for (kind, wanted) in [(VERSIONING, status), (LOCKING, locks.map(|(_, it)| it.body.into()))]
        {
            if let Some(wanted) = wanted.filter(|_| gate.check().is_ok())
                && setting_with(&target, name, kind).await.map_err(Target)?.is_none()
            {
                settings::set(gate, &target, name, kind.0, wanted).await?;
            }
        }
        let was_empty =
            target.some_versions(name, "", None, 1).await.map_err(Target)?.entries.is_empty();
        let (seen, has_problems) = Default::default();
        Ok(Self {
            import,
            name: name.into(),
            gate,
            was_empty,
            is_versioned,
            seen,
            has_locks,
            has_problems,
        })
    }

    /// The whole run has gone by these two settings.
    pub async fn check_source_is_as_before(&self) -> Result<(), Failure> {
        for (kind, was_on) in [(VERSIONING, self.is_versioned), (LOCKING, self.has_locks)] {
            if !was_on
                && setting_with(&self.import.source, &self.name, kind)
                    .await
                    .map_err(Source)?
                    .is_some()
            {
                let why =
                    format!("the source's {} was off as this run began; repeat the run", kind.0);
                return Err(Failure::not_carried(why));
            }
        }
        Ok(())
    }

    pub fn source(&self) -> Side<'_> {
        Side {
            store: &self.import.source,
            may_hide_tags: true,
            may_hide_locks: self.has_locks,
            left_out: &self.import.options.left_out,
            bucket: &self.name,
            names_versions: self.is_versioned,
        }
    }

    pub fn target<'a>(&'a self, store: &'a Client) -> Side<'a> {
        Side {
            store,
            may_hide_tags: false,
            may_hide_locks: false,
            left_out: &[],
            bucket: &self.name,
            names_versions: true,
        }
    }

    pub fn side<'a>(&'a self, store: Store, target: &'a Client) -> Side<'a> {
        match store {
            Store::Source => self.source(),
            Store::Keyfall => self.target(target),
        }
    }

    /// Names a failure of the bucket, or of a version in it.
    pub fn note<T>(
        &self,
        version: Option<&Entry>,
        outcome: Result<T, Failure>,
    ) -> anyhow::Result<Option<T>> {
        self.has_problems.fetch_or(outcome.is_err(), Ordering::Relaxed);
        self.import.note((&self.name, version), outcome)
    }

    /// Lets the operator delete a version that a problem is about to name.
    pub async fn allow_delete(&self, version: &Entry) -> Result<(), Failure> {
        self.gate.allow_delete(&self.import, &self.name, version).await
    }

    pub fn has_problems(&self) -> bool {
        self.has_problems.load(Ordering::Relaxed)
    }
}
