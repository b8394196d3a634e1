//! Holds the credentials of the process, and replaces them when their files change.

use super::passwords::{list_password_paths, parse_passwords};
use super::users::{User, Users};
use super::watched_files::{WatchedFile, WatchedFiles};
use crate::options::ProcessOptions;
use parking_lot::{Mutex, RwLock};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;
use vecgraft_protocol::Role;
use vecgraft_transport::{PeerSecrets, TlsConfig};

/// A change takes effect after at most two of these.
const POLL_INTERVAL: Duration = Duration::from_millis(250);

pub struct Access {
    pub peer_secrets: PeerSecrets,
    pub tls: Option<TlsConfig>,
    /// `None` without `--password-file`.
    users: Option<RwLock<Users>>,
    initial_user: Arc<User>,
    password_files: Mutex<WatchedFiles>,
    tls_files: Mutex<WatchedFiles>,
    /// Why the current passwords and the current certificates, in this order, are not in use.
    reload_errors: Mutex<[Option<String>; 2]>,
    reload_count: AtomicU64,
}

impl Access {
    pub fn load_credentials(options: &ProcessOptions) -> anyhow::Result<Self> {
        let password_files = WatchedFiles::read_files(
            (options.password_file.iter())
                .flat_map(|path| list_password_paths(path, options.users_file.as_deref())),
        );
        let authority_path = (options.tls_ca_file.as_ref()).or(options.tls_cert_file.as_ref());
        let tls_paths = [
            options.tls_cert_file.as_ref(),
            options.tls_key_file.as_ref(),
            authority_path,
        ];
        let tls_files = WatchedFiles::read_files(tls_paths.into_iter().flatten().cloned());
        let (peer_secrets, users, initial_role) = match &password_files.files[..] {
            [] => (PeerSecrets::new(b"", None), None, Role::Operator),
            files => {
                let passwords = parse_passwords(files)?;
                let secrets = PeerSecrets::new(&passwords.secret, passwords.next_secret.as_deref());
                (secrets, Some(passwords.users.into()), Role::Unauthenticated)
            }
        };
        let has_tls = !tls_files.files.is_empty();
        Ok(Self {
            peer_secrets,
            tls: has_tls.then(|| parse_tls(&tls_files.files)).transpose()?,
            users,
            initial_user: User::create_initial_user(initial_role),
            password_files: password_files.into(),
            tls_files: tls_files.into(),
            reload_errors: Mutex::default(),
            reload_count: AtomicU64::new(0),
        })
    }

    pub fn requires_password(&self) -> bool {
        self.users.is_some()
    }

    /// Returns the user of a new connection: an operator, or one without a role if a password is required.
    pub fn get_initial_user(&self) -> Arc<User> {
        self.initial_user.clone()
    }

    /// Without a `name`, any user matches.
    pub fn find_user(&self, name: Option<&[u8]>, password: &[u8]) -> Option<Arc<User>> {
        self.users.as_ref()?.read().find_user(name, password)
    }

    /// Returns why the contents of a file are not in use, if so.
    pub fn get_reload_error(&self) -> Option<String> {
        self.reload_errors.lock().iter().flatten().next().cloned()
    }

    pub fn get_reload_count(&self) -> u64 {
        self.reload_count.load(Relaxed)
    }

    /// Returns whether the users may have changed.
    fn reload_changed_files(&self) -> bool {
        if let (Some(tls), Some(files)) = (&self.tls, self.tls_files.lock().poll_change()) {
            let result = parse_tls(files).map(|new_tls| tls.replace_certificates(&new_tls));
            self.report_reload(1, "certificates", result);
        }
        let mut password_files = self.password_files.lock();
        let (Some(users), Some(files)) = (&self.users, password_files.poll_change()) else {
            return false;
        };
        let result = parse_passwords(files).map(|passwords| {
            (self.peer_secrets)
                .replace_secrets(&passwords.secret, passwords.next_secret.as_deref());
            users.write().replace_users(passwords.users);
        });
        self.report_reload(0, "passwords", result);
        true
    }

    fn report_reload(&self, error_index: usize, subject: &str, result: anyhow::Result<()>) {
        let error = result.err().map(|error| format!("{error:#}"));
        self.reload_errors.lock()[error_index] = error.clone();
        match error {
            Some(error) => tracing::error!(error, "keeping the previous {subject}"),
            None => {
                self.reload_count.fetch_add(1, Relaxed);
                tracing::info!("reloaded the {subject}");
            }
        }
    }
}

/// `files` are the certificate, the key and the authority.
fn parse_tls(files: &[WatchedFile]) -> anyhow::Result<TlsConfig> {
    let [certificate, key, authority] = [0, 1, 2].map(|index| {
        let (file, path) = (&files[index], files[index].path.as_path());
        let context = || format!("cannot use TLS file {}", path.display());
        anyhow::Context::with_context(file.get_bytes(), context).map(|bytes| (path, bytes))
    });
    Ok(TlsConfig::parse_files(certificate?, key?, authority?)?)
}

/// Calls `on_new_users` after each change that may have removed a user.
pub async fn reload_credentials(access: Arc<Access>, on_new_users: impl Fn()) {
    while access.requires_password() || access.tls.is_some() {
        tokio::time::sleep(POLL_INTERVAL).await;
        let access = access.clone();
        if let Ok(true) = tokio::task::spawn_blocking(move || access.reload_changed_files()).await {
            on_new_users();
        }
    }
}
