//! Makes a bucket like the source's.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use keyfall_s3_client::{Client, Entry, Error, Method, Request, Response};

use crate::Import;
use crate::history::id_of;
use crate::retry::Failure::{self, Source, Target};

/// Lifecycle rules go last, and only after the objects.
const CARRIED: [&str; 3] = ["tagging", "cors", "lifecycle"];
/// Each with the element that shows that it is set, if an empty answer is possible.
const NOT_CARRIED: [(&str, Option<&str>); 6] = [
    ("policy", None),
    ("acl", Some("URI")),
    ("replication", Some("Rule")),
    ("website", Some("Suffix")),
    ("notification", Some("Event")),
    ("logging", Some("TargetBucket")),
];

pub fn setting_names() -> impl Iterator<Item = &'static str> {
    NOT_CARRIED.into_iter().map(|(name, _)| name).chain(CARRIED)
}

pub(crate) struct Bucket {
    pub import: Arc<Import>,
    pub name: String,
    /// Keyfall had no version in it when this run began.
    pub was_empty: bool,
    pub is_versioned: bool,
    has_locks: bool,
    may_read_locks: AtomicBool,
}

/// The bucket in one of the two stores.
#[derive(Clone, Copy)]
pub(crate) struct Side<'a> {
    pub store: &'a Client,
    bucket: &'a str,
    /// Some stores know nothing of versions.
    names_versions: bool,
}

impl Side<'_> {
    pub fn request(self, method: Method, version: &Entry) -> Request {
        let id = self.names_versions.then(|| id_of(version));
        Request::new(method, self.bucket, &version.key).version(id)
    }
}

/// `None` if it is not set, or the store has no such thing.
async fn setting(
    store: &Client,
    bucket: &str,
    name: &'static str,
) -> Result<Option<Response>, Error> {
    match store.send(Request::new(Method::GET, bucket, "").query(name, "")).await {
        Err(error)
            if matches!(error.status(), Some(404 | 405 | 501))
                && error.code() != "NoSuchBucket" =>
        {
            Ok(None)
        }
        answer => Ok(Some(answer?).filter(|answer| !answer.body.is_empty())),
    }
}

fn has(setting: Option<&Response>, element: &str) -> bool {
    setting.is_some_and(|it| it.texts(element).is_ok_and(|found| !found.is_empty()))
}

async fn set(
    target: &Client,
    bucket: &str,
    name: &'static str,
    to: Response,
) -> Result<(), Failure> {
    let request = Request::new(Method::PUT, bucket, "").query(name, "").digested_body(to.body);
    target.send(request).await.map(drop).map_err(Target)
}

impl Bucket {
    /// Creates it, with the source's versioning and Object Lock. What Keyfall has set already stays.
    pub async fn prepare(import: Arc<Import>, target: Client, name: &str) -> Result<Self, Failure> {
        let versioning = setting(&import.source, name, "versioning").await.map_err(Source)?;
        let locking = setting(&import.source, name, "object-lock").await.map_err(Source)?;
        let is_versioned = has(versioning.as_ref(), "Status");
        let has_locks = has(locking.as_ref(), "ObjectLockEnabled");
        target.create_bucket(name).await.map_err(Target)?;
        for (kind, element, wanted) in
            [("versioning", "Status", versioning), ("object-lock", "ObjectLockEnabled", locking)]
        {
            if let Some(wanted) = wanted.filter(|it| has(Some(it), element))
                && !has(setting(&target, name, kind).await.map_err(Target)?.as_ref(), element)
            {
                set(&target, name, kind, wanted).await?;
            }
        }
        let was_empty =
            target.some_versions(name, "", None, 1).await.map_err(Target)?.entries.is_empty();
        Ok(Self {
            import,
            name: name.into(),
            was_empty,
            is_versioned,
            has_locks,
            may_read_locks: false.into(),
        })
    }

    pub fn source(&self) -> Side<'_> {
        Side { store: &self.import.source, bucket: &self.name, names_versions: self.is_versioned }
    }

    pub fn target<'a>(&'a self, store: &'a Client) -> Side<'a> {
        Side { store, bucket: &self.name, names_versions: true }
    }

    /// S3 leaves locks and tags out of a read's headers, and says nothing, if the reader may not see them.
    pub async fn check_rights(&self, version: &Entry) -> Result<(), Failure> {
        if self.may_read_locks.load(Ordering::Relaxed) {
            return Ok(());
        }
        let kinds: &[_] =
            if self.has_locks { &["tagging", "retention", "legal-hold"] } else { &["tagging"] };
        for kind in kinds {
            match self
                .import
                .source
                .send(self.source().request(Method::GET, version).query(kind, ""))
                .await
                .map_err(Source)
            {
                Err(Source(error)) if error.status() == Some(403) => {
                    return Err(Failure::not_carried(format!(
                        "the source's credentials may not read its {kind}"
                    )));
                }
                Err(failure) if failure.may_pass() => return Err(failure),
                _ => {}
            }
        }
        self.may_read_locks.store(true, Ordering::Relaxed);
        Ok(())
    }

    pub async fn carry_settings(&self) -> anyhow::Result<()> {
        let import = &self.import;
        let note = |kind, outcome: Result<(), Failure>| {
            let named = |failure| {
                Failure::not_carried(format!(
                    "its {kind} setting is not carried: {failure}. To accept that, give `--without {kind}`"
                ))
            };
            import.note((&self.name, None), outcome.map_err(named))
        };
        let is_wanted = |kind: &str| import.left_out.iter().all(|it| it != kind);
        for (kind, element) in NOT_CARRIED.into_iter().filter(|(kind, _)| is_wanted(kind)) {
            note(kind, import.patiently(|_| self.refuse_if_set(kind, element)).await)?;
        }
        for kind in CARRIED.into_iter().filter(|kind| is_wanted(kind)) {
            note(kind, import.patiently(|target| self.carry(target, kind)).await)?;
        }
        Ok(())
    }

    async fn carry(&self, target: Client, kind: &'static str) -> Result<(), Failure> {
        match setting(&self.import.source, &self.name, kind).await.map_err(Source)? {
            Some(wanted) if setting(&target, &self.name, kind).await.map_err(Target)?.is_none() => {
                set(&target, &self.name, kind, wanted).await
            }
            _ => Ok(()),
        }
    }

    async fn refuse_if_set(
        &self,
        kind: &'static str,
        element: Option<&str>,
    ) -> Result<(), Failure> {
        let found = match setting(&self.import.source, &self.name, kind).await {
            // Credentials for reading objects seldom reach these.
            Err(error) if error.status() == Some(403) => None,
            found => found.map_err(Source)?,
        };
        match element.map_or(found.is_some(), |element| has(found.as_ref(), element)) {
            true => Err(Failure::not_carried("Keyfall has none")),
            false => Ok(()),
        }
    }
}
