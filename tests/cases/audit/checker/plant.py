"""Add one violation at a time to a record in memory. Exit with 1 unless the checker finds each."""

import copy
import dataclasses
import json
import sys
import zlib

import check
import msgspec
import numpy as np

record = check.Record(sys.argv[1])


def edit_events(name, build_fields, prefix=""):
    """Change every fifth event of type `name`, or delete it if `build_fields` is None."""

    def plant_violation(planted):
        planted.events = {
            node: [
                msgspec.structs.replace(event, **build_fields(event)) if is_selected else event
                for index, event in enumerate(events)
                if not (
                    is_selected := type(event).__name__ == name
                    and index % 5 == 0
                    and node.startswith(prefix)
                )
                or build_fields
            ]
            for node, events in record.events.items()
        }

    return plant_violation


def edit_polls(table, edit_reply, key=2):
    """Change the replies of one node in 3 of every 10 seconds, or of all nodes if `key` is None."""

    def plant_violation(planted):
        polls = copy.copy(getattr(record, table))
        for second in [each for each in polls if each % 10 < 3]:
            polls[second] = {
                node: edit_reply(reply) if key in (node, None) else reply
                for node, reply in polls[second].items()
            }
        setattr(planted, table, polls)

    return plant_violation


def edit_states(part, build_fields, key=2):
    def edit_state(state):
        fields = (
            {part: dataclasses.replace(getattr(state, part), **build_fields(getattr(state, part)))}
            if part
            else build_fields(state)
        )
        return dataclasses.replace(state, **fields)

    return edit_polls("states", edit_state, key)


def clear_field(table, name):
    def edit_message(message):
        (message := copy.deepcopy(message)).ClearField(name)
        return message

    return edit_polls(table, edit_message, None)


def edit_entries(kind, edit_entry):
    def plant_violation(planted):
        planted.entries = copy.copy(record.entries)
        planted.entries[kind] = [each | edit_entry(each) for each in record.entries[kind]]

    return plant_violation


def edit_status(**fields):
    return edit_entries(
        "read",
        lambda entry: (
            {} if entry["status"] else {"stdout": json.dumps(json.loads(entry["stdout"]) | fields)}
        ),
    )


def add_command(*arguments):
    """Add a confirmed command that the cluster never received."""

    def plant_violation(planted):
        time_s = record.end_s - 70
        planted.commands = [
            *record.commands,
            {
                "arguments": list(arguments),
                "status": 0,
                "stderr": "",
                "duration_s": 0,
                "sent_at_s": time_s,
                "time_s": time_s,
            },
        ]

    return plant_violation


def add_leader_fault(planted):
    second = record.end_s - 30
    leader = next(
        node for node, reply in record.controllers[second].items() if not reply.is_standby
    )
    planted.faults = [
        *record.faults,
        {
            "action": "pause",
            "role": "controller",
            "nodes": [leader],
            "disk": "",
            "time_s": second,
            "end_s": second + 20,
        },
    ]


