//! A version keeps one id, one ETag and one date for life, and was written by a client (P2).

use std::collections::{HashMap, HashSet};
use std::fmt::Debug;

use crate::history::{Answer, Call, Event, Tag};

#[derive(Default)]
struct Identities {
    etag_of_id: HashMap<Tag, Option<Tag>>,
    id_of_etag: HashMap<Tag, Tag>,
    date_of: HashMap<Tag, i64>,
}

/// The first event of one key that is wrong in any order, and why.
pub fn contradiction(events: &[Event]) -> Option<(&Event, String)> {
    let written_etag =
        |event: &Event| if let Call::Write { etag, .. } = event.call { Some(etag) } else { None };
    let written: HashSet<Tag> = events.iter().filter_map(written_etag).collect();
    let mut identities = Identities::default();
    events.iter().find_map(|event| Some((event, identities.learn(event, &written).err()?)))
}

impl Identities {
    fn learn(&mut self, event: &Event, written: &HashSet<Tag>) -> Result<(), String> {
        let sightings = match (event.call, &event.answer) {
            (_, Answer::Wrong(problem)) => return Err(problem.clone()),
            (Call::Write { etag, .. }, Answer::Done(Some(id))) => {
                return self.pair(*id, Some(etag));
            }
            (Call::Delete, Answer::Done(Some(id))) => return self.pair(*id, None),
            (_, Answer::Found(seen)) => std::slice::from_ref(seen),
            (_, Answer::Versions(listed)) => listed,
            _ => return Ok(()),
        };
        for (index, seen) in sightings.iter().enumerate() {
            if let Some(etag) = seen.etag.filter(|etag| !written.contains(etag)) {
                return Err(format!("no client wrote the ETag {etag:?} to this key"));
            }
            if sightings[..index].iter().any(|other| other.version == seen.version) {
                return Err(format!("version {:?} is listed twice", seen.version));
            }
            if let Some(id) = seen.version {
                self.pair(id, seen.etag)?;
            }
            if let Some(name) = seen.etag.or(seen.version) {
                bind(&mut self.date_of, name, seen.modified_s, "date")?;
            }
        }
        Ok(())
    }

    fn pair(&mut self, id: Tag, etag: Option<Tag>) -> Result<(), String> {
        bind(&mut self.etag_of_id, id, etag, "ETag")?;
        etag.map_or(Ok(()), |etag| bind(&mut self.id_of_etag, etag, id, "version id"))
    }
}

fn bind<V: Copy + PartialEq + Debug>(
    known: &mut HashMap<Tag, V>,
    name: Tag,
    value: V,
    what: &str,
) -> Result<(), String> {
    match *known.entry(name).or_insert(value) {
        first if first == value => Ok(()),
        first => Err(format!("the {what} of {name:?} was {first:?}, and is now {value:?}")),
    }
}
