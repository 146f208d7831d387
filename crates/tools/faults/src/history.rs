//! What clients sent and got back, and its file.
//!
//! ```text
//! | "keyfall-history 1\n" | length: u32 LE | postcard(Vec<String>): the endpoints | length | postcard(Event) | ...
//! ```

use std::fmt;
use std::fs::File;
use std::io::{BufReader, BufWriter, ErrorKind, Read, Write};
use std::path::Path;
use std::sync::LazyLock;
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, Result, ensure};
use md5::{Digest, Md5};
use serde::{Deserialize, Serialize};

const MARKER: &[u8] = b"keyfall-history 1\n";
const MAX_FRAME_BYTES: usize = 16 << 20;

/// Microseconds since 1970, on a clock that ignores later changes to the system's.
pub fn now_us() -> u64 {
    static ORIGIN: LazyLock<(Duration, Instant)> =
        LazyLock::new(|| (SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default(), Instant::now()));
    (ORIGIN.0 + ORIGIN.1.elapsed()).as_micros() as u64
}

/// Stands for an ETag or a version id. Every write has its own content, so an ETag names one write.
#[derive(Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Tag(pub [u8; 8]);

impl Tag {
    /// The start of the text's MD5, without its quotes.
    pub fn of(text: &str) -> Self {
        let digest = Md5::digest(text.trim_matches('"'));
        Self(std::array::from_fn(|index| digest[index]))
    }
}

impl fmt::Debug for Tag {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        out.write_str(&hex::encode(&self.0[..4]))
    }
}

/// Starts every recorded name, and is the metadata of every PUT. It must be sealed on the disks.
pub const NAME_MARKER: &str = "faults-secret";

/// An object's name. Each slot of time has its own keys, which keeps every key's history short.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Key {
    pub tenant: u16,
    /// In the bucket with versions and holds, or in the plain one.
    pub versioned: bool,
    pub slot: u32,
    pub index: u32,
}

impl Key {
    pub fn name(self) -> String {
        format!("{NAME_MARKER}/{:08x}/{:08x}", self.slot, self.index)
    }
}

impl fmt::Display for Key {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        write!(
            out,
            "{}-{}-{}",
            self.tenant,
            if self.versioned { "locked" } else { "plain" },
            self.name()
        )
    }
}

/// One request and its answer, as far as they concern one key.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Event {
    pub key: Key,
    pub sent_us: u64,
    pub waited_us: u32,
    /// An index into the file's endpoints.
    pub endpoint: u16,
    /// Set for all but the first key of a listing, so that it counts as one operation.
    pub continued: bool,
    pub call: Call,
    pub answer: Answer,
}

impl Event {
    pub fn answered_us(&self) -> u64 {
        self.sent_us + u64::from(self.waited_us)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Call {
    /// A PUT, a copy or the completion of an upload.
    Write {
        etag: Tag,
        held: bool,
        only_if: Option<Condition>,
        by: WriteMethod,
    },
    /// Without a version id.
    Delete,
    DeleteVersion(Tag),
    SetHold(Tag, bool),
    GetHold(Tag),
    /// The latest version, or this one.
    Read(Option<Tag>, ReadMethod),
    ListVersions,
    /// Starting an upload, or sending a part. It changes nothing that a reader can see.
    Prepare,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Condition {
    Absent,
    Matches(Tag),
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum WriteMethod {
    Put,
    Copy,
    Multipart,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum ReadMethod {
    Get,
    Head,
    List,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Answer {
    /// With the id of the version or delete marker that was made, if any.
    Done(Option<Tag>),
    Found(Seen),
    /// The newest first.
    Versions(Vec<Seen>),
    Hold(bool),
    NotFound,
    ConditionFailed,
    /// Because of a hold.
    Denied,
    /// An error. If `may_apply`, the request may take effect at any later time.
    Failed {
        code: String,
        may_apply: bool,
    },
    /// Wrong whatever else happened, such as a body that does not match its ETag.
    Wrong(String),
}

/// A version as a reader saw it.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Seen {
    /// `None` for a delete marker.
    pub etag: Option<Tag>,
    pub version: Option<Tag>,
    pub modified_s: i64,
}

pub struct Writer {
    file: BufWriter<File>,
    frames: usize,
}

impl Writer {
    pub fn create(path: &Path, endpoints: &[String]) -> Result<Self> {
        let file =
            File::create_new(path).with_context(|| format!("cannot create {}", path.display()))?;
        let mut writer = Self { file: BufWriter::with_capacity(1 << 20, file), frames: 0 };
        writer.file.write_all(MARKER)?;
        writer.append(&endpoints)?;
        Ok(writer)
    }

    pub fn append(&mut self, value: &impl Serialize) -> Result<()> {
        let frame = postcard::to_stdvec(value)?;
        self.frames += 1;
        self.file.write_all(&(frame.len() as u32).to_le_bytes())?;
        Ok(self.file.write_all(&frame)?)
    }

    /// Ends the file with an empty frame. Without it, writes that were under way might be missing.
    pub fn finish(&mut self) -> Result<()> {
        self.append(&())?;
        self.flush().map(drop)
    }

    /// Returns how many frames follow the endpoints.
    pub fn flush(&mut self) -> Result<usize> {
        self.file.flush()?;
        Ok(self.frames - 1)
    }
}

pub struct Reader {
    file: BufReader<File>,
    frame: Vec<u8>,
    pub endpoints: Vec<String>,
}

impl Reader {
    pub fn open(path: &Path) -> Result<Self> {
        let mut file = BufReader::with_capacity(1 << 20, File::open(path)?);
        let mut marker = [0; MARKER.len()];
        ensure!(
            file.read_exact(&mut marker).is_ok() && marker == MARKER,
            "it is not a history of this version"
        );
        let mut reader = Self { file, frame: Vec::new(), endpoints: Vec::new() };
        reader.endpoints = postcard::from_bytes(reader.next_frame()?)?;
        Ok(reader)
    }

    pub fn next_event(&mut self) -> Result<Option<Event>> {
        let frame = self.next_frame()?;
        let event: Option<Event> =
            if frame.is_empty() { None } else { Some(postcard::from_bytes(frame)?) };
        ensure!(
            event.iter().all(|event| usize::from(event.endpoint) < self.endpoints.len()),
            "it is damaged"
        );
        Ok(event)
    }

    fn next_frame(&mut self) -> Result<&[u8]> {
        let explain = |error: std::io::Error| match error.kind() {
            ErrorKind::UnexpectedEof => {
                anyhow::anyhow!("it is cut short; let `record` end by itself or by Ctrl-C")
            }
            _ => error.into(),
        };
        let mut length = [0; 4];
        self.file.read_exact(&mut length).map_err(explain)?;
        let length = u32::from_le_bytes(length) as usize;
        ensure!(length <= MAX_FRAME_BYTES, "it is damaged");
        self.frame.resize(length, 0);
        self.file.read_exact(&mut self.frame).map_err(explain)?;
        Ok(&self.frame)
    }
}
