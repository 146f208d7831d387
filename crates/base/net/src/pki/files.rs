//! PEM files.

use std::fs;
use std::path::Path;

use rustls::pki_types::{CertificateDer, PrivateKeyDer, PrivatePkcs8KeyDer};
use zeroize::Zeroizing;

use super::{PkiError, invalid};

pub(super) fn save(path: &Path, pem: &str) -> Result<(), PkiError> {
    keyfall_disk::replace(path, pem.as_bytes()).map_err(|cause| in_file(path, cause))
}

pub(super) fn load<T>(
    path: &Path,
    parse: impl FnOnce(&str) -> Result<T, PkiError>,
) -> Result<T, PkiError> {
    let bytes = Zeroizing::new(fs::read(path).map_err(|cause| in_file(path, cause))?);
    let pem = keyfall_disk::decode_text(&bytes).map_err(|cause| in_file(path, cause))?;
    parse(&pem).map_err(|cause| in_file(path, cause))
}

pub(super) fn in_file(path: &Path, cause: impl ToString) -> PkiError {
    PkiError::File { path: path.to_owned(), cause: cause.to_string() }
}

/// Whatever lies between the blocks, be it nothing or a byte-order mark, is passed over.
fn blocks(text: &str) -> Result<Vec<pem::Pem>, PkiError> {
    let blocks = pem::parse_many(text).map_err(|cause| invalid(format!("damaged PEM: {cause}")))?;
    if ["BEGIN ", "END "]
        .iter()
        .any(|word| text.matches(&format!("-{word}")).count() != blocks.len())
    {
        return Err(invalid("a PEM block lacks its whole BEGIN or END line; copy the file again"));
    }
    Ok(blocks)
}

/// At least one.
pub(super) fn certificates(text: &str) -> Result<Vec<CertificateDer<'static>>, PkiError> {
    let blocks = blocks(text)?.into_iter().filter(|block| block.tag() == "CERTIFICATE");
    let certificates: Vec<_> = blocks.map(|block| block.into_contents().into()).collect();
    if certificates.is_empty() {
        return Err(invalid("expected a PEM certificate"));
    }
    Ok(certificates)
}

pub(super) fn certificate(text: &str) -> Result<CertificateDer<'static>, PkiError> {
    Ok(certificates(text)?.remove(0))
}

pub(super) fn any_private_key(text: &str) -> Result<PrivateKeyDer<'static>, PkiError> {
    let block = blocks(text)?.into_iter().find(|block| block.tag().ends_with("PRIVATE KEY"));
    let key = block.and_then(|block| block.into_contents().try_into().ok());
    key.ok_or_else(|| invalid("expected a PEM private key that needs no password"))
}

pub(super) fn private_key(text: &str) -> Result<PrivatePkcs8KeyDer<'static>, PkiError> {
    match any_private_key(text)? {
        PrivateKeyDer::Pkcs8(key) => Ok(key),
        _ => Err(invalid("expected a PEM private key in PKCS #8 form")),
    }
}

pub(super) fn certificate_pem(certificate: &CertificateDer<'_>) -> String {
    to_pem("CERTIFICATE", certificate)
}

pub(super) fn to_pem(tag: &str, der: &[u8]) -> String {
    let config = pem::EncodeConfig::new().set_line_ending(pem::LineEnding::LF);
    pem::encode_config(&pem::Pem::new(tag, der), config)
}
