# From the repository's root: docker build --file packaging/Dockerfile --tag tallyfold .
FROM rust:1.95-bookworm AS build
WORKDIR /src
COPY . .
RUN cargo build --locked --release

FROM debian:bookworm-slim
RUN apt-get update \
    && apt-get install --yes --no-install-recommends ca-certificates \
    && rm -r /var/lib/apt/lists/* \
    && useradd --system --uid 7000 --home-dir /var/lib/tallyfold tallyfold \
    && install --directory --owner tallyfold --mode 700 /var/lib/tallyfold
COPY --from=build /src/target/release/tallyfold /usr/local/bin/
USER 7000
WORKDIR /var/lib/tallyfold
VOLUME /var/lib/tallyfold
EXPOSE 7000 7001 7002
ENTRYPOINT ["tallyfold"]
CMD ["node", "--config", "/etc/tallyfold/node.toml"]
