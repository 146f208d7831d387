//! Whose entries the audit shows, and what must be known of it before a copy is given up.

mod common;

use std::fs;
use std::os::unix::fs::FileExt;

use common::{Cluster, Node};
use serde_json::Value;

fn archive(node: &Node) -> String {
    format!("audit archive old --node {} --yes", node.config_path().display())
}

/// In the first entry of the chain that records the tenant's creation. Returns that chain.
fn flip_a_bit(cluster: &Cluster, node: &Node) -> String {
    let chain = cluster.json_lines("audit list acme")[0]["chain"].as_str().unwrap().to_owned();
    cluster.run("audit verify");
    let path = node.data_dir.join(format!("audit/{chain}.chain"));
    let byte = fs::read(&path).unwrap()[20];
    fs::File::options().write(true).open(path).unwrap().write_all_at(&[byte ^ 1], 20).unwrap();
    chain
}

#[test]
fn a_voter_does_not_leave_while_another_has_damage_that_nobody_has_read() {
    let cluster = Cluster::up(3);
    let nodes = cluster.key_nodes();
    cluster.tenant("acme");
    cluster.wait_until_settled();
    let chain = flip_a_bit(&cluster, &nodes[1]);
    for order in ["drain", "evict"] {
        let (code, said) = cluster.try_run(&format!("node {order} {} --yes", nodes[0].name));
        assert!(code == 3 && said.contains(&chain), "{code}: {said}");
    }
    cluster.run("audit verify --repair");
    cluster.wait_until_settled();
    cluster.run(&format!("node evict {} --yes", nodes[0].name));
}

#[test]
fn an_archive_leaves_a_damaged_chain_on_the_key_nodes_and_takes_the_others() {
    let cluster = Cluster::up(3);
    let nodes = cluster.key_nodes();
    cluster.tenant("acme");
    let chain = flip_a_bit(&cluster, &nodes[1]);
    let (code, said) = cluster.try_run(&archive(&nodes[0]));
    assert!(code == 1 && said.contains(&chain), "{code}: {said}");
    let archived = common::eventually("the archive's entries", || {
        let mut lines = cluster.json_lines("audit list");
        lines.retain(|line| line["action"] == "audit-archive");
        Some(lines).filter(|lines| lines.len() >= 2)
    });
    assert!(archived.iter().all(|line| !line["detail"].to_string().contains(&chain)));
}

#[test]
fn an_archive_waits_for_another_that_is_at_work_in_its_folder() {
    let cluster = Cluster::up(3);
    let (archive, dir) = (archive(&cluster.key_nodes()[0]), cluster.dir().join("old"));
    cluster.tenant("acme");
    fs::create_dir(&dir).unwrap();
    let other = fs::File::open(&dir).unwrap();
    other.lock().unwrap();
    std::thread::scope(|scope| {
        let run = scope.spawn(|| cluster.run(&archive));
        std::thread::sleep(std::time::Duration::from_secs(3));
        let written = fs::read_dir(&dir).unwrap().count();
        other.unlock().unwrap();
        run.join().unwrap();
        assert_eq!(written, 0);
    });
    cluster.run("audit verify --archive old");
}

#[test]
fn an_earlier_copy_of_an_archive_lacks_later_chains_but_is_not_damaged() {
    let cluster = Cluster::up(3);
    let archive = archive(&cluster.key_nodes()[0]);
    cluster.tenant("acme");
    cluster.run(&archive);
    fs::rename(cluster.dir().join("old"), cluster.dir().join("copy")).unwrap();
    cluster.run("key rotate acme");
    cluster.run(&archive);
    let (code, said) = cluster.try_run("audit verify --archive copy");
    assert!(code == 1 && said.contains("not in that folder"), "{code}: {said}");
    assert!(!said.to_lowercase().contains("damaged"), "{said}");
    cluster.run(&archive.replace(" old ", " copy "));
}

