"""P55, P6: a Protobuf schema whose imports name two versions of a file, which agree on all that it uses, can be read.

CONTROL=1 has both name the later version.
"""
# Nightly: it needs a Kafka broker.
from _feeds import CONTROL, framed, registry
from _kafka import Kafka
from lab import Cluster, case, demand


def schema(text, **versions):
    references = [{"name": f"{name}.proto", "subject": name, "version": version} for name, version in versions.items()]
    imports = "".join(f'import "{name}.proto";' for name in versions)
    return {"schemaType": "PROTOBUF", "schema": f'syntax = "proto3"; {imports} {text}', "references": references}


@case
def _():
    url = registry({"/subjects/common/versions/1": schema("message Id { int32 n = 1; }"),
                    "/subjects/common/versions/2": schema("message Id { int32 n = 1; } message Unused {}"),
                    "/subjects/site/versions/1": schema("message Site { Id id = 1; }", common=2 if CONTROL else 1),
                    "/subjects/meter/versions/1": schema("message Meter { Id id = 1; }", common=2),
                    "/schemas/ids/1": schema("message V { int32 wh = 1; Site site = 2; Meter meter = 3; }", site=1, meter=1)})
    with Cluster(1) as c:
        kafka = Kafka(c)
        c.sql("CREATE TABLE t (wh INT)")
        kafka.send(framed(1, b"\0\x08\x07"))
        _, said = kafka.drain("--format=protobuf", f"--schema-registry={url}", "--ignore-extra-fields")
        demand(c.rows("SELECT * FROM t LIMIT 9") == [[7]], f"no flag gets the record in: {said[:170]}")
