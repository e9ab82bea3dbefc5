"""The CSI identity service."""

from google.protobuf.wrappers_pb2 import BoolValue

from . import messages_pb2 as messages

PLUGIN_NAME = "csi.vdarray.dev"


class IdentityService:
    def __init__(self, version: str) -> None:
        self._version = version

    def GetPluginInfo(self, request: messages.Empty) -> messages.PluginInfo:
        return messages.PluginInfo(name=PLUGIN_NAME, vendor_version=self._version)

    def GetPluginCapabilities(self, request: messages.Empty) -> messages.PluginCapabilities:
        reply = messages.PluginCapabilities()
        reply.capabilities.add().service.type = messages.PluginCapabilities.CONTROLLER_SERVICE
        reply.capabilities.add().volume_expansion.type = messages.PluginCapabilities.ONLINE
        return reply

    def Probe(self, request: messages.Empty) -> messages.Readiness:
        """Does not depend on the array: a restart would not help, and unmounting must work during an outage."""
        return messages.Readiness(ready=BoolValue(value=True))
