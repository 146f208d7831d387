//! Files as editors, mail and Windows save them.

use std::fs;

use keyfall_net::pki::Authority;

use crate::assert_says;
use crate::common::Cluster;

fn forms(text: &str) -> [Vec<u8>; 3] {
    let marked = format!("\u{feff}{}", text.replace('\n', "\r\n"));
    let little = marked.encode_utf16().flat_map(u16::to_le_bytes).collect();
    let big = marked.encode_utf16().flat_map(u16::to_be_bytes).collect();
    [little, big, marked.into()]
}

#[test]
fn a_file_gives_the_same_result_in_any_form_or_the_cause_is_named() {
    let cluster = Cluster::up(3);
    cluster.tenant("acme");
    let write = |name: &str, bytes: &[u8]| fs::write(cluster.dir().join(name), bytes).unwrap();
    let read = |name: &str| fs::read_to_string(cluster.dir().join(name)).unwrap();
    let certificate = cluster.run("reprotect acme --yes --json");
    write("c.json", certificate.as_bytes());
    let verify = |bundle: &[u8]| {
        write("bundle.pem", bundle);
        cluster.try_run("certificate verify c.json --ca bundle.pem")
    };
    let (ours, other) = (read("ca.pem"), Authority::generate().unwrap().trust().to_pem());
    for bundle in [
        format!("\u{feff}{ours}{other}"),
        format!("{other}\u{feff}{ours}"),
        format!("{}{ours}", other.trim_end()),
        format!("{}{other}", ours.trim_end()),
    ] {
        assert_says(verify(bundle.as_bytes()), 0, &["Valid"]);
    }
    assert_says(verify(format!("{other}{}", &ours[..200]).as_bytes()), 1, &["END line"]);
    assert_says(verify(&forms(&ours)[0][2..]), 1, &["bundle.pem", "UTF-16"]);

    let texts =
        [ours, certificate, read("admin.toml"), cluster.run("node token storage-1 --dir .")];
    let [ca, certificate, config, token] = texts.map(|text| forms(&text));
    for form in 0..3 {
        write("c.json", &certificate[form]);
        assert_says(verify(&ca[form]), 0, &["Valid"]);
        write("saved.toml", &config[form]);
        cluster.run("status --config saved.toml");
        write("token", &token[form]);
        let token = fs::File::open(cluster.dir().join("token")).unwrap();
        assert!(cluster.command("join --dir host").stdin(token).output().unwrap().status.success());
    }
}
