# Where the fleet's time goes

## The question

With 400 servers and a million accounts under load, where does the time of small moves, 50 large moves, the drain of ten
servers and the loss of a machine go, and how far is each from its limit (T19)? One machine runs about 120 servers before
their heartbeats use its CPUs, and cannot show etcd's load or the number of peers at that size. The run is made before
the speed work on moves, and again after it.
