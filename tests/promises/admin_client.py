"""Runs administrative commands with a named token, repeats them through faults, and records the changes."""

import asyncio
import json
import os
import subprocess

from records import Command, get_time, write_record

RETRY_INTERVAL = 0.2


async def run_process(*arguments, environment=None):
    """Returns (exit status, stdout, stderr). Cancellation kills the process."""
    process = await asyncio.create_subprocess_exec(*arguments, env=environment, stdout=subprocess.PIPE,
                                                   stderr=subprocess.PIPE)
    try:
        output, error = await process.communicate()
    finally:
        if process.returncode is None:
            process.kill()
            await process.wait()
    return process.returncode, output.decode(), error.decode()


class AdminClient:
    def __init__(self, binary, array_selection, token, commands_file):
        self._binary = binary
        self._array_selection = array_selection
        self._environment = os.environ | {"VDARRAY_TOKEN": token}
        self._commands_file = commands_file

    async def list_names(self, noun):
        """noun is "volume" or "snapshot"."""
        return {entry["name"] for entry in await self._repeat_command(noun, "list")}

    async def clear_sessions(self, volume_name):
        """Lets the clients that sent no NBD_CMD_DISC open the volume again."""
        for session in await self._repeat_command("host", "sessions"):
            if session["is_outdated"] and session["export_name"] == volume_name:
                await self._repeat_command("host", "clear-sessions", session["address"], volume_name)

    async def apply_change(self, *arguments, creates=None, removes=None):
        """Repeats a command until it succeeds, or the list has the name `creates` or lacks the name `removes`.

        Returns every attempt. One that failed may still take effect later.
        """
        attempts = []
        while True:
            attempts.append(await self._run_command(list(arguments)))
            write_record(self._commands_file, attempts[-1])
            if attempts[-1].is_acknowledged:
                return attempts
            await asyncio.sleep(RETRY_INTERVAL)
            if creates and creates in await self.list_names(arguments[0]):
                return attempts
            if removes and removes not in await self.list_names(arguments[0]):
                return attempts

    async def _repeat_command(self, *arguments):
        while not (command := await self._run_command(list(arguments))).is_acknowledged:
            await asyncio.sleep(RETRY_INTERVAL)
        return command.output

    async def _run_command(self, arguments):
        start_time = get_time()
        status, output, error = await run_process(self._binary, *arguments, "--json", *self._array_selection,
                                                  environment=self._environment)
        return Command(arguments, start_time, get_time(), status == 0, json.loads(output) if status == 0 else error)
