# TLS provider for the links

## Problem

A stable site sends one report of a few bytes per tick, so fixed overhead is most of the WAN cost. TLS 1.3 needs 22
bytes a record: 5 of header, 1 of content type and 16 of tag. The JDK was suspected of padding records.

## Measurement

`LinkTest.frameCostsOnePrefixByteAnd22BytesOfTls` counts the socket's bytes for one 7-byte frame with its 1-byte prefix.
OpenJDK 17.0.15, Netty 4.2.21, ECDSA P-256 certificates. The JDK row is the same test with
`-Dio.netty.handler.ssl.noOpenSsl=true`.

| Provider | Bytes on the socket | TLS overhead | Handshake and a 1-byte frame, sent / received by the site |
|---|---|---|---|
| JDK | 46 | 38 | 968 / 2,079 |
| BoringSSL (`netty-tcnative-boringssl-static`) | 30 | 22 | 2,036 / 1,866 |

## Decision

BoringSSL. It saves 16 bytes in every message, 12% of a 134-byte keepalive with its TCP/IP headers and ACK. Its
handshake is 855 bytes larger, which 54 messages repay. The test fails if a build falls back to the JDK's provider.

The prefix and the frame are written as one buffer and flushed once, with `TCP_NODELAY`, so a small frame is one record
and one segment.

A handshake costs as much as 130 keepalives' socket bytes. Retrying a rejected certificate every 500 ms on three links would
waste about 20 kB/s, so `PersistentLink` backs off to 8 s while handshakes fail or links end within a second. A refused
TCP connection costs two packets and is retried within 500 ms, which keeps failover fast.
