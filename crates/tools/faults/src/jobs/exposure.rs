//! At the end of a round, each job's list of exposed objects still has what clients had stored at its fence.

use std::collections::HashMap;
use std::ops::RangeInclusive;

use anyhow::Result;
use serde::Deserialize;

use crate::context::{Context, LOADED_TENANTS};
use crate::history::{Answer, Call, Event, NAME_MARKER, ReadMethod, Reader, Tag, WriteMethod};
use crate::report::Problem;

/// Control drops a tenant's older certificates, and their lists.
const CERTIFICATES_KEPT: usize = 100;

pub struct List {
    pub tenant: &'static str,
    pub serial: u64,
    /// From before the job's first revocation was ordered until after its last had returned.
    pub fence_us: RangeInclusive<u64>,
}

#[derive(Debug, Deserialize)]
struct Line {
    bucket: String,
    key: String,
    version_id: String,
    read: Option<bool>,
}

pub async fn check(context: &Context<'_>, lists: &[List]) -> Result<()> {
    let count = context.recorder.flush()?;
    let mut history = Reader::open(&context.round.history_path())?;
    let mut events = HashMap::<_, Vec<_>>::new();
    for event in std::iter::from_fn(|| history.next_event().transpose()).take(count) {
        let event = event?;
        events.entry(event.key).or_default().push(event);
    }
    for List { tenant, serial, fence_us } in lists {
        let later = lists.iter().filter(|it| it.tenant == *tenant && it.serial > *serial);
        if later.count() >= CERTIFICATES_KEPT {
            continue;
        }
        // The command itself fails unless the list has its certificate's hashes.
        let command = format!("exposure {tenant} --serial {serial}");
        let read = async || context.cluster.cli.json_lines::<Line>(&command).await;
        let find = |fault| context.find(Problem::BadEvidence, format!("`{command}`: {fault}"));
        let listed = context.eventually("a list", read).await;
        let Ok(listed) = listed.map_err(|error| find(format!("{error:#}"))) else { break };
        let mut by_name = HashMap::<_, Vec<_>>::new();
        for mut line in listed.into_iter().filter(|line| line.key.starts_with(NAME_MARKER)) {
            // The log and the revocation are dated by different nodes.
            line.read.take_if(|_| context.had_wrong_clocks());
            by_name.entry((line.bucket.clone(), line.key.clone())).or_default().push(line);
        }
        context.tally("lists of exposed objects", 1);
        context.tally("exposed objects", by_name.values().map(|it| it.len() as u64).sum());
        for (key, events) in
            events.iter().filter(|it| LOADED_TENANTS[usize::from(it.0.tenant)] == *tenant)
        {
            let name = (context.recorder.bucket(key.tenant, key.versioned), key.name());
            let lines = by_name.remove(&name).unwrap_or_default();
            judge(events, &lines, fence_us).into_iter().for_each(|it| find(format!("{key} {it}")));
        }
        by_name.values().for_each(|lines| find(format!("nobody wrote {lines:?}")));
    }
    Ok(())
}

/// What is wrong with one key's lines.
fn judge(events: &[Event], lines: &[Line], fence_us: &RangeInclusive<u64>) -> Option<String> {
    let may_apply =
        |it: &Event| matches!(it.answer, Answer::Done(_) | Answer::Failed { may_apply: true, .. });
    let may_be_before = |it: &Event| may_apply(it) && it.sent_us <= *fence_us.end();
    let is_before =
        |it: &Event| matches!(it.answer, Answer::Done(_)) && it.answered_us() < *fence_us.start();
    let any =
        |call, when: &dyn Fn(&Event) -> bool| events.iter().any(|it| it.call == call && when(it));
    // The lines that no version's id accounts for, and the writes that may.
    let (mut unnamed, mut candidates) = (lines.len(), 0);
    for write in events {
        let Call::Write { by, .. } = write.call else { continue };
        // An upload's parts may be far older than its completion.
        let may_be_exposed =
            may_be_before(write) || may_apply(write) && by == WriteMethod::Multipart;
        let Answer::Done(Some(version)) = write.answer else {
            if lines.is_empty() && is_before(write) && !any(Call::Delete, &may_be_before) {
                let overwrites = |it: &Event| {
                    matches!(it.call, Call::Write { .. }) && may_be_before(it) && !is_before(it)
                };
                // That may have been under a newer key version, which the job left alone.
                if !events.iter().any(overwrites) {
                    return Some("is left out".into());
                }
            }
            candidates += usize::from(may_be_exposed);
            continue;
        };
        let is_read_later = |it: &Event| {
            matches!((it.call, &it.answer), (Call::Read(_, ReadMethod::Get), Answer::Found(seen))
                if seen.version == Some(version) && it.sent_us > *fence_us.end())
        };
        let deletion = Call::DeleteVersion(version);
        let line = lines.iter().find(|line| Tag::of(&line.version_id) == version);
        unnamed -= usize::from(line.is_some());
        let fault = match line {
            None if is_before(write) && !any(deletion, &may_be_before) => "is left out",
            Some(_) if !may_be_exposed => "was written after the fence",
            Some(_) if any(deletion, &is_before) => "was deleted before the fence",
            Some(line) if line.read == Some(false) && events.iter().any(is_read_later) => {
                "was read"
            }
            _ => continue,
        };
        return Some(format!("version {version:?} {fault}"));
    }
    (unnamed > candidates).then(|| format!("has more versions than were written: {lines:?}"))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::history::Key;

    /// The fence is from 10 to 20.
    fn fault(written_us: u64, deleted_us: u64, listed: &[&str]) -> String {
        let (key, version) = (Key { tenant: 0, versioned: true, slot: 0, index: 0 }, Tag::of("v"));
        let event = |sent_us, call, made| Event {
            key,
            sent_us,
            waited_us: 1,
            endpoint: 0,
            continued: false,
            call,
            answer: Answer::Done(made),
        };
        let write = Call::Write { etag: version, held: false, only_if: None, by: WriteMethod::Put };
        let events = [
            event(written_us, write, Some(version)),
            event(deleted_us, Call::DeleteVersion(version), None),
        ];
        let line = |id: &&str| Line {
            bucket: "b".into(),
            key: "k".into(),
            version_id: id.to_string(),
            read: None,
        };
        judge(&events, &Vec::from_iter(listed.iter().map(line)), &(10..=20)).unwrap_or_default()
    }

    #[test]
    fn a_list_must_have_what_surely_existed_at_the_fence_and_nothing_that_surely_did_not() {
        for (written_us, deleted_us) in [(15, 30), (1, 15)] {
            assert_eq!(
                fault(written_us, deleted_us, &[]) + &fault(written_us, deleted_us, &["v"]),
                ""
            );
        }
        assert_eq!(fault(1, 30, &["v"]), "");
        assert!(fault(1, 30, &[]).contains("left out"));
        assert!(fault(25, 30, &["v"]).contains("after the fence"));
        assert!(fault(1, 5, &["v"]).contains("before the fence"));
        for extra in ["v", "w"] {
            assert!(fault(1, 30, &["v", extra]).contains("more versions"));
        }
    }
}
