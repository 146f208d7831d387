//! Finds the source's credentials where AWS's tools do: in the environment, or in a profile.
//!
//! It asks no metadata service, and runs no program.

use std::env;
use std::fs;
use std::path::PathBuf;

use anyhow::{Context, Result, anyhow};
use configparser::ini::Ini;
use keyfall_disk::read_text;
use keyfall_s3_client::{Client, Credentials, Endpoint};

/// Where Debian, Red Hat and the others keep the certificates of public CAs.
const ROOT_FILES: [&str; 3] =
    ["/etc/ssl/certs/ca-certificates.crt", "/etc/pki/tls/certs/ca-bundle.crt", "/etc/ssl/cert.pem"];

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

pub fn source_client(url: &str) -> Result<Client> {
    let profile = variable("AWS_PROFILE").unwrap_or("default".into());
    let files = [
        read_file("AWS_SHARED_CREDENTIALS_FILE", "credentials")?,
        read_file("AWS_CONFIG_FILE", "config")?,
    ];
    let in_profile = |name: &str| {
        files.iter().find_map(|file| {
            file.get(&profile, name).or_else(|| file.get(&format!("profile {profile}"), name))
        })
    };
    let keys_in = |setting: &dyn Fn(&str) -> Option<String>| {
        let keys =
            Credentials::new(&setting("aws_access_key_id")?, &setting("aws_secret_access_key")?);
        Some(keys.with_session_token(setting("aws_session_token").as_deref()))
    };
    let keys = keys_in(&|name| variable(&name.to_uppercase())).or_else(|| keys_in(&in_profile));
    let keys = keys.with_context(|| {
        format!("the source needs AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or keys in the profile {profile:?}")
    })?;
    let region = variable("AWS_REGION").or_else(|| variable("AWS_DEFAULT_REGION"));
    let region = region.or_else(|| in_profile("region")).unwrap_or("us-east-1".into());
    let roots = match variable("AWS_CA_BUNDLE").or_else(|| in_profile("ca_bundle")) {
        Some(path) => read_text(path.as_ref())
            .with_context(|| format!("cannot read the CA bundle {path}"))?
            .into(),
        None => public_roots(),
    };
    Ok(Client::new(Endpoint::with_ca(url, Some(&roots))?, keys.in_region(&region)))
}
