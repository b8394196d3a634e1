//! The flags that locate a repository, and the credentials for it.
//!
//! Invariant: no error holds a credential, and the instance metadata service is contacted only with
//! `--backup-instance-credentials`.

use crate::Repository;
use crate::storage::{CLIENT_RETRY_COUNT, LONG_RETRY_TIMEOUT, SHORT_RETRY_TIMEOUT, Storage};
use anyhow::{Context, Result, bail, ensure};
use object_store::aws::{AmazonS3Builder, AmazonS3ConfigKey as Key, AwsCredential};
use object_store::local::LocalFileSystem;
use object_store::prefix::PrefixStore;
use object_store::{ClientConfigKey, CredentialProvider, ObjectStore, RetryConfig};
use std::path::{Path, PathBuf};
use std::sync::Arc;

/// Lets the concurrent uploads of a backup share a link of 300 KB/s.
const REQUEST_TIMEOUT: &str = "120s";

#[derive(Clone, Copy, Eq, PartialEq)]
pub enum RepositoryAccess {
    /// Creates a missing directory, and outlasts a restart of the storage.
    Node,
    /// Reports a wrong location within seconds.
    Subcommand,
}

impl RepositoryAccess {
    fn create_repository(self, store: impl ObjectStore, directory: Option<PathBuf>) -> Repository {
        let storage = Storage {
            store: Arc::new(store),
            directory,
            retry_timeout: match self {
                Self::Node => LONG_RETRY_TIMEOUT,
                Self::Subcommand => SHORT_RETRY_TIMEOUT,
            },
        };
        Repository { storage }
    }
}

/// Read for each request, because a backup or a restore can outlast temporary credentials.
#[derive(Debug)]
struct CredentialsFile(PathBuf);

impl CredentialsFile {
    fn read_credential(&self) -> Result<AwsCredential> {
        parse_credentials(&fs_err::read_to_string(&self.0)?)
            .with_context(|| format!("invalid --backup-credentials-file {:?}", self.0))
    }
}

#[async_trait::async_trait]
impl CredentialProvider for CredentialsFile {
    type Credential = AwsCredential;

    async fn get_credential(&self) -> object_store::Result<Arc<AwsCredential>> {
        (self.read_credential().map(Arc::new)).map_err(|error| object_store::Error::Generic {
            store: "S3",
            source: error.into(),
        })
    }
}

#[derive(Clone, Debug, Default, clap::Args)]
#[command(next_help_heading = "Backup repository")]
pub struct RepositoryOptions {
    /// Repository for backups: s3://BUCKET[/PREFIX] or a directory
    #[arg(long, env = "VECGRAFT_BACKUP_URL", value_name = "URL")]
    pub backup_url: Option<String>,
    /// URL of an S3-compatible server [default: that of AWS for the region]
    #[arg(long, env = "VECGRAFT_BACKUP_ENDPOINT", value_name = "URL")]
    pub backup_endpoint: Option<String>,
    /// Region of the bucket [default: AWS_REGION, or us-east-1]
    #[arg(long, env = "VECGRAFT_BACKUP_REGION", value_name = "NAME")]
    pub backup_region: Option<String>,
    /// File with the lines aws_access_key_id=… and aws_secret_access_key=… [default: the AWS_* variables]
    #[arg(long, env = "VECGRAFT_BACKUP_CREDENTIALS_FILE", value_name = "FILE")]
    pub backup_credentials_file: Option<PathBuf>,
    /// Without other credentials, request those of the EC2 instance from its metadata service
    #[arg(long, env = "VECGRAFT_BACKUP_INSTANCE_CREDENTIALS", value_parser = clap::builder::BoolishValueParser::new())]
    pub backup_instance_credentials: bool,
}

impl RepositoryOptions {
    /// Reads the credentials, and sends no request.
    pub fn open_repository(&self, access: RepositoryAccess) -> Result<Repository> {
        let url = (self.backup_url.as_deref())
            .context("--backup-url is required: s3://BUCKET[/PREFIX] or a directory")?;
        match url.split_once("://") {
            Some(("s3", location)) => {
                self.open_bucket(location, AmazonS3Builder::from_env(), access)
            }
            Some(("file", directory)) => open_directory(directory.as_ref(), access),
            None => open_directory(url.as_ref(), access),
            Some((scheme, _)) => bail!(
                "--backup-url has the scheme {scheme:?}: expected s3://BUCKET[/PREFIX] or a \
                 directory; give a server's URL as --backup-endpoint"
            ),
        }
    }

