# One image for every command. No container engine has built or run this file.
# From the root of a checkout:
#   docker build -f examples/container/Dockerfile -t edgetopk:0.5.0 .
#   docker run --rm edgetopk:0.5.0 demo

FROM maven:3.9-eclipse-temurin-17 AS build
COPY . /source
RUN cd /source \
    && mvn --batch-mode --quiet -Dmaven.test.skip -pl cli -am package \
    && mkdir /opt/edgetopk \
    && tar -xzf cli/target/edgetopk-*.tar.gz -C /opt/edgetopk --strip-components=1

# Not Alpine: the native libraries for TLS, epoll and zstd need glibc.
FROM eclipse-temurin:17-jre
COPY --from=build /opt/edgetopk /opt/edgetopk
RUN /opt/edgetopk/bin/edgetopk cds && install -d -o 10001 -g 10001 /data
ENV PATH=/opt/edgetopk/bin:$PATH
USER 10001:10001
WORKDIR /data
ENTRYPOINT ["edgetopk"]
