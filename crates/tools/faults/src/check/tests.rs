//! The checker must fail known-bad histories, pass their nearest good ones, and agree with brute force.

use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};

use super::model::State;
use super::*;
use crate::history::{Call, Condition, ReadMethod, Seen, Tag, WriteMethod};

type Step = (Call, Answer);

fn etag(write: u8) -> Tag {
    Tag([write; 8])
}

fn id(write: u8) -> Tag {
    Tag([write + 100; 8])
}

/// Numbers from 50 are delete markers.
fn seen(write: u8) -> Seen {
    Seen {
        etag: (write < 50).then(|| etag(write)),
        version: Some(id(write)),
        modified_s: write.into(),
    }
}

fn put_if(write: u8, only_if: Option<Condition>) -> Step {
    (
        Call::Write { etag: etag(write), held: false, only_if, by: WriteMethod::Put },
        Answer::Done(Some(id(write))),
    )
}

fn put(write: u8) -> Step {
    put_if(write, None)
}

fn get(write: u8) -> Step {
    (Call::Read(None, ReadMethod::Get), Answer::Found(seen(write)))
}

fn list(writes: &[u8]) -> Step {
    (Call::ListVersions, Answer::Versions(writes.iter().copied().map(seen).collect()))
}

fn answered(step: Step, answer: Answer) -> Step {
    (step.0, answer)
}

fn lost(step: Step) -> Step {
    answered(step, Answer::Failed { code: "TimedOut".into(), may_apply: true })
}

fn done(call: Call) -> Step {
    (call, Answer::Done(None))
}

fn event(versioned: bool, sent_us: u64, waited_us: u32, (call, mut answer): Step) -> Event {
    match &mut answer {
        Answer::Done(id) | Answer::Found(Seen { version: id, .. }) if !versioned => *id = None,
        _ => {}
    }
    let key = Key { tenant: 0, versioned, slot: 0, index: 0 };
    Event { key, sent_us, waited_us, endpoint: 0, continued: false, call, answer }
}

fn in_turn(versioned: bool, steps: &[Step]) -> Vec<Event> {
    steps.iter().zip(0..).map(|(step, turn)| event(versioned, turn * 10, 5, step.clone())).collect()
}

/// The steps are fine without the last, and wrong with it.
#[track_caller]
fn last_is_wrong(versioned: bool, steps: &[Step]) {
    let events = in_turn(versioned, steps);
    assert!(judge(&events[..events.len() - 1], 0).is_none());
    let (problem, culprit, _) = judge(&events, 0).expect("the history is bad");
    assert_ne!(problem, Problem::Undecided);
    assert_eq!(culprit.sent_us, events.last().unwrap().sent_us);
}

#[test]
fn stale_lost_and_revived_writes_are_caught() {
    for versioned in [false, true] {
        let delete = (Call::Delete, Answer::Done(Some(id(50))));
        let refused = Answer::Failed { code: "Unreachable".into(), may_apply: false };
        last_is_wrong(versioned, &[put(1), put(2), get(1)]);
        last_is_wrong(versioned, &[put(1), answered(get(1), Answer::NotFound)]);
        last_is_wrong(versioned, &[put(1), delete, get(1)]);
        last_is_wrong(versioned, &[put(1), get(9)]);
        last_is_wrong(versioned, &[answered(put(1), refused), get(1)]);
        last_is_wrong(versioned, &[put(1), lost(put(2)), get(1), get(2), get(1)]);
    }
}

#[test]
fn a_write_that_applies_twice_is_caught() {
    last_is_wrong(false, &[lost(put(1)), get(1), put(2), get(1)]);
    last_is_wrong(true, &[lost(put(1)), list(&[1]), done(Call::DeleteVersion(id(1))), list(&[1])]);
    last_is_wrong(true, &[lost(done(Call::Delete)), list(&[50]), list(&[51, 50])]);
}

#[test]
fn changes_of_order_id_or_date_are_caught() {
    last_is_wrong(true, &[put(1), put(2), put(3), list(&[3, 2, 1]), list(&[3, 1, 2])]);
    last_is_wrong(true, &[put(1), put(2), list(&[2])]);
    let marker = |number| (Call::Delete, Answer::Done(Some(id(number))));
    last_is_wrong(true, &[put(1), marker(50), put(2), list(&[2, 50, 1]), list(&[2, 1, 50])]);
    last_is_wrong(true, &[marker(50), marker(51), put(1), list(&[1, 50, 51])]);
    last_is_wrong(
        true,
        &[put(1), answered(get(1), Answer::Found(Seen { version: Some(id(2)), ..seen(1) }))],
    );
    last_is_wrong(
        false,
        &[put(1), get(1), answered(get(1), Answer::Found(Seen { modified_s: 2, ..seen(1) }))],
    );
}

