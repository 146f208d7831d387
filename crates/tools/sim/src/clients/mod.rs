//! S3 clients, and the checks on each answer (P1, P2, P3 and P5).

mod history;
mod load;
mod s3;

use std::collections::BTreeSet;
use std::sync::Arc;

use bytes::Bytes;
use futures::future::try_join_all;
use keyfall_proto::catalog::ObjectName;
use keyfall_s3_client::{Method, Request};
use keyfall_types::TenantId;
use tokio::sync::oneshot;
use tokio_util::task::AbortOnDropHandle;

pub use self::history::{ChangeId, Fate, History, Piece};
pub use self::s3::{Answer, Failure, elements, send};
use crate::cluster::{CHUNK_BYTES, Cluster, LOCKED_BUCKET, PLAIN_BUCKET, Storage};
use crate::oracle;

#[derive(Clone)]
pub struct Clients {
    cluster: Arc<Cluster>,
}

/// A PUT that has sent every byte, but not the end of its body. Dropping it hangs up.
pub struct OpenPut {
    pub pieces: Vec<Piece>,
    end: oneshot::Sender<()>,
    outcome: AbortOnDropHandle<Result<ChangeId, Failure>>,
}

impl OpenPut {
    pub async fn finish(self) -> Result<ChangeId, Failure> {
        _ = self.end.send(());
        self.outcome.await.unwrap_or(Err(Failure::NoAnswer))
    }
}

pub fn random_body(chunks: usize) -> Bytes {
    let bytes = (chunks * CHUNK_BYTES).saturating_sub(rand::random_range(0..CHUNK_BYTES - 16));
    let mut body = vec![0; bytes];
    rand::fill(&mut body[..]);
    body.into()
}

pub fn request(method: Method, name: &ObjectName) -> Request {
    Request::new(method, &name.bucket, &name.key)
}

fn put_request(name: &ObjectName, body: Bytes, held: bool) -> Request {
    let put = request(Method::PUT, name).digested_body(body);
    if held { put.held() } else { put }
}

impl Clients {
    /// Creates each tenant's two buckets.
    pub async fn start(cluster: &Arc<Cluster>) -> Self {
        let clients = Self { cluster: cluster.clone() };
        let first = cluster.gateways().into_iter().find(|node| node.process().is_some());
        let node = &first.and_then(|node| node.serving()).expect("every node that runs serves");
        let creations = cluster.tenants().iter().flat_map(|tenant| {
            let [plain, locked] =
                [PLAIN_BUCKET, LOCKED_BUCKET].map(|b| Request::new(Method::PUT, b, ""));
            let locked = locked.header("x-amz-bucket-object-lock-enabled", "true");
            [plain, locked].map(|create| clients.send(node, tenant.id, create))
        });
        try_join_all(creations).await.expect("a new cluster creates buckets");
        clients
    }

    /// Any request, with no check and no trace in the history.
    pub async fn send(
        &self,
        node: &Storage,
        tenant: TenantId,
        request: Request,
    ) -> Result<Answer, Failure> {
        s3::ask(node, &self.cluster.tenant(tenant).credentials, request).await
    }

    async fn change(
        &self,
        id: ChangeId,
        held: bool,
        answer: impl Future<Output = Result<Answer, Failure>>,
    ) -> Result<ChangeId, Failure> {
        let revoked = self.cluster.fences.revoked();
        let answer = answer.await;
        let mut history = self.cluster.history.lock();
        let answer = answer.inspect_err(|failure| {
            if failure.is_refusal() {
                history.refused(&id);
            }
        })?;
        history.acknowledged(&id, answer.meta);
        history.change(&id).is_held = held;
        let (pieces, fate) = (history.change(&id).pieces.clone(), history.fate_of(&id));
        drop(history);
        oracle::check_write(&self.cluster, &pieces, fate, &revoked);
        Ok(id)
    }

    pub async fn put(
        &self,
        node: &Storage,
        name: &ObjectName,
        chunks: usize,
        held: bool,
    ) -> Result<ChangeId, Failure> {
        let body = random_body(chunks);
        let id = self.cluster.history.lock().begin(name, Some(body.clone()));
        self.change(id, held, self.send(node, name.tenant, put_request(name, body, held))).await
    }

    pub fn begin_put(
        &self,
        node: &Storage,
        name: &ObjectName,
        chunks: usize,
        held: bool,
    ) -> OpenPut {
        let (body, (end, ended)) = (random_body(chunks), oneshot::channel());
        let id = self.cluster.history.lock().begin(name, Some(body.clone()));
        let (pieces, put) = (Piece::all_of(&body), put_request(name, body, held));
        let (clients, node) = (self.clone(), node.clone());
        let before_end = async {
            if ended.await.is_err() {
                std::future::pending().await
            }
        };
        let outcome = tokio::spawn(async move {
            let credentials = &clients.cluster.tenant(id.0.tenant).credentials;
            clients.change(id, held, s3::send(&node, credentials, put, Some(before_end))).await
        });
        OpenPut { pieces, end, outcome: AbortOnDropHandle::new(outcome) }
    }

