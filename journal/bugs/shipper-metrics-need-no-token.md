# A shipper served its metrics to any host

- **Found by:** a model comparing the manual's promises with each other.
- **Symptom:** `ship --metrics-listen 0.0.0.0:7300` served totals and ranking names without HTTPS or a token. A node refuses to.
- **Cause:** the shipper always allowed insecure HTTP, and had no options for anything else.
- **Fix:** it shares the nodes' options and rules (`HttpAccessOptions`). The Kubernetes example gives the metrics a token of their own, because the
  cluster's read token does not belong on every edge server.
- **Cost:** a shipper with such an address does not start until it has HTTPS and a token, or `--allow-insecure-http`.
- **Test:** `ShipAndTopIT.shipperMetricsFollowTheHttpRulesOfANode`.
