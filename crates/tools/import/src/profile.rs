//! Finds the source's credentials where AWS's tools do: in the environment, or in a profile.
//!
//! It asks no metadata service, and runs no program.

use std::convert::Infallible;
use std::env;
use std::fs;
use std::path::PathBuf;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use anyhow::{Context, Result, anyhow};
use configparser::ini::Ini;
use keyfall_disk::read_text;
use keyfall_s3_client::{Client, Credentials, Endpoint};

use crate::Import;

/// Where Debian, Red Hat and the others keep the certificates of public CAs.
const ROOT_FILES: [&str; 3] =
    ["/etc/ssl/certs/ca-certificates.crt", "/etc/pki/tls/certs/ca-bundle.crt", "/etc/ssl/cert.pem"];

const REREAD_EVERY: Duration = Duration::from_secs(1);

fn variable(name: &str) -> Option<String> {
    env::var(name).ok().filter(|value| !value.is_empty())
}

/// In PEM. Empty if the machine has none.
pub fn public_roots() -> Vec<u8> {
    let mut files = variable("SSL_CERT_FILE").into_iter().chain(ROOT_FILES.map(String::from));
    files.find_map(|path| fs::read(path).ok()).unwrap_or_default()
}

fn read_file(path_variable: &str, usual_name: &str) -> Result<Ini> {
    let usual = || Some(env::home_dir()?.join(".aws").join(usual_name));
    let mut file = Ini::new_cs();
    file.set_inline_comment_symbols(Some(&[]));
    if let Some(path) = variable(path_variable).map(PathBuf::from).or_else(usual)
        && path.try_exists().map_err(|cause| anyhow!("cannot read {}: {cause}", path.display()))?
    {
        let text = read_text(&path).map_err(|cause| cause.to_string());
        text.and_then(|text| file.read(text))
            .map_err(|cause| anyhow!("cannot read {}: {cause}", path.display()))?;
    }
    Ok(file)
}

#[derive(PartialEq)]
struct Profile {
    access_key: String,
    secret_key: String,
    session_token: Option<String>,
    region: String,
    ca_bundle: Option<String>,
}

impl Profile {
    fn credentials(&self) -> Credentials {
        let keys = Credentials::new(&self.access_key, &self.secret_key);
        keys.with_session_token(self.session_token.as_deref()).in_region(&self.region)
    }
}

/// As in AWS's tools, the case of a section's name counts, and that of a setting's does not.
fn setting(file: &Ini, section: &str, name: &str) -> Option<String> {
    let mut settings = file.get_map_ref().get(section)?.iter();
    settings.find(|(key, _)| key.eq_ignore_ascii_case(name))?.1.clone()
}

/// Keys in the environment go first, until they have expired.
fn read_profile(have_expired: bool) -> Result<Profile> {
    let profile = variable("AWS_PROFILE").unwrap_or("default".into());
    let files = [
        read_file("AWS_SHARED_CREDENTIALS_FILE", "credentials")?,
        read_file("AWS_CONFIG_FILE", "config")?,
    ];
    let in_profile = |name: &str| {
        files.iter().find_map(|file| {
            setting(file, &profile, name)
                .or_else(|| setting(file, &format!("profile {profile}"), name))
        })
    };
    let keys_in = |setting: &dyn Fn(&str) -> Option<String>| {
        let (id, secret) = (setting("aws_access_key_id")?, setting("aws_secret_access_key")?);
        Some((id, secret, setting("aws_session_token")))
    };
    let keys = keys_in(&|name| variable(&name.to_uppercase()))
        .filter(|_| !have_expired)
        .or_else(|| keys_in(&in_profile));
    let (access_key, secret_key, session_token) = keys.with_context(|| {
        format!("the source needs AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or keys in the profile {profile:?}")
    })?;
    let region = variable("AWS_REGION").or_else(|| variable("AWS_DEFAULT_REGION"));
    let region = region.or_else(|| in_profile("region")).unwrap_or("us-east-1".into());
    let ca_bundle = variable("AWS_CA_BUNDLE").or_else(|| in_profile("ca_bundle"));
    Ok(Profile { access_key, secret_key, session_token, region, ca_bundle })
}

/// Gives the source the profile's present keys, since temporary ones may end before an import does.
pub async fn follow_profile(import: &Import) -> Infallible {
    let mut last = None;
    loop {
        tokio::time::sleep(REREAD_EVERY).await;
        let read = read_profile(import.keys_have_expired.load(Relaxed)).ok();
        // A file that is being rewritten may be read in part, but not twice alike.
        if let Some(profile) = read.as_ref().filter(|_| read == last) {
            import.source.renew(profile.credentials());
        }
        last = read;
    }
}

pub fn source_client(url: &str) -> Result<Client> {
    let profile = read_profile(false)?;
    let roots = match &profile.ca_bundle {
        Some(path) => read_text(path.as_ref())
            .with_context(|| format!("cannot read the CA bundle {path}"))?
            .into(),
        None => public_roots(),
    };
    Ok(Client::new(Endpoint::with_ca(url, Some(&roots))?, profile.credentials()))
}
