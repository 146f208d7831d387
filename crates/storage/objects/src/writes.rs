//! Applies changes to one object. Each checks everything before it writes anything.

use keyfall_proto::catalog::{ObjectName, Position};
use keyfall_proto::import::UPLOAD_ID_END;
use keyfall_proto::quota::Usage;
use keyfall_types::{Revision, Timestamp, UploadId, VersionId};

use crate::client_changes::{self, Change, EarlyDelete, Imported};
use crate::rows::most_row_bytes;
use crate::{
    Amendment, Assembly, Attributes, Author, Body, BucketConfig, Changed, Clock, Commit, Condition,
    Etag, Expiring, Expiry, Layout, Lock, Object, ObjectChange, Origin, Part, Refusal, Reply,
    RetentionMode, RowsMut, Table, Upload, Version, Versioning, expiry, exposed, extents, history,
    uploads,
};

pub(crate) struct Writer<'a> {
    rows: &'a mut dyn RowsMut,
    clock: Clock,
    surveyed: Revision,
    bucket: &'a BucketConfig,
    name: &'a ObjectName,
    at: Position,
    freed: Usage,
    /// The author may turn a `GOVERNANCE` retention into `COMPLIANCE`, though it may bypass none.
    may_harden: bool,
}

impl<'a> Writer<'a> {
    pub fn new(
        rows: &'a mut dyn RowsMut,
        clock: Clock,
        surveyed: Revision,
        bucket: &'a BucketConfig,
        name: &'a ObjectName,
    ) -> Self {
        let (at, freed) = (name.position(), Usage::default());
        Self { rows, clock, surveyed, bucket, name, at, freed, may_harden: false }
    }

    pub fn apply(mut self, mut change: ObjectChange) -> Reply {
        if let Some(author) = change.author_mut() {
            self.may_harden = *author == Author::GuardedImport(());
            *author = author.admitted(self.bucket.is_importing)?;
        }
        if self.bucket.is_importing && !self.may_pass_import(&change) {
            return Err(Refusal::Importing);
        }
        let (now, tells_freed) = (self.clock.now, change.tells_freed());
        let changed = match change {
            ObjectChange::Put { body, attributes, commit } => {
                self.put(body, attributes, &commit)?
            }
            ObjectChange::Delete { version: None, commit, .. } => self.delete_key(&commit)?,
            ObjectChange::Delete { version: Some(id), bypass_governance, commit } => {
                self.delete_version(id, bypass_governance, &commit)?
            }
            ObjectChange::Amend { version, amendment, author, knows_reimports } => {
                self.amend(version, amendment, author, knows_reimports)?
            }
            ObjectChange::StartUpload { upload, checksum, attributes, keeps_steady_time } => {
                self.check_lockable(attributes.lock)?;
                let steady_time = self.clock.steady.filter(|_| keeps_steady_time);
                let row = Upload { started: now, checksum, attributes, steady_time };
                uploads::start(self.rows, &self.at, upload, &row);
                self.report(None)
            }
            ObjectChange::PutPart { upload, number, body } => {
                uploads::put_part(self.rows, &self.at, upload, number, body, self.clock)?;
                self.report(None)
            }
            ObjectChange::CompleteUpload { upload, assembly, commit } => {
                self.complete(upload, assembly, &commit)?
            }
            ObjectChange::AbortUpload(upload) => self.abort(upload)?,
            ObjectChange::Expire(expiry) => self.expire(&expiry)?,
            ObjectChange::AllowDelete(id) => {
                let version = history::find(self.rows, &self.at, Some(id))?;
                client_changes::allow_delete(self.rows, &self.at, &version);
                self.report(Some(&version))
            }
        };
        let freed = if tells_freed { self.freed } else { Usage::default() };
        Ok(Changed { freed, ..changed }.into())
    }

