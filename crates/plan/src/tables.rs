//! Round 0's files, as Arrow tables.

use std::sync::Arc;

use arrow_array::cast::AsArray;
use arrow_array::types::{ArrowPrimitiveType, Float32Type, Float64Type, Int32Type, UInt32Type};
use arrow_array::{ArrayRef, ListArray, RecordBatch};
use kestrel_task::{BATCH_BYTES_MAX, Files, Kind, Result, Section, TaskError};

use crate::diagram::Diagram;
use crate::frame::Frame;
use crate::plan::{Child, Node, Plan};

/// A named column with one list in each row.
pub fn lists<T: ArrowPrimitiveType>(
    name: &str,
    rows: impl IntoIterator<Item = impl AsRef<[T::Native]>>,
) -> (&str, ArrayRef) {
    let mut builder =
        arrow_array::builder::ListBuilder::new(arrow_array::builder::PrimitiveBuilder::<T>::new());
    for row in rows {
        builder.values().append_slice(row.as_ref());
        builder.append(true);
    }
    (name, Arc::new(builder.finish()))
}

pub fn batch<'a>(columns: impl IntoIterator<Item = (&'a str, ArrayRef)>) -> RecordBatch {
    let columns = columns.into_iter().map(|(name, column)| (name, column, false));
    RecordBatch::try_from_iter_with_nullable(columns).expect("columns have equal lengths")
}

/// Every row of a column of lists, over all the sections.
pub fn read_lists<'a, T: ArrowPrimitiveType>(
    sections: &'a [Section],
    name: &str,
) -> Result<Vec<&'a [T::Native]>> {
    let mut rows = Vec::new();
    for section in sections {
        let column: Option<&ListArray> =
            section.batch.column_by_name(name).and_then(|column| column.as_list_opt());
        let parts =
            column.and_then(|column| Some((column.offsets(), column.values().as_primitive_opt::<T>()?)));
        let (offsets, values) =
            parts.ok_or_else(|| TaskError::Malformed(format!("column {name} in round 0")))?;
        rows.extend(offsets.windows(2).map(|ends| &values.values()[ends[0] as usize..ends[1] as usize]));
    }
    Ok(rows)
}

impl Plan {
    /// One row for each node. A child is a node's index, or the complement of a cell's.
    pub(crate) fn write(&self, files: &dyn Files) -> Result<()> {
        let bytes = |node: &Node| {
            64 + 16 * node.children.len() + node.diagram.as_ref().map_or(0, |d| 6 * d.pivots.len())
        };
        let mut sections = Vec::new();
        let mut rest = &self.nodes[..];
        while !rest.is_empty() {
            let mut total = 0;
            let fitting = rest.iter().take_while(|node| {
                total += bytes(node);
                total < BATCH_BYTES_MAX / 2
            });
            let nodes;
            (nodes, rest) = rest.split_at(fitting.count().max(1));
            sections.push((0, self.node_batch(nodes)));
        }
        files.write(Kind::Plan, sections)
    }

    fn node_batch(&self, nodes: &[Node]) -> RecordBatch {
        let diagrams = || nodes.iter().map(|node| node.diagram.as_ref());
        let code = |child: &Child| match *child {
            Child::Node(node) => node as i32,
            Child::Cell(cell) => !(cell as i32),
        };
        let region = |child: &Child| match *child {
            Child::Node(_) => None,
            Child::Cell(cell) => Some(self.region_of(cell)),
        };
        batch([
            lists::<Int32Type>(
                "children",
                nodes.iter().map(|node| Vec::from_iter(node.children.iter().map(code))),
            ),
            lists::<UInt32Type>(
                "cell_regions",
                nodes.iter().map(|node| Vec::from_iter(node.children.iter().filter_map(region))),
            ),
            lists::<UInt32Type>("regions", nodes.iter().map(|_| [self.regions])),
            lists::<Float32Type>("centre", diagrams().map(|d| d.map_or(&[][..], |d| &d.frame.centre))),
            lists::<Float64Type>("scale", diagrams().map(|d| Vec::from_iter(d.map(|d| d.frame.scale)))),
            lists::<Float32Type>("pivots", diagrams().map(|d| d.map_or(&[][..], |d| &d.pivots))),
            lists::<Float32Type>(
                "biases",
                diagrams().map(|d| d.map_or(&[][..], |d| &d.biases.as_flattened()[..d.len()])),
            ),
        ])
    }

    /// Reads the job's plan. Costs about as much as copying its pivots.
    pub fn read(files: &dyn Files) -> Result<Plan> {
        let sections = files.read(Kind::Plan, 0)?;
        let floats = |name| read_lists::<Float32Type>(&sections, name);
        let (centres, pivots, biases) = (floats("centre")?, floats("pivots")?, floats("biases")?);
        let scales = read_lists::<Float64Type>(&sections, "scale")?;
        let codes = read_lists::<Int32Type>(&sections, "children")?;
        let regions = read_lists::<UInt32Type>(&sections, "regions")?.concat();
        let regions = *regions.first().ok_or_else(|| TaskError::Malformed("plan: it has no root".into()))?;

        let cells = codes.iter().copied().flatten().filter(|&&code| code < 0).map(|&code| !code);
        let mut cells: Vec<_> =
            cells.zip(read_lists::<UInt32Type>(&sections, "cell_regions")?.concat()).collect();
        cells.sort_unstable();
        let child = |&code: &i32| if code < 0 { Child::Cell(!code as u32) } else { Child::Node(code as u32) };
        let nodes = (0..codes.len()).map(|node| Node {
            diagram: scales[node].first().map(|&scale| {
                Diagram::new(
                    Frame { centre: centres[node].to_vec(), scale },
                    pivots[node].to_vec(),
                    biases[node],
                )
            }),
            children: codes[node].iter().map(child).collect(),
        });
        Ok(Plan { nodes: nodes.collect(), cell_regions: cells.iter().map(|cell| cell.1).collect(), regions })
    }
}
