# From the repository's root: docker build -f packaging/Dockerfile -t spotps:0.6.0 .
FROM mambaorg/micromamba:2 AS micromamba

FROM debian:12-slim AS build
# With micromamba, the build takes Apache Arrow from conda-forge, and the package reads Parquet.
COPY --from=micromamba /bin/micromamba /usr/local/bin/
RUN apt-get update && apt-get install -y --no-install-recommends ca-certificates make
COPY . /source
RUN /source/tools/conda-environment install arrow && make -C /source deb

FROM debian:12-slim
COPY --from=build /source/dist/*.deb /tmp/
RUN apt-get update && apt-get install -y --no-install-recommends /tmp/*.deb && \
    rm -rf /tmp/*.deb /var/lib/apt/lists/*
USER 10001:10001
ENTRYPOINT ["spotps"]
