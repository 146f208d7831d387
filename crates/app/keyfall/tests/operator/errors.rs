//! Each error names its cause and the next step. Few of these need a running cluster.

use std::fs;
use std::net::TcpListener;
use std::path::Path;
use std::process::Command;

use keyfall_proto::settings::Genesis;
use keyfall_proto::view::Code;
use tempfile::TempDir;

use crate::assert_says;

fn keyfall(dir: &Path, line: &str) -> (i32, String) {
    let mut command = Command::new(env!("CARGO_BIN_EXE_keyfall"));
    command.args(line.split_whitespace()).current_dir(dir).env_remove("KEYFALL_CONFIG");
    let output = command.output().unwrap();
    (
        output.status.code().unwrap(),
        String::from_utf8([output.stdout, output.stderr].concat()).unwrap(),
    )
}

const HOSTS: &str =
    "--key 127.0.0.1,127.0.0.1,127.0.0.1 --storage 127.0.0.1@a 127.0.0.1@b 127.0.0.1@c";

/// Makes a cluster's files in `c`, with the first storage node listening for peers on `peer_port`.
fn founded(peer_port: u16) -> TempDir {
    let dir = TempDir::new().unwrap();
    let line = format!("init --dir c {HOSTS} --data-dir data --port {}", peer_port - 1);
    assert_says(keyfall(dir.path(), &line), 0, &["storage-1", "keyfall join"]);
    dir
}

/// A port whose owner hangs up on every caller.
fn taken_port() -> u16 {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let port = listener.local_addr().unwrap().port();
    std::thread::spawn(move || listener.incoming().for_each(drop));
    port
}

fn edit(path: &Path, change: impl FnOnce(String) -> String) {
    fs::write(path, change(fs::read_to_string(path).unwrap())).unwrap();
}

#[test]
fn a_busy_port_is_named_and_dev_leaves_nothing_behind() {
    let port = taken_port();
    let dir = founded(port);
    let server = keyfall(dir.path(), "server --config c/nodes/storage-1/keyfall.toml");
    assert_says(server, 1, &[&port.to_string(), "in use", "change `listen`"]);
    let dev = keyfall(dir.path(), &format!("dev up --dir d --port {port}"));
    assert_says(dev, 1, &[&port.to_string(), "in use", "--port"]);
    assert!(!dir.path().join("d").try_exists().unwrap());
}

#[test]
fn files_saved_on_windows_are_read_and_an_unreachable_cluster_is_named() {
    let port = taken_port();
    let dir = founded(port);
    let admin =
        format!("endpoints = [\"https://127.0.0.1:{port}\"]\nca = \"ca.pem\"\ntoken = \"t\"\n");
    fs::write(dir.path().join("c/admin.toml"), admin).unwrap();
    for file in ["c/admin.toml", "c/nodes/storage-1/keyfall.toml"] {
        edit(&dir.path().join(file), |text| format!("\u{feff}{}", text.replace('\n', "\r\n")));
    }
    let status = keyfall(dir.path(), "status --config c/admin.toml");
    assert_says(status, 1, &["cannot reach any key node", &port.to_string(), "are running"]);
    let server = keyfall(dir.path(), "server --config c/nodes/storage-1/keyfall.toml");
    assert_says(server, 1, &["cannot listen"]);
}

#[test]
fn a_wrong_config_is_named_with_its_line_and_without_its_secret() {
    let dir = founded(taken_port());
    let run = |line| keyfall(dir.path(), line);
    assert_says(run("status"), 2, &["--config", "KEYFALL_CONFIG"]);
    assert_says(
        run("status --config none.toml"),
        1,
        &["none.toml", "No such file", "keyfall init"],
    );
    assert_says(run("status --config c/nodes/key-1/keyfall.toml"), 1, &["admin.toml"]);

    edit(&dir.path().join("c/admin.toml"), |text| text.trim_end().trim_end_matches('"').into());
    let (code, text) = run("status --config c/admin.toml");
    assert!(!text.contains("kfa_"), "{text}");
    assert_says((code, text), 1, &["admin.toml, line 3"]);

    let config = dir.path().join("c/nodes/storage-1/keyfall.toml");
    edit(&config, |text| text.replace("zone =", "zoen ="));
    assert_says(
        run("server --config c/nodes/storage-1/keyfall.toml"),
        1,
        &["line 3", "zoen", "`zone`"],
    );
    edit(&config, |text| text.replace("zoen =", "zone =").replace("\"data\"", "\".\""));
    assert_says(run("server --config c/nodes/storage-1/keyfall.toml"), 1, &["inside `data_dir`"]);
}

