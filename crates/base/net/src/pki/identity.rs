//! A certificate, its private key, and the CAs that its holder trusts.

use std::path::Path;
use std::sync::Arc;
use std::time::SystemTime;

use aws_lc_rs::rand::SystemRandom;
use aws_lc_rs::signature::{ECDSA_P256_SHA256_ASN1_SIGNING, EcdsaKeyPair};
use rustls::client::Resumption;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use rustls::server::WebPkiClientVerifier;
use rustls::version::TLS13;
use rustls::{ClientConfig, ServerConfig, SupportedCipherSuite};
use zeroize::Zeroizing;

use super::trust::{SIGNING_CONTEXT, validity};
use super::{HostKey, HostProof, PkiError, Shown, Signature, Terms, Trust, files, holder, invalid};
use crate::Peer;
use crate::frame::ALPN;

/// Begins a line of an identity's file, which PEM readers pass over.
const HOST_LINE: &str = "keyfall-host ";

/// Cheap to clone. Its file holds the certificate and the key, so one rename replaces both.
#[derive(Clone)]
pub struct Identity(Arc<Inner>, Option<HostKey>);

struct Inner {
    peer: Peer,
    expires: SystemTime,
    certificate: CertificateDer<'static>,
    key: EcdsaKeyPair,
    pem: Zeroizing<String>,
    trust: Trust,
    client: Arc<ClientConfig>,
    server: Arc<ServerConfig>,
    https: Arc<ServerConfig>,
}

impl Identity {
    /// Fails unless the key matches the certificate, and `trust` holds its issuer.
    pub fn from_pem(pem: &str, trust: Trust) -> Result<Self, PkiError> {
        let certificate = files::certificate(pem)?;
        let key = files::private_key(pem)?;
        trust.check(&certificate)?;
        let provider = Arc::new(rustls::crypto::aws_lc_rs::default_provider());
        let chain = || vec![certificate.clone()];

        // No resumption: each connection proves its certificate against today's trust bundle.
        let mut client = ClientConfig::builder_with_provider(provider.clone())
            .with_protocol_versions(&[&TLS13])
            .map_err(invalid)?
            .with_root_certificates(trust.roots())
            .with_client_auth_cert(chain(), key.clone_key().into())
            .map_err(invalid)?;
        client.alpn_protocols = ALPN.map(|(name, _)| name.to_vec()).into();
        client.resumption = Resumption::disabled();

        let builder = ServerConfig::builder_with_provider(provider.clone())
            .with_protocol_versions(&[&TLS13])
            .map_err(invalid)?;
        let verifier = WebPkiClientVerifier::builder_with_provider(trust.roots(), provider)
            .build()
            .map_err(invalid)?;
        let mut server = builder
            .with_client_cert_verifier(verifier)
            .with_single_cert(chain(), key.clone_key().into())
            .map_err(invalid)?;
        server.alpn_protocols = client.alpn_protocols.clone();
        server.send_tls13_tickets = 0;

        let https = https_config(chain(), key.clone_key().into())?;

        let inner = Inner {
            peer: holder(&certificate)?,
            expires: SystemTime::UNIX_EPOCH + *validity(&certificate)?.end(),
            key: EcdsaKeyPair::from_pkcs8(&ECDSA_P256_SHA256_ASN1_SIGNING, key.secret_pkcs8_der())
                .map_err(invalid)?,
            certificate,
            pem: Zeroizing::new(pem.to_owned()),
            trust,
            client: Arc::new(client),
            server: Arc::new(server),
            https,
        };
        Ok(Self(Arc::new(inner), None))
    }

    /// The same identity, on the host that has this key.
    #[must_use]
    pub fn with_host_key(self, key: Option<HostKey>) -> Self {
        Self(self.0, key)
    }

    /// The proof is empty if the host has no key.
    pub fn prove_host(&self, message: &[u8]) -> HostProof {
        self.1.as_ref().map(|key| key.prove(message)).unwrap_or_default()
    }

