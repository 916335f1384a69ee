# Shadow mode

**Problem.** Every command needed a scenario, so an operator could not try geltrun on live counters.

The options below were compared by reasoning, not by measurement. The cost of the chosen design is in docs/guides/shadow.md.

| Decision | Chosen | Rejected |
| --- | --- | --- |
| Where Prometheus is read | In each slice's replayer. Controllers and routers are unchanged, and slices share no reader. | In the controller: the emulated routers need the same traffic, and a controller may not be their input. The simulator: `status`, `web` and the metrics need processes. |
| What is queried | Raw samples of a range selector. | An instant query loses the scrape time, which is an error of up to 50% with scrapes of 15 s and polls of 30 s. `rate()` takes the recovery from a stray zero for a counter's whole value in traffic. `sum()` of counters turns one series' reset or absence into a reset of the pair. |
| What a controller gets | Counters integrated from the pairs' rates, so its estimator runs. | A `DemandView`, which bypasses the estimator. |
| An outage | The controller's read stays open, plans expire, and no sample counts. | Repeating the last matrix, which reports results for traffic that nobody measured. |
| The report | Totals of random samples, in SQLite. | Replaying the event logs, which retention deletes. |
| The baseline | ECMP, hop by hop. | One path per pair, which handicaps the baseline where latencies are equal or unknown. |
| The package | A layer of its own above `lab`, which hands the supervisor its role loader. | Inside `lab`, which presents an operator's feature as test equipment. Inside `ops`, which lies below the emulated routers that it runs. |
| Identifiers | A file beside the deployment. | Fields of the topology: renumbering a SID would change the deployment's ID and need a migration. |
