//! Decides whether a run may change a bucket in Keyfall. Each of its writes passes here.
//!
//! The ranges check the same, so a run that is under way when the bucket opens stops too.

use keyfall_proto::import::{CHANGED_BY_CLIENT, DELETABLE, IMPORTING, UNDELETE};
use keyfall_s3_client::{Client, Entry, Error, Method, Request, Response};

use crate::Import;
use crate::description::text;
use crate::history::id_of;
use crate::retry::Failure::{self, Target};

const IS_OPEN: &str = "it was not copied, since the bucket is open to clients, who may have deleted \
                       or changed it; to copy it all the same, give `--undelete`";

#[derive(Clone, Copy)]
pub(crate) struct Gate {
    /// Only the import adds and removes versions.
    pub is_closed: bool,
    undeletes: bool,
}

impl Gate {
    /// Creates the bucket, closed, if Keyfall lacks it.
    pub async fn begin(target: &Client, bucket: &str, undeletes: bool) -> Result<Self, Failure> {
        let create = Request::new(Method::PUT, bucket, "").header(IMPORTING, "true");
        let create = if undeletes { create.header(UNDELETE, "true") } else { create };
        match target.send(create).await {
            Ok(answer) => Ok(Self { undeletes, ..Self::shown_in(&answer) }),
            Err(error) if error.code() == CHANGED_BY_CLIENT => Err(Failure::not_carried(
                "a client has deleted it in Keyfall; to copy it again, give `--undelete`",
            )),
            Err(error) => Err(Target(error)),
        }
    }

    /// Of a bucket as it is now.
    pub async fn of(target: Client, bucket: &str) -> Result<Self, Failure> {
        let answer = target.send(Request::new(Method::HEAD, bucket, "")).await;
        answer.map(|it| Self::shown_in(&it)).map_err(Target)
    }

    fn shown_in(answer: &Response) -> Self {
        Self { is_closed: text(&answer.headers, IMPORTING) == Some("true"), undeletes: false }
    }

    pub fn check(self) -> Result<(), Failure> {
        if self.is_closed || self.undeletes { Ok(()) } else { Err(Failure::not_carried(IS_OPEN)) }
    }

    /// For a request that adds a version.
    pub fn pass_version(self, request: Request) -> Result<Request, Failure> {
        self.check()?;
        Ok(request.header(if self.undeletes { UNDELETE } else { IMPORTING }, "true"))
    }

    /// Changes a setting, or a version's tags or locks. The inner error is Keyfall's refusal.
    pub async fn change(
        self,
        target: &Client,
        request: Request,
    ) -> Result<Result<Response, Error>, Failure> {
        self.check()?;
        let request = if self.is_closed { request } else { request.header(UNDELETE, "true") };
        Ok(target.send(request).await)
    }

    /// Lets clients delete a version though its bucket is closed.
    pub async fn allow_delete(
        self,
        import: &Import,
        bucket: &str,
        version: &Entry,
    ) -> Result<(), Failure> {
        let allow = |target: Client| async move {
            let request =
                Request::new(Method::PUT, bucket, &version.key).version(Some(id_of(version)));
            let request = request.query("acl", "").header("x-amz-acl", "private");
            match self.change(&target, request.header(DELETABLE, "true")).await? {
                Err(error) if error.status() != Some(404) => Err(Target(error)),
                _ => Ok(()),
            }
        };
        if self.is_closed { import.patiently(allow).await } else { Ok(()) }
    }
}
