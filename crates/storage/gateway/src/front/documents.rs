//! XML bodies. s3s checks no digest, skips what it does not know, builds any number of entries, and
//! refuses some of what S3 takes.

use std::ops::Range;

use bytes::Bytes;
use http::HeaderMap;
use quick_xml::Reader;
use quick_xml::events::{BytesStart, Event};
use s3s::{S3Error, S3Result, s3_error};

use super::guards::Parameters;
use crate::checksum::{self, Claims, Digests};
use crate::config::{MAX_PAGE, MAX_PARTS};
use crate::error::lacking;

/// Far more than either kind of document needs.
pub(super) const MAX_MENDED_BYTES: usize = 16 << 10;
const MAX_DEPTH: usize = 8;
const BYTE_ORDER_MARK: &[u8] = "\u{feff}".as_bytes();
/// A client that sent a part twice may list it twice.
const MAX_LISTED_PARTS: usize = 2 * MAX_PARTS as usize;
/// A document is held as it came, as s3s gets it, and parsed.
const COPIES: u64 = 3;
/// However short its text was, with the copies that a completion makes.
const PARSED_PART_BYTES: u64 = 512;

/// The memory that a document of this length can take.
pub(super) fn memory_for(operation: &str, bytes: u64) -> u64 {
    let parts = match operation {
        "CompleteMultipartUpload" => (bytes / "<Part/>".len() as u64).min(MAX_LISTED_PARTS as u64),
        _ => 0,
    };
    bytes * COPIES + parts * PARSED_PART_BYTES
}

/// Gathers a body, so that s3s gets it only once it is checked.
pub(super) struct Document {
    claims: Claims,
    bytes: Vec<u8>,
    most_bytes: usize,
}

impl Document {
    pub fn new(claims: Claims, most_bytes: usize) -> Self {
        Self { claims, bytes: Vec::with_capacity(most_bytes), most_bytes }
    }

    pub fn push(&mut self, bytes: &[u8]) -> S3Result {
        if self.bytes.len() + bytes.len() > self.most_bytes {
            return Err(s3_error!(MaxMessageLengthExceeded, "This XML body is too long."));
        }
        self.bytes.extend_from_slice(bytes);
        Ok(())
    }

    /// The body as s3s can read it, and of the same length.
    pub fn finish(mut self, trailers: &HeaderMap) -> S3Result<Bytes> {
        let mut digests = Digests::new(self.claims.algorithm().unwrap_or(checksum::DEFAULT));
        digests.update(&self.bytes);
        let (md5, checksum) = digests.finish();
        self.claims.check(md5, &checksum, Some(trailers))?;
        rename_completion(&mut self.bytes);
        let references = check(&self.bytes)?;
        spell_out(&mut self.bytes, references);
        Ok(self.bytes.into())
    }
}

/// Older SDKs name a completion's root after its type, which S3 accepts.
fn rename_completion(xml: &mut [u8]) {
    const SENT: &[u8] = b"CompletedMultipartUpload";
    const RIGHT: &[u8; SENT.len()] = b"CompleteMultipartUpload ";
    let Some(end_tag) = xml.iter().rposition(|byte| *byte == b'<') else { return };
    if xml[end_tag..].strip_prefix(b"</").is_some_and(|name| name.starts_with(SENT))
        && let Some(start_tag) =
            xml.windows(1 + SENT.len()).position(|it| it[0] == b'<' && it[1..] == *SENT)
    {
        xml[start_tag + 1..][..SENT.len()].copy_from_slice(RIGHT);
        xml[end_tag + 2..][..SENT.len()].copy_from_slice(RIGHT);
    }
}

