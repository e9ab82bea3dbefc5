"""The error that a call returns to the orchestrator."""

from grpc import StatusCode


class CsiError(Exception):
    def __init__(self, code: StatusCode, message: str) -> None:
        super().__init__(message)
        self.code = code


def require_fields(**fields: object) -> None:
    """Raises INVALID_ARGUMENT for the first empty field."""
    for name, value in fields.items():
        if not value:
            raise CsiError(StatusCode.INVALID_ARGUMENT, f"{name} is required")
