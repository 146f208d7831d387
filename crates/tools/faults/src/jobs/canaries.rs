//! Objects of a tenant with no other traffic, so that we know which unwraps its audit must show.

use anyhow::Result;
use bytes::Bytes;

use crate::context::Context;
use crate::record::{LARGE_BYTES, fresh_body};
use crate::report::Problem;

pub const BUCKET: &str = "canaries";
const COUNT: usize = 8;

/// Each is one chunk.
pub struct Canaries {
    tenant: &'static str,
    objects: Vec<(String, Bytes)>,
}

impl Canaries {
    /// Also reads them through the first node, so that their holders have their data keys cached.
    pub async fn write(context: &Context<'_>, tenant: &'static str) -> Result<Self> {
        let client = || context.client(tenant);
        context.eventually("a bucket", async || Ok(client().create_bucket(BUCKET).await?)).await?;
        let bytes = if context.round.options.code.is_some() { LARGE_BYTES.start } else { 2000 };
        let fresh = |_| (format!("{:016x}", rand::random::<u64>()), fresh_body(bytes));
        let canaries = Self { tenant, objects: (0..COUNT).map(fresh).collect() };
        let write = async |(key, body): &(String, Bytes)| {
            let put = async || Ok(client().put(BUCKET, key, body.clone()).await?);
            context.eventually("a write", put).await?;
            let first = context.client_of(tenant, &context.recorder.endpoints()[..1]);
            // That node may be down, which only makes the check weaker.
            let _ = first.get(BUCKET, key, None).await;
            anyhow::Ok(())
        };
        futures::future::try_join_all(canaries.objects.iter().map(write)).await?;
        Ok(canaries)
    }

    /// They were written before the tenant's newest job, so that job exposed each.
    pub async fn confirm_exposed(&self, context: &Context<'_>) -> Result<()> {
        let line = format!("exposure {} --json", self.tenant);
        let listed =
            context.eventually("`exposure`", async || context.cluster.cli.run(&line).await).await?;
        let listed = String::from_utf8_lossy(&listed);
        if let Some((key, _)) = self.objects.iter().find(|(key, _)| !listed.contains(key)) {
            context.find(Problem::BadEvidence, format!("`{line}` leaves out {key}"));
        }
        context.tally("exposed objects", self.objects.len() as u64);
        Ok(())
    }

    /// Avoids the first node, whose cache of chunks needs no key. Returns how many chunks it read.
    pub async fn read(&self, context: &Context<'_>) -> Result<u64> {
        let tenant = self.tenant;
        let client = || context.client_of(tenant, &context.recorder.endpoints()[1..]);
        let read = async |(key, body): &(String, Bytes)| {
            let get = async || Ok(client().get(BUCKET, key, None).await?);
            if context.eventually("a read", get).await?.body != body {
                context.find(Problem::WrongAnswer, format!("{tenant}'s {key} has changed"));
            }
            anyhow::Ok(())
        };
        Ok(futures::future::try_join_all(self.objects.iter().map(read)).await?.len() as u64)
    }
}
