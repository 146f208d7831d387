//! A key service for other crates' tests: real wraps and refusals, but no files, lease or audit.

use std::collections::BTreeMap;
use std::sync::Arc;

use keyfall_crypto::{TenantKey, derive_secret, digest};
use keyfall_member::Member;
use keyfall_net::{Net, Request};
use keyfall_proto::keys::{
    AccessSecret, Bulk, CustodianUnwrap, Envelope, KeyError, KeyMaterial, Keys, Mint, MintReply,
    Purpose, Secret, Unwrap, UnwrapPath, UnwrapReply,
};
use keyfall_proto::view::{ClusterView, LiveKey, Membership, Node, NodeKind, Tenant};
use keyfall_types::{Incarnation, KeyVersion, NodeId, Revision, Start, TenantId};
use parking_lot::Mutex;

/// Keys follow from their names, so several fakes agree without talking to each other.
#[derive(Clone)]
pub struct FakeKeyService {
    me: NodeId,
    member: Member,
    counts: Arc<Mutex<Counts>>,
}

#[derive(Default)]
struct Counts {
    calls: u64,
    custodian_unwraps: BTreeMap<Purpose, u64>,
}

impl FakeKeyService {
    /// Answers on `net` by the view of `member`, which may be any node's.
    pub fn serve(net: &Net, member: Member) -> Self {
        let fake = Self { me: net.me(), member, counts: Arc::default() };
        fake.on(net, Self::mint);
        fake.on(net, |fake, Bulk(mint)| fake.mint(mint));
        fake.on(net, |fake, unwrap: Unwrap| fake.unwrap(unwrap, UnwrapPath::Routine));
        fake.on(net, |fake, Bulk(unwrap): Bulk<Unwrap>| fake.unwrap(unwrap, UnwrapPath::Routine));
        fake.on(net, Self::custodian_unwrap);
        fake.on(net, |fake, Bulk(unwrap)| fake.custodian_unwrap(unwrap));
        fake.on(net, async |_, asked: AccessSecret| Ok(Self::secret(&asked.access_key)));
        fake
    }

    /// A view with these voters and one tenant, whose versions below `active` are revoked.
    pub fn view(key_nodes: &[NodeId], id: TenantId, active: u32) -> ClusterView {
        let node = |id| Node {
            name: format!("k{id}"),
            kind: NodeKind::KeyVoter,
            address: String::new(),
            zone: String::new(),
            incarnation: Incarnation::FIRST,
            start: Start(1),
            membership: Membership::Member,
            up: true,
        };
        let key = |version| LiveKey { fingerprint: Default::default(), revoked: version < active };
        let tenant = Tenant {
            name: "acme".into(),
            active: KeyVersion(active),
            live_keys: (1..=active).map(|version| (KeyVersion(version), key(version))).collect(),
            ..Tenant::default()
        };
        ClusterView {
            revision: Revision(active.into()),
            nodes: key_nodes.iter().map(|&id| (id, node(id))).collect(),
            tenants: [(id, Arc::new(tenant))].into_iter().collect(),
            ..ClusterView::default()
        }
    }

    pub fn tenant_key(tenant: TenantId, version: KeyVersion) -> TenantKey {
        let material = KeyMaterial((&digest(format!("{tenant}/{version}").as_bytes()).0).into());
        TenantKey::new(tenant, version, &material)
    }

    pub fn secret(access_key: &str) -> Secret {
        Secret(derive_secret(&KeyMaterial::default(), access_key, &[0; 16]))
    }

    pub fn calls(&self) -> u64 {
        self.counts.lock().calls
    }

    /// How many revoked keys were released for `purpose`.
    pub fn custodian_unwraps(&self, purpose: Purpose) -> u64 {
        self.counts.lock().custodian_unwraps.get(&purpose).copied().unwrap_or(0)
    }

    fn on<R: Request, Fut: Future<Output = R::Reply> + Send + 'static>(
        &self,
        net: &Net,
        answer: impl Fn(Self, R) -> Fut + Send + Sync + 'static,
    ) {
        let fake = self.clone();
        net.handle(move |_, request| {
            fake.counts.lock().calls += 1;
            answer(fake.clone(), request)
        });
    }

    async fn mint(self, mint: Mint) -> MintReply {
        let view = self.member.catch_up(mint.revision).await;
        let tenant = view.tenants.get(&mint.tenant).filter(|tenant| tenant.active >= mint.at_least);
        let active = tenant.ok_or_else(|| KeyError::unavailable("no such key version"))?.active;
        let keys = Self::tenant_key(mint.tenant, active).mint(&mint.chunks, self.me);
        Ok(Keys { keys, revision: view.revision })
    }

    async fn unwrap(self, unwrap: Unwrap, path: UnwrapPath) -> UnwrapReply {
        let view = self.member.catch_up(unwrap.revision).await;
        let open = |envelope: &Envelope| {
            path.admits(view.key_state(envelope.tenant, envelope.version))?;
            Self::tenant_key(envelope.tenant, envelope.version)
                .unwrap(envelope.chunk, &envelope.wrapped)
        };
        Ok(Keys { keys: unwrap.envelopes.iter().map(open).collect(), revision: view.revision })
    }

    async fn custodian_unwrap(self, asked: CustodianUnwrap) -> UnwrapReply {
        let answer =
            self.clone().unwrap(asked.unwrap, UnwrapPath::Custodian(asked.purpose)).await?;
        let released = answer.keys.iter().flatten().count() as u64;
        *self.counts.lock().custodian_unwraps.entry(asked.purpose).or_default() += released;
        Ok(answer)
    }
}
