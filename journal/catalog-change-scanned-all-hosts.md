# Each catalog change searched all hosts for each connection

**Found by** a model review, as a lead. With 16,000 registered addresses and 12,000 NBD connections on loopback, one `volume create`
cost a controller 1.43 s of CPU time.

**Fix.** A connection remembers its host's name, and examines that host first. A loopback NBD client needs no search. The same case
then cost 0.01 s. An NVMe host that was unregistered when it connected still compares up to 1,024 NQNs.

**Cost.** One string per connection.

**Test.** `tests/reproductions/clients/catalog_change_with_many_connections_stalls.py`.
