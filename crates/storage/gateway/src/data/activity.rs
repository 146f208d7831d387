//! Tells control of the changes that may take a tenant across its quota, so that it counts again.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use keyfall_member::Member;
use keyfall_objects::{Amendment, BucketName, HomeChange, ObjectChange};
use keyfall_proto::catalog::ObjectName;
use keyfall_proto::quota::{Activity, Usage};
use keyfall_types::{TenantId, to_marked};
use parking_lot::Mutex;
use tokio::time::sleep;

use super::Backend;

/// More than a record takes beside its object's name and attributes.
const RECORD_BYTES: usize = 200;
/// A change with no known outcome may commit after the count that it causes. So it is reported
/// again, after each of these pauses.
const PAUSES_S: [u64; 7] = [1, 2, 4, 8, 16, 32, 64];

/// The changes with no known outcome whose first pause is not over.
pub(crate) type Unsettled = Arc<Mutex<BTreeMap<TenantId, Activity>>>;

/// A change under way. It is reported as this is dropped, and so also if its client hangs up.
pub(super) struct Unreported<'a> {
    backend: &'a Backend,
    tenant: TenantId,
    activity: Activity,
    is_settled: bool,
}

impl Backend {
    /// `None` if the tenant has no quota.
    pub(super) fn report_later(
        &self,
        tenant: TenantId,
        activity: impl FnOnce() -> Activity,
    ) -> Option<Unreported<'_>> {
        self.has_quota(tenant).then(|| Unreported {
            backend: self,
            tenant,
            activity: activity(),
            is_settled: false,
        })
    }
}

impl Unreported<'_> {
    /// The change has been applied or refused.
    pub fn settle(mut self) {
        self.is_settled = true;
    }

    /// The same, if the catalog has said what it freed.
    pub fn settle_with(mut self, freed: Usage) {
        self.activity.freed = Some(freed);
        self.settle();
    }
}

impl Drop for Unreported<'_> {
    fn drop(&mut self) {
        let Backend { member, unsettled, .. } = self.backend;
        report(member, self.tenant, self.activity);
        if !self.is_settled {
            let begin = || {
                tokio::spawn(keep_reporting(member.clone(), unsettled.clone(), self.tenant));
                Activity::default()
            };
            unsettled.lock().entry(self.tenant).or_insert_with(begin).add(self.activity);
        }
    }
}

async fn keep_reporting(member: Member, unsettled: Unsettled, tenant: TenantId) {
    let mut gathered = None;
    for pause in PAUSES_S.map(Duration::from_secs) {
        sleep(pause).await;
        let take = || unsettled.lock().remove(&tenant).unwrap_or_default();
        report(&member, tenant, *gathered.get_or_insert_with(take));
    }
}

fn report(member: &Member, tenant: TenantId, activity: Activity) {
    member.update_load(|load| load.activity.entry(tenant).or_default().add(activity));
}

pub(super) fn of_bucket(bucket: &BucketName, change: &HomeChange) -> Activity {
    let bytes = (RECORD_BYTES + 2 * bucket.name.len() + to_marked(change).len()) as u64;
    // A setting may replace a larger one.
    let has_deleted =
        !matches!(change.without_author(), HomeChange::Create { .. } | HomeChange::BeginImport(()));
    Activity { added: Usage { bytes, objects: 0 }, has_deleted, freed: None }
}

pub(super) fn of_object(name: &ObjectName, change: &ObjectChange) -> Activity {
    let record = (RECORD_BYTES + name.bucket.len() + name.key.len()) as u64;
    let (bytes, objects) = match change {
        ObjectChange::Put { body, attributes, .. } => {
            (body.written.size().max(record + to_marked(attributes).len() as u64), 1)
        }
        ObjectChange::PutPart { body, .. } => (record + body.written.size(), 0),
        ObjectChange::StartUpload { attributes, .. } => {
            (record + to_marked(attributes).len() as u64, 0)
        }
        ObjectChange::Amend { amendment: Amendment::Tags(tags), .. } => {
            (to_marked(tags).len() as u64, 0)
        }
        ObjectChange::CompleteUpload { .. } => (0, 1),
        ObjectChange::Delete { version: None, .. } => (record, 0),
        _ => (0, 0),
    };
    let has_deleted = matches!(
        change,
        ObjectChange::Delete { .. }
            | ObjectChange::AbortUpload(_)
            | ObjectChange::CompleteUpload { .. }
    );
    Activity { added: Usage { bytes, objects }, has_deleted, freed: None }
}
