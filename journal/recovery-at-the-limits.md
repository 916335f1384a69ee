# Recovery at the limits

All runs are processes on one virtual machine with 32 cores, beside other clusters. The same run varies by a third there.

## A heal with two leaders

[The bug's entry](bugs/heal-with-two-leaders-violates-throughput.md) has the causes.
