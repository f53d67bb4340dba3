# The example senders lost lines at a rotation or in an outage

Found by a model testing the clients and connectors, from those programs' documents and sources. None of them was run, so no test shows these changes.

| Sender | Loss | Change |
|---|---|---|
| Vector | It discards the reader of a file that has left `include` at the file's end, so late writes and a rotation while it is down lose lines | `include` has `access.log.1`, as its manual recommends. Two rotations while it is down still lose lines |
| Fluent Bit | A rotation while it is down loses the file's rest | None: its manual forbids a `path` that matches rotated files, as they would be read again |
| OpenTelemetry Collector | By default it drops a batch after 300 s, and when its queue in memory is full | The documented exporter retries without limit, and has a persistent queue that blocks |

Sources: `website/cue/reference/components/sources/file.cue` of Vector, `pipeline/inputs/tail.md` of Fluent Bit's manual, and `exporter/exporterhelper/README.md` of the Collector.
