"""Stands between a producer and a lone broker, and does what brokers do while they die and start."""

import socket, struct, threading, time

PRODUCE, METADATA = 0, 3
# The first request that has these bytes is refused, as by a broker that does not yet know its partition.
REFUSED = b"refused"
# The first request that has these is carried out, and its connection breaks before the reply.
UNANSWERED = b"unanswered"


def relay(broker_port):
    """The address to give to the producer."""
    listener = socket.create_server(("127.0.0.1", 0))
    port = listener.getsockname()[1]
    pending = {REFUSED, UNANSWERED}

    def is_first_with(mark, request):
        is_first = mark in pending and mark in request
        pending.discard(is_first and mark)
        return is_first

    def carry(client):
        with client, socket.create_connection(("127.0.0.1", broker_port)) as broker:
            while request := read_frame(client):
                kind, version = struct.unpack_from(">hh", request, 4)
                if kind == PRODUCE and is_first_with(REFUSED, request):
                    time.sleep(1)  # The producer's next requests queue up behind this one.
                    struct.pack_into(">i", request, place_of_partition(request, version), 99)
                broker.sendall(request)
                reply = read_frame(broker)
                if kind == PRODUCE and is_first_with(UNANSWERED, request):
                    return
                if kind == METADATA:
                    reply = reply.replace(struct.pack(">i", broker_port), struct.pack(">i", port))
                client.sendall(reply)

    def accept():
        while True:
            threading.Thread(target=carry, args=[listener.accept()[0]], daemon=True).start()
    threading.Thread(target=accept, daemon=True).start()
    return f"127.0.0.1:{port}"


def read_frame(connection):
    length = connection.recv(4, socket.MSG_WAITALL)
    return bytearray(length + connection.recv(int.from_bytes(length, "big"), socket.MSG_WAITALL)) if length else None


def place_of_partition(request, version):
    """Past the client's name, nine bytes of settings, the topic's id or short name, and the number of partitions."""
    topic = 14 + struct.unpack_from(">h", request, 12)[0] + 9
    return topic + (16 if version >= 13 else request[topic]) + 1
