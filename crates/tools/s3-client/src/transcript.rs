//! A client's own record of its requests, to compare a server's log with.

use std::sync::Arc;
use std::time::SystemTime;

use http::Method;
use parking_lot::Mutex;
use percent_encoding::percent_decode_str;

/// Clones share one record. See [`Credentials::with_transcript`](crate::Credentials::with_transcript).
#[derive(Clone, Default)]
pub struct Transcript(Arc<Mutex<Vec<Exchange>>>);

#[derive(Clone, Debug)]
pub struct Exchange {
    /// `host:port`.
    pub authority: String,
    pub method: Method,
    /// `BUCKET/KEY`, `BUCKET` or nothing.
    pub name: String,
    pub sent: SystemTime,
    /// `None` if its head has not come.
    pub reply: Option<Reply>,
}

#[derive(Clone, Debug)]
pub struct Reply {
    pub status: u16,
    /// Empty if the server gave none.
    pub request_id: String,
    pub began: SystemTime,
}

impl Transcript {
    pub fn exchanges(&self) -> Vec<Exchange> {
        self.0.lock().clone()
    }

    /// Returns what notes the answer.
    pub(crate) fn begin(
        &self,
        authority: &str,
        request: &crate::Request,
    ) -> impl FnOnce(&http::response::Parts) + use<> {
        let name = percent_decode_str(&request.path[1..]).decode_utf8_lossy().into();
        let (method, sent) = (request.method.clone(), SystemTime::now());
        let mut exchanges = self.0.lock();
        let (place, all) = (exchanges.len(), self.0.clone());
        exchanges.push(Exchange { authority: authority.into(), method, name, sent, reply: None });
        move |head| {
            let id = head.headers.get("x-amz-request-id").and_then(|id| id.to_str().ok());
            let (status, request_id) = (head.status.as_u16(), id.unwrap_or_default().into());
            all.lock()[place].reply = Some(Reply { status, request_id, began: SystemTime::now() });
        }
    }
}
