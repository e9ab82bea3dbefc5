"""The load on one volume: six clients, on both controllers and both protocols, that contend for the same blocks."""

import asyncio
import collections
import itertools
import multiprocessing
import random

from nbd_connection import NbdConnection
from nvme_connection import NvmeConnection
from recording_client import POLL_INTERVAL, History, MultipathClient, RecordingClient
from records import BLOCK_SIZE, REGION_SIZE, SECTOR_SIZE, Operation, get_time, write_record

REGION_COUNT = 256
HOST_NQNS = [f"nqn.2027-01.dev.vdarray:promise-check-{index}" for index in range(2)]
MAX_BURST_SIZE = 7
FINAL_READ_TIMEOUT = 60
HOT_NVME_WEIGHT = 40  # Gives NVMe/TCP 95% of a hot volume's requests, so that its shard may change controllers.


class Region:
    """A part of the volume. Requests start and end at a few boundaries, which keeps the history check fast."""

    def __init__(self, offset):
        self.offset = offset
        first_block = random.randrange(20) * BLOCK_SIZE
        blocks = [first_block + index * BLOCK_SIZE for index in (0, 1, 2, 3, 4, 6, 16, 17)]
        sectors = [random.choice(blocks) + random.randrange(1, 7) * SECTOR_SIZE for _ in range(2)]
        self._boundaries = sorted({0, *blocks, *sectors, sectors[0] + SECTOR_SIZE, REGION_SIZE})

    def choose_range(self):
        """Returns (offset, length). Most ranges are short."""
        if random.random() < 0.15:
            first, last = sorted(random.sample(range(len(self._boundaries)), 2))
        else:
            first = random.randrange(1, len(self._boundaries) - 4)
            last = first + random.choice((1, 1, 1, 2, 3))
        return self.offset + self._boundaries[first], self._boundaries[last] - self._boundaries[first]


def create_regions(volume):
    """Returns the regions that the load uses, from the most to the least contended."""
    indexes = random.sample(range(volume["size_bytes"] // REGION_SIZE), REGION_COUNT)
    return [Region(index * REGION_SIZE) for index in indexes]


def create_clients(history, volume_name, controllers, subsystem_nqn):
    """controllers maps names to their entries in `vdarray status --json`."""
    def get_address(controller, port_key):
        return controllers[controller]["host"], controllers[controller][port_key]

    def connect_plain_nbd(controller):
        return NbdConnection(get_address(controller, "nbd_port"), volume_name)

    clients = []
    generations = itertools.count(1)
    for index, first_controller in enumerate(controllers):
        def connect_nbd(controller, index=index):
            export_name = f"{volume_name}?client=check{index}&generation={next(generations)}"
            return NbdConnection(get_address(controller, "nbd_port"), export_name)

        def connect_nvme(controller, index=index):
            return NvmeConnection(get_address(controller, "nvme_port"), subsystem_nqn, HOST_NQNS[index], volume_name)

        clients += [RecordingClient(history, "nbd", connect_plain_nbd, first_controller),
                    MultipathClient(history, "nbd", connect_nbd, first_controller, controllers),
                    MultipathClient(history, "nvme", connect_nvme, first_controller, controllers)]
    return clients


class ProcessBarrier:
    """A single-use barrier for forked processes, which does not block their event loops."""

    def __init__(self, process_count):
        self._remaining_count = multiprocessing.Value("i", process_count)

    async def wait_for_all(self):
        with self._remaining_count.get_lock():
            self._remaining_count.value -= 1
        while self._remaining_count.value > 0:
            await asyncio.sleep(POLL_INTERVAL)


class Workload:
    def __init__(self, volume, regions, controllers, subsystem_nqn, history_file):
        self._history = History(volume["id"], history_file)
        self._clients = create_clients(self._history, volume["name"], controllers, subsystem_nqn)
        self._regions = regions
        # A few regions are contended, and most are read long after they were flushed or relocated.
        self._cumulative_weights = list(itertools.accumulate(rank**-1.2 for rank in range(1, REGION_COUNT + 1)))
        self._recent_writes = collections.deque(maxlen=256)

    async def run(self, get_load, should_stop, idle_barrier):
        """Sends requests until should_stop(), and then reads everything back.

        get_load() returns the current requests per second, and whether the volume is hot.
        idle_barrier is a ProcessBarrier of all volumes' workloads.
        """
        tasks = [asyncio.create_task(client.maintain_connection()) for client in self._clients]
        try:
            while not should_stop() and not any(task.done() for task in tasks):
                rate, is_hot = get_load()
                self._send_burst(is_hot)
                await asyncio.sleep(random.expovariate(rate / ((1 + MAX_BURST_SIZE) / 2)))
            async with asyncio.timeout(FINAL_READ_TIMEOUT):
                # Final reads saturate the client's link. A resend that they delayed would count as the array's stall.
                while not all(client.is_idle for client in self._clients):
                    await asyncio.sleep(POLL_INTERVAL)
                await idle_barrier.wait_for_all()
                await asyncio.gather(*(self._read_all_regions(client) for client in self._clients
                                       if not isinstance(client, MultipathClient)))
        except TimeoutError:
            error = f"the pending requests and the final reads were not answered within {FINAL_READ_TIMEOUT} s"
            write_record(self._history.file, Operation(0, "read", 0, 0, get_time(), error=error))
        finally:
            for task in tasks:
                if not task.cancel():
                    task.result()
            await asyncio.sleep(POLL_INTERVAL)  # Lets the clients record their unanswered operations.

    def _send_burst(self, is_hot):
        region = random.choices(self._regions, cum_weights=self._cumulative_weights)[0]
        weights = [HOT_NVME_WEIGHT if is_hot and client.protocol == "nvme" else 1 for client in self._clients]
        for client in random.choices(self._clients, weights, k=random.randint(1, MAX_BURST_SIZE)):
            if client.is_ready:
                self._send_request(client, region)

    def _send_request(self, client, region):
        choice = random.random()
        if choice < 0.45:
            self._recent_writes.append(client.submit("write", *region.choose_range()))
        elif choice < 0.50 and isinstance(client, MultipathClient):
            # An unanswered and unfenced zeroing would justify every later read of zeroes.
            self._recent_writes.append(client.submit("zero", *region.choose_range()))
        elif choice < 0.65 and self._recent_writes:
            write = random.choice(self._recent_writes)
            client.submit("read", write.offset, write.length)
        elif choice < 0.67:
            client.submit("read", random.choice(self._regions).offset, REGION_SIZE)
        else:
            client.submit("read", *region.choose_range())

    async def _read_all_regions(self, client):
        reads = {}
        while regions := [region for region in self._regions if region not in reads or not reads[region].is_answered]:
            for region in regions:
                is_due = region not in reads or get_time() - reads[region].send_time > FINAL_READ_TIMEOUT / 10
                if is_due and client.is_ready:
                    reads[region] = client.submit("read", region.offset, REGION_SIZE)
            await asyncio.sleep(POLL_INTERVAL)