    pub async fn delete(&self, node: &Storage, name: &ObjectName) -> Result<(), Failure> {
        let id = self.cluster.history.lock().begin(name, None);
        let answer = self.send(node, name.tenant, request(Method::DELETE, name));
        self.change(id, false, answer).await.map(drop)
    }

    fn to_version(&self, method: Method, id: &ChangeId) -> Request {
        let meta =
            self.cluster.history.lock().change(id).meta.clone().expect("it was acknowledged");
        request(method, &id.0).version(meta.version_id.as_deref())
    }

    /// Returns whether the version is gone. P5: a held one is not.
    pub async fn delete_version(&self, node: &Storage, id: &ChangeId) -> Result<bool, Failure> {
        // Even if it is held now, the hold may be lifted before this arrives.
        self.cluster.history.lock().change(id).may_be_deleted = true;
        let delete =
            self.to_version(Method::DELETE, id).header("x-amz-bypass-governance-retention", "true");
        match self.send(node, id.0.tenant, delete).await {
            Err(failure) if failure.status() == Some(403) => Ok(false),
            Err(failure) => Err(failure),
            Ok(_) => {
                let mut history = self.cluster.history.lock();
                assert!(!history.change(id).is_held, "P5: {id:?} was deleted under its hold");
                history.change(id).is_deleted = true;
                Ok(true)
            }
        }
    }

    pub async fn set_hold(&self, node: &Storage, id: &ChangeId, on: bool) -> Result<(), Failure> {
        self.cluster.history.lock().change(id).is_held &= on;
        let body =
            format!("<LegalHold><Status>{}</Status></LegalHold>", if on { "ON" } else { "OFF" });
        let amend = self.to_version(Method::PUT, id).query("legal-hold", "").digested_body(body);
        self.read(node, id.0.tenant, amend).await.map(drop)
    }

    /// `None` if there is no such object or version.
    async fn read(
        &self,
        node: &Storage,
        tenant: TenantId,
        request: Request,
    ) -> Result<Option<Answer>, Failure> {
        oracle::check_nothing_sound_is_called_lost(&self.cluster);
        match self.send(node, tenant, request).await {
            Err(Failure::Status(404, code, _)) => {
                assert!(code != "NoSuchBucket", "P1: a bucket is gone");
                Ok(None)
            }
            answer => answer.map(Some),
        }
    }

    /// Returns whether the object exists.
    pub async fn get(&self, node: &Storage, name: &ObjectName) -> Result<bool, Failure> {
        let began = self.cluster.history.lock().tick();
        let body =
            self.read(node, name.tenant, request(Method::GET, name)).await?.map(|got| got.body);
        self.cluster.history.lock().check_read(name, began, body.clone());
        Ok(body.is_some())
    }

    pub async fn get_version(&self, node: &Storage, id: &ChangeId) -> Result<(), Failure> {
        let was_deleted = self.cluster.history.lock().change(id).is_deleted;
        let answer = self.read(node, id.0.tenant, self.to_version(Method::GET, id)).await?;
        let mut history = self.cluster.history.lock();
        let Some(Answer { meta, body }) = answer else {
            assert!(history.fate_of(id) != Fate::Live, "P1, P5: {id:?} is gone");
            history.change(id).is_deleted = true;
            return Ok(());
        };
        let change = history.change(id);
        assert!(!was_deleted, "P2: {id:?} is back");
        assert!(change.body == Some(body), "P1: {id:?} read back as other bytes");
        assert!(meta.held || !change.is_held, "P5: {id:?} has lost its hold");
        let first = change.meta.as_mut().expect("it was acknowledged");
        first.modified_s = first.modified_s.or(meta.modified_s);
        let is_same = (&first.etag, first.modified_s) == (&meta.etag, meta.modified_s);
        assert!(is_same, "P2: {id:?} was {first:?}, and is {meta:?}");
        Ok(())
    }

    /// Reads back every object and version, and lists the plain buckets. Call it when all is quiet.
    pub async fn read_everything(&self, node: &Storage) -> Result<(), Failure> {
        let history = &self.cluster.history;
        let versions: Vec<_> = history.lock().versions().collect();
        let mut names: Vec<_> = history.lock().objects.keys().cloned().collect();
        names.retain(|name| name.bucket == PLAIN_BUCKET);
        try_join_all(versions.iter().map(|id| self.get_version(node, id))).await?;
        let read_all = || try_join_all(names.iter().map(|name| self.get(node, name)));
        let (before, mut listed) = (read_all().await?, BTreeSet::new());
        for tenant in self.cluster.tenants() {
            let list = Request::new(Method::GET, PLAIN_BUCKET, "").query("list-type", "2");
            let keys = elements(&self.send(node, tenant.id, list).await?.body, "Key");
            assert!(keys.is_sorted_by(|a, b| a < b), "P2: listed {keys:?}");
            listed.extend(keys.into_iter().map(|key| (tenant.id, key)));
        }
        // A write that got no answer may apply in between.
        for ((name, before), after) in names.iter().zip(before).zip(read_all().await?) {
            let is_listed = listed.remove(&(name.tenant, name.key.clone()));
            assert!(
                [before, after].contains(&is_listed),
                "P2: {name:?} exists: {after}; is listed: {is_listed}"
            );
        }
        assert!(listed.is_empty(), "P2: nobody stored {listed:?}");
        Ok(())
    }
}
