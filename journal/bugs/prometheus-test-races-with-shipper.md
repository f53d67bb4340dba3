# The Prometheus test could kill the site before the shipper had sent its line

**Found by** one run of `PrometheusIT` at a load average above 60.

**How it showed.** After the site was killed, `ShipperCannotSend` was active instead of `ShipperIdle`.

**Cause**, by reading: the test took `ShipperIdle` as proof that the line was sent, but a shipper that has not sent it yet has the same metrics.

**Fix.** Prometheus starts once the site has the line. The assertions are unchanged.
