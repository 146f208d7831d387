use std::os::unix::fs::PermissionsExt;

use keyfall_net::pki::{Authority, Identity, PkiError};
use keyfall_net::{Peer, Role};

use super::*;

#[test]
fn a_signature_names_its_signer_and_binds_content_and_ca() {
    let ca = Authority::generate().unwrap();
    let signature = ca.issue(B, Role::Key).unwrap().sign(b"destroyed");
    let signer = ca.trust().verify(b"destroyed", &signature).unwrap();
    assert_eq!(signer, Peer { node: B, role: Role::Key });
    assert!(matches!(ca.trust().verify(b"revoked", &signature), Err(PkiError::BadSignature)));
    let other = Authority::generate().unwrap();
    assert!(matches!(other.trust().verify(b"destroyed", &signature), Err(PkiError::Untrusted(_))));
}

#[test]
fn files_are_private_and_load_again_also_with_crlf() {
    let dir = tempfile::tempdir().unwrap();
    let [secret, bundle, node] = ["ca.key", "ca.pem", "node.pem"].map(|name| dir.path().join(name));
    let ca = Authority::generate().unwrap();
    ca.save(&secret).unwrap();
    std::fs::write(&bundle, ca.trust().to_pem().replace('\n', "\r\n")).unwrap();
    Authority::load(&secret).unwrap().issue(A, Role::Custodian).unwrap().save(&node).unwrap();
    assert_eq!(node.metadata().unwrap().permissions().mode() & 0o777, 0o600);
    let loaded = Identity::load(&node, &bundle).unwrap();
    assert_eq!(loaded.peer(), Peer { node: A, role: Role::Custodian });
    let keyless = Identity::load(&bundle, &bundle).err().unwrap().to_string();
    assert!(keyless.contains("ca.pem") && keyless.contains("private key"), "{keyless}");
}

#[test]
fn a_host_name_cannot_claim_another_node() {
    let ca = Authority::generate().unwrap();
    assert!(ca.issue_for_hosts(A, Role::Storage, &["2.Keyfall.invalid".into()]).is_err());
    assert!(ca.issue_for_hosts(A, Role::Storage, &["s3.example.com".into(), "::1".into()]).is_ok());
}
