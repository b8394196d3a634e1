//! Bounds the accepted connections that are not authenticated yet.
//!
//! At the limit a new connection evicts the oldest one of the host that has the most. Refusing the
//! new one would let connections that never finish keep all nodes out.

use crate::TransportError;
use parking_lot::Mutex;
use std::collections::{BTreeMap, HashMap};
use std::net::IpAddr;
use std::sync::Arc;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio_util::sync::CancellationToken;

#[derive(Default)]
struct Handshakes {
    /// Those that run or wait for a permit and are not evicted, in order of arrival.
    entries: BTreeMap<u64, (IpAddr, CancellationToken)>,
    next_id: u64,
    /// Includes the evicted ones that have not ended yet.
    open_count: usize,
}

impl Handshakes {
    fn evict_one(&mut self) {
        let mut host_counts = HashMap::<IpAddr, usize>::new();
        for (host, _) in self.entries.values() {
            *host_counts.entry(*host).or_default() += 1;
        }
        let entries = self.entries.iter().rev();
        let victim = entries.max_by_key(|(_, (host, _))| host_counts[host]);
        if let Some((_, token)) = victim
            .map(|(id, _)| *id)
            .and_then(|id| self.entries.remove(&id))
        {
            token.cancel();
        }
    }
}

pub(crate) struct HandshakeLimit {
    max_count: usize,
    permits: Arc<Semaphore>,
    handshakes: Arc<Mutex<Handshakes>>,
}

/// Counts a connection toward the limit until it is dropped.
pub(crate) struct HandshakePermit {
    id: u64,
    max_count: usize,
    eviction: CancellationToken,
    handshakes: Arc<Mutex<Handshakes>>,
    _permit: Option<OwnedSemaphorePermit>,
}

impl HandshakeLimit {
    pub fn new(max_count: usize) -> Self {
        Self {
            max_count,
            permits: Arc::new(Semaphore::new(max_count)),
            handshakes: Arc::default(),
        }
    }

    /// At the limit it waits until the evicted handshake has ended. Fails if as many wait already.
    pub async fn admit_host(&self, host: IpAddr) -> Result<HandshakePermit, TransportError> {
        let mut permit = self.register_host(host)?;
        let acquisition = async { Ok(self.permits.clone().acquire_owned().await.ok()) };
        permit._permit = permit.run_unless_evicted(acquisition).await?;
        Ok(permit)
    }

    fn register_host(&self, host: IpAddr) -> Result<HandshakePermit, TransportError> {
        let (max_count, mut handshakes) = (self.max_count, self.handshakes.lock());
        if handshakes.open_count >= 2 * max_count {
            return Err(TransportError::TooManyHandshakes { max_count });
        }
        if handshakes.entries.len() >= max_count {
            handshakes.evict_one();
        }
        let (id, eviction) = (handshakes.next_id, CancellationToken::new());
        handshakes.entries.insert(id, (host, eviction.clone()));
        handshakes.next_id += 1;
        handshakes.open_count += 1;
        Ok(HandshakePermit {
            id,
            max_count,
            eviction,
            handshakes: self.handshakes.clone(),
            _permit: None,
        })
    }
}

impl HandshakePermit {
    pub async fn run_unless_evicted<Output>(
        &self,
        step: impl Future<Output = Result<Output, TransportError>>,
    ) -> Result<Output, TransportError> {
        let max_count = self.max_count;
        let result = self.eviction.run_until_cancelled(step).await;
        result.unwrap_or(Err(TransportError::TooManyHandshakes { max_count }))
    }
}

impl Drop for HandshakePermit {
    fn drop(&mut self) {
        let mut handshakes = self.handshakes.lock();
        handshakes.entries.remove(&self.id);
        handshakes.open_count -= 1;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn evict_the_oldest_handshake_of_the_host_with_the_most() {
        let limit = HandshakeLimit::new(3);
        let admit_host = |number: u8| limit.admit_host(IpAddr::from([10, 0, 0, number]));
        let other = admit_host(1).await.unwrap();
        let (oldest, newer) = (admit_host(2).await.unwrap(), admit_host(2).await.unwrap());
        let end_on_eviction = async move { oldest.eviction.cancelled().await };
        let (newest, ()) = tokio::join!(admit_host(2), end_on_eviction);
        for permit in [&other, &newer, &newest.unwrap()] {
            assert!(!permit.eviction.is_cancelled());
        }
    }

    #[test]
    fn refuse_connections_while_evicted_ones_have_not_ended() {
        let (limit, host) = (HandshakeLimit::new(2), IpAddr::from([10, 0, 0, 1]));
        let mut permits = Vec::from_iter((0..4).map(|_| limit.register_host(host).unwrap()));
        assert!(limit.register_host(host).is_err());
        permits.remove(0);
        assert!(limit.register_host(host).is_ok());
    }
}
