//! One bucket's import: what it knows of both stores, and what it has seen so far.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use keyfall_proto::import::{CHANGED_BY_CLIENT, MOVING, UNDELETE};
use keyfall_s3_client::{Client, Entry, Error, Method, Request, Response, element};

use crate::history::id_of;
use crate::retry::Failure::{self, Source, Target};
use crate::seen::Seen;
use crate::{Import, settings};

pub(crate) struct Bucket {
    pub import: Arc<Import>,
    pub name: String,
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

async fn create(target: &Client, name: &str, undeletes: bool) -> Result<(), Failure> {
    match target.create_bucket(name).await {
        Ok(()) => Ok(()),
        Err(error) if error.code() != CHANGED_BY_CLIENT => Err(Target(error)),
        // Not in the first request, since the previous release refuses the header.
        Err(_) if undeletes => {
            let again = Request::new(Method::PUT, name, "").header(UNDELETE, "true");
            target.send(again).await.map(drop).map_err(Target)
        }
        Err(_) => Err(Failure::not_carried(
            "a client has deleted it in Keyfall; to copy it again, give `--undelete`",
        )),
    }
}

/// While it is, Keyfall remembers the keys that clients delete, even those that no run has copied.
pub(crate) async fn set_moving(target: Client, name: &str, is_moving: bool) -> Result<(), Failure> {
    let request = Request::new(Method::PUT, name, "").header(MOVING, is_moving.to_string());
    match target.send(request).await {
        // The previous release refuses the header.
        Err(error) if error.code() != "NotImplemented" => Err(Target(error)),
        _ => Ok(()),
    }
}

impl Bucket {
    /// Creates it, with the source's versioning and Object Lock. What Keyfall has set already stays.
    pub async fn prepare(import: Arc<Import>, target: Client, name: &str) -> Result<Self, Failure> {
        let (versioning, locking) =
            (("versioning", "Status"), ("object-lock", "ObjectLockEnabled"));
        let status = setting_with(&import.source, name, versioning).await.map_err(Source)?;
        let locks = setting_with(&import.source, name, locking).await.map_err(Source)?;
        let (is_versioned, has_locks) = (status.is_some(), locks.is_some());
        // What else the source has beside the status is named when the settings are compared.
        let status = status.map(|(status, _)| {
            let status = element("Status", &status);
            format!("<VersioningConfiguration>{status}</VersioningConfiguration>").into()
        });
        create(&target, name, import.options.undeletes).await?;
        set_moving(target.clone(), name, true).await?;
        for (kind, wanted) in [(versioning, status), (locking, locks.map(|(_, it)| it.body.into()))]
        {
            if let Some(wanted) = wanted
                && setting_with(&target, name, kind).await.map_err(Target)?.is_none()
            {
                settings::set(&target, name, kind.0, wanted).await?;
            }
        }
        let was_empty =
            target.some_versions(name, "", None, 1).await.map_err(Target)?.entries.is_empty();
        let (seen, has_problems) = Default::default();
        Ok(Self {
            import,
            name: name.into(),
            was_empty,
            is_versioned,
            seen,
            has_locks,
            has_problems,
        })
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

    /// Names a failure of the bucket, or of a version in it.
    pub fn note<T>(
        &self,
        version: Option<&Entry>,
        outcome: Result<T, Failure>,
    ) -> anyhow::Result<Option<T>> {
        self.has_problems.fetch_or(outcome.is_err(), Ordering::Relaxed);
        self.import.note((&self.name, version), outcome)
    }

    pub fn has_problems(&self) -> bool {
        self.has_problems.load(Ordering::Relaxed)
    }
}
