//! Which commands make the catalog larger for good, and so must wait while its disks are full.

use keyfall_proto::catalog::{ObjectName, Span};

use crate::{
    Amendment, Command, Expiring, HomeChange, ObjectChange, Rows, Versioning, buckets, history,
};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Growth {
    /// It removes rows, changes them in place, or finishes what was begun.
    None,
    DeleteMarker,
    Data,
}

pub fn growth(rows: &dyn Rows, bounds: &Span, command: &Command) -> Growth {
    match command {
        Command::Home(_, change) => match change.without_author() {
            HomeChange::SetTags(tags) if !tags.is_empty() => Growth::Data,
            HomeChange::SetCors(rules) if !rules.is_empty() => Growth::Data,
            HomeChange::Create { .. } | HomeChange::BeginImport(()) => Growth::Data,
            _ => Growth::None,
        },
        Command::Object(_, ObjectChange::Amend { amendment: Amendment::Tags(tags), .. })
            if !tags.is_empty() =>
        {
            Growth::Data
        }
        Command::Object(
            _,
            ObjectChange::Put { .. }
            | ObjectChange::PutPart { .. }
            | ObjectChange::StartUpload { .. },
        ) => Growth::Data,
        Command::Object(name, change)
            if may_add_marker(rows, name, change)
                && buckets::config_for_read(rows, bounds, name)
                    .is_ok_and(|config| config.versioning != Versioning::Never) =>
        {
            Growth::DeleteMarker
        }
        _ => Growth::None,
    }
}

fn may_add_marker(rows: &dyn Rows, name: &ObjectName, change: &ObjectChange) -> bool {
    match change {
        ObjectChange::Delete { version, .. } => version.is_none(),
        ObjectChange::Expire(expiry) => {
            matches!(expiry.target, Expiring::Version { successor: None, .. })
                // Otherwise it removes a lone marker.
                && history::current(rows, &name.position()).is_some()
        }
        _ => false,
    }
}