/// The children that Keyfall understands in an element.
fn children_of(root: &[u8], element: &[u8]) -> &'static str {
    match element {
        b"LifecycleConfiguration" => "Rule",
        b"Rule" if root == b"LifecycleConfiguration" => {
            "ID Status Prefix Filter Expiration NoncurrentVersionExpiration \
             AbortIncompleteMultipartUpload"
        }
        b"Filter" => "And Prefix Tag ObjectSizeGreaterThan ObjectSizeLessThan",
        b"And" => "Prefix Tag ObjectSizeGreaterThan ObjectSizeLessThan",
        b"Expiration" => "Days Date ExpiredObjectDeleteMarker",
        b"NoncurrentVersionExpiration" => "NoncurrentDays NewerNoncurrentVersions",
        b"AbortIncompleteMultipartUpload" => "DaysAfterInitiation",
        b"CORSConfiguration" => "CORSRule",
        b"CORSRule" => "ID AllowedOrigin AllowedMethod AllowedHeader ExposeHeader MaxAgeSeconds",
        b"Delete" => "Object Quiet",
        b"Object" => "Key VersionId ETag LastModifiedTime Size",
        b"CompleteMultipartUpload" => "Part",
        // Some clients send back the size and date that `ListParts` gave.
        b"Part" => {
            "PartNumber ETag ChecksumCRC32 ChecksumCRC32C ChecksumCRC64NVME ChecksumSHA1 \
             ChecksumSHA256 Size LastModified"
        }
        b"CreateBucketConfiguration" => "LocationConstraint Tags",
        b"VersioningConfiguration" => "Status MfaDelete",
        b"ObjectLockConfiguration" => "ObjectLockEnabled Rule",
        b"ServerSideEncryptionConfiguration" => "Rule",
        b"PublicAccessBlockConfiguration" => {
            "BlockPublicAcls IgnorePublicAcls BlockPublicPolicy RestrictPublicBuckets"
        }
        b"OwnershipControls" => "Rule",
        b"Rule" if root == b"OwnershipControls" => "ObjectOwnership",
        b"Rule" => {
            "DefaultRetention ApplyServerSideEncryptionByDefault BucketKeyEnabled \
             BlockedEncryptionTypes"
        }
        b"DefaultRetention" => "Mode Days Years",
        b"ApplyServerSideEncryptionByDefault" => "SSEAlgorithm KMSMasterKeyID",
        b"BlockedEncryptionTypes" => "EncryptionType",
        b"Retention" => "Mode RetainUntilDate",
        b"LegalHold" => "Status",
        b"Tagging" => "TagSet",
        b"TagSet" | b"Tags" => "Tag",
        b"Tag" => "Key Value",
        b"AccessControlPolicy" => "Owner AccessControlList",
        b"Owner" => "ID DisplayName",
        b"AccessControlList" => "Grant",
        b"Grant" => "Grantee Permission",
        b"Grantee" => "ID DisplayName EmailAddress URI",
        _ => "",
    }
}

/// The elements that hold a number.
const NUMBERS: &str = "Days Years NoncurrentDays NewerNoncurrentVersions DaysAfterInitiation \
                       ObjectSizeGreaterThan ObjectSizeLessThan MaxAgeSeconds PartNumber Size";

fn is_among(names: &str, element: &[u8]) -> bool {
    names.split(' ').any(|name| name.as_bytes() == element)
}

/// An element whose end has yet to come.
struct Open {
    children: &'static str,
    entries_left: usize,
    /// Its text so far, if it holds a number.
    number: Option<Vec<u8>>,
}

impl Open {
    fn new(root: &[u8], element: &[u8]) -> Self {
        let entries_left = match element {
            b"CompleteMultipartUpload" => MAX_LISTED_PARTS,
            // A delete's keys, and its `Quiet`.
            _ => MAX_PAGE as usize + 1,
        };
        let number = is_among(NUMBERS, element).then(Vec::new);
        Self { children: children_of(root, element), entries_left, number }
    }

    /// s3s skips text between elements, so `<Filter>tmp/</Filter>` would cover the whole bucket.
    fn add_text(&mut self, text: &[u8]) -> S3Result {
        if !self.children.is_empty() && !text.trim_ascii().is_empty() {
            let children = self.children.replace(' ', ", ");
            return Err(malformed(&format!("has text where only elements belong ({children})")));
        }
        self.number.iter_mut().for_each(|number| number.extend(text));
        Ok(())
    }

    /// s3s stops at the first character that is no digit, so `2,555` days would be 2.
    fn close(self, element: &[u8]) -> S3Result {
        let text = String::from_utf8_lossy(self.number.as_deref().unwrap_or_default().trim_ascii());
        if !text.is_empty() && text.parse::<i64>().is_err() {
            return Err(malformed(&format!("needs a whole number in {}", element.escape_ascii())));
        }
        Ok(())
    }
}

/// s3s skips attributes, so `<Filter Prefix="tmp/"/>` would cover the whole bucket. Only those of XML
/// itself pass, and a grantee's type.
fn check_attributes(element: &BytesStart) -> S3Result {
    for attribute in element.attributes().with_checks(false) {
        let name = attribute.map_err(|_| malformed("is not well formed"))?.key;
        let namespace = name.prefix().map_or(name.into_inner(), |prefix| prefix.into_inner());
        if !is_among("xml xmlns xsi", namespace) && element.name().as_ref() != b"Grantee" {
            return Err(malformed("has an attribute where an element belongs"));
        }
    }
    Ok(())
}

fn malformed(why: &str) -> S3Error {
    s3_error!(MalformedXML, "The XML body {why}.")
}

/// A key may have any character. Those that XML itself lacks can be named in no other way.
fn is_refused_as_reference(character: char) -> bool {
    character >= '\u{fffe}' || character < ' ' && !matches!(character, '\t' | '\n' | '\r')
}

