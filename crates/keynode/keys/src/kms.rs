//! An outside KMS or HSM, reached through two programs that the operator names.

use std::io;
use std::path::PathBuf;
use std::process::Stdio;
use std::time::Duration;

use keyfall_crypto::fingerprint;
use keyfall_proto::keys::KeyMaterial;
use keyfall_types::Fingerprint;
use rustix::process::{Pid, Signal, kill_process_group};
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWriteExt};
use tokio::process::{Child, Command};
use zeroize::Zeroizing;

const MAX_OUTPUT_BYTES: usize = 64 << 10;
const MAX_QUOTED_CHARS: usize = 500;

/// A key node's `[kms]` table. Each program reads its standard input and writes its standard output.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Kms {
    /// Turns the 32 bytes of a root key into any bytes.
    #[serde(default)]
    wrap: Vec<String>,
    /// Turns those back.
    #[serde(default)]
    unwrap: Vec<String>,
    /// New root keys are not wrapped.
    #[serde(default)]
    pub(crate) leave: bool,
    #[serde(default = "default_timeout", with = "keyfall_types::duration")]
    timeout: Duration,
    /// Where the programs run.
    #[serde(skip)]
    pub dir: PathBuf,
}

fn default_timeout() -> Duration {
    Duration::from_secs(30)
}

impl Kms {
    /// A node that leaves its KMS may have lost it, and then has no programs to name.
    pub fn is_complete(&self) -> bool {
        self.leave || !self.wrap.is_empty() && !self.unwrap.is_empty()
    }

    /// What it returns has been unwrapped once, so files may be sealed under the key.
    pub(crate) async fn wrap(&self, key: &KeyMaterial) -> io::Result<Vec<u8>> {
        let wrapped = self.call("wrap", &self.wrap, &*key.0).await?;
        if wrapped.is_empty() || wrapped.windows(key.0.len()).any(|bytes| bytes == *key.0) {
            return Err(io::Error::other("`kms.wrap` wrote nothing, or the key as it was"));
        }
        self.unwrap(&wrapped, fingerprint(key)).await?;
        Ok(wrapped.to_vec())
    }

    pub(crate) async fn unwrap(&self, wrapped: &[u8], key: Fingerprint) -> io::Result<KeyMaterial> {
        let output = self.call("unwrap", &self.unwrap, wrapped).await?;
        let material = <&[u8; 32]>::try_from(&output[..]).map(|bytes| KeyMaterial(bytes.into()));
        material.ok().filter(|material| fingerprint(material) == key).ok_or_else(|| {
            io::Error::other(format!(
                "`kms.unwrap` wrote {} bytes that are not the root key; it must use the key that \
                 `kms.wrap` used, and write only the 32 bytes that that read",
                output.len()
            ))
        })
    }

    /// An error names no argument, since one may be a PIN.
    async fn call(&self, field: &str, line: &[String], input: &[u8]) -> io::Result<Secret> {
        let Some((program, arguments)) = line.split_first() else {
            return Err(io::Error::other(format!("`kms.{field}` names no program")));
        };
        let mut command = Command::new(program);
        command.args(arguments).current_dir(&self.dir);
        let why = match tokio::time::timeout(self.timeout, run(command, input)).await {
            Ok(Ok(output)) => return Ok(output),
            Ok(Err(error)) => format!("failed: {error}"),
            Err(_) => format!("did not answer within {:?}", self.timeout),
        };
        Err(io::Error::other(format!("`kms.{field}` ({program}) {why}")))
    }
}

type Secret = Zeroizing<Vec<u8>>;

/// Ends a script's own children with it.
struct Group(Child);

impl Drop for Group {
    fn drop(&mut self) {
        if let Some(leader) = self.0.id().and_then(|id| Pid::from_raw(id as i32)) {
            _ = kill_process_group(leader, Signal::KILL);
        }
    }
}

async fn run(mut command: Command, input: &[u8]) -> io::Result<Secret> {
    command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped()).process_group(0);
    let Group(child) = &mut Group(command.spawn()?);
    let (mut stdin, stdout, stderr) = (
        child.stdin.take().expect("it is piped"),
        child.stdout.take().expect("it is piped"),
        child.stderr.take().expect("it is piped"),
    );
    // A program that ends without reading is judged by its exit code.
    let write = async move { stdin.write_all(input).await.or(Ok(())) };
    let ((), output, said) = tokio::try_join!(write, read(stdout), read(stderr))?;
    let status = child.wait().await?;
    if status.success() {
        return Ok(output);
    }
    let said = Vec::from_iter(String::from_utf8_lossy(&said).split_whitespace()).join(" ");
    let said = String::from_iter(said.chars().take(MAX_QUOTED_CHARS));
    Err(io::Error::other(format!("{status}, saying {said:?}")))
}

async fn read(pipe: impl AsyncRead + Unpin) -> io::Result<Secret> {
    // Sized once, so that growing leaves no copy behind.
    let mut bytes = Zeroizing::new(Vec::with_capacity(2 * MAX_OUTPUT_BYTES));
    if pipe.take(MAX_OUTPUT_BYTES as u64 + 1).read_to_end(&mut bytes).await? > MAX_OUTPUT_BYTES {
        return Err(io::Error::other(format!("it wrote over {MAX_OUTPUT_BYTES} bytes")));
    }
    Ok(bytes)
}

#[cfg(test)]
mod tests {
    use keyfall_crypto::random_material;

    use super::*;

    fn kms(wrap: &str, unwrap: &str) -> Kms {
        let [wrap, unwrap] = [wrap, unwrap].map(|it| ["sh", "-c", it].map(String::from).into());
        Kms { wrap, unwrap, leave: false, timeout: default_timeout(), dir: "/".into() }
    }

    #[tokio::test]
    async fn a_key_is_taken_only_if_it_is_hidden_and_comes_back() {
        let key = random_material();
        kms("base64", "base64 -d").wrap(&key).await.unwrap();
        for (kms, words) in [
            (kms("cat", "cat"), "the key as it was"),
            (kms("true", "true"), "wrote nothing"),
            (kms("base64", "cat"), "45 bytes that are not the root key"),
            (kms("base64", "head -c 32"), "32 bytes that are not the root key"),
            (kms("yes", "cat"), "wrote over 65536 bytes"),
            (kms("base64", "echo it is sealed >&2; exit 2"), "2, saying \"it is sealed\""),
            (Kms { wrap: Vec::new(), ..kms("", "") }, "names no program"),
            (Kms { wrap: vec!["./absent".into()], ..kms("", "") }, "(./absent) failed: No such"),
        ] {
            let error = kms.wrap(&key).await.unwrap_err().to_string();
            assert!(error.contains(words), "{error}");
        }
    }

    #[tokio::test]
    async fn a_script_that_hangs_is_ended_with_its_children() {
        let dir = tempfile::tempdir().unwrap();
        let mut kms = kms("flock held sleep 600; true", "cat");
        (kms.dir, kms.timeout) = (dir.path().into(), Duration::from_secs(3));
        let error = kms.wrap(&random_material()).await.unwrap_err().to_string();
        assert_eq!(error, "`kms.wrap` (sh) did not answer within 3s");
        let mut take = Command::new("flock");
        take.args(["--timeout", "30", "held", "true"]).current_dir(&dir);
        assert!(take.status().await.unwrap().success());
    }
}
