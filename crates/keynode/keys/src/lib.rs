//! Tenant keys: their files on a key node ([`KeyRing`]), and who may use them ([`KeyService`]).
//!
//! The ring starts before control, since a key node votes only once it holds every live key
//! (rule 5). The service starts once the node is a member, and answers only under its lease.

mod backup;
mod exchange;
mod files;
mod handover;
mod kms;
mod leaving;
mod leftovers;
mod ring;
mod root;
mod roster;
mod service;
mod tending;
mod unlabelled;
mod unlisted;
mod upkeep;

pub use backup::{
    BackupKey, KeyPlace, KeySource, Restored, back_up_keys, create_backup_key, erase_from_backup,
    restore_keys,
};
pub use files::{name_in_key_file, read_key_file};
pub use keyfall_crypto::PublicKey;
pub use kms::Kms;
pub use leaving::{
    Erased, NoteRoots, SUSPECT_AFTER, erase_unopened_if_it_has_left, wait_until_unopened_has_left,
};
pub use leftovers::Leftovers;
pub use ring::KeyRing;
pub use root::{OuterKey, RootKeyFile, RootKeys, create_root_key, public_backup_key};
pub use roster::{KeyName, live_keys};
pub use service::KeyService;
pub use unlabelled::{has_had_format_4, refuse_other_clusters_keys};