#[test]
fn the_start_of_a_chain_in_an_earlier_releases_archive_is_incomplete_and_a_torn_one_damaged() {
    let cluster = Cluster::up(3);
    cluster.tenant("acme");
    let chain = cluster.json_lines("audit list acme")[0]["chain"].as_str().unwrap().to_owned();
    cluster.run(&archive(&cluster.key_nodes()[0]));
    let path = cluster.dir().join(format!("old/audit/{chain}.chain"));
    let whole = fs::read(&path).unwrap();
    // A frame has its body's length twice, the body and a hash.
    let first = 8 + u32::from_le_bytes(*whole.first_chunk().unwrap()) as usize + 32;
    for (kept, is_damaged) in [(first, false), (first + 9, true), (0, true)] {
        fs::write(&path, &whole[..kept]).unwrap();
        let (code, said) = cluster.try_run("audit verify --archive old");
        assert!(code == 1 && said.contains(&chain), "{code}: {said}");
        assert_eq!(said.to_lowercase().contains("damaged"), is_damaged, "{said}");
    }
}

#[test]
fn a_reused_name_lists_the_entries_of_its_last_holder() {
    let cluster = Cluster::up(3);
    let create = || cluster.json("tenant create acme")["access_key"].clone();
    let create_and_delete = |_| (create(), cluster.run("tenant delete acme --yes")).0;
    let keys = [(); 4].map(create_and_delete);
    let key_of = |name: &str, options: &str| {
        let mut command = cluster.command(&format!("audit list --json {options}"));
        let said = command.arg(name).output().unwrap();
        assert!(said.status.success(), "{said:?}");
        let lines = serde_json::Deserializer::from_slice(&said.stdout).into_iter::<Value>();
        let line = lines.flatten().find(|line| line["action"] == "add-access-key").unwrap();
        assert_eq!(line["tenant"], name);
        line["detail"].clone()
    };
    let certificates = cluster.json("certificate list");
    let names = || certificates.as_array().unwrap().iter().rev().map(|it| &it["tenant"]);
    let listed =
        |options| Vec::from_iter(names().map(|name| key_of(name.as_str().unwrap(), options)));
    assert_eq!(listed(""), keys);
    let first = names().next().unwrap();
    let said = cluster.command("key list --json").arg(first.as_str().unwrap()).output().unwrap();
    let key = &serde_json::from_slice::<Value>(&said.stdout).unwrap()[0]["fingerprint"];
    assert_eq!(cluster.json(&format!("key find {}", key.as_str().unwrap()))["tenant"], *first);
    cluster.run(&archive(&cluster.key_nodes()[0]));
    assert_eq!(listed("--archive old"), keys);

    // Earlier releases gave all of them the bare name.
    let file = cluster.dir().join("old/names.json");
    let mut names: Value = serde_json::from_slice(&fs::read(&file).unwrap()).unwrap();
    names["tenants"].as_object_mut().unwrap().values_mut().for_each(|name| *name = "acme".into());
    fs::write(file, names.to_string()).unwrap();
    let (code, said) = cluster.try_run("audit list acme --archive old");
    assert!(code == 1 && said.contains("acme (deleted"), "{code}: {said}");
}

#[test]
fn an_archive_whose_names_are_changed_or_gone_is_not_intact() {
    let cluster = Cluster::up(3);
    cluster.tenant("acme");
    cluster.run(&archive(&cluster.key_nodes()[0]));
    cluster.tenant("later");
    let file = cluster.dir().join("old/names.json");
    let names = fs::read_to_string(&file).unwrap();
    cluster.run("audit verify --archive old");
    let is_refused = || {
        let (code, said) = cluster.try_run("audit verify --archive old");
        code == 1 && said.contains("names.json") && !said.contains("intact")
    };
    for name in ["acme", "key-1"] {
        fs::write(&file, names.replace(name, "other")).unwrap();
        assert!(is_refused(), "{name}");
    }
    fs::remove_file(file).unwrap();
    assert!(is_refused());
}

#[tokio::test(flavor = "multi_thread")]
async fn a_version_whose_read_is_in_an_archive_is_not_listed_as_unread() {
    let cluster = Cluster::up(3);
    let client = cluster.tenant("acme").remove(0);
    client.create_bucket("files").await.unwrap();
    client.put("files", "key", vec![7; 9000].into()).await.unwrap();
    let read = || cluster.json_lines("exposure acme")[0]["read"].clone();
    cluster.run("sweep pause acme");
    cluster.run("key revoke acme --yes");
    assert_eq!(read(), false);
    client.get("files", "key", None).await.unwrap();
    assert_eq!(read(), true);
    cluster.run(&archive(&cluster.key_nodes()[0]));
    common::eventually("the erasure", || {
        (!cluster.run("audit list acme").contains("custodian-unwrap")).then_some(())
    });
    assert_eq!(read(), true);
}
