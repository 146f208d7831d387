//! Calls that share a TCP connection. A message is a header of 16 bytes and a body.

use std::collections::HashMap;
use std::io::IoSlice;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};
use std::time::Duration;

use anyhow::{Result, ensure};
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::TcpStream;
use tokio::net::tcp::{OwnedReadHalf, OwnedWriteHalf};
use tokio::sync::{Mutex, oneshot};

use crate::design::{Call, MAX_OBJECT_BYTES};
use crate::payload::{cipher_pass, object};

const HEADER_BYTES: usize = 16;
const READ_BUFFER_BYTES: usize = 4096;
const RECONNECT_PAUSE: Duration = Duration::from_millis(300);

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Header {
    id: u32,
    pub call: Call,
    pub size: u32,
    pub is_answer: bool,
}

impl Header {
    fn body_bytes(self) -> u32 {
        let (out, back) = self.call.body_bytes(self.size);
        if self.is_answer { back } else { out }
    }

    /// A client reaches its gateway without TLS, as in the measured runs.
    fn apply_tls(self, body: &mut [u8]) {
        if !matches!(self.call, Call::Request(_)) {
            cipher_pass(body);
        }
    }
}

pub struct Sender(Mutex<OwnedWriteHalf>);
pub struct Receiver(BufReader<OwnedReadHalf>);

pub fn split(stream: TcpStream) -> Result<(Sender, Receiver)> {
    stream.set_nodelay(true)?;
    let (reader, writer) = stream.into_split();
    Ok((Sender(writer.into()), Receiver(BufReader::with_capacity(READ_BUFFER_BYTES, reader))))
}

impl Sender {
    pub async fn send(&self, header: Header) -> Result<()> {
        let mut encoded = [0; HEADER_BYTES];
        postcard::to_slice(&header, &mut encoded)?;
        let mut body = object(header.body_bytes()).to_vec();
        header.apply_tls(&mut body);
        let mut slices = [IoSlice::new(&encoded), IoSlice::new(&body)];
        let (mut unsent, mut socket) = (slices.as_mut_slice(), self.0.lock().await);
        while !unsent.is_empty() {
            let count = socket.write_vectored(unsent).await?;
            IoSlice::advance_slices(&mut unsent, count);
        }
        Ok(())
    }
}

impl Receiver {
    pub async fn receive(&mut self) -> Result<Header> {
        let mut encoded = [0; HEADER_BYTES];
        self.0.read_exact(&mut encoded).await?;
        let header: Header = postcard::from_bytes(&encoded)?;
        ensure!(header.size <= MAX_OBJECT_BYTES, "a message is too large");
        let mut body = Vec::with_capacity(header.body_bytes() as usize);
        let mut rest = (&mut self.0).take(header.body_bytes().into());
        while rest.limit() > 0 {
            ensure!(rest.read_buf(&mut body).await? > 0, "a message was cut short");
        }
        header.apply_tls(&mut body);
        Ok(header)
    }
}

/// The calling end of a connection. Once that breaks, it is a machine that never answers.
pub struct Link {
    sender: Sender,
    next_id: AtomicU32,
    callers: parking_lot::Mutex<HashMap<u32, oneshot::Sender<()>>>,
}

impl Link {
    /// Waits for the other machine, which may start later than this one.
    pub async fn connect(address: &str) -> Arc<Self> {
        let (sender, mut receiver) = loop {
            if let Ok(Ok(halves)) = TcpStream::connect(address).await.map(split) {
                break halves;
            }
            tokio::time::sleep(RECONNECT_PAUSE).await;
        };
        let link = Arc::new(Self { sender, next_id: 0.into(), callers: Default::default() });
        let answered = link.clone();
        tokio::spawn(async move {
            while let Ok(answer) = receiver.receive().await {
                if let Some(caller) = answered.callers.lock().remove(&answer.id) {
                    _ = caller.send(());
                }
            }
        });
        link
    }

    /// Returns only with an answer, so that a failure never passes for a quick one.
    pub async fn call(&self, call: Call, size: u32) {
        let id = self.next_id.fetch_add(1, Ordering::Relaxed);
        let (caller, answer) = oneshot::channel();
        self.callers.lock().insert(id, caller);
        let sent = self.sender.send(Header { id, call, size, is_answer: false }).await;
        if sent.is_err() || answer.await.is_err() {
            std::future::pending().await
        }
    }
}
