//! The endpoints and tenants under test.

use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use keyfall_s3_client::{Client, Credentials, Endpoint};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use serde::Deserialize;

use crate::args::TargetArgs;

/// A tenant's keys, as `keyfall tenant create --json` prints them.
#[derive(Clone, Deserialize)]
pub struct Tenant {
    pub access_key: String,
    pub secret_key: String,
}

#[derive(Deserialize)]
#[serde(untagged)]
enum Answer {
    One(Tenant),
    Several(Vec<Tenant>),
}

impl Tenant {
    /// Reads a file of JSON objects, or arrays of them.
    pub fn read_all(path: &Path) -> Result<Vec<Self>> {
        let text =
            std::fs::read(path).with_context(|| format!("cannot read {}", path.display()))?;
        let advice = || {
            format!("{} should hold the output of `keyfall tenant create --json`", path.display())
        };
        let tenants: Result<Vec<Answer>, _> =
            serde_json::Deserializer::from_slice(&text).into_iter().collect();
        // serde's own message may quote a secret.
        let tenants = tenants.ok().with_context(advice)?;
        let tenants: Vec<Self> = tenants
            .into_iter()
            .flat_map(|answer| match answer {
                Answer::One(tenant) => vec![tenant],
                Answer::Several(tenants) => tenants,
            })
            .collect();
        ensure!(!tenants.is_empty(), advice());
        Ok(tenants)
    }

    fn from_environment() -> Result<Self> {
        let variable = |name| {
            std::env::var(name).with_context(|| format!("give --credentials FILE, or set {name}"))
        };
        Ok(Self {
            access_key: variable("AWS_ACCESS_KEY_ID")?,
            secret_key: variable("AWS_SECRET_ACCESS_KEY")?,
        })
    }
}

/// Each load thread has its own, since a connection is driven by the thread that opened it.
pub struct Target {
    endpoints: Vec<Endpoint>,
    tenants: Vec<Credentials>,
    timeout: Duration,
}

impl Target {
    pub fn new(args: &TargetArgs) -> Result<Self> {
        // An open loop against a stalled server needs a socket for each waiting request.
        let limit = getrlimit(Resource::Nofile);
        setrlimit(Resource::Nofile, Rlimit { current: limit.maximum, ..limit })?;

        let read = |path: &Path| {
            std::fs::read(path).with_context(|| format!("cannot read {}", path.display()))
        };
        let ca = args.ca.as_deref().map(read).transpose()?;
        let endpoints = args.endpoints.iter().map(|url| Endpoint::with_ca(url, ca.as_deref()));
        let tenants = match &args.credentials {
            Some(path) => Tenant::read_all(path)?,
            None => vec![Tenant::from_environment()?],
        };
        let credentials = |keys: &Tenant| {
            Credentials::new(&keys.access_key, &keys.secret_key).in_region(&args.region)
        };
        let tenants = tenants.iter().map(credentials).collect();
        Ok(Self { endpoints: endpoints.collect::<Result<_, _>>()?, tenants, timeout: args.timeout })
    }

    pub fn tenants(&self) -> u64 {
        self.tenants.len() as u64
    }

    /// A client for a random endpoint.
    pub fn client(&self, tenant: u64) -> Client {
        let endpoint = self.endpoints[rand::random_range(0..self.endpoints.len())].clone();
        Client::new(endpoint, self.tenants[tenant as usize].clone()).with_timeout(self.timeout)
    }
}
