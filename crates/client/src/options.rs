//! The connection flags that all client subcommands share.

use crate::cluster::Cluster;
use crate::connection::{Connection, Connector};
use crate::stream::TlsSettings;
use anyhow::{Context, Result, ensure};
use std::path::{Path, PathBuf};
use std::sync::Arc;

#[derive(Clone, Debug, clap::Args)]
pub struct ConnectionOptions {
    /// Nodes or routers to connect to, as HOST:PORT[,HOST:PORT…]; writes find the primary from any of them
    #[arg(
        long = "address",
        env = "VECGRAFT_ADDRESS",
        value_delimiter = ',',
        required = true,
        help_heading = "Connection"
    )]
    pub addresses: Vec<String>,
    #[command(flatten)]
    pub access: AccessOptions,
}

/// The flags that are also the server's have its names and variables, so that a subcommand needs
/// only `--address` in a node's environment.
#[derive(Clone, Debug, Default, clap::Args)]
pub struct AccessOptions {
    /// User to authenticate as [default: the holder of the nodes' --password-file]
    #[arg(
        long,
        env = "VECGRAFT_USER",
        value_name = "NAME",
        requires = "password_file",
        help_heading = "Connection"
    )]
    pub user: Option<String>,
    /// File that holds the password of --user, or else that of the nodes
    #[arg(
        long,
        env = "VECGRAFT_PASSWORD_FILE",
        value_name = "FILE",
        help_heading = "Connection"
    )]
    pub password_file: Option<PathBuf>,
    /// Refuses a node or router that has another --cluster-name
    #[arg(
        long,
        env = "VECGRAFT_CLUSTER_NAME",
        value_name = "NAME",
        help_heading = "Connection"
    )]
    pub cluster_name: Option<String>,
    /// PEM authority that signed the nodes' certificates; turns TLS on [default: --tls-cert-file]
    #[arg(
        long,
        env = "VECGRAFT_TLS_CA_FILE",
        value_name = "FILE",
        help_heading = "Connection"
    )]
    pub tls_ca_file: Option<PathBuf>,
    /// PEM certificate chain; turns TLS on. With --tls-key-file it is sent to a server that requests one
    #[arg(
        long,
        env = "VECGRAFT_TLS_CERT_FILE",
        value_name = "FILE",
        help_heading = "Connection"
    )]
    pub tls_cert_file: Option<PathBuf>,
    /// PEM private key of --tls-cert-file
    #[arg(
        long,
        env = "VECGRAFT_TLS_KEY_FILE",
        value_name = "FILE",
        requires = "tls_cert_file",
        help_heading = "Connection"
    )]
    pub tls_key_file: Option<PathBuf>,
    /// Name that the server's certificate must have [default: the host of each address]
    #[arg(
        long,
        env = "VECGRAFT_TLS_SERVER_NAME",
        value_name = "NAME",
        help_heading = "Connection"
    )]
    pub tls_server_name: Option<String>,
}

impl AccessOptions {
    /// Reads the password and the certificates.
    pub fn create_connector(&self) -> Result<Connector> {
        let authority_path = self.tls_ca_file.as_ref().or(self.tls_cert_file.as_ref());
        ensure!(
            authority_path.is_some() || self.tls_server_name.is_none(),
            "--tls-server-name needs --tls-ca-file"
        );
        let identity_paths = (self.tls_cert_file.as_deref()).zip(self.tls_key_file.as_deref());
        let load_tls = |path: &PathBuf| {
            TlsSettings::load_files(path, identity_paths, self.tls_server_name.clone())
        };
        let password = self.password_file.as_deref().map(read_password);
        Ok(Connector {
            user: self.user.clone(),
            password: password.transpose()?,
            cluster_name: self.cluster_name.clone(),
            tls: authority_path.map(load_tls).transpose()?,
        })
    }
}

/// Returns the file's content without its line ending, as the server reads it.
fn read_password(path: &Path) -> Result<Vec<u8>> {
    let mut password = fs_err::read(path).context("cannot read the password file")?;
    while password
        .pop_if(|byte| matches!(byte, b'\r' | b'\n'))
        .is_some()
    {}
    Ok(password)
}

impl ConnectionOptions {
    /// Returns the given nodes, without contacting them.
    pub fn create_cluster(&self) -> Result<Cluster> {
        let connector = self.access.create_connector()?;
        Ok(Cluster::new(self.addresses.clone(), connector))
    }

    /// Connects to the first address that accepts.
    pub fn connect_any_node(&self) -> Result<Connection> {
        self.create_cluster()?.connect_any_node()
    }

    /// Connects to the primary, which need not be among the addresses.
    pub fn connect_primary(&self) -> Result<Connection> {
        let cluster = self.discover_cluster()?;
        cluster.connect_node(cluster.get_primary())
    }

    /// Returns the given nodes, followed by the primary if it is not among them.
    pub fn discover_cluster(&self) -> Result<Arc<Cluster>> {
        self.discover_with_routers(&[])
    }

    pub fn discover_with_routers(&self, router_addresses: &[String]) -> Result<Arc<Cluster>> {
        let mut cluster = self.create_cluster()?;
        cluster.router_addresses = router_addresses.to_vec();
        cluster.wait_for_primary()?;
        Ok(Arc::new(cluster))
    }
}
