//! Stands between a command and a gateway, and acts at a chosen request.

use std::{
    io::{BufRead, BufReader, Read, Write},
    net::{SocketAddr, TcpListener, TcpStream},
};

/// The address of a relay that carries one request at a time. `passes` is given each request once the
/// gateway has answered it, and says whether the client gets that reply.
pub fn relay(gateway: SocketAddr, mut passes: impl FnMut(&str) -> bool + Send + 'static) -> String {
    forging_relay(gateway, move |request, _| passes(request))
}

/// The same, but `passes` may also change the reply.
pub fn forging_relay(
    gateway: SocketAddr,
    mut passes: impl FnMut(&str, &mut Vec<u8>) -> bool + Send + 'static,
) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap().to_string();
    let mut carry = move |mut client: TcpStream| -> std::io::Result<()> {
        let mut reader = BufReader::new(&client);
        let mut head = String::new();
        while reader.read_line(&mut head)? > "\r\n".len() {}
        let length = head.lines().find_map(|line| line.strip_prefix("content-length: "));
        let mut body = vec![0; length.map_or(0, |text| text.parse().unwrap())];
        reader.read_exact(&mut body)?;
        if head.is_empty() {
            return Ok(());
        }
        let mut upstream = TcpStream::connect(gateway)?;
        upstream.write_all(head.replacen("\r\n", "\r\nconnection: close\r\n", 1).as_bytes())?;
        upstream.write_all(&body)?;
        let mut reply = Vec::new();
        upstream.read_to_end(&mut reply)?;
        match passes(&(head + &String::from_utf8_lossy(&body)), &mut reply) {
            true => client.write_all(&reply),
            false => Ok(()),
        }
    };
    std::thread::spawn(move || {
        listener.incoming().for_each(|client| _ = client.and_then(&mut carry))
    });
    address
}
