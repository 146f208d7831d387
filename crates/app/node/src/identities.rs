//! A node's certificates: loaded at the start, and again on SIGHUP.

use std::fs::OpenOptions;
use std::io::Write;
use std::path::Path;
use std::sync::Arc;
use std::time::SystemTime;

use anyhow::{Context, Result, anyhow, ensure};
use keyfall_disk::Format;
use keyfall_keys::Leftovers;
use keyfall_member::VolumeKind;
use keyfall_net::pki::{HOST_KEY_FILE, HostKey, Identity};
use keyfall_net::{Net, Role};
use keyfall_proto::view::NodeKind;
use tokio::signal::unix::{SignalKind, signal};
use tokio::sync::watch;
use tokio_util::task::AbortOnDropHandle;

use crate::NodeConfig;
use crate::key::{HasLeft, KeyThreads};

pub const TRUST_FILE: &str = "ca.pem";

/// A storage node's chain from the CA for S3, if the cluster has one.
pub const S3_FILE: &str = "s3.pem";

/// Stands where a key node that has left had its identity. It is empty, or has its [`Leftovers`].
pub const LEFT_FILE: &str = "has-left";

/// Has the names of its root keys, from before those are erased until [`LEFT_FILE`] is written.
const LEAVING_FILE: &str = "is-leaving";

const ADVICE: &str = "install the node's identity with `keyfall join`";

pub const fn identity_file(role: Role) -> &'static str {
    match role {
        Role::Storage | Role::Key => "node.pem",
        Role::Custodian => "custodian.pem",
    }
}

pub struct HttpsCertificate {
    pub config: Arc<rustls::ServerConfig>,
    pub expires: SystemTime,
}

/// Reloading ends when this is dropped, and so do the threads for key calls.
pub struct Identities {
    pub net: Net,
    /// Storage nodes only.
    pub custodian: Option<Net>,
    /// `s3.certificate` if that is set, or else [`S3_FILE`] if that is there.
    pub s3: Option<watch::Receiver<HttpsCertificate>>,
    _reloading: AbortOnDropHandle<()>,
    _key_threads: Option<KeyThreads>,
}

impl Identities {
    /// Starts listening for other nodes.
    pub async fn listen(config: &NodeConfig) -> Result<Self> {
        let mut hangups = signal(SignalKind::hangup())?;
        let (dir, stores) = (config.identity_dir.clone(), config.kind == NodeKind::Storage);
        if dir.join(LEFT_FILE).try_exists()? {
            erase(&dir, None)?;
            return Err(left_earlier(config).await);
        }
        make_host_key(&dir)?;
        let identity = load(&dir, if stores { Role::Storage } else { Role::Key })?;
        let custodian = stores.then(|| load(&dir, Role::Custodian)).transpose()?;
        ensure!(
            custodian.as_ref().is_none_or(|it| it.peer().node == identity.peer().node),
            "{} is another node's; {ADVICE}",
            dir.join(identity_file(Role::Custodian)).display()
        );
        let listener = keyfall_net::listen_on(config.listen).with_context(|| {
            format!("cannot listen on {}; stop what uses it, or change `listen`", config.listen)
        })?;
        let key_threads = (!stores).then(KeyThreads::start).transpose()?;
        let net =
            Net::listen_apart(listener, identity, key_threads.as_ref().map(KeyThreads::handle));
        let custodian = custodian.map(|identity| net.with_identity(identity));

        let issued = keyfall_disk::existing([dir.join(S3_FILE)])?.pop();
        let s3_path =
            config.s3.as_ref().filter(|s3| s3.tls).and_then(|s3| s3.certificate.clone().or(issued));
        let (s3_sender, s3) =
            s3_path.as_deref().map(load_for_s3).transpose()?.map(watch::channel).unzip();

        let nets: Vec<Net> = custodian.iter().chain([&net]).cloned().collect();
        let reloading = tokio::spawn(async move {
            while hangups.recv().await.is_some() {
                let own = nets.iter().map(|net| Ok(net.reload(load(&dir, net.role())?)?));
                let for_s3 = s3_path.iter().zip(&s3_sender).map(|(path, sender)| {
                    load_for_s3(path).map(|loaded| drop(sender.send_replace(loaded)))
                });
                let causes: Vec<_> = own.chain(for_s3).filter_map(Result::err).collect();
                causes
                    .iter()
                    .for_each(|cause| tracing::error!("keeping the old certificate: {cause:#}"));
                if causes.is_empty() {
                    tracing::info!("reloaded the certificates");
                }
            }
        });
        Ok(Self {
            net,
            custodian,
            s3,
            _reloading: AbortOnDropHandle::new(reloading),
            _key_threads: key_threads,
        })
    }
}

