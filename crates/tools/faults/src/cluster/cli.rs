//! Running `keyfall` and other programs.

use std::ffi::OsStr;
use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use parking_lot::Mutex;
use serde::de::DeserializeOwned;
use tokio::process::Command;

/// A command that takes longer is ended. Those that wait for a job are safe to repeat.
const COMMAND_TIMEOUT: Duration = Duration::from_secs(150);
pub const EXIT_NOT_SAFE_YET: i32 = 3;

/// The `keyfall` binary, aimed at one dev cluster.
pub struct Cli {
    binary: Mutex<PathBuf>,
    pub dir: PathBuf,
}

pub struct Outcome {
    pub code: Option<i32>,
    pub stdout: Vec<u8>,
    stderr: Vec<u8>,
    description: String,
}

impl Cli {
    pub fn new(binary: &Path, dir: PathBuf) -> Self {
        Self { binary: Mutex::new(binary.to_owned()), dir }
    }

    /// Replaces the operator's own binary.
    pub fn install(&self, binary: &Path) {
        binary.clone_into(&mut self.binary.lock());
    }

    pub fn binary(&self) -> PathBuf {
        self.binary.lock().clone()
    }

    /// `line` is split at spaces, so paths go in through `Command::arg`.
    pub fn command(&self, line: &str) -> Command {
        self.command_of(&self.binary(), line)
    }

    pub fn command_of(&self, binary: &Path, line: &str) -> Command {
        let mut command = Command::new(binary);
        command.args(line.split_whitespace()).env("KEYFALL_CONFIG", self.dir.join("admin.toml"));
        if ["dev ", "pki ", "node add "].iter().any(|start| line.starts_with(start)) {
            command.arg("--dir").arg(&self.dir);
        }
        command
    }

    pub async fn run(&self, line: &str) -> Result<Vec<u8>> {
        execute(&mut self.command(line)).await?.success()
    }

    pub async fn json<T: DeserializeOwned>(&self, line: &str) -> Result<T> {
        execute(self.command(line).arg("--json")).await?.json()
    }

    pub async fn json_lines<T: DeserializeOwned>(&self, line: &str) -> Result<Vec<T>> {
        let printed = execute(self.command(line).arg("--json")).await?.success()?;
        Ok(serde_json::Deserializer::from_slice(&printed).into_iter().collect::<Result<_, _>>()?)
    }

    pub async fn keys(&self, tenant: &str) -> Result<Vec<KeyVersion>> {
        self.json(&format!("key list {tenant}")).await
    }

    pub async fn inspect(&self, data_dir: &Path) -> Result<Vec<Holding>> {
        execute(self.command("inspect --json").arg(data_dir)).await?.json()
    }
}

#[derive(Debug, serde::Deserialize)]
pub struct Holding {
    pub tenant: String,
    pub key_version: u32,
    pub copies: u64,
    pub bytes: u64,
}

#[derive(Clone, Debug, serde::Deserialize)]
pub struct KeyVersion {
    pub version: u32,
    pub state: KeyState,
    pub fingerprint: String,
}

/// In the order of a version's life.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, serde::Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum KeyState {
    Active,
    Retired,
    Revoked,
    Destroyed,
}

impl Outcome {
    pub fn success(self) -> Result<Vec<u8>> {
        ensure!(self.code == Some(0), self.description);
        Ok(self.stdout)
    }

    pub fn printed(&self) -> String {
        String::from_utf8_lossy(&[&self.stdout[..], &self.stderr].concat()).into_owned()
    }

    fn json<T: DeserializeOwned>(self) -> Result<T> {
        let description = self.description.clone();
        serde_json::from_slice(&self.success()?).context(description)
    }
}

pub async fn execute(command: &mut Command) -> Result<Outcome> {
    let words: Vec<_> = command.as_std().get_args().map(OsStr::to_string_lossy).collect();
    let line = format!(
        "`{} {}`",
        Path::new(command.as_std().get_program()).file_name().unwrap_or_default().display(),
        words.join(" ")
    );
    let output = tokio::time::timeout(
        COMMAND_TIMEOUT,
        command.stdin(Stdio::null()).kill_on_drop(true).output(),
    )
    .await;
    let output = output
        .with_context(|| format!("{line} hangs"))?
        .with_context(|| format!("cannot run {line}"))?;
    let printed =
        [&output.stdout[output.stdout.len().saturating_sub(600)..], &output.stderr].concat();
    let printed = String::from_utf8_lossy(&printed);
    let last_lines: Vec<&str> = printed.lines().rev().take(4).collect();
    let said = last_lines.into_iter().rev().collect::<Vec<_>>().join(" | ");
    let description = format!("{line} ended with {}: {said}", output.status);
    Ok(Outcome {
        code: output.status.code(),
        stdout: output.stdout,
        stderr: output.stderr,
        description,
    })
}
