//! Backups of keys, audit chains and control's state. A command or a voter brings one up to date.

mod folder;
mod keeper;
mod schedule;

pub use folder::{
    AuditPass, Folder, Updated, audit_gaps, belongs_to_a_node, destroyed, is_damage, load_control,
    place, refuse_copy_on_write, resolved,
};
pub(crate) use keeper::keep_current;
