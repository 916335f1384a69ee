"""Each function removes one rule of ``router.device_gate``, with a ``pytest.MonkeyPatch``."""

from geltrun.router.device_gate import DeviceGate


def _skip_hold(monkeypatch, is_skipped):
    def hold_action(self, key, action):
        action() if is_skipped(key) else original(self, key, action)

    original = DeviceGate.hold_action
    monkeypatch.setattr(DeviceGate, "hold_action", hold_action)


def reply_before_the_device(monkeypatch):
    _skip_hold(monkeypatch, callable)


def send_share_messages_before_the_device(monkeypatch):
    _skip_hold(monkeypatch, lambda key: isinstance(key, tuple) and isinstance(key[1], type))


def answer_commands_before_the_device(monkeypatch):
    _skip_hold(monkeypatch, lambda key: type(key) is object)


def take_a_failure_for_success(monkeypatch):
    original = DeviceGate.finish_apply
    monkeypatch.setattr(
        DeviceGate, "finish_apply", lambda self, _, now_s: original(self, "", now_s)
    )
