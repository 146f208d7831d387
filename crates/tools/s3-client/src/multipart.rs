//! Multipart uploads.

use http::Method;

use crate::{Client, Error, Meta, Request, xml};

/// An open multipart upload. Any client of its tenant may continue it.
#[derive(Debug, Clone)]
pub struct Upload {
    pub bucket: String,
    pub key: String,
    pub id: String,
}

impl Upload {
    /// The request that uploads a part, still without a body. Parts count from 1.
    pub fn part(&self, number: usize) -> Request {
        self.request(Method::PUT).query("partNumber", &number.to_string())
    }

    /// The request that completes it from parts 1, 2, ... with these ETags.
    pub fn completion(&self, part_etags: &[String]) -> Request {
        let part = |(etag, number): (&String, usize)| {
            format!("<Part><PartNumber>{number}</PartNumber>{}</Part>", xml::element("ETag", etag))
        };
        let parts: String = part_etags.iter().zip(1..).map(part).collect();
        let body = format!("<CompleteMultipartUpload>{parts}</CompleteMultipartUpload>");
        self.request(Method::POST).body(body.into())
    }

    pub fn request(&self, method: Method) -> Request {
        Request::new(method, &self.bucket, &self.key).query("uploadId", &self.id)
    }
}

impl Client {
    pub async fn start_upload(&self, bucket: &str, key: &str) -> Result<Upload, Error> {
        let response =
            self.send(Request::new(Method::POST, bucket, key).query("uploads", "")).await?;
        let id = xml::parse(&response, |root| xml::required(root, "UploadId"))?;
        Ok(Upload { bucket: bucket.to_owned(), key: key.to_owned(), id })
    }

    /// Completes the upload from parts 1, 2, ... with these ETags.
    pub async fn complete_upload(
        &self,
        upload: &Upload,
        part_etags: &[String],
    ) -> Result<Meta, Error> {
        self.send(upload.completion(part_etags)).await?.meta_with_xml_etag()
    }
}
