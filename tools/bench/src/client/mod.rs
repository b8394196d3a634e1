//! The request driver, over the connections of `vecgraft_client`.

pub mod driver;
pub mod load;
pub mod schedule;

pub use vecgraft_client::{
    AccessOptions, Cluster, Connection, ConnectionOptions, Connector, Info, resp,
};
