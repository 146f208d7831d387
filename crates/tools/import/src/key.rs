//! Brings one key's history in Keyfall up to the source's, and compares the two.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

use keyfall_proto::import::CHANGED_BY_CLIENT;
use keyfall_s3_client::{Client, Entry, Method, element};
use parking_lot::Mutex;
use tokio_util::task::AbortOnDropHandle;

use crate::bucket::{self, Bucket};
use crate::copy::Append;
use crate::description::{Description, OBJECT_TAGGING, Retention};
use crate::history::{Fate, fates, id_of, is_same};
use crate::listing::{self, Store};
use crate::retry::Failure::{self, Target};
use crate::verify;

const UNDOES_CLIENT: &str = "a client or a rule has deleted it in Keyfall or has changed its key, or \
                             the bucket was opened during this run; to copy it all the same, give `--undelete`";
const IS_OPEN: &str = "it was not copied, since the bucket is open to clients, who may have deleted \
                       it; to copy it all the same, give `--undelete`";
const TOO_LATE: &str = "it was not copied, since Keyfall has a later version of the key";

struct Key {
    bucket: Arc<Bucket>,
    /// The source's, oldest first. Never empty.
    versions: Vec<Entry>,
    /// Until something is sent, a bucket that was empty needs no listing.
    is_surely_new: AtomicBool,
    copied: AtomicU64,
    /// One for each version.
    states: Mutex<Vec<State>>,
}

enum State {
    Unknown,
    /// An earlier run has copied it.
    Present,
    /// With what it had to do without.
    Copied(Option<&'static str>),
    Failed(Failure),
}

/// Does nothing if this run has dealt with all of `versions` already.
pub(crate) async fn import(bucket: Arc<Bucket>, versions: Vec<Entry>) -> anyhow::Result<()> {
    let is_surely_new = (bucket.was_empty && !bucket.seen.has_key_of(&versions[0])).into();
    if !bucket.seen.add(&versions) {
        return Ok(());
    }
    let states = Mutex::new(versions.iter().map(|_| State::Unknown).collect());
    let key = Key { is_surely_new, bucket, versions, states, copied: 0.into() };
    AbortOnDropHandle::new(tokio::spawn(copy_and_compare(key))).await?
}

async fn copy_and_compare(key: Key) -> anyhow::Result<()> {
    let import = &key.bucket.import;
    let appended = import
        .while_progressing(|| key.copied.load(Ordering::Relaxed), |target| key.append_new(target))
        .await;
    let states = std::mem::take(&mut *key.states.lock());
    import.counts.lock().versions_seen += states.len() as u64;
    let mut is_whole = true;
    for (version, state) in key.versions.iter().zip(states) {
        let outcome = match state {
            State::Copied(None) if !import.options.verifies => Ok(()),
            State::Present | State::Copied(_) => key.reconcile(version).await,
            State::Failed(failure) => Err(failure),
            State::Unknown => {
                Err(Failure::not_carried("it was not copied, since its key's import failed"))
            }
        };
        is_whole &= key.bucket.note(Some(version), outcome)?.is_some();
    }
    let outcome = match appended {
        Ok(false) if is_whole => Err(Failure::not_carried(
            "Keyfall has a later version than this, which the source lacks",
        )),
        appended => appended.map(drop),
    };
    key.bucket.note(key.versions.last(), outcome).map(drop)
}

impl Key {
    /// Returns whether both stores then have the same latest version. It stops at one that fails,
    /// which could not take its place once a newer one was there.
    async fn append_new(&self, target: Client) -> Result<bool, Failure> {
        let (bucket, target) = (&*self.bucket, &target);
        let held = match self.is_surely_new.swap(false, Ordering::Relaxed) {
            true => Vec::new(),
            false => {
                listing::of_key(target, &bucket.name, &self.versions[0].key, self.versions.len())
                    .await
                    .map_err(Target)?
            }
        };
        let may_copy = bucket.state != bucket::State::Open || bucket.import.options.undeletes;
        let mut latest = held.last();
        for (nth, (version, fate)) in
            self.versions.iter().zip(fates(&self.versions, &held)).enumerate()
        {
            let state = match fate {
                Fate::Present => State::Present,
                Fate::TooLate => State::Failed(Failure::not_carried(TOO_LATE)),
                Fate::Appended if !may_copy => State::Failed(Failure::not_carried(IS_OPEN)),
                Fate::Appended => {
                    match (Append { bucket, target, version, after: latest.map(id_of) })
                        .run()
                        .await
                        .map_err(Failure::for_key)
                    {
                        Ok(not_carried) => {
                            latest = Some(version);
                            self.copied.fetch_add(1, Ordering::Relaxed);
                            let mut counts = bucket.import.counts.lock();
                            counts.versions_copied += 1;
                            counts.bytes_copied += version.size;
                            State::Copied(not_carried)
                        }
                        Err(Target(error)) if error.code() == CHANGED_BY_CLIENT => {
                            let undeletes = bucket.import.options.undeletes;
                            let why = if undeletes { TOO_LATE } else { UNDOES_CLIENT };
                            State::Failed(Failure::not_carried(why))
                        }
                        Err(failure) if failure.may_pass() => return Err(failure),
                        Err(failure) => {
                            self.states.lock()[nth] = State::Failed(failure);
                            break;
                        }
                    }
                }
            };
            self.states.lock()[nth] = state;
        }
        Ok(latest.zip(self.versions.last()).is_some_and(|(a, b)| is_same(a, b)))
    }

