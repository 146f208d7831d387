//! A volume's reserve: who may take it, and what holds it.

extern crate keyfall_replay; // Seeds the tests' randomness.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use keyfall_disk::{Access, BALLAST, Ballast, Class, Disk, Earmark, MemoryDisk};

const MIB: u64 = 1 << 20;
const DISK_BYTES: u64 = 32 * MIB;
const HEADROOM_BYTES: u64 = 2 * MIB;
const EARMARKED_BYTES: u64 = 3 * MIB;

struct Volume {
    memory: MemoryDisk,
    disk: Arc<dyn Disk>,
    ballast: Arc<Ballast>,
    earmark: Earmark,
}

impl Volume {
    fn on(memory: MemoryDisk) -> Self {
        let disk = memory.folder("one").unwrap();
        let earmark = memory.folder("other").unwrap().ledger().earmark();
        earmark.set(EARMARKED_BYTES);
        Self { ballast: Ballast::open(&disk).unwrap(), memory, disk, earmark }
    }

    fn tended() -> Self {
        let volume = Self::on(MemoryDisk::new(DISK_BYTES));
        volume.ballast.tend().unwrap();
        volume
    }

    fn free_bytes(&self) -> u64 {
        self.disk.space().unwrap().free_bytes
    }

    fn take(&self, bytes: u64) -> io::Result<()> {
        let name = self.disk.list()?.len().to_string();
        self.disk.create(&format!("{name}-{}", self.free_bytes()), Access::Cached)?.allocate(bytes)
    }

    fn bytes_for(&self, class: Class) -> u64 {
        self.disk.balance().unwrap().bytes_for(class)
    }
}

#[test]
fn a_volume_has_one_ballast_which_follows_the_earmarks_of_all_its_folders() {
    let volume = Volume::tended();
    let other = volume.memory.folder("other").unwrap();
    let more = other.ledger().earmark();
    more.set(MIB);
    Ballast::open(&other).unwrap().tend().unwrap();
    assert_eq!(volume.free_bytes(), DISK_BYTES - EARMARKED_BYTES - MIB);
    assert_eq!(Vec::from_iter(volume.memory.files().into_keys()), ["one/ballast"]);
    drop(more);
    volume.earmark.set(MIB);
    volume.ballast.tend().unwrap();
    assert_eq!(volume.free_bytes(), DISK_BYTES - MIB);
}

#[test]
fn new_data_leaves_the_reserve_whether_or_not_the_ballast_holds_it() {
    let volume = Volume::tended();
    volume.take(volume.bytes_for(Class::Data)).unwrap();
    assert_eq!(volume.free_bytes(), HEADROOM_BYTES);
    volume.disk.admit(Class::Recovery, HEADROOM_BYTES / 2).unwrap();
    assert_eq!(volume.free_bytes(), HEADROOM_BYTES, "the ballast went without need");

    volume.disk.admit(Class::Recovery, EARMARKED_BYTES + MIB).unwrap();
    assert_eq!(volume.free_bytes(), HEADROOM_BYTES + EARMARKED_BYTES);
    assert_eq!(volume.disk.admit(Class::Data, 1).unwrap_err().kind(), io::ErrorKind::StorageFull);
}

#[test]
fn a_reservation_is_kept_from_other_writers_and_from_the_ballast() {
    let volume = Volume::on(MemoryDisk::new(DISK_BYTES));
    let reserved = volume.disk.reserve(|balance| balance.space.free_bytes - MIB).unwrap();
    assert_eq!(volume.ballast.tend().unwrap().ballast_bytes, 0);
    assert!(volume.disk.admit(Class::Recovery, MIB).is_err());
    drop(reserved);
    assert_eq!(volume.ballast.tend().unwrap().ballast_bytes, EARMARKED_BYTES);
}

#[test]
fn an_essential_write_that_meets_a_full_volume_or_a_quota_gets_the_ballast_at_once() {
    for is_quota in [false, true] {
        let volume = Volume::tended();
        match is_quota {
            true => volume.memory.set_quota(EARMARKED_BYTES),
            false => volume.take(volume.free_bytes()).unwrap(),
        }
        volume.disk.write_essential(|| volume.take(MIB)).unwrap();
        assert_eq!(volume.free_bytes(), EARMARKED_BYTES - MIB);
    }
}

#[tokio::test(start_paused = true)]
async fn the_ballast_finds_a_quota_that_was_used_up_before_the_start_and_one_that_was_raised() {
    let volume = Volume::on(MemoryDisk::new(DISK_BYTES));
    for (quota, free) in [(MIB, MIB), (2 * MIB, 2 * MIB), (u64::MAX, DISK_BYTES - EARMARKED_BYTES)]
    {
        volume.memory.set_quota(quota);
        volume.ballast.tend().unwrap();
        assert!((free - MIB / 2..=free).contains(&volume.free_bytes()), "under {quota}");
        tokio::time::sleep(Duration::from_secs(10)).await;
    }
}

#[test]
fn a_start_gives_up_the_ballast_only_on_a_full_volume() {
    let volume = Volume::on(Volume::tended().memory.crash());
    assert_eq!(volume.free_bytes(), DISK_BYTES - EARMARKED_BYTES);
    volume.take(volume.free_bytes()).unwrap();
    assert_eq!(Volume::on(volume.memory.crash()).free_bytes(), EARMARKED_BYTES);
}

#[test]
fn a_hollow_ballast_is_made_afresh_when_it_is_first_tended() {
    let volume = Volume::tended();
    volume.disk.open(BALLAST, Access::Cached).unwrap().punch_hole(0..EARMARKED_BYTES).unwrap();
    let volume = Volume::on(volume.memory.crash());
    assert_eq!(volume.free_bytes(), DISK_BYTES, "the volume may yet turn out to be another's");
    volume.ballast.tend().unwrap();
    assert_eq!(volume.free_bytes(), DISK_BYTES - EARMARKED_BYTES);
}

#[test]
#[should_panic = "open bug: disk-quota-stops-job"]
fn new_data_leaves_headroom_below_a_quota_that_was_never_met() {
    let (volume, step) = (Volume::tended(), MIB / 16);
    volume.memory.set_quota(DISK_BYTES / 2);
    while volume.disk.admit(Class::Data, step).and_then(|()| volume.take(step)).is_ok() {}
    assert!(volume.free_bytes() >= HEADROOM_BYTES / 2, "open bug: disk-quota-stops-job");
}
