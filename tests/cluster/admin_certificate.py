"""The TLS files that packaging/vdarray.example.toml names."""

from harness import run_command


def create_admin_certificate(directory, addresses):
    names = ",".join(f"IP:{address}" for address in addresses)
    run_command("openssl", "req", "-x509", "-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:P-256", "-nodes",
                "-keyout", directory / "admin.key", "-out", directory / "admin.crt", "-subj", "/CN=vdarray",
                "-addext", f"subjectAltName={names}")