    /// Clients may change tags and locks, since a later run can tell those changes with no clock.
    fn may_pass_import(&self, change: &ObjectChange) -> bool {
        let is_clients = |commit: &Commit| commit.author == Author::Client;
        match change {
            ObjectChange::Put { commit, .. } | ObjectChange::CompleteUpload { commit, .. } => {
                !is_clients(commit)
            }
            ObjectChange::Delete { version, commit, .. } => {
                let only = (self.bucket.versioning == Versioning::Never).then_some(VersionId::NULL);
                let is_deletable = |id| client_changes::is_deletable(self.rows, &self.at, id);
                !is_clients(commit) || version.or(only).is_some_and(is_deletable)
            }
            ObjectChange::StartUpload { upload, .. } => upload.0.ends_with(&UPLOAD_ID_END),
            ObjectChange::Expire(_) => false,
            ObjectChange::Amend { .. }
            | ObjectChange::PutPart { .. }
            | ObjectChange::AbortUpload(_)
            | ObjectChange::AllowDelete(_) => true,
        }
    }

    fn find(&self, id: VersionId, commit: &Commit) -> Result<Version, Refusal> {
        history::find_for_command(self.rows, &self.at, Some(id), commit.knows_reimports)
    }

    fn put(&mut self, body: Body, attributes: Attributes, commit: &Commit) -> Outcome {
        self.check_lockable(attributes.lock)?;
        let current = self.current_for_write(commit)?;
        self.check_not_deleted_early(commit, attributes.lock)?;
        self.check_retention_cap(commit, attributes.lock)?;
        extents::adopt(self.rows, &self.at, &body.written);
        let object = Object {
            size: body.written.size(),
            etag: Etag { md5: body.md5, parts: 0 },
            checksum: body.checksum,
            layout: Layout::Whole(body.written.write),
            key_versions: body.key_versions,
            after_survey: None,
            attributes,
        };
        Ok(self.push(current, Some(object), commit))
    }

    fn complete(&mut self, id: UploadId, assembly: Assembly, commit: &Commit) -> Outcome {
        let upload = uploads::find(self.rows, &self.at, id)?;
        let parts = uploads::chosen_parts(self.rows, &self.at, id, &assembly)?;
        let current = self.current_for_write(commit)?;
        self.check_not_deleted_early(commit, upload.attributes.lock)?;
        self.check_retention_cap(commit, upload.attributes.lock)?;
        self.close(id, &upload, &parts);
        let is_known = parts.iter().all(|part| part.size == 0 || !part.key_versions.is_empty());
        let key_versions = parts.iter().filter(|_| is_known).flat_map(|part| &part.key_versions);
        let object = Object {
            key_versions: key_versions.copied().collect(),
            after_survey: None,
            size: parts.iter().map(|part| part.size).sum(),
            etag: Etag { md5: assembly.md5, parts: parts.len() as u16 },
            checksum: assembly.checksum,
            layout: Layout::Parts(id),
            attributes: upload.attributes,
        };
        Ok(self.push(current, Some(object), commit))
    }

    fn abort(&mut self, id: UploadId) -> Outcome {
        self.close(id, &uploads::find(self.rows, &self.at, id)?, &[]);
        Ok(self.report(None))
    }

    fn close(&mut self, id: UploadId, upload: &Upload, kept: &[Part]) {
        let parts = uploads::close(self.rows, &self.at, id, kept, self.clock.release_time());
        let size = |parts: &[Part]| parts.iter().map(|part| part.size).sum::<u64>();
        let records: u64 = parts.iter().map(|part| most_row_bytes(&self.at, part)).sum();
        self.freed.bytes +=
            size(&parts).saturating_sub(size(kept)) + records + most_row_bytes(&self.at, upload);
    }

