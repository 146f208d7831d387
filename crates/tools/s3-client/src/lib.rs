//! A lean S3 client for the importer, load tools and tests: SigV4, path-style addressing, HTTP and HTTPS.
//!
//! It never repeats a request, so that one call is one operation in a history, and every [`Error`]
//! says whether the request may have taken effect.
//!
//! ```no_run
//! # async fn example() -> Result<(), keyfall_s3_client::Error> {
//! use keyfall_s3_client::{Client, Credentials, Endpoint};
//!
//! let client = Client::new(Endpoint::new("http://127.0.0.1:9000")?, Credentials::new("access", "secret"));
//! client.create_locked_bucket("photos").await?;
//! let written = client.put_held("photos", "cat", "purr".into()).await?;
//! let object = client.get("photos", "cat", written.version_id.as_deref()).await?;
//! assert_eq!(object.body, "purr");
//! # Ok(()) }
//! ```

mod buckets;
mod client;
mod content;
mod endpoint;
mod error;
mod multipart;
mod objects;
mod relay;
mod request;
mod sign;
mod transcript;
mod xml;

pub use buckets::{Entry, Listed, Marker, Page};
pub use client::{Client, Download, Response};
pub use content::{Content, ContentCheck, WrongContent};
pub use endpoint::Endpoint;
pub use error::Error;
pub use http::Method;
pub use multipart::Upload;
pub use objects::{Meta, Object};
pub use relay::Relay;
pub use request::{Body, Request};
pub use sign::Credentials;
pub use transcript::{Exchange, Reply, Transcript};
pub use xml::{Element, element};
