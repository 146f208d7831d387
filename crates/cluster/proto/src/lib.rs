//! What nodes say to each other. Data only: every decision is made by the crate that serves a call.

pub mod access_log;
pub mod audit;
pub mod catalog;
pub mod certificate;
pub mod chunk;
pub mod control;
pub mod exposure;
pub mod grant;
pub mod import;
mod key_bytes;
pub mod keys;
pub mod lease;
pub mod limping;
pub mod metadata;
pub mod operator;
pub mod quota;
pub mod settings;
pub mod standing;
pub mod store;
pub mod usage;
pub mod view;
pub mod waits;
pub mod write_off;