    fn expire(&mut self, expiry: &Expiry) -> Outcome {
        if self.bucket.lifecycle != Some(expiry.epoch)
            || !expiry::is_due(self.rows, self.clock, self.name, expiry)
        {
            return Err(Refusal::PreconditionFailed);
        }
        let is_current = |id| history::current(self.rows, &self.at).is_some_and(|it| it.id == id);
        match expiry.target {
            Expiring::Upload(id) => self.abort(id),
            Expiring::Version { id, .. } if is_current(id) => self.delete_key(&expiry.commit),
            Expiring::Version { id, .. } => self.delete_version(id, false, &expiry.commit),
        }
    }

    fn delete_key(&mut self, commit: &Commit) -> Outcome {
        self.check_chosen_id(commit)?;
        self.check_not_deleted_early(commit, Lock::default())?;
        let current = history::current(self.rows, &self.at);
        if self.bucket.versioning != Versioning::Never {
            if !commit.conditions.is_empty() {
                let Some(latest) = history::latest(self.rows, &self.at) else {
                    self.note_early_delete(None, commit);
                    return Ok(self.report(None));
                };
                check_conditions(&commit.conditions, &latest)?;
            }
            if commit.is_at_quota
                && commit.origin.is_none()
                && current.is_none()
                && !self.replaces_null()
            {
                self.note_early_delete(None, commit);
                return Ok(self.report(None));
            }
            return Ok(self.push(current, None, commit));
        }
        if commit.origin.is_some() {
            return Err(Refusal::VersioningChanged);
        } else if let Some(only) = current {
            check_conditions(&commit.conditions, &only)?;
            self.rows.delete(Table::Current, &self.at.0);
            self.note_removal(&only, commit.author);
            self.release(&only, commit);
        } else {
            self.note_early_delete(None, commit);
        }
        Ok(self.report(None))
    }

    /// For a delete that succeeds and changes nothing. A condition on the size or the date is taken to
    /// hold, since an import reports what it leaves out.
    fn note_early_delete(&mut self, id: Option<VersionId>, commit: &Commit) {
        let etag = commit.conditions.iter().find_map(|condition| match condition {
            Condition::Etag(text) => Some(Etag::parse(text)),
            _ => None,
        });
        let id = match (id, etag) {
            (_, Some(None)) => return,
            // It would have removed no version, and nothing here knows which is the source's latest.
            (None, Some(_)) if self.bucket.versioning != Versioning::Never => return,
            (None, Some(_)) => Some(VersionId::NULL),
            _ => id,
        };
        if commit.author == Author::Client && self.is_moving() {
            EarlyDelete { id, etag: etag.flatten() }.note(self.rows, &self.at, self.clock.now);
        }
    }

    /// A lock would have refused that delete.
    fn check_not_deleted_early(&self, commit: &Commit, lock: Lock) -> Result<(), Refusal> {
        let is_named = |(id, origin)| EarlyDelete::has_named(self.rows, &self.at, id, origin);
        let undoes = commit.author == Author::Import
            && !lock.protects(self.clock, false)
            && commit.chosen_id.zip(commit.origin.as_deref()).is_some_and(is_named);
        if undoes { Err(Refusal::ChangedByClient) } else { Ok(()) }
    }

    fn is_moving(&self) -> bool {
        self.bucket.moves_until > Some(self.clock.now)
    }

    fn replaces_null(&self) -> bool {
        self.bucket.versioning != Versioning::Enabled
            && history::find(self.rows, &self.at, Some(VersionId::NULL)).is_ok()
    }

    fn delete_version(&mut self, id: VersionId, bypass: bool, commit: &Commit) -> Outcome {
        let Ok(version) = self.find(id, commit) else {
            self.note_early_delete(Some(id), commit);
            return Ok(Changed { version: Some(id), ..self.report(None) });
        };
        // The only place where a version that may be locked is removed (rule 8).
        if lock_of(&version).protects(self.clock, bypass) {
            return Err(Refusal::Locked);
        }
        check_conditions(&commit.conditions, &version)?;
        if commit.knows_reimports {
            history::forget_outdated_place(self.rows, &self.at, &version);
        }
        // The steady clock shows that every replica knows the row that saves the search.
        history::remove(self.rows, &self.at, &version, self.clock.steady.is_some(), commit);
        self.note_removal(&version, commit.author);
        self.release(&version, commit);
        Ok(self.report(Some(&version)))
    }

