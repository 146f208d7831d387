//! The cluster's certificate authority.

use std::path::Path;
use std::time::{Duration, SystemTime};

use keyfall_types::NodeId;
use rcgen::{
    BasicConstraints, CertificateParams, DnType, ExtendedKeyUsagePurpose, IsCa, Issuer, KeyPair,
    KeyUsagePurpose, SigningKey,
};
use zeroize::Zeroizing;

use super::trust::SIGNING_CONTEXT;
use super::{DOMAIN, Identity, PkiError, Terms, Trust, files, holder_name, invalid};
use crate::{Peer, Role};

const DAY: Duration = Duration::from_secs(24 * 60 * 60);
const AUTHORITY_DAYS: u32 = 20 * 365;
const IDENTITY_DAYS: u32 = 5 * 365;
pub const IDENTITY_LIFE: Duration = DAY.saturating_mul(IDENTITY_DAYS);
/// Certificates start in the past, so that a node whose clock is behind still accepts them.
const BACKDATE_DAYS: u32 = 365;

/// Issues identities. Its file holds its certificate and its private key.
pub struct Authority {
    issuer: Issuer<'static, KeyPair>,
    trust: Trust,
    pem: Zeroizing<String>,
}

/// Marks a host that a certificate has as a DNS name, though it is an IP address.
const AS_TEXT: &str = "DNS:";

impl Authority {
    /// `hosts`, and each IP address among them once more as a DNS name, since HAProxy compares only those.
    pub fn with_addresses_as_names(hosts: &[String]) -> Vec<String> {
        let addresses = hosts.iter().filter(|it| it.parse::<std::net::IpAddr>().is_ok());
        hosts.iter().cloned().chain(addresses.map(|it| format!("{AS_TEXT}{it}"))).collect()
    }

    pub fn generate() -> Result<Self, PkiError> {
        // Names differ, so that an old and a new CA can share a trust bundle in any TLS library.
        let name = format!("Keyfall CA {:016x}", rand::random::<u64>());
        // The one CA below it is that for S3.
        Self::self_signed(&ca_params(&name, 1, AUTHORITY_DAYS)?, &new_key()?)
    }

    /// A CA for S3 alone, which clients can go on trusting while the nodes' CA is replaced.
    pub fn generate_for_s3() -> Result<Self, PkiError> {
        let key = new_key()?;
        Self::self_signed(&ca_params(&name_for_s3(&key), 0, AUTHORITY_DAYS)?, &key)
    }

    fn self_signed(params: &CertificateParams, key: &KeyPair) -> Result<Self, PkiError> {
        let certificate = params.self_signed(key).map_err(invalid)?;
        Self::from_pem(&Zeroizing::new(certificate.pem() + &key.serialize_pem()))
    }

    pub fn from_pem(pem: &str) -> Result<Self, PkiError> {
        let certificate = files::certificate(pem)?;
        let key = KeyPair::try_from(&files::private_key(pem)?).map_err(invalid)?;
        Ok(Self {
            issuer: Issuer::from_ca_cert_der(&certificate, key).map_err(invalid)?,
            trust: Trust::new(vec![certificate])?,
            pem: Zeroizing::new(pem.to_owned()),
        })
    }

    /// The certificate and the private key.
    pub fn secret_pem(&self) -> &str {
        &self.pem
    }

    pub fn load(path: &Path) -> Result<Self, PkiError> {
        files::load(path, Self::from_pem)
    }

    pub fn save(&self, path: &Path) -> Result<(), PkiError> {
        files::save(path, &self.pem)
    }

    /// A bundle that trusts this authority alone.
    pub fn trust(&self) -> &Trust {
        &self.trust
    }

    /// Signs `message`, for [`Trust::has_signed`]. The signature is in hexadecimal.
    pub fn sign(&self, message: &[u8]) -> String {
        let signed = self.issuer.key().sign(&[SIGNING_CONTEXT, message].concat());
        hex::encode(signed.expect("a checked key can sign"))
    }

    pub fn issue(&self, node: NodeId, role: Role) -> Result<Identity, PkiError> {
        self.issue_for_hosts(node, role, &[])
    }

    /// Issues an identity that can also serve HTTPS under `hosts`: DNS names or IP addresses.
    pub fn issue_for_hosts(
        &self,
        node: NodeId,
        role: Role,
        hosts: &[String],
    ) -> Result<Identity, PkiError> {
        self.issue_with(node, role, hosts, Terms::default())
    }

