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

/// What both ends know of the points so far.
struct Guesses {
    links: Vec<Link>,
    /// Each point's radius.
    radii: Vec<u32>,
    /// A moving mean of the radii, times `2^MEAN_BITS`. Zero until the first.
    sum: u64,
    error: u32,
}

/// How one number is coded: its context, its expected value, and the bits of the difference that are taken to be random.
type Guess = (usize, u32, u32);

impl Guesses {
    fn new(tree: Option<&Tree>) -> Self {
        Self { links: tree.map(Tree::links).unwrap_or_default(), radii: Vec::new(), sum: 0, error: 0 }
    }

    /// Those for the next point's radius and error. Without a tree, its parent is the point before it.
    #[inline]
    fn next(&self) -> [Guess; 2] {
        /// The usual error of a sketch, in its grid's units.
        const USUAL_ERROR: u32 = 10;
        let last = self.radii.last().copied().unwrap_or(FINAL);
        let (parent, children) = match self.links.get(self.radii.len()) {
            Some(Link::Copy) => return [(2, last, 0), (3, self.error, 0)],
            Some(&Link::Child { parent, children }) => {
                (*self.radii.get(parent as usize).unwrap_or(&FINAL), children)
            }
            None => (last, 1),
        };
        let mean = (self.sum >> MEAN_BITS) as u32;
        let between = if parent == FINAL { mean } else { mean.midpoint(parent) };
        let radius = between.wrapping_add(CODES_PER_CHILD).wrapping_sub(CODES_PER_CHILD * children.min(3));
        [(0, radius, 2), (1, USUAL_ERROR, 0)]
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
        let [of_radius, of_error] = guesses.next();
        let mut put = |number, (context, expected, plain)| out.put_near(context, number, expected, plain);
        if radius != FINAL {
            put(radius, of_radius);
        }
        put(error, of_error);
        guesses.learn(radius, error);
    }
    out.finish()
}

/// Undoes [`write_balls`], given which of the points have a radius.
pub fn read_balls(bytes: &[u8], tree: Option<&Tree>, are_queries: &[bool]) -> Vec<(u32, u32)> {
    let (mut input, mut guesses) = (NumberReader::new(bytes), Guesses::new(tree));
    let read = |&is_query: &bool| {
        let [of_radius, of_error] = guesses.next();
        let mut take = |(context, expected, plain)| input.take_near(context, expected, plain);
        let (radius, error) = (if is_query { take(of_radius) } else { FINAL }, take(of_error));
        guesses.learn(radius, error);
        (radius, error)
    };
    are_queries.iter().map(read).collect()
}
