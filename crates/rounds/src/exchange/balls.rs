//! The radii and the errors of a run of sketches, as bytes.
//!
//! A radius is coded as its difference from a guess, which both ends make from the tree and from the radii before it.
//! So it comes back exactly, however poor the guess.

use kestrel_codec::{Link, NumberReader, NumberWriter, Tree};

use crate::radius::FINAL;

/// How many codes shorter a radius is expected to be for each child in the tree. A point with many lies in a dense spot.
const CODES_PER_CHILD: u32 = 7;
/// The mean radius rests on about the last two to this power.
const MEAN_BITS: u32 = 3;
/// The contexts.
const RADIUS: usize = 0;
const ERROR: usize = 1;
const COPY: usize = 2;

/// What both ends know of the points so far.
struct Guesses {
    links: Vec<Link>,
    /// Each point's radius.
    radii: Vec<u32>,
    /// A moving mean of the radii, times `2^MEAN_BITS`. Zero until the first.
    sum: u64,
    error: u32,
}

impl Guesses {
    fn new(tree: Option<&Tree>) -> Self {
        Self { links: tree.map(Tree::links).unwrap_or_default(), radii: Vec::new(), sum: 0, error: 0 }
    }

    /// Whether the next point's sketch equals the last. It then mostly has the same radius and error too.
    #[inline]
    fn is_copy(&self) -> bool {
        matches!(self.links.get(self.radii.len()), Some(Link::Copy))
    }

    /// The context of the next point's radius, its expected value, and the bits of the difference that are taken to be random.
    /// Without a tree, its parent is the point before it.
    #[inline]
    fn radius(&self) -> (usize, u32, u32) {
        let last = self.radii.last().copied().unwrap_or(FINAL);
        let (parent, children) = match self.links.get(self.radii.len()) {
            Some(Link::Copy) => return (COPY, last, 0),
            Some(&Link::Child { parent, children }) => {
                (*self.radii.get(parent as usize).unwrap_or(&FINAL), children)
            }
            None => (last, 1),
        };
        let mean = (self.sum >> MEAN_BITS) as u32;
        let between = if parent == FINAL { mean } else { mean.midpoint(parent) };
        let radius = between.wrapping_add(CODES_PER_CHILD).wrapping_sub(CODES_PER_CHILD * children.min(3));
        (RADIUS, radius, 2)
    }

    #[inline]
    fn learn(&mut self, radius: u32, error: u32) {
        self.radii.push(radius);
        self.error = error;
        self.sum = match (radius, self.sum) {
            (FINAL, sum) => sum,
            (_, 0) => u64::from(radius) << MEAN_BITS,
            (_, sum) => sum - (sum >> MEAN_BITS) + u64::from(radius),
        };
    }
}

/// Encodes the code of each point's radius, unless it is [`FINAL`], and its error.
pub fn write_balls(tree: Option<&Tree>, balls: &[(u32, u32)]) -> Vec<u8> {
    let (mut out, mut guesses) = (NumberWriter::default(), Guesses::new(tree));
    for &(radius, error) in balls {
        if radius != FINAL {
            let (context, expected, plain) = guesses.radius();
            out.put_near(context, radius, expected, plain);
        }
        match guesses.is_copy() {
            true => out.put_near(COPY, error, guesses.error, 0),
            false => out.put_small(ERROR, error),
        }
        guesses.learn(radius, error);
    }
    out.finish()
}

/// Undoes [`write_balls`], given which of the points have a radius.
pub fn read_balls(bytes: &[u8], tree: Option<&Tree>, are_queries: &[bool]) -> Vec<(u32, u32)> {
    let (mut input, mut guesses) = (NumberReader::new(bytes), Guesses::new(tree));
    let read = |&is_query: &bool| {
        let (context, expected, plain) = guesses.radius();
        let radius = if is_query { input.take_near(context, expected, plain) } else { FINAL };
        let error =
            if guesses.is_copy() { input.take_near(COPY, guesses.error, 0) } else { input.take_small(ERROR) };
        guesses.learn(radius, error);
        (radius, error)
    };
    are_queries.iter().map(read).collect()
}
