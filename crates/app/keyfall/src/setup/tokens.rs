//! `keyfall admin-token`: who may use the admin API. Two tokens can be valid at once, so one can be
//! replaced without a gap.

use std::path::Path;
use std::sync::Once;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail, ensure};
use keyfall_admin::bodies::{AdminInfo, Done, ErrorCode, Grant, NewAdmin, Role};
use keyfall_net::pki::Trust;
use keyfall_node::read_toml;
use keyfall_proto::audit::check_admin_name;
use keyfall_proto::operator::Names;
use serde_json::json;

use super::inventory::check_name;
use super::{ClusterDir, DirArg};
use crate::client::{Api, ClientConfig, Refused, escaped};
use crate::operate::Session;
use crate::{exit, output};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Make a token, and write it to D/admin-NAME.toml. The audit shows NAME as the actor
    Add {
        name: String,
        /// A viewer reads status and evidence. A responder also re-protects, revokes keys and access
        /// keys, and suspends tenants. An admin, the default, may do everything
        #[arg(long, value_name = "viewer|responder|admin")]
        role: Option<Role>,
        /// Limit a viewer or a responder to this tenant
        #[arg(long)]
        tenant: Option<String>,
        /// End the token after this time, such as 30d
        #[arg(long, value_name = "TIME", value_parser = keyfall_types::duration::parse)]
        expires: Option<Duration>,
        #[command(flatten)]
        at: DirArg,
    },
    /// Withdraw a token. Returns once no key node accepts it
    Remove {
        name: String,
        #[command(flatten)]
        at: DirArg,
    },
    /// List the names that have a token
    List {
        /// Show each token's role, tenant and end too. This needs the cluster
        #[arg(long)]
        long: bool,
        #[command(flatten)]
        at: DirArg,
    },
}

pub async fn run(command: Command, session: &Session) -> Result<()> {
    let out = session.out;
    match command {
        Command::Add { name, role, tenant, expires, at } => {
            check_name(&name)?;
            check_admin_name(&name).map_err(exit::usage)?;
            let mut cluster = ClusterDir::open_to_change(&at.dir)?;
            let path = cluster.path().join(format!("admin-{name}.toml"));
            let expires_at = expires.map(crate::operate::date_after).transpose()?;
            let mut admin =
                NewAdmin { name: name.clone(), role, tenant, expires_at, ..NewAdmin::default() };
            let grant = cluster.grant_for(session, &admin).await?;
            // The folder does not hear of a token that the cluster withdraws.
            if cluster.inventory.admins.hash_of(&name).is_some()
                && cluster.api(session).await.is_ok_and(|(_, names)| !names.contains(&name))
            {
                cluster.inventory.admins.remove(&name);
            }
            let token = (cluster.inventory.admins.add_with(&name, grant)).with_context(|| {
                format!("{name} has a token; choose another name, or remove it")
            })?;
            let entry = cluster.inventory.admins.hash_of(&name).and_then(Grant::of_entry);
            admin.sha256 = entry.unwrap_or_default().0.into();
            let untold =
                cluster.tell(session, async |api| api.post("/admin-tokens", &admin).await).await?;
            cluster.write_client_config(&path, token)?;
            save(&cluster)?;
            if let Some(why) = untold {
                bail!(
                    "the token is in {}, but the cluster was not told: {why}\nOnce that has passed, remove the \
                     token and add it again. Meanwhile a key node accepts the token once it has its new files, \
                     unless a token of this name was removed before:\n  {}",
                    path.display(),
                    cluster.delivery()
                );
            }
            out.report(&json!({ "name": name, "config": path }), || {
                format!("Wrote {}", path.display())
            })
        }
        Command::Remove { name, at } => remove(name, &at.dir, session).await,
        Command::List { long: true, at } => {
            let (api, names) = ClusterDir::open(&at.dir)?.api(session).await?;
            let mut tokens: Vec<AdminInfo> = Vec::new();
            for name in names {
                tokens.push(api.get(&format!("/admin-tokens/{}", escaped(&name))).await?);
            }
            let row = |it: &AdminInfo| {
                let tenant = it.tenant.clone().unwrap_or_default();
                [it.name.clone(), it.role.to_string(), tenant, output::list(it.expires_at)]
            };
            out.report(&tokens, || {
                output::table(["NAME", "ROLE", "TENANT", "EXPIRES"], tokens.iter().map(row))
            })
        }
        Command::List { at, .. } => {
            let cluster = ClusterDir::open(&at.dir)?;
            let names = match cluster.api(session).await {
                Ok((_, names)) => names,
                Err(why) => {
                    eprintln!(
                        "These are only the folder's, since the cluster was not asked: {why:#}"
                    );
                    cluster.inventory.admins.names().map(String::from).collect()
                }
            };
            out.report(&names, || names.join("\n"))
        }
    }
}

