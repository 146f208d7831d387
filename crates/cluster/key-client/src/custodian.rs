//! Keys of revoked versions. Each release is audited, and none is ever cached.

use keyfall_member::Member;
use keyfall_net::Net;
use keyfall_proto::keys::{DataKey, Envelope, KeyError, Purpose, UnwrapPath};

use crate::batcher::Batcher;
use crate::client::unwrap_fitting;
use crate::router::{Route, Router};

#[derive(Clone)]
pub struct CustodianKeys {
    router: Router,
    reads: Batcher,
}

impl CustodianKeys {
    /// `net` must have the custodian's identity; key nodes refuse any other.
    pub fn new(net: Net, member: Member) -> Self {
        let router = Router::new(net, member);
        router.keep_links_to_sharers();
        let reads = Batcher::start(router.clone(), UnwrapPath::Custodian(Purpose::Read));
        Self { router, reads }
    }

    pub async fn unwrap_for_read(&self, envelope: Envelope) -> Result<DataKey, KeyError> {
        self.reads.unwrap(envelope).await
    }

    /// As [`crate::KeyClient::unwrap_fitting`].
    pub async fn unwrap_fitting(
        &self,
        envelope: Envelope,
        purpose: Purpose,
        fits: impl FnMut(&DataKey) -> bool,
    ) -> Result<DataKey, KeyError> {
        unwrap_fitting(&self.router, envelope, UnwrapPath::Custodian(purpose), fits).await
    }

    pub async fn unwrap_many(
        &self,
        envelopes: Vec<Envelope>,
        purpose: Purpose,
    ) -> Result<Vec<Result<DataKey, KeyError>>, KeyError> {
        let route = if purpose == Purpose::Read { Route::FOREGROUND } else { Route::BULK };
        self.router.unwrap(&envelopes, UnwrapPath::Custodian(purpose), route).await
    }
}
