# Restarting agents without throttling their devices

A restarted router uses 3% of its shares until it has learnt what was acknowledged in its name. Its device still forwards by shares that are safe, but the agent cannot read them.

| Option | Outcome |
| --- | --- |
| Leave the device alone for longer | Rejected by reasoning. A restarted owner grants nothing until every slice has acknowledged its recall. Its own slice cannot, since the device may hold a loan. The wait never ends. |
| Let a slice use its provisioned share once all other slices have acknowledged the recall | Not built. It is safe, but helps only while the other slices keep running, and not when one machine holds all agents. |
| Read the state back from the device | Not built. Every driver would need it, and rate limits do not tell the shares. |
| Save the shares in the store | Not built. Each acknowledgment would wait for an fsync and for the witnesses. |
| Save them in the data directory, without a sync | Built first. A model that tested it saw that a stalled disk would then block the agent's event loop, and with it the hellos. |
| Save them in `/dev/shm` | Chosen. |

The shares matter only while the kernel has kept running, since the device is otherwise down or cut off. So memory is durable enough. The file is written before any output of the step that changed the shares,
and once a second. It counts for 5 s, and the next process deletes it. An agent whose `/dev/shm` ends with it, as in a container, gains nothing.

The new process is then like a paused router that has returned its loans. Others acknowledge in a router's name only after a cut, so a cut that the file does not list voids it, as does another deployment.

Simulated on `small`, with agents that are down for 1 s. The figures are seconds of the whole network's traffic that the devices did not admit; one run each.

| Agents | Calls of 20 ms: before | after | Calls of 0.5 s: before | after |
| --- | --- | --- | --- | --- |
| one slice | 0.227 | 0 | 0.929 | 0 |
| all 14 | 0.740 | 0 | 1.672 | 0.001 |
| all 14, starting over 1.5 s | 1.489 | 0.108 | 2.313 | 0.251 |

With the saved shares alone, the gate still held a restarted relay's messages for 2 s, and the slice then revoked all loans, in four of eight runs. Such an agent now programs its device as soon as another router waits for it: one of eight.

The last row is another cause. A starting router takes the links to a neighbour down if that has not responded 1 s after the others, because it cannot tell a restart from an outage. That is open.

The emulator's data plane ends with its process, so routers without a driver save nothing.
