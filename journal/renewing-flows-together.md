# Renewing emulated flows together

## Problem

The emulated data plane is not part of a real network, but it shares the cores with the routers in every run on one machine. In a quiet cycle of `fleet` at 41c96333 it took about 240 of the
550 CPU s of the routers' main threads, with its messages (seed 9702, 32 cores, profiler on). Traffic was constant, and yet each router stepped in about every second.

## Cause

A flow carries the end of its headend's loans, which are renewed every 10 s. A headend used the [tree of renewals](refit-roofline.md#renewing-emulated-flows) only if its flows crossed at least as many arcs as there are routers.
That compares one headend's cost with the cost of a whole round, although all headends share a round. On `backbone` nearly every headend passed that test. With 1,000 routers we infer from the steps that most did not: they resent their flows,
each at its own time, so every link always had something to send. Rounds also began at every multiple of 2 s at which any headend was due.

## Options

| Option | Result |
| --- | --- |
| Always use the tree | Rejected by a test: a lone headend with three arcs needed 27 messages instead of 21 |
| Divide the round's cost by the headends whose flows cross this router | Chosen. Cycles under about 11 s still resend, because flows then cross the network sooner than a round does |
| Renew at multiples of 8 s, and report after the children have | Chosen. A round then costs two messages per router |
| Let flows carry no expiry | Not built. A lender that takes back an expired loan has no message from the borrower, so a link would count both |
| Decode an update only at the next step | Not built. It gains only under overload, and the stream could no longer report an invalid update |

Two smaller changes went with it. The search for cut-off headends (21 CPU s in an outage of `fleet`) now uses the components that link state has already computed. And the data plane renews its counters
when the router is awake anyway, instead of waking it once a second.

## Result

In a quiet cycle of `fleet`, the data plane's own frames fell from 168 CPU s (41c96333) to 39 (c744f4b3). Those are single runs on different machines, and the three changes were not measured apart.
A second reader found that a lease which is extended just before its end waited for the round, so that its flows were lost for 6 s. That is fixed.

## Retries of share messages

In an outage of `fleet`, relays spent 20 CPU s in 50 s on connecting to stopped members five times a second. The delay is now a quarter of the newest message's age, and a new message or a stream from the receiver ends it.
Its gain was not measured alone. Replayers still retry stopped routers five times a second (18 CPU s in the same window), because a returning router waits for their first message.
