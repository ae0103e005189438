//! The store as its users see it: real files, real sockets, real TLS.

mod access;
mod files;
mod hostile;
mod network;
mod rig;
