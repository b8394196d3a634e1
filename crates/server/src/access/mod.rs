//! Who may connect, and with which role: the nodes' secret, the users and the certificates.
//!
//! Invariant: a file that cannot be read or parsed changes nothing in a running process.

mod passwords;
mod reload;
mod users;
mod watched_files;

pub use reload::{Access, reload_credentials};
pub use users::{DEFAULT_USER_NAME, User};

/// Slows down guessing, which a pipeline would otherwise do at the speed of the parser.
pub const WRONG_PASSWORD_DELAY: std::time::Duration = std::time::Duration::from_millis(100);
