//! Creating, configuring and deleting buckets.
//!
//! The home row decides each change and gives it an epoch. A gateway then installs the new state
//! on the bucket's ranges, one after another, and reports back. Every step can be repeated, so any
//! gateway can finish what another left. Writes consult only their own range's copy.
//!
//! A change of versioning or locks is first announced to every range in that way. Writes then
//! consult the home too, so the change has one moment: that in which the home takes the next epoch.

use bytes::Bytes;
use keyfall_proto::catalog::{ObjectName, Position, Span};

use crate::rows::{decode, load, name_of, remove_some, scan_span, store};
use crate::{
    Author, BucketConfig, BucketName, BucketState, Clock, Home, HomeChange, Installed, Lifecycle,
    ObjectChange, Phase, Refusal, Reply, Rows, RowsMut, Table, Versioning, client_changes,
    reconciling, settings, uploads,
};

pub(crate) fn home(rows: &dyn Rows, bucket: &BucketName) -> Result<Home, Refusal> {
    load(rows, Table::Homes, &bucket.home().0).ok_or(Refusal::NoSuchBucket)
}

/// The buckets whose homes are in `bounds`, and have a change under way.
pub fn unfinished_buckets(rows: &dyn Rows, bounds: &Span) -> Vec<BucketName> {
    let homes = scan_span(rows, Table::Homes, bounds);
    let names =
        homes.filter(|(_, home)| !decode::<Home>(home).installed).map(|(key, _)| name_of(&key).0);
    names.map(|home| BucketName { tenant: home.tenant, name: home.key }).collect()
}

/// The buckets in `bounds` whose lifecycle rules may act, each with their epoch.
pub fn buckets_with_lifecycle(rows: &dyn Rows, bounds: &Span) -> Vec<(BucketName, u64)> {
    let with_rules = |(key, state): (Bytes, Bytes)| {
        let state = Some(decode::<BucketState>(&state))
            .filter(|it| it.phase == Phase::Open && !it.config.is_importing)
            .filter(|it| it.config.announced.is_none())?;
        state.config.lifecycle.map(|epoch| (BucketName::of(&name_of(&key).0), epoch))
    };
    scan_span(rows, Table::Buckets, bounds).filter_map(with_rules).collect()
}

pub(crate) fn change_home(
    rows: &mut dyn RowsMut,
    clock: Clock,
    bucket: &BucketName,
    change: HomeChange,
) -> Reply {
    let key = bucket.home().0.to_vec();
    let home = match (load(rows, Table::Homes, &key), change) {
        (_, HomeChange::Adopt(state)) => {
            return Ok(reconciling::adopt(rows, clock, bucket, state).into());
        }
        (home, HomeChange::Authored((author, change))) => {
            return change_home_as(rows, clock, bucket, home, author, *change);
        }
        (before, HomeChange::Announced(change)) => {
            let answer = change_home(rows, clock, bucket, *change)?;
            let Some((before, mut home)) = before.zip(load::<Home>(rows, Table::Homes, &key))
            else {
                return Ok(answer);
            };
            let (old, new) = (before.state.config.protection(), home.state.config.protection());
            if old != new {
                home.state.config = home.state.config.with(old, Some(new));
            }
            home
        }
        (Some(home), change) => {
            let home = next_home(home, &change, clock)?;
            match change {
                HomeChange::SetLifecycle(new) => {
                    let new = home.state.config.lifecycle.map(|epoch| Lifecycle { epoch, ..new });
                    settings::set(rows, bucket, &new.unwrap_or_default());
                }
                HomeChange::SetCors(rules) => settings::set(rows, bucket, &rules),
                _ => {}
            }
            home
        }
        (None, HomeChange::Create { object_lock }) => {
            let versioning = if object_lock { Versioning::Enabled } else { Versioning::Never };
            let config = BucketConfig { versioning, object_lock, ..BucketConfig::default() };
            new_home(rows, &key, config, clock)
        }
        (None, HomeChange::BeginImport(())) => {
            let config = BucketConfig { is_importing: true, ..BucketConfig::default() };
            new_home(rows, &key, config, clock)
        }
        (None, _) => return Err(Refusal::NoSuchBucket),
    };
    if home.installed && home.state.phase == Phase::Gone {
        rows.delete(Table::Homes, &key);
        settings::clear(rows, bucket);
        store(rows, Table::FormerHomes, key, &home.state.epoch);
    } else {
        store(rows, Table::Homes, key, &home);
    }
    Ok(home.into())
}