    /// `builder` holds the settings of the environment.
    fn open_bucket(
        &self,
        location: &str,
        mut builder: AmazonS3Builder,
        access: RepositoryAccess,
    ) -> Result<Repository> {
        let (bucket, prefix) = location.split_once('/').unwrap_or((location, ""));
        let is_allowed = |byte: u8| byte.is_ascii_alphanumeric() || b"-_.".contains(&byte);
        ensure!(
            !bucket.is_empty() && bucket.bytes().all(is_allowed),
            "--backup-url must be s3://BUCKET[/PREFIX], without credentials or a port"
        );
        let prefix = object_store::path::Path::parse(prefix).context("invalid --backup-url")?;
        if let Some(endpoint) = &self.backup_endpoint {
            let is_valid = reqwest::Url::parse(endpoint).is_ok_and(|url| {
                matches!(url.scheme(), "http" | "https") && !url.authority().contains('@')
            });
            ensure!(
                is_valid,
                "--backup-endpoint must be https://HOST[:PORT] or http://HOST[:PORT], without credentials"
            );
            builder = (builder.with_config(Key::S3Endpoint, endpoint))
                .with_allow_http(endpoint.starts_with("http:"));
        }
        if let Some(region) = &self.backup_region {
            builder = builder.with_region(region);
        }
        match &self.backup_credentials_file {
            Some(path) => {
                let file = CredentialsFile(path.clone());
                file.read_credential()?;
                builder = builder.with_credentials(Arc::new(file));
            }
            None => ensure!(
                has_credentials(&builder) || self.backup_instance_credentials,
                "an s3:// --backup-url needs credentials: give --backup-credentials-file, set \
                 AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or give --backup-instance-credentials"
            ),
        }
        // This fails only if the provider is installed already.
        #[allow(deprecated, reason = "ring is the provider of all TLS in this process")]
        let _ = rustls::crypto::ring::default_provider().install_default();
        let store = (builder.with_bucket_name(bucket))
            .with_config(Key::Client(ClientConfigKey::Timeout), REQUEST_TIMEOUT)
            .with_retry(RetryConfig {
                max_retries: CLIENT_RETRY_COUNT,
                retry_timeout: SHORT_RETRY_TIMEOUT,
                ..RetryConfig::default()
            })
            .build()?;
        Ok(access.create_repository(PrefixStore::new(store, prefix), None))
    }
}

fn open_directory(directory: &Path, access: RepositoryAccess) -> Result<Repository> {
    ensure!(!directory.as_os_str().is_empty(), "--backup-url is empty");
    // Such a name is a mistyped URL or an unexpanded home directory.
    let text = directory.to_string_lossy();
    let first_name = text.split('/').next().unwrap_or_default();
    ensure!(
        !first_name.contains(':') && !first_name.starts_with(['~', '$', ' ', '"', '\'']),
        "--backup-url is neither s3://BUCKET[/PREFIX] nor a plain path: the first name of a \
         relative path must not hold ':' or start with '~', '$', a space or a quote"
    );
    if access == RepositoryAccess::Node {
        fs_err::create_dir_all(directory)?;
    }
    ensure!(
        directory.is_dir(),
        "--backup-url {directory:?} is not a directory"
    );
    // A symbolic link that changes later must not separate the listings from the other requests.
    let directory = fs_err::canonicalize(directory)?;
    let store = LocalFileSystem::new_with_prefix(&directory)?.with_fsync(true);
    Ok(access.create_repository(store, Some(directory)))
}

