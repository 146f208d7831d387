//! A copy of a segment as a file. Everything here blocks.
//!
//! A file is a row of frames, one for each call that added batches. A frame has its head's length, a
//! random number, the sealed [`Head`], and blocks, each compressed and sealed. A block has the records of
//! one busy tenant or of several others, so a reader of one tenant opens one block of each frame. A *closed*
//! file has one frame, and its extent in its name, so that a start reads none of them.

use std::io;

use bytes::Bytes;
use keyfall_crypto::SealingKey;
use keyfall_disk::{File, Format};
use keyfall_proto::access_log::{Extent, LogSegmentId};
use keyfall_types::{NodeId, Start, TenantId, Timestamp};
use serde::{Deserialize, Serialize};

use crate::wire::Sections;

const PREFIX_BYTES: usize = 12;
/// Most tenants have one record in a frame, which is too little to compress and seal alone.
const SHARED_BLOCK_BYTES: usize = 32 << 10;
pub const OPEN: &str = ".open";

#[derive(Serialize, Deserialize)]
struct Head {
    /// Of the file up to this frame's end.
    extent: Extent,
    blocks: Vec<Block>,
}

#[derive(Default, Serialize, Deserialize)]
struct Block {
    stored_bytes: u32,
    /// With the length of each before compression.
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
    pub fn name(&self) -> String {
        let Extent { id: LogSegmentId { gateway, start, number }, batches, from, to, is_last } =
            self.extent;
        let id = format!("{}-{}-{number}", gateway.0, start.0);
        match self.is_open {
            true => id + OPEN,
            false => {
                format!("{id}-{batches}-{}-{}-{}-{}", from.0, to.0, u8::from(is_last), self.bytes)
            }
        }
    }

    pub fn of_closed(name: &str) -> Option<Self> {
        let numbers: Vec<u64> = name.split('-').map(|it| it.parse().ok()).collect::<Option<_>>()?;
        let [gateway, start, number, batches, from, to, is_last, bytes] =
            numbers.try_into().ok()?;
        let [gateway, number, batches] =
            [gateway, number, batches].map(|it| u32::try_from(it).ok());
        let id = LogSegmentId { gateway: NodeId(gateway?), start: Start(start), number: number? };
        let (from, to) = (Timestamp(from), Timestamp(to));
        let extent = Extent { id, batches: batches?, from, to, is_last: is_last == 1 };
        Some(Self { extent, bytes, is_open: false })
    }
}

pub fn encode_frame(
    key: &SealingKey,
    extent: Extent,
    sections: &Sections<impl AsRef<[u8]>>,
) -> Vec<u8> {
    let number: u64 = rand::random();
    let (mut body, mut blocks, mut plain) = (Vec::new(), Vec::new(), Vec::new());
    let mut sections =
        sections.iter().map(|(tenant, records)| (*tenant, records.as_ref())).peekable();
    while sections.peek().is_some() {
        let (mut block, start) = (Block::default(), body.len());
        plain.clear();
        while let Some((tenant, records)) = sections
            .next_if(|it| plain.is_empty() || plain.len() + it.1.len() <= SHARED_BLOCK_BYTES)
        {
            plain.extend(records);
            block.sections.push((tenant, records.len() as u32));
        }
        body.extend(lz4_flex::block::compress_prepend_size(&plain));
        key.seal_block(number, blocks.len() as u64 + 1, &mut body, start);
        blocks.push(Block { stored_bytes: (body.len() - start) as u32, ..block });
    }
    let mut head = Head { extent, blocks }.encode();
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
                    contents.sections.entry(tenant).or_default().extend_from_slice(&records);
                }
            }
            Err(error) if error.kind() == io::ErrorKind::InvalidData => break,
            Err(error) => return Err(error),
        }
    }
    Ok(contents)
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
    fn read(
        &mut self,
        wanted: impl Fn(TenantId) -> bool,
    ) -> io::Result<(Extent, Vec<(TenantId, Bytes)>)> {
        let prefix = self.take(PREFIX_BYTES as u32)?;
        let (length, number) = prefix.split_first_chunk().ok_or_else(damaged)?;
        self.number = u64::from_le_bytes(*number.first_chunk().ok_or_else(damaged)?);
        let head = Head::decode(&self.open(0, u32::from_le_bytes(*length))?)?;
        let mut sections = Vec::new();
        for (place, block) in (1..).zip(head.blocks) {
            if !block.sections.iter().any(|(tenant, _)| wanted(*tenant)) {
                self.skip(block.stored_bytes)?;
                continue;
            }
            let plain =
                lz4_flex::block::decompress_size_prepended(&self.open(place, block.stored_bytes)?);
            let mut plain = Bytes::from(plain.map_err(|_| damaged())?);
            if block.sections.iter().map(|(_, length)| *length as usize).sum::<usize>()
                != plain.len()
            {
                return Err(damaged());
            }
            let all = block.sections.into_iter().map(|it| (it.0, plain.split_to(it.1 as usize)));
            sections.extend(all.filter(|(tenant, _)| wanted(*tenant)));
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

#[cfg(test)]
mod tests {
    use keyfall_disk::{Access, Disk, MemoryDisk};
    use keyfall_member::Member;

    use super::*;

    #[test]
    fn small_tenants_share_blocks_and_each_reads_only_its_own_records() {
        let (member, _handle) = Member::fake(NodeId(1), Default::default());
        let (key, extent) =
            (member.sealing_key(), Entry::of_closed("1-1-0-1-0-9-0-0").unwrap().extent);
        let records = |id| {
            format!("GetObject 200 from 192.0.2.17 for tenant {id}").repeat(if id == 70 {
                2000
            } else {
                1
            })
        };
        let sections =
            Sections::from_iter((1..=3000).map(|id| (TenantId(id), records(id).into_bytes())));
        let frame = encode_frame(key, extent, &sections);
        assert!(frame.len() < 3000 * 16, "each has its own seal, in {} bytes", frame.len());
        let file = MemoryDisk::new(1 << 30).create("segment", Access::Cached).unwrap();
        file.write_at(&frame, 0).unwrap();
        assert!(read(&*file, key, |_| true).unwrap().sections == sections);
        for id in [1, 69, 70, 71, 3000, 3001].map(TenantId) {
            let own = Sections::from_iter(sections.get(&id).map(|records| (id, records.clone())));
            assert!(read(&*file, key, |tenant| tenant == id).unwrap().sections == own);
        }
    }
}
