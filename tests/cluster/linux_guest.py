"""A Linux guest under QEMU's software emulation, with one network link to each controller."""

import contextlib
import ctypes
import json
import os
import socket
import subprocess

CLONE_NEWNET = 0x40000000
END_MARKER = "guest-command-exit-status"


@contextlib.contextmanager
def enter_network_namespace():
    """Moves this thread, and the processes that it starts, to a new namespace with only a loopback interface.

    Raises PermissionError without CAP_SYS_ADMIN.
    """
    libc = ctypes.CDLL(None, use_errno=True)
    with open("/proc/thread-self/ns/net") as original_namespace:
        if libc.unshare(CLONE_NEWNET) != 0:
            raise OSError(ctypes.get_errno(), f"unshare: {os.strerror(ctypes.get_errno())}")
        try:
            subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
            yield
        finally:
            libc.setns(original_namespace.fileno(), CLONE_NEWNET)


def get_gateway_address(link_index):
    """Returns the address at which the guest reaches the host's loopback interface through link `link_index`."""
    return f"10.0.{link_index}.2"


def make_qemu_arguments(image, console_path, shell_socket, monitor_socket):
    arguments = ["setpriv", "--pdeathsig=KILL"]  # QEMU must not outlive a test process that is killed.
    arguments += ["qemu-system-x86_64", "-accel", "tcg", "-nodefaults", "-no-reboot", "-display", "none"]
    arguments += image.make_boot_arguments()
    arguments += ["-serial", f"file:{console_path}"]
    arguments += ["-chardev", f"socket,id=shell,fd={shell_socket.fileno()}", "-serial", "chardev:shell"]
    arguments += ["-chardev", f"socket,id=monitor,fd={monitor_socket.fileno()}", "-mon", "monitor,mode=control"]
    for index in range(2):
        arguments += ["-netdev", f"user,id=link{index},net=10.0.{index}.0/24,ipv6=off"]
        arguments += ["-device", f"virtio-net-pci,netdev=link{index},romfile="]
    return arguments


class LinuxGuest:
    """Boots on construction, inside enter_network_namespace. Leaving a `with` block cuts its power."""

    def __init__(self, image, console_path, timeout=120):
        """`timeout` is in seconds, and applies to booting and to each command."""
        self._timeout = timeout
        self._console_path = console_path
        try:
            self._boot(image)
        except AssertionError:
            # Under multithreaded emulation, Linux occasionally panics while it patches its own code during boot.
            # The guest has run no command yet, so it has had no contact with an array.
            if "Fatal exception in interrupt" not in self.read_console():
                raise
            self._boot(image)

    def _boot(self, image):
        self._shell, shell_socket = self._open_channel()
        self._monitor, monitor_socket = self._open_channel()
        with shell_socket, monitor_socket:
            self._process = subprocess.Popen(
                make_qemu_arguments(image, self._console_path, shell_socket, monitor_socket),
                pass_fds=[shell_socket.fileno(), monitor_socket.fileno()],
            )
        try:
            self._execute_monitor_command("qmp_capabilities")
            self._read_line(self._shell)
        except BaseException:
            self.cut_power()
            raise

    def __enter__(self):
        return self

    def __exit__(self, *exception):
        self.cut_power()

    def cut_power(self):
        self._process.kill()
        self._process.wait()

    def shut_down(self):
        """Needs systemd in the guest."""
        self._write_line(self._shell, "systemctl poweroff")
        self._process.wait(self._timeout)

    def run_command(self, command):
        """Runs `command` in the guest's one shell and returns its output. Its exit status must be 0."""
        self._write_line(self._shell, f"{{ {command}\n}} </dev/null; printf '\\n{END_MARKER} %d\\n' $?")
        output = ""
        while not (line := self._read_line(self._shell)).startswith(END_MARKER):
            output += line
        status = int(line.split()[1])
        assert status == 0, f"`{command}` exited with {status}:\n{output}\n{self.read_console()[-3000:]}"
        return output.strip()

    def read_console(self):
        return self._console_path.read_text(errors="replace")

    @contextlib.contextmanager
    def hold_link(self, link_index):
        """Silently holds all packets of the link in both directions, and delivers them afterwards."""
        arguments = {"qom-type": "filter-buffer", "netdev": f"link{link_index}", "interval": 3600 * 1000 * 1000}
        self._execute_monitor_command("object-add", id="hold", **arguments)
        yield
        self._execute_monitor_command("object-del", id="hold")

    def forward_port(self, port):
        """Makes the guest's TCP `port` reachable at the same port of the host's loopback interface."""
        rule = f"hostfwd_add link0 tcp:127.0.0.1:{port}-:{port}"
        error = self._execute_monitor_command("human-monitor-command", **{"command-line": rule})
        assert not error, error

    def _execute_monitor_command(self, name, **arguments):
        self._write_line(self._monitor, json.dumps({"execute": name, "arguments": arguments}))
        while "return" not in (reply := json.loads(self._read_line(self._monitor))):
            assert "error" not in reply, f"{name} failed: {reply}"
        return reply["return"]

    def _open_channel(self):
        """Returns a binary file for this process and the connected socket for QEMU."""
        local_socket, qemu_socket = socket.socketpair()
        with local_socket:
            local_socket.settimeout(self._timeout)
            return local_socket.makefile("rwb"), qemu_socket

    @staticmethod
    def _write_line(channel, line):
        channel.write(f"{line}\n".encode())
        channel.flush()

    def _read_line(self, channel):
        line = channel.readline().decode(errors="replace")
        assert line, f"QEMU exited:\n{self.read_console()[-3000:]}"
        return line