/// It may have left while it ran on another directory. With no identity it can neither ask the voters
/// about these keys, nor report their erasure.
async fn left_earlier(config: &NodeConfig) -> anyhow::Error {
    let folder = config.data_dir.join(VolumeKind::Keys.path(Default::default()));
    let mut files = folder.read_dir().into_iter().flatten().flatten();
    if !files.any(|file| file.path().extension().is_some_and(|it| it == "key")) {
        return HasLeft(None).into();
    }
    let attest = "attest that with `keyfall certificate disk-destroyed`";
    match erase_leftovers(config).await {
        Ok(()) => anyhow!(HasLeft(None)).context(format!("control cannot be told; {attest}")),
        Err(cause) => anyhow!(
            "this key node has left the cluster, but {} still has key files ({cause:#}); unless \
             they are needed, erase them by hand, and {attest}",
            folder.display()
        ),
    }
}

async fn erase_leftovers(config: &NodeConfig) -> Result<()> {
    let noted = Leftovers::decode(&std::fs::read(config.identity_dir.join(LEFT_FILE))?);
    let leftovers = noted.ok().context("it has no record of which keys the voters had")?;
    let (_lock, volumes) = crate::data_dir::claim(config)?;
    Ok(leftovers.erase(volumes).await?)
}

/// A failure must not keep the keys from being erased.
pub(crate) fn note_roots(dir: &Path, roots: Leftovers) {
    let noted = with_noted_roots(dir, roots).encode();
    if let Err(error) = keyfall_disk::replace(&dir.join(LEAVING_FILE), &noted) {
        tracing::warn!(%error, "cannot note the names of the root keys before their erasure");
    }
}

/// Without a note that can be read, the files under those root keys are only kept and named.
fn with_noted_roots(dir: &Path, mut leftovers: Leftovers) -> Leftovers {
    if let Ok(Ok(noted)) = std::fs::read(dir.join(LEAVING_FILE)).map(|it| Leftovers::decode(&it)) {
        leftovers.add_roots_of(noted);
    }
    leftovers
}

/// A former voter's identity could still sign certificates of destruction.
pub(crate) fn erase(dir: &Path, leftovers: Option<Leftovers>) -> Result<()> {
    let path = dir.join(identity_file(Role::Key));
    let erase = || {
        let left = dir.join(LEFT_FILE);
        if !left.try_exists()? {
            let leftovers = leftovers.map(|it| with_noted_roots(dir, it).encode());
            keyfall_disk::replace(&left, &leftovers.unwrap_or_default())?;
        }
        if path.try_exists()? {
            let mut file = OpenOptions::new().write(true).open(&path)?;
            file.write_all(&vec![0; file.metadata()?.len() as usize])?;
            file.sync_data()?;
        }
        keyfall_disk::remove(&dir.join(HOST_KEY_FILE))?;
        keyfall_disk::remove(&path)?;
        keyfall_disk::remove(&dir.join(LEAVING_FILE))
    };
    erase().with_context(|| format!("{}, but cannot erase {}", HasLeft(None), path.display()))
}

/// `keyfall join` makes one too. A folder that was copied, or that an earlier release installed, has none.
fn make_host_key(dir: &Path) -> Result<()> {
    let path = dir.join(HOST_KEY_FILE);
    if HostKey::load(&path)?.is_none()
        && let Err(error) = HostKey::create(&path)
    {
        tracing::warn!(%error, "cannot make this host's key; bring the node its files with `keyfall join`");
    }
    Ok(())
}

fn load_for_s3(path: &Path) -> Result<HttpsCertificate> {
    let (config, expires) = Identity::load_for_https(path)
        .context("`s3.certificate`, or else s3.pem, should hold a chain and its private key")?;
    Ok(HttpsCertificate { config, expires })
}

pub fn load(dir: &Path, role: Role) -> Result<Identity> {
    let path = dir.join(identity_file(role));
    let identity = Identity::load(&path, &dir.join(TRUST_FILE))
        .map_err(|cause| anyhow::anyhow!("{cause}; {ADVICE}"))?;
    let (path, found) = (path.display(), identity.peer().role);
    ensure!(found == role, "{path} has the role {}, not {}; {ADVICE}", found.name(), role.name());
    ensure!(identity.expires() > SystemTime::now(), "{path} has expired; see `keyfall pki renew`");
    let host_key = HostKey::load(&dir.join(HOST_KEY_FILE))?;
    let host_key = host_key.or_else(|| identity.host().map(HostKey::of_host));
    Ok(identity.with_host_key(host_key))
}
