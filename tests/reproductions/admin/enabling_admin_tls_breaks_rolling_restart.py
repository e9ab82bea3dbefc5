"""The documented rolling restart cannot enable TLS on the admin port.

Trigger: on a running array, the operator sets admin.tls_certificate_file and admin.tls_key_file, as the last step of
docs/installation.md says, and starts the rolling restart that docs/configuration.md prescribes for a changed setting.
Expected: its first command, `drive can-stop drive-00`, succeeds, or its error names the cause.
--control changes another setting.
"""
# expected-failure: strict
import sys

import admin_support
import field


def detect_fault():
    field.start_array()
    admin_support.wait_until_healthy()
    certificate_path, key_path = admin_support.create_certificate("admin", "IP:127.0.0.1")
    settings = f'admin.tls_certificate_file = "{certificate_path}"\nadmin.tls_key_file = "{key_path}"\n'
    if "--control" in sys.argv:
        settings = 'drive.scrub_interval = "100h"\n'
    field.CONFIG_PATH.write_text(settings + field.CONFIG_PATH.read_text())
    result = field.run_binary("drive", "can-stop", "drive-00", "--config", field.CONFIG_PATH, check=False)
    print(f"  exit {result.returncode}: {result.stderr}")
    return "check that the array is running" in result.stderr


field.run_main(detect_fault)
