//! Calls on buckets: creation, listing and bulk deletion.

use http::Method;
use percent_encoding::percent_decode_str;
use roxmltree::Node;

use crate::{Client, Error, Request, Upload, xml};

/// One line of a listing.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Entry {
    pub key: String,
    pub version_id: Option<String>,
    /// With its quotes. Empty for a delete marker.
    pub etag: String,
    pub size: u64,
    /// Milliseconds since 1970.
    pub modified_ms: i64,
    pub is_latest: bool,
    pub delete_marker: bool,
}

#[derive(Debug, Clone, Copy)]
pub enum Listed {
    Objects,
    Versions,
}

#[derive(Debug)]
pub struct Page {
    pub entries: Vec<Entry>,
    /// The common prefixes, if a delimiter was given.
    pub folders: Vec<String>,
    /// Where the next page starts, if there is one.
    pub next: Option<Marker>,
}

/// A place in a listing.
#[derive(Debug, Clone)]
pub struct Marker {
    position: String,
    /// Of a version or an upload.
    id: Option<String>,
}

impl Client {
    /// Succeeds too if the tenant already has the bucket.
    pub async fn create_bucket(&self, bucket: &str) -> Result<(), Error> {
        self.create(Request::new(Method::PUT, bucket, "")).await
    }

    /// Creates a versioned bucket with Object Lock, which holds need.
    pub async fn create_locked_bucket(&self, bucket: &str) -> Result<(), Error> {
        self.create(
            Request::new(Method::PUT, bucket, "")
                .header("x-amz-bucket-object-lock-enabled", "true"),
        )
        .await
    }

    async fn create(&self, request: Request) -> Result<(), Error> {
        match self.send(request).await {
            Err(error) if error.code() != "BucketAlreadyOwnedByYou" => Err(error),
            _ => Ok(()),
        }
    }

    pub async fn delete_bucket(&self, bucket: &str) -> Result<(), Error> {
        self.send(Request::new(Method::DELETE, bucket, "")).await.map(drop)
    }

    pub async fn bucket_names(&self) -> Result<Vec<String>, Error> {
        let (mut names, mut token) = (Vec::new(), None::<String>);
        loop {
            let request = Request::new(Method::GET, "", "");
            let page =
                self.send(request.optional_query("continuation-token", token.as_deref())).await?;
            names.extend(page.texts("Name")?);
            token = page.texts("ContinuationToken")?.pop().filter(|it| !it.is_empty());
            if token.is_none() {
                return Ok(names);
            }
        }
    }

    /// One page of either listing.
    pub async fn page(
        &self,
        bucket: &str,
        listed: Listed,
        prefix: &str,
        delimiter: Option<&str>,
        from: Option<&Marker>,
    ) -> Result<Page, Error> {
        let request = listing(bucket, listed, prefix, from).optional_query("delimiter", delimiter);
        xml::parse(&self.send(request).await?, |root| page(root, listed))
    }

    /// One page of ListObjectsV2.
    pub async fn list_page(
        &self,
        bucket: &str,
        prefix: &str,
        from: Option<&Marker>,
    ) -> Result<Page, Error> {
        self.page(bucket, Listed::Objects, prefix, None, from).await
    }

    /// One page of ListObjectVersions: keys in order, and each key's newest version first.
    pub async fn versions_page(
        &self,
        bucket: &str,
        prefix: &str,
        from: Option<&Marker>,
    ) -> Result<Page, Error> {
        self.some_versions(bucket, prefix, from, 1000).await
    }

    /// The same, with at `most` so many entries.
    pub async fn some_versions(
        &self,
        bucket: &str,
        prefix: &str,
        from: Option<&Marker>,
        most: usize,
    ) -> Result<Page, Error> {
        let request =
            listing(bucket, Listed::Versions, prefix, from).query("max-keys", &most.to_string());
        xml::parse(&self.send(request).await?, |root| page(root, Listed::Versions))
    }

    /// One page of ListMultipartUploads, and where the next starts.
    pub async fn uploads_page(
        &self,
        bucket: &str,
        from: Option<&Marker>,
    ) -> Result<(Vec<Upload>, Option<Marker>), Error> {
        let request = Request::new(Method::GET, bucket, "")
            .query("uploads", "")
            .query("encoding-type", "url")
            .optional_query("key-marker", from.map(|it| &*it.position))
            .optional_query("upload-id-marker", from.and_then(|it| it.id.as_deref()));
        xml::parse(&self.send(request).await?, |root| {
            let upload = |node| {
                let key = url_decoded(&xml::required(node, "Key")?)?;
                Ok(Upload { bucket: bucket.into(), key, id: xml::required(node, "UploadId")? })
            };
            let uploads = root.children().filter(|node| node.has_tag_name("Upload")).map(upload);
            let uploads: Vec<_> = uploads.collect::<Result<_, Error>>()?;
            let last = uploads.last().filter(|_| xml::is_true(root, "IsTruncated"));
            let next = last.map(|it| Marker { position: it.key.clone(), id: Some(it.id.clone()) });
            Ok((uploads, next))
        })
    }

