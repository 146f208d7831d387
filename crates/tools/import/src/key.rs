//! Brings one key's history in Keyfall up to the source's, and compares the two.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

use keyfall_proto::import::CHANGED_BY_CLIENT;
use keyfall_s3_client::{Client, Entry, Method, element};
use parking_lot::Mutex;
use tokio_util::task::AbortOnDropHandle;

use crate::again::{self, Flaw};
use crate::bucket::Bucket;
use crate::checksum::CHECKSUM;
use crate::copy::Append;
use crate::cross_check::ONLY_IN_KEYFALL;
use crate::description::{Description, OBJECT_TAGGING, Retention};
use crate::history::{Fate, fates, id_of, is_same, misplaced};
use crate::listing::{self, Store};
use crate::retry::Failure::{self, Target};
use crate::{current, parts, verify};

const UNDOES_CLIENT: &str = "a client or a rule has deleted it in Keyfall or has changed its key, or \
                             the bucket was opened during this run; to copy it all the same, give `--undelete`";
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
    /// Keyfall's null version, if the source has another one that cannot replace it.
    outdated: Mutex<Option<Entry>>,
}

enum State {
    Unknown,
    /// An earlier run has copied it.
    Present,
    /// Keyfall has it at another place among the key's versions.
    Misplaced,
    /// With what it had to do without.
    Copied(Option<&'static str>),
    Failed(Failure),
}

/// Does nothing if this run has dealt with all of `versions` already.
pub(crate) async fn import(bucket: Arc<Bucket>, mut versions: Vec<Entry>) -> anyhow::Result<()> {
    let task = async move {
        let current = current::correct(&bucket, &mut versions).await?;
        let is_surely_new = (bucket.was_empty && !bucket.seen.has_key_of(&versions[0])).into();
        if !bucket.seen.add(&versions) {
            return Ok(());
        }
        let states = Mutex::new(versions.iter().map(|_| State::Unknown).collect());
        let (copied, outdated) = Default::default();
        let key = Key { is_surely_new, bucket, versions, states, copied, outdated };
        copy_and_compare(key, current).await
    };
    AbortOnDropHandle::new(tokio::spawn(task)).await?
}

/// `current` says whether the source's plain read fits its versions.
async fn copy_and_compare(key: Key, current: Result<(), Failure>) -> anyhow::Result<()> {
    let import = &key.bucket.import;
    let appended = import
        .while_progressing(|| key.copied.load(Ordering::Relaxed), |target| key.append_new(target))
        .await;
    let states = std::mem::take(&mut *key.states.lock());
    import.counts.lock().versions_seen += states.len() as u64;
    let (mut is_whole, mut flaws) = (true, Vec::new());
    for (version, state) in key.versions.iter().zip(states) {
        let outcome = match state {
            State::Copied(None) if !import.options.verifies => Ok(None),
            State::Present | State::Copied(_) => key.reconcile(version).await,
            State::Misplaced => Ok(Some(Flaw {
                what: "it has another place among the versions than in the source",
                dispensable: None,
            })),
            State::Failed(failure) => Err(failure),
            State::Unknown => {
                Err(Failure::not_carried("it was not copied, since its key's import failed"))
            }
        };
        let flaw = key.bucket.note(Some(version), outcome)?;
        is_whole &= matches!(flaw, Some(None));
        flaws.push(flaw.flatten());
    }
    again::advise(&key.bucket, &key.versions, &flaws).await?;
    let outdated = key.outdated.lock().take();
    if let Some(null) = outdated {
        key.bucket.note::<()>(Some(&null), key.condemn(&null, ONLY_IN_KEYFALL).await)?;
    }
    let outcome = match appended {
        Ok(true) if is_whole => current,
        Ok(false) if is_whole => Err(Failure::not_carried(
            "Keyfall has a later version than this, which the source lacks",
        )),
        appended => appended.map(drop),
    };
    key.bucket.note(key.versions.last(), outcome).map(drop)
}

/// For what no copy can have, so that copying it again would not help.
fn copied_without(lost: &str) -> Failure {
    Failure::not_carried(format!(
        "it was copied without its {lost}. To accept that, give `--without {lost}`"
    ))
}

impl Key {
    /// Fails with `why`, and lets the operator delete the version.
    async fn condemn<T>(&self, version: &Entry, why: &str) -> Result<T, Failure> {
        self.bucket.allow_delete(version).await?;
        Err(Failure::not_carried(why))
    }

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
        let (is_closed, mut latest) = (bucket.gate.is_closed, held.last());
        let fates = fates(&self.versions, &held, is_closed);
        let misplaced = BTreeSet::from_iter(misplaced(&self.versions, &held, is_closed));
        for (nth, (version, fate)) in self.versions.iter().zip(fates).enumerate() {
            let state = match fate {
                Fate::Present if misplaced.contains(&nth) => State::Misplaced,
                Fate::Present => State::Present,
                Fate::TooLate => {
                    if is_closed && id_of(version) == "null" {
                        *self.outdated.lock() = held.iter().find(|it| id_of(it) == "null").cloned();
                    }
                    State::Failed(Failure::not_carried(TOO_LATE))
                }
                Fate::Appended if let Err(refusal) = bucket.gate.check() => State::Failed(refusal),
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
                            if !bucket.import.options.undeletes {
                                // A later version would keep it out of a run with `--undelete`.
                                let refusal = Failure::not_carried(UNDOES_CLIENT);
                                self.states.lock()[nth] = State::Failed(refusal);
                                break;
                            }
                            State::Failed(Failure::not_carried(TOO_LATE))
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
    async fn reconcile(&self, version: &Entry) -> Result<Option<Flaw>, Failure> {
        let (bucket, import) = (&*self.bucket, &self.bucket.import);
        if !version.delete_marker {
            let ((wanted, wanted_bytes), (held, held_bytes)) = tokio::try_join!(
                verify::read(bucket, Store::Source, version),
                verify::read(bucket, Store::Keyfall, version)
            )?;
            let (wanted, held) = (&wanted, &held);
            let follow = |target| async move {
                if held.is_hold_off && !wanted.is_held && bucket.gate.check().is_ok() {
                    self.say_source_has_no_hold(&target, version).await?;
                }
                self.update(&target, version, wanted, held).await
            };
            import.patiently(follow).await?;
            if wanted_bytes != held_bytes {
                return self.condemn(version, "its bytes differ").await;
            } else if wanted.metadata != held.metadata {
                return self.condemn(version, "its metadata differs").await;
            } else if self.has_other_parts(version).await? {
                return Ok(Some(Flaw {
                    what: "its parts differ",
                    dispensable: Some(parts::PARTS),
                }));
            } else if let Some(checksum) = &wanted.checksum
                && !checksum.is_same(held.checksum.as_ref())
            {
                let own_parts = parts::read(bucket, Store::Source, version).await?;
                if !checksum.can_be_kept(version, own_parts.as_ref()) {
                    return Err(copied_without(CHECKSUM));
                }
                return Ok(Some(Flaw {
                    what: "its checksum differs",
                    dispensable: Some(CHECKSUM),
                }));
            } else if let Some(lost) = wanted.not_carried {
                return Err(copied_without(lost));
            }
        }
        import.counts.lock().versions_verified += u64::from(import.options.verifies);
        Ok(None)
    }

    async fn has_other_parts(&self, version: &Entry) -> Result<bool, Failure> {
        let bucket = &*self.bucket;
        if !bucket.import.options.verifies || bucket.source().does_without(parts::PARTS) {
            return Ok(false);
        }
        let wanted = parts::read(bucket, Store::Source, version).await?;
        Ok(wanted.is_some() && wanted != parts::read(bucket, Store::Keyfall, version).await?)
    }

    /// Keyfall then knows the source's next hold for a new one, and not the one that a client lifted.
    async fn say_source_has_no_hold(
        &self,
        target: &Client,
        version: &Entry,
    ) -> Result<(), Failure> {
        let put = self.bucket.target(target).request(Method::PUT, version).query("legal-hold", "");
        let put = put.digested_body("<LegalHold><Status>OFF</Status></LegalHold>");
        match self.bucket.gate.change(target, put).await? {
            // A client has just set a hold, or the bucket has just been opened.
            Err(error) if !["AccessDenied", CHANGED_BY_CLIENT].contains(&error.code()) => {
                Err(Target(error))
            }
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
            let put = self.bucket.target(target).request(Method::PUT, version).query(kind, "");
            let answer = self.bucket.gate.change(target, put.digested_body(xml)).await;
            // The access key may not bypass a retention, so Keyfall itself refuses a shorter one.
            match answer
                .map_err(|why| Failure::not_carried(format!("its {kind} differs: {why}")))?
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
            return Err(Failure::changed_by_client(&kept.join(" and ")));
        }
        let is_stricter = held.is_held && !wanted.is_held
            || held.retention.is_some() && wanted.retention.is_none();
        if is_stricter { Err(stricter()) } else { Ok(()) }
    }
}