fn new_home(rows: &dyn Rows, key: &[u8], config: BucketConfig, clock: Clock) -> Home {
    let epoch = load::<u64>(rows, Table::FormerHomes, key).unwrap_or(0) + 1;
    let state = BucketState { epoch, phase: Phase::Open, config };
    Home {
        state,
        installed: false,
        created: clock.now,
        tags: Vec::new(),
        privacy: Default::default(),
    }
}

fn change_home_as(
    rows: &mut dyn RowsMut,
    clock: Clock,
    bucket: &BucketName,
    home: Option<Home>,
    author: Author,
    change: HomeChange,
) -> Reply {
    let begins_or_ends =
        matches!(change, HomeChange::BeginImport(()) | HomeChange::SetMoveEnd(None));
    let is_importing = home.as_ref().is_some_and(|it| it.state.config.is_importing);
    let author = author.admitted(is_importing || begins_or_ends)?;
    let was_deleted = home.is_none() && rows.get(Table::FormerHomes, &bucket.home().0).is_some();
    let changes = client_changes::of_bucket(rows, bucket, was_deleted, author, &change)?;
    let answer = match (home, change) {
        // A refusal could not take the deletion off the bucket's changes.
        (Some(home), HomeChange::Create { object_lock: false })
            if author == Author::Undeleter && home.installed =>
        {
            home.into()
        }
        (_, change) => change_home(rows, clock, bucket, change)?,
    };
    settings::set(rows, bucket, &changes);
    Ok(answer)
}

fn next_home(mut home: Home, change: &HomeChange, clock: Clock) -> Result<Home, Refusal> {
    let BucketState { epoch: current, mut phase, mut config } = home.state;
    match *change {
        HomeChange::Installed { epoch } if epoch == current => match (phase, config.announced) {
            (Phase::Closed, _) => phase = Phase::Gone,
            (Phase::Open, Some(next)) => config = config.with(next, None),
            (Phase::Open | Phase::Gone, _) => home.installed = true,
        },
        HomeChange::NotEmpty { epoch } if epoch == current && phase == Phase::Closed => {
            phase = Phase::Open;
        }
        HomeChange::Installed { .. }
        | HomeChange::NotEmpty { .. }
        | HomeChange::Adopt(_)
        | HomeChange::Authored(_)
        | HomeChange::Announced(_) => {}
        _ if !home.installed => return Err(Refusal::BucketChanging),
        HomeChange::Create { .. } => return Err(Refusal::BucketExists),
        HomeChange::SetVersioning { enabled: true } => config.versioning = Versioning::Enabled,
        HomeChange::SetVersioning { enabled: false } => config.versioning = Versioning::Suspended,
        HomeChange::SetObjectLock(default) => {
            config.object_lock = true;
            config.default_retention = default;
        }
        HomeChange::SetTags(ref tags) => home.tags.clone_from(tags),
        HomeChange::SetLifecycle(ref new) => {
            config.lifecycle = (!new.rules.is_empty()).then_some(current + 1)
        }
        HomeChange::SetCors(_) => {}
        HomeChange::SetPublicAccessBlock(block) => home.privacy.public_access_block = block,
        HomeChange::SetOwnershipControls(are_set) => home.privacy.has_ownership_controls = are_set,
        HomeChange::SetMoveEnd(end) => {
            config.moves_until = end;
            config.is_importing &= end.is_some();
        }
        HomeChange::BeginImport(()) => {
            config.is_importing |= config.moves_until.take() > Some(clock.now);
        }
        HomeChange::Delete => phase = Phase::Closed,
    }
    if config.object_lock && config.versioning != Versioning::Enabled {
        return Err(Refusal::LockNeedsVersioning);
    }
    if (phase, config) != (home.state.phase, home.state.config) {
        home.state = BucketState { epoch: current + 1, phase, config };
        home.installed = false;
    }
    Ok(home)
}

/// A range keeps its copy at the first position that it holds of the bucket.
fn copy_key(bounds: &Span, bucket: &BucketName) -> Position {
    bucket.object("").position().max(bounds.start.clone())
}

fn copy(rows: &dyn Rows, bounds: &Span, bucket: &BucketName) -> Option<BucketState> {
    load(rows, Table::Buckets, &copy_key(bounds, bucket).0)
}

