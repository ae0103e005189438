# Telling only the error that can hide a neighbour

**The problem.** Nearly two sketches in five come from a full side, and lie over 0.7 radii from the nearest point that they may meet. At most one in twenty of those survives, so nearly all their bytes are wasted.
They cannot simply be coarser, since a search grows quickly with the error.

**The idea.** The triangle inequality supposes that rounding has moved a point straight away from its neighbour. But such a point sees all that it must find within a narrow cone about the plane's normal,
and in 24 dimensions rounding moves it almost wholly sideways. Its sender knows both the cone and the direction of the error. So it tells a smaller error, and the receiver's code is unchanged.
At a gap of 0.9 radii, an error of 0.30 counts as 0.16, and the sketch needs almost a bit less on each axis.

The proof is in `crates/rounds/src/exchange/cone.rs`.

## What the code must keep true

| | Condition | Otherwise |
|---|---|---|
| C1 | Only a full side's short points get a cone. | Any other point must also find the receiver's sent points, which may lie in any direction. |
| C2 | **A border's side is fixed before `sketch` runs.** [exchange-proof](exchange-proof.md) had allowed it to be chosen afterwards. | A side that became thin would have told errors that are too small. |
| C3 | A first sketch's error is used only to rule points out. | It is no bound on how far the point lies from its sketch, so it gives no upper bound on a distance, and cannot shrink a radius. |
| C4 | The receiver sends every point that the rule names, both as support and as a query. | The cone is drawn from what an unsent point cannot be. |

Scouts need no new proof. Theirs is about the balls as they are told, whatever those stand for.

## The figures

1M neighbouring points of `ledger` at the density of 1.2 billion, in 20 regions, in bytes a point. Every row has one digest.

| | Sketches | Refinements and details | Survivors a point |
|---|---|---|---|
| Cones, on the same grids as before | 31.6 | 36.0 | 0.832 |
| **Grids so much coarser that the told error is as before** | 29.9 | 36.3 | 0.848 |
| A told error 1.35 times as large | 28.5 | 37.0 | 0.887 |

With the middle row, `match` takes as long as it did without cones: 1.80 times the home search in both, on the same cores at once. In 28 regions, a told error 1.25 times as large saved 0.65 bytes, and added a tenth to `match`.
The errors vary more now, which costs 0.7 bits a sketch.

## How it is tested

A property test puts the point, its sketch and its neighbour in one plane with the normal, where the bound is tight. We planted six errors.

| Planted error | The property test | Jobs of `any_rule.rs` with wrong lists, of 600 |
|---|---|---|
| None | Passes | 0 |
| The cone ignores reverse matches | Fails | 1 |
| It allows for 0.9 of their reach | Fails | Not run |
| A full side's long points get one | Fails | Not run |
| A thin side's short points get one | Fails | Over 80 |
| The error along the normal has the wrong sign | Fails | 17 |
| 0.99 of the error is told | Fails | Not run |

## What is left

Long points could have a cone too, where the plane truly separates the two regions. They are an eighth of the sketches, and it would save about 0.4 bytes a point, on paper.
The rule's proof holds for any plane, and we kept it so.
