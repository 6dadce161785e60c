# Changing the state's layout, and the orders' side table

## Migrations

An image is a copy of the state's pages, and a loader refused every layout but its own. So no field could move and no region could end.
During a rolling upgrade, a peer of the previous release must also be able to install a new node's image.

| option | outcome |
| --- | --- |
| Convert at load only | The new node's images could not be installed by an old peer, and its host could not go back. |
| Convert at the activation | Every reader needs both layouts until then, and the activation stalls all replicas at once for the whole region. |
| Convert a whole region at load and again at each write | A write is copy-on-write and sees one page at a time, so this needs a second copy of the region. |
| Convert each page at load, and back at each write until the activation | Chosen. The code knows one layout, the loading threads share the work, and a region without a migration is not copied. |

A page conversion cannot resize a record. Such a change takes a new region and a removal of the old one, which is freed at the activation,
or after a snapshot that is then running. No region had a migration or a removal then, so `StateMigrationTest` gives the engine its own.

## The side table

The 64-byte order record has no free bit, and post-only, MaxFloor, MinQty, ExpireDate and three times in force need room.

| marker of an extended order | outcome |
| --- | --- |
| The top bit of the instrument index | Halves the limit to 262,143 instruments. A stored image or log with more would need a second encoding for ever. |
| A bit of the side | A rejected order echoes any byte there. |
| The unused value 3 of the order type, with the true type in the side record | Chosen. No stored order has it, so old images need no migration. Reading the type costs one comparison. |

These sizes are computed, for 10 million orders of which every hundredth is extended:

| table | memory |
| --- | --- |
| An array of 32-byte records by order handle | 320 MB, because every chunk is touched |
| A pool of such records with a hash index by handle; chosen | 4.8 MB, and one more cache miss for an extended order |

No request sets these terms yet.