    pub fn issue_with(
        &self,
        node: NodeId,
        role: Role,
        hosts: &[String],
        terms: Terms,
    ) -> Result<Identity, PkiError> {
        check_hosts(hosts)?;
        let mut names = vec![holder_name(Peer { node, role })];
        names.extend(terms.names());
        let mut usages = vec![ExtendedKeyUsagePurpose::ClientAuth];
        if role != Role::Custodian {
            names.push(format!("{node}{DOMAIN}"));
            names.extend_from_slice(hosts);
            usages.push(ExtendedKeyUsagePurpose::ServerAuth);
        }
        let mut params = params(&format!("{} node {node}", role.name()), names, IDENTITY_DAYS)?;
        params.is_ca = IsCa::ExplicitNoCa;
        params.key_usages = vec![KeyUsagePurpose::DigitalSignature];
        params.extended_key_usages = usages;
        params.use_authority_key_identifier_extension = true;
        let key = new_key()?;
        let certificate = params.signed_by(&key, &self.issuer).map_err(invalid)?;
        let pem = Zeroizing::new(certificate.pem() + &key.serialize_pem());
        Identity::from_pem(&pem, self.trust.clone())
    }

    /// Whether this CA for S3 issued a chain from [`Self::issue_for_s3`].
    pub fn has_issued_for_s3(&self, chain: &str) -> Result<bool, PkiError> {
        let leaf = files::certificate(chain)?;
        let (_, leaf) = x509_parser::parse_x509_certificate(&leaf).map_err(invalid)?;
        let name = name_for_s3(self.issuer.key());
        Ok(leaf.issuer().iter_common_name().any(|it| it.as_str().is_ok_and(|it| it == name)))
    }

    /// From a CA for S3: a chain and its private key, which is no node's identity.
    ///
    /// The chain also has this CA as signed by `nodes`, so a client may trust either of the two.
    pub fn issue_for_s3(
        &self,
        hosts: &[String],
        nodes: &Self,
    ) -> Result<Zeroizing<String>, PkiError> {
        check_hosts(hosts)?;
        let mut leaf = params("Keyfall S3", hosts.to_vec(), IDENTITY_DAYS)?;
        leaf.is_ca = IsCa::ExplicitNoCa;
        leaf.key_usages = vec![KeyUsagePurpose::DigitalSignature];
        leaf.extended_key_usages = vec![ExtendedKeyUsagePurpose::ServerAuth];
        let mut link = ca_params(&name_for_s3(self.issuer.key()), 0, IDENTITY_DAYS)?;
        (
            leaf.use_authority_key_identifier_extension,
            link.use_authority_key_identifier_extension,
        ) = (true, true);
        let key = new_key()?;
        let leaf = leaf.signed_by(&key, &self.issuer).map_err(invalid)?;
        let link = link.signed_by(self.issuer.key(), &nodes.issuer).map_err(invalid)?;
        Ok(Zeroizing::new(leaf.pem() + &link.pem() + &key.serialize_pem()))
    }
}

fn new_key() -> Result<KeyPair, PkiError> {
    KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256).map_err(invalid)
}

fn check_hosts(hosts: &[String]) -> Result<(), PkiError> {
    let reserved = |host: &&String| host.to_lowercase().trim_end_matches('.').ends_with(DOMAIN);
    hosts
        .iter()
        .find(reserved)
        .map_or(Ok(()), |host| Err(invalid(format!("the host name {host:?} is reserved"))))
}

/// It follows from the key, since both of that CA's certificates must have the same name.
fn name_for_s3(key: &KeyPair) -> String {
    format!("Keyfall S3 CA {}", hex::encode(&key.public_key_raw()[1..9]))
}

fn ca_params(name: &str, cas_below: u8, days: u32) -> Result<CertificateParams, PkiError> {
    let mut params = params(name, Vec::new(), days)?;
    params.is_ca = IsCa::Ca(BasicConstraints::Constrained(cas_below));
    params.key_usages = vec![KeyUsagePurpose::KeyCertSign, KeyUsagePurpose::CrlSign];
    Ok(params)
}

fn params(name: &str, hosts: Vec<String>, days: u32) -> Result<CertificateParams, PkiError> {
    let (as_text, hosts): (Vec<_>, _) = hosts.into_iter().partition(|it| it.starts_with(AS_TEXT));
    let mut params = CertificateParams::new(hosts).map_err(invalid)?;
    for host in as_text {
        let name = host[AS_TEXT.len()..].try_into().map_err(invalid)?;
        params.subject_alt_names.push(rcgen::SanType::DnsName(name));
    }
    params.distinguished_name.push(DnType::CommonName, name);
    params.not_before = (SystemTime::now() - DAY * BACKDATE_DAYS).into();
    params.not_after = (SystemTime::now() + DAY * days).into();
    Ok(params)
}
