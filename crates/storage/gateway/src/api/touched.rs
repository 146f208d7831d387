//! What only an operation can tell the access log.

use std::sync::Arc;

use keyfall_proto::access_log::LoggedObject;
use keyfall_types::Timestamp;
use parking_lot::Mutex;

#[derive(Clone, Default)]
pub(crate) struct Touched(Arc<Mutex<Touches>>);

#[derive(Clone, Default)]
pub(crate) struct Touches {
    /// The last version that it found, and when that was written.
    pub version: Option<(String, Timestamp)>,
    /// Those that are not in the request's path.
    pub objects: Vec<LoggedObject>,
}

impl Touched {
    pub(super) fn note_version(&self, id: String, modified: Timestamp) {
        self.0.lock().version = Some((id, modified));
    }

    /// Returns its place among the objects.
    pub(super) fn note_object(&self, bucket: &str, key: &str, version_id: Option<String>) -> usize {
        let objects = &mut self.0.lock().objects;
        objects.push(LoggedObject {
            bucket: bucket.into(),
            key: key.into(),
            version_id,
            status: None,
        });
        objects.len() - 1
    }

    pub(super) fn note_status(&self, place: usize, status: u16) {
        if let Some(object) = self.0.lock().objects.get_mut(place) {
            object.status = Some(status);
        }
    }

    pub fn so_far(&self) -> Touches {
        self.0.lock().clone()
    }

    pub fn take(&self) -> Touches {
        std::mem::take(&mut self.0.lock())
    }
}