    /// Every object under `prefix`.
    pub async fn list(&self, bucket: &str, prefix: &str) -> Result<Vec<Entry>, Error> {
        all_pages(|from| async move { self.list_page(bucket, prefix, from.as_ref()).await }).await
    }

    /// Every version and delete marker under `prefix`.
    pub async fn versions(&self, bucket: &str, prefix: &str) -> Result<Vec<Entry>, Error> {
        all_pages(|from| async move { self.versions_page(bucket, prefix, from.as_ref()).await })
            .await
    }

    /// Deletes up to 1,000 (key, version id) pairs. Returns the key and error code of each refusal.
    pub async fn delete_many(
        &self,
        bucket: &str,
        objects: &[(&str, Option<&str>)],
    ) -> Result<Vec<(String, String)>, Error> {
        let mut body = String::from("<Delete><Quiet>true</Quiet>");
        for (key, version_id) in objects {
            let version = version_id.map(|id| xml::element("VersionId", id)).unwrap_or_default();
            body.extend(["<Object>", &xml::element("Key", key), &version, "</Object>"]);
        }
        let request = Request::new(Method::POST, bucket, "")
            .query("delete", "")
            .digested_body(body + "</Delete>");
        xml::parse(&self.send(request).await?, |root| {
            let refusals = root.children().filter(|node| node.has_tag_name("Error"));
            refusals
                .map(|node| Ok((xml::required(node, "Key")?, xml::required(node, "Code")?)))
                .collect()
        })
    }
}

fn listing(bucket: &str, listed: Listed, prefix: &str, from: Option<&Marker>) -> Request {
    let request =
        Request::new(Method::GET, bucket, "").query("encoding-type", "url").query("prefix", prefix);
    let position = from.map(|marker| marker.position.as_str());
    match listed {
        Listed::Objects => {
            request.query("list-type", "2").optional_query("continuation-token", position)
        }
        Listed::Versions => request
            .query("versions", "")
            .optional_query("key-marker", position)
            .optional_query("version-id-marker", from.and_then(|it| it.id.as_deref())),
    }
}

fn page(root: Node, listed: Listed) -> Result<Page, Error> {
    let is_entry =
        |node: &Node| matches!(node.tag_name().name(), "Contents" | "Version" | "DeleteMarker");
    let is_encoded = xml::optional(root, "EncodingType").is_some_and(|it| it == "url");
    let decoded = |key: String| if is_encoded { url_decoded(&key) } else { Ok(key) };
    let entry = |node| entry(node).and_then(|it| Ok(Entry { key: decoded(it.key)?, ..it }));
    let entries = root.children().filter(is_entry).map(entry).collect::<Result<_, _>>()?;
    let folders = root.children().filter(|node| node.has_tag_name("CommonPrefixes"));
    let folders =
        folders.map(|it| decoded(xml::required(it, "Prefix")?)).collect::<Result<_, _>>()?;
    if !xml::is_true(root, "IsTruncated") {
        return Ok(Page { entries, folders, next: None });
    }
    let position = match listed {
        // A token is opaque, and never encoded as keys are.
        Listed::Objects => xml::required(root, "NextContinuationToken")?,
        Listed::Versions => decoded(xml::required(root, "NextKeyMarker")?)?,
    };
    let id = xml::optional(root, "NextVersionIdMarker");
    Ok(Page { entries, folders, next: Some(Marker { position, id }) })
}

fn url_decoded(key: &str) -> Result<String, Error> {
    let decoded = percent_decode_str(&key.replace('+', " ")).decode_utf8().map(Into::into);
    decoded.map_err(|_| Error::BadAnswer(format!("the key {key:?} is not UTF-8")))
}

fn entry(node: Node) -> Result<Entry, Error> {
    let date = xml::required(node, "LastModified")?;
    let modified: jiff::Timestamp =
        date.parse().map_err(|_| Error::BadAnswer(format!("{date:?} is not a date")))?;
    Ok(Entry {
        key: xml::required(node, "Key")?,
        version_id: xml::optional(node, "VersionId"),
        etag: xml::optional(node, "ETag").unwrap_or_default(),
        size: xml::optional(node, "Size").and_then(|size| size.parse().ok()).unwrap_or(0),
        modified_ms: modified.as_millisecond(),
        is_latest: node.has_tag_name("Contents") || xml::is_true(node, "IsLatest"),
        delete_marker: node.has_tag_name("DeleteMarker"),
    })
}

async fn all_pages<F>(page_from: impl Fn(Option<Marker>) -> F) -> Result<Vec<Entry>, Error>
where
    F: Future<Output = Result<Page, Error>>,
{
    let Page { mut entries, mut next, .. } = page_from(None).await?;
    while next.is_some() {
        let page = page_from(next).await?;
        entries.extend(page.entries);
        next = page.next;
    }
    Ok(entries)
}
