# Sends an nginx access log to the local site. Keep edgetopk.lua in this file's directory.
sources:
  access_log:
    type: file
    include: [/var/log/nginx/access.log]

transforms:
  stamped:
    type: lua
    version: "2"
    inputs: [access_log]
    source: require("edgetopk")
    hooks:
      process: stamp_vector_event

sinks:
  edgetopk:
    type: http
    inputs: [stamped]
    uri: http://127.0.0.1:7100/v1/events?format=combined&key_field=message&source_field=source&offset_field=offset
    encoding:
      codec: json
      only_fields: [message, source, offset]
    batch:
      timeout_secs: 0.25 # The default of 1 s adds to the age of the ranking.
    buffer:
      type: disk # Buffered records keep their offsets across a restart of Vector.
      max_size: 1073741824
    acknowledgements:
      enabled: true
    # For a site with --https and tokens, use https in uri, and:
    # auth: {strategy: bearer, token: <ingest token>}
    # tls: {ca_file: /etc/edgetopk/tls/ca.crt}
