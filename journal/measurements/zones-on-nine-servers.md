# A zone's loss and return, and restarts by zone, on nine servers

## Question

Do catch-up without payloads, warm leadership moves and admission by saturation remove the refusals that `8c53c575` has when a zone returns or restarts?
One machine cannot answer that. Its namespaces share processors and memory, so they carry a fraction of a server's load, and no machine slows down together with its link.
Nine servers are the smallest cluster with several cells at the full load per server.
