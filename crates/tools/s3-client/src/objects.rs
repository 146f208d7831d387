//! Calls on single objects.

use bytes::Bytes;
use http::{HeaderMap, Method};

use crate::{Client, Error, Request, Response, xml};

/// What an answer says about a version. Fields that it lacks are empty.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Meta {
    pub version_id: Option<String>,
    /// With its quotes.
    pub etag: String,
    /// `Last-Modified`, in seconds since 1970.
    pub modified_s: Option<i64>,
    pub held: bool,
    pub delete_marker: bool,
}

#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Object {
    pub meta: Meta,
    pub body: Bytes,
}

impl From<&HeaderMap> for Meta {
    fn from(headers: &HeaderMap) -> Self {
        let text = |name| headers.get(name).and_then(|value| value.to_str().ok());
        let modified = text("last-modified").and_then(|date| jiff::fmt::rfc2822::parse(date).ok());
        Self {
            version_id: text("x-amz-version-id").map(str::to_owned),
            etag: text("etag").unwrap_or_default().to_owned(),
            modified_s: modified.map(|date| date.timestamp().as_second()),
            held: text("x-amz-object-lock-legal-hold") == Some("ON"),
            delete_marker: text("x-amz-delete-marker") == Some("true"),
        }
    }
}

impl Response {
    pub fn meta(&self) -> Meta {
        Meta::from(&self.headers)
    }

    /// The text of each element of this name in an XML answer, at any depth.
    pub fn texts(&self, name: &str) -> Result<Vec<String>, Error> {
        xml::parse(self, |root| {
            let found = root.descendants().filter(|node| node.has_tag_name(name));
            Ok(found.map(|node| node.text().unwrap_or_default().to_owned()).collect())
        })
    }

    /// For copies and completions, which give the ETag in the body.
    pub(crate) fn meta_with_xml_etag(&self) -> Result<Meta, Error> {
        Ok(Meta { etag: xml::parse(self, |root| xml::required(root, "ETag"))?, ..self.meta() })
    }
}

impl Client {
    pub async fn put(&self, bucket: &str, key: &str, body: Bytes) -> Result<Meta, Error> {
        Ok(self.send(Request::new(Method::PUT, bucket, key).body(body)).await?.meta())
    }

    /// Writes a version that is under legal hold from the start.
    pub async fn put_held(&self, bucket: &str, key: &str, body: Bytes) -> Result<Meta, Error> {
        Ok(self
            .send(Request::new(Method::PUT, bucket, key).held().digested_body(body))
            .await?
            .meta())
    }

    pub async fn get(
        &self,
        bucket: &str,
        key: &str,
        version_id: Option<&str>,
    ) -> Result<Object, Error> {
        let response =
            self.send(Request::new(Method::GET, bucket, key).version(version_id)).await?;
        Ok(Object { meta: response.meta(), body: response.body })
    }

    pub async fn head(
        &self,
        bucket: &str,
        key: &str,
        version_id: Option<&str>,
    ) -> Result<Meta, Error> {
        Ok(self.send(Request::new(Method::HEAD, bucket, key).version(version_id)).await?.meta())
    }

    pub async fn delete(
        &self,
        bucket: &str,
        key: &str,
        version_id: Option<&str>,
    ) -> Result<Meta, Error> {
        Ok(self.send(Request::new(Method::DELETE, bucket, key).version(version_id)).await?.meta())
    }

    /// Copies `source`, a bucket and a key.
    pub async fn copy(&self, source: (&str, &str), bucket: &str, key: &str) -> Result<Meta, Error> {
        self.send(Request::new(Method::PUT, bucket, key).copy_of(source.0, source.1))
            .await?
            .meta_with_xml_etag()
    }

    pub async fn set_hold(
        &self,
        bucket: &str,
        key: &str,
        version_id: Option<&str>,
        on: bool,
    ) -> Result<(), Error> {
        let body = format!(
            "<LegalHold>{}</LegalHold>",
            xml::element("Status", if on { "ON" } else { "OFF" })
        );
        let request =
            Request::new(Method::PUT, bucket, key).query("legal-hold", "").version(version_id);
        self.send(request.digested_body(body)).await.map(drop)
    }

    /// Whether a version is under legal hold.
    pub async fn hold(
        &self,
        bucket: &str,
        key: &str,
        version_id: Option<&str>,
    ) -> Result<bool, Error> {
        match self
            .send(
                Request::new(Method::GET, bucket, key).query("legal-hold", "").version(version_id),
            )
            .await
        {
            Ok(response) => {
                xml::parse(&response, |root| Ok(xml::required(root, "Status")? == "ON"))
            }
            Err(error) if error.code() == "NoSuchObjectLockConfiguration" => Ok(false),
            Err(error) => Err(error),
        }
    }
}
