//! A set of nodes.

use std::collections::BTreeSet;
use vecgraft_model::NodeAddress;

pub type Addresses = BTreeSet<NodeAddress>;
