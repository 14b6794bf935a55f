//! Reads the kernel's state of a connection.

use std::io;
use std::time::Duration;

use tokio::net::TcpStream;

/// The state of a connection that neither side has closed.
#[derive(Default)]
pub(super) struct TcpState {
    /// The time since the last data was sent, or else since the end of the handshake.
    pub(super) time_since_send: Duration,
    pub(super) time_since_receive: Duration,
    /// The timeouts since the last acknowledgement of new data.
    pub(super) retransmission_count: u8,
    pub(super) has_unacknowledged_bytes: bool,
}

/// Fails if a FIN or a reset has arrived, even behind unread bytes.
#[cfg(target_os = "linux")]
pub(super) fn read_tcp_state(stream: &TcpStream) -> io::Result<TcpState> {
    use std::os::fd::AsRawFd;

    const TCP_ESTABLISHED: u8 = 1;
    // SAFETY: `tcp_info` has only integers.
    let mut info: libc::tcp_info = unsafe { std::mem::zeroed() };
    let (mut length, value) = (size_of_val(&info) as libc::socklen_t, (&raw mut info).cast());
    // SAFETY: the descriptor is open, and the kernel writes at most `length` bytes to `info`.
    let status = unsafe {
        libc::getsockopt(stream.as_raw_fd(), libc::IPPROTO_TCP, libc::TCP_INFO, value, &mut length)
    };
    if status != 0 {
        return Err(io::Error::last_os_error());
    }
    if info.tcpi_state != TCP_ESTABLISHED {
        return Err(io::ErrorKind::NotConnected.into());
    }
    Ok(TcpState {
        time_since_send: Duration::from_millis(info.tcpi_last_data_sent.into()),
        time_since_receive: Duration::from_millis(info.tcpi_last_data_recv.into()),
        retransmission_count: info.tcpi_retransmits,
        has_unacknowledged_bytes: info.tcpi_unacked > 0 || info.tcpi_notsent_bytes > 0,
    })
}

#[cfg(not(target_os = "linux"))]
pub(super) fn read_tcp_state(_: &TcpStream) -> io::Result<TcpState> {
    Ok(TcpState::default())
}