#[test]
fn a_cluster_that_could_not_keep_its_promises_is_not_made() {
    let dir = founded(taken_port());
    let run = |line: &str| keyfall(dir.path(), line);
    assert_says(run("dev up --dir d --nodes 2"), 2, &["3 failure domains"]);
    assert_says(run("dev up --dir d --key-nodes 2"), 2, &["3 or 5"]);
    assert_says(run("dev up --dir d --port 65530"), 2, &["--port"]);
    assert_says(run("dev up --dir d --set leese=1s"), 2, &["leese", "`lease`"]);
    assert_says(run("dev up --dir d --set lease=0s"), 2, &["lease"]);
    for zero in ["evict_after=0s", "compare_every=0s", "scrub_every=0s", "range_split_bytes=0"] {
        assert_says(run(&format!("init --dir d {HOSTS} --set {zero}")), 2, &["does not turn"]);
    }
    assert_says(run(&format!("init --dir d {HOSTS} ../up=127.0.0.1")), 2, &["cannot be a name"]);
    assert!(!dir.path().join("d").try_exists().unwrap());

    let ca = fs::read(dir.path().join("c/ca.key")).unwrap();
    assert_says(run(&format!("init --dir c {HOSTS}")), 1, &["already holds a cluster", "node add"]);
    assert_eq!(fs::read(dir.path().join("c/ca.key")).unwrap(), ca);
    assert_says(run("dev start storage-9 --dir c"), 1, &["storage-9", "storage-1"]);
    assert_says(run("dev nodes --dir d"), 1, &["holds no cluster", "dev up"]);
}

#[test]
fn an_empty_name_or_zone_is_refused() {
    let dir = founded(4001);
    let run = |line: &str| keyfall(dir.path(), line);
    assert_says(run(&format!("init --dir d {HOSTS} =127.0.0.1")), 2, &["\"\" cannot be a name"]);
    assert_says(run(&format!("init --dir d {HOSTS} 127.0.0.1@")), 2, &["zone", "is empty"]);
    assert!(!dir.path().join("d").try_exists().unwrap());
    edit(&dir.path().join("c/cluster.toml"), |text| text.replace("\"storage-2\"", "\"\""));
    let added = run("node add late=127.0.0.2 --dir c");
    assert_says(added, 2, &["cluster.toml", "\"\" cannot be a name"]);
}

#[test]
fn an_addition_of_a_key_node_that_ended_at_its_last_files_can_be_repeated() {
    let dir = founded(4001);
    let add = || keyfall(dir.path(), "node add late=127.0.0.2 --role key --dir c");
    let path = dir.path().join("c/admin.toml");
    let sound = fs::read(&path).unwrap();
    fs::write(&path, "not TOML").unwrap();
    assert_ne!(add().0, 0);
    fs::write(&path, sound).unwrap();
    assert_says(add(), 0, &["late"]);
    assert!(fs::read_to_string(&path).unwrap().contains("127.0.0.2"));
}

#[test]
fn joining_again_keeps_the_root_key_and_the_edited_config() {
    let dir = founded(taken_port());
    let run = |line: &str| keyfall(dir.path(), line);
    let token = |name| run(&format!("node token {name} --dir c")).1;
    assert_says(run(&format!("join {} --dir h", token("key-1"))), 0, &["keyfall server"]);
    edit(&dir.path().join("h/keyfall.toml"), |text| text + "# mine\n");
    let files =
        || ["h/root.key", "h/keyfall.toml"].map(|file| fs::read(dir.path().join(file)).unwrap());
    let before = files();
    assert_says(run(&format!("join {} --dir h", token("key-1"))), 0, &["SIGHUP"]);
    assert_says(
        run(&format!("join {} --dir h", token("key-2"))),
        1,
        &["belongs to the node key-1"],
    );
    assert_says(run(&format!("join {} --dir h", &token("key-1")[..500])), 1, &["node token"]);
    assert_eq!(files(), before);
}

#[test]
fn an_expired_join_token_installs_nothing() {
    let dir = founded(4001);
    let run = |line: &str| keyfall(dir.path(), line);
    let token = run("node token key-1 --valid-for 0s --dir c").1;
    assert_says(run(&format!("join {token} --dir h")), 1, &["expired", "node token key-1"]);
    assert!(!dir.path().join("h").try_exists().unwrap());
    assert_says(run("node token key-1 --valid-for 31days --dir c"), 1, &["30 days"]);
}

#[test]
fn added_nodes_are_placed_as_the_first_were_and_share_no_folder() {
    let dir = founded(4001);
    let run = |line: &str| keyfall(dir.path(), line);
    assert_says(run("node add late=127.0.0.2 --dir c"), 0, &["4000, 4001, 4002"]);
    let config = fs::read_to_string(dir.path().join("c/nodes/late/keyfall.toml")).unwrap();
    assert!(config.contains("data_dir = \"data\""), "{config}");
    let shared = run(&format!("init --dir d {HOSTS} --data-dir /srv/keyfall"));
    assert_says(shared, 2, &["would share /srv/keyfall", "{name}"]);
}

