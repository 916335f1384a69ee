"""Each function removes one rule of ``router.device_gate``, with a ``pytest.MonkeyPatch``."""

from geltrun.router.device_gate import DeviceGate


def reply_before_the_device(monkeypatch):
    def hold_action(self, key, action):
        action() if callable(key) else original(self, key, action)

    original = DeviceGate.hold_action
    monkeypatch.setattr(DeviceGate, "hold_action", hold_action)


def take_a_failure_for_success(monkeypatch):
    original = DeviceGate.finish_apply
    monkeypatch.setattr(
        DeviceGate, "finish_apply", lambda self, _, now_s: original(self, "", now_s)
    )
