//! The tenants that a command acts on.

use std::collections::BTreeSet;

use anyhow::{Result, bail};
use keyfall_admin::bodies::Which;
use keyfall_proto::operator::TenantSummary;
use serde::Serialize;

use crate::client::Api;
use crate::output::{self, Output};

/// One or more tenants, or all.
#[derive(clap::Args)]
#[group(required = true, multiple = false)]
pub struct TenantsArg {
    #[arg(value_name = "TENANT", value_parser = tenant_name())]
    pub(super) tenants: Vec<String>,
    /// Every tenant
    #[arg(long)]
    pub(super) all: bool,
}

pub fn tenant_name() -> clap::builder::NonEmptyStringValueParser {
    clap::builder::NonEmptyStringValueParser::new()
}

impl TenantsArg {
    pub(super) fn which(&self) -> Which {
        if self.all { Which::All } else { Which::Named(self.tenants.clone()) }
    }

    pub(super) fn single(&self) -> Option<&str> {
        <&[String; 1]>::try_from(&self.tenants[..]).ok().map(|[tenant]| tenant.as_str())
    }

    pub(super) fn describe(&self) -> String {
        if self.all { "EVERY tenant".into() } else { output::plain(&self.tenants.join(", ")) }
    }

    /// For a single tenant the JSON is one object, otherwise a list.
    pub(super) fn report<T: Serialize>(
        &self,
        out: Output,
        each: &[T],
        text: impl FnOnce() -> String,
    ) -> Result<()> {
        match (self.single(), each) {
            (Some(_), [only]) => out.report(only, text),
            _ => out.report(&each, text),
        }
    }

    /// Fails on a mistyped name.
    pub(super) async fn summaries(&self, api: &Api) -> Result<Vec<TenantSummary>> {
        let mut all: Vec<TenantSummary> = api.get("/tenants").await?;
        if !self.all {
            let mut named: BTreeSet<_> = self.tenants.iter().collect();
            all.retain(|summary| named.remove(&summary.tenant));
            if let Some(name) = named.first() {
                bail!("no tenant is named {name:?}; see `keyfall tenant list`");
            }
        }
        Ok(all)
    }

    /// Asks for a yes. A mistyped name fails before the question.
    pub(super) async fn confirm(&self, api: &Api, yes: bool, consequence: &str) -> Result<()> {
        if !yes {
            self.summaries(api).await?;
        }
        output::confirm(yes, consequence)
    }
}