    fn amend(
        &mut self,
        id: Option<VersionId>,
        amendment: Amendment,
        author: Author,
        knows_reimports: bool,
    ) -> Outcome {
        if !matches!(amendment, Amendment::Tags(_)) && !self.bucket.object_lock {
            return Err(Refusal::LockNotEnabled);
        }
        let mut version = history::find_for_command(self.rows, &self.at, id, knows_reimports)?;
        let (imported, change) = (Imported::of(&self.at, &version), Change::of(&amendment));
        // An import lifts no hold. It only says that the source has none.
        if author == Author::Import && amendment == Amendment::LegalHold(false) {
            if lock_of(&version).legal_hold == Some(true) {
                return Err(Refusal::Locked);
            } else if let Some(imported) = imported {
                imported.settle(self.rows, change);
            }
            return Ok(self.report(Some(&version)));
        }
        imported.iter().try_for_each(|it| it.check(self.rows, author, change))?;
        let object = version.object.as_mut().ok_or(Refusal::DeleteMarker(version.id))?;
        let Attributes { tags, lock, .. } = &mut object.attributes;
        match amendment {
            Amendment::Tags(new) => *tags = new,
            Amendment::LegalHold(on) => lock.legal_hold = Some(on),
            Amendment::Retention { retention, bypass_governance } => {
                if let (Some(old), Some(new)) = (&mut lock.retention, retention)
                    && self.may_harden
                    && new.mode == RetentionMode::Compliance
                    && new.until >= old.until
                {
                    old.mode = new.mode;
                }
                lock.retain(retention, self.clock, bypass_governance)?;
            }
        }
        if let Some(imported) = imported {
            imported.note(self.rows, author, change);
        }
        history::update(self.rows, &self.at, &version);
        Ok(self.report(Some(&version)))
    }

    fn check_lockable(&self, lock: Lock) -> Result<(), Refusal> {
        let allowed = self.bucket.object_lock || lock == Lock::default();
        allowed.then_some(()).ok_or(Refusal::LockNotEnabled)
    }

    /// The bucket's default, or the retention that an upload began with, may be from before the cap.
    fn check_retention_cap(&self, commit: &Commit, own: Lock) -> Result<(), Refusal> {
        /// The gateway has judged the date by its own clock, which may be ahead of this one.
        const CLOCK_SLACK: std::time::Duration = std::time::Duration::from_mins(15);
        let Some(most) = commit.max_retention else { return Ok(()) };
        match (own.retention, self.bucket.default_retention) {
            (Some(own), _) if own.until.since(self.clock.now) > most + CLOCK_SLACK => {
                Err(Refusal::RetentionTooLong)
            }
            (None, Some(default)) if commit.origin.is_none() && default.length() > most => {
                Err(Refusal::DefaultRetentionTooLong)
            }
            _ => Ok(()),
        }
    }

    fn check_chosen_id(&self, commit: &Commit) -> Result<(), Refusal> {
        let (Some(id), versioning) = (commit.chosen_id, self.bucket.versioning) else {
            return Ok(());
        };
        let Some(origin) = &commit.origin else {
            // Only from format 6 is the null id chosen, for a client that was told of no id.
            return ((versioning == Versioning::Enabled) == (id != VersionId::NULL))
                .then_some(())
                .ok_or(Refusal::VersioningChanged);
        };
        let is_replaceable = |old: &Version| {
            id == VersionId::NULL
                && old.imported_id.is_some()
                && !lock_of(old).protects(self.clock, false)
        };
        if origin.needs_importing && !self.bucket.is_importing {
            Err(Refusal::ChangedByClient)
        } else if versioning == Versioning::Never && id != VersionId::NULL {
            Err(Refusal::VersioningChanged)
        } else if history::latest(self.rows, &self.at).map(|latest| latest.id) != origin.after {
            Err(Refusal::PreconditionFailed)
        } else if self.find(id, commit).is_ok_and(|old| !is_replaceable(&old)) {
            Err(Refusal::IdTaken)
        } else {
            self.check_undoes_nothing(id, origin, commit)
        }
    }

