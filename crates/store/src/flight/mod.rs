//! A node's files over Arrow Flight.

mod background;
mod client;
mod connection;
mod download;
mod resolver;
mod server;
mod service;
mod upload;
mod visitors;
mod wire;

pub use client::{Client, Held, Stop};
pub use connection::{Credentials, Peer};
pub use server::{Server, ServerConfig};
pub use service::Gate;
pub use upload::Upload;
