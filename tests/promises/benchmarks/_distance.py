"""Puts distance between the sites of a local cluster, by a relay before each node."""
import asyncio
import contextlib
import multiprocessing
import re

PEER_PORT, RELAY_PORT, SITES = 7000, 9000, 3


async def carry(first, reader, writer, delay):
    loop, chunks = asyncio.get_running_loop(), asyncio.Queue()

    async def deliver():
        while (chunk := await chunks.get())[1]:
            await asyncio.sleep(chunk[0] - loop.time())
            if not writer.is_closing():
                writer.write(chunk[1])
        await asyncio.sleep(chunk[0] - loop.time())
        writer.close()
    delivering = asyncio.ensure_future(deliver())
    with contextlib.suppress(OSError):
        while data := first or await reader.read(1 << 16):
            chunks.put_nowait((loop.time() + delay, data))
            first = b""
    chunks.put_nowait((loop.time() + delay, b""))
    await delivering


async def relay(node, one_way):
    async def connected(reader, writer):
        try:
            hello = await reader.read(1 << 16)
            there = await asyncio.open_connection("127.0.0.1", PEER_PORT + 3 * node)
        except OSError:
            return writer.close()
        site = re.search(rb"\x02s(\d)", hello)
        delay = 0 if site and int(site[1]) == node % SITES else one_way
        await asyncio.gather(carry(hello, reader, there[1], delay), carry(b"", there[0], writer, delay))
    await (await asyncio.start_server(connected, "127.0.0.1", RELAY_PORT + node)).serve_forever()


def distant(nodes, round_trip_ms):
    """Starts the relays in a process of their own, and gives the flags of a cluster that uses them."""
    async def run():
        await asyncio.gather(*(relay(node, round_trip_ms / 2000) for node in range(nodes)))
    multiprocessing.get_context("fork").Process(target=lambda: asyncio.run(run()), daemon=True).start()
    return f"--base-port={PEER_PORT}", f"--relay-base-port={RELAY_PORT}"
