//! PEM files.

use std::fs;
use std::path::Path;

use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivatePkcs8KeyDer};
use zeroize::Zeroizing;

use super::{PkiError, invalid};

pub(super) fn save(path: &Path, pem: &str) -> Result<(), PkiError> {
    keyfall_disk::replace(path, pem.as_bytes()).map_err(|cause| in_file(path, cause))
}

pub(super) fn load<T>(
    path: &Path,
    parse: impl FnOnce(&str) -> Result<T, PkiError>,
) -> Result<T, PkiError> {
    let pem = Zeroizing::new(fs::read_to_string(path).map_err(|cause| in_file(path, cause))?);
    parse(&pem).map_err(|cause| in_file(path, cause))
}

fn in_file(path: &Path, cause: impl ToString) -> PkiError {
    PkiError::File { path: path.to_owned(), cause: cause.to_string() }
}

pub(super) fn certificate(pem: &str) -> Result<CertificateDer<'static>, PkiError> {
    CertificateDer::from_pem_slice(pem.as_bytes())
        .map_err(|cause| invalid(format!("expected a PEM certificate: {cause}")))
}

pub(super) fn private_key(pem: &str) -> Result<PrivatePkcs8KeyDer<'static>, PkiError> {
    PrivatePkcs8KeyDer::from_pem_slice(pem.as_bytes())
        .map_err(|_| invalid("expected a PEM private key in PKCS #8 form"))
}

pub(super) fn certificate_pem(certificate: &CertificateDer<'_>) -> String {
    let config = pem::EncodeConfig::new().set_line_ending(pem::LineEnding::LF);
    pem::encode_config(&pem::Pem::new("CERTIFICATE", certificate.to_vec()), config)
}