    fn check_undoes_nothing(
        &self,
        id: VersionId,
        origin: &Origin,
        commit: &Commit,
    ) -> Result<(), Refusal> {
        let author = commit.author;
        Imported::arriving(&self.at, id, origin).check(self.rows, author, Change::Deletion)?;
        let is_before = |date| Some(origin.modified) < date;
        let replaces_changed = || {
            let old = self.find(id, commit).ok();
            old.and_then(|it| Imported::of(&self.at, &it))
                .is_some_and(|it| it.is_changed(self.rows))
        };
        let undoes = match author {
            Author::Other | Author::Client | Author::Rule => false,
            Author::Undeleter => is_before(self.clients_latest()),
            Author::Import | Author::GuardedImport(()) => {
                is_before(self.clients_latest())
                    || is_before(client_changes::cleared_at(self.rows, &self.at))
                    || replaces_changed()
            }
        };
        if undoes { Err(Refusal::ChangedByClient) } else { Ok(()) }
    }

    /// The date of the latest version, unless that was imported.
    fn clients_latest(&self) -> Option<Timestamp> {
        let latest = history::latest(self.rows, &self.at);
        latest.filter(|it| it.imported_id.is_none()).map(|it| it.modified)
    }

    /// Whether an object is, or may be, among the versions that have come since the last imported one.
    fn may_have_own_object(&self) -> bool {
        const MOST_SEARCHED: usize = 16;
        let Some(latest) = history::latest(self.rows, &self.at) else { return false };
        let older = history::older_than(self.rows, &self.at, latest.sequence);
        let own = std::iter::once(latest).chain(older).take_while(|it| it.imported_id.is_none());
        own.enumerate().any(|(nth, it)| it.object.is_some() || nth == MOST_SEARCHED)
    }

    fn note_removal(&mut self, version: &Version, author: Author) {
        if !matches!(author, Author::Client | Author::Rule) {
            return;
        } else if let Some(imported) = Imported::of(&self.at, version) {
            let is_rules_alone = author == Author::Rule && !imported.was_covered(self.rows);
            imported.note(self.rows, author, Change::Deletion);
            // An importing bucket lets clients delete one version, which says nothing of its key.
            if is_rules_alone || self.bucket.is_importing {
                return;
            }
        } else if !self.is_moving() && client_changes::cleared_at(self.rows, &self.at).is_none() {
            return;
        }
        let is_in_place =
            version.id == VersionId::NULL && self.bucket.versioning != Versioning::Enabled;
        let is_own_marker = version.imported_id.is_none() && version.object.is_none();
        // No version names its author. But a rule's marker covered an object, and if that was a
        // client's, its removal has noted a date already.
        let follows_imported = || client_changes::has_lost_imported(self.rows, &self.at);
        let is_clients_marker = || is_own_marker && (version.sequence == 1 || !follows_imported());
        // Above a client's object, a marker's removal may be the first step of a purge.
        let takes_back = || is_own_marker && !self.may_have_own_object() && !follows_imported();
        let ends_imported_key = || {
            version.imported_id.is_some()
                && history::latest(self.rows, &self.at)
                    .is_none_or(|left| left.object.is_none() && left.sequence < version.sequence)
        };
        let date = match author {
            Author::Client if is_in_place || ends_imported_key() => Some(self.clock.now),
            Author::Client if takes_back() => None,
            // The version that covered this one may go too, and its date must outlast it.
            Author::Client => self.clients_latest(),
            _ => self.clients_latest().or_else(|| {
                (version.object.is_some() || is_clients_marker()).then_some(version.modified)
            }),
        };
        if let Some(date) = date {
            client_changes::note_cleared(self.rows, &self.at, date);
        }
    }

