//! What an auditor can check after a job.

mod common;

use std::fs;
use std::path::PathBuf;

use common::{Cluster, Node, eventually};
use keyfall_evidence::certificate::{sign, signature};
use keyfall_net::pki::Identity;
use serde_json::{Value, json};

async fn after_a_job() -> Cluster {
    let cluster = Cluster::up(3);
    let s3 = cluster.tenant("acme").remove(0);
    s3.create_bucket("data").await.unwrap();
    s3.put("data", "key", "some bytes".into()).await.unwrap();
    cluster.run("reprotect acme --yes");
    cluster
}

fn chain_file(node: &Node, chain: &str) -> PathBuf {
    node.data_dir.join(format!("audit/{chain}.chain"))
}

/// Splits a chain's file into its entries.
fn entries(mut bytes: Vec<u8>) -> Vec<Vec<u8>> {
    let mut entries = Vec::new();
    while let Some(length) = bytes.first_chunk().map(|length| u32::from_le_bytes(*length)) {
        entries.push(bytes.drain(..length as usize + 40).collect());
    }
    entries
}

#[tokio::test(flavor = "multi_thread")]
async fn a_certificate_verifies_offline_unless_it_was_changed() {
    let cluster = after_a_job().await;
    let certificate = cluster.json("certificate show acme");
    cluster.dev("down");
    let verify = |certificate: &Value| {
        fs::write(cluster.dir().join("certificate.json"), certificate.to_string()).unwrap();
        cluster.try_run("certificate verify certificate.json --ca ca.pem").0
    };
    assert_eq!(verify(&certificate), 0);
    for (field, value) in [
        ("/tenant", json!("other")),
        ("/versions/0/version", json!(2)),
        ("/nodes", json!([])),
        ("/audit_heads/0/entries", json!(0)),
        ("/signature", json!(null)),
    ] {
        let mut changed = certificate.clone();
        *changed.pointer_mut(field).unwrap() = value;
        assert_eq!(verify(&changed), 1, "{field}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn audit_verify_names_a_changed_or_removed_entry() {
    let cluster = after_a_job().await;
    let is_revocation = |line: &Value| line["action"] == "revoke";
    let line = eventually("the entry", || {
        cluster.json_lines("audit list acme").into_iter().find(is_revocation)
    });
    let (chain, number) =
        (line["chain"].as_str().unwrap(), line["entry"].as_u64().unwrap() as usize);
    cluster.run("audit verify");
    let nodes = cluster.key_nodes();

    type Change = fn(&mut Vec<Vec<u8>>, usize);
    let changes: [(Change, &str); 2] = [
        (|entries, at| entries[at][20] ^= 1, "was altered"),
        (|entries, at| drop(entries.remove(at)), "missing"),
    ];
    for (change, verdict) in changes {
        let file = chain_file(&nodes[1], chain);
        let mut entries = entries(fs::read(&file).unwrap());
        change(&mut entries, number - 1);
        fs::write(file, entries.concat()).unwrap();
        let (code, said) = cluster.try_run("audit verify");
        let named = format!("on {}, entry {number} of chain {chain}", nodes[1].name);
        assert!(code == 1 && said.contains(&named) && said.contains(verdict), "{code}: {said}");
        cluster.run("audit verify --repair");
        cluster.run("audit verify");
    }

    // With the same cut on every voter, only the certificate still knows better.
    cluster.dev("down");
    for file in nodes.iter().map(|node| chain_file(node, chain)) {
        fs::write(&file, entries(fs::read(&file).unwrap())[..number - 1].concat()).unwrap();
    }
    cluster.dev("up");
    let (code, said) = cluster.try_run("audit verify --repair");
    assert!(
        code == 1 && said.contains(&format!("entry {number} of chain {chain}")),
        "{code}: {said}"
    );
}

#[test]
fn a_majority_of_the_voters_that_remain_signs_a_certificate() {
    let cluster = Cluster::up_with("--nodes 3 --key-nodes 5");
    cluster.run("tenant create acme");
    cluster.run("reprotect acme --yes");
    let drain = |name: &str| {
        let line = format!("node drain {name} --wait --yes");
        eventually("the drain", || (cluster.try_run(&line).0 == 0).then_some(()));
    };
    let await_two_signers = |has_list: bool| {
        eventually("a certificate that two have signed", || {
            let shown = cluster.command("certificate show acme --json").output().unwrap();
            let signed: Value = serde_json::from_slice(&shown.stdout).ok()?;
            let is_as_wanted =
                shown.status.success() && signed["signature"]["voter_list"].is_object() == has_list;
            is_as_wanted.then(|| fs::write(cluster.dir().join("c.json"), shown.stdout).unwrap())
        });
        let verified = cluster.json("certificate verify c.json --ca ca.pem");
        assert_eq!(verified["signers"].as_array().unwrap().len(), 2);
    };
    drain("key-5");
    drain("key-4");
    await_two_signers(true);
    drain("key-3");
    await_two_signers(true);

    cluster.run("pki renew --dir .");
    cluster.dev("reload");
    await_two_signers(false);
}

#[test]
fn after_growth_and_a_renewal_a_minority_of_the_voters_cannot_sign() {
    let cluster = Cluster::up(3);
    cluster.run("tenant create acme");
    cluster.run("reprotect acme --yes");
    cluster.dev("add --role key --count 2");
    cluster.wait_until_settled();
    cluster.run("pki renew --dir .");
    cluster.dev("down");
    cluster.dev("up");
    let mut signed = cluster.json("certificate show acme");
    signed["signature"]["cosignatures"].as_array_mut().unwrap().truncate(1);
    fs::write(cluster.dir().join("c.json"), signed.to_string()).unwrap();
    let (code, said) = cluster.try_run("certificate verify c.json --ca ca.pem");
    assert!(code == 1 && said.contains("signatures of 3 voting key nodes"), "{said}");
}

#[test]
fn voters_that_were_evicted_while_down_keep_their_true_certificates_and_sign_no_other() {
    let cluster = Cluster::up_with("--nodes 3 --key-nodes 5");
    cluster.run("tenant create acme");
    let mut contents = cluster.json("reprotect acme --yes");
    contents.as_object_mut().unwrap().remove("signature");
    let file = |name: &str| cluster.dir().join(name);
    let identities = ["key-3", "key-4", "key-5"].map(|name| {
        Identity::load(&file(&format!("nodes/{name}/identity/node.pem")), &file("ca.pem")).unwrap()
    });
    let save = |name: &str, contents: &Value| {
        let further = identities[1..].iter().map(|by| signature(contents, by)).collect();
        fs::write(file(name), sign(contents, &identities[0], further, None).to_string()).unwrap();
    };
    save("true.json", &contents);
    contents["tenant"] = "another".into();
    save("made-up.json", &contents);
    let verify =
        |name: &str, ca: &str| cluster.try_run(&format!("certificate verify {name} --ca {ca}"));
    let says = |(code, said): (i32, String), wanted, text: &str| {
        assert!(code == wanted && said.contains(text), "{code}: {said}");
    };
    says(verify("made-up.json", "ca.pem"), 0, "cannot tell whether they were still voters");

    for name in ["key-5", "key-4", "key-3"] {
        cluster.dev(&format!("stop {name} --kill"));
        let line = format!("node evict {name} --wait --yes");
        eventually("the eviction", || (cluster.try_run(&line).0 == 0).then_some(()));
    }
    says(verify("true.json", "ca.pem"), 0, ". Attested.");
    says(verify("made-up.json", "ca.pem"), 1, "voters that have left");

    fs::write(file("later.json"), cluster.run("reprotect acme --yes --json")).unwrap();
    assert_eq!(cluster.json("certificate verify later.json --ca ca.pem")["attested"], false);
    assert_eq!(cluster.json("pki attest --dir .")["certificates"], 2);
    assert_eq!(cluster.json("certificate verify later.json --ca ca.pem")["attested"], true);

    fs::copy(file("ca.pem"), file("alone.pem")).unwrap();
    says(verify("true.json", "alone.pem"), 0, "NOT ATTESTED");
    says(verify("made-up.json", "alone.pem --attestation ca.attestation.json"), 1, "have left");
    says(verify("true.json", "alone.pem --attestation missing.json"), 1, "missing.json");
    let attestation = fs::read_to_string(file("ca.attestation.json")).unwrap();
    fs::write(file("alone.attestation.json"), attestation.replacen("\"1\"", "\"9\"", 1)).unwrap();
    says(verify("true.json", "alone.pem"), 1, "it was changed");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_folder_names_the_certificates_that_came_after_the_attestation() {
    let cluster = after_a_job().await;
    cluster.run("pki attest --dir .");
    cluster.run("reprotect acme --yes");
    cluster.run("evidence export acme --out saved");
    let verify = "evidence verify saved --ca ca.pem";
    let said = cluster.run(verify);
    assert!(said.contains("does NOT list 1 ") && !said.contains("lists every"), "{said}");
    assert_eq!(cluster.json(verify)["unattested"], json!(["acme/certificate-2.json"]));

    cluster.run("pki attest --dir .");
    assert!(cluster.run(verify).contains("lists every certificate"));
}
