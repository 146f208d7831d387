//! When a storage node checks and stamps its volumes, and notes the cluster's format.
//!
//! Each stamp is a small synced write, so one that does not end also shows that its volume hangs.

use std::io;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use keyfall_disk::{Disk, Queue};
use tokio::time::{sleep, timeout};

use super::ownership::is_about_a_stranger;
use super::stamps::{Age, Stamper, WENT_BACK, went_back};
use super::{VolumeKind, Volumes};
use crate::member::{Member, Shared};

/// As often as the lease is renewed. Besides, at each start, each clean stop and each disk proof.
const STAMPS_PER_LEASE: u32 = 5;
/// Far more than a busy disk needs for a few blocks, so that load makes no node sick.
const STAMP_LIMIT: Duration = Duration::from_secs(10);
const NOTE_FORMAT_EVERY: Duration = Duration::from_millis(500);

pub(crate) struct StampedVolume {
    stamper: Stamper,
    /// Stampings are numbered, so that all who wait for the next can share it.
    begun: AtomicU64,
    /// The job holds the lock, so a volume that hangs takes one thread however many callers give up.
    synced: Arc<tokio::sync::Mutex<u64>>,
}

impl StampedVolume {
    fn hang(&self) -> String {
        let folder = self.stamper.folder.path().display();
        format!("a sync in {folder} has taken over {STAMP_LIMIT:?}, so its volume may hang")
    }
}

impl Member {
    /// Fails with [`io::ErrorKind::Interrupted`] if the volume, which is `folder` or lies in it, has gone
    /// back. The next start is then a new incarnation, unless the right folder came back meanwhile.
    pub async fn check_stamp(&self, kind: VolumeKind, folder: &Arc<dyn Disk>) -> io::Result<()> {
        let Some(volumes) = self.volumes() else { return Ok(()) };
        let judge = volumes.clone();
        let is_old = move |_: &dyn Disk| Ok(judge.age_of(kind) == Age::Behind);
        let (looked_at, look) = (folder.clone(), is_old.clone());
        if !folder.run(Queue::Reads, move || look(&*looked_at)).await? {
            return Ok(());
        }
        // It may be what lies beneath a mount, and then perhaps on every node.
        // But it may hold revoked copies, so it waits no longer than it must.
        let advice = volumes.advice_on_age(kind);
        self.wait_beside_loss(folder, is_old, Duration::ZERO, WENT_BACK, &advice).await?;
        let member = self.clone();
        volumes.run(move |_| member.disown_disk()).await;
        Err(went_back(&**folder))
    }

    /// Keeps the volume stamped from now on, if it passes [`Self::check_stamp`].
    pub async fn stamp_folder(&self, kind: VolumeKind, folder: Arc<dyn Disk>) -> io::Result<()> {
        let Some(volumes) = self.volumes().cloned() else { return Ok(()) };
        self.check_stamp(kind, &folder).await?;
        let floor = volumes.mark().map(|mark| mark.counter).unwrap_or_default();
        let (stamper, (begun, synced)) =
            (Stamper::new(volumes, kind, folder, floor), Default::default());
        let stamped = Arc::new(StampedVolume { stamper, begun, synced });
        self.shared.stamp(&stamped).await;
        self.shared.stamped.lock().push(stamped.clone());
        self.spawn(|shared| async move {
            loop {
                // So a volume alone is noticed as soon as a whole disk that goes back.
                sleep(shared.view.load().settings.lease / STAMPS_PER_LEASE).await;
                shared.stamp(&stamped).await;
            }
        });
        Ok(())
    }

    /// Once this succeeds, a start notices any volume from before the call. It does not wait for
    /// a volume that hangs.
    pub async fn stamp_folders_now(&self) -> io::Result<()> {
        let all = self.shared.stamped.lock().clone();
        for stamped in &all {
            let outcome = timeout(STAMP_LIMIT, self.shared.try_stamp(stamped)).await;
            outcome.map_err(|_| io::Error::new(io::ErrorKind::TimedOut, stamped.hang()))??;
        }
        Ok(())
    }

    /// Notes the cluster's format in the data directory, now and whenever it rises.
    pub(crate) async fn follow_format(&self, volumes: Volumes) {
        let format = self.view().format;
        let noted = volumes.run(move |volumes| volumes.note_format(format)).await;
        let is_noted = noted.unwrap_or(false);
        self.spawn(|shared| async move {
            let (mut views, mut noted) = (shared.views.subscribe(), is_noted.then_some(format));
            let mut has_warned = false;
            while views.wait_for(|view| Some(view.format) != noted).await.is_ok() {
                let format = shared.view.load().format;
                match volumes.run(move |volumes| volumes.note_format(format)).await {
                    Ok(true) => noted = Some(format),
                    Ok(false) => {}
                    Err(error) if !std::mem::replace(&mut has_warned, true) => {
                        tracing::warn!(%error, "cannot note the cluster's format yet");
                    }
                    Err(_) => {}
                }
                sleep(NOTE_FORMAT_EVERY).await;
            }
        });
    }
}

impl Shared {
    async fn try_stamp(&self, stamped: &Arc<StampedVolume>) -> io::Result<()> {
        let begun_before = stamped.begun.load(Ordering::SeqCst);
        let mut synced = stamped.synced.clone().lock_owned().await;
        if *synced <= begun_before {
            let number = stamped.begun.fetch_add(1, Ordering::SeqCst) + 1;
            let (job, volumes, superseded) =
                (stamped.clone(), self.volumes.clone(), self.superseded.clone());
            let advance = move || match job.stamper.advance() {
                Err(error) if error.kind() == io::ErrorKind::Interrupted => {
                    let disowned = volumes.as_ref().map(Volumes::disown).transpose();
                    superseded.cancel();
                    disowned.and(Err(error))
                }
                // The next start refuses it.
                Err(error) if is_about_a_stranger(&error) => {
                    superseded.cancel();
                    Err(error)
                }
                advanced => advanced.map(|()| *synced = number),
            };
            stamped.stamper.folder.run(Queue::Writes, advance).await?;
        }
        Ok(())
    }

    async fn stamp(&self, stamped: &Arc<StampedVolume>) {
        let kind = stamped.stamper.kind;
        let mut stamping = pin!(self.time_sync(kind, self.try_stamp(stamped)));
        let outcome = match timeout(STAMP_LIMIT, &mut stamping).await {
            // Only a stamp in time ends the trouble, or a volume that crawls would never be sick for long.
            Ok(outcome) => {
                self.report_answering_volume(kind);
                outcome
            }
            Err(_) => {
                self.report_hung_volume(kind, stamped.hang());
                stamping.await
            }
        };
        if let Err(error) = outcome {
            let folder = stamped.stamper.folder.path().display();
            tracing::warn!(%error, %folder, "cannot stamp");
        }
    }

    pub(crate) async fn stamp_all(&self) {
        let all = std::mem::take(&mut *self.stamped.lock());
        for stamped in &all {
            self.stamp(stamped).await;
        }
    }
}
