//! The CAs that a voter last trusted, by which a command tells whose data directory it has.
//!
//! A start asks the other voters instead. An offline backup has none to ask.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use keyfall_disk::{Disk, Queue};
use keyfall_net::Net;
use keyfall_net::pki::Trust;

const FILE_NAME: &str = "trusted-cas.pem";
const LOOK_EVERY: Duration = Duration::from_secs(2);

/// Keeps the file as current as the node's identity.
pub(crate) async fn remember(net: Net, disk: Arc<dyn Disk>) {
    let mut saved = None;
    while let Some(pem) = net.identity().map(|identity| identity.trust().to_pem()) {
        if saved.as_ref() != Some(&pem) {
            let folder = disk.clone();
            let save = move || {
                if folder.read_file(FILE_NAME).ok().flatten().as_deref() != Some(pem.as_bytes()) {
                    folder.replace_file(FILE_NAME, pem.as_bytes())?;
                }
                io::Result::Ok(pem)
            };
            saved = disk.run(Queue::Writes, save).await.ok();
        }
        tokio::time::sleep(LOOK_EVERY).await;
    }
}

/// Refuses a data directory whose node had no CA in common with `trust`. The file is only a hint: one
/// that cannot be read is passed over.
pub fn check_trusted_cas(disk: &dyn Disk, trust: &Trust) -> io::Result<()> {
    let path = disk.path().join(FILE_NAME);
    if Trust::load(&path).is_ok_and(|noted| !noted.shares_a_ca_with(trust)) {
        return Err(io::Error::other(format!(
            "{} belongs to a cluster with another CA; mount this node's own. If it is that, and the \
             CA was replaced since the node last ran, delete {}",
            disk.path().display(),
            path.display()
        )));
    }
    Ok(())
}
