# UNTESTED: this image has never been built, because no container engine was available.
FROM rust:1.95-bookworm AS build
WORKDIR /source
COPY Cargo.toml Cargo.lock ./
COPY .cargo .cargo
COPY crates crates
COPY tools tools
RUN cargo build --release --locked --package vecgraft

FROM debian:bookworm-slim
# The certificate authorities are for an S3 --backup-url.
RUN apt-get update && apt-get install -y --no-install-recommends ca-certificates && rm -r /var/lib/apt/lists
RUN useradd --system --uid 10001 vecgraft && install -d -o vecgraft /data
COPY --from=build /source/target/release/vecgraft /usr/local/bin/vecgraft
USER 10001
# This address requires VECGRAFT_CLUSTER_NAME, and VECGRAFT_PASSWORD_FILE or VECGRAFT_INSECURE_NO_AUTH=true.
# A voter or a lone primary also needs a stable VECGRAFT_ADVERTISE, and a new cluster `vecgraft init`.
# Without VECGRAFT_ADVERTISE, a read replica announces the container's IP address.
ENV VECGRAFT_BIND=0.0.0.0 VECGRAFT_DATA_DIR=/data VECGRAFT_HTTP_PORT=8080 VECGRAFT_LOG_FORMAT=json
VOLUME /data
EXPOSE 6379 8080
ENTRYPOINT ["vecgraft"]
CMD ["server"]
