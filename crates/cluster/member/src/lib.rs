//! A node's place in the cluster: its incarnation, its lease and its copy of the view.
//!
//! Call [`Member::join`], add every [`FenceKeeper`], then [`Member::start_renewing`]. From then on
//! the node may serve whenever [`Member::has_lease`] says so.

#[cfg(test)]
extern crate keyfall_replay; // Seeds the tests' randomness.

mod applicant;
mod boot;
mod common_clock;
mod confirm;
mod control_state;
mod disks;
#[cfg(feature = "fake")]
mod fake;
mod fences;
mod follow;
mod foreground;
mod host;
mod known_keys;
mod leader;
mod lease;
mod member;
mod memory;
mod missing_folder;
mod observing;
mod past_keys;
mod renew;
mod sealing;
mod square;
mod standing;
mod steady;
mod trusted_cas;
mod unanswered;
mod volumes;
mod voter_roll;
mod voters;

pub use applicant::{Applicant, JoinError, MemberConfig};
pub use confirm::Unconfirmed;
pub use disks::{DiskState, Disks};
#[cfg(feature = "fake")]
pub use fake::FakeHandle;
pub use fences::FenceKeeper;
pub use foreground::ForegroundLatency;
pub use host::{have_other_pins, take_pins};
pub use member::Member;
pub use memory::{FindTraces, KeyTraces, Memory, ReadMemory, Traces};
pub use past_keys::PastKeys;
pub use square::{Square, SquareCache};
pub use steady::SteadyClock;
pub use trusted_cas::check_trusted_cas;
pub use volumes::{
    KeysVolume, Owner, SUPERBLOCK_FILE, Stamp, Superblock, VolumeKind, Volumes, check_volumes,
    claim_file, is_about_a_stranger, is_unlabelled, migrate, needs_migration, read_disk_mark,
    refuse_unlabelled,
};
pub use voter_roll::{GetVoterRoll, RolledNode, VoterRoll, witnesses};
