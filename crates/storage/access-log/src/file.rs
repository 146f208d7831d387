//! A copy of a segment as a file. Everything here blocks.
//!
//! A file is a row of frames, one for each call that added batches. A frame has its head's length, a
//! random number, the sealed [`Head`], and each tenant's records, compressed and sealed. So a reader of
//! one tenant reads no other's records. A *closed* file has one frame, and its extent in its name, so
//! that a start reads none of them.

use std::io;
use std::time::Duration;

use keyfall_crypto::SealingKey;
use keyfall_disk::{BLOCK_BYTES, File, Format};
use keyfall_proto::access_log::{Extent, LogSegmentId};
use keyfall_types::{NodeId, Start, TenantId, Timestamp};
use serde::{Deserialize, Serialize};

use crate::wire::Sections;

const PREFIX_BYTES: usize = 12;
pub const OPEN: &str = ".open";

#[derive(Serialize, Deserialize)]
struct Head {
    /// Of the file up to this frame's end.
    extent: Extent,
    /// With the length of each as it is stored.
    sections: Vec<(TenantId, u32)>,
}

impl Format for Head {
    const MAGIC: [u8; 4] = *b"KFXL";
    const VERSION: u16 = 5;
}

/// What a node knows of one of its files without reading it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Entry {
    pub extent: Extent,
    pub bytes: u64,
    pub is_open: bool,
}

impl Entry {
    pub fn bytes_taken(&self) -> u64 {
        self.bytes.next_multiple_of(BLOCK_BYTES as u64)
    }

    pub fn name(&self) -> String {
        let Extent {
            id: LogSegmentId { gateway, start, number },
            batches,
            from,
            to,
            is_last,
            lead,
            stamps,
        } = self.extent;
        let id = format!("{}-{}-{number}", gateway.0, start.0);
        match self.is_open {
            true => id + OPEN,
            false => {
                let rest = match (lead.as_millis(), stamps) {
                    (0, None) => String::new(),
                    (lead, None) => format!("-{lead}"),
                    (lead, Some((first, last))) => format!("-{lead}-{}-{}", first.0, last.0),
                };
                format!(
                    "{id}-{batches}-{}-{}-{}-{}{rest}",
                    from.0,
                    to.0,
                    u8::from(is_last),
                    self.bytes
                )
            }
        }
    }

    pub fn of_closed(name: &str) -> Option<Self> {
        let numbers: Vec<u64> = name.split('-').map(|it| it.parse().ok()).collect::<Option<_>>()?;
        let (&[gateway, start, number, batches, from, to, is_last, bytes], rest) =
            numbers.split_first_chunk()?;
        let (lead, stamps) = match *rest {
            [] => (0, None),
            [lead] => (lead, None),
            [lead, first, last] => (lead, Some((Timestamp(first), Timestamp(last)))),
            _ => return None,
        };
        let (lead, is_last) = (Duration::from_millis(lead), is_last == 1);
        let [gateway, number, batches] =
            [gateway, number, batches].map(|it| u32::try_from(it).ok());
        let id = LogSegmentId { gateway: NodeId(gateway?), start: Start(start), number: number? };
        let (from, to) = (Timestamp(from), Timestamp(to));
        let extent = Extent { id, batches: batches?, from, to, is_last, lead, stamps };
        Some(Self { extent, bytes, is_open: false })
    }
}

pub fn encode_frame(
    key: &SealingKey,
    extent: Extent,
    sections: &Sections<impl AsRef<[u8]>>,
) -> Vec<u8> {
    let number: u64 = rand::random();
    let (mut body, mut lengths) = (Vec::new(), Vec::new());
    for (place, (tenant, records)) in (1..).zip(sections) {
        let start = body.len();
        body.extend(lz4_flex::block::compress_prepend_size(records.as_ref()));
        key.seal_block(number, place, &mut body, start);
        lengths.push((*tenant, (body.len() - start) as u32));
    }
    let mut head = Head { extent, sections: lengths }.encode();
    key.seal_block(number, 0, &mut head, 0);
    [&(head.len() as u32).to_le_bytes()[..], &number.to_le_bytes(), &head, &body].concat()
}

/// What a file's sound frames hold, up to the first that is not.
#[derive(Default)]
pub struct Contents {
    pub extent: Option<Extent>,
    /// Of those frames.
    pub bytes: u64,
    pub sections: Sections,
}

/// A torn or damaged frame ends the contents. Only a failure of the disk is an error.
pub fn read(
    file: &dyn File,
    key: &SealingKey,
    wanted: impl Fn(TenantId) -> bool,
) -> io::Result<Contents> {
    let (mut contents, size) = (Contents::default(), file.size()?);
    while contents.bytes < size {
        let mut frame = FrameReader { file, key, size, offset: contents.bytes, number: 0 };
        match frame.read(&wanted) {
            Ok((extent, sections)) => {
                (contents.extent, contents.bytes) = (Some(extent), frame.offset);
                for (tenant, records) in sections {
                    contents.sections.entry(tenant).or_default().extend(records);
                }
            }
            Err(error) if error.kind() == io::ErrorKind::InvalidData => break,
            Err(error) => return Err(error),
        }
    }
    Ok(contents)
}

/// The bytes that each tenant's records take in a closed file.
pub fn section_sizes(file: &dyn File, key: &SealingKey) -> io::Result<Vec<(TenantId, u32)>> {
    Ok(FrameReader { file, key, size: file.size()?, offset: 0, number: 0 }.head()?.sections)
}

pub fn damaged() -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, "a file of the access log is damaged")
}

struct FrameReader<'a> {
    file: &'a dyn File,
    key: &'a SealingKey,
    size: u64,
    offset: u64,
    number: u64,
}

impl FrameReader<'_> {
    fn head(&mut self) -> io::Result<Head> {
        let prefix = self.take(PREFIX_BYTES as u32)?;
        let (length, number) = prefix.split_first_chunk().ok_or_else(damaged)?;
        self.number = u64::from_le_bytes(*number.first_chunk().ok_or_else(damaged)?);
        Ok(Head::decode(&self.open(0, u32::from_le_bytes(*length))?)?)
    }

    fn read(&mut self, wanted: impl Fn(TenantId) -> bool) -> io::Result<(Extent, Sections)> {
        let head = self.head()?;
        let mut sections = Sections::new();
        for (place, (tenant, length)) in (1..).zip(head.sections) {
            if wanted(tenant) {
                let records =
                    lz4_flex::block::decompress_size_prepended(&self.open(place, length)?);
                sections.insert(tenant, records.map_err(|_| damaged())?);
            } else {
                self.skip(length)?;
            }
        }
        Ok((head.extent, sections))
    }

    /// Returns where the skipped bytes begin.
    fn skip(&mut self, length: u32) -> io::Result<u64> {
        let start = self.offset;
        self.offset += u64::from(length);
        if self.offset <= self.size { Ok(start) } else { Err(damaged()) }
    }

    fn take(&mut self, length: u32) -> io::Result<Vec<u8>> {
        let start = self.skip(length)?;
        let mut bytes = vec![0; length as usize];
        self.file.read_at(&mut bytes, start)?;
        Ok(bytes)
    }

    fn open(&mut self, place: u64, length: u32) -> io::Result<Vec<u8>> {
        let mut bytes = self.take(length)?;
        self.key.open_block(self.number, place, &mut bytes).map_err(|_| damaged())?;
        Ok(bytes)
    }
}
