//! Makes each expiry's record for the access log, under the names that S3's logs use.

use keyfall_access_log::Recorder;
use keyfall_objects::{Changed, Expiring, Reply};
use keyfall_proto::access_log::{AccessRecord, NO_ANSWER};
use keyfall_proto::catalog::ObjectName;
use keyfall_proto::usage::Traffic;
use keyfall_types::TenantId;

const DONE: u16 = 204;
const NO_LONGER_DUE: u16 = 412;
const FULL: u16 = 503;

/// Goes into the log when it is dropped, since an expiry that is given up may still take effect.
pub(super) struct LogEntry<'a> {
    recorder: &'a Recorder,
    tenant: TenantId,
    target: Expiring,
    record: AccessRecord,
}

impl<'a> LogEntry<'a> {
    pub fn begin(
        recorder: &'a Recorder,
        name: &ObjectName,
        target: Expiring,
        version_id: Option<String>,
    ) -> Self {
        recorder.begin_request();
        let (operation, modified) = match target {
            Expiring::Version { modified, .. } => ("S3.EXPIRE.OBJECT", Some(modified)),
            Expiring::Upload(_) => ("S3.DELETE.UPLOAD", None),
        };
        let record = AccessRecord {
            operation: Some(operation.into()),
            bucket: Some(name.bucket.clone()),
            key: Some(name.key.clone()),
            version_id,
            modified,
            status: NO_ANSWER,
            ..AccessRecord::default()
        };
        Self { recorder, tenant: name.tenant, target, record }
    }

    pub fn end_for_lack_of_space(mut self) {
        self.record.status = FULL;
    }

    pub fn end(mut self, reply: Reply) {
        self.record.status = if reply.is_ok() { DONE } else { NO_LONGER_DUE };
        let changed = reply.ok().and_then(|answer| Changed::try_from(answer).ok());
        let (Some(changed), Expiring::Version { id, .. }) = (changed, self.target) else { return };
        if changed.version != Some(id) && changed.delete_marker {
            self.record.operation = Some("S3.CREATE.DELETEMARKER".into());
        }
    }
}

impl Drop for LogEntry<'_> {
    fn drop(&mut self) {
        self.recorder.count(self.tenant, Traffic { may_change_data: true, ..Traffic::NONE });
        self.recorder.record(self.tenant, std::mem::take(&mut self.record));
    }
}
