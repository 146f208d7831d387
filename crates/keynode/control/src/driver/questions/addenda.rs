//! Serving the addenda to certificates.

use std::sync::Arc;
use std::time::Duration;

use keyfall_proto::operator::{
    Administer, Administration, ListAddenda, RecordDestroyedDisk, SignAddendum,
};
use tokio::time::timeout;

use crate::driver::service::Service;
use crate::state::Command;

const CATCH_UP_WAIT: Duration = Duration::from_secs(5);

impl Service {
    pub fn serve_addenda(self: &Arc<Self>) {
        self.handle(|service, _, ListAddenda { tenant, serial }| async move {
            let state = service.read().await?;
            let all = state.evidence.serials_of(state.tenant_named(&tenant)?);
            let chosen = all.iter().filter(|it| serial.is_none_or(|only| only == **it));
            Ok(chosen.flat_map(|serial| state.worded_addenda(*serial)).collect())
        });
        self.handle(|service, _, SignAddendum { serial, addendum }| async move {
            let is_known = service.replica.wait_until(|state| {
                state.evidence.addenda_of(serial).len() >= addendum
                    && !state.evidence.uncertified().contains(&serial)
            });
            timeout(CATCH_UP_WAIT, is_known).await.ok()?;
            let all = service.replica.state().worded_addenda(serial);
            let contents = all.iter().find(|it| it.addendum == addendum)?;
            Some(keyfall_evidence::certificate::signature(contents, &service.net.identity()?))
        });
        self.handle(|service, _, RecordDestroyedDisk(order, word)| async move {
            let listing = service.read().await?.certificates_with(&word)?;
            if let Some(order) = order {
                let change = Administration::DestroyedDisk(word);
                service.commit(Command::Administer(Administer { order, change })).await?;
                service.await_audit().await;
            }
            Ok(listing.into_iter().map(|(serial, _)| serial).collect())
        });
    }
}
