//! The cluster's own certificate authority.
//!
//! Certificates are valid from 1975 to 4096, so that no jump of a clock can stop a job. They are
//! withdrawn by replacing the authority.

use pyo3::exceptions::PyValueError;
use pyo3::prelude::*;
use rcgen::{
    BasicConstraints, CertificateParams, DnType, Error, ExtendedKeyUsagePurpose, IsCa, Issuer, KeyPair,
};

fn authority() -> CertificateParams {
    let mut params = CertificateParams::default();
    params.distinguished_name.push(DnType::CommonName, "Kestrel cluster authority");
    params.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
    params.key_usages = vec![rcgen::KeyUsagePurpose::KeyCertSign];
    params
}

fn invalid(error: Error) -> PyErr {
    PyValueError::new_err(error.to_string())
}

/// P-256: with the default, P-384, each connection between two nodes costs milliseconds.
fn new_key() -> PyResult<KeyPair> {
    KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256).map_err(invalid)
}

/// A certificate and its key, in PEM. The key is a new one, unless it is given.
#[pyfunction]
#[pyo3(signature = (key = None))]
pub fn new_authority(key: Option<&str>) -> PyResult<(String, String)> {
    let key = key.map_or_else(new_key, |pem| KeyPair::from_pem(pem).map_err(invalid))?;
    Ok((authority().self_signed(&key).map_err(invalid)?.pem(), key.serialize_pem()))
}

/// A certificate for `names` (or addresses), good for clients and servers, and its key, in PEM.
#[pyfunction]
pub fn new_identity(authority_key: &str, names: Vec<String>) -> PyResult<(String, String)> {
    let issuer = Issuer::new(authority(), KeyPair::from_pem(authority_key).map_err(invalid)?);
    let mut params = CertificateParams::new(names).map_err(invalid)?;
    params.distinguished_name.push(DnType::CommonName, "kestrel");
    params.extended_key_usages =
        vec![ExtendedKeyUsagePurpose::ServerAuth, ExtendedKeyUsagePurpose::ClientAuth];
    params.use_authority_key_identifier_extension = true;
    let key = new_key()?;
    Ok((params.signed_by(&key, &issuer).map_err(invalid)?.pem(), key.serialize_pem()))
}