/// Returns where the references to characters are that s3s would refuse.
pub(super) fn check(xml: &[u8]) -> S3Result<Vec<(Range<usize>, char)>> {
    let (mut reader, mut path) = (Reader::from_reader(xml), Vec::<Open>::new());
    reader.config_mut().expand_empty_elements = true;
    let (mut references, mut unknown, mut root) = (Vec::new(), None, None);
    // The reader skips the mark, and counts its positions from behind it.
    let skipped = if xml.starts_with(BYTE_ORDER_MARK) { BYTE_ORDER_MARK.len() } else { 0 };
    loop {
        match reader.read_event().map_err(|_| malformed("is not well formed"))? {
            Event::Start(_) if path.len() == MAX_DEPTH => return Err(malformed("is too deep")),
            Event::Start(element) => {
                check_attributes(&element)?;
                let name = element.name().into_inner();
                if let Some(parent) = path.last_mut() {
                    let entries_left = parent.entries_left.checked_sub(1);
                    parent.entries_left =
                        entries_left.ok_or_else(|| malformed("has too many entries"))?;
                    // minio-py's spelling, which s3s skips. With this value it asks for nothing.
                    let rest = xml.get(skipped + reader.buffer_position() as usize..);
                    let is_idle = name == b"MFADelete"
                        && rest.is_some_and(|rest| rest.starts_with(b"Disabled</"));
                    if !is_idle && !is_among(parent.children, name) {
                        unknown.get_or_insert_with(|| {
                            format!("{:.64}", name.escape_ascii().to_string())
                        });
                    }
                } else if children_of(name, name).is_empty() {
                    return Err(malformed("is of no known kind"));
                }
                path.push(Open::new(root.get_or_insert_with(|| name.to_vec()), name));
            }
            Event::End(end) => path.pop().map_or(Ok(()), |open| open.close(end.name().as_ref()))?,
            Event::Text(text) => add_text(&mut path, &text)?,
            // s3s skips such a section, so `<Key>a<![CDATA[b]]></Key>` would delete the object `a`.
            Event::CData(_) => return Err(lacking("CDATA sections; escape the text instead")),
            Event::GeneralRef(name) => {
                // No named entity is a digit or white space, so one can stand for them all.
                let character = name.resolve_char_ref().ok().flatten().unwrap_or('&');
                add_text(&mut path, character.encode_utf8(&mut [0; 4]).as_bytes())?;
                if is_refused_as_reference(character) {
                    let end = skipped + reader.buffer_position() as usize;
                    let reference = [b"&", &*name, b";"].concat();
                    // A replacement in any other place would name another key.
                    let before = xml.get(..end).and_then(|read| read.strip_suffix(&*reference));
                    let before = before.ok_or_else(|| malformed("is not in UTF-8"))?;
                    references.push((before.len()..end, character));
                }
            }
            Event::Eof if !path.is_empty() => return Err(malformed("is cut short")),
            Event::Eof => break,
            _ => {}
        }
    }
    unknown.map_or(Ok(references), |name| Err(lacking(format_args!("the element {name} here"))))
}

fn add_text(path: &mut [Open], text: &[u8]) -> S3Result {
    match path.last_mut() {
        Some(open) => open.add_text(text),
        None if text.trim_ascii().is_empty() => Ok(()),
        None => Err(malformed("has text outside its root element")),
    }
}

/// Replaces each reference by its character, which is shorter, and fills the end with spaces.
fn spell_out(xml: &mut [u8], references: Vec<(Range<usize>, char)>) {
    let (mut read, mut written) = (0, 0);
    for (place, character) in references {
        xml.copy_within(read..place.start, written);
        written += place.start - read;
        written += character.encode_utf8(&mut xml[written..]).len();
        read = place.end;
    }
    xml.copy_within(read.., written);
    let end = xml.len() - (read - written);
    xml[end..].fill(b' ');
}

/// Whether the body must be read before s3s learns its length, which [`mend`] changes.
pub(super) fn may_need_mending(parameters: &Parameters) -> bool {
    parameters.iter().any(|(name, _)| name == "retention" || name == "encryption")
}

pub(super) fn mend(document: Bytes) -> S3Result<Bytes> {
    let Ok(text) = str::from_utf8(&document) else { return Ok(document) };
    if let Some([before, date, after]) = split(text, "RetainUntilDate")
        && crate::dates::parse_iso(&format!("{date}Z")).is_some()
    {
        return Ok(format!("{before}<RetainUntilDate>{date}Z</RetainUntilDate>{after}").into());
    }
    match split(text, "BlockedEncryptionTypes") {
        // Keyfall never takes SSE-C.
        Some([before, types, after]) if types.contains(">SSE-C<") => {
            Ok([before, after].concat().into())
        }
        Some(_) => Err(lacking("customer-provided keys (SSE-C)")),
        None => Ok(document),
    }
}

/// What is before the element, in it, and after it.
fn split<'a>(text: &'a str, element: &str) -> Option<[&'a str; 3]> {
    let (before, rest) = text.split_once(&format!("<{element}>"))?;
    let (content, after) = rest.split_once(&format!("</{element}>"))?;
    Some([before, content, after])
}
