//! Copies one object of a bucket to a file, for `tallyfold load`.

use std::{fs::File, io::Write, path::Path, time::Duration};

use futures::TryStreamExt;
use object_store::{GetOptions, GetRange, ObjectMeta};
use tallyfold_model::Result;
use tokio::time::Instant;

use crate::{Destination, Location, location::refused};

/// Somebody is waiting, and may have named a wrong address.
const LONGEST_OUTAGE: Duration = Duration::from_secs(30);

impl Location {
    /// Saves the object that it names below a folder, and gives the file's path, which ends with the object's key.
    pub async fn download_into(&self, folder: &Path) -> Result<std::path::PathBuf> {
        let source = self.open_within(LONGEST_OUTAGE)?;
        let path = folder.join(source.prefix.as_ref());
        path.parent().map(std::fs::create_dir_all).transpose()?;
        source.download(&mut File::create(&path)?).await.map_err(|it| it.at(self))?;
        Ok(path)
    }
}

impl Destination {
    /// After a fault it asks for the rest of the same object. Each try that has brought a byte ends an outage.
    async fn download(&self, file: &mut impl Write) -> Result<()> {
        let (mut first, mut saved_bytes) = (None::<ObjectMeta>, 0);
        let mut outage_began = Instant::now();
        loop {
            let before = saved_bytes;
            let rest = GetOptions {
                range: (saved_bytes > 0).then_some(GetRange::Offset(saved_bytes)),
                ..GetOptions::default()
            };
            let why = match self.store.get_opts(&self.prefix, rest).await {
                Ok(object) if *first.get_or_insert_with(|| object.meta.clone()) != object.meta => {
                    return Err(refused("it was replaced while it was being read".into()));
                }
                Ok(object) => {
                    let (size, mut pieces) = (object.meta.size, object.into_stream());
                    loop {
                        match pieces.try_next().await {
                            Ok(Some(piece)) => {
                                file.write_all(&piece)?;
                                saved_bytes += piece.len() as u64;
                            }
                            Err(why) if saved_bytes < size => break why,
                            _ => return Ok(()),
                        }
                    }
                }
                Err(why) => why,
            };
            if before < saved_bytes {
                outage_began = Instant::now();
            }
            if !self.waits_to_repeat(&why, outage_began).await {
                return Err(refused(why.to_string()));
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::{
        io::{BufRead, BufReader},
        net::TcpListener,
    };

    use super::*;

    const OBJECT: &str = "0123456789";

    /// Downloads from a bucket that sends two bytes of each reply, pauses for longer than an outage may
    /// last, and hangs up. It is given the offset, and names the object's version.
    async fn download(etag_at: fn(usize) -> usize) -> Result<Vec<u8>> {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let endpoint = format!("http://{}", listener.local_addr().unwrap());
        std::thread::spawn(move || {
            for mut stream in listener.incoming().flatten() {
                let lines = BufReader::new(&stream).lines().map_while(|it| it.ok());
                let head = Vec::from_iter(lines.take_while(|it| !it.is_empty()));
                let range = head.iter().find_map(|it| it.strip_prefix("range: bytes="));
                let from = range.map_or(0, |it| it.split('-').next().unwrap().parse().unwrap());
                let reply = format!(
                    "HTTP/1.1 {} OK\r\ncontent-range: bytes {from}-9/10\r\ncontent-length: {}\r\n\
                     etag: {}\r\nlast-modified: Thu, 01 Jan 2026 00:00:00 GMT\r\n\r\n{}",
                    if range.is_some() { 206 } else { 200 },
                    OBJECT.len() - from,
                    etag_at(from),
                    &OBJECT[from..from + 2]
                );
                stream.write_all(reply.as_bytes()).ok();
                std::thread::sleep(Duration::from_millis(300));
            }
        });
        let settings = serde_json::json!({
            "AWS_ENDPOINT": endpoint, "AWS_ACCESS_KEY_ID": "a", "AWS_SECRET_ACCESS_KEY": "b"
        });
        let location = serde_json::json!({"url": "s3://b/a.csv", "s3_settings": settings});
        let location: Location = serde_json::from_value(location).unwrap();
        let mut bytes = Vec::new();
        location.open_within(Duration::from_millis(250))?.download(&mut bytes).await?;
        Ok(bytes)
    }

    #[tokio::test]
    async fn a_download_goes_on_where_it_broke_off_but_only_in_the_same_object() {
        assert_eq!(download(|_| 1).await.unwrap(), OBJECT.as_bytes());
        assert!(download(|from| from / 4).await.unwrap_err().message.contains("was replaced"));
    }
}