    /// Gives a version that Keyfall has the source's tags and locks. It weakens no lock.
    async fn reconcile(&self, version: &Entry) -> Result<(), Failure> {
        let (bucket, import) = (&*self.bucket, &self.bucket.import);
        if !version.delete_marker {
            let ((wanted, wanted_bytes), (held, held_bytes)) = tokio::try_join!(
                verify::read(bucket, Store::Source, version),
                verify::read(bucket, Store::Keyfall, version)
            )?;
            let (wanted, held) = (&wanted, &held);
            let follow = |target| async move {
                if held.is_hold_off && !wanted.is_held {
                    self.say_source_has_no_hold(&target, version).await?;
                }
                self.update(&target, version, wanted, held).await
            };
            import.patiently(follow).await?;
            if wanted_bytes != held_bytes {
                bucket.allow_delete(version).await?;
                return Err(Failure::not_carried("its bytes differ"));
            } else if wanted.metadata != held.metadata {
                bucket.allow_delete(version).await?;
                return Err(Failure::not_carried("its metadata differs"));
            } else if let Some(lost) = wanted.not_carried {
                return Err(Failure::not_carried(format!(
                    "it was copied without its {lost}. To accept that, give `--without {lost}`"
                )));
            }
        }
        import.counts.lock().versions_verified += u64::from(import.options.verifies);
        Ok(())
    }

    /// Keyfall then knows the source's next hold for a new one, and not the one that a client lifted.
    async fn say_source_has_no_hold(
        &self,
        target: &Client,
        version: &Entry,
    ) -> Result<(), Failure> {
        let put = self.bucket.target(target).request(Method::PUT, version).query("legal-hold", "");
        match target.send(put.digested_body("<LegalHold><Status>OFF</Status></LegalHold>")).await {
            // It is denied if a client has just set a hold.
            Err(error) if error.code() != "AccessDenied" => Err(Target(error)),
            _ => Ok(()),
        }
    }

    async fn update(
        &self,
        target: &Client,
        version: &Entry,
        wanted: &Description,
        held: &Description,
    ) -> Result<(), Failure> {
        let mut changes = Vec::new();
        if wanted.is_held && !held.is_held {
            changes.push(("legal-hold", "<LegalHold><Status>ON</Status></LegalHold>".to_owned()));
        }
        if wanted.tags != held.tags && !self.bucket.source().does_without(OBJECT_TAGGING) {
            let tag = |(key, value): (&String, &String)| {
                ["<Tag>", &element("Key", key), &element("Value", value), "</Tag>"].concat()
            };
            let tags: String = wanted.tags.iter().map(tag).collect();
            changes.push(("tagging", format!("<Tagging><TagSet>{tags}</TagSet></Tagging>")));
        }
        if let Some(Retention { mode, until }) =
            wanted.retention.as_ref().filter(|_| wanted.retention != held.retention)
        {
            let date = element("RetainUntilDate", until);
            changes.push((
                "retention",
                format!("<Retention>{}{date}</Retention>", element("Mode", mode)),
            ));
        }
        let stricter = || {
            Failure::not_carried(
                "its lock differs in a way that only a key that may release locks can follow",
            )
        };
        let (mut is_updated, mut kept) = (false, Vec::new());
        for (kind, xml) in changes {
            // The access key may not bypass a retention, so Keyfall itself refuses a shorter one.
            match target
                .send(
                    self.bucket
                        .target(target)
                        .request(Method::PUT, version)
                        .query(kind, "")
                        .digested_body(xml),
                )
                .await
            {
                Err(error) if error.code() == "AccessDenied" && kind == "retention" => {
                    return Err(stricter());
                }
                Err(error) if error.code() == CHANGED_BY_CLIENT => kept.push(kind),
                Err(error) => return Err(Target(error)),
                Ok(_) => is_updated = true,
            }
        }
        self.bucket.import.counts.lock().versions_updated += u64::from(is_updated);
        if !kept.is_empty() {
            let kept = kept.join(" and ");
            return Err(Failure::not_carried(format!(
                "a client has changed its {kept} in Keyfall"
            )));
        }
        let is_stricter = held.is_held && !wanted.is_held
            || held.retention.is_some() && wanted.retention.is_none();
        if is_stricter { Err(stricter()) } else { Ok(()) }
    }
}
