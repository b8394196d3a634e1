//! The name that an operator gives to all nodes of one cluster.

use crate::TransportError;

const MAX_NAME_BYTES: usize = 255;

/// Parses the value of `--cluster-name`.
pub fn parse_cluster_name(text: &str) -> Result<String, String> {
    let name = text.trim();
    match (1..=MAX_NAME_BYTES).contains(&name.len()) && name.bytes().all(|b| b.is_ascii_graphic()) {
        true => Ok(name.to_owned()),
        false => Err(format!(
            "expected 1 to {MAX_NAME_BYTES} printable ASCII characters without spaces"
        )),
    }
}

/// Fails unless a node with `own_name` may exchange messages with one that has `peer_name`.
pub fn check_cluster_name(
    own_name: Option<&str>,
    peer_name: Option<&str>,
) -> Result<(), TransportError> {
    match own_name == peer_name {
        true => Ok(()),
        false => Err(TransportError::ClusterNameMismatch {
            expected: own_name.map(Into::into),
            actual: peer_name.map(Into::into),
        }),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn trim_a_name_and_reject_invisible_characters() {
        assert_eq!(parse_cluster_name(" shop-eu.1\n").unwrap(), "shop-eu.1");
        for text in ["", " ", "a b", "a\nb", "a\u{200b}", &"a".repeat(256)] {
            assert!(parse_cluster_name(text).is_err(), "{text:?}");
        }
    }
}