#[test]
fn inspect_refuses_a_missing_folder() {
    let dir = TempDir::new().unwrap();
    assert_says(keyfall(dir.path(), "inspect nowhere"), 1, &["nowhere", "data_dir"]);
    assert_says(keyfall(dir.path(), "inspect ."), 1, &["data_dir"]);
    std::fs::create_dir(dir.path().join("segments")).unwrap();
    assert_says(keyfall(dir.path(), "inspect ."), 1, &["mount that volume"]);
    assert!(!dir.path().join("nowhere").try_exists().unwrap());
}

#[test]
fn the_operators_folder_has_no_root_key_and_every_file_is_private() {
    use std::os::unix::fs::PermissionsExt;

    let dir = founded(4001);
    assert!(
        !keyfall_testing::files_under(dir.path()).iter().any(|file| file.ends_with("root.key"))
    );
    let cluster = crate::common::Cluster::up(3);
    for file in keyfall_testing::files_under(cluster.dir()) {
        let mode = fs::metadata(&file).map_or(0, |found| found.permissions().mode());
        assert_eq!(mode & 0o077, 0, "{}", file.display());
    }
}

#[test]
fn a_data_directory_is_no_place_for_an_archive_or_a_backup_under_any_name() {
    let cluster = crate::common::Cluster::up(3);
    std::os::unix::fs::symlink("nodes/key-1/data", cluster.dir().join("link")).unwrap();
    for line in [
        "audit archive link --node nodes/key-1/keyfall.toml --yes",
        "audit archive nodes/key-1/data --node nodes/key-2/../key-1/keyfall.toml --yes",
        "audit archive nodes/key-2/data --node nodes/key-1/keyfall.toml --yes",
        "backup create link/new --node nodes/key-1/keyfall.toml --backup-key key",
        "backup create nodes/../new --node nodes/key-1/keyfall.toml --backup-key new/key",
    ] {
        assert_says(cluster.try_run(line), 2, &["apart"]);
    }
}

#[test]
fn setting_up_voters_warns_of_a_shared_zone_and_of_a_missing_backup() {
    let dir = TempDir::new().unwrap();
    let init = |name: &str, zones: [&str; 3]| {
        let voters = zones.map(|zone| format!("127.0.0.1@{zone}")).join(",");
        let storage = "127.0.0.1@a 127.0.0.1@b 127.0.0.1@c";
        keyfall(dir.path(), &format!("init --dir {name} --key {voters} --storage {storage}"))
    };
    assert_says(init("bad", ["a", "a", "b"]), 0, &["2 of the 3 key voters are in the zone a"]);
    assert!(!init("good", ["a", "b", "c"]).1.contains("WARNING"));
    let added = keyfall(dir.path(), "node add 127.0.0.1@c --role key --dir good");
    assert_says(added, 0, &["no [backup] table"]);
}

#[test]
fn a_new_cluster_gets_a_code_only_if_it_would_still_fit_after_the_loss_of_a_node_or_a_zone() {
    let code = |zones: &str, options: &str| {
        let dir = TempDir::new().unwrap();
        let storage = Vec::from_iter(zones.chars().map(|zone| format!("127.0.0.1@{zone}")));
        let hosts = format!("--key 127.0.0.1,127.0.0.1,127.0.0.1 --storage {}", storage.join(","));
        let (status, said) = keyfall(dir.path(), &format!("init --dir c {hosts} {options}"));
        assert_eq!(status, 0, "{said}");
        let genesis = fs::read_to_string(dir.path().join("c/nodes/key-1/genesis.toml")).unwrap();
        let code = toml::from_str::<Genesis>(&genesis).unwrap().settings.code;
        for words in ["erasure code", "six storage nodes must stay", "`--set code=copies`"] {
            assert_eq!(said.contains(words), code != Code::Copies, "{said}");
        }
        code
    };
    for zones in ["aaabbbccc", "aabbccdd", "abcdefgh", "aaabbccdd"] {
        assert_eq!(code(zones, "--set lease=6s"), Code::ThreePlusThree, "{zones}");
    }
    for zones in ["abc", "abcdefg", "aaabbbcc", "aaaaabbbbbc", "aaabbccd", "aaaabcdef"] {
        assert_eq!(code(zones, ""), Code::Copies, "{zones}");
    }
    assert_eq!(code("abcdefgh", "--set code=copies"), Code::Copies);
    assert_eq!(code("abcdefgh", "--set code=4+2"), Code::FourPlusTwo);
}

#[test]
fn only_the_help_of_backup_create_says_that_the_key_is_made() {
    let help = |verb| keyfall(Path::new("."), &format!("backup {verb} --help")).1;
    assert_eq!(["create", "restore"].map(|verb| help(verb).contains("is made")), [true, false]);
}