/// Returns false if `builder` would fall back on the instance metadata service.
fn has_credentials(builder: &AmazonS3Builder) -> bool {
    let sources: [&[Key]; 4] = [
        &[Key::AccessKeyId, Key::SecretAccessKey],
        &[Key::WebIdentityTokenFile, Key::RoleArn],
        &[Key::ContainerCredentialsRelativeUri],
        &[
            Key::ContainerCredentialsFullUri,
            Key::ContainerAuthorizationTokenFile,
        ],
    ];
    (sources.iter()).any(|keys| (keys.iter()).all(|key| builder.get_config_value(key).is_some()))
}

/// Accepts one profile of an AWS credentials file, and a file of environment variables.
fn parse_credentials(text: &str) -> Result<AwsCredential> {
    let find_value = |expected_name: &str| {
        let mut values = text
            .trim_start_matches('\u{feff}')
            .lines()
            .filter_map(|line| {
                let (name, value) = line.split_once('=')?;
                let name = name.trim().trim_start_matches("export ");
                (name.eq_ignore_ascii_case(expected_name))
                    .then(|| value.trim().trim_matches(['"', '\'']).to_owned())
            });
        let value = values.next().filter(|value| !value.is_empty());
        ensure!(
            values.next().is_none(),
            "{expected_name} appears twice: expected one profile"
        );
        ensure!(
            (value.iter().flat_map(|value| value.chars()))
                .all(|c| c == ' ' || c.is_ascii_graphic()),
            "{expected_name} must be printable ASCII"
        );
        Ok(value)
    };
    let require_value =
        |name| find_value(name)?.with_context(|| format!("expected a line {name}=VALUE"));
    Ok(AwsCredential {
        key_id: require_value("aws_access_key_id")?,
        secret_key: require_value("aws_secret_access_key")?,
        token: find_value("aws_session_token")?,
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    fn describe_refusal(location: &str, endpoint: &str, builder: AmazonS3Builder) -> String {
        let options = RepositoryOptions {
            backup_endpoint: Some(endpoint.into()),
            ..RepositoryOptions::default()
        };
        format!(
            "{:#}",
            options
                .open_bucket(location, builder, RepositoryAccess::Node)
                .err()
                .unwrap()
        )
    }

    #[test]
    fn refuse_a_bucket_without_complete_credentials() {
        let partial_keys = [
            Key::Region,
            Key::AccessKeyId,
            Key::RoleArn,
            Key::ContainerCredentialsFullUri,
        ];
        for key in partial_keys {
            let builder = AmazonS3Builder::new().with_config(key, "value");
            let message = describe_refusal("bucket", "http://127.0.0.1:1", builder);
            assert!(message.contains("needs credentials"), "{message}");
        }
    }

    #[test]
    fn refuse_credentials_in_a_url_without_repeating_them() {
        for (location, endpoint) in [
            ("key:hunter2@bucket", "http://127.0.0.1:1"),
            ("bucket", "http://key:hunter2@127.0.0.1:1"),
        ] {
            let message = describe_refusal(location, endpoint, AmazonS3Builder::new());
            assert!(message.contains("without credentials") && !message.contains("hunter2"));
        }
    }

    #[test]
    fn refuse_a_mistyped_url_as_a_directory() {
        for url in ["s3:/bucket/a", "s3:bucket", "~/backups", "$HOME/backups"] {
            let result = open_directory(url.as_ref(), RepositoryAccess::Subcommand);
            assert!(
                result
                    .err()
                    .unwrap()
                    .to_string()
                    .contains("nor a plain path")
            );
        }
    }

    #[test]
    fn parse_a_profile_and_environment_variables_alike() {
        for text in [
            "[default]\r\naws_access_key_id = id\r\naws_secret_access_key = a/b=\r\n",
            "\u{feff}export AWS_ACCESS_KEY_ID=\"id\"\n# AWS_SESSION_TOKEN=old\nAWS_SECRET_ACCESS_KEY='a/b='",
        ] {
            let credential = parse_credentials(text).unwrap();
            let keys = (&*credential.key_id, &*credential.secret_key);
            assert_eq!((keys, credential.token), (("id", "a/b="), None));
        }
        for text in ["hunter2", "aws_access_key_id=hunter2\naws_access_key_id=b"] {
            let message = parse_credentials(text).unwrap_err().to_string();
            assert!(message.contains("aws_access_key_id") && !message.contains("hunter2"));
        }
    }
}
