//! The parts of a storage node, in the order in which they start.

use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result};
use keyfall_catalog::{Catalog, Ranges, RowsIn};
use keyfall_custodian::{Custodian, Opener};
use keyfall_disk::RealDisk;
use keyfall_gateway::{Gateway, GatewayConfig, TlsSource};
use keyfall_key_client::{CustodianKeys, KeyClient};
use keyfall_member::Member;
use keyfall_net::Net;
use keyfall_repair::Repair;
use keyfall_replicas::Replicas;
use keyfall_store::{Store, segments_dir};
use rustls::ServerConfig;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use tokio_util::task::AbortOnDropHandle;

use crate::run::Parts;
use crate::{Identities, NodeConfig, S3Config};

pub struct StorageParts {
    member: Member,
    ranges: Ranges,
    custodian: Custodian,
    repairing: AbortOnDropHandle<()>,
    gateway: Gateway,
}

impl Parts for StorageParts {
    async fn start(config: &NodeConfig, identities: &Identities) -> Result<Self> {
        let net = &identities.net;
        let custodian_net = identities.custodian.clone().context("no custodian identity")?;
        let s3 = config.s3.as_ref().context("a storage node needs an [s3] table")?;
        let gateway_config = gateway_config(s3, net)?;

        let member = Member::join(net.clone(), config.into()).await?;
        let data_dir = Arc::new(RealDisk::new(&config.data_dir)?);
        let disk = Arc::new(RealDisk::new(&segments_dir(&config.data_dir))?);
        let (store, ranges) = tokio::try_join!(
            Store::open(disk, member.clone()),
            Ranges::start(net.clone(), member.clone(), data_dir, RowsIn::Fjall),
        )?;
        let keys = KeyClient::new(net.clone(), member.clone());
        member.start_renewing();

        let custodian_keys = CustodianKeys::new(custodian_net, member.clone());
        let opener = Opener::new(store.clone(), keys.clone(), custodian_keys, member.clone());
        let replicas = Replicas::new(net.clone(), member.clone(), keys.clone());
        store.serve(net, replicas.write_observer());
        opener.serve(net);
        let catalog = Catalog::new(net.clone(), member.clone());
        let repair =
            Repair::new(net.clone(), member.clone(), store, opener.clone(), catalog.clone());
        let custodian = Custodian::start(opener, Arc::new(repair.clone()));
        let repairing = AbortOnDropHandle::new(tokio::spawn(repair.run()));

        let gateway =
            Gateway::start(gateway_config, member.clone(), keys, catalog, replicas).await?;
        Ok(Self { member, ranges, custodian, repairing, gateway })
    }

    fn member(&self) -> &Member {
        &self.member
    }

    async fn failed(&self) -> String {
        self.ranges.failed().await
    }

    async fn stop(self) {
        self.gateway.stop().await;
        self.custodian.stop();
        drop(self.repairing);
        self.ranges.stop().await;
        self.member.stop_cleanly().await;
    }
}

fn gateway_config(s3: &S3Config, net: &Net) -> Result<GatewayConfig> {
    Ok(GatewayConfig {
        listen: s3.listen,
        tls: s3.tls.then(|| tls_source(s3, net)).transpose()?,
        domain: s3.domain.clone(),
        region: s3.region.clone(),
        limits: s3.limits.clone(),
    })
}

fn tls_source(s3: &S3Config, net: &Net) -> Result<TlsSource> {
    if let Some(path) = &s3.certificate {
        let fixed = load_certificate(path).with_context(|| {
            format!("{} should hold a PEM certificate chain and its private key", path.display())
        })?;
        return Ok(Arc::new(move || fixed.clone()));
    }
    let net = net.clone();
    Ok(Arc::new(move || net.identity().expect("a listening node has an identity").https_config()))
}

fn load_certificate(path: &Path) -> Result<Arc<ServerConfig>> {
    let chain = CertificateDer::pem_file_iter(path)?.collect::<Result<_, _>>()?;
    let key = PrivateKeyDer::from_pem_file(path)?;
    let provider = Arc::new(rustls::crypto::aws_lc_rs::default_provider());
    let builder =
        ServerConfig::builder_with_provider(provider).with_safe_default_protocol_versions()?;
    Ok(Arc::new(builder.with_no_client_auth().with_single_cert(chain, key)?))
}
