# A retirement moved traffic before its detour had loans

Found by a model that tested 0.5.0, and open in 0.6.0.

**Symptom.** `circuit retire` predicted no loss, and lost 0.3 to 0.6 s of the circuit's traffic.

**Cause.** At the commit the slice's claims left the circuit, and its restarted controller planned at once. A drain holds the link's shares and delays its plan, but a migration did neither.

**Fix.** Owners hold the shares of an arc that either loaded deployment reduces. A controller that restarts for less capacity under dynamic shares delays its first plan by 3 s, or 5 s while loans arrive.
A simulated `resize` from 400 to 20 Gbps then still lost 17% for one round trip, since the release phase knew only retired arcs. It now also knows arcs that the old rate limits exceed.
The simulation first hid the fault, because its controllers followed a commit up to 3 s late.

**Cost.** Such a commit takes 3 to 5 s longer for each slice.

**Test.** `test_a_reduced_circuit_loses_no_traffic_while_its_detour_is_borrowed`, and the case `operations/retire-precedes-its-loans`.

**Still open.** On oversubscribed cores the case lost 0.45 to 1.24 s in 3 of 17 runs. The wait is a timeout, and the loans can come later. In the simulation,
relays that solve for up to 2 s lose nothing, for 3 s they lose 1.4 s of all traffic, and for 4 s they lose 3.3 s. The case now stops the relays' solvers until the command has ended,
so it always shows the loss. `test_a_retired_circuit_loses_no_traffic_while_the_relays_solve_slowly` does the same in the simulation.

**Not built.** A longer timeout delays every commit that needs no loan, and the repair of any failure meanwhile. Waiting only while the first plan would lose traffic does that to every forced commit,
and to every commit in an overloaded network. The controller needs to know which topology its grants were bid for, and no message has that.
