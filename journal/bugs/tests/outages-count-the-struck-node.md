# tests/outages-count-the-struck-node

**Showed.** In the phase `outages`, a frozen gateway seemed to hold writes at other nodes for as long as it was frozen.

**Cause.** Those were batches that a producer had sent to the frozen node itself, as its home. A home's URL has a path, so the benchmark failed to read its port, and took a request without a port for one sent elsewhere. In five freezes, every write that was listed as taking over 2 s had no port.

**Fix.** The URL is parsed. A request at another node is judged as before.

**Test.** `the_port_of_a_home_is_known_though_its_url_has_a_path`.
