//! One page of a listing: every chain's entries for a tenant, merged by time. Blocks.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use keyfall_proto::audit::{AuditLine, AuditPage, ListAudit, NewestAudit};
use keyfall_proto::operator::Names;
use keyfall_types::TenantId;

use crate::copy::ChainCopy;
use crate::frame::Walk;

const MAX_LINES: usize = 10_000;
const MAX_NEWEST: usize = 500;
/// With this many chunk ids a page is full, however few lines it has.
const MAX_CHUNKS: usize = 50_000;

struct Source<'a> {
    copy: &'a ChainCopy,
    /// Where the line that was read last begins, or where the search for one ended.
    offset: u64,
    walk: Option<Walk>,
}

impl Source<'_> {
    fn next_line(
        &mut self,
        tenant: Option<TenantId>,
        names: &Names,
    ) -> io::Result<Option<AuditLine>> {
        let chain = &self.copy.name;
        let damaged =
            || io::Error::other(format!("chain {chain} is damaged; run `keyfall audit verify`"));
        if self.copy.is_stuck() {
            return Err(damaged());
        }
        loop {
            let Some(walk) = &mut self.walk else {
                let Some((start, end)) = self.copy.next_stretch(self.offset, tenant) else {
                    return Ok(None);
                };
                self.walk = Some(Walk::from_offset(self.copy.file()?, chain, start, end)?);
                continue;
            };
            self.offset = walk.tip.bytes;
            match walk.next().map_err(|_| damaged())? {
                None => self.walk = None,
                Some(frame) if tenant.is_none() || frame.label.tenant == tenant => {
                    let name = |id| names.tenants.get(&id).map_or(format!("{id}"), String::clone);
                    return Ok(Some(AuditLine {
                        tenant: frame.label.tenant.map(name),
                        chain: chain.clone(),
                        entry: frame.label.number,
                        ..frame.entry()?.describe(names)
                    }));
                }
                Some(_) => {}
            }
        }
    }
}

pub(crate) fn page(
    copies: &[Arc<ChainCopy>],
    names: &Names,
    asked: ListAudit,
) -> io::Result<AuditPage> {
    let ListAudit { tenant, mut cursor, limit } = asked;
    let offset = |copy: &ChainCopy| cursor.0.get(&copy.name).copied().unwrap_or(0);
    let mut sources: Vec<_> =
        copies.iter().map(|copy| Source { copy, offset: offset(copy), walk: None }).collect();
    let mut upcoming = BTreeMap::new();
    for (place, source) in sources.iter_mut().enumerate() {
        upcoming.extend(source.next_line(tenant, names)?.map(|line| ((line.time, place), line)));
    }
    let (mut lines, mut chunks) = (Vec::new(), 0);
    while lines.len() < (limit as usize).clamp(1, MAX_LINES)
        && chunks < MAX_CHUNKS
        && let Some(((_, place), line)) = upcoming.pop_first()
    {
        chunks += line.chunks.len();
        lines.push(line);
        upcoming.extend(
            sources[place].next_line(tenant, names)?.map(|line| ((line.time, place), line)),
        );
    }
    let moved = sources.iter().filter(|source| source.offset > 0);
    cursor.0.extend(moved.map(|source| (source.copy.name.clone(), source.offset)));
    Ok(AuditPage { lines, next: (!upcoming.is_empty()).then_some(cursor) })
}

pub(crate) fn newest(
    copies: &[Arc<ChainCopy>],
    names: &Names,
    asked: &NewestAudit,
) -> io::Result<Vec<AuditLine>> {
    let limit = (asked.limit as usize).clamp(1, MAX_NEWEST);
    let mut lines: Vec<AuditLine> = Vec::new();
    for copy in copies {
        let mut found = 0;
        for (start, end) in copy.stretches(asked.tenant).into_iter().rev() {
            let mut source = Source { copy, offset: start, walk: None };
            while let Some(line) =
                source.next_line(asked.tenant, names)?.filter(|_| source.offset < end)
            {
                if asked.filter.passes(&line) {
                    found += 1;
                    lines.push(line);
                }
            }
            if found >= limit {
                break;
            }
        }
        lines.sort_by_cached_key(|line| std::cmp::Reverse(line.rank()));
        lines.truncate(limit);
    }
    Ok(lines)
}
