//! How an operator tells a key voter the true time, after an outage that no machine measured.
//!
//! A false time could end later retentions early, which no admin's token may do (P5). So it comes in a
//! file in the data directory, and whoever can write there could make the node lie anyway.

use std::fs::{self, Permissions};
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use keyfall_member::Member;
use keyfall_proto::operator::Order;
use keyfall_proto::view::NodeKind;
use keyfall_types::Timestamp;
use tempfile::NamedTempFile;
use tokio::task::spawn_blocking;
use tokio::time::{Instant, sleep};
use tokio_util::task::AbortOnDropHandle;

use crate::NodeConfig;

const FILE: &str = "confirmed-time";
const LOOK_EVERY: Duration = Duration::from_millis(500);
const PATIENCE: Duration = Duration::from_secs(30);

/// Returns once control counts from `time`, which the voter shows by removing the file.
pub async fn confirm_time(voter: &NodeConfig, time: Timestamp) -> Result<()> {
    let (file, deadline) = (voter.data_dir.join(FILE), Instant::now() + PATIENCE);
    write(&voter.data_dir, time).with_context(|| {
        format!("cannot write {}; run this on the node's host, as its user", file.display())
    })?;
    while file.try_exists()? && Instant::now() < deadline {
        sleep(LOOK_EVERY / 5).await;
    }
    match fs::remove_file(&file) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
        Err(error) => Err(error.into()),
        Ok(()) => bail!(
            "{} did not answer. It must be running, and control must have a leader whose \
             clock has reached that time. See the node's log, and try again",
            voter.name
        ),
    }
}

fn write(data_dir: &Path, time: Timestamp) -> io::Result<()> {
    let mut draft = NamedTempFile::new_in(data_dir)?;
    write!(draft, "{time}")?;
    // Root may be writing for a node that runs as another user.
    draft.as_file().set_permissions(Permissions::from_mode(0o644))?;
    Ok(draft.persist(data_dir.join(FILE)).map(drop)?)
}

/// Takes each time that is confirmed, until the handle is dropped.
pub(crate) fn watch(config: &NodeConfig, member: &Member) -> Option<AbortOnDropHandle<()>> {
    let (file, name, member) = (config.data_dir.join(FILE), config.name.clone(), member.clone());
    let watch = async move {
        loop {
            sleep(LOOK_EVERY).await;
            if let Err(error) = take(&file, &name, &member).await {
                tracing::warn!(%error, "cannot take the time in `{FILE}`");
                sleep(LOOK_EVERY * 10).await;
            }
        }
    };
    (config.kind == NodeKind::KeyVoter).then(|| AbortOnDropHandle::new(tokio::spawn(watch)))
}

async fn take(file: &Path, name: &str, member: &Member) -> Result<()> {
    let path = file.to_owned();
    let text = match spawn_blocking(|| fs::read_to_string(path)).await? {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(()),
        text => text?,
    };
    member.confirm_time(text.parse()?, Order::by(format!("key:{name}"))).await?;
    let path = file.to_owned();
    // Another command may have replaced it meanwhile.
    let remove =
        move || if fs::read_to_string(&path)? == text { fs::remove_file(path) } else { Ok(()) };
    Ok(spawn_blocking(remove).await??)
}
