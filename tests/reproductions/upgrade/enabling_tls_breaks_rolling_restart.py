"""The documented rolling restart cannot enable TLS on the admin port.

Trigger: admin.tls_certificate_file and admin.tls_key_file are added to the file of a running array, as
docs/installation.md and docs/security.md advise. The rolling restart of docs/operations.md follows.
docs/configuration.md lists no exception for these keys.

Expected: every command of the rolling restart succeeds.
--control changes store.flush_age instead.
"""
import subprocess

from upgrade_support import CONTROLLERS, IS_CONTROL, Array, get_drive_names, log_message, run_main, write_config


def detect_bug():
    array = Array()
    array.start_cluster("log.device_size=32MiB", drive_count=7)
    subprocess.run(
        [
            "openssl",
            "req",
            "-x509",
            "-newkey",
            "rsa:3072",
            "-nodes",
            "-days",
            "825",
            "-keyout",
            "admin.key",
            "-out",
            "admin.crt",
            "-subj",
            "/CN=vdarray",
            "-addext",
            "subjectAltName=IP:127.0.0.1",
        ],
        cwd=array.directory,
        check=True,
        capture_output=True,
    )
    config = array.read_config()
    if IS_CONTROL:
        config["store"]["flush_age"] = "10s"
    else:
        config["admin"].update(tls_certificate_file="admin.crt", tls_key_file="admin.key")
    write_config(array.config_path, config)
    for name in get_drive_names(7) + CONTROLLERS:
        guard = ["controller", "drain", name] if name in CONTROLLERS else ["drive", "can-stop", name]
        for command in [
            guard,
            ["cluster", "stop-node", name],
            ["cluster", "start-node", name],
            ["status", "--wait-until-redundant", "30s"],
        ]:
            result = array.run_cli(*command, check=False)
            if result.returncode != 0:
                log_message(f"`{' '.join(command)}` exited with {result.returncode}: {result.stderr.strip()}")
                return True
    return False


run_main(detect_bug)
