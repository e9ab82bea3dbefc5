# The build context is the directory that has the package: docker build --file csi/Dockerfile build/package
FROM debian:12-slim
COPY vdarray-csi_*_all.deb /tmp/
RUN apt-get update && apt-get install --yes --no-install-recommends /tmp/vdarray-csi_*_all.deb \
    && rm -rf /var/lib/apt/lists/* /tmp/*.deb
ENTRYPOINT ["vdarray-csi"]
