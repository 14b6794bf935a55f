# UNTESTED: this image has not been built.
FROM rust:1.95-bookworm AS build
WORKDIR /source
COPY Cargo.toml Cargo.lock ./
COPY crates crates
RUN cargo build --locked --profile dist --package coldtier

FROM debian:bookworm-slim
RUN apt-get update \
    && apt-get install --yes --no-install-recommends ca-certificates \
    && rm -rf /var/lib/apt/lists/* \
    && install --directory --owner 10001 --group 10001 /var/cache/coldtier
COPY --from=build /source/target/dist/coldtier /usr/local/bin/
USER 10001:10001
ENV COLDTIER_LISTEN=0.0.0.0:8080 \
    COLDTIER_CACHE_DIR=/var/cache/coldtier \
    COLDTIER_LOG_FORMAT=json
EXPOSE 8080
ENTRYPOINT ["coldtier"]
CMD ["serve"]
