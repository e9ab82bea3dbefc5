"""Behind an https:// proxy, nodes never read object_store.ca_file again after the proxy's certificate has changed.

Trigger: https_proxy names a TLS proxy. The operator adds the proxy's next certificate to ca_file, and then the proxy
restarts with that certificate.
Expected: "after a failed verification a node reads the authorities again, at most every 10 s", and `status` says
"Recovery needs no restart", so the array is healthy within 45 s.
--control restarts the proxy with its old certificate.
"""
import os
import select
import socket
import socketserver
import ssl
import sys
import threading
import time

import admin_support
import field


def load_server_context(certificate_path, key_path):
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(certificate_path, key_path)
    return context


class TunnelHandler(socketserver.BaseRequestHandler):
    """Tunnels every CONNECT to the stand-in, until server.tls_context is replaced."""

    def handle(self):
        context = self.server.tls_context
        with context.wrap_socket(self.request, server_side=True) as client, socket.create_connection(
            ("127.0.0.1", admin_support.STAND_IN_PORT)
        ) as upstream:
            client.recv(4096)
            client.sendall(b"HTTP/1.1 200 Connection established\r\n\r\n")
            while context is self.server.tls_context:
                for source in select.select([client, upstream], [], [], 0.2)[0]:
                    data = source.recv(65536)
                    if not data:
                        return
                    (upstream if source is client else client).sendall(data)


class TunnelServer(socketserver.ThreadingTCPServer):
    allow_reuse_address = daemon_threads = True
    request_queue_size = 1024

    def handle_error(self, *arguments):
        pass


def detect_fault():
    bucket_files = admin_support.create_certificate("bucket", "DNS:localhost")
    old_files, new_files = [admin_support.create_certificate(name, "IP:127.0.0.1") for name in ["old", "new"]]
    ca_path = field.WORK_DIRECTORY / "authorities.pem"
    ca_path.write_text(bucket_files[0].read_text() + old_files[0].read_text())
    admin_support.start_stand_in("--certificate-file", bucket_files[0], "--key-file", bucket_files[1])
    server = TunnelServer(("127.0.0.1", admin_support.PROXY_PORT), TunnelHandler)
    server.tls_context = load_server_context(*old_files)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    os.environ.update(https_proxy=f"https://127.0.0.1:{admin_support.PROXY_PORT}", no_proxy="")
    field.start_array(
        f"object_store.endpoint=https://localhost:{admin_support.STAND_IN_PORT}", f"object_store.ca_file={ca_path}"
    )
    admin_support.wait_until_healthy()

    ca_path.write_text(ca_path.read_text() + new_files[0].read_text())
    server.tls_context = load_server_context(*(old_files if "--control" in sys.argv else new_files))
    time.sleep(5)
    has_recovered = admin_support.wait_until(lambda: field.get_status()["health"] == "healthy", 40, interval=1)
    print(f"  {field.describe_status()}")
    return not has_recovered


field.run_main(detect_fault)
