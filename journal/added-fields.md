# `FT.ALTER`: a schema version in each document

## Problem

A new filter field meant a new index, and so a new graph. Adding one must not touch the graph or log the documents' other fields, must give
equal answers on all nodes, and must survive a sync, a restart and a failover at any point.

| Option | Result |
|---|---|
| Each node builds the field's index from its own documents | Nothing is logged. But nodes become ready at different positions, the primary cannot charge the memory, and a value in the payload is not on every node. |
| The catalog holds a key hash up to which the field is indexed | Each step is a record with the whole catalog, which stops planning ahead. `apply` would scan documents that no record names. |
| The sweep raises each document's catalog version, as for a new index | A snapshot omits documents of a later catalog version, so such a change cannot be a patch. Every resident field would be logged again. |
| A second version in the document's header | Chosen. A patch raises it, at about 25 bytes and the key. A document without the field is not rewritten at all. |

A field's filter index has exactly the documents whose schema version has reached the field's. That is a function of the document and the catalog, so
a bulk load, `apply` and a redo agree, and the sweep's pacing, limits and restart after a failover are reused. A torn copy can hold documents that
are ahead of its catalog; the redo indexes those when it meets the change.

The rest of the index keeps answering meanwhile. A running search keeps the old list of fields, whose indexes the new list shares.

A stored value that is invalid for the new field counts as missing. Redis drops such a document from the index, which would delete its node.
