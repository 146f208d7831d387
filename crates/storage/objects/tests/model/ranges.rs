//! A catalog without a network, and the few things that a gateway would do with it.

use keyfall_objects::*;
use keyfall_proto::catalog::{ObjectName, Position, Span};
use keyfall_proto::chunk::{ChunkRef, WriteId};
use keyfall_types::{
    ChunkId, Digest, FormatVersion, GroupId, NodeId, Start, TenantId, Timestamp, VersionId,
};

pub fn bucket() -> BucketName {
    BucketName { tenant: TenantId(7), name: "photos".into() }
}

pub fn name(key: &str) -> ObjectName {
    bucket().object(key)
}

pub fn answer<T: TryFrom<Answer, Error = Answer>>(reply: Reply) -> Result<T, Refusal> {
    reply.map(|answer| answer.try_into().unwrap())
}

pub struct Ranges {
    pub all: Vec<(Span, MemoryRows)>,
    pub clock: Clock,
    writes: u64,
}

impl Ranges {
    pub fn new() -> Self {
        let all = vec![(Span::everything(), MemoryRows::default())];
        Self { all, clock: Clock::default(), writes: 0 }
    }

    pub fn with_bucket(object_lock: bool) -> Self {
        let mut ranges = Self::new();
        ranges.change_bucket(HomeChange::Create { object_lock }).unwrap();
        ranges
    }

    pub fn set_time(&mut self, ms: u64) {
        self.clock =
            Clock { now: Timestamp(ms), retention_now: Timestamp(ms), steady: Some(Timestamp(ms)) };
    }

    fn index(&self, at: &Position) -> usize {
        self.all.iter().position(|(span, _)| span.contains(at)).unwrap()
    }

    pub fn split(&mut self, key: &str) {
        let at = name(key).position();
        let index = self.index(&at);
        let (span, rows) = &mut self.all[index];
        if span.start != at {
            prepare_split(rows, span, &at);
            let right = Span { start: at.clone(), end: span.end.replace(at.clone()) };
            let rows = rows.split_off(&at);
            self.all.insert(index + 1, (right, rows));
        }
    }

    /// Joins the range that has `key` to the one before it, if there is one.
    pub fn merge(&mut self, key: &str) {
        let index = self.index(&name(key).position());
        if index > 0 {
            let (right, right_rows) = self.all.remove(index);
            let (span, rows) = &mut self.all[index - 1];
            for table in Table::ALL {
                for (key, value) in right_rows.scan(table, &[], None) {
                    rows.put(table, key.to_vec(), value.to_vec());
                }
            }
            span.end = right.end;
            finish_merge(rows, span, &right.start);
        }
    }

    pub fn write(&mut self, command: Command) -> Reply {
        let index = self.index(&command.position());
        let (span, rows) = &mut self.all[index];
        let before = rows.clone();
        let reply = apply(rows, span, self.clock, Default::default(), command);
        assert!(reply.is_ok() || *rows == before, "a refusal changed rows");
        reply
    }

    pub fn read(&self, asked: Query) -> Reply {
        let (span, rows) = &self.all[self.index(&asked.position())];
        query(rows, span, asked)
    }

    pub fn tell_home(&mut self, change: HomeChange) -> Result<Home, Refusal> {
        answer(self.write(Command::Home(bucket(), change)))
    }

    pub fn install(&mut self, at: Position, state: BucketState) -> Installed {
        answer(self.write(Command::Install { bucket: bucket(), at, state })).unwrap()
    }

    /// Finishes whatever change the home has under way.
    pub fn finish_change(&mut self) -> Home {
        let mut home: Home = answer(self.read(Query::Home(bucket()))).unwrap();
        let mut at = name("").position();
        while !home.installed {
            let epoch = home.state.epoch;
            let report = match self.install(at, home.state) {
                Installed::ContinueAt(next) => {
                    at = next;
                    continue;
                }
                Installed::Everywhere => HomeChange::Installed { epoch },
                Installed::NotEmpty => HomeChange::NotEmpty { epoch },
                Installed::Superseded => panic!("a range is ahead of the home"),
            };
            (home, at) = (self.tell_home(report).unwrap(), name("").position());
        }
        home
    }

    pub fn change_bucket(&mut self, change: HomeChange) -> Result<Home, Refusal> {
        self.tell_home(change)?;
        Ok(self.finish_change())
    }

    pub fn change(&mut self, key: &str, change: ObjectChange) -> Result<Changed, Refusal> {
        answer(self.write(Command::Object(name(key), change)))
    }

    /// A fresh write, with chunks of these lengths. Its MD5 names it.
    pub fn body(&mut self, lengths: &[u32]) -> Body {
        self.writes += 1;
        let write = WriteId { node: NodeId(1), start: Start(2), sequence: self.writes };
        let chunk = |(index, &len): (usize, &u32)| ChunkRef {
            id: ChunkId((u128::from(self.writes) << 64 | index as u128).to_be_bytes()),
            group: GroupId(3),
            digest: Digest::default(),
            len,
        };
        let written = Written { write, chunks: lengths.iter().enumerate().map(chunk).collect() };
        Body {
            written,
            md5: u128::from(self.writes).to_be_bytes(),
            checksum: None,
            second_checksum: None,
            key_versions: Default::default(),
        }
    }

    pub fn commit(&mut self) -> Commit {
        self.writes += 1;
        Commit { nonce: self.writes, ..Commit::in_format(FormatVersion::NEWEST) }
    }

    pub fn put(&mut self, key: &str, lock: Lock) -> Result<Changed, Refusal> {
        let (body, commit) = (self.body(&[10]), self.commit());
        let attributes = Attributes { lock, ..Attributes::default() };
        self.change(key, ObjectChange::Put { body, attributes, commit })
    }

    pub fn delete(
        &mut self,
        key: &str,
        version: Option<VersionId>,
        bypass_governance: bool,
    ) -> Result<Changed, Refusal> {
        let commit = self.commit();
        self.change(key, ObjectChange::Delete { version, bypass_governance, commit })
    }

    pub fn find(
        &self,
        key: &str,
        version: Option<VersionId>,
        bytes: Wanted,
    ) -> Result<Found, Refusal> {
        answer(self.read(Query::Version { name: name(key), version, bytes }))
    }

    pub fn live_writes(&self) -> usize {
        self.all.iter().map(|(span, rows)| extents::scan(rows, span).count()).sum()
    }

    /// A whole listing, fetched as a client would: in pages, each after the last one's marker.
    pub fn list(&self, of: Listed, prefix: &str, delimiter: &str, limit: u32) -> Vec<Entry> {
        let mut listing = listing(of, prefix, delimiter, limit);
        let mut entries = Vec::new();
        loop {
            let page: Page = answer(self.read(Query::List(listing.clone()))).unwrap();
            entries.extend(page.entries.iter().cloned());
            if let Some(next) = page.next {
                (listing.from, listing.after_id) = (next, None);
                continue;
            }
            let Some(last) = page.entries.last() else { return entries };
            let id = match last.item {
                Item::Version { id, marker, .. } if of == Listed::Versions => {
                    Some(marker.unwrap_or(id).0)
                }
                Item::Upload { id, .. } => Some(id.0),
                _ => None,
            };
            if !listing.skip_past(&last.name, id) {
                return entries;
            }
        }
    }
}

pub fn listing(of: Listed, prefix: &str, delimiter: &str, limit: u32) -> Listing {
    let (bucket, from) = (bucket(), name(prefix).position());
    Listing {
        bucket,
        of,
        prefix: prefix.into(),
        delimiter: delimiter.into(),
        from,
        after_id: None,
        limit,
    }
}