first_gnmi = {each["node"]: each["reply"] for each in reversed(record.entries["gnmi"])}
VIOLATIONS = [
    (
        check.check_plans,
        "B1 plans only to own slice",
        edit_events("PlanSent", lambda event: {"headend": (event.headend + 1) % len(record.sites)}),
    ),
    (
        check.check_plans,
        "B2 C14 acknowledged plan survives",
        lambda planted: setattr(
            planted, "faults", [each | {"disk": "intact"} for each in record.faults]
        ),
    ),
    (
        check.check_plans,
        "B2 C14 polled version never falls",
        edit_states("status", lambda status: {"version": 1}),
    ),
    (
        check.check_plans,
        "B2 paths are those of one plan",
        edit_events("PlanAccepted", lambda _: {"paths_digest": "0"}),
    ),
    (check.check_plans, "C11 save precedes acceptance", edit_events("RecordSaved", None)),
    (check.check_plans, "C13 accepted plan was sent", edit_events("PlanSent", None)),
    (
        check.check_plans,
        "C15 rising election ID and version",
        edit_events("FenceAccepted", lambda _: {"election_id": 1}),
    ),
    (check.check_plans, "C73 plan has the fenced ID", edit_events("FenceAccepted", None)),
    (
        check.check_plans,
        "B4 C28 lease ends at cycle t + 4",
        edit_events("PlanAccepted", lambda event: {"safe_at_s": event.safe_at_s + record.cycle_s}),
    ),
    (check.check_plans, "B4 C28 C29 state plan", edit_states("status", lambda _: {"kind": "safe"})),
    (check.check_plans, "B4 safe paths", edit_states("status", lambda _: {"kind": "safe"})),
    (
        check.check_plans,
        "C17 valid policies",
        edit_states("policies", lambda policies: {"weight": policies.weight * 2}),
    ),
    (
        check.check_plans,
        "C30 C62 empty admits nothing",
        edit_states("status", lambda _: {"kind": "empty"}),
    ),
    (
        check.check_allowances,
        "C7 C35 limits fit the allowance",
        edit_states(
            "policies", lambda policies: {"rate_limit_gbps": policies.rate_limit_gbps * 1.01}
        ),
    ),
    (
        check.check_allowances,
        "C7 C8 allowances fit the share",
        edit_states("allowance", lambda allowance: {"fraction": allowance.fraction * 1.01}),
    ),
    (
        check.check_allowances,
        "C40 shares sum to at most 1",
        edit_states(
            "status",
            lambda status: {
                "granted_units": (np.frombuffer(status.granted_units, "<u2") | 512).tobytes()
            },
        ),
    ),
    (
        check.check_overload,
        "B3 measured load",
        edit_events(
            "LinkLoadChanged", lambda event: {"slice_load_gbps": event.slice_load_gbps * 1.02}
        ),
    ),
    (check.check_overload, "B3 replayed load", edit_events("ForwardingChanged", None)),
    (
        check.check_overload,
        "C55 no policer drops",
        edit_events(
            "LinkLoadChanged", lambda event: {"policer_drop_gbps": event.slice_load_gbps * 0.01}
        ),
    ),
    (
        check.check_throughput,
        "B5 settled throughput",
        edit_states("", lambda state: {"delivered_gbps": state.delivered_gbps * 0.94}, None),
    ),
    (
        check.check_throughput,
        "C19 O19 no pair starves",
        edit_states(
            "policies",
            lambda policies: {
                "rate_limit_gbps": policies.rate_limit_gbps * (policies.endpoint != 1)
            },
        ),
    ),
    (
        check.check_throughput,
        "C96 class order inside a pair",
        edit_states(
            "policies",
            lambda policies: {
                "rate_limit_gbps": policies.rate_limit_gbps * (policies.policy_class != 0)
            },
        ),
    ),
    (
        check.check_liveness,
        "C67 admits by a plan within 5 s",
        edit_states("status", lambda _: {"kind": "empty"}),
    ),
    (
        check.check_liveness,
        "C69 a healthy router keeps admitting",
        edit_states("policies", lambda policies: {"rate_limit_gbps": policies.rate_limit_gbps * 0}),
    ),
    (
        check.check_liveness,
        "C54 every grant within 30 s",
        edit_states("", lambda _: {"ungranted_arc_count": 1}),
    ),
    (
        check.check_liveness,
        "C22 C70 a plan of this cycle",
        edit_states("status", lambda status: {"safe_at_s": status.safe_at_s - record.cycle_s}),
    ),
    (check.check_liveness, "C80 C82 takeover within 10 s", add_leader_fault),
    (check.check_liveness, "C81 one leader", clear_field("controllers", "is_standby")),
    (
        check.check_estimates,
        "C20 estimates follow the traffic",
        edit_events(
            "DemandEstimated",
            lambda event: {
                "demands": dataclasses.replace(event.demands, rate_gbps=event.demands.rate_gbps * 3)
            },
        ),
    ),
    (
        check.check_commands,
        "O18 drained link is avoided",
        add_command("drain", "cluster", "--link", "0"),
    ),
    (
        check.check_commands,
        "O18 C18 C71 drained site is avoided",
        add_command("drain", "cluster", "--site", record.topology.site_names[0]),
    ),
    (
        check.check_commands,
        "O27 frozen paths do not change",
        add_command("freeze", "cluster", "--slice", "1"),
    ),
    (
        check.check_commands,
        "O29 provisioned shares within 5 s",
        add_command("shares", "cluster", "static"),
    ),
    (
        check.check_commands,
        "O31 three routers store the command",
        clear_field("operational", "records"),
    ),
    (
        check.check_commands,
        "O33 C63 routers follow the command",
        clear_field("operational", "records"),
    ),
    (
        check.check_reads,
        "K11 K40 counters never fall",
        edit_states("", lambda state: {"sent_byte_count": state.sent_byte_count // 2}),
    ),
    (
        check.check_reads,
        "K11 gNMI agrees with GetState",
        edit_entries("gnmi", lambda entry: {"reply": first_gnmi[entry["node"]]}),
    ),
    (
        check.check_reads,
        "K40 metrics agree with GetState",
        edit_entries(
            "metrics",
            lambda entry: {
                "reply": zlib.compress(zlib.decompress(entry["reply"]).replace(b"e+1", b"e+2"))
            },
        ),
    ),
    (check.check_reads, "A15 delivered at most offered", edit_status(delivered_gbps=1e9)),
    (check.check_reads, "A9 unreachable nodes", edit_status(unreachable_nodes=[])),
    (
        check.check_reads,
        "A10 status shows confirmed commands",
        edit_status(drained_links=[], drained_sites=[], frozen_slices=[]),
    ),
]

baseline, detected_count = check.run_checks(record), 0
for run_check, name, plant_violation in VIOLATIONS:
    plant_violation(planted := copy.copy(record))
    counts = (
        len(baseline.violations[name]),
        len(check.run_checks(planted, [run_check]).violations[name]),
    )
    detected_count += counts[1] > counts[0]
    print("detected" if counts[1] > counts[0] else "MISSED  ", name, counts, flush=True)
print(f"{detected_count} of {len(VIOLATIONS)} planted violations detected")
sys.exit(detected_count < len(VIOLATIONS))
