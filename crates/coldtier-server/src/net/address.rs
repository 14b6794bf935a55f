//! The addresses at which a node listens and at which its peers reach it.

use std::io;
use std::net::{Ipv6Addr, SocketAddr};

use http::uri::{Authority, InvalidUri};
use socket2::SockRef;
use tokio::net::{TcpSocket, lookup_host};

/// Parses `HOST[:PORT]`. Without a port, an IPv6 address needs no brackets.
pub(crate) fn parse_advertised_address(text: &str) -> Result<Authority, InvalidUri> {
    match text.parse::<Ipv6Addr>() {
        Ok(address) => format!("[{address}]").parse(),
        Err(_) => text.parse(),
    }
}

/// Binds to `listen`. A wildcard covers IPv4 and IPv6 if it or `advertised` is an IPv6 address.
pub(crate) async fn bind_socket(
    listen: &str,
    advertised: Option<&Authority>,
) -> io::Result<TcpSocket> {
    let mut address = lookup_host(listen).await?.next().ok_or(io::ErrorKind::AddrNotAvailable)?;
    if address.ip().is_unspecified() && advertised.is_some_and(|a| a.host().starts_with('[')) {
        address.set_ip(Ipv6Addr::UNSPECIFIED.into());
    }
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    if address.is_ipv6() {
        SockRef::from(&socket).set_only_v6(false)?;
    }
    socket.set_reuseaddr(true)?;
    socket.bind(address)?;
    Ok(socket)
}

/// Returns the `host:port` for peers. `listen_address` supplies what `advertised` lacks.
pub(crate) fn format_peer_address(
    advertised: Option<&Authority>,
    listen_address: SocketAddr,
) -> String {
    let port = listen_address.port();
    match advertised {
        Some(address) => format!("{}:{}", address.host(), address.port_u16().unwrap_or(port)),
        None if listen_address.ip().is_unspecified() => {
            format!("{}:{port}", rustix::system::uname().nodename().to_string_lossy())
        }
        None => listen_address.to_string(),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn advertised_address_may_omit_port_and_brackets() {
        for (text, expected) in [
            ("10.0.0.7", "10.0.0.7:8080"),
            ("fd00::7", "[fd00::7]:8080"),
            ("[fd00::7]", "[fd00::7]:8080"),
            ("[fd00::7]:90", "[fd00::7]:90"),
            ("node-7:90", "node-7:90"),
        ] {
            let advertised = parse_advertised_address(text).unwrap();
            let listen_address = "0.0.0.0:8080".parse().unwrap();
            assert_eq!(format_peer_address(Some(&advertised), listen_address), expected);
        }
    }

    #[tokio::test]
    async fn wildcard_covers_the_family_of_the_advertised_address() {
        for (text, expected) in [("10.0.0.7", "0.0.0.0"), ("fd00::7", "::")] {
            let advertised = parse_advertised_address(text).unwrap();
            let socket = bind_socket("0.0.0.0:0", Some(&advertised)).await.unwrap();
            assert_eq!(socket.local_addr().unwrap().ip().to_string(), expected);
        }
    }
}
