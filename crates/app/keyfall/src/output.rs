//! Reports go to standard output, as text or JSON. Progress and questions go to standard error.

use std::fmt::Display;
use std::io::{self, ErrorKind, IsTerminal, Write};
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use anyhow::{Result, bail};
use serde::Serialize;

use crate::exit;

static READER_GONE: AtomicBool = AtomicBool::new(false);

#[derive(Clone, Copy)]
pub struct Output {
    pub json: bool,
}

impl Output {
    /// Prints `value` as one line of JSON, or else the text.
    pub fn report<T: Display>(
        self,
        value: &impl Serialize,
        text: impl FnOnce() -> T,
    ) -> Result<()> {
        if self.json { print(json(value)?) } else { print(text()) }
    }
}

/// One line that is safe for a terminal. JSON itself lets DEL and the C1 controls through.
pub fn json(value: &impl Serialize) -> serde_json::Result<String> {
    Ok(escape_controls(&serde_json::to_string(value)?, |c| format!("\\u{:04x}", u32::from(c))))
}

/// A closed pipe, as with `| head`, is no error: the command runs to its end, and so to its verdict.
pub fn print(text: impl Display) -> Result<()> {
    unless_reader_gone(writeln!(io::stdout(), "{text}"))
}

/// Prints one line of JSON, as [`Output::report`] would, without having all its text in memory.
pub fn print_json_array(items: &[impl Serialize]) -> Result<()> {
    let write = || {
        let mut out = io::stdout().lock();
        out.write_all(b"[")?;
        for (nth, item) in items.iter().enumerate() {
            write!(out, "{}{}", if nth == 0 { "" } else { "," }, json(item)?)?;
        }
        writeln!(out, "]")
    };
    unless_reader_gone(write())
}

fn unless_reader_gone(written: io::Result<()>) -> Result<()> {
    match written {
        Err(error) if error.kind() == ErrorKind::BrokenPipe => {
            READER_GONE.store(true, Ordering::Relaxed);
            Ok(())
        }
        written => Ok(written?),
    }
}

/// For gigabytes of output. In a pipe of the usual size, writer and reader wake each other for every 64 KiB.
pub fn widen_pipe() {
    // It fails if the output is no pipe, or the user may have no larger one.
    _ = rustix::pipe::fcntl_setpipe_size(io::stdout(), 1 << 20);
}

/// Lets a command that only lists stop early.
pub fn is_reader_gone() -> bool {
    READER_GONE.load(Ordering::Relaxed)
}

/// Returns the answer in lower case. `options` tells a script what to give instead.
pub fn ask(question: &str, options: &str) -> Result<String> {
    eprint!("{question}: ");
    let mut answer = String::new();
    let answered = io::stdin().read_line(&mut answer)? > 0;
    if !io::stdin().is_terminal() {
        eprintln!();
    }
    if !answered {
        let why = format!("nobody answered, so nothing was changed; in a script, give {options}");
        return Err(exit::usage(why));
    }
    Ok(answer.trim().to_lowercase())
}

/// Asks before something that cannot be undone, unless `yes` is given.
pub fn confirm(yes: bool, consequence: &str) -> Result<()> {
    let question = format!("{consequence}\nThis cannot be undone. Type yes to go on");
    if yes || matches!(&*ask(&question, "--yes")?, "yes" | "y") {
        return Ok(());
    }
    bail!("not confirmed, so nothing was changed")
}

/// A path, as it goes in a suggested command.
pub fn quoted_path(path: &std::path::Path) -> String {
    keyfall_proto::operator::quoted(&path.to_string_lossy())
}

/// Users' text, such as an object's name, made safe for a terminal.
pub fn plain(text: &str) -> String {
    escape_controls(text, |c| c.escape_default().collect())
}

fn escape_controls(text: &str, escape: fn(char) -> String) -> String {
    if !text.contains(char::is_control) {
        return text.into();
    }
    text.chars().map(|c| if c.is_control() { escape(c) } else { c.into() }).collect()
}

pub fn table<const N: usize>(
    head: [&str; N],
    rows: impl IntoIterator<Item = [String; N]>,
) -> String {
    let cells = rows.into_iter().map(|row| row.map(|cell| plain(&cell)));
    let rows: Vec<_> = std::iter::once(head.map(String::from)).chain(cells).collect();
    let widths: [usize; N] =
        std::array::from_fn(|i| rows.iter().map(|row| row[i].chars().count()).max().unwrap_or(0));
    let line = |row: &[String; N]| {
        let padded = row.iter().zip(widths).map(|(cell, width)| format!("{cell:width$}"));
        padded.collect::<Vec<_>>().join("  ").trim_end().to_owned()
    };
    rows.iter().map(line).collect::<Vec<_>>().join("\n")
}

pub fn bytes(count: u64) -> String {
    bytesize::ByteSize(count).display().si().to_string()
}

/// To the second, or a tenth of one under a minute. Days are the largest unit, as months vary.
pub fn duration(time: Duration) -> String {
    let total = time.as_secs();
    if total < 60 {
        return format!("{:.1}s", time.as_secs_f64()).replace(".0", "");
    }
    let parts = [
        (total / 86_400, 'd'),
        (total / 3600 % 24, 'h'),
        (total / 60 % 60, 'm'),
        (total % 60, 's'),
    ];
    let parts = parts.iter().filter(|(count, _)| *count > 0);
    parts.map(|(count, unit)| format!("{count}{unit}")).collect::<Vec<_>>().join(" ")
}

pub fn list(items: impl IntoIterator<Item = impl Display>) -> String {
    items.into_iter().map(|item| item.to_string()).collect::<Vec<_>>().join(", ")
}

/// The name that an enum's variant has in JSON.
pub fn word(variant: &impl Serialize) -> String {
    let value = serde_json::to_value(variant).unwrap_or_default();
    value.as_str().unwrap_or_default().to_owned()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_duration_reads_as_an_operator_would_type_it() {
        let shown = [1500, 20_000, 3_605_000, 90 * 86_400_000].map(Duration::from_millis);
        assert_eq!(shown.map(duration), ["1.5s", "20s", "1h 5s", "90d"]);
    }

    #[test]
    fn json_has_no_raw_control_character_and_reads_back_the_same() {
        let name = "é\x1b\x7f\\\u{9b}";
        let line = json(&name).unwrap();
        assert!(!line.contains(char::is_control), "{line:?}");
        assert_eq!(serde_json::from_str::<String>(&line).unwrap(), name);
    }

    #[test]
    fn a_name_cannot_steer_the_terminal_or_forge_a_line() {
        let rows = [["a\x1b[2J\nb".to_owned(), "é".to_owned()]];
        assert_eq!(table(["OBJECT", "N"], rows), "OBJECT         N\na\\u{1b}[2J\\nb  é");
    }
}
