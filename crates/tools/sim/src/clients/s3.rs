//! One signed request to one node's gateway.

use std::time::Duration;

use bytes::Bytes;
use futures::{StreamExt, stream};
use http_body_util::{BodyExt, BodyStream, StreamBody};
use keyfall_s3_client::{Credentials, Meta, Request};
use tokio::time::timeout;

use crate::cluster::Storage;

const PATIENCE: Duration = Duration::from_secs(30);

pub struct Answer {
    pub meta: Meta,
    pub body: Bytes,
}

#[derive(Debug, PartialEq, Eq)]
pub enum Failure {
    /// With S3's code and message.
    Status(u16, String, String),
    BrokeOff(String),
    NoAnswer,
}

impl Failure {
    pub fn status(&self) -> Option<u16> {
        if let Self::Status(status, ..) = self { Some(*status) } else { None }
    }

    /// Whether the request certainly changed nothing, and never will.
    pub fn is_refusal(&self) -> bool {
        self.status().is_some_and(|status| status < 500)
    }
}

/// The texts of all such elements.
pub fn elements(xml: &[u8], name: &str) -> Vec<String> {
    let xml = String::from_utf8_lossy(xml);
    let start = format!("<{name}>");
    xml.split(&start).skip(1).filter_map(|rest| Some(rest.split_once('<')?.0.into())).collect()
}

/// Sends the whole body at once, but ends it only after `before_end`.
pub async fn send(
    node: &Storage,
    credentials: &Credentials,
    request: Request,
    before_end: Option<impl Future<Output = ()> + Send + 'static>,
) -> Result<Answer, Failure> {
    let (gateway, credentials) = (node.gateway.clone(), credentials.clone());
    let exchange = async move {
        // By the node's own clock, so that its jumps refuse no signature.
        let request = credentials.sign(request, "s3", jiff::Timestamp::now());
        let request = request.expect("the request is well formed").map(|body| match before_end {
            None => body,
            Some(wait) => {
                let wait = stream::once(wait).filter_map(async |()| None);
                StreamBody::new(BodyStream::new(body).chain(wait)).boxed_unsync()
            }
        });
        let (head, body) = gateway.handle(request).await.into_parts();
        let body = BodyExt::collect(body).await;
        let body = body.map_err(|error| Failure::BrokeOff(error.to_string()))?.to_bytes();
        if head.status.is_success() {
            return Ok(Answer { meta: Meta::from(&head.headers), body });
        }
        let [code, message] = ["Code", "Message"].map(|name| elements(&body, name).concat());
        Err(Failure::Status(head.status.as_u16(), code, message))
    };
    node.process.run(exchange).await.unwrap_or(Err(Failure::NoAnswer))
}

/// Hangs up if the answer takes too long.
pub async fn ask(
    node: &Storage,
    credentials: &Credentials,
    request: Request,
) -> Result<Answer, Failure> {
    let answer = send(node, credentials, request, None::<std::future::Pending<()>>);
    timeout(PATIENCE, answer).await.unwrap_or(Err(Failure::NoAnswer))
}
