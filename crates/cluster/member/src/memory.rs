//! What a storage node's disk remembers of the cluster, for a control that was restored from a backup.
//!
//! The node stores its view before it acknowledges an order. A restored control reads that before it
//! lets the node start, so no later view has replaced it by then.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;

use keyfall_disk::{Access, Disk, Format, FormatError, Queue, frame, unframe};
use keyfall_net::pki::Pin;
use keyfall_net::{Net, requests};
use keyfall_proto::keys::{CREDENTIAL_KEY, KnownKeys};
use keyfall_proto::view::{AccessKey, ClusterView};
use keyfall_types::{Fingerprint, KeyVersion, NodeId, Revision, TenantId};
use serde::{Deserialize, Serialize};

use crate::known_keys;
use crate::past_keys::PastKeys;
use crate::voter_roll::{GetVoterRoll, VoterRoll};

/// Overwritten by turns, so that a torn write leaves the one before, and a full disk takes the next.
const FILE_NAMES: [&str; 2] = ["last-view.0", "last-view.1"];
/// Each file reserves twice the view's size, which a revocation for every tenant does not reach, and
/// then this much, for over a thousand new tenants.
const SPARE_BYTES: u64 = 256 << 10;
const PIECE_BYTES: usize = 1 << 20;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Memory {
    /// The last that the disk stored, if that is newer than what control has. It has no salts.
    pub view: Option<ClusterView>,
    pub keys: BTreeMap<TenantId, KnownKeys>,
    pub traces: Traces,
    #[serde(default, with = "keyfall_types::since_v8")]
    pub past_keys: PastKeys,
}

impl Format for Memory {
    const MAGIC: [u8; 4] = *b"KFME";
    const VERSION: u16 = 4;
}

impl Memory {
    pub fn of(view: ClusterView) -> Self {
        let tenants = view.tenants.iter().map(|(id, tenant)| (*id, KnownKeys::of(tenant)));
        let sealing = view.credential_key.map(KnownKeys::of_credential_key);
        let mut keys = BTreeMap::from_iter(tenants.chain(sealing.map(|it| (CREDENTIAL_KEY.0, it))));
        // A key that one restored control left unverified must not be confirmed to the next.
        for (id, version) in &view.restoration.unverified_keys {
            if let Some(key) = keys.get_mut(id).and_then(|known| known.live.get_mut(version)) {
                key.fingerprint = Fingerprint::UNKNOWN;
            }
        }
        Self { view: Some(view), keys, ..Self::default() }
    }
}

pub type Traces = BTreeMap<TenantId, KeyTraces>;
pub type FindTraces = Arc<dyn Fn() -> io::Result<Traces> + Send + Sync>;

/// What the store's own files show of a tenant's keys. A disk of release 0.1.0 has nothing else.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct KeyTraces {
    pub name: Option<String>,
    /// The versions that segments are under.
    pub used: BTreeMap<KeyVersion, Option<Fingerprint>>,
    /// This version was active once. Lower ones are revoked, except those in `exempt`.
    pub fenced_below: KeyVersion,
    pub exempt: BTreeSet<KeyVersion>,
}

impl KeyTraces {
    pub fn highest(&self) -> KeyVersion {
        self.used.keys().copied().fold(self.fenced_below, KeyVersion::max)
    }

    pub fn fences(&self, version: KeyVersion) -> bool {
        version < self.fenced_below && !self.exempt.contains(&version)
    }
}

/// Replies with part of an encoded [`Memory`], and whether that is the last.
#[derive(Clone, Serialize, Deserialize)]
pub struct ReadMemory {
    /// The newest view that control has.
    pub known: Revision,
    pub offset: u64,
}

requests! {
    ReadMemory => Result<(Vec<u8>, bool), String>, "member.read-memory", Background, [Key], OPEN_TO_EVICTED;
}

pub(crate) fn serve_memory(net: &Net, disk: Arc<dyn Disk>, find_traces: FindTraces) {
    net.handle(move |_, ReadMemory { known, offset }| {
        let (folder, find_traces) = (disk.clone(), find_traces.clone());
        disk.run(Queue::Reads, move || {
            let memory = read(&*folder, known, &find_traces).map_err(|error| error.to_string())?;
            let bytes = memory.encode();
            let rest = bytes.get(offset as usize..).unwrap_or_default();
            Ok((rest[..rest.len().min(PIECE_BYTES)].to_vec(), rest.len() <= PIECE_BYTES))
        })
    });
}

pub(crate) fn serve_voter_roll(net: &Net, disk: Arc<dyn Disk>) {
    net.handle(move |_, GetVoterRoll| {
        let folder = disk.clone();
        disk.run(Queue::Reads, move || {
            let slot = newest_slot(&*folder).ok()?;
            Some(slot.map(|slot| VoterRoll::of(&slot.view)).unwrap_or_default())
        })
    });
}

