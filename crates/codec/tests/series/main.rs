//! Series: their dictionary, the search for their labels, and the deltas that rest on both.

mod blocks;
mod deltas;
mod dictionary;
mod rows;
mod shapes;