async fn remove(name: String, dir: &Path, session: &Session) -> Result<()> {
    let mut cluster = ClusterDir::open_to_change(dir)?;
    cluster.inventory.admins.check_removal(&name).map_err(|why| anyhow!(why))?;
    let path = format!("/admin-tokens/{}", escaped(&name));
    let is_in_folder = cluster.inventory.admins.hash_of(&name).is_some();
    let withdraw = async |api: &Api| match api.delete(&path).await {
        // The cluster was never told of it, but another key node may have been given it.
        // So the name gets a token that nobody has, and that is withdrawn.
        Err(error) if is_in_folder && refusal(&error) == Some(ErrorCode::NotFound) => {
            let admin =
                NewAdmin { name: name.clone(), sha256: "0".repeat(64), ..NewAdmin::default() };
            api.post::<Done>("/admin-tokens", &admin).await?;
            api.delete(&path).await
        }
        answer => answer,
    };
    let mut lasting = Ok(());
    let order = async |api: &Api| withdraw(api).await.inspect(|_| lasting = api.check_lasting());
    let untold = cluster.tell(session, order).await?;
    if is_in_folder {
        cluster.inventory.admins.remove(&name);
        save(&cluster)?;
    }
    if let Some(why) = untold {
        let meanwhile = is_in_folder.then(|| {
            format!(
                " A key node that gets its new files refuses the folder's token of {name} at \
                         once, and tells control when it can:\n  {}",
                cluster.delivery()
            )
        });
        bail!(
            "the token of {name} is gone from the folder, but key nodes MAY STILL ACCEPT IT: {why}\n\
                     Run this again once that has passed.{}",
            meanwhile.unwrap_or_default()
        );
    }
    session
        .out
        .report(&json!({ "name": name }), || format!("No key node accepts the token of {name}"))?;
    lasting
}

fn save(cluster: &ClusterDir) -> Result<()> {
    cluster.inventory.key_nodes().try_for_each(|node| cluster.refresh(node, None))?;
    cluster.save()
}

impl ClusterDir {
    /// Only the cluster knows a tenant's id.
    async fn grant_for(&self, session: &Session, admin: &NewAdmin) -> Result<Grant> {
        let mut tenant = None;
        if let Some(name) = &admin.tenant {
            let names: Names = self.api(session).await?.0.get("/audit/names").await?;
            let id = names.tenants_called(name).pop();
            tenant = Some(id.with_context(|| format!("no tenant is named {name:?}"))?);
        }
        let grant =
            Grant { role: admin.role.unwrap_or_default(), tenant, expires_at: admin.expires_at };
        grant.check().map(|()| grant).map_err(exit::usage)
    }

    /// The caller's admin config, unless that is only a `KEYFALL_CONFIG` left over from another cluster.
    fn own_config<'a>(&self, session: &'a Session) -> Result<Option<&'a Path>> {
        let Some(path) = session.config.as_deref() else { return Ok(None) };
        let check = || {
            let ClientConfig { token, ca, .. } = read_toml(path)?;
            ensure!(
                self.inventory.admins.holder(&token).is_some()
                    || Trust::load(&path.with_file_name("").join(ca))?
                        .shares_a_ca_with(&Trust::load(&self.trust_path())?),
                "{} is not an admin config of the cluster in {}",
                path.display(),
                self.path().display()
            );
            Ok(Some(path))
        };
        let is_inherited = std::env::var_os("KEYFALL_CONFIG").is_some_and(|it| it == path);
        check().or_else(|error| if is_inherited { Ok(None) } else { Err(error) })
    }

    /// This cluster's API and its admins. The audit names the token's holder, so one from the folder is
    /// used only if the caller has none.
    pub(super) async fn api(&self, session: &Session) -> Result<(Api, Vec<String>)> {
        let open = async |config: &Path| {
            let api = Api::open(Some(config))?;
            api.get("/admin-tokens").await.map(|admins| (api, admins))
        };
        if let Some(config) = self.own_config(session)? {
            return open(config).await;
        }
        for config in self.client_configs()? {
            match open(&config).await {
                Err(error) if refuses_token(&error) => {}
                opened => {
                    static TELL: Once = Once::new();
                    TELL.call_once(|| eprintln!("Using the token in {}.", config.display()));
                    return opened;
                }
            }
        }
        bail!("it accepts no token in the folder; name an admin config with --config")
    }

    /// The folder can be changed while the cluster is down or older. Then this returns why it was not told.
    pub(super) async fn tell(
        &self,
        session: &Session,
        order: impl AsyncFnOnce(&Api) -> Result<Done>,
    ) -> Result<Option<String>> {
        self.own_config(session)?;
        let error = match self.api(session).await {
            Ok((api, _)) => match order(&api).await {
                Ok(Done {}) => return Ok(None),
                Err(error)
                    if matches!(
                        refusal(&error),
                        Some(ErrorCode::Invalid | ErrorCode::NotFound)
                    ) =>
                {
                    return Err(error);
                }
                Err(error) => error,
            },
            Err(error) if refuses_token(&error) => return Err(error),
            Err(error) => error,
        };
        Ok(Some(format!("{error:#}")))
    }
}

fn refuses_token(error: &anyhow::Error) -> bool {
    matches!(refusal(error), Some(ErrorCode::Unauthorized | ErrorCode::Forbidden))
}

fn refusal(error: &anyhow::Error) -> Option<ErrorCode> {
    error.downcast_ref().map(|Refused(error)| error.code)
}
