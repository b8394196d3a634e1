//! The roofline of a sync: moving its raw bytes over the same link into fresh memory, on parallel
//! TCP connections, with a checksum on both sides and no other work.

use crate::process::Network;
use crate::warm_memory::map_huge_pages;
use anyhow::{Result, ensure};
use crc_fast::{CrcAlgorithm, checksum};
use rayon::prelude::*;
use std::io::{Read, Write};
use std::net::{Ipv4Addr, TcpListener, TcpStream};
use std::time::{Duration, Instant};

const CONNECTION_COUNT: usize = 8;
const CHUNK_BYTES: usize = 1 << 20;
/// Each sender cycles through a source that exceeds its share of any cache.
const MAX_SOURCE_BYTES_PER_CONNECTION: usize = 128 << 20;

/// Copies over loopback, or in a network from its first node given to its second.
pub fn measure_raw_copy(
    byte_count: usize,
    link: Option<(&Network, usize, usize)>,
) -> Result<Duration> {
    let part_bytes = byte_count.div_ceil(CONNECTION_COUNT).max(1);
    let source_part_bytes = part_bytes
        .next_multiple_of(CHUNK_BYTES)
        .min(MAX_SOURCE_BYTES_PER_CONNECTION);
    let mut source = map_huge_pages(CONNECTION_COUNT * source_part_bytes)?;
    source
        .par_chunks_mut(CHUNK_BYTES)
        .enumerate()
        .for_each(|(index, chunk)| chunk.fill(index as u8));
    let listener = match link {
        Some((network, sender, _)) => network.run_inside(sender, || {
            Ok(TcpListener::bind((Network::get_ip(sender), 0))?)
        })?,
        None => TcpListener::bind((Ipv4Addr::LOCALHOST, 0))?,
    };
    let connect = || Ok(TcpStream::connect(listener.local_addr()?)?);
    let mut streams = Vec::new();
    for _ in 0..CONNECTION_COUNT {
        let receiver = link.map_or_else(connect, |(network, _, receiver)| {
            network.run_inside(receiver, connect)
        })?;
        streams.push((listener.accept()?.0, receiver));
    }
    let start = Instant::now();
    let mut destination = map_huge_pages(CONNECTION_COUNT * part_bytes)?;
    std::thread::scope(|scope| {
        let parts = source
            .chunks(source_part_bytes)
            .zip(destination.chunks_mut(part_bytes));
        let mut threads = Vec::new();
        for ((sender, receiver), (source, destination)) in streams.into_iter().zip(parts) {
            let send_thread = scope.spawn(move || send_part(sender, source, part_bytes));
            threads.push((
                send_thread,
                scope.spawn(move || receive_part(receiver, destination)),
            ));
        }
        for (send_thread, receive_thread) in threads {
            let [sent_sum, received_sum] = [send_thread, receive_thread]
                .map(|thread| thread.join().expect("a copy thread panicked"));
            ensure!(
                sent_sum? == received_sum?,
                "the raw copy has a checksum mismatch"
            );
        }
        Ok(start.elapsed())
    })
}

fn send_part(mut stream: TcpStream, source: &[u8], byte_count: usize) -> Result<u64> {
    let mut checksum_sum = 0;
    for (offset, chunk) in (0..byte_count)
        .step_by(CHUNK_BYTES)
        .zip(source.chunks(CHUNK_BYTES).cycle())
    {
        let chunk = &chunk[..CHUNK_BYTES.min(byte_count - offset)];
        checksum_sum += checksum(CrcAlgorithm::Crc32IsoHdlc, chunk);
        stream.write_all(chunk)?;
    }
    Ok(checksum_sum)
}

fn receive_part(mut stream: TcpStream, destination: &mut [u8]) -> Result<u64> {
    let mut checksum_sum = 0;
    for chunk in destination.chunks_mut(CHUNK_BYTES) {
        stream.read_exact(chunk)?;
        checksum_sum += checksum(CrcAlgorithm::Crc32IsoHdlc, chunk);
    }
    Ok(checksum_sum)
}