    /// The current version, if the conditions let a write follow it.
    fn current_for_write(&self, commit: &Commit) -> Result<Option<Version>, Refusal> {
        self.check_chosen_id(commit)?;
        let current = history::current(self.rows, &self.at);
        for condition in &commit.conditions {
            if let Condition::VersionUnchanged((id, read)) = condition {
                let version = self.find(*id, commit);
                if version.ok().and_then(|version| version.object).as_ref() != Some(read) {
                    return Err(Refusal::PreconditionFailed);
                }
            }
        }
        check_write(&commit.conditions, current.as_ref())?;
        Ok(current)
    }

    /// Adds the latest version: an object, or a delete marker.
    fn push(
        &mut self,
        mut current: Option<Version>,
        mut object: Option<Object>,
        commit: &Commit,
    ) -> Changed {
        let versioning = self.bucket.versioning;
        let marker = match current {
            None if versioning != Versioning::Never => history::latest(self.rows, &self.at),
            _ => None,
        };
        let latest = current.as_ref().or(marker.as_ref());
        let sequence = 1 + latest.map_or(0, |latest| latest.sequence);
        if commit.author == Author::Client
            && let Some(covered) = latest.and_then(|it| Imported::of(&self.at, it))
        {
            covered.note(self.rows, commit.author, Change::Covering);
        }
        let modified = self.date_for(commit);
        let id = if commit
            .chosen_id
            .map_or(versioning == Versioning::Enabled, |id| id != VersionId::NULL)
        {
            commit.chosen_id.unwrap_or(history::version_id(sequence, commit.nonce))
        } else {
            self.drop_null_version(&mut current, commit);
            VersionId::NULL
        };
        if let (Some(object), Some(origin)) = (&mut object, &commit.origin) {
            object.etag = origin.etag.unwrap_or(object.etag);
        } else if let (Some(object), Some(default)) = (&mut object, self.bucket.default_retention) {
            let start = Clock { now: self.clock.now.max(commit.sent), ..self.clock };
            object.attributes.lock.retention.get_or_insert(default.starting(start));
        }
        if let (Some(object), Some(exposure)) = (&mut object, &commit.exposure) {
            exposed::mark(object, exposure, self.surveyed);
        }
        let steady_time =
            self.clock.steady.filter(|_| commit.keeps_steady_time && commit.origin.is_none());
        if let Some(origin) = &commit.origin {
            Imported::arriving(&self.at, id, origin).forget(self.rows);
        }
        let imported_id = commit.origin.as_ref().map(|origin| origin.id.clone());
        let version =
            Version { sequence, id, modified, object, steady_time, imported_id, replaced: None };
        history::push(self.rows, &self.at, current.as_ref(), &version);
        // S3 names no version when it stores an object under the null id.
        self.report(Some(&version).filter(|_| id != VersionId::NULL || version.object.is_none()))
    }

    /// The access log tells null versions apart by their dates, and many sources give only seconds.
    /// So an imported one that follows another of the same second is a millisecond later.
    fn date_for(&self, commit: &Commit) -> Timestamp {
        let Some(origin) = &commit.origin else { return self.clock.now };
        let (id, date) = (VersionId::NULL, origin.modified);
        if !commit.knows_reimports || commit.chosen_id != Some(id) {
            return date;
        }
        let taken = match self.find(id, commit) {
            Ok(old) => Some(old.modified).filter(|old| *old >= date),
            Err(_) => {
                Imported::arriving(&self.at, id, origin).shares_second(self.rows).then_some(date)
            }
        };
        let next = taken.map(|taken| Timestamp(taken.0.saturating_add(1)));
        next.filter(|next| next.0 / 1000 == date.0 / 1000).unwrap_or(date)
    }

