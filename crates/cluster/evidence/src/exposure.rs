//! Checking a list of exposed objects against the hashes in its certificate.

use std::collections::VecDeque;
use std::fs::File;
use std::io::{BufRead, BufReader, Read};
use std::path::Path;

use anyhow::Result;
use keyfall_proto::exposure::{ExposedVersion, LastingFields, ListPart, PartHasher};

const BYTES_PARSED_AT_ONCE: u64 = 1 << 20;

#[derive(Debug, PartialEq, thiserror::Error)]
#[error(
    "the list is NOT the one that its certificate has hashed: it has {found} versions that are not \
     late, the certificate counts {certified}, and only the first {sound} are known to be right"
)]
pub struct Differs {
    found: u64,
    certified: u64,
    sound: u64,
}

/// The hashed fields of consecutive versions. The upload of a late version ended after the count, so
/// the certificate's hashes leave it out.
#[derive(Default)]
pub struct Counted {
    fields: Vec<u8>,
    ends: Vec<usize>,
}

impl Counted {
    pub fn add(&mut self, version: &LastingFields, is_late: bool) {
        if !is_late {
            version.append_to(&mut self.fields);
            self.ends.push(self.fields.len());
        }
    }
}

/// A certificate has a count and a hash for each range of the catalog. Ranges may have split or merged
/// since, so this cuts the list into parts by those counts.
pub struct Check {
    certified: Vec<ListPart>,
    found: Vec<ListPart>,
    open: PartHasher,
}

impl Check {
    pub fn against(certified: Vec<ListPart>) -> Self {
        Self { certified, found: Vec::new(), open: PartHasher::default() }
    }

    pub fn add(&mut self, Counted { fields, ends }: &Counted) {
        let (mut start, mut ends) = (0, &ends[..]);
        while !ends.is_empty() {
            let size = self.certified.get(self.found.len()).map_or(u64::MAX, |it| it.versions);
            let lacking = size - self.open.part().versions;
            let (taken, rest) = ends.split_at(lacking.min(ends.len() as u64) as usize);
            let end = taken.last().copied().unwrap_or(start);
            self.open.add(taken.len() as u64, &fields[start..end]);
            if taken.len() as u64 == lacking {
                self.found.push(std::mem::take(&mut self.open).part());
            }
            (start, ends) = (end, rest);
        }
    }

    pub fn finish(self) -> Result<(), Differs> {
        let Self { certified, mut found, open } = self;
        found.extend(Some(open.part()).filter(|part| part.versions > 0));
        if found == certified {
            return Ok(());
        }
        let sound = found.iter().zip(&certified).take_while(|(a, b)| a == b).count();
        let count = |parts: &[ListPart]| parts.iter().map(|part| part.versions).sum();
        Err(Differs {
            found: count(&found),
            certified: count(&certified),
            sound: count(&found[..sound]),
        })
    }
}

pub fn cores() -> usize {
    std::thread::available_parallelism().map_or(1, usize::from)
}

/// Checks a list that was saved with one JSON object a line. It parses on every core.
pub fn check_file(path: &Path, certified: Vec<ListPart>) -> Result<()> {
    let mut file = BufReader::new(File::open(path)?);
    let mut whole_lines = || {
        let mut lines = Vec::with_capacity(BYTES_PARSED_AT_ONCE as usize * 2);
        file.by_ref().take(BYTES_PARSED_AT_ONCE).read_to_end(&mut lines)?;
        file.read_until(b'\n', &mut lines)?;
        anyhow::Ok(Some(lines).filter(|lines| !lines.is_empty()))
    };
    let parse = |lines: Result<Vec<u8>>| {
        let mut counted = Counted::default();
        for line in String::from_utf8(lines?)?.lines() {
            let version: ExposedVersion = serde_json::from_str(line)?;
            counted.add(&version.lasting_fields(), version.late);
        }
        anyhow::Ok(counted)
    };
    let (mut check, at_once) = (Check::against(certified), cores());
    std::thread::scope(|threads| {
        let batches = std::iter::from_fn(|| whole_lines().transpose());
        let mut later = batches.map(|lines| threads.spawn(move || parse(lines)));
        let mut running = VecDeque::from_iter(later.by_ref().take(at_once));
        while let Some(first) = running.pop_front() {
            let counted = first.join().expect("parsing does not panic")?;
            running.extend(later.next());
            check.add(&counted);
        }
        anyhow::Ok(())
    })?;
    Ok(check.finish()?)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each letter stands for a version.
    fn check(pages: &[&str]) -> Result<(), Differs> {
        let part = |text: &str| {
            let mut hasher = PartHasher::default();
            hasher.add(text.len() as u64, text.as_bytes());
            hasher.part()
        };
        let mut check = Check::against(["abc", "d", "ef"].map(part).into());
        for page in pages {
            check.add(&Counted { fields: (*page).into(), ends: (1..=page.len()).collect() });
        }
        check.finish()
    }

    #[test]
    fn a_date_that_text_cannot_carry_is_hashed_as_it_is_shown() {
        let far = keyfall_types::Timestamp(253_402_300_799_000);
        let [stored, shown] = [far, far.to_string().parse().unwrap()].map(|modified| {
            let (bucket, key, version_id, size, certain) = Default::default();
            let mut counted = Counted::default();
            counted.add(&LastingFields { bucket, key, version_id, size, modified, certain }, false);
            (counted.fields, keyfall_proto::access_log::version_digest("", "", "", modified))
        });
        assert_eq!(stored, shown);
    }

    #[test]
    fn only_the_certified_list_passes_however_it_is_paged() {
        assert_eq!([check(&["abcdef"]), check(&["a", "", "bcde", "f"])], [Ok(()), Ok(())]);
        // An exclusive or would miss the first two.
        for (list, sound) in [("abcdefxx", 6), ("abcdfe", 4), ("abcxef", 3), ("abcd", 4), ("", 0)] {
            assert_eq!(
                check(&[list]),
                Err(Differs { found: list.len() as u64, certified: 6, sound })
            );
        }
    }
}
