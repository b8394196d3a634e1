//! Chooses the address that a node announces to clients and to other nodes.

use anyhow::{Context, bail, ensure};
use std::net::{IpAddr, SocketAddr};
use vecgraft_transport::split_address;

/// Returns `advertise`, or else an address at which `bound_address` can be reached.
pub fn resolve_advertised_address(
    advertise: Option<&str>,
    bound_address: SocketAddr,
) -> anyhow::Result<String> {
    if let Some(address) = advertise {
        let ip = split_address(address).0.parse::<IpAddr>();
        ensure!(
            !ip.is_ok_and(|ip| ip.is_unspecified()),
            "--advertise {address} is a wildcard: expected an address that other hosts can dial"
        );
        return Ok(address.to_owned());
    }
    if !bound_address.ip().is_unspecified() {
        return Ok(bound_address.to_string());
    }
    let interfaces = if_addrs::get_if_addrs()
        .context("cannot list the network interfaces: give --advertise HOST:PORT")?;
    let addresses: Vec<_> = (interfaces.iter())
        .filter(|interface| !interface.is_loopback() && !interface.is_link_local())
        .map(|interface| (interface.name.as_str(), interface.ip()))
        .collect();
    let routes = fs_err::read_to_string("/proc/net/route").unwrap_or_default();
    let ip = choose_ip(
        bound_address.ip(),
        addresses,
        find_default_interface(&routes),
    )?;
    Ok(SocketAddr::new(ip, bound_address.port()).to_string())
}

/// Fails if another host can reach a process that has no `cluster_name`.
pub fn require_cluster_name(
    cluster_name: Option<&str>,
    bound_ip: IpAddr,
    advertised_address: &str,
) -> anyhow::Result<()> {
    let host = split_address(advertised_address).0;
    let is_loopback = |ip: IpAddr| ip.to_canonical().is_loopback();
    let advertises_loopback =
        host.eq_ignore_ascii_case("localhost") || host.parse().is_ok_and(is_loopback);
    ensure!(
        cluster_name.is_some() || (is_loopback(bound_ip) && advertises_loopback),
        "--cluster-name is required unless --bind ({bound_ip}) and --advertise \
         ({advertised_address}) are both loopback addresses: give all nodes of this cluster one \
         name that no other cluster has"
    );
    Ok(())
}

/// Returns the interface of the first default route in the text of `/proc/net/route`, which lists
/// equal destinations by ascending metric.
fn find_default_interface(routes: &str) -> Option<&str> {
    routes.lines().find_map(
        |line| match line.split_whitespace().collect::<Vec<_>>()[..] {
            [name, "00000000", _, _, _, _, _, "00000000", ..] => Some(name),
            _ => None,
        },
    )
}

/// Picks among pairs of interface name and address. The wildcard `::` also accepts IPv4.
fn choose_ip(
    wildcard: IpAddr,
    mut addresses: Vec<(&str, IpAddr)>,
    default_interface: Option<&str>,
) -> anyhow::Result<IpAddr> {
    addresses.retain(|(_, ip)| wildcard.is_ipv6() || ip.is_ipv4());
    if addresses
        .iter()
        .any(|(name, _)| Some(*name) == default_interface)
    {
        addresses.retain(|(name, _)| Some(*name) == default_interface);
    }
    addresses.sort_by_key(|(_, ip)| ip.is_ipv4());
    match addresses[..] {
        [] if wildcard.is_ipv4() => Ok(std::net::Ipv4Addr::LOCALHOST.into()),
        [] => Ok(std::net::Ipv6Addr::LOCALHOST.into()),
        [(name, ip), ..] if addresses.iter().all(|(other, _)| *other == name) => Ok(ip),
        _ => bail!(
            "--bind {wildcard} listens on {addresses:?}, and none has the default route: give \
             --advertise HOST:PORT"
        ),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn prefer_the_default_route_and_refuse_to_guess() {
        let routes = "Iface Destination Gateway Flags RefCnt Use Metric Mask MTU\n\
                      docker0 000011AC 00000000 0001 0 0 0 0000FFFF 0\n\
                      eth0 00000000 0100000A 0003 0 0 0 00000000 0\n";
        let parse_ip = |text: &str| text.parse::<IpAddr>().unwrap();
        let addresses = [
            ("docker0", "172.17.0.1"),
            ("eth0", "10.0.0.5"),
            ("eth0", "fd00::5"),
        ]
        .map(|(name, ip)| (name, parse_ip(ip)));
        let choose = |wildcard, addresses: &[_], routes| {
            let ip = choose_ip(
                parse_ip(wildcard),
                addresses.into(),
                find_default_interface(routes),
            );
            ip.map_or_else(|error| error.to_string(), |ip| ip.to_string())
        };
        assert_eq!(choose("0.0.0.0", &addresses, routes), "10.0.0.5");
        assert_eq!(choose("::", &addresses, routes), "fd00::5");
        assert_eq!(choose("0.0.0.0", &addresses[..1], ""), "172.17.0.1");
        assert_eq!(choose("0.0.0.0", &[], ""), "127.0.0.1");
        assert!(choose("0.0.0.0", &addresses, "").contains("--advertise"));
    }
}
