//! A tenant is deleted beside other faults. Once that has succeeded, nothing of it is in use or on a disk.

use anyhow::Result;
use keyfall_bench::Tenant;
use keyfall_s3_client::{Client, Credentials, Endpoint};

use crate::cluster::{KeyState, Role};
use crate::context::Context;
use crate::history::now_us;
use crate::jobs::key_files;
use crate::record::fresh_body;
use crate::report::Problem;

const BUCKET: &str = "doomed";

pub async fn delete_a_tenant(context: &Context<'_>) -> Result<()> {
    let (cli, since_us) = (&context.cluster.cli, now_us());
    let (name, endpoints) = (format!("doomed-{since_us}"), context.recorder.endpoints());
    let create = async || cli.json::<Tenant>(&format!("tenant create {name}")).await;
    let keys = context.eventually("a tenant", create).await?;
    let client = |endpoint: &Endpoint, keys: &Tenant| {
        Client::new(endpoint.clone(), Credentials::new(&keys.access_key, &keys.secret_key))
    };
    let fill = async || {
        let client = client(&endpoints[rand::random_range(0..endpoints.len())], &keys);
        client.create_bucket(BUCKET).await?;
        client.put(BUCKET, "whole", fresh_body(2000)).await?;
        let upload = client.start_upload(BUCKET, "open").await?;
        Ok(client.send(upload.part(1).body(fresh_body(2000))).await?)
    };
    context.eventually("its objects", fill).await?;
    let access = match context.format().await? {
        7.. if rand::random() => super::containment::contain(context, &name, keys).await?,
        _ => keys,
    };

    context.order(&format!("tenant delete {name} --yes")).await?;
    let keys = context.keys(&name).await?;
    let mut left: Vec<String> = (keys.iter().filter(|key| key.state != KeyState::Destroyed))
        .map(|key| format!("{key:?}"))
        .collect();
    let fingerprints: Vec<String> = keys.into_iter().map(|key| key.fingerprint).collect();
    for node in context.cluster.disks() {
        let found = match node.role {
            Role::Storage => {
                context.cluster.holdings(&node).await?.iter().any(|it| it.tenant == name)
            }
            _ => !key_files::find([&node], &fingerprints).is_empty(),
        };
        // The certificate lists such a node's disk as outstanding.
        if found && !context.was_hit(&node, since_us, |_| true) {
            left.push(format!("files on {}", node.full_name()));
        }
    }
    for endpoint in endpoints {
        if client(endpoint, &access).create_bucket("revived").await.is_ok() {
            left.push(format!("access at {}", endpoint.authority()));
        }
    }
    if !left.is_empty() {
        context.find(Problem::FalseSuccess, format!("`tenant delete {name}` left {left:?}"));
    }
    context.tally("tenants deleted", 1);
    Ok(())
}