    /// What other nodes see of it.
    pub fn shown(&self) -> Shown {
        let join_by = Terms::in_certificate(&self.0.certificate).and_then(|terms| terms.join_by);
        Shown { join_by, host_key: self.1.as_ref().map(HostKey::id) }
    }

    /// The certificate and the private key.
    pub fn secret_pem(&self) -> &str {
        &self.0.pem
    }

    /// Reads the identity at `path`, and the trust bundle at `ca_path`.
    pub fn load(path: &Path, ca_path: &Path) -> Result<Self, PkiError> {
        let trust = Trust::load(ca_path)?;
        files::load(path, |pem| Self::from_pem(pem, trust))
    }

    /// Writes the certificate and the key. The bundle is saved apart, through [`Self::trust`].
    pub fn save(&self, path: &Path) -> Result<(), PkiError> {
        files::save(path, &self.0.pem)
    }

    /// The secret number of the host on which `keyfall join` installed it.
    pub fn host(&self) -> Option<u64> {
        Self::host_in(&self.0.pem)
    }

    pub fn host_in(pem: &str) -> Option<u64> {
        pem.lines().find_map(|line| line.strip_prefix(HOST_LINE)?.trim().parse().ok())
    }

    /// `pem`, marked as installed on `host`.
    pub fn on_host(pem: &str, host: u64) -> String {
        let unmarked = pem.lines().filter(|line| !line.starts_with(HOST_LINE));
        unmarked.fold(format!("{HOST_LINE}{host}\n"), |text, line| text + line + "\n")
    }

    pub fn peer(&self) -> Peer {
        self.0.peer
    }

    pub fn trust(&self) -> &Trust {
        &self.0.trust
    }

    pub fn expires(&self) -> SystemTime {
        self.0.expires
    }

    /// Signs `message`, for [`Trust::verify`].
    pub fn sign(&self, message: &[u8]) -> Signature {
        let signed = self.0.key.sign(&SystemRandom::new(), &[SIGNING_CONTEXT, message].concat());
        Signature {
            certificate: files::certificate_pem(&self.0.certificate),
            value: signed.expect("a checked key can sign").as_ref().to_vec(),
        }
    }

    /// For an HTTPS listener: presents this certificate, and asks clients for none.
    pub fn https_config(&self) -> Arc<ServerConfig> {
        self.0.https.clone()
    }

    /// The same for a file with a chain from any CA and its private key, and when that expires.
    pub fn load_for_https(path: &Path) -> Result<(Arc<ServerConfig>, SystemTime), PkiError> {
        files::load(path, |pem| {
            let chain = files::certificates(pem)?;
            let expires = SystemTime::UNIX_EPOCH + *validity(&chain[0])?.end();
            Ok((https_config(chain, files::any_private_key(pem)?)?, expires))
        })
    }

    pub(crate) fn client_config(&self) -> Arc<ClientConfig> {
        self.0.client.clone()
    }

    pub(crate) fn server_config(&self) -> Arc<ServerConfig> {
        self.0.server.clone()
    }
}

/// Unlike other nodes, S3 clients may have only TLS 1.2.
fn https_config(
    chain: Vec<CertificateDer<'static>>,
    key: PrivateKeyDer<'static>,
) -> Result<Arc<ServerConfig>, PkiError> {
    let mut provider = rustls::crypto::aws_lc_rs::default_provider();
    // TLS 1.2 cannot change keys, so under AES-GCM it breaks off after 256 GiB. ChaCha20 has no limit.
    provider.cipher_suites.sort_by_key(|suite| match suite {
        SupportedCipherSuite::Tls12(suite) => suite.common.confidentiality_limit < u64::MAX,
        SupportedCipherSuite::Tls13(_) => false,
    });
    let builder =
        ServerConfig::builder_with_provider(provider.into()).with_safe_default_protocol_versions();
    let config = builder.map_err(invalid)?.with_no_client_auth().with_single_cert(chain, key);
    let mut config = config.map_err(invalid)?;
    config.ignore_client_order = true;
    config.alpn_protocols = vec![b"http/1.1".to_vec()];
    Ok(Arc::new(config))
}
