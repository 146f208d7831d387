//! What every wrapper of a stream needs if it changes only how bytes are written.

/// Implements `AsyncRead` for `$wrapper<S>`, through its field `stream`.
#[macro_export]
macro_rules! read_through {
    ($wrapper:ident $(, $bound:ident)?) => {
        impl<S: tokio::io::AsyncRead + Unpin $(+ $bound)?> tokio::io::AsyncRead for $wrapper<S> {
            fn poll_read(
                mut self: std::pin::Pin<&mut Self>,
                cx: &mut std::task::Context<'_>,
                buffer: &mut tokio::io::ReadBuf<'_>,
            ) -> std::task::Poll<std::io::Result<()>> {
                std::pin::Pin::new(&mut self.stream).poll_read(cx, buffer)
            }
        }
    };
}

/// The `poll_write` of an `AsyncWrite` whose `poll_write_vectored` does the work.
#[macro_export]
macro_rules! write_as_vectored {
    () => {
        fn poll_write(
            self: std::pin::Pin<&mut Self>,
            cx: &mut std::task::Context<'_>,
            bytes: &[u8],
        ) -> std::task::Poll<std::io::Result<usize>> {
            self.poll_write_vectored(cx, &[std::io::IoSlice::new(bytes)])
        }
    };
}
