# GEO fields as numbers

## Problem

A radius filter must work alone and inside a `KNN`, at one position and with equal estimates on all nodes. `NUMERIC` had needed code in 14 files for that.

| Option | Result |
|---|---|
| An R-tree for each segment | Not built. It needs its own counts, undo corrections, bulk load and sketches. |
| Cells as tags | Not built. Each point needs a posting for each level. |
| Redis's 52-bit Z-order hash in the numeric index | Chosen. Everything that knows ranges works unchanged, the sketches of filtered searches included. |

The compiler covers the circle with cells, refining those on its border until there are more than 64. A cell is inside or outside by the distance of
its center and a bound of its radius, so the poles and the 180th meridian need no case of their own. Only rows in border cells compute a distance.

The filter crate now knows two forms of index, terms and numbers, and `field_types.rs` maps each type's values to one of them.