/// The pins of the last view that the disk stored. Blocks.
pub(crate) fn stored_pins(disk: &dyn Disk) -> Vec<(NodeId, Pin)> {
    let view = newest_slot(disk).ok().flatten().map(|slot| slot.view);
    view.into_iter().flat_map(|view| view.pins).collect()
}

fn read(disk: &dyn Disk, known: Revision, find_traces: &FindTraces) -> io::Result<Memory> {
    let mut memory = newest_slot(disk)?.map(|slot| Memory::of(slot.view)).unwrap_or_default();
    memory.view.take_if(|view| view.revision <= known);
    for (id, earlier) in known_keys::load(disk)? {
        memory.keys.entry(id).and_modify(|keys| keys.merge(&earlier)).or_insert(earlier);
    }
    Ok(Memory { traces: find_traces()?, past_keys: PastKeys::load(disk), ..memory })
}

#[derive(Serialize, Deserialize)]
struct Slot {
    /// Counts the saves, and so names the file.
    serial: u64,
    view: ClusterView,
}

impl Format for Slot {
    const MAGIC: [u8; 4] = *b"KFLV";
    const VERSION: u16 = 4;
}

fn newest_slot(disk: &dyn Disk) -> io::Result<Option<Slot>> {
    let mut slots = Vec::new();
    for name in FILE_NAMES {
        match unframe(&mut &disk.read_file(name)?.unwrap_or_default()[..]) {
            Ok(slot) => slots.push(slot),
            // Other nodes remember the same.
            Err(FormatError::Damaged) => {}
            Err(later) => return Err(later.into()),
        }
    }
    Ok(slots.into_iter().max_by_key(|slot: &Slot| slot.serial))
}

pub(crate) struct ViewKeeper {
    disk: Arc<dyn Disk>,
    me: NodeId,
    /// The serial of the last save, and its view.
    saved: Option<(u64, Arc<ClusterView>)>,
    /// `None` until it has been read.
    past_keys: Option<PastKeys>,
}

impl ViewKeeper {
    pub fn new(disk: Arc<dyn Disk>, me: NodeId) -> Self {
        Self { disk, me, saved: None, past_keys: None }
    }

    /// False if the disk is too full for it. That must not cost the lease, so control is told instead.
    pub async fn store(&mut self, view: &Arc<ClusterView>) -> io::Result<bool> {
        if self.saved.as_ref().is_some_and(|(_, old)| !view.is_news_to(self.me, old)) {
            return Ok(true);
        }
        let (disk, to_save) = (self.disk.clone(), view.clone());
        let last = self.saved.as_ref().map(|(serial, _)| *serial);
        let past_keys = self.past_keys.take();
        let store = move || {
            let mut past_keys = past_keys.unwrap_or_else(|| PastKeys::load(&*disk));
            if past_keys.follow(&to_save)
                && let Err(error) = past_keys.save(&*disk)
            {
                tracing::warn!(%error, "cannot store the list of destroyed keys");
            }
            (past_keys, save(&*disk, last, &to_save))
        };
        let (past_keys, saved) = self.disk.run(Queue::Writes, store).await;
        self.past_keys = Some(past_keys);
        match saved {
            Ok(serial) => self.saved = Some((serial, view.clone())),
            Err(error) if error.kind() == io::ErrorKind::StorageFull => {
                tracing::warn!(%error, "cannot store the view");
                return Ok(false);
            }
            Err(error) => return Err(error),
        }
        Ok(true)
    }
}

/// Returns the serial of this save.
fn save(disk: &dyn Disk, last: Option<u64>, view: &ClusterView) -> io::Result<u64> {
    let is_first = last.is_none();
    let serial = match last {
        Some(last) => last + 1,
        None => newest_slot(disk)?.map_or(0, |slot| slot.serial + 1),
    };
    // With a salt, a copy of the credential key would yield the secret.
    let unsalted =
        |(id, key): (&String, &AccessKey)| (id.clone(), AccessKey { salt: [0; 16], ..key.clone() });
    let access_keys = view.access_keys.iter().map(unsalted).collect();
    let bytes = frame(&Slot { serial, view: ClusterView { access_keys, ..view.clone() } });
    let open = |serial: u64| {
        let name = FILE_NAMES[serial as usize % 2];
        match disk.open(name, Access::Cached) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => {
                disk.create(name, Access::Cached)
            }
            opened => opened,
        }
    };
    let files = [open(serial)?, open(serial + 1)?];
    disk.write_essential(|| files[0].write_at(&bytes, 0))?;
    files[0].sync()?;
    if is_first {
        disk.sync_dir()?;
    }
    let wanted = bytes.len() as u64 * 2 + SPARE_BYTES;
    for file in files {
        let reserve = || if file.size()? < wanted { file.allocate(wanted) } else { Ok(()) };
        _ = reserve().inspect_err(|error| tracing::warn!(%error, "cannot reserve for later views"));
    }
    Ok(serial)
}
