//! `keyfall key find`: whose key has leaked. Only its fingerprint leaves this process.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail};
use base64::prelude::{BASE64_STANDARD, Engine};
use keyfall_keys::{OuterKey, name_in_key_file};
use keyfall_proto::keys::KeyMaterial;
use keyfall_proto::operator::{FoundKey, quoted};
use keyfall_proto::view::KeyState;
use keyfall_types::Fingerprint;

use crate::client::Api;
use crate::exit;
use crate::output::{self, Output};

#[derive(clap::Args)]
#[group(required = true, multiple = false)]
pub struct Args {
    /// 32 hexadecimal digits, as `key list` and certificates show it
    fingerprint: Option<String>,
    /// A file with the key: 32 bytes, raw, in hexadecimal or in base64; or a key node's key file
    #[arg(long, value_name = "FILE")]
    file: Option<PathBuf>,
}

pub async fn run(api: &Api, args: Args, out: Output) -> Result<()> {
    let mut is_encrypted = false;
    let fingerprint = match args.file {
        Some(path) => {
            let bytes =
                std::fs::read(&path).with_context(|| format!("cannot read {}", path.display()))?;
            is_encrypted = name_in_key_file(&bytes).is_some();
            of_file(&path, &bytes)?
        }
        // The text is not echoed, since it may be the key itself.
        None => args.fingerprint.unwrap_or_default().trim().parse().map_err(|_| {
            exit::usage("a fingerprint has 32 hexadecimal digits; give a key itself with --file")
        })?,
    };
    let found: FoundKey = api.get(&format!("/keys/{fingerprint}")).await?;
    out.report(&found, || {
        let (tenant, key) = (quoted(&found.tenant), &found.key);
        let next = match key.state {
            _ if is_encrypted => "This file is from a key node or a backup, and is encrypted, so alone it \
                exposes nothing. If the root key or backup key may have leaked too, so has every \
                tenant's key: see `keyfall incident open --help`."
                .into(),
            KeyState::Active | KeyState::Retired => format!("Next: keyfall reprotect {tenant}"),
            _ if key.routine => format!(
                "That was by routine, so nothing lists what it exposed. Next: keyfall reprotect {tenant} --again"
            ),
            KeyState::Revoked => format!("Follow its job: keyfall status {tenant}"),
            KeyState::Destroyed => format!("See: keyfall certificate list {tenant}"),
        };
        let (version, state) = (key.version, output::word(&key.state));
        format!("{fingerprint} is version {version} of the key of {tenant}. It is {state}.\n{next}")
    })
}

fn of_file(path: &Path, bytes: &[u8]) -> Result<Fingerprint> {
    let path = path.display();
    match OuterKey::in_text(&keyfall_disk::decode_text(bytes).unwrap_or_default()) {
        Some(OuterKey::Root) => bail!(
            "{path} holds a key node's root key, or an early release's backup key. If a root key has \
             leaked, run `keyfall root-key rotate`. If the files that it opens may have leaked too, \
             see `keyfall incident open --help`"
        ),
        Some(OuterKey::Backup) => bail!(
            "{path} holds a backup key. If it has leaked, make new backups under a new key, and erase \
             the old ones. If a backup may have leaked too, run `keyfall incident open --backup PLACE`"
        ),
        None => fingerprint_in(bytes).with_context(|| {
            format!("{path} holds no tenant's key: 32 bytes, raw, in hexadecimal or in base64")
        }),
    }
}

fn fingerprint_in(bytes: &[u8]) -> Option<Fingerprint> {
    let text = keyfall_disk::decode_text(bytes).unwrap_or_default();
    let text = text.trim();
    let decoded = [hex::decode(text).ok(), BASE64_STANDARD.decode(text).ok(), Some(bytes.into())];
    let key = decoded.into_iter().flatten().find_map(|key: Vec<u8>| key.try_into().ok());
    let of_key = key.map(|key: [u8; 32]| keyfall_crypto::fingerprint(&KeyMaterial((&key).into())));
    of_key.or_else(|| Some(name_in_key_file(bytes)?.fingerprint))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_key_is_found_in_each_spelling_and_nothing_else_is() {
        let key = keyfall_crypto::random_material();
        let (hex, base64) = (hex::encode_upper(*key.0), BASE64_STANDARD.encode(*key.0));
        for bytes in
            [key.0.to_vec(), format!("\u{feff}{hex}\r\n").into_bytes(), base64.into_bytes()]
        {
            assert_eq!(fingerprint_in(&bytes), Some(keyfall_crypto::fingerprint(&key)));
        }
        assert_eq!(fingerprint_in(&key.0[1..]), None);
        assert_eq!(fingerprint_in(b""), None);
    }
}
