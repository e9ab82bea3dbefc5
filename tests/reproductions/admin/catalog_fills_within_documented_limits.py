"""The catalog fills at 2 MiB within the limits for volumes and hosts, and then NBD calls an existing volume unknown.

Trigger: 1,000 volumes are granted to each node of a container cluster. At about 490 hosts the catalog is full.
Expected: a grant may be refused, but an NBD client with a new client id can still open its volume, `array hold` works,
or `status` names the problem.
--control registers 50 hosts.
"""
import sys

import admin_support
import field
import nbd


def detect_fault():
    field.start_array()
    names = [f"pvc-{index:08x}-1111-2222-3333-444455556666" for index in range(1000)]
    field.run_cli("volume", "create", *names, "--size", "1G")
    for index in range(50 if "--control" in sys.argv else 1024):
        nqn = f"nqn.2014-08.org.nvmexpress:uuid:{index:08x}-1111-2222-3333-444455556666"
        admin_support.call_api("POST", "/v1/hosts", {"name": f"node-{index}", "nqn": nqn})
        path = f"/v1/hosts/node-{index}/grant"
        status_code, reply = admin_support.call_api("POST", path, {"volumes": names})
        if status_code in (404, 409):
            print(f"  host {index}: {reply['error']}")
            all(admin_support.call_api("POST", path, {"volumes": [name]})[0] == 200 for name in names)
            break
    errors = [field.run_cli("array", "hold", "nightly", check=False).stderr.strip()]
    try:
        field.open_volume(f"{names[0]}%3Fclient=db-1&generation=1")
    except nbd.Error as error:
        errors.append(str(error))
    print(f"  {field.describe_status()}\n  errors: {errors}")
    return any(errors) and not any("catalog" in problem["description"] for problem in field.get_status()["problems"])


field.run_main(detect_fault)
