//! The header in which a load balancer names its client, in version 1 or 2 of the PROXY protocol.

use std::io;
use std::net::IpAddr;

use proxy_header::{Error, ParseConfig, ProxyHeader};
use tokio::io::AsyncReadExt;
use tokio::net::TcpStream;

const VERSION_1: &[u8] = b"PROXY ";
const VERSION_2: &[u8] = b"\r\n\r\n\0\r\nQUIT\n";

/// Takes no byte. A header that arrives in smaller pieces than its signature is missed.
pub async fn begins_with_header(stream: &TcpStream) -> io::Result<bool> {
    let mut start = [0; VERSION_2.len()];
    stream.peek(&mut start).await?;
    Ok(start == VERSION_2 || start.starts_with(VERSION_1))
}

/// For a TLS port that has no use for the client's address. No TLS record begins as a header does.
pub async fn skip_any_header(stream: &mut TcpStream) -> io::Result<()> {
    let mut first = [0];
    stream.peek(&mut first).await?;
    if [VERSION_2[0], VERSION_1[0]].contains(&first[0]) {
        read_client(stream).await?;
    }
    Ok(())
}

/// Takes the header from the stream, and no byte after it. A balancer's own check names no client.
pub async fn read_client(stream: &mut TcpStream) -> io::Result<Option<IpAddr>> {
    let config = ParseConfig { include_tlvs: false, ..ParseConfig::default() };
    let (mut seen, mut peeked) = (Vec::new(), [0; 512]);
    loop {
        let (taken, more) = (seen.len(), stream.peek(&mut peeked).await?);
        if more == 0 {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
        seen.extend_from_slice(&peeked[..more]);
        match ProxyHeader::parse(&seen, config) {
            Ok((header, length)) => {
                stream.read_exact(&mut peeked[..length.saturating_sub(taken)]).await?;
                return Ok(header.proxied_address().map(|it| it.source.ip()));
            }
            Err(Error::BufferTooShort) => _ = stream.read_exact(&mut peeked[..more]).await?,
            Err(_) => return Err(io::ErrorKind::InvalidData.into()),
        }
    }
}

#[cfg(test)]
mod tests {
    use tokio::io::AsyncWriteExt;
    use tokio::net::TcpListener;

    use super::*;

    /// Sends `bytes` in pieces of `step`. Returns the client, and what is left in the stream.
    async fn read(bytes: &[u8], step: usize) -> io::Result<(Option<String>, Vec<u8>)> {
        let listener = TcpListener::bind("127.0.0.1:0").await?;
        let mut sender = TcpStream::connect(listener.local_addr()?).await?;
        sender.set_nodelay(true)?;
        let (mut stream, mut rest) = (listener.accept().await?.0, Vec::new());
        let send = async move {
            for piece in bytes.chunks(step) {
                _ = sender.write_all(piece).await;
                tokio::task::yield_now().await;
            }
        };
        let (client, ()) = tokio::join!(read_client(&mut stream), send);
        stream.read_to_end(&mut rest).await?;
        Ok((client?.map(|it| it.to_string()), rest))
    }

    #[tokio::test]
    async fn a_header_is_taken_whole_however_it_arrives() {
        let addresses = [192, 0, 2, 7, 10, 0, 0, 1, 0, 80, 0, 81];
        let padding = [&[0x04, 2, 85][..], &[0; 597]].concat();
        for (header, client) in [
            (b"PROXY TCP4 192.0.2.7 10.0.0.1 80 81\r\n".to_vec(), Some("192.0.2.7")),
            (b"PROXY TCP6 2001:db8::7 ::1 80 81\r\n".to_vec(), Some("2001:db8::7")),
            ([VERSION_2, &[0x21, 0x11, 0, 12], &addresses].concat(), Some("192.0.2.7")),
            ([VERSION_2, &[0x21, 0x11, 2, 100], &addresses, &padding].concat(), Some("192.0.2.7")),
            ([VERSION_2, &[0x20, 0, 0, 0]].concat(), None),
        ] {
            for step in [1, 7, 4096] {
                let (found, rest) = read(&[&header[..], b"GET /"].concat(), step).await.unwrap();
                assert_eq!((found.as_deref(), &rest[..]), (client, &b"GET /"[..]));
            }
        }
    }

    #[tokio::test]
    async fn anything_else_is_refused() {
        let endless = [&b"PROXY UNKNOWN "[..], &[b'a'; 2000]].concat();
        for start in [&b"PUT /bucket/key HTTP/1.1\r\n"[..], b"\x16\x03\x01\x02\0", &endless] {
            assert_eq!(read(start, 4096).await.unwrap_err().kind(), io::ErrorKind::InvalidData);
        }
        assert_eq!(read(b"PROXY TC", 1).await.unwrap_err().kind(), io::ErrorKind::UnexpectedEof);
    }
}
