# The whole lab on separate machines

**The question for 32 machines.** On one machine the clients and the hub share cores, and there are no links. With `bench lab` at a quarter of the size, what gives first:
the smallest run beside twenty others, a state's save, a resume, or nodes that die at the peak? And does the command work across machines, before a run of 105 rests on it?

**A question for 26 machines.** With real links, do gateways send one copy of a first version, or do late chains fall back? Are the first push and pull then within 1.5 times their limits?

**The questions for 32 machines again.** What does the lab take after this round's changes, with ample and with short staging? And does the thirtieth step of one run cost what the third does, once new bases fall due?
