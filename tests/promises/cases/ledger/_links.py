"""Relays that make the links between nodes long or narrow, for a cluster that is started with `FLAGS`."""
import asyncio
import threading
import time

FLAGS = ("--base-port", "7000", "--relay-base-port", "8000")
delay = [0]


async def carry(reader, writer):
    queue = asyncio.Queue()

    async def deliver():
        while (piece := await queue.get())[1]:
            await asyncio.sleep(piece[0] - time.monotonic())
            writer.write(piece[1])
        writer.close()
    delivery = asyncio.create_task(deliver())
    try:
        while data := await reader.read(1 << 16):
            queue.put_nowait((time.monotonic() + delay[0], data))
    except OSError:
        pass
    queue.put_nowait((0, b""))
    await delivery


async def relay(number, choose):
    async def join(reader, writer):
        try:
            far_reader, far_writer = await asyncio.open_connection("127.0.0.1", 7000 + 3 * number)
        except OSError:
            return writer.close()
        link = choose(number, writer.get_extra_info("peername")[1])
        await asyncio.gather(link(reader, far_writer), link(far_reader, writer))
    await (await asyncio.start_server(join, "127.0.0.1", 8000 + number)).serve_forever()


def start_relays(nodes, choose=lambda number, port: carry):
    """`choose` says what carries a connection, given the number of the node that is called and the port of its caller."""
    for number in range(nodes):
        threading.Thread(target=asyncio.run, args=[relay(number, choose)], daemon=True).start()


def set_round_trip(seconds):
    delay[0] = seconds / 2
