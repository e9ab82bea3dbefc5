"""The workload's final reads do not compete with requests that the stall check measures."""

import asyncio
import io
from unittest import mock

import workload
from recording_client import POLL_INTERVAL


def test_final_reads_wait_for_the_pending_requests_of_other_volumes(monkeypatch):
    idle_client, busy_client = clients = [mock.Mock(is_idle=is_idle, maintain_connection=asyncio.Event().wait)
                                          for is_idle in (True, False)]
    monkeypatch.setattr(workload, "create_clients", mock.Mock(side_effect=[[client] for client in clients]))

    async def run_workloads():
        barrier = workload.ProcessBarrier(len(clients))
        volume = {"id": 1, "name": "test", "size_bytes": 2**30}
        regions = workload.create_regions(volume)
        runs = asyncio.gather(*(
            workload.Workload(volume, regions, {}, "", io.StringIO()).run(None, lambda: True, barrier)
            for _ in clients))
        await asyncio.sleep(4 * POLL_INTERVAL)
        idle_client.submit.assert_not_called()
        busy_client.is_idle = True
        await runs

    asyncio.run(run_workloads())
    assert [client.submit.call_count for client in clients] == [workload.REGION_COUNT] * len(clients)