    /// No lock is in the way: a bucket with Object Lock always has versioning enabled, and an import has looked.
    fn drop_null_version(&mut self, current: &mut Option<Version>, commit: &Commit) {
        let is_versioned = self.bucket.versioning != Versioning::Never;
        let null = if let Some(null) = current.take_if(|version| version.id == VersionId::NULL) {
            null
        } else if is_versioned
            && let Ok(null) = history::find(self.rows, &self.at, Some(VersionId::NULL))
        {
            history::take_from_history(self.rows, &self.at, &null);
            null
        } else {
            return;
        };
        if is_versioned && commit.keeps_traces {
            history::hand_down_birth(self.rows, &self.at, &null, commit);
        }
        // An ordinary overwrite is spared the search, since no import replaces what it writes.
        if null.imported_id.is_some() || null.object.is_none() {
            self.note_removal(&null, commit.author);
        }
        self.release(&null, commit);
    }

    fn release(&mut self, version: &Version, commit: &Commit) {
        if let Some(exposure) = &commit.exposure {
            exposed::remember(self.rows, &self.at, exposure, version);
        }
        self.freed.objects += u64::from(version.object.is_some());
        self.freed.bytes += match &version.object {
            Some(object) if commit.counts_rows => {
                object.size.max(most_row_bytes(&self.at, version))
            }
            Some(object) => object.size,
            None => most_row_bytes(&self.at, version),
        };
        let now = self.clock.release_time();
        match version.object.as_ref().map(|object| object.layout) {
            Some(Layout::Whole(write)) => extents::release(self.rows, &self.at, write, now),
            Some(Layout::Parts(id)) => uploads::release_manifest(self.rows, &self.at, id, now),
            None => {}
        }
    }

    fn report(&self, version: Option<&Version>) -> Changed {
        let versioned = self.bucket.versioning != Versioning::Never;
        Changed {
            version: version.filter(|_| versioned).map(|version| version.id),
            delete_marker: version.is_some_and(|version| version.object.is_none()),
            modified: self.clock.now,
            lifecycle: self.bucket.lifecycle,
            imported_id: version.and_then(|version| version.imported_id.clone()),
            freed: Usage::default(),
        }
    }
}

type Outcome = Result<Changed, Refusal>;

fn lock_of(version: &Version) -> Lock {
    version.object.as_ref().map(|object| object.attributes.lock).unwrap_or_default()
}

/// Whether the conditions let a write follow a key's current object.
pub fn check_write(conditions: &[Condition], current: Option<&Version>) -> Result<(), Refusal> {
    let needs_object = |test: &Condition| {
        !matches!(test, Condition::Absent | Condition::NotEtag(_) | Condition::VersionUnchanged(_))
    };
    match current {
        Some(version) => check_conditions(conditions, version),
        None if conditions.iter().any(needs_object) => Err(Refusal::NoSuchKey),
        None => Ok(()),
    }
}

fn check_conditions(conditions: &[Condition], version: &Version) -> Result<(), Refusal> {
    let object = version.object.as_ref();
    let has_etag = |etag: &str| object.is_some_and(|object| object.etag.to_string() == etag);
    let seconds = |time: Timestamp| time.0 / 1000;
    let holds = |condition: &Condition| match condition {
        Condition::Exists => true,
        Condition::Absent => false,
        Condition::Etag(etag) => has_etag(etag),
        Condition::NotEtag(etag) => !has_etag(etag),
        Condition::Size(size) => object.map_or(0, |object| object.size) == *size,
        Condition::Unchanged(read) => object == Some(read),
        // It is about another version, which `current_for_write` looks at.
        Condition::VersionUnchanged(_) => true,
        Condition::Modified(time) => seconds(version.modified) == seconds(*time),
    };
    conditions.iter().all(holds).then_some(()).ok_or(Refusal::PreconditionFailed)
}