#[test]
fn broken_holds_are_caught() {
    let (hold, delete) = (|on| done(Call::SetHold(id(1), on)), || done(Call::DeleteVersion(id(1))));
    last_is_wrong(true, &[put(1), hold(true), answered(delete(), Answer::Denied), delete()]);
    last_is_wrong(true, &[put(1), hold(true), lost(delete()), list(&[])]);
    last_is_wrong(true, &[put(1), hold(true), (Call::GetHold(id(1)), Answer::Hold(false))]);
    last_is_wrong(true, &[put(1), hold(true), hold(false), answered(delete(), Answer::Denied)]);
}

#[test]
fn broken_conditions_are_caught() {
    let (absent, matches) = (Some(Condition::Absent), Some(Condition::Matches(etag(1))));
    last_is_wrong(false, &[put_if(1, absent), put_if(2, absent)]);
    last_is_wrong(false, &[put(1), put_if(2, matches), put_if(3, matches)]);
    last_is_wrong(false, &[put(1), answered(put_if(2, matches), Answer::ConditionFailed)]);
    let explained = [put(1), lost(put(3)), answered(put_if(2, matches), Answer::ConditionFailed)];
    assert!(judge(&in_turn(false, &explained), 0).is_none());
}

#[test]
fn only_the_stated_clock_error_is_excused() {
    let events = in_turn(false, &[put(1), put(2), get(1)]);
    assert!(judge(&events, 4).is_some());
    assert!(judge(&events, 5).is_none());
}

/// Tries every order, with none of the search's shortcuts.
fn brute_force(left: &[&Event], state: &State) -> bool {
    let is_lost = |event: &Event| matches!(event.answer, Answer::Failed { .. });
    left.iter().all(|event| is_lost(event))
        || left.iter().enumerate().any(|(index, event)| {
            let rest = [&left[..index], &left[index + 1..]].concat();
            let next = state.step(event.key.versioned, &event.call, &event.answer, &|_| true);
            rest.iter().all(|other| is_lost(other) || other.answered_us() >= event.sent_us)
                && next.is_some_and(|next| brute_force(&rest, &next))
        })
}

fn random_step(rng: &mut SmallRng, versioned: bool, write: u8) -> Step {
    let earlier = rng.random_range(0..=write);
    let step = match rng.random_range(0..if versioned { 11 } else { 7 }) {
        0 | 1 => put(write),
        2 => put_if(write, Some(Condition::Absent)),
        3 => answered(put_if(write, Some(Condition::Absent)), Answer::ConditionFailed),
        4 => get(earlier),
        5 => answered(get(0), Answer::NotFound),
        6 => (Call::Delete, Answer::Done(Some(id(50 + write)))),
        7 => list(&[earlier]),
        8 => done(Call::SetHold(id(earlier), true)),
        9 => done(Call::DeleteVersion(id(earlier))),
        _ => (Call::DeleteVersion(id(earlier)), Answer::Denied),
    };
    if matches!(step.1, Answer::Done(_)) && rng.random_bool(0.3) { lost(step) } else { step }
}

#[test]
fn the_search_agrees_with_brute_force() {
    let mut verdicts = [0; 2];
    for seed in 0..20_000 {
        let (mut rng, versioned) = (SmallRng::seed_from_u64(seed), seed % 2 == 0);
        let mut random_event = |write| {
            let step = random_step(&mut rng, versioned, write);
            event(
                versioned,
                rng.random_range(0..20) + u64::from(write) * 4,
                rng.random_range(0..25),
                step,
            )
        };
        let mut events: Vec<Event> = (0..6).map(&mut random_event).collect();
        events.sort_by_key(|event| event.sent_us);
        let expected = brute_force(&events.iter().collect::<Vec<_>>(), &State::default());
        assert_eq!(
            matches!(search::linearize(&events, 0), Verdict::Linearizable),
            expected,
            "seed {seed}"
        );
        verdicts[usize::from(expected)] += 1;
    }
    assert!(verdicts.iter().all(|count| *count > 2000), "{verdicts:?}");
}

#[test]
fn the_files_of_several_recorders_are_judged_together() {
    let dir = tempfile::tempdir().unwrap();
    let histories = ["reader", "writer"].map(|name| dir.path().join(name));
    let events = in_turn(true, &[put(1), put(2), get(1)]);
    let parts = [[&events[0], &events[2]].to_vec(), [&events[1]].to_vec()];
    for (path, part) in histories.iter().zip(parts) {
        let mut writer = crate::history::Writer::create(path, &["endpoint".into()]).unwrap();
        part.iter().for_each(|event| writer.append(event).unwrap());
        writer.finish().unwrap();
    }
    let check = |histories| {
        let mut report = Report::default();
        Check { histories, faults: &[], clock_error: Duration::ZERO, evidence_dir: dir.path() }
            .run(&mut report)?;
        anyhow::Ok((report.operations, report.findings.len()))
    };
    assert_eq!(check(&histories[..1]).unwrap(), (2, 0));
    assert_eq!(check(&histories).unwrap(), (3, 1));

    let whole = std::fs::read(&histories[0]).unwrap();
    std::fs::write(&histories[0], &whole[..whole.len() - 4]).unwrap();
    assert!(format!("{:#}", check(&histories).unwrap_err()).contains("cut short"));
}
