"""Routers that store every record at once, and whose other state a test sets."""

from dataclasses import replace

from geltrun.model.intent import OperationalState, select_latest
from geltrun.model.migration import LoadedDeployments


class ScriptedRouters:
    def __init__(self, site_count, deployment_id):
        state = OperationalState(LoadedDeployments(deployment_id), False, frozenset(), frozenset())
        self.states = dict.fromkeys(range(site_count), state)  # of those that respond

    def update_states(self, sites=None, **fields):
        updated = {site: replace(self.states[site], **fields) for site in sites or self.states}
        self.states = self.states | updated

    def run_command(self, command, current_round=None):
        """Return the result. ``current_round`` is the last that a started command has yielded."""
        try:
            current_round = current_round or next(command)
            while True:
                sites = self.states.keys() & current_round.writes
                for site in sites:
                    records = self.states[site].records + current_round.writes[site].records
                    self.update_states([site], records=tuple(select_latest(records).values()))
                current_round = command.send({site: self.states[site] for site in sites})
        except StopIteration as stop:
            return stop.value