pub fn has_versions(rows: &dyn Rows, span: &Span) -> bool {
    [Table::Current, Table::History].iter().any(|it| scan_span(rows, *it, span).next().is_some())
}

pub(crate) fn install(
    rows: &mut dyn RowsMut,
    bounds: &Span,
    clock: Clock,
    bucket: &BucketName,
    state: &BucketState,
) -> Installed {
    let whole = bucket.span("");
    let Some(mine) = whole.intersect(bounds) else { return Installed::Superseded };
    if copy(rows, bounds, bucket).is_some_and(|held| held.epoch > state.epoch) {
        return Installed::Superseded;
    }
    if state.phase == Phase::Closed && has_versions(rows, &mine) {
        return Installed::NotEmpty;
    }
    // A deleted bucket's copy stays, to refuse an earlier state that arrives late.
    store(rows, Table::Buckets, mine.start.0.to_vec(), state);
    if state.phase == Phase::Gone
        && !(uploads::abort_some(rows, &mine, clock.release_time())
            && remove_some(rows, Table::ClientChanges, &mine)
            && remove_some(rows, Table::Sequences, &mine))
    {
        return Installed::ContinueAt(mine.start);
    }
    mine.end.filter(|end| whole.contains(end)).map_or(Installed::Everywhere, Installed::ContinueAt)
}

pub(crate) fn state_for_read(
    rows: &dyn Rows,
    bounds: &Span,
    bucket: &BucketName,
) -> Result<BucketState, Refusal> {
    copy(rows, bounds, bucket).filter(|held| held.phase != Phase::Gone).ok_or(Refusal::NoSuchBucket)
}

pub(crate) fn config_for_read(
    rows: &dyn Rows,
    bounds: &Span,
    name: &ObjectName,
) -> Result<BucketConfig, Refusal> {
    Ok(state_for_read(rows, bounds, &BucketName::of(name))?.config)
}

pub(crate) fn state_for_write(
    rows: &dyn Rows,
    bounds: &Span,
    name: &ObjectName,
    change: &mut ObjectChange,
) -> Result<BucketState, Refusal> {
    let state = state_for_read(rows, bounds, &BucketName::of(name))?;
    if state.phase != Phase::Open {
        return Err(Refusal::BucketChanging);
    }
    let may_be_behind = state.config.announced.is_some()
        && change.commit_mut().is_some_and(|commit| commit.home_epoch != Some(state.epoch));
    if may_be_behind { Err(Refusal::Announced(state.epoch)) } else { Ok(state) }
}

/// A change that makes no version depends on the announcement only for whether it may set a lock.
pub(crate) fn unless_announced(refusal: Refusal, state: &BucketState) -> Refusal {
    let may_lock_soon = state.config.announced.is_some_and(|next| next.object_lock);
    match refusal {
        Refusal::LockNotEnabled if may_lock_soon => Refusal::Announced(state.epoch),
        refusal => refusal,
    }
}

/// Gives the half that starts at `at` its own copy of the state of the bucket that is cut there.
/// `at` is a [`crate::split_point`].
pub fn prepare_split(rows: &mut dyn RowsMut, bounds: &Span, at: &Position) {
    let cut = ObjectName::from_row(&at.0).map(|(name, _)| BucketName::of(&name));
    if let Some(state) = cut.and_then(|bucket| copy(rows, bounds, &bucket)) {
        store(rows, Table::Buckets, at.0.to_vec(), &state);
    }
}

/// Undoes [`prepare_split`], once `bounds` has grown past `at`. A change of the bucket reaches the
/// left half first, and looks at all of a range's rows when it arrives for the right one. Only a
/// write brings an announced state out of turn, and no later write of its key may undo that.
pub fn finish_merge(rows: &mut dyn RowsMut, bounds: &Span, at: &Position) {
    let cut = ObjectName::from_row(&at.0).map(|(name, _)| BucketName::of(&name));
    let Some(first) = cut.map(|bucket| copy_key(bounds, &bucket)).filter(|it| it != at) else {
        return;
    };
    let [left, right] = [&first, at].map(|it| load::<BucketState>(rows, Table::Buckets, &it.0));
    if let Some((left, right)) = left.zip(right)
        && left.config.announced.is_some()
        && right.epoch == left.epoch + 1
    {
        store(rows, Table::Buckets, first.0.to_vec(), &right);
    }
    rows.delete(Table::Buckets, &at.0);
}
